package apply

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
)

// readShared reads a key's counts as another goroutine than the machine's would.
func (n *node) readShared(shared *Shared, key string) (onHand int64, _ Outcome) {
	call := &command.Call{Request: n.request(key, counts)}
	outcome, err := shared.Read(call, true)
	if must(n.t, err); outcome != Found {
		return 0, outcome
	}
	return call.Results[0].N, outcome
}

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
		n.onEvent = func(e observe.Event) {
			if e != observe.RowFetched {
				return
			}
			if n.onEvent = nil; then == nil {
				n.split("f")
			}
			n.expect(n.request("k", add("second", 1)), "6")
			if then != nil {
				then(n)
			}
		}
		// The first read began before the write, and may come before it. A parent shows nothing of its child's keys.
		for _, want := range []int64{5, 6} {
			got, outcome := n.readShared(shared, "k")
			if then == nil && outcome != NeedsMachine || then != nil && got != want {
				t.Errorf("after %s, a look-up gave %d, %v", name, got, outcome)
			}
		}
		if got, _ := n.readShared(n.owner("k").Shared(), "k"); got != 6 {
			t.Errorf("after %s, the key's range shows %d", name, got)
		}
		n.expect(n.request("k", counts), "6")
	}
}

func TestAClosedMachineShowsNothingOfTheStore(t *testing.T) {
	n := newNode(t, 1<<20)
	m := n.owner("k")
	n.onEvent = func(observe.Event) { m.Close() }
	for range 2 {
		if _, outcome := n.readShared(m.Shared(), "k"); outcome != NeedsMachine {
			t.Errorf("a look-up gave %v", outcome)
		}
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
		var totals RowTotals
		measured, err := view.Measure(totals.Add, func() {})
		must(t, err)
		correction := totals.Correction(&view.Meta)
		n.commit(m, correction.Append(nil, n.header(m)), nil)
		return measured.Middle
	}
	size := func(key string) int64 {
		m := n.owner(key)
		must(t, m.Save())
		n.compact()
		return m.Meta().Bytes + m.Shared().IDBytes()
	}
	whole := size("hot")
	if middle := survey("hot"); whole < 200_000 || middle != "hot" {
		t.Fatalf("the range has %d bytes, and its middle is at %q", whole, middle)
	}
	n.split("hot")
	survey("a")
	survey("hot")
	if left, right := size("a"), size("hot"); left > 200 || left+right != whole {
		t.Errorf("%d bytes were split into %d and %d", whole, left, right)
	}
	n.pass(2 * time.Second)
	n.pass(3 * window)
	if size := size("hot"); size > 100 {
		t.Errorf("%d bytes remain when every hold has ended and every id is forgotten", size)
	}
}
