package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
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
	c.verb("recover --yes "+briefSilence).fails("no node that answers has", "--empty-lost-keys")

	lost.Data = t.TempDir()
	spawn(t, lost)
	awaitLog(t, lost, "started")
	// An empty folder may only be a disk that is not mounted.
	c.verb("recover --yes "+briefSilence).fails("no node that answers has", "--empty-lost-keys")
	c.verb("recover --yes --empty-lost-keys " + briefSilence).prints("begin again empty")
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

// awaitReport returns the report of a cluster's only node, once that is as wanted.
func awaitReport(t *testing.T, nodes recovery.Cluster, wanted func(*recovery.Report) bool) (reports []*recovery.Report) {
	eventually(t, func() error {
		s, err := nodes.Survey()
		if reports = s.Reports; len(reports) != 1 || !wanted(reports[0]) {
			return fmt.Errorf("none of %d reports is as wanted (%v, %v)", len(reports), err, s.Unready)
		}
		return nil
	})
	return reports
}

func order(o recovery.Order) func(*recovery.Report) recovery.Order {
	return func(*recovery.Report) recovery.Order { return o }
}

func TestAnOrderBindsOnlyTheProcessThatReported(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Replicas: 1})
	client := adminclient.New(c.Addrs())
	defer client.Close()
	nodes, freeze := client.Everyone(t.Context(), true), order(recovery.Order{Step: recovery.Freeze})
	running := func(r *recovery.Report) bool { return r.Running }
	earlier := awaitReport(t, nodes, running)
	c.Node(0).Kill()
	must(t, c.Node(0).Start(bounded(t)))
	present := awaitReport(t, nodes, running)
	if err := nodes.Send(earlier, freeze); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Fatalf("an order for an earlier process is answered with %v", err)
	}
	present[0].Addr = "" // what a node advertises may be its original's
	must(t, nodes.Send(present, freeze))
}

func TestTheLastReleasesRecoverFreezesNoNodeOfALaterFormat(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Replicas: 1})
	client := adminclient.New(c.Addrs())
	defer client.Close()
	nodes := client.Everyone(t.Context(), true)
	reports := awaitReport(t, nodes, func(r *recovery.Report) bool { return r.Running })
	err := nodes.Send(reports, order(recovery.Order{Step: recovery.Freeze, IsOfFormat11: true}))
	if err == nil || !strings.Contains(err.Error(), "own release") {
		t.Errorf("the order is answered with %v", err)
	}
}

func TestAPlanAndAReportMayBeLargerThanAnyMessage(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Replicas: 1})
	client := adminclient.New(c.Addrs())
	defer client.Close()
	nodes := client.Everyone(t.Context(), true)
	running := awaitReport(t, nodes, func(r *recovery.Report) bool { return r.Running })
	must(t, nodes.Send(running, order(recovery.Order{Step: recovery.Freeze})))
	frozen := awaitReport(t, nodes, func(r *recovery.Report) bool { return !r.Running })

	plan := &recovery.Plan{
		Head: recovery.Head{
			Cluster: frozen[0].Cluster, Lineage: keyspace.NewLineage(5, 0),
			Survivors: []recovery.Survivor{{Node: frozen[0].ID, Nonce: frozen[0].Freeze.Nonce}},
		},
		Founded: []recovery.Founded{{Range: &keyspace.Descriptor{ID: keyspace.DirectoryRange}}},
	}
	bound := func(i int) string { return fmt.Sprintf("%0100d", i) }
	for i := range 100_000 {
		d := *frozen[0].Holdings[0].Range
		d.ID, d.Span = keyspace.RangeID(i+2), keyspace.Span{Start: bound(i), End: bound(i + 1)}
		plan.Kept = append(plan.Kept, &d)
	}
	for i := range keyspace.NodeID(300_000) { // which the node's report repeats
		plan.Survivors = append(plan.Survivors, recovery.Survivor{Node: i + 2})
	}
	must(t, nodes.Send(frozen, order(recovery.Order{Step: recovery.Prepare, Plan: plan})))
	awaitReport(t, nodes, func(r *recovery.Report) bool { return slices.Equal(r.Prepared.Survivors, plan.Survivors) })
}
