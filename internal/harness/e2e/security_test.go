package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/adminpb"
	larchpb "github.com/larchkv/larch/proto"
)

// secureCluster has a folder for its authority, one that its nodes share, and one for an admin.
// The first holds no certificate to present, and so stands for an application's.
type secureCluster struct {
	*cluster
	ca, node, admin string
}

func startSecure(t *testing.T) secureCluster { return startSecureOf(t, 3) }

// startSecureOf gives every range a replica on each of the nodes.
func startSecureOf(t *testing.T, nodes int) secureCluster { return startSecureWith(t, nodes, nodes) }

func startSecureWith(t *testing.T, nodes, replicas int) secureCluster {
	return startSecureAs(t, devcluster.Config{Nodes: nodes}, replicas)
}

func startSecureAs(t *testing.T, cfg devcluster.Config, replicas int) secureCluster {
	dir := t.TempDir()
	c := secureCluster{ca: filepath.Join(dir, "ca"), node: filepath.Join(dir, "node"), admin: filepath.Join(dir, "admin")}
	larch(t, "", "cert", "ca", "--ca", c.ca).prints()
	larch(t, "", "cert", "node", "--ca", c.ca, "--out", c.node, "127.0.0.1").prints()
	larch(t, "", "cert", "admin", "--ca", c.ca, "--out", c.admin, "ann").prints()
	cfg.Certs = c.node
	c.cluster = &cluster{t: t, Cluster: devtest.Launch(t, cfg)}
	c.verb("init --certs " + c.admin).fails("only a node's certificate")
	c.verb(fmt.Sprint("init --replicas ", replicas, " --certs ", c.node)).prints("Initialized")
	must(t, c.Init(bounded(t)))
	return c
}

func (c secureCluster) tls(dir string) *tls.Config {
	config, err := certs.Client(dir)
	must(c.t, err)
	return config
}

func (c secureCluster) token(args string) string {
	c.t.Helper()
	return strings.TrimSpace(c.verb("token create --certs " + c.admin + " " + args).prints().stdout)
}

func (c secureCluster) grpc(dir, token string) *grpc.ClientConn {
	conn, err := grpc.NewClient(c.Node(1).Addr, adminclient.Credentials(c.tls(dir), token)...)
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// A way is one connection, through one API, on which to try things. Each function reports OK, NOAUTH or NOPERM.
type way struct {
	get, set func(key string) string
	scan     func(start, end string) string
}

func verdict(err error) string {
	switch text := fmt.Sprint(err); {
	case err == nil, errors.Is(err, redis.Nil):
		return "OK"
	case errors.Is(err, client.ErrUnauthenticated), status.Code(err) == codes.Unauthenticated, strings.Contains(text, "NOAUTH"):
		return "NOAUTH"
	case errors.Is(err, client.ErrForbidden), status.Code(err) == codes.PermissionDenied, strings.Contains(text, "NOPERM"):
		return "NOPERM"
	default:
		return text
	}
}

func second[T any](_ T, err error) string { return verdict(err) }

func (c secureCluster) ways(dir, token string) map[string]way {
	ctx := c.t.Context()
	port := redis.NewClient(&redis.Options{Addr: c.Node(2).Resp, TLSConfig: c.tls(dir), Password: token, ReadTimeout: waitLimit})
	c.t.Cleanup(func() { port.Close() })
	plain := larchpb.NewLarchClient(c.grpc(dir, token))
	batch, refused := client.Dial(ctx, c.Addrs(), client.WithTLS(c.tls(dir)), client.WithToken(token), client.WithTimeout(waitLimit))
	if refused == nil {
		c.t.Cleanup(func() { batch.Close() })
	}
	stream := func(f func() string) string {
		if refused != nil {
			return verdict(refused)
		}
		return f()
	}
	return map[string]way{
		"Redis": {
			func(key string) string { return verdict(port.Get(ctx, key).Err()) },
			func(key string) string { return verdict(port.Set(ctx, key, 1, 0).Err()) },
			func(start, end string) string { return verdict(port.Do(ctx, "RANGE", start, end).Err()) },
		},
		"plain gRPC": {
			func(key string) string { return second(plain.Get(ctx, &larchpb.KeyRequest{Key: []byte(key)})) },
			func(key string) string { return second(plain.Set(ctx, &larchpb.SetRequest{Key: []byte(key)})) },
			func(start, end string) string {
				return second(plain.Scan(ctx, &larchpb.ScanRequest{Start: []byte(start), End: []byte(end)}))
			},
		},
		"Go client": {
			func(key string) string {
				return stream(func() string { return second(batch.Do(ctx, client.Get(key))) })
			},
			func(key string) string {
				return stream(func() string { return second(batch.Do(ctx, client.Set(key, nil))) })
			},
			func(start, end string) string {
				return stream(func() string { return scanAll(ctx, batch, start, end) })
			},
		},
	}
}

func scanAll(ctx context.Context, c *client.Client, start, end string) string {
	for _, err := range c.Scan(ctx, start, end, 10) {
		if err != nil {
			return verdict(err)
		}
	}
	return "OK"
}

func (w way) tryAll() string {
	return strings.Join([]string{w.get("s1/a"), w.set("s1/a"), w.scan("s1/", "s10"), w.get("s2/a"), w.set("s2/a"), w.scan("s1/", "")}, " ")
}

func (c secureCluster) httpStatuses(dir, token string) string {
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls(dir), DisableKeepAlives: true}}
	var statuses []int
	for _, path := range []string{"/servingz", "/healthz", "/metrics", "/debug/pprof/", "/healthz/../debug/pprof/"} {
		request, err := http.NewRequestWithContext(bounded(c.t), "GET", "https://"+c.Node(0).HTTP+path, nil)
		must(c.t, err)
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		reply, err := web.Do(request)
		must(c.t, err)
		reply.Body.Close()
		statuses = append(statuses, reply.StatusCode)
	}
	return fmt.Sprint(statuses)
}

