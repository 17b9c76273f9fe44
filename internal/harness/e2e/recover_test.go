package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/server/adminclient"
)

// briefSilence spares a test the wait before nodes are given up.
const briefSilence = "--silence=1s"

func TestRecoverARangeThatHasNoReplicaLeft(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 2, Replicas: 1, Flags: []string{"--tune", "still=true"}})
	c.script("STOCK.ADD k 1 a -> 1")
	var ranges []adminclient.Range
	c.verb("ranges --json").decode(&ranges)
	lost := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *devcluster.Node) bool { return n.ID() == ranges[0].Leader })]
	kept := c.Node(1 - lost.Index)
	eventually(t, func() error { // the other node has the map
		var seen []adminclient.Range
		larch(t, "", "ranges", "--json", "--addr", kept.Addr).decode(&seen)
		if len(seen) != 1 {
			return fmt.Errorf("the ranges are %v", seen)
		}
		return nil
	})
	lost.Kill()
	// A node that does not answer may only be out of reach.
	c.verb("recover --yes "+briefSilence).fails("no node that answers has", "on empty folders")

	lost.Data = t.TempDir()
	spawn(t, lost)
	awaitLog(t, lost, "started")
	c.verb("recover --yes").prints("begin again empty")
	must(t, lost.AwaitReady(bounded(t)))
	c.script("STOCK.ADD k 5 b -> 5")
	c.verify()
	c.verb("recover").prints("nothing to recover")
}

func TestRecoverAsksANodeThatItsSeedHasNotHeardOf(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 10 delivery -> 10")
	c.verify()
	stale := c.Node(2)
	stale.Kill()
	added, err := c.Add(bounded(t))
	must(t, err)
	c.verb(fmt.Sprint("node drain ", stale.ID())).prints()
	c.script("STOCK.ADD k -7 sale -> 3")
	c.verify()
	c.Node(0).Kill()
	c.Node(1).Kill()
	spawn(t, stale)
	eventually(t, func() error { // the new node looks for its silent neighbours, and so makes itself known
		plan := larch(t, "", "recover", "--dry-run", briefSilence, "--addr", stale.Addr)
		if !strings.Contains(plan.stdout, fmt.Sprintf("on n%d; any later", added.ID())) {
			return fmt.Errorf("the plan is %s", plan.stdout)
		}
		return nil
	})
	larch(t, "", "recover", "--yes", briefSilence, "--addr", stale.Addr).prints()
	c.script("STOCK.GET k -> [3 0]")
}

func TestRecoverWaitsForANodeThatHasYetToFindItsSeed(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 10 delivery -> 10")
	c.verify()
	stale := c.Node(2)
	stale.Kill()
	added, err := c.Add(bounded(t))
	must(t, err)
	added.Kill()
	added.Join = c.Addrs()[:1] // which leaves out the stale node
	must(t, added.Start(bounded(t)))
	c.verb(fmt.Sprint("node drain ", stale.ID())).prints()
	c.script("STOCK.ADD k -7 sale -> 3")
	c.verify()
	c.Node(0).Kill()
	c.Node(1).Kill()
	added.Pause() // as if it were between two searches
	spawn(t, stale)
	awaitLog(t, stale, "started")
	defer time.AfterFunc(3*time.Second, added.Resume).Stop()
	larch(t, "", "recover", "--yes", "--addr", stale.Addr).prints(fmt.Sprintf("on n%d; any later", added.ID()))
	c.script("STOCK.GET k -> [3 0]")
}
