package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/network/pace"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	// maxQueuedBytes bounds what waits for one link. Beyond it, messages are dropped.
	maxQueuedBytes = 2 * peer.MaxMessageBytes
	// keptBytes is the largest buffer that a link reuses, and what it may hold whatever the other links do.
	keptBytes = 1 << 20
	// largeBytes is the size from which a message is dropped if the node's budget has no memory for it.
	largeBytes = 4 << 10
	// maxHurriedBytes is the most that a worker writes itself, to save waking the link's goroutine.
	maxHurriedBytes = 128 << 10

	// dialTimeout allows TCP one repeat of its first packet. The next would come 2 s later.
	dialTimeout = 1300 * time.Millisecond
	minBackOff  = 10 * time.Millisecond
	maxBackOff  = 250 * time.Millisecond
	// failureLasts is how long a failed dial is taken to mean that the node is unreachable.
	failureLasts = 2 * time.Second

	watchPeriod = 250 * time.Millisecond
	// ackTimeout is how long sent bytes may go unacknowledged by the other process.
	ackTimeout = 2 * time.Second
)

var (
	errNoAddress = errors.New("the node's address is not known")
	errSilent    = errors.New("the connection has gone silent")
	errIdle      = errors.New("the connection is idle")
)

// link is the sending side of one lane to one node. It has a goroutine only
// while it has a connection or is making one.
type link struct {
	network *Network
	to      *remote
	lane    peer.Lane
	alarm   pace.Alarm

	// writing is held from taking the queue until that has been written. It is taken before mu.
	writing sync.Mutex
	spare   []byte // guarded by writing

	mu       sync.Mutex
	queue    batch
	account  budget.Account
	messages uint64        // ever queued
	tookAt   time.Duration // when the queue was last taken to be written
	running  bool
	session  *session      // nil unless there is a connection
	backOff  time.Duration // zero unless the last dial failed
	failedAt time.Duration
}

func (l *link) send(topic peer.Topic, message []byte) bool {
	l.mu.Lock()
	before, idle := len(l.queue.buf), time.Duration(math.MaxInt64)
	if before == 0 && l.lane != peer.Bulk { // whose senders wait for their own writes
		idle = l.network.now() - l.tookAt
	}
	taken := l.reachable() && len(l.queue.buf)+len(message) <= maxQueuedBytes && l.claim(topic, len(message))
	if taken {
		l.queue.add(topic, message)
		l.messages++
	}
	hasOutgrownHurry := before <= maxHurriedBytes && len(l.queue.buf) > maxHurriedBytes
	l.mu.Unlock()
	if hasOutgrownHurry { // waiting for more would save no packet
		l.alarm.Wake()
	} else if taken && before == 0 {
		l.network.cfg.Defer(l, idle)
	}
	return taken
}

// Wake has the queue written. Waking a goroutine costs several times as much as a packet,
// so the caller writes the queue itself, as far as it can without waiting.
func (l *link) Wake() {
	if l.lane == peer.Bulk || !l.writeHurriedly() {
		l.alarm.Wake()
	}
}

// writeHurriedly reports whether it has left nothing for pump to do.
func (l *link) writeHurriedly() bool {
	if !l.writing.TryLock() {
		return false
	}
	defer l.writing.Unlock()
	l.mu.Lock()
	s := l.session
	brief := len(l.queue.buf) <= maxHurriedBytes && len(l.queue.after) == 0
	if s == nil || s.backedUp || !brief {
		l.mu.Unlock()
		return false
	}
	b := l.take()
	l.mu.Unlock()

	s.socket.hurry(true)
	l.spare = s.write(b)
	l.release(b)
	s.backedUp = s.socket.hurry(false)
	return !s.backedUp
}

// writePatiently writes what a hurried write has left, and then the queue.
func (l *link) writePatiently(s *session) {
	l.writing.Lock()
	s.backedUp = false
	if _, err := s.socket.Write(nil); err != nil {
		s.end(err)
	}
	l.mu.Lock()
	b := l.take()
	l.mu.Unlock()
	l.spare = s.write(b)
	l.writing.Unlock()
	l.release(b)
}

// claim reserves memory for a message. Requests and replies have been claimed by those who send them.
func (l *link) claim(topic peer.Topic, bytes int) bool {
	switch {
	case topic == peer.Request || topic == peer.Reply:
		return true
	case bytes < largeBytes, l.account.Used() < keptBytes:
		l.account.Force(bytes)
	case !l.account.Try(bytes):
		return false
	}
	l.queue.claimed += bytes
	return true
}

func (l *link) afterSending(done func()) {
	l.mu.Lock()
	running := l.running
	if running {
		l.queue.after = append(l.queue.after, done)
		l.alarm.Wake()
	}
	l.mu.Unlock()
	if !running {
		done()
	}
}

// release follows the writing of a batch, or its loss.
func (l *link) release(b batch) {
	if b.claimed > 0 {
		l.mu.Lock()
		l.account.Release(b.claimed)
		l.mu.Unlock()
	}
	for _, done := range b.after {
		done()
	}
}

// reachable starts a dial if one is due, and reports whether messages should queue.
// After a failure they do not, so that senders learn at once that nothing was sent.
func (l *link) reachable() bool {
	if l.running {
		return l.backOff == 0
	}
	since := l.network.now() - l.failedAt
	if since < l.backOff || !l.network.enter() {
		return false
	}
	if since > failureLasts {
		l.backOff = 0
	}
	l.running = true
	go l.run()
	return l.backOff == 0
}

