package router_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// slowLeader is a world in which n1 leads, and takes so long over anything but a probe.
func slowLeader(takes time.Duration) (w *world) {
	w = newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		if n == 1 && c.Commands[0].Op != command.Exists {
			w.After(takes, func() { done(c) })
		} else {
			led(1, n, c)
		}
	})
	return w
}

// resentBefore is a time before which a second copy has been sent, even to a node that answers its probes.
const resentBefore = router.AttemptLimit + 100*time.Millisecond

func TestAnAnswerThatComesLateIsTaken(t *testing.T) {
	for _, takes := range []time.Duration{500 * time.Millisecond, 1100 * time.Millisecond, 2500 * time.Millisecond, resentBefore} {
		w := slowLeader(takes)
		o := w.submit("a", command.Incr)
		w.pass(takes)
		o.want(t, command.Done)
		if n := len(slices.DeleteFunc(w.copies, func(c sent) bool { return c.to != 1 })); n > 3 {
			t.Errorf("a leader that takes %v was sent %d copies", takes, n)
		}

		// The answers to the other copies are not taken for those of the next call.
		w.serve = func(keyspace.NodeID, *command.Call) {}
		next := w.submit("a", command.Incr)
		w.pass(takes)
		if o.answers != 1 || next.answers != 0 {
			t.Errorf("the call was answered %d times, and the next one %d", o.answers, next.answers)
		}
	}
}

func TestALargeWriteHasTimeToCrossANarrowLink(t *testing.T) {
	w := slowLeader(900 * time.Millisecond)
	o := w.call("a", command.Set)
	o.Commands[0].Value = strings.Repeat("v", 1<<20)
	w.Submit([]*command.Call{&o.Call})
	w.pass(time.Second)
	o.want(t, command.Done)
	w.wantPath(t, 1)
}

func TestCallsThatWaitedForAnElectionDoNotReturnToTheOldLeader(t *testing.T) {
	const election = 200 * time.Millisecond
	var w *world
	w = newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		w.After(time.Millisecond, func() {
			switch {
			case n == 1: // it is cut off from the others
				c.Finish(command.Unavailable)
			case w.now < election:
				led(1, n, c)
			default:
				led(3, n, c)
			}
		})
	})
	var all []*outcome
	for range 100 {
		all = append(all, w.submit("a", command.Incr))
	}
	w.pass(election + 200*time.Millisecond)
	for _, o := range all {
		o.want(t, command.Done)
	}
}

func TestACopyIsNotAwaitedFromANodeWhoseRangeAnotherServes(t *testing.T) {
	w := newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		if n != 1 || c.Key != "stuck" {
			led(2, n, c)
		}
	})
	o := w.submit("stuck", command.Get)
	w.pass(100 * time.Millisecond)
	w.submit("a", command.Get).want(t, command.Done)
	w.pass(150 * time.Millisecond)
	o.want(t, command.Done)
}

func TestALateAnswerThatLeftNoTraceIsNotTaken(t *testing.T) {
	var w *world
	w = newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		w.After(500*time.Millisecond, func() { done(c) }) // its probes too, so that the first copy is given up
	})
	o := w.call("a", command.Commit)
	o.Commands[0].ID = "hold"
	w.Submit([]*command.Call{&o.Call})
	w.pass(500 * time.Millisecond)
	if o.answers != 0 {
		t.Fatal("the first copy's answer was taken, though the second may yet find the hold")
	}
	w.pass(time.Second)
	o.want(t, command.Done)
}

// Crawls implements router.Narrow.
func (w *world) Crawls(node keyspace.NodeID) bool { return slices.Contains(w.narrow, node) }

// Progress implements router.Narrow.
func (w *world) Progress(keyspace.NodeID) (movedBytes uint64, arrivingBytes int) {
	return uint64(w.now.Seconds() * w.narrowBytesPerSecond), w.arrivingBytes
}

// narrowTo is a world in which n1 leads, and nothing gets to the end of the links to some nodes, though their bytes move.
func narrowTo(nodes ...keyspace.NodeID) (w *world) {
	w = newWorld(router.Config{Timeout: time.Minute}, func(n keyspace.NodeID, c *command.Call) {
		switch {
		case w.Crawls(n):
		case c.Forward:
			done(c)
		default:
			led(1, n, c)
		}
	})
	w.narrow = nodes
	return w
}

func (w *world) submitLarge() *outcome {
	o := w.call("a", command.Set)
	o.Commands[0].Value = strings.Repeat("v", 100<<10)
	w.Submit([]*command.Call{&o.Call})
	return o
}

