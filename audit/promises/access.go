//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/client"
	pb "github.com/larchkv/larch/proto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// This file has the trials of tokens and certificates.

func cert(args ...string) {
	out, err := bare(append([]string{"cert"}, args...)...).CombinedOutput()
	must(err == nil, args, string(out))
}

// secure has a cluster that is yet to be founded use TLS and tokens.
func (c *Cluster) secure() {
	c.certs = c.dir + "/certs"
	cert("ca", "--ca", c.dir+"/ca")
	cert("node", "--ca", c.dir+"/ca", "--out", c.certs, "127.0.0.1")
}

// trust is what a client of the cluster trusts just now, or nil if there is no TLS.
func (c *Cluster) trust() *tls.Config {
	if c.certs == "" {
		return nil
	}
	roots := x509.NewCertPool()
	pem, _ := os.ReadFile(c.certs + "/ca.crt")
	roots.AppendCertsFromPEM(pem)
	return &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"}
}

func (c *Cluster) grpcCredentials() grpc.DialOption {
	if c.certs == "" {
		return grpc.WithTransportCredentials(insecure.NewCredentials())
	}
	return grpc.WithTransportCredentials(credentials.NewTLS(c.trust()))
}

func bearing(ctx context.Context, token string) context.Context {
	if token == "" {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

func (c *Cluster) dialClient(ctx context.Context, token string) (*client.Client, error) {
	var options []client.Option
	if c.certs != "" {
		options = append(options, client.WithTLS(c.trust()), client.WithToken(token))
	}
	return client.Dial(ctx, strings.Split(c.addrs(), ","), options...)
}

// A Session is one open connection with a token. It gives the reply to a GET, an INCRBY or a RANGE: OK, or an error's code.
type Session func(words ...string) string

// sessions opens one at each API of a node. They are not closed before the run ends.
func (t *Trial) sessions(n *Node, token string) map[string]Session {
	link, _ := n.dialAs(token)
	conn, err := grpc.NewClient(n.addr(0), t.grpcCredentials())
	must(err == nil, err)
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	library, dialErr := t.dialClient(ctx, token)
	return map[string]Session{
		"redis": func(words ...string) string { return verdict(link.ask(words...)) },
		"grpc": func(words ...string) string {
			ctx, cancel := context.WithTimeout(bearing(context.Background(), token), 7*time.Second)
			defer cancel()
			c, key := pb.NewLarchClient(conn), []byte(words[1])
			switch words[0] {
			case "GET":
				_, err = c.Get(ctx, &pb.KeyRequest{Key: key})
			case "INCRBY":
				_, err = c.Increment(ctx, &pb.IncrementRequest{Key: key, Delta: 1})
			default:
				_, err = c.Scan(ctx, &pb.ScanRequest{Start: key, End: []byte(words[2])})
			}
			return cmp.Or(map[codes.Code]string{codes.OK: "OK", codes.Unauthenticated: "NOAUTH", codes.PermissionDenied: "NOPERM"}[status.Code(err)], fmt.Sprint(err))
		},
		"go": func(words ...string) string {
			ctx, cancel := context.WithTimeout(context.Background(), 7*time.Second)
			defer cancel()
			err := dialErr
			switch {
			case err != nil:
			case words[0] == "GET":
				_, _, err = library.Get(ctx, words[1])
			case words[0] == "INCRBY":
				_, err = library.Increment(ctx, words[1], 1)
			default:
				for _, err = range library.Scan(ctx, words[1], words[2], 0) {
				}
			}
			if err != nil {
				return goError(err)
			}
			return "OK"
		},
	}
}

// verdict turns any reply that is not an error into OK.
func verdict(reply string) string {
	if reply == "nil" || strings.ContainsAny(reply[:1], ":$[") {
		return "OK"
	}
	return reply
}

// get gives the status of a page, or 0.
func (c *Cluster) get(n *Node, path, token string) int {
	request, _ := http.NewRequest("GET", map[bool]string{true: "http://", false: "https://"}[c.certs == ""]+n.addr(2)+path, nil)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	reply, err := (&http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: c.trust(), DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return 0
	}
	reply.Body.Close()
	return reply.StatusCode
}

// roles tries each kind of token at each API, within its prefix and outside it.
func (t *Trial) roles() {
	t.flags = []string{"--log-level", "debug"}
	t.secure()
	t.open(3)
	n, tokens := t.few[0], map[string]string{"none": "not-a-token"}
	for _, role := range []string{"read", "write"} {
		tokens[role] = t.do("token", "create", role, "--role", role, "--prefix", "s/")
	}
	commands := []string{"GET s/k", "RANGE s/ s0", "INCRBY s/k 1", "GET t/k", "INCRBY t/k 1", "INCRBY s0 1", "RANGE s/ t0", "RANGE a s0"}
	for role, token := range tokens {
		for api, session := range t.sessions(n, token) {
			for i, command := range commands {
				want := map[bool]string{true: "OK", false: "NOPERM"}[i < 2 || i == 2 && role == "write"]
				if role == "none" {
					want = "NOAUTH"
				}
				got := session(strings.Fields(command)...)
				t.expect("role-or-prefix", got == want, role, api, command, "gave", got)
			}
		}
		t.expect("metrics", (t.get(n, "/metrics", token) == http.StatusOK) == (role != "none"), role)
		t.expect("console", t.get(n, "/", token) != http.StatusOK && t.get(n, "/debug/pprof/", token) != http.StatusOK, role)
		for _, verb := range []string{"status", "split s/x", "token create more --role admin", "token revoke clerk", "node drain n1", "recover --yes"} {
			out, ok := t.larch(append(strings.Fields(verb), "--token", token)...)
			t.expect("verb", !ok && !strings.Contains(out, token), role, verb, out)
		}
	}
	link, _ := n.dialAs(tokens["write"])
	for _, command := range []string{"MGET s/k t/k", "DEL s/k t/k", "EXISTS s/k t/k", "STOCK.HOLDS t/k", "STOCK.RELEASE t/k h"} {
		t.expect("several-keys", link.ask(strings.Fields(command)...) == "NOPERM", command)
	}
	t.expect("refusal-changed-a-key", n.ask("GET", "s/k") == "$3" && n.ask("EXISTS", "t/k", "s0") == ":0")
	t.audit()
	for _, n := range t.all() {
		log, _ := os.ReadFile(n.data + ".log")
		t.expect("token-in-log", !strings.Contains(string(log), tokens["read"]) && !strings.Contains(string(log), tokens["write"]) && !strings.Contains(string(log), t.token), n.name)
	}
}

// revocation revokes an admin's token while nodes are away in one way after another. Once that has succeeded, no node may accept it, on an open connection or a new one.
func (t *Trial) revocation() {
	t.secure()
	t.open(5)
	nodes := t.all()
	slices.Reverse(nodes) // the first three have the directory, which must keep its majority
	t.few, t.rest = nodes[:1], nodes[1:]
	one, two := t.few, slices.Concat(t.few, t.rest[:1])
	for i, absence := range []struct {
		name       string
		begin, end func()
	}{
		{"none", func() {}, func() {}},
		{"killed", func() { t.kill(one...) }, func() { t.start(one...) }},
		{"paused", func() { t.pause(true, one...) }, func() { t.pause(false, one...) }},
		{"cut-off", func() { t.cut(one, t.rest) }, func() {}},
		{"two-cut-off", func() { t.cut(two, t.rest[1:]); t.wait(3, 4) }, func() {}},
	} {
		name := fmt.Sprint("stolen", i)
		stolen := t.do("token", "create", name, "--role", "admin")
		open := t.sessions(one[0], stolen)
		for api, session := range open {
			t.need("not-accepted", soon(10*time.Second, func() bool { return session("GET", "a") == "OK" }), api)
		}
		absence.begin()
		seeds := t.rest[1].addr(0) + "," + t.rest[2].addr(0) + "," + t.rest[3].addr(0)
		admin, _ := t.larch("token", "create", name+"-successor", "--role", "admin", "--addr", seeds)
		out, revoked := t.larch("token", "revoke", name, "--addr", seeds, "--token", strings.SplitN(admin, "\n", 2)[0])
		t.expect("revoke-failed", revoked || absence.name == "two-cut-off", absence.name, out)
		say("   %s: with nodes away (%s), revoke succeeded: %v %.150q", t.name, absence.name, revoked, out)
		absence.end()
		for end := now() + 2*time.Second; revoked && now() < end; time.Sleep(20 * time.Millisecond) {
			for api, session := range open {
				t.judge("P34 P57", "open-connection-serves-revoked-token", session("GET", "a") != "OK", "%s, %s, at %v", absence.name, api, now())
			}
			for _, n := range t.all() {
				link, err := n.dialAs(stolen)
				t.expect("accepted", err != nil && t.get(n, "/metrics", stolen) != http.StatusOK, absence.name, n.name)
				link.close()
			}
		}
		if revoked {
			_, made := t.larch("token", "create", name+"-heir", "--role", "admin", "--token", stolen, "--addr", one[0].addr(0))
			t.expect("creates-another", !made, absence.name)
		}
		t.mend()
		t.settle()
	}
	t.audit()
}

// certificates renews them and then replaces their authority, as docs/security.md says, while no delivery may fail.
func (t *Trial) certificates() {
	t.secure()
	t.open(3)
	from := now()
	presented := func(n *Node) (serial string) {
		if c, err := tls.Dial("tcp", n.addr(1), t.trust()); err == nil {
			serial = c.ConnectionState().PeerCertificates[0].SerialNumber.String()
			c.Close()
		}
		return serial
	}
	issue := func(ca string) {
		old := presented(t.few[0])
		cert("node", "--ca", t.dir+ca, "--out", t.dir+"/next", "127.0.0.1")
		shell(fmt.Sprintf("cp %s/next/node.* %s", t.dir, t.certs))
		for _, n := range t.all() {
			t.expect("not-renewed", soon(10*time.Second, func() bool { return !slices.Contains([]string{old, ""}, presented(n)) }), n.name)
		}
	}
	trust := func(files string) {
		shell(fmt.Sprintf("cd %s; cat %s > trusted; mv trusted certs/ca.crt", t.dir, files))
		t.wait(4, 5)
	}
	issue("/ca")
	cert("ca", "--ca", t.dir+"/ca2")
	trust("ca/ca.crt ca2/ca.crt")
	issue("/ca2")
	trust("ca2/ca.crt")
	t.mu.Lock()
	for _, o := range t.ledger {
		t.expect("outage", o.Call < from || o.answered(), o)
	}
	t.mu.Unlock()
	t.kill(t.few...) // so that new connections between nodes are needed
	t.start(t.few...)
	t.audit()
}
