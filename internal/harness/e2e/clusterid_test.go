package e2e

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func (c *cluster) id() string {
	var s adminclient.Status
	c.verb("status --json").decode(&s)
	c.verb("status").prints("Cluster " + s.Cluster)
	return s.Cluster
}

func TestSeedsOfDifferentClustersAreRefused(t *testing.T) {
	t.Parallel()
	ours, theirs := start(t, devcluster.Config{Nodes: 1}), start(t, devcluster.Config{Nodes: 1})
	id, stranger, spare := ours.id(), theirs.Node(0).Addr, spareNodes(t, 1)[0]
	mixed := []string{stranger, ours.Node(0).Addr}
	both := strings.Join(mixed, ",")
	for _, verb := range []string{"stock add k 1 delivery", "split m", "status --wait 1m"} {
		run := func(flags string) run { return larch(t, "", strings.Fields(verb+" "+flags)...) }
		run("--addr "+both).fails("another cluster", stranger)
		run("--addr "+stranger+" --cluster-id "+id).fails(stranger, "not "+id)
		run("--addr " + both + " --cluster-id " + id).prints()
	}
	ours.script("STOCK.GET k -> [1 0]")
	theirs.script("STOCK.GET k -> [0 0]")
	if _, err := client.Dial(bounded(t), mixed); !errors.Is(err, client.ErrOtherCluster) {
		t.Errorf("dialling both: %v", err)
	}

	larch(t, "", argsOf(spare, "--join", both)...).fails("another cluster", stranger)
	spare.Join = nil
	larch(t, "", argsOf(spare, "--join", stranger, "--cluster-id", id)...).fails("another cluster", stranger)
	spare.Join, spare.Env = mixed, []string{"LARCH_CLUSTER_ID=" + id}
	must(t, spare.Start(bounded(t)))
	ours.verb("status").prints("2 of 2 nodes live", "2 ranges")
	theirs.verb("status").prints("1 of 1 node live", "1 range:")
}

func TestAPinnedNodeBelongsToNoOtherCluster(t *testing.T) {
	t.Parallel()
	c := devtest.Launch(t, devcluster.Config{Nodes: 1, Flags: []string{"--cluster-id", "abc"}})
	n := c.Node(0)
	larch(t, "", "init", "--addr", n.Addr).fails("--cluster-id")
	n.Kill()
	n.Flags = nil
	must(t, errors.Join(n.Spawn(), c.Init(bounded(t))))
	n.Stop()
	larch(t, "", argsOf(n, "--cluster-id", "abc")...).fails("another cluster", "--cluster-id")
}

func TestClientsKeepToTheirClusterWhenItsAddressPassesOn(t *testing.T) {
	t.Parallel()
	ours, theirs := start(t, devcluster.Config{Nodes: 1}), start(t, devcluster.Config{Nodes: 1})
	shop, err := client.Dial(bounded(t), ours.Addrs())
	must(t, err)
	defer shop.Close()
	operator := ours.Admin()
	defer operator.Close()
	must(t, operator.AwaitHealthy(bounded(t)))

	ours.Node(0).Kill()
	theirs.Node(0).Kill()
	theirs.Node(0).Addr, theirs.Node(0).Join = ours.Node(0).Addr, nil
	must(t, theirs.Node(0).Start(bounded(t)))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := shop.Do(ctx, client.StockAdd("k", 1, "delivery")); !errors.Is(err, client.ErrTryAgain) {
		t.Errorf("a delivery: %v", err)
	}
	if err := operator.Remove(bounded(t), 1); err == nil {
		t.Error("the other cluster's node was removed")
	}
	theirs.script("STOCK.GET k -> [0 0]")
}
