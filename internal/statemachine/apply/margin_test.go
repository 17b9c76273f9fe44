package apply

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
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

// tell applies an entry that has only a stamp.
func (n *node) tell(change func(*entry.Stamp)) {
	m := n.owner("k")
	s := n.stamp(m)
	change(&s)
	n.commit(m, entry.AppendWrites(nil, s, nil), nil)
}

func (n *node) held() int64 {
	n.tell(func(*entry.Stamp) {})
	return n.send(n.request("k", command.Command{Op: command.StockGet})).Results[0].Held
}

func TestARefundLeavesWhatAnotherEntryNeeds(t *testing.T) {
	const margin = 8 * time.Second
	for _, c := range []struct {
		waits string        // for its whole margin
		first time.Duration // the reserve's wait
		ttl   int64         // of the extension
		lasts time.Duration
	}{{"reserve", margin, 1, margin + time.Second}, {"extension", 0, 1000, margin + time.Second}} {
		n := newNode(t, 1<<20)
		began := n.now
		n.commitLate(margin, command.Command{Op: command.StockAdd, N: 5, ID: "a"}, command.Command{Op: command.Reserve, ID: "h", N: 1, M: 1000})
		n.commitLate(margin, command.Command{Op: command.Extend, ID: "h", M: c.ttl})
		extension := n.owner("k").Meta().Applied.Index
		n.now += c.first
		n.tell(func(s *entry.Stamp) { s.Effective = extension - 1 })
		if c.waits == "reserve" {
			n.tell(func(s *entry.Stamp) { s.Effective, s.Ago = extension, margin })
		}
		if n.now = began + c.lasts; n.held() != 1 {
			t.Errorf("a refund has taken what its %s needed", c.waits)
		}
		if n.now += 200 * time.Millisecond; n.held() != 0 {
			t.Errorf("after its %s had waited, the hold is late", c.waits)
		}
	}
}

func TestAHoldThatIsExtendedBeforeItsRefundGetsBoth(t *testing.T) {
	n := newNode(t, 1<<20)
	n.commitLate(8*time.Second, command.Command{Op: command.StockAdd, N: 5, ID: "a"}, command.Command{Op: command.Reserve, ID: "h", N: 1, M: 2000})
	n.commitLate(8*time.Second, command.Command{Op: command.Extend, ID: "h", M: 1000})
	extension := n.owner("k").Meta().Applied.Index
	n.tell(func(s *entry.Stamp) { s.Effective = extension - 1 })
	n.tell(func(s *entry.Stamp) { s.Effective = extension })
	if n.now += 2 * time.Second; n.held() != 1 {
		t.Error("it has ended early")
	}
	if n.now += 200 * time.Millisecond; n.held() != 0 {
		t.Error("it is late")
	}
}

// reserveTooManyToList makes holds of a second, and returns how many.
func (n *node) reserveTooManyToList(margin time.Duration) (made int64) {
	for bytes := 0; bytes <= maxPendingBytes; bytes += 100 * 128 {
		var reserves []command.Command
		for range 100 {
			made++
			reserves = append(reserves, command.Command{Op: command.Reserve, ID: fmt.Sprintf("%0128d", made), N: 1, M: 1000})
		}
		n.commitLate(margin, reserves...)
	}
	return made
}

func TestNoTimeIsRegainedWhileHoldsWaitThatWereTooManyToList(t *testing.T) {
	n := newNode(t, 1<<20)
	n.commitLate(0, command.Command{Op: command.StockAdd, N: 1 << 20, ID: "a"})
	made := n.reserveTooManyToList(0)
	m := n.owner("k")
	if bytes := sizeOf(m.Meta().Pending); bytes > maxPendingBytes {
		t.Errorf("%d bytes are pending", bytes)
	}
	n.tell(func(s *entry.Stamp) { s.Elapsed, s.Regained = time.Minute, time.Minute })
	if held := n.held(); held != made {
		t.Errorf("of %d holds that waited, %d are left", made, held)
	}
}

func TestAnOlderHoldEndsOnTimeThoughTooManyToListHaveWaited(t *testing.T) {
	n := newNode(t, 1<<20)
	n.commitLate(0, command.Command{Op: command.StockAdd, N: 1 << 20, ID: "a"}, command.Command{Op: command.Reserve, ID: "old", N: 1, M: 10_000})
	old := n.owner("k").Meta().Applied.Index
	n.tell(func(s *entry.Stamp) { s.Effective = old })
	made := n.reserveTooManyToList(0)
	n.tell(func(s *entry.Stamp) { s.Elapsed, s.Regained, s.Settled = time.Minute, time.Minute, old })
	knownissue.Expect(t, "outage-stops-time", n.lateBeyond(made))
}

func TestHoldsThatWereTooManyToListGetTheirRefund(t *testing.T) {
	n := newNode(t, 1<<20)
	n.commitLate(0, command.Command{Op: command.StockAdd, N: 1 << 20, ID: "a"})
	n.reserveTooManyToList(8 * time.Second)
	last := n.owner("k").Meta().Applied.Index
	n.tell(func(s *entry.Stamp) { s.Effective = last })
	n.pass(2 * time.Second)
	knownissue.Expect(t, "outage-stops-time", n.lateBeyond(0))
}

func (n *node) lateBeyond(live int64) error {
	if held := n.send(n.request("k", command.Command{Op: command.StockGet})).Results[0].Held; held > live {
		return fmt.Errorf("%d holds are late", held-live)
	}
	return nil
}
