// Package pauseguard keeps a process that stood still from acting on old input.
//
// A Redis command, like a plain gRPC call, does not say when it was sent. One that lay in a socket while the process was
// frozen, starved or behind would be timestamped late, and could be applied a second time after its id had been forgotten.
// So each connection of a guarded listener has an Input, which knows the earliest that its bytes can have been sent.
//
// An operator's call has no timestamp at all. So after a long pause a listener can also
// close every connection that was open, or awaiting accept, at the time, unless it is spared.
package pauseguard

import (
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

// ErrPaused is what reading from a connection returns once it has lived through a pause.
var ErrPaused = errors.New("the process was paused, so what waits on this connection may be too old to act on")

const (
	// pulsesPerLimit is how often the process proves to itself that it is running.
	pulsesPerLimit = 8
	// longestPulse is about how much too early input is timestamped on a node that keeps up.
	longestPulse = 200 * time.Millisecond
	// acceptRetry is the wait after a failed accept, which usually means that file descriptors ran out.
	acceptRetry = 50 * time.Millisecond
)

// NoLimit keeps connections open through any standstill.
const NoLimit = math.MaxInt64

// Guard wraps a listener straight from net.Listen, and takes any standstill
// longer than limit for a pause. Only one goroutine may call Accept.
func Guard(l net.Listener, limit time.Duration) *Listener {
	start := time.Now()
	g := guard(l.(*net.TCPListener), limit, func() time.Duration { return time.Since(start) })
	go g.pulse()
	return g
}

func guard(l *net.TCPListener, limit time.Duration, now func() time.Duration) *Listener {
	g := &Listener{inner: l, ticker: time.NewTicker(longestPulse), now: now, hurry: make(chan struct{}, 1), closed: make(chan struct{})}
	g.lockout.quiet, g.lockout.unrefused = 2*longestReconnect, 2*longestReconnect // none has begun
	g.SetLimit(limit)
	return g
}

// SetLimit replaces the limit that Guard was given.
func (l *Listener) SetLimit(limit time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	period := min(max(limit/pulsesPerLimit, time.Millisecond), longestPulse)
	l.limit = limit
	l.slack.Store(int64(2 * period))
	l.ticker.Reset(period)
}

// Clock returns cluster time, and whether the node has heard that from the others.
type Clock func() (now time.Duration, heard bool)

// SetClock says by what to timestamp input, and gives the id window. Until then all input is as old as can be.
func (l *Listener) SetClock(c Clock, window time.Duration) {
	l.window.Store(int64(window))
	l.clock.Store(&c)
	l.Hurry()
}

// Hurry brings the next pulse forward. It is for when the clock has leapt, so that new input does not look old for long.
func (l *Listener) Hurry() {
	select {
	case l.hurry <- struct{}{}:
	default:
	}
}

func (l *Listener) clusterTime() (now time.Duration, heard bool) {
	if c := l.clock.Load(); c != nil {
		return (*c)()
	}
	return 0, false
}

// Listener is a guarded net.Listener.
type Listener struct {
	inner  *net.TCPListener
	ticker *time.Ticker // the pulse
	now    func() time.Duration
	hurry  chan struct{}
	closed chan struct{}
	once   sync.Once

	mu       sync.Mutex
	limit    time.Duration
	slack    atomic.Int64 // two pulses: a longer gap is a standstill
	lastSeen atomic.Int64 // when the process last ran; it moves only after pauses has
	pauses   atomic.Uint64

	clock   atomic.Pointer[Clock]
	window  atomic.Int64
	sockets sync.Map // syscall.RawConn to *Input
	lockout lockout

	// These belong to the pulse.
	lookedAt time.Duration
	heard    bool

	// These belong to Accept.
	drained    atomic.Uint64 // the pauses so far, when the accept queue was last found empty
	emptyAt    time.Duration // the cluster time then
	emptyHeard bool          // and whether that had been heard from the others
}

func (l *Listener) pulse() {
	defer l.ticker.Stop()
	for {
		select {
		case <-l.ticker.C:
		case <-l.hurry:
		case <-l.closed:
			return
		}
		l.notice()
		l.interruptAccept()
		l.lookAtSockets()
	}
}

func (l *Listener) interruptAccept() { l.inner.SetDeadline(time.Unix(1, 0)) }

func (l *Listener) lookAtSockets() {
	l.lockLockout().mu.Unlock()
	now, heard := l.clusterTime()
	var gap time.Duration
	if l.heard { // or the clock has merely been set
		gap = now - l.lookedAt
	}
	l.lookedAt, l.heard = now, heard
	for socket, in := range l.sockets.Range {
		if !in.(*Input).look(socket.(syscall.RawConn), now, gap) {
			l.sockets.Delete(socket)
		}
	}
}

// count returns the number of pauses so far, including one that has only just ended.
func (l *Listener) count() uint64 {
	if int64(l.now())-l.lastSeen.Load() > l.slack.Load() {
		l.notice()
	}
	return l.pauses.Load()
}

func (l *Listener) notice() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	if now-time.Duration(l.lastSeen.Load()) > l.limit {
		l.interruptAccept() // or it would blame the pause on the next caller, however much later
		l.pauses.Add(1)
	}
	l.lastSeen.Store(int64(now))
}

// Accept implements net.Listener. It fails only once l is closed.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		l.inner.SetDeadline(time.Time{})
		pauses := l.count()
		if now, heard := l.clusterTime(); !rawconn.Pending(l.inner) {
			l.emptyAt, l.emptyHeard = now, heard
			l.drained.Store(pauses)
		}
		c, err := l.inner.Accept()
		l.notice()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case errors.Is(err, net.ErrClosed):
			return nil, err
		case err != nil:
			time.Sleep(acceptRetry)
		default:
			return l.adopt(c.(*net.TCPConn)), nil
		}
	}
}

func (l *Listener) adopt(socket *net.TCPConn) *conn {
	c := &conn{Conn: rawconn.Wrap(socket), socket: socket, input: &Input{from: l, sent: l.emptyAt, pauses: l.drained.Load()}}
	if now, _ := l.clusterTime(); l.emptyHeard && now-l.emptyAt > leastStandstill {
		c.input.awaitResend(0, now, now-l.emptyAt)
	}
	if raw, err := socket.SyscallConn(); err == nil {
		c.input.Follow(raw)
	}
	return c
}

// Addr implements net.Listener.
func (l *Listener) Addr() net.Addr { return l.inner.Addr() }

// Close implements net.Listener.
func (l *Listener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return l.inner.Close()
}

type conn struct {
	net.Conn
	socket syscall.Conn
	input  *Input
}

// SyscallConn implements syscall.Conn.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

// Read checks after reading: the pause may have come while it waited.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.input.NoteRead(n)
	if c.input.paused() {
		c.Close()
		return 0, ErrPaused
	}
	return n, err
}
