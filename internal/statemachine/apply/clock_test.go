package apply

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// withHold returns a node whose key k has one new hold.
func withHold(t *testing.T, ttl time.Duration) *node {
	n := newNode(t, 1<<20)
	n.expect(n.request("k", add("a", 5)), "5")
	n.expect(n.request("k", command.Command{Op: command.Reserve, N: 1, M: ttl.Milliseconds(), ID: "h"}), "4")
	return n
}

func TestMillisLeftAllowsForTheLastEntrysWait(t *testing.T) {
	n := withHold(t, 10*time.Second)
	left := func() int64 {
		return n.send(n.request("k", command.Command{Op: command.Holds, N: 1})).Results[0].Items[0].M
	}
	if ms := left(); ms != 10_000 {
		t.Errorf("a new hold of 10 s has %d ms left", ms)
	}
	n.owner("k").Backdate(n.env.Runtime.Now() - 3*time.Second)
	if ms := left(); ms > 7100 {
		t.Errorf("when the clock has run 3 s of it, it has %d ms left", ms)
	}
}

func TestAScanDoesNotShowAnOverdueHold(t *testing.T) {
	n := withHold(t, time.Second)
	m := n.owner("k")
	m.Backdate(time.Hour)
	wants := map[time.Duration]command.Status{time.Second: command.Done, 2 * time.Second: command.Unavailable}
	for began, want := range wants {
		call := &command.Call{Request: n.request("a", command.Command{Op: command.Scan, N: 10})}
		if must(t, m.Read(call, time.Hour+began)); call.Status != want {
			t.Errorf("%v after a hold of a second, a scan ended %v", began, call.Status)
		}
	}
}

func TestARangeThatRemembersOnlyLoadsStaysIdle(t *testing.T) {
	n := newNode(t, 1<<20)
	q := n.load("take", 5, "a")
	q.Commands[0].If, q.Commands[0].M = command.IfInTime, int64(tickAt(24*time.Hour))
	n.expect(q, "1")
	n.expect(n.request("a", add("sale", -1)), "4")
	m := n.owner("a")
	wantsEntry := func() bool {
		later := m.Meta().Ticks
		later.Now = later.Now.Add(10 * window)
		return m.Due() != 0 || m.Agenda().Due(later)
	}
	if !wantsEntry() {
		t.Error("the range wants no entry by which to forget the sale")
	}
	n.pass(window)
	n.pass(4 * window)
	if wantsEntry() {
		t.Error("the range still wants entries once the sale is forgotten")
	}
	n.expect(n.request("a", q.Commands[0]), "1")
	n.expect(n.request("a", add("second sale", -1)), "3")
}

// A merge has the slower of two ranges skip ahead by the difference of these readings.
func TestAMachineThatHasAppliedNothingYetReadsItsStoredClock(t *testing.T) {
	n := stocked(t, "k")
	n.pass(time.Hour)
	n.expect(n.request("k", add("delivery", 1)), "101")
	old := n.owner("k")
	reopened := newMachine(n.env, *old.Meta(), old.trees)
	if got, want := reopened.Shared().ClockAt(n.env.Runtime.Now()), old.Meta().Clock; got != want || want == 0 {
		t.Errorf("its clock reads %v, and was stored as %v", got, want)
	}
}
