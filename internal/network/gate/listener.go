// Package gate gives each connection of a listener a ticks.Gate, from which Redis and gRPC commands take their stamps.
package gate

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/sys/cadence"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// acceptRetry is the wait after a failed accept, which usually means that file descriptors ran out.
const acceptRetry = 50 * time.Millisecond

// Listener is a net.Listener whose connections have gates; see Of. Only one goroutine may call Accept.
type Listener struct {
	inner  *net.TCPListener
	opened time.Time
	closed atomic.Bool

	floor   atomic.Uint64               // a tick from before the listener was opened
	heard   atomic.Pointer[ticks.Heard] // nil until Follow
	sockets sync.Map                    // syscall.RawConn to *Gate

	pulsing sync.Mutex // is held throughout a pulse

	mu           sync.Mutex
	gates        ticks.Gates
	keptOut      keptOut
	queueEmptyAt time.Duration // every connection that awaits accept was made after this
}

// Listen wraps a listener that comes straight from net.Listen.
func Listen(inner net.Listener) *Listener { return ListenBy(inner, cadence.Sleep) }

// ListenBy is Listen with another way to wait for the next pulse, as virtual time needs.
func ListenBy(inner net.Listener, sleep func(time.Duration)) *Listener {
	l := &Listener{inner: inner.(*net.TCPListener), opened: time.Now()}
	go l.run(sleep)
	return l
}

func (l *Listener) now() time.Duration { return time.Since(l.opened) }

// SetFloor gives a tick that existed before the listener did. It stamps what comes before the node has any news.
func (l *Listener) SetFloor(tick ticks.Tick) { l.floor.Store(uint64(tick)) }

// Follow has the gates rise with what the node hears, now that it has had news. They have risen when it returns.
func (l *Listener) Follow(heard *ticks.Heard) {
	l.heard.Store(heard)
	l.pulse()
}

// reading returns what the node has heard, or the zero Reading until it has had news.
func (l *Listener) reading() ticks.Reading {
	if heard := l.heard.Load(); heard != nil {
		return heard.Reading()
	}
	return ticks.Reading{}
}

// run gives pulses until the listener and all its connections are closed.
func (l *Listener) run(sleep func(time.Duration)) {
	for open := 0; open > 0 || !l.closed.Load(); open = l.pulse() {
		sleep(ticks.PulsePeriod)
	}
}

// pulse returns the number of open sockets.
func (l *Listener) pulse() (open int) {
	l.pulsing.Lock()
	defer l.pulsing.Unlock()
	heard, now := l.reading(), l.now()

	l.mu.Lock()
	l.gates.Pulse(heard, now)
	l.keptOut.forgetEnded(now, heard)
	l.mu.Unlock()
	l.inner.SetDeadline(time.Unix(1, 0)) // so that Accept looks at the queue again

	for socket, g := range l.sockets.Range {
		if g.(*Gate).pulse(socket.(syscall.RawConn), heard, now) {
			open++
		} else {
			l.sockets.Delete(socket)
		}
	}
	return open
}

// Accept implements net.Listener. It fails only once l is closed.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		l.inner.SetDeadline(time.Time{})
		next := l.nextGate()
		socket, err := l.inner.AcceptTCP()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case errors.Is(err, net.ErrClosed):
			return nil, err
		case err != nil:
			time.Sleep(acceptRetry)
		default:
			return l.adopt(socket, next), nil
		}
	}
}

// nextGate looks at the accept queue, and returns the gate for the next connection to leave it.
func (l *Listener) nextGate() ticks.Gate {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := l.now(); !rawconn.Pending(l.inner) {
		l.queueEmptyAt = now
		l.gates.NoteQueueEmpty()
	}
	return l.gates.Accept()
}

func (l *Listener) adopt(socket *net.TCPConn, gate ticks.Gate) *conn {
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	host := remote.AddrPort().Addr()
	l.mu.Lock()
	if l.keptOut.outlastedWindow(host, l.reading()) {
		gate.Freeze()
	}
	_, inSpell := l.keptOut.spells[host]
	madeAfter := l.queueEmptyAt
	l.mu.Unlock()
	now := l.now() // first, so that a pause here only makes the connection look older
	if age, known := rawconn.AgeAtAccept(socket); known {
		madeAfter = max(madeAfter, now-age)
	}
	c := &conn{Conn: rawconn.Wrap(socket), socket: socket, gate: &Gate{from: l, host: host, gate: gate, attendedAt: madeAfter}}
	c.gate.cameInSpell.Store(inSpell)
	if raw, err := socket.SyscallConn(); err == nil {
		c.gate.Watch(raw)
	}
	return c
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.inner.Addr() }

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.closed.Store(true)
	return l.inner.Close()
}

type conn struct {
	net.Conn
	socket syscall.Conn
	gate   *Gate
}

// SyscallConn implements syscall.Conn.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

// Read implements net.Conn.
func (c *conn) Read(b []byte) (int, error) {
	c.gate.BeforeRead()
	n, err := c.Conn.Read(b)
	c.gate.NoteRead(n, n < min(len(b), rawconn.MaxCallBytes))
	return n, err
}
