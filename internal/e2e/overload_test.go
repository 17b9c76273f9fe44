package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/devcluster"
	"github.com/larchkv/larch/internal/node"
)

func TestHoldsBeyondTheirMemoryAreRefusedUntilSomeEnd(t *testing.T) {
	const batch, most = 500, 1000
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

	rounds := 0
	for ; err == nil || !strings.Contains(err.Error(), "live holds"); rounds++ {
		if rounds == most {
			t.Fatalf("the node never ran out of room; the last error was %v", err)
		}
		err = run(rounds, reserve)
	}
	if !errors.Is(err, client.ErrTryAgain) {
		t.Fatal(err)
	}
	for round := 1; round < rounds; round++ {
		eventually(t, func() error { return run(round, release) })
	}
	eventually(t, func() error { return run(rounds, reserve) })
}
