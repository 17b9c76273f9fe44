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

// withOverdueReads has f answer for the key "overdue" after 2 s, whatever the deadline, as a starved node would.
func withOverdueReads(f *fake) *fake {
	divert := f.divert
	f.divert = func(c *command.Call) bool {
		if c.Key != "overdue" {
			return divert(c)
		}
		time.AfterFunc(2*time.Second, func() { f.finish(c) })
		return true
	}
	return f
}

// try sends a pipeline on a new connection, and hangs up after a time.
func (s testServer) try(t *testing.T, pipeline []string, patience time.Duration) {
	c := s.dial(t)
	c.script("PING => PONG")
	c.send(pipeline...)
	time.Sleep(patience)
	c.Close()
}

// A node that has stood still sees little of a try before its library gives up on it.
func TestACopyThatIsCutShortLeavesTheNextOneKnown(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := withOverdueReads(sluggish(10 * time.Millisecond))
		s := serve(t, f, Config{Timeout: DefaultTimeout})
		s.try(t, append(numbered("INCR n%d", 50), "GET overdue"), time.Second)
		var pipeline []string
		for _, increment := range numbered("INCR n%d", 50) {
			pipeline = append(pipeline, increment, "STOCK.HOLDS slow")
		}
		for _, patience := range []time.Duration{100 * time.Millisecond, 100 * time.Millisecond, DefaultTimeout} {
			time.Sleep(DefaultTimeout)
			s.try(t, pipeline, patience)
		}
		for _, key := range numbered("n%d", 50) {
			if got := f.value(key); got != "1" {
				t.Fatalf("%s is %q", key, got)
			}
		}
	})
}

func TestAClientThatHangsUpWhileRepliesFlowHasGivenUp(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, sluggish(10*time.Millisecond), Config{Timeout: DefaultTimeout})
		s.try(t, append([]string{"SET price old"}, numbered("STOCK.HOLDS slow%d", 200)...), time.Second)
		s.dial(t).script("SET price old => -UNKNOWN")
	})
}

// sendDuringPause has the node stand still for as long as a library may wait. The end of the long pipeline comes only
// once the node reads again, as it does behind a full socket.
func sendDuringPause(t *testing.T, f *fake, commands []string) (testServer, *rawClient) {
	wake := make(chan struct{})
	s := listen(t, Config{Timeout: lenient.whole()}, slowclient.DefaultTimeout, func(*reactor.Conn) { <-wake })
	s.open(f)
	c, pipeline := s.dial(t), encode(append([]string{"PING"}, commands...)...)
	c.Write(pipeline[:len(pipeline)-3])
	time.Sleep(lenient.hurried() + lenient.pause())
	close(wake)
	c.expect("PONG")
	c.Write(pipeline[len(pipeline)-3:])
	return s, c
}

func beforeManySets(write string) []string {
	return append([]string{write}, numbered("SET k%d v", 100)...)
}

func TestTheWaitInAPausedNodesSocketCountsTowardsTheDeadline(t *testing.T) {
	t.Parallel()
	_, c := sendDuringPause(t, new(fake), beforeManySets("INCR n"))
	c.expect("-TRYAGAIN")
}

func TestTheWaitInAPausedNodesSocketCountsTowardsGivingUp(t *testing.T) {
	t.Parallel()
	f := new(fake)
	var calls atomic.Int32
	held := f.hold(func(c *command.Call) bool { return c.Key == "price" && calls.Add(1) == 1 })
	s, first := sendDuringPause(t, f, beforeManySets("SET price old"))
	defer f.finish(next(t, held))
	first.Close()
	s.dial(t).script("SET price old => -UNKNOWN")
}

func TestReadsBeforeTheFirstWriteDoNotHideTheWaitInTheSocket(t *testing.T) {
	t.Parallel()
	_, c := sendDuringPause(t, new(fake), append(slices.Repeat([]string{"PING"}, 200), "INCR n"))
	c.expect(append(slices.Repeat([]string{"PONG"}, 200), "-TRYAGAIN")...)
}

func TestReadsThatWaitedInTheSocketDoNotAgeTheNextWrite(t *testing.T) {
	t.Parallel()
	_, c := sendDuringPause(t, new(fake), slices.Repeat([]string{"PING"}, 4000))
	c.expect(slices.Repeat([]string{"PONG"}, 4000)...)
	c.script("INCR n => 1")
}