func TestEveryAPIAuthorizesAlike(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	reader, till, boss := c.token("reader --role read"), c.token("till --role write --prefix s1/"), c.token("boss --role admin")
	const none, all = "NOAUTH NOAUTH NOAUTH NOAUTH NOAUTH NOAUTH", "OK OK OK OK OK OK"
	for name, who := range map[string]struct{ dir, token, data, http, admin string }{
		"nobody":      {c.ca, "", none, "[200 200 401 401 401]", "NOAUTH NOAUTH NOAUTH"},
		"wrong token": {c.ca, boss + "x", none, "[200 200 401 401 401]", "NOAUTH NOAUTH NOAUTH"},
		"reader":      {c.ca, reader, "OK NOPERM OK OK NOPERM OK", "[200 200 200 403 403]", "NOPERM NOPERM NOPERM"},
		"till":        {c.ca, till, "OK OK OK NOPERM NOPERM NOPERM", "[200 200 200 403 403]", "NOPERM NOPERM NOPERM"},
		"admin token": {c.ca, boss, all, "[200 200 200 200 200]", "OK NOPERM NOPERM"},
		"admin cert":  {c.admin, "", all, "[200 200 200 200 200]", "OK NOPERM NOPERM"},
	} {
		for api, w := range c.ways(who.dir, who.token) {
			if got := w.tryAll(); got != who.data {
				t.Errorf("%s, by %s: got %s, want %s", name, api, got, who.data)
			}
		}
		if got := c.httpStatuses(who.dir, who.token); got != who.http {
			t.Errorf("%s, by HTTP: got %s, want %s", name, got, who.http)
		}
		ctx, conn := bounded(t), c.grpc(who.dir, who.token)
		got := strings.Join([]string{
			second(adminpb.NewAdminClient(conn).ListTokens(ctx, &adminpb.Empty{})),
			second(adminpb.NewAdminClient(conn).Bootstrap(ctx, &adminpb.BootstrapRequest{})),
			second(adminpb.NewMembershipClient(conn).Join(ctx, &adminpb.Profile{Addr: "127.0.0.1:1"})),
		}, " ")
		if got != who.admin {
			t.Errorf("%s, listing tokens, initializing and joining: got %s, want %s", name, got, who.admin)
		}
	}

	asBoss := " --certs " + c.ca + " --token " + boss
	c.verb("token create till --role read" + asBoss).fails("revoke it first")
	c.verb("token list"+asBoss).prints("till", "write", "s1/")
	open := c.ways(c.ca, till)
	for _, w := range open {
		w.tryAll()
	}
	c.verb("token revoke till" + asBoss).prints("Revoked")
	for api, w := range open {
		if got := w.tryAll(); got != none {
			t.Errorf("revoked, by %s: got %s", api, got)
		}
	}
	c.verb("status").fails("--certs")
	c.verb("status --certs " + c.ca).fails("needs a token")
	c.verb("verify" + asBoss).prints()
	c.requireNowhereOnDisk(reader, till, boss)
}

