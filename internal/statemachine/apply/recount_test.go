package apply

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/ticks"
)

func TestAGuardedAddIsRefusedAfterAnyRecount(t *testing.T) {
	for name, recount := range map[string]func(*node){
		"a stock-take":   func(n *node) { n.run("k", command.Command{Op: command.StockSet, ID: "x", N: 3}) },
		"a confirmation": func(n *node) { n.run("k", command.Command{Op: command.StockSet, ID: "x", N: 8}) },
		"a delete":       func(n *node) { n.run("k", command.Command{Op: command.StockDel, ID: "x"}) },
		"an import":      func(n *node) { n.run("k", loadOf("x", 3, "k")) },
		"a silent row":   func(n *node) { n.run("j", quiet(loadOf("x", 8, "j", "k"))) },
		"a lost history": func(n *node) { n.history = 0; n.run("j", add("x", 1)); n.history = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			n := newRecordingNode(t)
			now := func() command.LogicalTime { return n.owner("k").meta.Logical }
			takeOne := func(id string, after command.LogicalTime, want command.Code) int64 {
				t.Helper()
				c := command.Command{Op: command.StockAdd, ID: id, N: -1, If: command.IfNotRecounted, M: int64(after)}
				must(t, c.Validate("k"))
				got := n.send(command.Request{Key: "k", Commands: []command.Command{c}, Stamp: tickAt(n.now)}).Results[0]
				if got.Code != want {
					t.Fatalf("%s got %v, not %v", id, got.Code, want)
				}
				return got.N
			}
			n.run("k", loadOf("first", 10, "k"))
			read := now()
			n.run("k", add("sale", -1))
			n.run("j", command.Command{Op: command.StockSet, ID: "neighbour", N: 8})
			takeOne("early", read, command.OK)

			recount(n)
			n.run("k", add("delivery", 5))
			takeOne("late", read, command.Mismatch)
			n.split("k") // which also saves the history
			takeOne("late", read, command.Mismatch)
			if repeated := takeOne("early", read, command.OK); repeated != 8 {
				t.Errorf("a repeat got %d", repeated)
			}
			if first, second := takeOne("late", now(), command.OK), takeOne("late", now(), command.OK); first != second {
				t.Errorf("two attempts under one id left %d and %d", first, second)
			}
		})
	}
}

func TestAGuardedAddFromBeforeALossIsRefused(t *testing.T) {
	for format, want := range map[formats.Version]command.Code{formats.V10: command.OK, formats.V11: command.Mismatch} {
		n := recordingNodeOf(t, format)
		n.run("k", loadOf("first", 10, "k"))
		planned := int64(n.owner("k").meta.Logical)
		takeOne := func(id string, stamp ticks.Tick, want command.Code) {
			t.Helper()
			c := command.Command{Op: command.StockAdd, ID: id, N: -1, If: command.IfNotRecounted, M: planned}
			got := n.send(command.Request{Key: "k", Commands: []command.Command{c}, Stamp: stamp}).Results[0]
			if got.Code != want {
				t.Errorf("format %v: %s got %v, not %v", format, id, got.Code, want)
			}
		}
		takeOne("kept", tickAt(n.now), command.OK)
		n.owner("k").meta.NoteLoss(1)
		takeOne("kept", tickAt(n.now), command.OK)
		takeOne("on its way", tickAt(n.now), want)
		takeOne("sent afterwards", ticks.FirstOf(1), command.OK)
	}
}

// recordingNodeOf returns a node whose one range is of a format. It must not crash, since no entry says so.
func recordingNodeOf(t *testing.T, format formats.Version) *node {
	n := newRecordingNode(t)
	n.machines[0].meta.Format = format
	return n
}

func TestAGuardedAddAppliesOnceAfterItsIDIsForgotten(t *testing.T) {
	for format, want := range map[formats.Version]string{formats.V9: "405", formats.V10: "505"} {
		n := recordingNodeOf(t, format)
		n.run("k", loadOf("bad", 600, "k"))
		planned := int64(n.owner("k").meta.Logical)
		undo := command.Command{Op: command.StockAdd, ID: "undo", N: -100, If: command.IfNotRecounted, M: planned}
		n.expect(n.request("k", undo), "500")
		n.run("k", add("delivery", 5))
		for range 10 {
			n.pass(window)
		}
		if format >= formats.V10 {
			n.expect(n.request("k", undo), "500")
			other := undo
			other.N = -1
			n.expect(n.request("k", other), "CONFLICT")
		}
		n.run("k", undo)
		n.expect(n.request("k", counts), want) // a log of format 9 must replay as it was applied
	}
}

func quiet(load command.Command) command.Command {
	load.N = command.QuietLoad
	return load
}

func TestEachCountThatALoadConfirmsHasAnEventUnlessTheLoadIsQuiet(t *testing.T) {
	for _, format := range []formats.Version{formats.V9, formats.V10} {
		n := recordingNodeOf(t, format)
		n.run("a", loadOf("bad", 5, "a", "b"))
		n.pass(time.Second)
		r := n.startReader(command.FeedSweep, 0)
		n.run("a", quiet(loadOf("file", 5, "a", "b")))
		r.expectEvents("a import(file) 5+0 0+0 0+0")
		n.run("a", loadOf("count", 5, "a", "b", "c"))
		if format == formats.V9 {
			r.expectEvents("a import(count) 5+0 0+0 0+0", "c import(count) 0+5 0+0 0+0")
		} else {
			r.expectEvents("a set(count) 5+0 0+0 0+0", "b set(count) 5+0 0+0 0+0", "c import(count) 0+5 0+0 0+0")
		}
	}
}
