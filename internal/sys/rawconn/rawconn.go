// Package rawconn reads and writes sockets without telling Go's scheduler.
//
// Go announces each system call, in case it blocks. In a process that is often idle,
// that wakes the runtime's monitor thread, which then polls every 20 µs and hands the
// caller's processor to another thread. A socket of package net's never blocks, so all
// of this is waste. Waiting, deadlines and closing are still package net's.
package rawconn

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Moved returns how many bytes c has received, and has had acknowledged. It is zero if the kernel does not say.
func Moved(c net.Conn) (bytes uint64) {
	control(c, func(fd int) { bytes = moved(fd) })
	return bytes
}

// Unsent returns how many bytes have been written to c, and wait for the network to have room. It is zero if the kernel does not say.
func Unsent(c net.Conn) (bytes int) {
	control(c, func(fd int) { bytes = unsent(fd) })
	return bytes
}

// Unread returns how many bytes could be read from c at once. It is zero unless c is an open socket.
func Unread(c net.Conn) (bytes int) {
	control(c, func(fd int) { bytes = UnreadAt(uintptr(fd)) })
	return bytes
}

// Input is what has reached a socket, as of one moment.
type Input struct {
	Bytes uint64
	// Segments counts the TCP segments with data, duplicates included. It wraps, and is zero if the kernel does not say.
	Segments uint32
	// SinceLastSegment is a time for which every byte has been there, at the least.
	SinceLastSegment time.Duration
	// RoomBytes is the receive window that was last advertised. It is zero if the kernel does not say, as before 6.2.
	RoomBytes uint64
}

// InputAt returns what has reached a socket, of which so many bytes have been read.
func InputAt(fd uintptr, read uint64) Input {
	came := input(int(fd))
	if came.Bytes == 0 {
		came.Bytes = read + uint64(UnreadAt(fd))
	}
	return came
}

// UnreadAt counts the bytes that wait in a socket.
func UnreadAt(fd uintptr) int {
	unread, _ := unix.IoctlGetInt(int(fd), askUnread)
	return unread
}

// Pending reports whether a connection may be awaiting accept.
func Pending(l *net.TCPListener) bool {
	pending := true
	if raw, err := l.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			pending = n != 0 || err != nil
		})
	}
	return pending
}

func control(c net.Conn, f func(fd int)) {
	if socket, ok := c.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}

// MaxCallBytes keeps one system call short, since the collector cannot interrupt it.
const MaxCallBytes = 256 << 10

// Wrap returns a connection that behaves as c does. Any but a TCP connection is left as it is.
func Wrap(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	return &conn{Conn: c, in: newDirection("read", Read, raw.Read), out: newDirection("write", Write, raw.Write)}
}

type conn struct {
	net.Conn
	in, out *direction
}

func (c *conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return c.Conn.Read(b)
	}
	c.in.mu.Lock()
	defer c.in.mu.Unlock()
	n, err := c.in.move(b)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c *conn) Write(b []byte) (written int, err error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	for n := 0; written < len(b) && err == nil; written += n {
		n, err = c.out.move(b[written:])
	}
	return written, err
}

// direction is one way of a socket. It holds a call's arguments and results, so that none is allocated.
type direction struct {
	name  string
	await func(try func(fd uintptr) bool) error // calls try whenever the socket is ready, until it is true
	try   func(fd uintptr) bool

	mu    sync.Mutex
	buf   []byte
	moved int
	err   error
}

func newDirection(name string, call func(uintptr, []byte) (int, error), await func(func(uintptr) bool) error) *direction {
	d := &direction{name: name, await: await}
	d.try = func(fd uintptr) bool {
		d.moved, d.err = call(fd, d.buf)
		return d.err != syscall.EAGAIN
	}
	return d
}

// move transfers some of b, which is not empty.
func (d *direction) move(b []byte) (int, error) {
	d.buf = b
	err := d.await(d.try)
	d.buf = nil
	switch {
	case err != nil:
		return 0, err
	case d.err != nil:
		return 0, &net.OpError{Op: d.name, Net: "tcp", Err: os.NewSyscallError(d.name, d.err)}
	}
	return d.moved, nil
}
