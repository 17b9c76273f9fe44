package resp

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/server/reactor"
	"github.com/larchkv/larch/internal/server/slowclient"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// virtualNetwork lets real sockets be used under the clock of package synctest. No goroutine waits in the kernel, and
// the clock moves only once the node, its clients and the kernel have all done what they can. So a test sees the
// same times on any machine.
type virtualNetwork struct {
	moved atomic.Bool // a client has moved bytes in this round

	mu        sync.Mutex
	sockets   []net.Conn // of both ends
	polls     []func() bool
	listeners map[string]*virtualListener
	nextRound chan struct{} // is closed when that begins
}

var virtualNetworks sync.Map // by test

func virtualNetworkOf(t testing.TB) *virtualNetwork {
	found, _ := virtualNetworks.Load(t)
	network, _ := found.(*virtualNetwork)
	return network
}

// inVirtualTime runs a test whose servers and clients share a virtualNetwork.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what a socket has in flight")
	}
	synctest.Test(t, func(t *testing.T) {
		n := &virtualNetwork{listeners: map[string]*virtualListener{}, nextRound: make(chan struct{})}
		virtualNetworks.Store(t, n)
		var ended atomic.Bool
		t.Cleanup(func() {
			virtualNetworks.Delete(t)
			ended.Store(true)
			time.Sleep(time.Hour) // for whatever sleeps to find its socket closed
		})
		go func() {
			for !ended.Load() {
				if !n.round() {
					time.Sleep(time.Millisecond)
				}
			}
			n.round()
		}()
		test(t)
	})
}

// round has the nodes and the clients try their sockets, and reports whether any got on.
func (n *virtualNetwork) round() (busy bool) {
	synctest.Wait()
	n.mu.Lock()
	for inFlight(n.sockets) {
		runtime.Gosched()
	}
	for _, poll := range n.polls {
		busy = poll() || busy
	}
	close(n.nextRound)
	n.nextRound = make(chan struct{})
	n.mu.Unlock()
	synctest.Wait()
	return n.moved.Swap(false) || busy
}

func (n *virtualNetwork) add(socket net.Conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sockets = append(n.sockets, socket)
}

// virtualListener accepts only what it knows to be waiting.
type virtualListener struct {
	net.Listener
	dialled chan struct{}
}

func (l *virtualListener) Accept() (net.Conn, error) {
	<-l.dialled
	return l.Listener.Accept()
}

func (l *virtualListener) Close() error {
	defer close(l.dialled)
	return l.Listener.Close()
}

func (n *virtualNetwork) serve(inner net.Listener, stalls *slowclient.Watcher) (*reactor.Reactor, net.Listener) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r, poll := reactor.NewManual(stalls)
	l := &virtualListener{inner, make(chan struct{}, syscall.SOMAXCONN)}
	n.polls, n.listeners[l.Addr().String()] = append(n.polls, poll), l
	return r, l
}

func (n *virtualNetwork) connect(s *socket) {
	n.add(s)
	n.mu.Lock()
	l := n.listeners[s.RemoteAddr().String()]
	n.mu.Unlock()
	l.dialled <- struct{}{}
}

func (n *virtualNetwork) read(s *socket, b []byte) (int, error) {
	bytes, err := n.move(s, rawconn.Read, b)
	if bytes == 0 && err == nil {
		err = io.EOF
	}
	return bytes, err
}

func (n *virtualNetwork) write(s *socket, b []byte) (written int, err error) {
	for bytes := 0; written < len(b) && err == nil; written += bytes {
		bytes, err = n.move(s, rawconn.Write, b[written:])
	}
	return written, err
}

// move makes a system call in each round, until the socket is ready for it or its timeout is over.
func (n *virtualNetwork) move(s *socket, call func(uintptr, []byte) (int, error), b []byte) (bytes int, err error) {
	raw, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	for end := time.Now().Add(s.timeout); time.Now().Before(end); {
		n.mu.Lock()
		nextRound := n.nextRound
		n.mu.Unlock()
		if closed := raw.Control(func(fd uintptr) { bytes, err = call(fd, b) }); closed != nil {
			return 0, closed
		}
		if err != syscall.EAGAIN {
			n.moved.Store(true)
			return bytes, err
		}
		<-nextRound
	}
	return 0, os.ErrDeadlineExceeded
}
