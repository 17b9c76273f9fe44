package e2e

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// spareNodes returns stopped nodes of no cluster, whose addresses are free until the test ends.
func spareNodes(t *testing.T, n int) []*devcluster.Node {
	nodes := devtest.Launch(t, devcluster.Config{Nodes: n}).Nodes()
	for _, node := range nodes {
		node.Kill()
	}
	return nodes
}

// restartAt kills the nodes whose addresses are to change, and starts them with one seed.
func (c *cluster) restartAt(seed string, addrs ...string) {
	var moved []*devcluster.Node
	for i, n := range c.Nodes() {
		if n.Addr != addrs[i] {
			n.Kill()
			n.Addr, n.Join, moved = addrs[i], []string{seed}, append(moved, n)
		}
	}
	for _, n := range moved {
		must(c.t, n.Spawn())
	}
}

func (c *cluster) awaitAddresses() {
	c.t.Helper()
	cluster := c.Admin()
	defer cluster.Close()
	must(c.t, cluster.AwaitWhole(bounded(c.t)))
	s, err := cluster.Status(bounded(c.t))
	must(c.t, err)
	for _, n := range c.Nodes() {
		if !slices.ContainsFunc(s.Nodes, func(is adminclient.NodeStatus) bool { return is.ID == n.ID() && is.Addr == n.Addr }) {
			c.t.Errorf("n%d is not shown at %s: %+v", n.ID(), n.Addr, s.Nodes)
		}
	}
}

// moveAbout gives a majority new addresses, then all, and then has two swap. One client is kept throughout.
func (c *cluster) moveAbout(options ...client.Option) {
	t, spare := c.t, spareNodes(c.t, 4)
	home := c.Node(0).Addr
	shop, err := client.Dial(bounded(t), []string{home}, options...)
	must(t, err)
	defer shop.Close()
	for i, addrs := range [][]string{
		{home, spare[0].Addr, spare[1].Addr},
		{spare[2].Addr, spare[3].Addr, home},
		{spare[3].Addr, spare[2].Addr, home},
	} {
		c.restartAt(home, addrs...)
		for _, key := range []string{"a", "b", "c", "d"} {
			res, err := shop.Do(bounded(t), client.StockAdd(key, 1, fmt.Sprint(i)))
			if err != nil || res.N != int64(i+1) {
				t.Fatalf("after move %d, %s has %+v: %v", i+1, key, res, err)
			}
		}
		c.awaitAddresses()
	}
}

func TestNodesAndClientsFollowNewAddresses(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("split b c d").prints()
	c.moveAbout()
	c.verify()
}

func TestNodesAndClientsFollowNewAddressesOverTLS(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	c.moveAbout(client.WithTLS(c.tls(c.admin)))
}

func TestANewDiskIsAdmittedThoughOneOfItsTwoOtherSeedsHasMoved(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 50 a -> 50")
	emptied, moved := c.Node(0), c.Node(1)
	moved.Kill()
	moved.Addr = spareNodes(t, 1)[0].Addr
	must(t, moved.Start(bounded(t)))
	c.awaitAddresses()
	emptied.Kill()
	emptied.Data = t.TempDir()
	must(t, emptied.Start(bounded(t)))
	c.verify()
}

func TestAnEmptyFolderOnALiveNodesOldAddressIsANewNode(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	n1, newcomer := c.Node(0), spareNodes(t, 1)[0]
	n1.Kill()
	n1.Addr, newcomer.Addr, newcomer.Join = newcomer.Addr, n1.Addr, []string{c.Node(1).Addr}
	must(t, errors.Join(newcomer.Spawn(), n1.Spawn(), newcomer.AwaitReady(bounded(t))))
	if newcomer.ID() != 4 {
		t.Errorf("it was admitted as n%d", newcomer.ID())
	}
	c.awaitAddresses()
}