func TestANodesLargeWriteWaitsOutAnElectionButNotARangeThatIsDown(t *testing.T) {
	var w *world
	var ledFrom time.Duration
	serve := func(n keyspace.NodeID, c *command.Call) {
		if w.now < ledFrom {
			c.Finish(command.Unavailable)
		} else {
			led(1, n, c)
		}
	}
	w = newWorld(router.Config{}, serve)
	ledFrom = w.now + 4*time.Second
	inClient := w.submitLarge()
	w.pass(router.DefaultTimeout)
	inClient.want(t, command.Done)

	w = newWorld(router.Config{Self: 1}, serve)
	ledFrom = w.now + 1500*time.Millisecond
	inElection := w.submitLarge()
	w.pass(2 * time.Second)
	inElection.want(t, command.Done)

	ledFrom = w.now + 10*time.Second
	first, small := w.submitLarge(), w.submit("a", command.Incr)
	w.pass(3 * time.Second)
	first.want(t, command.Unavailable)
	for range 100 {
		next := w.submitLarge()
		w.pass(time.Millisecond)
		next.want(t, command.Unavailable)
	}
	if small.answers > 0 {
		t.Error("a small write was given up early")
	}

	w.pass(time.Minute) // nobody has seen the range come back
	ledFrom = w.now + time.Second
	later := []*outcome{w.submitLarge(), w.submitLarge()}
	w.pass(2 * time.Second)
	for _, o := range later {
		o.want(t, command.Done)
	}
}

func TestALeaderBehindANarrowLinkIsReachedThroughAnotherNode(t *testing.T) {
	for _, members := range [][]keyspace.NodeID{{1, 2, 3}, {1}} {
		for _, op := range []command.Op{command.Incr, command.Get} {
			w := narrowTo(1)
			w.Learn(span(2, 2, "", "", members...))
			large := w.submitLarge()
			w.pass(100 * time.Millisecond)
			behind := w.submit("a", op)
			w.pass(2 * time.Second)
			behind.want(t, command.Done)
			large.want(t, command.Done)

			w.pass(time.Second)
			w.copies = nil
			if w.submitLarge().want(t, command.Done); len(w.copies) != 1 {
				t.Errorf("a later value was sent %d times", len(w.copies))
			}

			w.narrow = nil
			w.pass(3 * time.Second)
			w.submit("a", op)
			w.copies = nil
			w.submit("a", op).want(t, command.Done)
			w.wantPath(t, 1)
		}
	}
}

func TestALoneValueGoesRoundANarrowLink(t *testing.T) {
	w := narrowTo(1)
	large := w.submitLarge()
	w.pass(30 * time.Second)
	large.want(t, command.Done)
}

func TestALoneValueGoesRoundOnlyIfItCannotCrossInTime(t *testing.T) {
	for _, op := range []command.Op{command.Set, command.Get} {
		for bytesPerSecond, wantCopies := range map[float64]int{1 << 10: 2, 2 << 10: 1} {
			w := narrowTo(1, 2, 3)
			w.narrowBytesPerSecond = bytesPerSecond
			if op == command.Set {
				w.submitLarge()
			} else {
				w.arrivingBytes = 100 << 10
				w.submit("a", op)
			}
			if w.pass(59 * time.Second); len(w.copies) != wantCopies {
				t.Errorf("at %v bytes a second, op %v was sent %d times", bytesPerSecond, op, len(w.copies))
			}
		}
	}
}

// The narrow part is one that all links share, so a small call overtakes a value on whichever link it takes.
func TestAValueGoesRoundANarrowLinkOnlyOnce(t *testing.T) {
	w := narrowTo()
	w.serve = func(n keyspace.NodeID, c *command.Call) {
		if c.Commands[0].Op == command.Set {
			w.narrow = append(w.narrow, n)
		} else if !w.Crawls(n) {
			done(c)
		}
	}
	w.submitLarge()
	if w.pass(10 * time.Second); len(w.narrow) != 1 {
		t.Errorf("alone, it was sent to %v", w.narrow)
	}
	for range 200 {
		w.submit("a", command.Incr)
		w.pass(100 * time.Millisecond)
	}
	if len(w.narrow) > 2 {
		t.Errorf("it was sent to %v", w.narrow)
	}
}

func TestAWriteIsNotSentAgainToANodeThatOnlyWaitsForItsDisk(t *testing.T) {
	const takes = 900 * time.Millisecond
	w := slowLeader(takes)
	o := w.call("a", command.Commit)
	o.Commands[0].ID = "hold"
	w.Submit([]*command.Call{&o.Call})
	w.pass(takes)
	o.want(t, command.Done)
}
