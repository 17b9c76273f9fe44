package resp

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
)

// lenient leaves a busy machine room, and is short enough to wait out a third of.
const lenient = timeout(15 * time.Second)

// The first copy is applied, but its answer comes only after the library has sent the second.
func TestACopyOfAWriteWhoseClientGaveUpIsNotApplied(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		var calls atomic.Int32
		held := f.hold(func(*command.Call) bool { return calls.Add(1) <= 2 })
		s := serve(t, f, Config{Timeout: lenient.whole()})
		first, second := s.dial(t), s.dial(t)
		first.send("INCR n", "SET price old")
		increment, set := next(t, held), next(t, held)
		f.finish(set)
		second.script("SET price new => OK")
		time.Sleep(lenient.hurried())
		first.Close()
		second.script("INCR n => -UNKNOWN", "SET price old => -UNKNOWN", "INCR other => 1")
		f.finish(increment)
		second.script("GET n => 1", "GET price => new")
		time.Sleep(lenient.hurried() + lenient.pause())
		second.script("INCR n => 2")
	})
}

func TestAWriteIsNoCopyOfOneWhoseClientWaitsOrWasAnswered(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		var calls atomic.Int32
		held := f.hold(func(*command.Call) bool { return calls.Add(1) == 1 })
		s := serve(t, f, Config{Timeout: lenient.whole()})
		first := s.dial(t)
		first.send("INCR n")
		slow := next(t, held)
		time.Sleep(lenient.hurried())
		s.dial(t).script("INCR n => 1")
		f.finish(slow)
		first.expect("2")
		first.script("PING => PONG")
		first.Close()
		s.dial(t).script("INCR n => 3")
	})
}

// The node stands still with the write in its socket. The library's next copy may go to any node.
func TestAWriteIsNotBegunAfterItsClientHasGivenUp(t *testing.T) {
	t.Parallel()
	f, wake := new(fake), make(chan struct{})
	s := listen(t, Config{Timeout: lenient.whole()}, slowclient.DefaultTimeout, func(*reactor.Conn) { <-wake })
	s.open(f)
	c := s.dial(t)
	c.send("SET price old")
	time.Sleep(lenient.hurried() + lenient.pause())
	c.socket.CloseWrite()
	close(wake)
	if c.expect("-TRYAGAIN"); f.value("price") != "" {
		t.Error("it was applied all the same")
	}
}
