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

// Limits bound a Port's connections. Peers that have introduced themselves count
// towards neither, so no flood of clients or strangers can shut them out.
type Limits struct {
	// Strangers have yet to say who they are. A new one displaces the oldest,
	// since an honest caller is a stranger only for a moment.
	Strangers int
	// Clients are what the two listeners yield, together. Any more are closed.
	Clients int
	// Spare places are for gRPC once those are taken, so that no client can keep out the operator who would revoke its token: see Spare.
	Spare int
}

// StreamPrefix is the first byte of a connection from the Go client. It differs from that of HTTP/2, of TLS and of a peer's greeting.
const StreamPrefix = 's'

// DefaultLimits suit a process with plenty of file descriptors.
var DefaultLimits = Limits{Strangers: 2048, Clients: 10_000, Spare: 64}

// Port lets peers, the Go client's streams and gRPC share one address. Connections from
// peers go to the Network that was started on it; until there is one they are refused.
type Port struct {
	inner         net.Listener
	network       atomic.Pointer[Network]
	streams, grpc chan net.Conn
	clients       chan struct{} // a semaphore
	spares        spares
	makeRoom      atomic.Pointer[func(caller net.Addr) bool]
	closed        chan struct{}
	once          sync.Once

	turnedAway atomic.Uint64
}

// Split starts accepting from l, which the Port now owns, until that fails.
func Split(l net.Listener, limits Limits) *Port {
	p := &Port{
		inner: l, streams: make(chan net.Conn), grpc: make(chan net.Conn),
		clients: make(chan struct{}, limits.Clients), spares: spares{limit: limits.Spare}, closed: make(chan struct{}),
	}
	go p.run(make([]*stranger, limits.Strangers))
	return p
}

// Streams yields the connections that begin with StreamPrefix. To close it is to close the Port.
func (p *Port) Streams() net.Listener { return listener{p, p.streams} }

// GRPC likewise yields those that are neither streams nor from peers.
func (p *Port) GRPC() net.Listener { return listener{p, p.grpc} }

type listener struct {
	*Port
	sorted <-chan net.Conn
}

func (l listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.sorted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// TurnedAway counts the clients that were closed for being too many.
func (p *Port) TurnedAway() uint64 { return p.turnedAway.Load() }

// Addr returns where the Port listens.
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
	for next := 0; ; next = (next + 1) % len(ring) {
		conn, err := p.inner.Accept()
		if err != nil {
			return
		}
		if oldest := ring[next]; oldest != nil {
			oldest.displace()
		}
		ring[next] = new(stranger)
		ring[next].conn.Store(&conn)
		go p.sort(conn, ring[next].known)
	}
}

// sort tells what a connection is by its first byte.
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
	c, sorted := &client{Conn: conn, unread: first}, p.grpc
	if first[0] == StreamPrefix {
		sorted = p.streams
	}
	if p.takePlace(conn.RemoteAddr()) {
		c.leave = sync.OnceFunc(func() { <-p.clients })
	} else {
		c.spare = &Spare{port: p, conn: conn}
		if c.leave = c.spare.leave; sorted == p.streams || !p.spares.take(c.spare) {
			p.turnedAway.Add(1)
			conn.Close()
			return
		}
	}
	select {
	case sorted <- c:
	case <-p.closed:
		conn.Close()
	}
}

// OnFull gives the Port a way to close another client for a caller who finds no place. It says whether it has.
func (p *Port) OnFull(makeRoom func(caller net.Addr) bool) { p.makeRoom.Store(&makeRoom) }

// takePlace reports whether a caller has got one of the places for clients.
func (p *Port) takePlace(caller net.Addr) bool {
	select {
	case p.clients <- struct{}{}:
		return true
	default:
	}
	if makeRoom := p.makeRoom.Load(); makeRoom == nil || !(*makeRoom)(caller) {
		return false
	}
	const closingTime = time.Second
	select {
	case p.clients <- struct{}{}:
		return true
	case <-time.After(closingTime):
		return false
	}
}

func (p *Port) servePeer(conn net.Conn, known func()) {
	defer conn.Close()
	rest := make([]byte, len(magic)-1)
	if _, err := io.ReadFull(conn, rest); err != nil || string(rest) != magic[1:] {
		return
	}
	h, err := takeHello(conn)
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
	spare  *Spare // nil if it has an ordinary place
}

func (c *client) Close() error {
	c.leave()
	return c.Conn.Close()
}

// NetConn returns the socket. To close that is to keep the client's place.
func (c *client) NetConn() net.Conn { return c.Conn }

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
