package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// Each store has a range, and a cart with a line in every store. One node's ranges are then lost, so the other
// has both lines without records and records without lines.
func TestRecoverReleasesStrayLinesAndNamesBrokenCarts(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 2, Replicas: 1})
	stores := strings.Fields("a b c d e f g h")
	forEach := func(script string) {
		t.Helper()
		for _, store := range stores {
			c.script(strings.ReplaceAll(script, "STORE", store))
		}
	}
	c.verb("split " + strings.Join(stores[1:], " ")).prints()
	forEach("STOCK.ADD STORE/k 100 first -> 100")
	forEach("CART.RESERVE STORE/cart 1 600000 " + strings.Join(stores, "/k 1 ") + "/k 1 -> OK")
	c.verb("verify").prints("in 64 lines")

	lost, kept := c.Node(1), c.Node(0)
	eventually(t, func() error {
		var ranges []adminclient.Range
		larch(t, "", "ranges", "--json", "--addr", kept.Addr).decode(&ranges)
		for _, n := range c.Nodes() {
			alone := func(r adminclient.Range) bool { return r.Leader == n.ID() && len(r.Replicas) == 1 }
			if !slices.ContainsFunc(ranges, alone) {
				return errors.New("the ranges have yet to be spread")
			}
		}
		return nil
	})
	lost.Kill()
	lost.Data = t.TempDir()
	spawn(t, lost)
	awaitLog(t, lost, "started")
	c.verb("recover --yes --empty-lost-keys "+briefSilence).
		prints("begin again empty", "has a stray line of 1", "is broken: it should hold 1")
	must(t, lost.AwaitReady(bounded(t)))

	// A run that finds the ranges recovered cannot know that the last one came as far as the carts.
	c.verb("recover").prints("nothing to recover", "is broken: it should hold 1")

	// The lost keys have no stock to reserve again, until it has been counted.
	c.verb("verify").fails("is broken", "--mend-carts")
	forEach("STOCK.SET STORE/k 100 count -> OK")
	var v adminclient.Verification
	c.verb("verify --mend-carts --json").decode(&v)
	survivors := slices.DeleteFunc(slices.Clone(stores), func(store string) bool {
		return c.line("CART.COMMIT "+store+"/cart 1") != "OK"
	})
	if !v.OK || len(survivors) == 0 || v.CartLines != int64(len(stores)*len(survivors)) {
		t.Errorf("the carts of %v have survived, and verify found %+v", survivors, v)
	}
	forEach(fmt.Sprintf("STOCK.GET STORE/k -> [%d 0]", 100-len(survivors)))
}
