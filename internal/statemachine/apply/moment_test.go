package apply

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// withHolds returns a node whose keys a and b each have a hold of a second. Key b has a longer one too.
// No leader tends this node, so an expiry has no event until a test asks for one.
func withHolds(t *testing.T) *node {
	n := newRecordingNode(t).switchedTo(formats.V11)
	n.run("a", add("delivery", 9), holdFor("short", 2, time.Second))
	n.run("b", add("delivery", 9), holdFor("short", 2, time.Second), holdFor("long", 3, time.Hour))
	return n
}

// pageAt reads one page of all keys, for a sweep at a logical time.
func (n *node) pageAt(op command.Op, at command.LogicalTime) command.Result {
	cursor := command.Cursor{Sweep: command.Sweep{From: at, To: at}}
	call := &command.Call{Request: cursor.Request(op, 10)}
	page, _, err := n.owner("a").OpenHistory(call, HistoryRead{Now: n.now, Window: n.history})
	if must(n.t, err); page != nil {
		must(n.t, page.Read(func() {}))
	}
	return call.Results[0]
}

func (n *node) expectHeldAt(at command.LogicalTime, want string) {
	n.t.Helper()
	var held []int64
	for _, row := range n.pageAt(command.ScanAt, at).Items {
		held = append(held, row.M)
	}
	if fmt.Sprint(held) != want {
		n.t.Errorf("the keys hold %v, and not %s", held, want)
	}
}

func (n *node) logicalTime() command.LogicalTime { return n.owner("a").Meta().Logical }

func TestAScanAtCountsAHoldThatRanOutLaterThoughItsEventIsLate(t *testing.T) {
	n := withHolds(t)
	moment := n.logicalTime()
	n.pass(time.Minute)
	n.expectHeldAt(moment, "[2 5]")
	n.run("b", command.Command{Op: command.StockSettle})
	n.expectHeldAt(moment, "[2 5]")
}

func TestACutsFirstSweepStopsAtEachHoldThatHadRunOutAndLacksItsEvent(t *testing.T) {
	n := withHolds(t)
	whileLive := n.logicalTime()
	n.pass(time.Minute)
	if page := n.pageAt(command.CartsUnderWay, whileLive); page.Found || page.More {
		t.Errorf("a sweep waits for holds that were live at its time: %+v", page)
	}
	began := n.logicalTime()
	for _, key := range []string{"a", "b"} {
		page := n.pageAt(command.CartsUnderWay, began)
		if next, _ := command.DecodeSweep(page.Value); !page.Found || !page.More || next.Key != key {
			t.Errorf("the sweep has not stopped at %s: %+v", key, page)
		}
		n.run(key, command.Command{Op: command.StockSettle})
	}
	page := n.pageAt(command.CartsUnderWay, began)
	if page.Found || page.More {
		t.Errorf("the sweep still waits: %+v", page)
	}
	n.expectHeldAt(command.LogicalTime(page.Held), "[0 3]")
}

func TestAScanAtDoesNotCountAHoldThatRanOutUnderFormat8(t *testing.T) {
	n := withHolds(t)
	trees := n.owner("a").trees
	trees.Put(statedb.Carts, statedb.ShortName(nil, "a"), nil) // that format listed no keys
	trees.SkipRecord()
	n.pass(time.Minute)
	n.run("b", command.Command{Op: command.StockSettle})
	n.expectHeldAt(n.logicalTime(), "[0 3]")
}

func TestACutWaitsForARangeThatHasYetToSwitchToFormat11(t *testing.T) {
	n := newRecordingNode(t).switchedTo(formats.V10)
	n.run("a", add("delivery", 9))
	cursor := command.Cursor{Sweep: command.Sweep{From: n.logicalTime(), To: n.logicalTime()}}
	call := &command.Call{Request: cursor.Request(command.CartsUnderWay, 10)}
	_, _, err := n.owner("a").OpenHistory(call, HistoryRead{Now: n.now, Window: n.history})
	if must(t, err); call.Status != command.Unavailable {
		t.Errorf("it is answered: %+v", call.Reply)
	}
}
