package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func (c *cluster) awaitProblem(phrase string) {
	c.t.Helper()
	c.awaitStatus(phrase, func(s adminclient.Status) bool {
		return slices.ContainsFunc(s.Problems, func(p string) bool { return strings.Contains(p, phrase) })
	})
}

func TestFullDisks(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file := func(i int) string { return filepath.Join(dir, fmt.Sprint(i)) }
	fill := func(i int) { must(t, os.WriteFile(file(i), []byte("40000000"), 0o644)) }
	c := start(t, devcluster.Config{Customize: func(i int, s *devcluster.Spec) {
		s.Flags = append(s.Flags, "--tune", "free-bytes-file="+file(i))
	}})
	c.verb("status --json").prints(`"problems":[]`)
	c.script("STOCK.ADD k 5 a -> 5\nSET old x -> OK")

	fill(0)
	c.awaitProblem("On n1, the disk is nearly full")
	c.awaitStatus("a transfer of its leaderships", func(s adminclient.Status) bool { return s.Nodes[0].Leaders == 0 })
	must(t, c.ports[0].Do(bounded(t), "STOCK.RESERVE", "k", "cart", 2, 600_000).Err())

	fill(1)
	fill(2)
	c.awaitProblem("On n1, n2 and n3, the disk is nearly full")
	c.verb("status").prints("PROBLEM: On n1, n2 and n3")
	eventually(t, func() error {
		if err := c.ports[0].Do(bounded(t), "SET", "new", "x").Err(); !strings.HasPrefix(fmt.Sprint(err), "TRYAGAIN") {
			return fmt.Errorf("a SET got %v", err)
		}
		return nil
	})
	c.script("STOCK.EXTEND k cart 600000 -> OK\nSTOCK.COMMIT k cart -> OK\nDEL old -> 1")

	must(t, os.RemoveAll(dir))
	c.script("STOCK.ADD k 1 b -> 4")
	c.awaitStatus("no problem", func(s adminclient.Status) bool { return len(s.Problems) == 0 })
	c.verify()
}

// giveOwnMarks lets a test reboot one node's machine alone.
func giveOwnMarks(_ int, s *devcluster.Spec) { s.Flags = append(s.Flags, "--marks", s.Data+".marks") }

func startWithOwnMarks(t *testing.T) *cluster {
	return start(t, devcluster.Config{Customize: giveOwnMarks})
}

func reboot(t *testing.T, n *devcluster.Node) {
	n.Kill()
	must(t, os.RemoveAll(n.Data+".marks"))
	must(t, n.Spawn())
}

// awaitReadyz asks without a pause, so that the next step comes as soon as the probe allows.
func awaitReadyz(ctx context.Context, n *devcluster.Node) error {
	for ctx.Err() == nil {
		response, err := http.Get("http://" + n.HTTP + "/readyz")
		if err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return nil
		}
	}
	return fmt.Errorf("node %d is not ready: %w", n.Index+1, ctx.Err())
}

// The next machine stays down until every range has a leader, which none can elect if the last one was not ready.
func TestReadyzIsSafeToRebootOn(t *testing.T) {
	t.Parallel()
	c := startWithOwnMarks(t)
	var keys strings.Builder
	for i := range 200 {
		fmt.Fprintf(&keys, "k%03d\n", i)
	}
	c.feed(keys.String(), "split -").prints()
	for i, n := range c.Nodes() {
		reboot(t, n)
		must(t, awaitReadyz(bounded(t), n))
		next := c.Node((i + 1) % 3)
		next.Kill()
		c.awaitStatus("availability", func(s adminclient.Status) bool { return s.Unavailable == 0 })
	}
}

func TestReadyzDoesNotWaitForEverOnAnAbsentNode(t *testing.T) {
	t.Parallel()
	c := startWithOwnMarks(t)
	c.Node(0).Kill()
	reboot(t, c.Node(1))
	must(t, awaitReadyz(bounded(t), c.Node(1)))
	requireHTTP(t, c.Node(2), "/readyz", http.StatusOK)
	c.awaitProblem("waits for n1 to answer its recovery request")
}

func awaitServingz(t *testing.T, n *devcluster.Node, want int) {
	t.Helper()
	eventually(t, func() error {
		reply, err := http.Get("http://" + n.HTTP + "/servingz")
		if err == nil && reply.Body.Close() == nil && reply.StatusCode != want {
			err = fmt.Errorf("/servingz answers %d, not %d", reply.StatusCode, want)
		}
		return err
	})
}

func TestServingzFailsWhileANodeCanServeNothing(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	awaitServingz(t, c.Node(0), http.StatusOK)
	c.Node(1).Kill()
	c.Node(2).Kill()
	awaitServingz(t, c.Node(0), http.StatusServiceUnavailable)
	requireHTTP(t, c.Node(0), "/readyz", http.StatusOK)
	must(t, c.Node(1).Spawn())
	awaitServingz(t, c.Node(0), http.StatusOK)
}

func TestServingzPassesWhileSomeRangesWork(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 2, Replicas: 1})
	c.verb("split b c d e f g h i j k l m n o p").prints()
	c.awaitStatus("ranges on both nodes", func(s adminclient.Status) bool { return s.Nodes[0].Leaders > 2 && s.Nodes[1].Leaders > 2 })
	c.Node(1).Kill()
	c.awaitStatus("ranges out of reach", func(s adminclient.Status) bool { return s.Unavailable > 0 })
	awaitServingz(t, c.Node(0), http.StatusOK)
}
