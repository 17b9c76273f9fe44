// Package pauseguard keeps a process that stood still from acting on old input.
//
// A Redis command, like a plain gRPC call, does not say when it was sent. One
// that lay in a socket while the process was frozen would be timestamped on waking,
// and could be applied a second time after its id had been forgotten. So a
// guarded listener hands out no byte that may have waited through a long pause:
// it closes every connection that was open, or awaiting accept, at the time.
//
// A shorter standstill can still carry a repeat past the end of its id's window.
// For a while after one, Lag says by how much to move timestamps back.
package pauseguard

import (
	"errors"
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
	// longestPulse keeps a standstill that goes unnoticed, of two pulses, within dedup.Tolerance.
	longestPulse = 250 * time.Millisecond
	// wakingTime lets whatever had been read before a pause, and was not yet timestamped, ask for its Lag.
	wakingTime = time.Second
	// maxBacklog is beyond any kernel's accept queue. It ends a drain that a flood would keep going.
	maxBacklog = 1 << 17
	// acceptRetry is the wait after a failed accept, which usually means that file descriptors ran out.
	acceptRetry = 50 * time.Millisecond
)

// Guard wraps a listener straight from net.Listen, and takes any standstill
// longer than limit for a pause. Only one goroutine may call Accept.
func Guard(l net.Listener, limit time.Duration) *Listener {
	start := time.Now()
	g := guard(l.(*net.TCPListener), limit, func() time.Duration { return time.Since(start) })
	go g.pulse()
	return g
}

func guard(l *net.TCPListener, limit time.Duration, now func() time.Duration) *Listener {
	g := &Listener{inner: l, ticker: time.NewTicker(longestPulse), now: now, closed: make(chan struct{})}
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

// Listener is a guarded net.Listener.
type Listener struct {
	inner  *net.TCPListener
	ticker *time.Ticker // the pulse
	now    func() time.Duration
	closed chan struct{}
	once   sync.Once

	mu       sync.Mutex
	limit    time.Duration
	slack    atomic.Int64 // two pulses: a longer gap is a standstill
	lastSeen atomic.Int64 // when the process last ran; it moves only after the next two have
	pauses   atomic.Uint64
	recent   atomic.Pointer[standstill] // nil if there has been none for a while
	past     atomic.Pointer[standstill] // the longest of those before, for input that is read very late

	drained uint64 // the pauses that the accept queue has been emptied for
}

// standstill is the recent times at which the process did not run, taken together.
type standstill struct {
	length      time.Duration // at most the limit
	ended       time.Duration
	wakingUntil time.Duration
	forgotten   time.Duration // when the last ceased to be recent
}

func (l *Listener) pulse() {
	defer l.ticker.Stop()
	for {
		select {
		case <-l.ticker.C:
			l.notice()
		case <-l.closed:
			return
		}
	}
}

// Lag returns for how long input may have waited for this process to run, before it was
// noticed so long ago. Ask after reading the clock. Just after a long pause it is not
// sure: input that was read before the pause may be older than that.
func (l *Listener) Lag(noticedAgo time.Duration) (lag time.Duration, sure bool) {
	now := l.look()
	lag, sure = 0, true
	if s := l.recent.Load(); s != nil {
		lag, sure = s.length, now >= s.wakingUntil
	}
	if s := l.past.Load(); s != nil && now-noticedAgo < s.forgotten {
		lag += s.length
	}
	return lag, sure
}

// look returns the time, having noticed any standstill that has only just ended.
func (l *Listener) look() time.Duration {
	now := l.now()
	if int64(now)-l.lastSeen.Load() > l.slack.Load() {
		l.notice()
	}
	return now
}

// count returns the number of pauses so far, including one that has only just ended.
func (l *Listener) count() uint64 {
	l.look()
	return l.pauses.Load()
}

func (l *Listener) notice() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	gap := now - time.Duration(l.lastSeen.Load())
	l.remember(gap, now)
	if gap > l.limit {
		// Interrupt Accept, or it would blame the pause on the next caller, however much later.
		l.inner.SetDeadline(time.Unix(1, 0))
		l.pauses.Add(1)
	}
	l.lastSeen.Store(int64(now))
}

// remember keeps a standstill in mind for long enough to read what gathered during it.
func (l *Listener) remember(gap, now time.Duration) {
	old := l.recent.Load()
	if int64(gap) <= l.slack.Load() {
		if old != nil && now > max(old.ended+l.limit/4, old.wakingUntil) {
			past := standstill{length: old.length, forgotten: now}
			if earlier := l.past.Load(); earlier != nil {
				past.length = max(past.length, earlier.length)
			}
			l.past.Store(&past)
			l.recent.Store(nil)
		}
		return
	}
	var s standstill
	if old != nil {
		s = *old
	}
	s.length, s.ended = min(s.length+gap, l.limit), now
	if gap > l.limit {
		s.wakingUntil = now + wakingTime
	}
	l.recent.Store(&s)
}

// Accept implements net.Listener. It fails only once l is closed.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		l.drain()
		c, err := l.inner.Accept()
		l.notice()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
		case errors.Is(err, net.ErrClosed):
			return nil, err
		case err != nil:
			time.Sleep(acceptRetry)
		case l.pauses.Load() != l.drained:
			c.Close()
		default:
			return &conn{Conn: rawconn.Wrap(c), socket: c.(*net.TCPConn), from: l, pauses: l.drained}, nil
		}
	}
}

// drain closes the connections that were awaiting accept during a pause. It
// goes to the socket itself, since only that can say that the queue is empty.
func (l *Listener) drain() {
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
	from   *Listener
	pauses uint64 // when it was accepted
}

// SyscallConn implements syscall.Conn.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

// Paused reports whether a connection has lived through a pause. It is for one whose socket is read some other way.
func Paused(c net.Conn) bool {
	guarded, ok := c.(*conn)
	return ok && guarded.from.count() != guarded.pauses
}

// Read checks after reading: the pause may have come while it waited.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if Paused(c) {
		c.Close()
		return 0, ErrPaused
	}
	return n, err
}
