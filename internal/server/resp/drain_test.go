package resp

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
)

func TestAStoppingPortAnswersAllOfAPipelineThatHasWritten(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		var answered atomic.Bool
		f, read := new(fake), make(chan *command.Call, 1)
		f.divert = func(c *command.Call) bool {
			if c.Key == "slow" {
				read <- c
			}
			return c.Key == "slow"
		}
		s := serve(t, f, Config{})
		c := s.dial(t)
		c.send("INCR n", "GET slow")
		c.expect("1")
		time.AfterFunc(500*time.Millisecond, func() {
			answered.Store(true)
			f.finish(<-read)
		})
		if s.Drain(); !answered.Load() {
			t.Error("it would have closed before the read was answered")
		}
	})
}

func TestAStoppingPortWaitsForThePipelineThatIsStillComing(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, new(fake), Config{Timeout: time.Minute})
		c := s.dial(t)
		pipeline := encode("INCR n", "INCR m")
		c.Write(pipeline[:len(pipeline)-3])
		c.expect("1")
		var whole atomic.Bool
		time.AfterFunc(500*time.Millisecond, func() {
			whole.Store(true)
			c.Write(pipeline[len(pipeline)-3:])
		})
		began := time.Now()
		if s.Drain(); !whole.Load() || time.Since(began) >= time.Minute {
			t.Errorf("it would have closed after %v", time.Since(began))
		}
		c.expect("1", "closed")
	})
}

func TestAStoppingPortWaitsOutAPauseBetweenPlainWrites(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, new(fake), Config{})
		c, checkout := s.dial(t), s.dial(t)
		c.send("INCR n")
		c.expect("1")
		checkout.send("CART.RELEASE cart")
		checkout.expect("OK")
		go s.Drain()
		began := time.Now()
		if checkout.expect("closed"); time.Since(began) >= pipelinePause/2 {
			t.Errorf("a connection without plain writes was kept for %v", time.Since(began))
		}
		for range 3 {
			time.Sleep(pipelinePause / 2)
			c.send("INCR n")
		}
		c.expect("2", "3", "4", "closed")
	})
}

// The port sees the same here as from a client whose pipeline has ended.
func TestAStoppingPortWaitsOutAnyPauseInAPipeline(t *testing.T) {
	t.Parallel()
	var shown error
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, new(fake), Config{})
		c := s.dial(t)
		c.send("INCR n")
		go s.Drain()
		time.Sleep(2 * pipelinePause)
		c.send("INCR m")
		if c.expect("1"); c.reply() == "closed" {
			shown = errors.New("the pipeline was cut, so its library sends the first INCR again")
		}
	})
	knownissue.Expect(t, "stop-cuts-paused-pipeline", shown)
}

func TestAStoppingPortClosesIdleConnectionsWithoutWaitingForBusyOnes(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := new(fake)
		held := f.hold(func(c *command.Call) bool { return c.Key != "n" })
		s := serve(t, f, Config{Timeout: time.Hour})
		idle, busy := s.dial(t), s.dial(t)
		idle.script("INCR n => 1")
		busy.send("GET slow")
		read := next(t, held)
		var draining sync.WaitGroup
		draining.Go(s.Drain)
		idle.expect("closed")
		idle.send("INCR n") // it crosses the close

		busy.send("SET k v")
		f.finish(next(t, held))
		f.finish(read)
		busy.expect("nil", "OK", "closed")
		draining.Wait()
		if n := f.values["n"]; n != "1" {
			t.Errorf("a command that could not be answered was run: the count is %s", n)
		}
	})
}

// The client always has commands under way, as when many callers share its connection.
func TestAStoppingPortAnswersAllThatItRanForAClientThatIsNeverIdle(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		f := sluggish(5 * time.Millisecond)
		s := serve(t, f, Config{Timeout: DefaultTimeout})
		c, incr := s.dial(t), encode("INCR slow")
		c.Write(slices.Concat(incr, incr[:5]))
		var draining sync.WaitGroup
		answered := 0
		for reply := c.reply(); reply != "closed"; reply = c.reply() {
			if answered++; reply != strconv.Itoa(answered) {
				t.Fatalf("reply %d is %s", answered, reply)
			}
			if answered == 1 {
				draining.Go(s.Drain)
			}
			c.Write(slices.Concat(incr[5:], incr[:5]))
		}
		c.Close()
		draining.Wait()
		if ran := f.values["slow"]; ran != strconv.Itoa(answered) || answered < 10 {
			t.Errorf("%s commands ran, and %d were answered", ran, answered)
		}
	})
}

// overlookedSocket is the one connection of a node whose poller can be kept from running, while its timers still do.
type overlookedSocket struct {
	*poller.Conn
	wake       func()
	overlooked atomic.Bool
}

func (s *overlookedSocket) adopt(c *reactor.Conn) { s.Conn, s.wake, c.Stream = c.Socket, c.Wake, s }

func (s *overlookedSocket) Read(b []byte) (int, error) {
	if s.overlooked.Load() {
		time.AfterFunc(time.Millisecond, s.wake)
		return 0, poller.ErrNotReady
	}
	return s.Conn.Read(b)
}

// sendOverlooked sends a command that the node does not notice for a while.
func (s *overlookedSocket) sendOverlooked(c *rawClient, command string, meanwhile func()) {
	s.overlooked.Store(true)
	defer s.overlooked.Store(false)
	c.send(command)
	meanwhile()
}

func TestAStoppingPortDoesNotTakeUnnoticedInputForSilence(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		var socket overlookedSocket
		s := listen(t, Config{Timeout: time.Hour}, slowclient.DefaultTimeout, socket.adopt)
		s.open(new(fake))
		c := s.dial(t)
		c.script("INCR n => 1")
		var draining sync.WaitGroup
		socket.sendOverlooked(c, "INCR n", func() {
			draining.Go(s.Drain)
			time.Sleep(time.Second)
		})
		c.expect("2", "closed")
		draining.Wait()
	})
}

func TestAStoppingPortReadsASlowPipelineToItsEnd(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, new(fake), Config{Timeout: DefaultTimeout})
		c, rest := s.dial(t), encode("PING")
		c.Write(slices.Concat(rest, rest[:5]))
		c.expect("PONG")
		var draining sync.WaitGroup
		draining.Go(s.Drain)
		time.Sleep(6 * time.Second)
		c.Write(rest[5:])
		c.expect("PONG", "closed")
		draining.Wait()
	})
}

func TestAStoppingPortWaitsForTheFirstCommandOfANewConnection(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serve(t, new(fake), Config{})
		c := s.dial(t)
		eventually(t, "it is accepted", func() bool { return s.Connections() == 1 })
		var draining sync.WaitGroup
		draining.Go(s.Drain)
		time.Sleep(firstCommandWait / 2)
		c.script("SET k v => OK")
		c.expect("closed")
		draining.Wait()
	})
}

// A client whose event loop is busy sends before it reads, and a reset would destroy the reply that it has yet to read.
func TestAStoppingPortLingersForAClientThatHasJustBeenAnswered(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		for idle, lingers := range map[time.Duration]bool{10 * time.Millisecond: true, time.Minute: false} {
			s := serve(t, new(fake), Config{})
			s.dial(t).send("SET k v")
			time.Sleep(idle)
			began := time.Now()
			if s.Drain(); (time.Since(began) > lingerTime/2) != lingers {
				t.Errorf("after %v of idling, it lingers for %v", idle, time.Since(began))
			}
		}
	})
}
