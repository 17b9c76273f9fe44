package e2e

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

func TestBadCommandsChangeNothing(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Flags: plainCounters})
	c.script(`
		STOCK.ADD stock 5 a                       -> 5
		SET plain 9223372036854775807             -> OK

		STOCK.STEAL stock                         -> ERR
		STOCK.ADD stock 1                         -> ERR
		STOCK.ADD stock many b                    -> ERR
		STOCK.ADD "" 1 b                          -> ERR
		STOCK.ADD stock 1 ""                      -> ERR
		STOCK.RESERVE stock h 0 1000              -> ERR
		STOCK.RESERVE stock h -1 1000             -> ERR
		STOCK.RESERVE stock h 1 0                 -> ERR
		STOCK.SET stock -1 c                      -> ERR
		STOCK.ADD stock 9223372036854775807 d     -> ERR
		STOCK.ADD stock -9223372036854775808 e    -> INSUFFICIENT
		INCR plain                                -> ERR
		DECRBY plain -9223372036854775808         -> ERR

		GET stock                                 -> WRONGTYPE
		SET stock v                               -> WRONGTYPE
		INCR stock                                -> WRONGTYPE
		STOCK.GET plain                           -> WRONGTYPE
		STOCK.ADD plain 1 f                       -> WRONGTYPE
		STOCK.RESERVE plain g 1 1000              -> WRONGTYPE
	`)
	for name, args := range map[string][]any{
		"key":   {"SET", strings.Repeat("k", 1<<10+1), "v"},
		"value": {"SET", "big", strings.Repeat("v", 1<<20+1)},
		"id":    {"STOCK.ADD", "stock", 1, strings.Repeat("i", 129)},
	} {
		if got := c.send(args...); got != "ERR" {
			t.Errorf("an oversize %s got %s", name, got)
		}
	}
	c.verb("steal").fails("steal")
	c.verb("stock reserve stock h 0").fails("at least 1")
	c.verb("stock reserve stock h -1").fails("at least 1")
	c.verb("get stock").fails("WRONGTYPE")
	c.verb("put " + strings.Repeat("k", 1<<10+1) + " v").fails("1 to 1024 bytes")
	c.verb("split " + strings.Repeat("k", 1<<10+1)).fails("1 to 1024 bytes")
	c.verb("init").fails("already")
	c.script(`RANGE "" "" -> [[plain 9223372036854775807] [stock [5 0]]]`)

	key, value := strings.Repeat("k", 1<<10), strings.Repeat("v", 1<<20)
	if got := c.send("SET", key, value); got != "OK" || c.send("GET", key) != value {
		t.Errorf("the largest key and value got %.100s", got)
	}
	c.verify()
}

// argsOf returns the arguments that would start a node, and some that override them.
func argsOf(n *devcluster.Node, overrides ...string) []string {
	return slices.Concat(n.Argv()[1:], overrides)
}

func TestBadStartsAreRefused(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.script("STOCK.ADD k 1 a -> 1")
	spare := devtest.Launch(t, devcluster.Config{Nodes: 1}).Node(0)
	spare.Kill()
	fresh := filepath.Join(t.TempDir(), "fresh")

	larch(t, "", argsOf(spare, "--data", c.Node(0).Data)...).fails("another process", c.Node(0).Data)
	for flag, taken := range map[string]string{"--listen": c.Node(0).Addr, "--resp": c.Node(0).Resp, "--http": c.Node(0).HTTP} {
		larch(t, "", argsOf(spare, "--data", fresh, flag, taken)...).fails("already in use", flag)
	}
	_, port, _ := net.SplitHostPort(spare.Addr)
	larch(t, "", argsOf(spare, "--data", fresh, "--listen", "0.0.0.0:"+port)...).fails("--insecure")
	larch(t, "", argsOf(spare, "--data", fresh, "--listen", "0.0.0.0:"+port, "--insecure")...).fails("--advertise")
	larch(t, "", argsOf(spare, "--data", fresh, "--memory", "lots")...).fails("512MiB")
	if _, err := os.Stat(fresh); err == nil {
		t.Error("a start that was refused made its folder")
	}
	larch(t, "", "status", "--addr", spare.Addr).fails("is the node running")
	larch(t, "", "dev", "--dir", c.Dir()).fails("already running")
	c.script("STOCK.GET k -> [1 0]")
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	ours, theirs := start(t, devcluster.Config{Nodes: 1}), start(t, devcluster.Config{Nodes: 1})
	theirs.script("STOCK.ADD k 1 a -> 1")
	stranger := theirs.Node(0)
	larch(t, "", "init", "--addr", ours.Node(0).Addr+","+stranger.Addr).fails("another cluster")
	stranger.Stop()
	larch(t, "", argsOf(stranger, "--join", ours.Node(0).Addr)...).fails("another cluster", "--join")

	ours.verb("status").prints("1 of 1 node live")
	must(t, stranger.Start(bounded(t)))
	theirs.script("STOCK.GET k -> [1 0]")
}

func TestNodesWaitForInit(t *testing.T) {
	t.Parallel()
	c := devtest.Launch(t, devcluster.Config{})
	addrs, n := strings.Join(c.Addrs(), ","), c.Node(0)
	client := c.Admin()
	defer client.Close()
	must(t, client.AwaitListening(bounded(t)))

	requireHTTP(t, n, "/healthz", http.StatusOK)
	requireHTTP(t, n, "/readyz", http.StatusServiceUnavailable)
	larch(t, "", "status", "--addr", addrs).fails("larch init")
	conn, err := net.Dial("tcp", n.Resp)
	must(t, err)
	defer conn.Close()
	io.WriteString(conn, "GET a\r\nGET b\r\n")
	conn.(*net.TCPConn).CloseWrite()
	replies, _ := io.ReadAll(conn)
	if lines := strings.Split(string(replies), "\r\n"); len(lines) != 3 || lines[0] != lines[1] || !strings.HasPrefix(lines[0], "-TRYAGAIN") {
		t.Errorf("before init, the Redis port answers two commands with %q", replies)
	}
	larch(t, "", "init", "--addr", addrs, "--replicas", "2").fails("1, 3 or 5")

	larch(t, "", "init", "--addr", addrs).prints("3 nodes")
	must(t, n.AwaitReady(bounded(t)))
	requireHTTP(t, n, "/readyz", http.StatusOK)
	requireHTTP(t, n, "/metrics", http.StatusOK)
	requireHTTP(t, n, "/debug/pprof/heap", http.StatusOK)
	larch(t, "", "put", "k", "v", "--addr", addrs).prints("stored")
}

func requireHTTP(t *testing.T, n *devcluster.Node, path string, want int) {
	t.Helper()
	reply, err := http.Get("http://" + n.HTTP + path)
	must(t, err)
	defer reply.Body.Close()
	if reply.StatusCode != want {
		t.Errorf("%s answers %d, not %d", path, reply.StatusCode, want)
	}
}
