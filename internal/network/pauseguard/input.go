package pauseguard

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/sys/rawconn"
)

const (
	// A socket may have stopped its sender if it holds fullBytes, or stuckBytes that its reader leaves for a whole pulse.
	fullBytes, stuckBytes = 48 << 10, 2 << 10
	// senderBytes is the most that may then wait on the sender's machine. Linux lets a socket grow to half of it.
	senderBytes = 8 << 20
	// settlingLooks is for how many pulses a socket must stay clear before its sender counts as having caught up.
	settlingLooks = 5

	// What was sent to a machine that stood still for longer than leastStandstill may have been lost. TCP sends
	// it again after about as long, or longestResend. Or a library has kept it until its handshake was answered.
	// From the first command, resendingLooks are allowed for all of it to come.
	leastStandstill = time.Second
	longestResend   = 2 * time.Minute
	resendingLooks  = 2

	// On a narrow link, what was held up may bring as little as trickleBytes in a pulse. It shows by its segments, into which
	// TCP packs what has had to wait: they average packedBytes or more. New commands can come so too, and only time ends
	// that doubt. It lasts for crossingFactor times the standstill, or longestCrossing. It follows only standstills that
	// have used up four fifths of the id window, or the doubt itself would be what makes a steady client's commands too old.
	trickleBytes, packedBytes = 1 << 10, 200
	crossingFactor            = 10
	longestCrossing           = 2 * time.Minute

	maxMarks = 64
)

// Input knows the earliest cluster time at which a connection's bytes can have been sent. A nil Input knows nothing.
//
// Each pulse reads the clock, and then asks the kernel how many bytes have come. The rest come later, whatever happens to
// the process or its clock in between or afterwards. They were also sent later, unless they were waiting at the sender.
type Input struct {
	from   *Listener
	pauses uint64 // the listener's, when the connection was accepted

	spared    atomic.Bool // see Spare
	commanded atomic.Bool // since the last look

	mu    sync.Mutex
	read  uint64
	sent  time.Duration // of what was last read
	marks []mark        // ascending, by both fields

	received    uint64        // at the last look
	segments    uint32        // likewise
	doubtful    int           // for so many more looks, bytes may be waiting at the sender
	resendUntil time.Duration // or until then, unless a command comes first
	stoodAt     uint64        // what had been received by the end of the last standstill
	heldUpTo    uint64        // and what may have been sent by then
	crossing    time.Duration // for how much longer that may trickle in
}

// mark says that all but the first so many bytes were sent after a time.
type mark struct {
	bytes uint64
	after time.Duration
}

// InputOf returns the Input of a guarded connection, which may be under a wrapper that has NetConn.
func InputOf(c net.Conn) *Input {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		c = wrapper.NetConn()
	}
	if guarded, ok := c.(*conn); ok {
		return guarded.input
	}
	return nil
}

// Follow has the pulses look at a socket until it is closed. Whoever moves the
// connection to another descriptor must call it again, and report each read.
func (in *Input) Follow(socket syscall.RawConn) {
	if in != nil {
		in.from.sockets.Store(socket, in)
	}
}

// NoteRead follows a read of the socket.
func (in *Input) NoteRead(bytes int) {
	if in == nil || bytes <= 0 {
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	passed := 0
	for ; passed < len(in.marks) && in.marks[passed].bytes <= in.read; passed++ {
		in.sent = in.marks[passed].after
	}
	in.marks, in.read = append(in.marks[:0], in.marks[passed:]...), in.read+uint64(bytes)
}

// NoteCommand says that what was read has a command on a key in it, and so is no mere handshake.
func (in *Input) NoteCommand() {
	if in != nil && !in.commanded.Load() {
		in.commanded.Store(true)
	}
}

// Spare keeps the connection open through pauses, for a reader that goes by Sent.
// If it were closed, a library would send what was waiting behind it on a new one, where that would look new.
func (in *Input) Spare() {
	if in != nil {
		in.spared.Store(true)
	}
}

// EndSparing undoes Spare, and reports whether the connection has lived through a pause already.
func (in *Input) EndSparing() (paused bool) {
	if in == nil {
		return false
	}
	in.spared.Store(false)
	return in.paused()
}

func (in *Input) paused() bool { return !in.spared.Load() && in.from.count() != in.pauses }

// Sent returns a time before which none of what was last read had been sent. It is zero only for a nil Input.
func (in *Input) Sent() time.Duration {
	if in == nil {
		return 0
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	return max(in.sent, 1)
}

// look follows a reading of the clock, which has moved by gap since the last. It reports whether the socket is still open.
func (in *Input) look(socket syscall.RawConn, now, gap time.Duration) (open bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return socket.Control(func(fd uintptr) {
		received, segments := rawconn.Received(fd, in.read)
		in.note(received, segments, now, gap)
	}) == nil
}

// awaitResend follows a standstill of some length, by whose end so many bytes had come.
func (in *Input) awaitResend(received uint64, now, gap time.Duration) {
	in.resendUntil = max(in.resendUntil, now+min(gap, longestResend))
	if window := time.Duration(in.from.window.Load()); now-in.nextSent() >= window-window/5 {
		in.crossing = max(in.crossing, crossingFactor*min(gap, longestCrossing/crossingFactor))
	}
	in.stoodAt, in.heldUpTo = received, received+senderBytes
}

// nextSent returns the timestamp of the first byte to come after the last look.
func (in *Input) nextSent() time.Duration {
	for _, m := range slices.Backward(in.marks) {
		if m.bytes <= in.received {
			return m.after
		}
	}
	return in.sent
}

// draining reports whether what has come since the last look may be more of what a standstill held up.
// That comes no faster than its link allows, so it need not fill the socket again.
func (in *Input) draining(received uint64, segments uint32) bool {
	bytes := received - in.received
	packed := bytes >= max(trickleBytes, packedBytes*uint64(segments-in.segments))
	return in.doubtful > 0 && received < in.heldUpTo && (bytes >= fullBytes || packed && in.crossing > 0)
}

func (in *Input) note(received uint64, segments uint32, now, gap time.Duration) {
	backlog, stoodStill := received-min(in.read, received), gap > leastStandstill
	switch commanded := in.commanded.Swap(false); {
	case stoodStill:
		in.awaitResend(received, now, gap)
		backlog = max(backlog, received-in.received) // the reader may have been quicker to wake
	case commanded && received > in.stoodAt && now < in.resendUntil:
		in.resendUntil, in.doubtful = 0, max(in.doubtful, resendingLooks)
	}
	draining := in.draining(received, segments)
	if in.doubtful > 0 && !stoodStill {
		in.crossing -= gap
	}
	in.doubtful = max(in.doubtful-1, 0)
	if draining || backlog >= fullBytes || backlog >= stuckBytes && in.read < in.received {
		in.doubtful = settlingLooks
	}
	in.received, in.segments = received, segments

	m := mark{received, now}
	if in.doubtful > 0 || now < in.resendUntil {
		m.bytes += senderBytes
	} else {
		in.crossing = 0
	}
	n := min(len(in.marks), maxMarks-1) // to drop a mark only makes bytes look older
	for n > 0 && in.marks[n-1].bytes >= m.bytes {
		n--
	}
	in.marks = append(in.marks[:n], m)
}
