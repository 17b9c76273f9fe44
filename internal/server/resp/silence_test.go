package resp

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/network/poller"
	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
)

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
		c.hurry()
		var draining sync.WaitGroup
		socket.sendOverlooked(c, "INCR n", func() {
			draining.Go(s.Drain)
			time.Sleep(2 * shortPause)
		})
		c.expect("2", "closed")
		draining.Wait()
	})
}

func TestAWriteHurriesWhatFollowsItHoweverLateThatIsNoticed(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		const limit = timeout(30 * time.Second)
		var socket overlookedSocket
		f, given := timeouts()
		s := listen(t, Config{Timeout: limit.whole()}, slowclient.DefaultTimeout, socket.adopt)
		s.open(f)
		c := s.dial(t)
		c.hurry()
		<-given
		socket.sendOverlooked(c, "EXISTS n", func() { time.Sleep(limit.pause() + limit.pause()/8) })
		if has := <-given; has > limit.hurried() {
			t.Errorf("the pipeline's next command was given %v", has)
		}
	})
}
