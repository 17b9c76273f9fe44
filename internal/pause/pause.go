// Package pause keeps a process that stood still from acting on old input.
//
// A Redis command, like a plain gRPC call, does not say when it was sent. One
// that lay in a socket while the process was frozen would be dated on waking,
// and could be applied a second time after its id had been forgotten. So a
// guarded listener hands out no byte that may have waited through a long pause:
// it closes every connection that was open, or awaiting accept, at the time.
package pause

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// ErrPaused is what reading from a connection returns once it has lived through a pause.
var ErrPaused = errors.New("the process was paused, so what waits on this connection may be too old to act on")

const (
	// pulsesPerLimit is how often the process proves to itself that it is running.
	pulsesPerLimit = 8
	// maxBacklog is beyond any kernel's accept queue. It ends a drain that a flood would keep going.
	maxBacklog = 1 << 17
)

// Guard wraps a listener straight from net.Listen, and takes any standstill
// longer than limit for a pause. Only one goroutine may call Accept.
func Guard(l net.Listener, limit time.Duration) net.Listener {
	start := time.Now()
	g := guard(l.(*net.TCPListener), limit, func() time.Duration { return time.Since(start) })
	go g.pulse()
	return g
}

func guard(l *net.TCPListener, limit time.Duration, now func() time.Duration) *listener {
	return &listener{inner: l, limit: limit, now: now, closed: make(chan struct{})}
}

type listener struct {
	inner  *net.TCPListener
	limit  time.Duration
	now    func() time.Duration
	closed chan struct{}
	once   sync.Once

	mu       sync.Mutex
	lastSeen atomic.Int64 // when the process last ran; it moves only after pauses has
	pauses   atomic.Uint64

	drained uint64 // the pauses that the accept queue has been emptied for
}

func (l *listener) pulse() {
	ticker := time.NewTicker(max(l.limit/pulsesPerLimit, time.Millisecond))
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			l.notice()
		case <-l.closed:
			return
		}
	}
}

// count returns the number of pauses so far, including one that has only just ended.
func (l *listener) count() uint64 {
	if l.now()-time.Duration(l.lastSeen.Load()) > l.limit {
		l.notice()
	}
	return l.pauses.Load()
}

func (l *listener) notice() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	if now-time.Duration(l.lastSeen.Load()) > l.limit {
		// Interrupt Accept, or it would blame the pause on the next caller, however much later.
		l.inner.SetDeadline(time.Unix(1, 0))
		l.pauses.Add(1)
	}
	l.lastSeen.Store(int64(now))
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		l.drain()
		c, err := l.inner.Accept()
		l.notice()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case err != nil:
			return nil, err
		case l.pauses.Load() != l.drained:
			c.Close()
		default:
			return &conn{Conn: c, from: l, pauses: l.drained}, nil
		}
	}
}

// drain closes the connections that were awaiting accept during a pause. It
// goes to the socket itself, since only that can say that the queue is empty.
func (l *listener) drain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.drained == l.pauses.Load() {
		return
	}
	l.inner.SetDeadline(time.Time{})
	raw, err := l.inner.SyscallConn()
	if err != nil {
		return
	}
	raw.Control(func(fd uintptr) {
		for range maxBacklog {
			waiting, _, err := syscall.Accept(int(fd))
			switch err {
			case nil:
				syscall.Close(waiting)
			case syscall.EINTR, syscall.ECONNABORTED:
			case syscall.EAGAIN:
				l.drained = l.pauses.Load()
				return
			default:
				return // out of descriptors, most likely; Accept goes on refusing until a drain succeeds
			}
		}
		l.drained = l.pauses.Load()
	})
}

func (l *listener) Addr() net.Addr { return l.inner.Addr() }

func (l *listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return l.inner.Close()
}

type conn struct {
	net.Conn
	from   *listener
	pauses uint64 // when it was accepted
}

// Read checks after reading: the pause may have come while it waited.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.from.count() != c.pauses {
		c.Close()
		return 0, ErrPaused
	}
	return n, err
}
