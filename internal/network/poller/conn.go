// Package poller serves many sockets without a goroutine for each.
//
// Go's own poller wakes a thread for nearly every packet, and a reader then spends a second system call to find that
// nothing is left. A Poller's sockets wake nobody but the first in a round. It looks at all of them together, when
// its owner says so, and wakes those that are ready.
package poller

import (
	"io"
	"math"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// ErrNotReady is what Read returns when nothing more has come. It is a temporary net.Error, so TLS can go on after it.
var ErrNotReady error = syscall.EAGAIN

// ErrTurnOver is what Read returns when it has had all that Allow gave it. It is temporary too, but no wake-up follows.
var ErrTurnOver error = syscall.EINTR

// Rounds says when a Poller looks at its sockets.
type Rounds interface {
	// Period and Next are those of a pace.Ticker.
	Period() time.Duration
	Next(sched.Waker)
	// Join is that of a sched.Runtime.
	Join(sched.Task)
}

// Conn is a socket that waits as any net.Conn does until it is watched, and never afterwards.
// One goroutine at a time may read, write or flush it.
type Conn struct {
	net.Conn
	Gate    *gate.Gate      // nil unless the socket has one
	raw     syscall.RawConn // nil until it is watched
	waker   sched.Waker
	unwatch func()

	readable atomic.Bool
	noticed  atomic.Int64 // when it last became so, since opened
	opened   time.Time
	age      age
	// ending means that a short read does not prove the socket empty: its end may have come too, and is not announced twice.
	ending    atomic.Bool
	unsent    []byte
	allowance int64
	total     uint64 // bytes moved

	// A system call's arguments and results, so that none is allocated.
	read, write func(fd uintptr)
	buf         []byte
	moved       int
	err         error
}

// NewConn wraps a socket, which it then owns.
func NewConn(socket net.Conn) *Conn {
	c := &Conn{Conn: socket, Gate: gate.Of(socket), unwatch: func() {}, allowance: math.MaxInt64, opened: time.Now()}
	c.age = age{arrived: c.opened, mark: c.opened}
	c.read = func(fd uintptr) { c.moved, c.err = rawconn.Read(fd, c.buf) }
	c.write = func(fd uintptr) { c.moved, c.err = rawconn.Write(fd, c.buf) }
	c.readable.Store(true)
	return c
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	if c.raw != nil {
		return c.raw, nil
	}
	return c.Conn.(syscall.Conn).SyscallConn()
}

func (c *Conn) move(call func(fd uintptr), b []byte) (int, error) {
	c.buf = b
	err := c.raw.Control(call)
	c.buf = nil
	if err != nil {
		return 0, err
	}
	c.total += uint64(c.moved)
	return c.moved, c.err
}

// Moved counts the bytes that the socket has given and taken since it was watched.
func (c *Conn) Moved() uint64 { return c.total }

// Arrived returns the earliest that what was last read can have come to this machine.
func (c *Conn) Arrived() time.Time { return c.age.arrived }

// Backlog returns for how long some of the input that is still unread has been known to lie in the socket.
func (c *Conn) Backlog(now time.Time) time.Duration { return c.age.backlog(now) }

// Allow has Read fail once it has returned that many more bytes. That bounds the work of a layer above, such as TLS, which reads until it has a result.
func (c *Conn) Allow(bytes int64) { c.allowance = bytes }

// Read implements net.Conn.
func (c *Conn) Read(b []byte) (int, error) {
	if c.allowance <= 0 {
		return 0, ErrTurnOver
	}
	n, err := c.receive(b)
	c.allowance, c.age.awaited = c.allowance-int64(n), err == ErrNotReady
	return n, err
}

func (c *Conn) receive(b []byte) (int, error) {
	if c.raw == nil {
		return c.Conn.Read(b)
	}
	if !c.readable.Swap(false) {
		return 0, ErrNotReady
	}
	b = b[:min(len(b), rawconn.MaxCallBytes)]
	now := time.Now()
	c.age.before(now, c.opened.Add(time.Duration(c.noticed.Load())), func() int { return rawconn.Unread(c) })
	c.Gate.BeforeRead()
	n, err := c.move(c.read, b)
	c.Gate.NoteRead(n, n < len(b))
	c.age.after(now, n, n < len(b))
	if n == len(b) || err == nil && c.ending.Load() {
		c.readable.Store(true)
	}
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

// Write keeps what the socket does not take, for Flush.
func (c *Conn) Write(b []byte) (int, error) {
	if c.raw == nil {
		return c.Conn.Write(b)
	}
	rest := b
	if len(c.unsent) == 0 {
		var err error
		rest, err = c.send(b)
		if err != nil {
			return 0, err
		}
	}
	c.unsent = append(c.unsent, rest...)
	return len(b), nil
}

// Unsent counts the bytes that are kept for Flush.
func (c *Conn) Unsent() int { return len(c.unsent) }

// Flush reports whether the socket has taken all that was written. If not, the waker is woken when it can take more.
func (c *Conn) Flush() (done bool, err error) {
	c.unsent, err = c.send(c.unsent)
	return len(c.unsent) == 0, err
}

func (c *Conn) send(b []byte) (rest []byte, _ error) {
	for len(b) > 0 {
		n, err := c.move(c.write, b)
		if err == ErrNotReady {
			return b, nil
		} else if err != nil {
			return b, err
		}
		b = b[n:]
	}
	return nil, nil
}

// CloseWrite tells the other end that nothing more will come. The socket must be watched, and flushed.
func (c *Conn) CloseWrite() error {
	return c.raw.Control(func(fd uintptr) { syscall.Shutdown(int(fd), syscall.SHUT_WR) })
}

// Close implements net.Conn. It must not overlap Watch.
func (c *Conn) Close() error {
	c.unwatch()
	return c.Conn.Close()
}

func (c *Conn) markReadable() {
	if !c.readable.Load() {
		c.noticed.Store(int64(time.Since(c.opened)))
	}
	c.readable.Store(true)
}

// watchAlone is Watch with a goroutine for each direction, where there is no better way.
func (c *Conn) watchAlone(w sched.Waker, next func(sched.Waker)) error {
	raw, err := c.SyscallConn()
	if err != nil {
		return err
	}
	c.raw, c.waker = raw, w
	c.ending.Store(true)
	ready := func(uintptr) bool {
		c.markReadable()
		next(w)
		return false
	}
	go raw.Read(ready)
	go raw.Write(ready)
	return nil
}
