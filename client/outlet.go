package client

import (
	"net"
	"sync"
	"syscall"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

// outlet is a socket whose Write can be told never to wait, so that whichever goroutine has a message can send it,
// and none has to be woken. It lies beneath TLS, which cannot resume a write.
type outlet struct {
	net.Conn
	socket *net.TCPConn // without any wrapper
	raw    syscall.RawConn
	try    func(fd uintptr) // writes from offered, and takes off what the socket took

	mu        sync.Mutex
	impatient bool
	offered   []byte
	backlog   []byte // what the socket has not taken; later writes go behind it
}

func newOutlet(socket *net.TCPConn) (*outlet, error) {
	raw, err := socket.SyscallConn()
	o := &outlet{Conn: rawconn.Wrap(socket), socket: socket, raw: raw}
	o.try = func(fd uintptr) {
		if n, err := rawconn.Write(fd, o.offered); err == nil { // patiently meets any error again
			o.offered = o.offered[n:]
		}
	}
	return o, err
}

// Write implements net.Conn.
func (o *outlet) Write(b []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.impatient {
		return o.Conn.Write(b)
	}
	var err error
	if o.offered = b; len(o.backlog) == 0 {
		err = o.raw.Control(o.try)
	}
	o.backlog, o.offered = append(o.backlog, o.offered...), nil
	return len(b), err
}

// blocked reports whether there is a backlog.
func (o *outlet) blocked() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.backlog) > 0
}

// patiently waits until the socket has taken the backlog, and then calls write, whose Writes wait too.
// Afterwards Writes return at once, and whoever leaves the outlet blocked must see to another call of this.
func (o *outlet) patiently(write func()) {
	o.mu.Lock()
	if _, err := o.Conn.Write(o.backlog); err != nil {
		o.socket.CloseWrite() // since no byte may follow a gap
	}
	o.backlog, o.impatient = nil, false
	o.mu.Unlock()

	write()

	o.mu.Lock()
	o.impatient = true
	o.mu.Unlock()
}