func TestWriteTokenImportsWithinItsPrefix(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	as := func(token string) string { return " --certs " + c.ca + " --token " + c.token(token) }
	writer, till := as("writer --role write"), as("till --role write --prefix s1/")
	const own, mixed = "s1/a,1\ns1/b,2\n", "s1/c,3\ns1x,4\n"
	c.feed(own, "import -"+till).fails("--create") // it cannot see that the cluster has no stock
	c.feed(own, "import - --create"+till).prints("Imported 2 of 2 rows")
	c.feed(own, "import -"+writer).fails("imported before")
	c.feed(mixed, "import -"+till).fails(`only keys that start with "s1/"`)
	if got := c.verb("export" + writer).prints().stdout; got != "key,on_hand\n"+own {
		t.Errorf("after a refused import: %q", got)
	}
	c.feed(mixed, "import - --create"+writer).prints("Imported 2 of 2 rows")
}

func TestATokenWithAPrefixGoesOnWithAnUnfinishedStockTake(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	as := func(token string) string { return " --certs " + c.ca + " --token " + c.token(token) }
	writer, till := as("writer --role write"), as("till --role write --prefix s1/")
	c.feed("s1/a,1\n", "import - --create"+till).prints()
	key := regexp.MustCompile(`~larch/import/[^\s"]+`).FindString(c.verb("scan ~larch/import/" + writer).prints().stdout)
	record := strings.TrimSpace(c.verb("get " + key + writer).prints(`"done":1,"claimed":1`).stdout)
	c.verb("put " + key + " " + strings.Replace(record, `"done":1,"claimed":1`, `"done":0,"claimed":0`, 1) + writer).prints()
	c.feed("s1/a,1\n", "import - --again"+till).prints("Imported 1 of 1")
}

// requireNowhereOnDisk looks through the nodes' data and logs.
func (c secureCluster) requireNowhereOnDisk(tokens ...string) {
	c.Stop()
	must(c.t, filepath.WalkDir(c.Dir(), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		text, err := os.ReadFile(path)
		for _, token := range tokens {
			if bytes.Contains(text, []byte(token[strings.LastIndex(token, ".")+1:])) {
				c.t.Errorf("%s holds a token", path)
			}
		}
		return err
	}))
}

// awaitHandshakes waits until every port of every node completes a handshake with config.
func (c secureCluster) awaitHandshakes(config *tls.Config) {
	for _, n := range c.Nodes() {
		for _, addr := range []string{n.Addr, n.Resp, n.HTTP} {
			eventually(c.t, func() error {
				conn, err := tls.DialWithDialer(&net.Dialer{Timeout: waitLimit}, "tcp", addr, config)
				if err == nil {
					conn.Close()
				}
				return err
			})
		}
	}
}

