package rowcache

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/larchkv/larch/internal/statemachine/rules"
)

func TestARowThatIsFoundIsItsOwnersNewest(t *testing.T) {
	c := New(4<<10, 1)
	var owners sync.WaitGroup
	for seed := range uint64(4) {
		owners.Go(func() {
			r, owner, newest, hits := rand.New(rand.NewPCG(seed, 0)), c.NewOwner(), map[string]rules.Row{}, 0
			for range 20_000 {
				key := strings.Repeat("k", 1+r.IntN(60))
				row, found := c.Get(owner, key)
				if want, known := newest[key]; found && (!known || row != want) {
					t.Errorf("%s: got %+v, want %+v", key, row, want)
					return
				} else if found {
					hits++
				}
				// Some rows are too large to keep, and must displace their predecessors all the same.
				newest[key] = []rules.Row{
					{}, {Kind: rules.Stock, Count: r.Int64(), Held: r.Int64()}, {Kind: rules.Plain, Value: strings.Repeat("v", r.IntN(300))},
				}[r.IntN(3)]
				c.Put(owner, key, newest[key])
			}
			if hits == 0 {
				t.Error("nothing was ever found")
			}
		})
	}
	owners.Wait()
}

func TestABusyRowOutlastsASweepOfColdOnes(t *testing.T) {
	c := New(4<<10, 1)
	owner := c.NewOwner()
	c.Put(owner, "busy", rules.Row{})
	for i := range 10_000 {
		if _, found := c.Get(owner, "busy"); !found {
			t.Fatalf("it was gone after %d others", i)
		}
		c.Put(owner, fmt.Sprint(i), rules.Row{})
	}
}

func TestForgettingManyKeysLeavesTheRest(t *testing.T) {
	const stored, forgotten = 100, 70
	c := New(1<<20, 1)
	owner := c.NewOwner()
	var keys []string
	for i := range stored {
		keys = append(keys, fmt.Sprint(i))
		c.Put(owner, keys[i], rules.Row{})
	}
	c.ForgetAll(owner, keys[:forgotten])
	for i, key := range keys {
		if _, found := c.Get(owner, key); found != (i >= forgotten) {
			t.Errorf("%s: found is %v", key, found)
		}
	}
}
