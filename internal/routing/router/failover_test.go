package router_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

func TestANodeThatHandedItsRangeOnIsAskedOnceAnotherNamesItLeader(t *testing.T) {
	leader := keyspace.NodeID(1)
	var w *world
	w = newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		w.After(time.Millisecond, func() { led(leader, n, c) })
	})
	w.submit("a", command.Get)
	w.pass(time.Second)
	leader = 2
	w.submit("a", command.Get)
	w.submit("a", command.Get)
	w.pass(time.Second)

	// Now n2 is cut off from the others, and n1 leads again. It is far away, so its answers take long to come.
	w.serve = func(n keyspace.NodeID, c *command.Call) {
		switch n {
		case 1:
			w.After(100*time.Millisecond, func() { done(c) })
		case 2:
			c.Finish(command.Unavailable)
		default:
			led(1, n, c)
		}
	}
	w.copies = nil
	w.submit("a", command.Get)
	w.wantPath(t, 2, 3, 1)
	w.submit("a", command.Get)
	w.wantPath(t, 1)
}

func TestAnAnswerThatComesAfterItsCallHasEndedShowsWhoLeads(t *testing.T) {
	const answerTakes = 100 * time.Millisecond
	w := newWorld(router.Config{}, script(command.Unavailable))
	w.submit("a", command.Get)
	w.pass(router.DefaultTimeout + time.Second) // the range is now taken to be leaderless

	w.serve = func(n keyspace.NodeID, c *command.Call) {
		if n == 3 {
			w.After(answerTakes, func() { done(c) })
		} else {
			led(3, n, c)
		}
	}
	hurried := w.call("a", command.Get)
	ticket := w.Start(&hurried.Call, time.Second)
	w.pass(answerTakes * 3 / 4)
	w.Cancel(ticket)
	hurried.want(t, command.Unavailable)
	w.pass(answerTakes)

	w.copies = nil
	for range 3 {
		w.submit("a", command.Get)
	}
	w.wantPath(t, 3, 3, 3)
}

// A frozen node's kernel goes on taking bytes, a little more slowly than a busy client writes them. So its link crawls.
func TestAFrozenLeaderIsLeftAsSoonThoughItsLinkCrawls(t *testing.T) {
	const electedAt, step = 500 * time.Millisecond, 10 * time.Millisecond
	answeredAt := func(crawling ...keyspace.NodeID) time.Duration {
		var w *world
		w = newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
			switch {
			case n == 1:
			case w.now < electedAt:
				led(1, n, c)
			default:
				led(2, n, c)
			}
		})
		w.narrow = crawling
		o := w.submit("a", command.Incr)
		for o.answers == 0 {
			w.pass(step)
		}
		o.want(t, command.Done)
		return w.now
	}
	if still, crawling := answeredAt(), answeredAt(1); crawling > still+electedAt {
		t.Errorf("a write took %v, and %v when the link stood still", crawling, still)
	}
}