func TestAuthorityIsReplacedWithoutARestart(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	token := c.token("till --role write")
	open, old := c.ways(c.ca, token)["Redis"], c.tls(c.ca)
	open.tryAll()

	next := t.TempDir()
	larch(t, "", "cert", "ca", "--ca", next).prints()
	larch(t, "", "cert", "node", "--ca", next, "--out", c.node, "127.0.0.1").prints()
	c.awaitHandshakes(c.tls(next))
	if _, err := tls.Dial("tcp", c.Node(0).Resp, old); err == nil {
		t.Error("the old certificate is still served")
	}
	if got := open.set("k"); got != "OK" {
		t.Errorf("on a connection from before: %s", got)
	}

	// A node that restarts has only the new certificate, so its peers must have taken to it. Its tokens last.
	c.Node(0).Kill()
	must(t, c.Node(0).Start(bounded(t)))
	c.Node(1).Kill()
	c.verb("put k v --timeout 1m --certs " + next + " --token " + token).prints()

	trusted, err := os.ReadFile(filepath.Join(next, "ca.crt"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(c.admin, "ca.crt"), trusted, 0o644))
	c.verb("token list --certs " + c.admin).fails()
}

func TestStrangeNodesAreNotAdmitted(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	other, foreign := t.TempDir(), t.TempDir()
	larch(t, "", "cert", "ca", "--ca", other).prints()
	larch(t, "", "cert", "node", "--ca", other, "--out", foreign, "127.0.0.1").prints()
	for _, dir := range []string{"", foreign} {
		devtest.Launch(t, devcluster.Config{Nodes: 1, Certs: dir, Customize: func(_ int, s *devcluster.Spec) { s.Join = c.Addrs() }})
	}
	larch(t, "", "start", "--data", t.TempDir(), "--certs", c.admin).fails("larch cert node")
	larch(t, "", "start", "--data", t.TempDir(), "--certs", c.node, "--advertise", "192.0.2.1:7400").fails("192.0.2.1")

	time.Sleep(time.Second) // for the strangers to try
	_, err := c.Add(bounded(t))
	must(t, err)
	var s adminclient.Status
	c.verb("status --json --certs " + c.admin).decode(&s)
	if len(s.Nodes) != 4 {
		t.Errorf("the cluster has the nodes %+v", s.Nodes)
	}
}

func TestChaosAttachesToASecureCluster(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	credentials := " --certs " + c.ca + " --token " + c.token("chaos --role admin")
	c.verb("chaos --duration 8s --rate 1000 --id-window 10m --min-faults 0 --dir " + t.TempDir() + credentials).prints()
}

func TestARevokedTokensHTTPConnectionIsClosed(t *testing.T) {
	t.Parallel()
	c := startSecureOf(t, 1)
	token, web := c.token("scraper --role read"), &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls(c.ca)}}
	defer web.CloseIdleConnections()
	scrape := func() *http.Response {
		request, err := http.NewRequestWithContext(bounded(t), "GET", "https://"+c.Node(0).HTTP+"/metrics", nil)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		reply, err := web.Do(request)
		must(t, err)
		defer reply.Body.Close()
		_, err = io.Copy(io.Discard, reply.Body)
		must(t, err)
		return reply
	}
	var reply *http.Response
	eventually(t, func() error { // a slow revocation can outlast an idle connection, so try again with a new token
		if reply = scrape(); reply.StatusCode == http.StatusOK {
			c.verb("token revoke scraper --certs " + c.admin).prints("Revoked")
			if reply = scrape(); reply.StatusCode == http.StatusUnauthorized && reply.Close {
				return nil
			}
			token = c.token("scraper --role read")
		}
		return fmt.Errorf("the reply is %v, and closes its connection: %v", reply.Status, reply.Close)
	})
}

func TestARestoreThatIsForbiddenWarnsOfNoFrozenNodes(t *testing.T) {
	t.Parallel()
	source, c, folder := start(t, devcluster.Config{Nodes: 1}), startSecureOf(t, 1), t.TempDir()
	source.verb("backup " + folder).prints()
	said := c.verb("restore " + folder + " --certs " + c.admin).fails("Nothing was restored").stderr
	if strings.Contains(said, "frozen") {
		t.Errorf("the refusal is %q", said)
	}
	c.verb("restore " + folder + " --certs " + c.node).prints("Restored")
	c.token("till --role write")
	c.verb("token revoke till --certs " + c.admin).prints("Revoked") // since this restore has given up no node
}
