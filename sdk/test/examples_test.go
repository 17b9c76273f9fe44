//go:build sdk

package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

func TestTheCheckoutExamples(t *testing.T) {
	t.Parallel()
	const want = `on hand: 10
the same delivery again: 10
on hand and held: 10 2
too few for cart-8: 8 available
on hand and held: 8 0
`
	plain, secure := devtest.Start(t, devcluster.Config{Nodes: 1}).Node(0), startSecure(t)
	token := secure.token(t, "create", "examples", "--role", "write")
	for language, example := range map[string]func(*testing.T, *devcluster.Node) *exec.Cmd{
		"python": func(t *testing.T, n *devcluster.Node) *exec.Cmd {
			return python(t, "examples/python/checkout.py", n.Resp)
		},
		"node": func(t *testing.T, n *devcluster.Node) *exec.Cmd { return node(t, "checkout.mjs", n.Resp) },
		"go": func(t *testing.T, n *devcluster.Node) *exec.Cmd {
			return program(t, "go", "-C", checkout, "run", "./examples/go", n.Addr)
		},
	} {
		t.Run(language, func(t *testing.T) {
			withTLS := example(t, secure.Node)
			withTLS.Env = append(withTLS.Env, "LARCH_CA_FILE="+secure.caFile, "LARCH_TOKEN="+token)
			for _, cmd := range []*exec.Cmd{example(t, plain), withTLS} {
				if got := output(t, cmd); got != want {
					t.Errorf("%v printed:\n%s", cmd, got)
				}
			}
		})
	}
}

func TestTheMirrorPassesOverLargePlainValuesAndFollowsChanges(t *testing.T) {
	t.Parallel()
	interpreter, err := installPython()
	needs(t, err)
	c, file := devtest.Start(t, devcluster.Config{Nodes: 1}), filepath.Join(t.TempDir(), "counts.db")
	goClient, page := dial(t, c), []byte(strings.Repeat("v", 1<<20))
	for i := range 34 {
		must(t, goClient.Set(t.Context(), fmt.Sprint("page", i), page))
	}
	must(t, goClient.StockSet(t.Context(), "s1/teapot", 7, "count"))
	must(t, goClient.StockSet(t.Context(), "s2/teapot", 2, "count"))
	must(t, goClient.StockSet(t.Context(), "teapot", 1, "count")) // a key need not have a store
	startMirror := func() (kill func()) {
		mirror := python(t, "examples/python/mirror.py", c.Node(0).Resp, file)
		must(t, mirror.Start())
		return func() {
			mirror.Process.Kill()
			mirror.Wait()
		}
	}
	kill := startMirror()
	defer func() { kill() }()
	awaitRows := func(table, want string) {
		eventually(t, func() error {
			const query = "import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute(sys.argv[2]))"
			out, _ := exec.Command(interpreter, "-c", query, file, "SELECT * FROM "+table+" ORDER BY 1").Output()
			if string(out) != want+"\n" {
				return fmt.Errorf("the mirror's %s are %q", table, out)
			}
			return nil
		})
	}
	awaitRows("counts", "('s1/teapot', 7, 0) ('s2/teapot', 2, 0) ('teapot', 1, 0)")
	awaitRows("totals", "('teapot', 10, 0)")
	must(t, goClient.StockSet(t.Context(), "s1/cup", 2, "count"))
	must(t, goClient.StockDelete(t.Context(), "s1/teapot", "discontinued"))
	awaitRows("counts", "('s1/cup', 2, 0) ('s2/teapot', 2, 0) ('teapot', 1, 0)")
	awaitRows("totals", "('cup', 2, 0) ('teapot', 3, 0)")

	kill()
	must(t, goClient.StockSet(t.Context(), "s2/cup", 5, "count"))
	_, err = goClient.Reserve(t.Context(), "s1/cup", "hold", 1, time.Hour)
	must(t, err)
	kill = startMirror()
	awaitRows("totals", "('cup', 7, 1) ('teapot', 3, 0)")
}
