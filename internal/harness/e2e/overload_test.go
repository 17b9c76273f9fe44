package e2e

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/server/node"
)

func TestHoldsBeyondTheirMemoryAreSpilledAndNotRefused(t *testing.T) {
	t.Parallel()
	// Their names alone are over half of the node's memory. A batch, even if it is sent twice, is fewer calls than a starved node may refuse for its load.
	const batch, rounds = 125, 640
	c := start(t, devcluster.Config{Nodes: 1, MemoryBytes: node.MinMemoryBytes})
	shop, err := client.Dial(bounded(t), c.Addrs())
	must(t, err)
	defer shop.Close()
	key := strings.Repeat("k", 1000) // so that few holds take much memory
	c.script("STOCK.SET " + key + " 1000000 take -> OK")

	// run sends a batch of commands, and returns the first error.
	run := func(round int, op func(hold string) client.Op) error {
		ops, errs := make([]client.Op, batch), make([]error, batch)
		for i := range ops {
			ops[i] = op(fmt.Sprint(round, "-", i))
		}
		var answered sync.WaitGroup
		answered.Add(batch)
		shop.GoAll(ops, func(i int, _ client.Result, err error) {
			errs[i] = err
			answered.Done()
		})
		answered.Wait()
		return cmp.Or(errs...)
	}
	reserve := func(hold string) client.Op { return client.Reserve(key, hold, 1, time.Hour) }
	release := func(hold string) client.Op { return client.Release(key, hold) }

	for round := range rounds {
		must(t, run(round, reserve))
	}
	c.script(fmt.Sprintf("STOCK.RESERVE %s last 1 1000000 -> %d", key, 1000000-batch*rounds-1))
	for round := range rounds {
		must(t, run(round, release))
	}
	c.script("STOCK.RESERVE " + key + " after 1 1000000 -> 999998")
}
