package resp

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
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

// giveUpOn has a library time out on a pipeline whose writes are applied.
func (s testServer) giveUpOn(t *testing.T, writes ...string) {
	c := s.dial(t)
	c.send(append(writes, "GET down")...)
	time.Sleep(timeout(s.cfg.Timeout).whole() / 2)
	c.socket.CloseWrite()
	for c.reply() != "closed" {
	}
}

func TestALoadThatIsRunAgainIsNoCopy(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s, sets := serve(t, sluggish(0), Config{Timeout: DefaultTimeout}), numbered("SET k%d v", 100)
		s.giveUpOn(t, sets...)
		load, library := s.dial(t), s.dial(t)
		load.Write(append(encode(sets...), pipeTrailer...))
		load.expect(slices.Repeat([]string{"OK"}, len(sets))...)
		time.Sleep(DefaultTimeout)
		library.send(sets...)
		library.expect(slices.Repeat([]string{"-UNKNOWN"}, len(sets))...)
	})
}

// TRYAGAIN would say that the first copy was not applied either.
func TestACopyThatIsRefusedIsStillUnknown(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s, sets := serve(t, sluggish(0), Config{Timeout: DefaultTimeout, TimelyCommands: 10}), numbered("SET k%d v", 2000)
		s.giveUpOn(t, slices.Clone(sets[:2])...)
		c := s.dial(t)
		c.send(sets...)
		c.expect("-UNKNOWN", "-UNKNOWN", "-TRYAGAIN")
	})
}

func TestALoadThatHasQuitHasNotGivenUp(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, sluggish(DefaultTimeout/2), Config{Timeout: DefaultTimeout})
		s.dial(t).script("SET slow v => OK", "QUIT => OK")
		time.Sleep(DefaultTimeout)
		s.dial(t).script("SET slow v => OK")
	})
}

func TestAProgramThatIsInterruptedAndRunAgainSendsNoCopy(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, sluggish(0), Config{Timeout: DefaultTimeout})
		s.giveUpOn(t, "SET k v")
		c := s.dial(t)
		var shown error
		if c.send("SET k v"); c.reply() != "OK" {
			shown = errors.New("it was taken for its library's copy")
		}
		knownissue.Expect(t, "long-pipelines-are-refused", shown)
	})
}
