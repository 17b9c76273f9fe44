package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// acceptRetry is the wait after a failed accept, which usually means that file descriptors ran out.
const acceptRetry = 50 * time.Millisecond

// Port lets peers and gRPC share one address. As a net.Listener it yields the
// connections that are not from peers. Those that are go to the Network that was
// started on it; until there is one they are refused.
type Port struct {
	inner   net.Listener
	network atomic.Pointer[Network]
	others  chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

// Split starts accepting from l, which the Port now owns.
func Split(l net.Listener) *Port {
	p := &Port{inner: l, others: make(chan net.Conn), closed: make(chan struct{})}
	go p.run()
	return p
}

// Accept implements net.Listener.
func (p *Port) Accept() (net.Conn, error) {
	select {
	case conn := <-p.others:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// Addr implements net.Listener.
func (p *Port) Addr() net.Addr { return p.inner.Addr() }

// Close stops accepting. Connections that were accepted stay open.
func (p *Port) Close() (err error) {
	p.once.Do(func() {
		close(p.closed)
		err = p.inner.Close()
	})
	return err
}

func (p *Port) run() {
	defer p.Close()
	for {
		conn, err := p.inner.Accept()
		switch {
		case err == nil:
			go p.sort(conn)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetry)
		}
	}
}

// sort tells a peer from a client by its first byte.
func (p *Port) sort(conn net.Conn) {
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	first := make([]byte, 1)
	if _, err := io.ReadFull(conn, first); err != nil {
		conn.Close()
		return
	}
	if first[0] == magic[0] {
		p.servePeer(conn)
		return
	}
	conn.SetDeadline(time.Time{})
	select {
	case p.others <- &rewound{Conn: conn, unread: first}:
	case <-p.closed:
		conn.Close()
	}
}

func (p *Port) servePeer(conn net.Conn) {
	defer conn.Close()
	rest := make([]byte, len(magic)-1)
	if _, err := io.ReadFull(conn, rest); err != nil || string(rest) != magic[1:] {
		return
	}
	h, err := readHello(conn)
	if err != nil {
		return
	}
	if n := p.network.Load(); n != nil {
		n.serve(conn, h)
	} else {
		answer(conn, notJoined)
	}
}

// rewound gives back what was read to sort a connection.
type rewound struct {
	net.Conn
	unread []byte
}

func (c *rewound) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}