// run makes one connection and writes to it until it ends.
func (l *link) run() {
	n := l.network
	defer n.running.Done()
	select {
	case <-n.started:
	case <-n.ctx.Done():
	}
	s, err := l.dial()
	if err == nil {
		l.mu.Lock()
		l.session, l.backOff = s, 0
		l.mu.Unlock()
		err = l.pump(s)
	}
	if err == errIdle {
		return
	}
	l.fail(s == nil)

	var refused refusal
	if errors.As(err, &refused) && refused != notJoined {
		n.complain("cannot connect to a peer", "peer", l.to.id, "error", err)
	}
	if l.lane != peer.Bulk && err != errSilent && err != errNoAddress && !timedOut(err) && n.ctx.Err() == nil {
		n.cfg.Mux.Reset(l.to.id)
	}
}

// fail drops what is queued: its senders may already have tried elsewhere.
func (l *link) fail(dialling bool) {
	l.mu.Lock()
	dropped := l.queue
	l.running, l.queue, l.session = false, batch{}, nil
	if dialling {
		l.backOff, l.failedAt = min(max(2*l.backOff, minBackOff), maxBackOff), l.network.now()
	}
	l.mu.Unlock()
	l.release(dropped)
}

func (l *link) dial() (*session, error) {
	n := l.network
	if err := n.ctx.Err(); err != nil {
		return nil, err
	}
	address := n.cfg.Address(l.to.id)
	if address == "" {
		return nil, errNoAddress
	}
	dialling, cancel := context.WithTimeout(n.ctx, dialTimeout)
	defer cancel()
	raw, err := n.cfg.Dial(dialling, address)
	if err != nil {
		return nil, err
	}
	s := &session{address: address, socket: newSocket(raw)}
	s.ctx, s.end = context.WithCancelCause(n.ctx)
	context.AfterFunc(s.ctx, func() { abort(raw) })
	s.conn, err = n.greet(s.socket, l.to.id, address)
	if err != nil {
		s.end(err)
		return nil, err
	}
	return s, nil
}

// abort closes a connection and discards what the kernel has not sent, which
// would otherwise arrive long after its time when a partition heals.
func abort(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		tcp.SetLinger(0)
	}
	conn.Close()
}

// pump writes the queue whenever it is due, and returns why the session ended.
func (l *link) pump(s *session) error {
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(s.readAcks)
	idle := pace.NewAlarm()
	defer l.watch(s, idle)()

	defer func() {
		l.writing.Lock()
		l.spare = nil
		l.writing.Unlock()
	}()

	for {
		select {
		case <-l.alarm:
			l.writePatiently(s)
		case <-idle:
			if l.retire(s) {
				s.end(errIdle)
				return errIdle
			}
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
	}
}

// watch has the watchdog end a session that is silent or has the wrong address, and tell of one that is idle.
func (l *link) watch(s *session, idle pace.Alarm) (stop func()) {
	awaiting := false // at the last look
	return l.network.watchdog.Watch(func() (progress uint64, timeout time.Duration) {
		if l.network.cfg.Address(l.to.id) != s.address { // whoever is still there is an old copy
			s.end(errSilent)
		}
		awaiting, progress = s.awaitsAck(), 2*s.received.Load()
		if awaiting {
			return progress + 1, ackTimeout
		}
		return progress, l.network.cfg.IdleTimeout
	}, func() {
		if awaiting {
			l.to.endSessions()
		} else {
			idle.Wake()
		}
	})
}

// take swaps the queue for an empty one. It needs both locks.
func (l *link) take() batch {
	b := l.queue
	l.queue, l.spare, l.tookAt = batch{buf: l.spare}, nil, l.network.now()
	return b
}

// retire gives up the link, unless a message has just come.
func (l *link) retire(s *session) bool {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue.buf)+len(l.queue.after) > 0 || s.awaitsAck() {
		return false
	}
	l.running, l.queue, l.session = false, batch{}, nil
	return true
}

// session is one connection of a link.
type session struct {
	address string
	socket  *socket
	conn    net.Conn // the socket, or TLS over it
	ctx     context.Context
	end     context.CancelCauseFunc // closes the connection; the first cause counts

	backedUp bool // a hurried write has left bytes in the socket; guarded by the link's writing

	sent, received atomic.Uint64 // bytes given to conn; bytes that the other end has read
}

func (s *session) awaitsAck() bool { return s.sent.Load() > s.received.Load() }

// write sends b and returns its buffer for reuse.
func (s *session) write(b batch) []byte {
	if len(b.buf) > 0 {
		s.sent.Add(uint64(len(b.buf)))
		if _, err := s.conn.Write(b.seal()); err != nil {
			s.end(err)
		}
	}
	if cap(b.buf) > keptBytes {
		return nil
	}
	return b.buf[:0]
}

// readAcks is also how the death of the other process is noticed at once.
func (s *session) readAcks() {
	ack := make([]byte, ackBytes)
	for {
		if _, err := io.ReadFull(s.conn, ack); err != nil {
			s.end(err)
			return
		}
		s.received.Store(max(s.received.Load(), binary.LittleEndian.Uint64(ack)))
	}
}
