package apply

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/statemachine/entry"
)

// commitLate applies commands in an entry that may have waited for as long as its margin.
func (n *node) commitLate(margin time.Duration, commands ...command.Command) {
	m := n.owner("k")
	s := n.stamp(m)
	s.Margin = margin
	var calls []*command.Call
	for _, c := range commands {
		calls = append(calls, &command.Call{Request: n.request("k", c)})
	}
	n.commit(m, entry.AppendWrites(nil, s, calls), calls)
}

func TestMillisLeftAllowsForTheLastEntrysWait(t *testing.T) {
	n := newNode(t, 1<<20)
	left := func() int64 {
		return n.send(n.request("k", command.Command{Op: command.Holds, N: 1})).Results[0].Items[0].M
	}
	n.commitLate(time.Second, command.Command{Op: command.StockAdd, N: 5, ID: "a"}, command.Command{Op: command.Reserve, N: 1, M: 10_000, ID: "h"})
	if ms := left(); ms != 10_000 {
		t.Errorf("a new hold of 10 s has %d ms left", ms)
	}
	n.commitLate(4 * time.Second)
	n.owner("k").Backdate(n.env.Runtime.Now() - 3*time.Second)
	if ms := left(); ms > 7100 {
		t.Errorf("when the clock has run 3 s of it, it has %d ms left", ms)
	}
}

func TestAScanDoesNotShowAnOverdueHold(t *testing.T) {
	n := newNode(t, 1<<20)
	n.commitLate(0, command.Command{Op: command.StockAdd, N: 5, ID: "a"}, command.Command{Op: command.Reserve, N: 1, M: 1000, ID: "h"})
	m := n.owner("k")
	m.Backdate(time.Hour)
	for began, want := range map[time.Duration]command.Status{time.Second: command.Done, 2 * time.Second: command.Unavailable} {
		call := &command.Call{Request: n.request("a", command.Command{Op: command.Scan, N: 10})}
		if must(t, m.Read(call, time.Hour+began)); call.Status != want {
			t.Errorf("%v after a hold of a second, a scan ended %v", began, call.Status)
		}
	}
}

func TestAnIDIsRememberedForItsWindowBeyondItsMargin(t *testing.T) {
	n := newNode(t, 1<<20)
	add := command.Command{Op: command.StockAdd, N: 5, ID: "a"}
	n.commitLate(entry.MaxMargin, add)
	n.pass(entry.MaxMargin + window)
	if got := n.send(n.request("k", add)).Results[0].N; got != 5 {
		t.Errorf("the repeat left %d", got)
	}
}

func TestARefundLeavesWhatAnotherEntryNeeds(t *testing.T) {
	const margin = 8 * time.Second
	extend := command.Command{Op: command.Extend, ID: "h", M: 1000}
	for i, whose := range []string{"reserve", "extension"} { // the other may have waited for its whole margin
		n := newNode(t, 1<<20)
		n.commitLate(margin, command.Command{Op: command.StockAdd, N: 5, ID: "a"}, command.Command{Op: command.Reserve, ID: "h", N: 1, M: 1000})
		n.commitLate(margin, extend)
		m := n.owner("k")
		n.commit(m, entry.AppendWrites(nil, n.stamp(m), nil, m.TakeRefunds()[i]), nil)
		n.pass(time.Second + margin)
		if got := n.send(n.request("k", extend)).Results[0].Code; got != command.OK {
			t.Errorf("after the refund for its %s, the hold is %v", whose, got)
		}
	}
}
