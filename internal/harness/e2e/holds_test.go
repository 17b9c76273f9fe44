package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
)

// doMany runs so many commands on a key, a hundred at a time.
func doMany(t *testing.T, db *client.Client, count int, op func(name string) client.Op) {
	const callers = 100
	var running sync.WaitGroup
	for caller := range callers {
		running.Go(func() {
			for i := caller; i < count; i += callers {
				if _, err := db.Do(bounded(t), op(fmt.Sprintf("m%06d", i))); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	running.Wait()
}

func TestAKeysHoldsAreListedWholeAndAsOfOneMoment(t *testing.T) {
	t.Parallel()
	const many = 25_000 // which is more than two pages
	c := start(t, devcluster.Config{Nodes: 1})
	db, err := client.Dial(bounded(t), c.Addrs())
	must(t, err)
	defer db.Close()
	list := func(key string) []any {
		holds, err := c.ports[0].Do(bounded(t), "STOCK.HOLDS", key).Slice()
		must(t, err)
		return holds
	}
	for _, key := range []string{"quiet", "busy"} {
		c.script(fmt.Sprintf("STOCK.ADD %s %d first -> %[2]d", key, many))
	}
	doMany(t, db, many, func(name string) client.Op { return client.Reserve("quiet", name, 1, time.Hour) })
	if listed := len(list("quiet")); listed != many {
		t.Errorf("%d of %d holds are listed", listed, many)
	}

	// A shopper always has a hold, at one end or the other of very many that have been released.
	doMany(t, db, many, func(name string) client.Op { return client.Reserve("busy", name, 1, time.Hour) })
	doMany(t, db, many, func(name string) client.Op { return client.Release("busy", name) })
	name := func(turn int) string { return fmt.Sprint("az"[turn%2:][:1], turn) }
	_, err = db.Do(bounded(t), client.Reserve("busy", name(0), 1, time.Hour))
	must(t, err)
	var stopped atomic.Bool
	var shopper sync.WaitGroup
	defer func() { stopped.Store(true); shopper.Wait() }()
	shopper.Go(func() {
		for turn := 1; !stopped.Load(); turn++ {
			swap := []client.Op{client.Reserve("busy", name(turn), 1, time.Hour), client.Release("busy", name(turn-1))}
			for _, op := range swap {
				if _, err := db.Do(bounded(t), op); err != nil {
					t.Error(err)
					return
				}
			}
		}
	})
	for range 300 {
		if holds := list("busy"); len(holds) < 1 || len(holds) > 2 {
			t.Fatalf("the holds are listed as %v", holds)
		}
	}
}
