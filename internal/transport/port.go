package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// acceptRetry is the wait after a failed accept, which usually means that file descriptors ran out.
const acceptRetry = 50 * time.Millisecond

// Limits bound a Port's connections. Peers that have introduced themselves count
// towards neither, so no flood of clients or strangers can shut them out.
type Limits struct {
	// Strangers have yet to say who they are. A new one displaces the oldest,
	// since an honest caller is a stranger only for a moment.
	Strangers int
	// Clients are what Accept yields. Any more are closed.
	Clients int
}

// DefaultLimits suit a process with plenty of file descriptors.
var DefaultLimits = Limits{Strangers: 2048, Clients: 10_000}

// Port lets peers and gRPC share one address. As a net.Listener it yields the
// connections that are not from peers. Those that are go to the Network that was
// started on it; until there is one they are refused.
type Port struct {
	inner   net.Listener
	network atomic.Pointer[Network]
	others  chan net.Conn
	clients chan struct{} // a semaphore
	closed  chan struct{}
	once    sync.Once

	turnedAway atomic.Uint64
}

// Split starts accepting from l, which the Port now owns.
func Split(l net.Listener, limits Limits) *Port {
	p := &Port{inner: l, others: make(chan net.Conn), clients: make(chan struct{}, limits.Clients), closed: make(chan struct{})}
	go p.run(make([]*stranger, limits.Strangers))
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

// TurnedAway counts the clients that were closed for being too many.
func (p *Port) TurnedAway() uint64 { return p.turnedAway.Load() }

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

// stranger is a connection that may still be displaced.
type stranger struct{ conn atomic.Pointer[net.Conn] }

func (s *stranger) known() { s.conn.Store(nil) }

func (s *stranger) displace() {
	if conn := s.conn.Swap(nil); conn != nil {
		(*conn).Close()
	}
}

// run keeps the latest arrivals in a ring.
func (p *Port) run(ring []*stranger) {
	defer p.Close()
	for next := 0; ; {
		conn, err := p.inner.Accept()
		switch {
		case err == nil:
			if oldest := ring[next]; oldest != nil {
				oldest.displace()
			}
			s := new(stranger)
			s.conn.Store(&conn)
			ring[next], next = s, (next+1)%len(ring)
			go p.sort(conn, s.known)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetry)
		}
	}
}

// sort tells a peer from a client by its first byte.
func (p *Port) sort(conn net.Conn, known func()) {
	defer known()
	conn.SetDeadline(time.Now().Add(handshakeTimeout))
	first := make([]byte, 1)
	if _, err := io.ReadFull(conn, first); err != nil {
		conn.Close()
		return
	}
	if first[0] == magic[0] {
		p.servePeer(conn, known)
		return
	}
	conn.SetDeadline(time.Time{})
	select {
	case p.clients <- struct{}{}:
	default:
		p.turnedAway.Add(1)
		conn.Close()
		return
	}
	select {
	case p.others <- &client{Conn: conn, unread: first, leave: sync.OnceFunc(func() { <-p.clients })}:
	case <-p.closed:
		conn.Close()
	}
}

func (p *Port) servePeer(conn net.Conn, known func()) {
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
		n.serve(conn, h, known)
	} else {
		answer(conn, notJoined)
	}
}

// client gives back what was read to sort it, and its place when it is closed.
type client struct {
	net.Conn
	unread []byte
	leave  func()
}

func (c *client) Close() error {
	c.leave()
	return c.Conn.Close()
}

// SyscallConn implements syscall.Conn.
func (c *client) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *client) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}
