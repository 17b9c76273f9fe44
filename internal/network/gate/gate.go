package gate

import (
	"cmp"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

// A connection whose gate has frozen is not closed at once. A library would send all that it had kept for
// it on a new one, where that would look new. So it is first drained: what was held up is answered by the old gate.
const (
	// drainedPulses is for how long its socket must stay empty, once it has brought a write.
	drainedPulses = int(time.Second / ticks.PulsePeriod)
	// fewBytes count as empty. A reader that keeps up with a busy client leaves no more.
	fewBytes = 16 << 10
	// silentPulses is how long a write is awaited. TCP takes up to that long to resend what a suspended machine lost.
	silentPulses = int(2 * time.Minute / ticks.PulsePeriod)
)

// Gate is the ticks.Gate of one socket. Any goroutine may use it. A nil Gate stamps nothing and never freezes.
type Gate struct {
	from        *Listener
	host        netip.Addr  // the client's
	frozen      atomic.Bool // as of the last pulse or Stamp
	wrote       atomic.Bool // since it froze
	cameInSpell atomic.Bool // its host was being kept out, and it has yet to write
	drained     atomic.Bool

	mu           sync.Mutex
	gate         ticks.Gate
	socket       syscall.RawConn
	read         uint64        // bytes
	readBefore   uint64        // of those, before the latest read
	sightings    []sighting    // ascending by bytes
	blocked      *Arrival      // of all later bytes, if they may have waited behind a full socket while the gate froze
	attendedAt   time.Duration // the latest pulse or sighting, or at first a time before the connection was made
	backlogFrom  time.Duration // since when each inspection has found more than fewBytes unread, or zero
	frozenPulses int
	emptyPulses  int // in a row, since it wrote

	// At least so many TCP segments have been read to their end. Too low a count only makes bytes look older.
	segments uint32
	recount  bool // there has been a read since segments was last exact
	// reading is set from BeforeRead until Arrival. A read may then have reopened a receive window that was closed.
	reading bool
}

// Of returns the Gate of a Listener's connection, which may be under a wrapper that has NetConn. Any other has none.
func Of(c net.Conn) *Gate {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		c = wrapper.NetConn()
	}
	if gated, ok := c.(*conn); ok {
		return gated.gate
	}
	return nil
}

// Watch has the pulses look at a socket until it is closed. Whoever moves the
// connection to another descriptor must call it again, and report each read.
func (g *Gate) Watch(socket syscall.RawConn) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.socket = socket
	g.from.sockets.Store(socket, g)
}

// NoteRead follows a read of the socket. emptied says that the read took all that the socket had.
func (g *Gate) NoteRead(bytes int, emptied bool) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if bytes <= 0 {
		g.reading = false
		return
	}
	g.gate.NoteRead(bytes)
	g.readBefore, g.read = g.read, g.read+uint64(bytes)
	g.recount = true
	if emptied {
		g.segments++
	}
}

// Stamp returns the stamp for the commands that were last read. It is zero only for a nil Gate.
func (g *Gate) Stamp() ticks.Tick {
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.frozen.Store(g.gate.Frozen(g.from.now()))
	return max(g.gate.Stamp(), ticks.Tick(g.from.floor.Load()))
}

// Frozen reports whether the node has left the connection unattended for too long, if only just now.
func (g *Gate) Frozen() bool {
	if g == nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.gate.Frozen(g.from.now())
}

// FrozenReason explains a write that AdmitWrite has refused.
const FrozenReason = "this node left the connection unread for too long, and is about to close it; retry on a new one"

// AdmitWrite reports whether a write that has been read may be submitted. Its stamp alone would keep it from applying
// twice. But if a connection that is about to be closed applies nothing, its library can safely send everything again.
func (g *Gate) AdmitWrite() bool {
	if g == nil {
		return true
	}
	if !g.frozen.Load() {
		g.noteLetIn()
		return true
	}
	g.wrote.Store(true)
	return false
}

// Drained reports whether the gate is frozen, and the connection should now be closed.
func (g *Gate) Drained() bool { return g != nil && g.drained.Load() }

// pulse reports whether the socket is still open.
func (g *Gate) pulse(socket syscall.RawConn, heard ticks.Reading, now time.Duration) (open bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return socket.Control(func(fd uintptr) {
		if now-g.attendedAt > standstill || g.frozen.Load() {
			g.sight(fd)
		}
		if g.recount {
			g.recountSegments(fd)
		}
		g.attendedAt = max(g.attendedAt, now)
		tooLong := false
		g.gate.Pulse(heard, now, func(read uint64) uint64 {
			g.sight(fd)
			received := rawconn.InputAt(fd, read).Bytes
			tooLong = g.backlogOutlasts(received-read, heard, now)
			return received
		})
		if tooLong {
			g.gate.Freeze()
		}
		if g.gate.Frozen(now) {
			g.followDrain(rawconn.UnreadAt(fd))
		}
	}) == nil
}

// backlogOutlasts takes an inspection, and reports whether the socket has had a backlog for longer than ids last.
// More may wait behind it on the sender's machine, and may be as old as the backlog, however steadily the node reads.
func (g *Gate) backlogOutlasts(unreadBytes uint64, heard ticks.Reading, now time.Duration) bool {
	if unreadBytes <= fewBytes || heard.Window == 0 {
		g.backlogFrom = 0
		return false
	}
	g.backlogFrom = cmp.Or(g.backlogFrom, now)
	return now-g.backlogFrom >= heard.Window+heard.Tolerance()
}

func (g *Gate) followDrain(unreadBytes int) {
	g.frozen.Store(true)
	g.frozenPulses++
	g.emptyPulses++
	if unreadBytes > fewBytes || !g.wrote.Load() {
		g.emptyPulses = 0
	}
	if g.emptyPulses >= drainedPulses || g.frozenPulses >= silentPulses {
		g.drained.Store(true)
	}
}
