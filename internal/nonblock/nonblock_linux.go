package nonblock

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const askUnread = syscall.TIOCINQ

func moved(fd int) uint64 {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return info.Bytes_acked + info.Bytes_received
}

// LimitUnsent has a write to c wait while the kernel holds that many bytes which it has yet to send.
func LimitUnsent(c net.Conn, bytes int) {
	control(c, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// maxCallBytes keeps one system call short, since the collector cannot interrupt it.
const maxCallBytes = 256 << 10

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
	return &conn{Conn: c, in: newDirection("read", syscall.SYS_READ, raw.Read), out: newDirection("write", syscall.SYS_WRITE, raw.Write)}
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
	moved uintptr
	errno syscall.Errno
}

func newDirection(name string, call uintptr, await func(func(uintptr) bool) error) *direction {
	d := &direction{name: name, await: await}
	d.try = func(fd uintptr) bool {
		for d.errno = syscall.EINTR; d.errno == syscall.EINTR; {
			d.moved, _, d.errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&d.buf[0])), uintptr(len(d.buf)))
		}
		return d.errno != syscall.EAGAIN
	}
	return d
}

// move transfers some of b, which is not empty.
func (d *direction) move(b []byte) (int, error) {
	d.buf = b[:min(len(b), maxCallBytes)]
	err := d.await(d.try)
	d.buf = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, &net.OpError{Op: d.name, Net: "tcp", Err: os.NewSyscallError(d.name, d.errno)}
	}
	return int(d.moved), nil
}
