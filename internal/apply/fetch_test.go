package apply

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/rowcache"
)

func TestALookUpThatFinishesLateLeavesNoTrace(t *testing.T) {
	meanwhile := map[string]func(*node){
		"a write":               func(*node) {},
		"a write and a save":    func(n *node) { must(t, n.owner("k").Save()) },
		"a split, then a write": nil,
	}
	for name, then := range meanwhile {
		n := newNode(t, 1<<20)
		n.expect(n.request("k", add("first", 5)), "5")
		must(t, n.owner("k").Save())
		shared := n.owner("k").Shared()
		evict := func() { n.env.Cache.Forget(shared.owner, "k") }
		evict()
		n.onEvent = func(e observe.Event) {
			if e != observe.RowFetched {
				return
			}
			if then == nil {
				n.split("f")
			}
			n.expect(n.request("k", add("second", 1)), "6")
			if then != nil {
				then(n)
			}
			evict()
		}
		if row, ok, err := shared.Fetch("k"); ok || err != nil || shared.Cached("k") {
			t.Errorf("after %s, a look-up gave %+v, %v, %v", name, row, ok, err)
		}
		n.expect(n.request("k", counts), "6")
	}
}

func TestAClosedMachineShowsNothingOfTheStore(t *testing.T) {
	n := newNode(t, 1<<20)
	m := n.owner("k")
	n.onEvent = func(observe.Event) { m.Close() }
	for range 2 {
		if _, ok, err := m.Shared().Fetch("k"); ok || err != nil {
			t.Errorf("a look-up gave %v, %v", ok, err)
		}
	}
}

func TestAPlanForeseesRowsHoldsAndIDs(t *testing.T) {
	n := newNode(t, 1<<20)
	n.residentHolds = 1
	long := command.Command{Op: command.Reserve, ID: "hold", N: 2, M: time.Hour.Milliseconds()}
	for i := range 300 {
		n.expect(n.request(fmt.Sprint(i), add("restock", 5)), "5")
		n.expect(n.request(fmt.Sprint(i), long), "3")
	}
	must(t, n.owner("").Save())
	n.env.Cache = rowcache.New(1<<20, 1)
	before, unplanned := n.env.Store.Lookups(), n.env.Unplanned.Load()
	for i := range 300 {
		n.expect(n.request(fmt.Sprint(i), add("restock", 5)), "5")
		n.expect(n.request(fmt.Sprint(i), commit), "0")
	}
	if lookups, waited := n.env.Store.Lookups()-before, n.env.Unplanned.Load()-unplanned; lookups < 3*299 || waited > 0 {
		t.Errorf("the machine waited for %d of %d look-ups", waited, lookups)
	}
}

func TestARangesSizeCountsItsHoldsAndIDs(t *testing.T) {
	n := newNode(t, 1<<20)
	for _, key := range []string{"a", "b", "c", "hot", "x"} {
		n.expect(n.request(key, add("restock", 1<<20)), fmt.Sprint(1<<20))
	}
	for i := range 1000 {
		id := fmt.Sprint(i, strings.Repeat("-", 100))
		n.send(n.request("hot", add("add"+id, 1)))
		n.send(n.request("hot", command.Command{Op: command.Reserve, ID: id, N: 1, M: 1000}))
	}
	survey := func(key string) (middle string) {
		m := n.owner(key)
		view, err := m.View()
		must(t, err)
		defer view.Close()
		measured, err := view.Measure(RowSize, func() {})
		must(t, err)
		correction := Correction(&view.Meta, measured)
		n.commit(m, correction.Append(nil, n.stamp(m)), nil)
		return measured.Middle
	}
	whole := n.owner("hot").Meta().Size()
	if middle := survey("hot"); whole < 200_000 || middle != "hot" {
		t.Fatalf("the range has %d bytes, and its middle is at %q", whole, middle)
	}
	n.split("hot")
	survey("a")
	survey("hot")
	if left, right := n.owner("a").Meta().Size(), n.owner("hot").Meta().Size(); left > 200 || left+right != whole {
		t.Errorf("%d bytes were split into %d and %d", whole, left, right)
	}
	n.pass(2 * time.Second)
	n.pass(3 * window)
	if size := n.owner("hot").Meta().Size(); size > 100 {
		t.Errorf("%d bytes remain when every hold has ended and every id is forgotten", size)
	}
}
