package router_test

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/routing/router"
)

// A range that seems to have no leader is sent one call at a time, and carts that wait could take every turn.
func TestCartsThatWaitForALineShowThatTheirRangeHasALeader(t *testing.T) {
	const election = 300 * time.Millisecond
	var w *world
	w = newWorld(router.Config{}, func(n keyspace.NodeID, c *command.Call) {
		switch {
		case w.now < election:
			c.Finish(command.Unavailable)
		case c.Key == "cart" && n == 1:
			w.After(200*time.Millisecond, func() { c.Fail(command.Unavailable, command.Unsettled) })
		default:
			led(1, n, c)
		}
	})
	for range 1000 {
		w.submit("cart", command.CartRelease)
	}
	w.pass(election + time.Second)
	for range 10 {
		other := w.submit("a", command.Incr)
		w.pass(time.Millisecond)
		other.want(t, command.Done)
	}
}

func TestACartThatHasBeenAcceptedIsAwaitedThroughAnOverload(t *testing.T) {
	const refusals = 5
	copies := 0
	w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
		switch copies++; {
		case copies == 1:
			c.Fail(command.Unknown, command.Unsettled)
		case copies <= 1+refusals:
			c.Fail(command.Overloaded, command.NodeLoad)
		default:
			done(c)
		}
	})
	release := w.submit("cart", command.CartRelease)
	w.pass(time.Second)
	release.want(t, command.Done)
}

func TestACommandThatHasAwaitedItsCartForTheIDWindowIsInDoubt(t *testing.T) {
	for window, want := range map[time.Duration]command.Status{time.Second: command.Unknown, time.Hour: command.Unavailable} {
		w := newWorld(router.Config{}, func(_ keyspace.NodeID, c *command.Call) {
			c.Fail(command.Unavailable, command.Unsettled)
		})
		w.ticks.Hear(w.ticks.Reading().WithWindow(window))
		release := w.submit("cart", command.CartRelease)
		w.pass(2 * router.DefaultTimeout)
		release.want(t, want)
	}
}
