package e2e

import (
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func TestTheReplicasGoToFiveAndBackWhileTheClusterServes(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 5})
	c.verb("split m").prints()
	c.script("STOCK.ADD sku 5 delivery -> 5")
	holdInAll := func(want int) func(adminclient.Status) bool {
		return func(s adminclient.Status) bool {
			held := 0
			for _, n := range s.Nodes {
				held += n.Replicas
			}
			return held == want && s.Resizing == 0 && len(s.Troubled) == 0
		}
	}

	c.Node(4).Kill()
	c.verb("config set replicas 5").fails("now down or full")
	must(t, c.Node(4).Start(bounded(t)))
	c.verb("status --wait 1m").prints()
	c.verb("config set replicas 5").prints("replicas is now 5, and was 3")
	c.script("STOCK.ADD sku 1 second -> 6")
	c.awaitStatus("five replicas of both ranges", holdInAll(10))

	// The directory began on the first three nodes, and must take this change without two of them.
	c.Node(1).Kill()
	c.Node(2).Kill()
	c.await("STOCK.ADD sku 1 third", "7")
	eventually(t, func() error { return c.verb("config set replicas 3").err })
	must(t, c.Node(1).Start(bounded(t)))
	must(t, c.Node(2).Start(bounded(t)))
	c.verb("status --wait 1m").prints()
	c.awaitStatus("three replicas of both ranges", holdInAll(6))
	c.await("STOCK.ADD sku 1 fourth", "8")
	c.verify()
}
