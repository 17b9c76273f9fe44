package snapshot

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Transfer is a snapshot to be sent. A replica has at most one for each member.
type Transfer struct {
	Range *keyspace.Descriptor
	To    keyspace.Member
	Size
	// Capture passes the range's present state to use, or nil if there is none.
	Capture func(use func(*statedb.View))
	Done    func(Outcome)
	// IsNeedless, if set, reports whether the member has left the range, which ends the transfer. It must not block.
	IsNeedless func() bool
}

type sender struct {
	cfg    Config
	worker *sched.Queue
	stint  stint
	lines  []*line // of the nodes that have transfers
	active map[uint64]*outgoing
}

// line is the transfers for one node. Each has its own, so that none waits behind a node that is dead or stuck.
type line struct {
	node    keyspace.NodeID
	queue   []Transfer
	active  int
	heardAt time.Duration // when the node last got on with any of them
	window  window

	largeForVoters int // of the active ones
}

func (t *Transfer) isLargeForVoter() bool {
	return !t.To.Learner && t.Bytes+t.HistoryBytes >= LargeBytes
}

func (l *line) hasPlaceFor(t Transfer) bool {
	return l.largeForVoters < maxLargeForVoters || !t.isLargeForVoter()
}

// count adds a transfer to the active ones, or takes it from them.
func (l *line) count(t Transfer, times int) {
	if l.active += times; t.isLargeForVoter() {
		l.largeForVoters += times
	}
}

type outgoing struct {
	Transfer
	id    uint64
	line  *line
	offer []byte // nil once it has been accepted
	view  *statedb.View

	staged     uint64      // how many chunks the receiver is known to have staged
	unanswered []sentChunk // those that follow, in order
	awaitsTurn bool        // to make the next
	finished   bool        // the last chunk has been sent
	// unsent is the rest of a chunk that is going in fragments, and unsentIsLast says that no chunk follows that one.
	unsent       []byte
	unsentIsLast bool

	beganAt time.Duration
	lasted  time.Duration // until its latest chunk was staged
	heardAt time.Duration // or when the wait for an answer began, if that is later
	askedAt time.Duration // when the receiver last got on, or was sent what it lacks or a reminder
	// enquiries counts those made. Only an answer to one after the first stale says anything of the chunks as last sent.
	enquiries, stale uint64
}

type sentChunk struct {
	message []byte
	sentAt  time.Duration
}

// awaitsAnswer reports whether it is the receiver's move. After the last chunk, that is to say how the transfer ended.
func (o *outgoing) awaitsAnswer() bool { return o.offer != nil || len(o.unanswered) > 0 || o.finished }

// Send queues a transfer.
func (s *sender) Send(t Transfer) {
	s.worker.Do(func() {
		at := slices.IndexFunc(s.lines, func(l *line) bool { return l.node == t.To.Node })
		if at < 0 {
			at, s.lines = len(s.lines), append(s.lines, &line{node: t.To.Node})
		}
		s.lines[at].queue = append(s.lines[at].queue, t)
		s.startQueued()
	})
}

// startQueued gives a node no more places than remain free, and always one. So a node that is
// alone has maxTransfers, and whatever some hold on to, there are places for the next.
func (s *sender) startQueued() {
	for _, l := range s.lines {
		for l.active < max(1, 2*maxTransfers-len(s.active)) {
			next := slices.IndexFunc(l.queue, l.hasPlaceFor)
			if next < 0 {
				break
			}
			o := &outgoing{Transfer: l.queue[next], id: s.cfg.Runtime.Random(), line: l}
			s.active[o.id], l.queue = o, slices.Delete(l.queue, next, next+1)
			l.count(o.Transfer, 1)
			sized := wire.Int(wire.Int(header(offer, o.id, uint64(o.To.Replica)), o.Bytes), o.HistoryBytes)
			o.offer = o.Range.Append(wire.Uint(wire.Uint(sized, o.OthersHave), o.NeedlessFrom))
			o.beganAt = s.cfg.Runtime.Now()
			o.beginWait(o.beganAt)
			s.transmit(o, o.offer)
			s.watch(o)
		}
	}
	s.lines = slices.DeleteFunc(s.lines, func(l *line) bool { return l.active == 0 })
}

// whileActive returns a function that runs f on the sender's worker, unless the transfer has ended by then.
func (s *sender) whileActive(o *outgoing, f func()) func() {
	return func() {
		s.worker.Do(func() {
			if s.active[o.id] == o {
				f()
			}
		})
	}
}

func (s *sender) transmit(o *outgoing, message []byte) {
	s.cfg.Network.Send(o.To.Node, peer.Snapshot, message)
}

// beginWait notes that the receiver has got on, or has just been sent what it needs in order to.
func (o *outgoing) beginWait(now time.Duration) {
	o.heardAt, o.askedAt, o.stale = now, now, o.enquiries
}

func (s *sender) watch(o *outgoing) {
	s.cfg.Runtime.After(resendPeriod, s.whileActive(o, func() {
		switch now := s.cfg.Runtime.Now(); {
		case o.IsNeedless != nil && o.IsNeedless():
			s.transmit(o, header(withdrawn, o.id, 0))
			s.finish(o, Failed)
			return
		case !o.awaitsAnswer():
			if o.view != nil || now < o.askedAt+maxPreparing {
				s.transmit(o, header(preparing, o.id, 0))
			}
		case now > max(o.heardAt, o.line.heardAt)+patience(o.lasted):
			s.finish(o, Failed)
			return
		case now >= o.askedAt+resendPeriod:
			o.askedAt = now
			s.transmit(o, o.reminder())
		}
		s.watch(o)
	}))
}

// reminder returns what to send when no answer has come.
func (o *outgoing) reminder() []byte {
	if o.offer != nil {
		return o.offer // which is small
	}
	o.enquiries++
	lastMade := o.staged + uint64(len(o.unanswered)) - 1
	return wire.Uint(header(enquiry, o.id, min(o.staged, lastMade)), o.enquiries)
}

func (s *sender) handle(from keyspace.NodeID, k kind, id, number uint64, roomBytes int64) {
	o, now := s.active[id], s.cfg.Runtime.Now()
	switch {
	case o == nil && k == want:
		s.cfg.Network.Send(from, peer.Snapshot, header(withdrawn, id, 0))
	case o == nil:
	case k == end:
		if Outcome(number) == Installed {
			o.line.heardAt = now
		}
		s.finish(o, Outcome(number))
	case k == missed:
		if number > o.stale && len(o.unanswered) > 0 {
			s.resume(o, now)
		}
	case number < o.staged || number > o.staged+uint64(len(o.unanswered)):
		// The message has been overtaken, or is from a receiver that has begun again, whom waiting would not help.
	case o.offer != nil:
		o.offer = nil
		o.line.window.noteRoundTrip(now - o.beganAt)
		o.beginWait(now)
		o.Capture(func(view *statedb.View) { s.worker.Do(func() { s.captured(o, view, roomBytes) }) })
	case number == o.staged:
		o.heardAt = now
	default:
		s.noteStaged(o, number, now)
	}
}

// resume sends the unanswered chunks again. The first was lost, and a connection that breaks loses all that follow.
func (s *sender) resume(o *outgoing, now time.Duration) {
	s.cfg.Observer.Event(observe.SnapshotResumed, o.Range.ID)
	o.beginWait(now)
	for _, c := range o.unanswered {
		s.transmit(o, c.message)
	}
}

// noteStaged hears that the receiver has staged more chunks than was known, and so many in all.
func (s *sender) noteStaged(o *outgoing, staged uint64, now time.Duration) {
	answered := int(staged - o.staged)
	for _, c := range o.unanswered[:answered] {
		o.line.window.noteAnswered(len(c.message), now-c.sentAt, s.windowLimit())
	}
	o.staged, o.unanswered, o.line.heardAt = staged, slices.Delete(o.unanswered, 0, answered), now
	o.lasted = now - o.beganAt
	o.beginWait(now)
	s.goOn(o)
}

func (s *sender) captured(o *outgoing, view *statedb.View, roomBytes int64) {
	o.view = view
	if view == nil || s.active[o.id] != o {
		s.finish(o, Failed)
		return
	}
	if view.CopyFiles(roomBytes) {
		s.cfg.Observer.Event(observe.SnapshotByFiles, o.Range.ID)
	}
	s.goOn(o)
}

// maySend reports whether there is another chunk, and room for it in the window. Every transfer may have one in flight.
func (o *outgoing) maySend() bool {
	w := &o.line.window
	return !o.finished && (len(o.unanswered) == 0 || len(o.unanswered) < maxChunksAhead && w.inFlight < w.bytes)
}

// goOn has the next chunks sent in their turn.
func (s *sender) goOn(o *outgoing) {
	if o.awaitsTurn || !o.maySend() {
		return
	}
	o.awaitsTurn = true
	chore := s.cfg.kindOf(o.Range, o.To, o.lasted)
	s.cfg.Chores.Await(chore, chores.Cost{}, s.whileActive(o, func() {
		o.awaitsTurn = false
		var err error
		s.stint.inOneTurn(&s.cfg, chore, func() (c handled) {
			c.isOfFile = o.view.IsCopying()
			c.bytes, err = s.sendChunk(o)
			c.isFollowed = err == nil && o.maySend()
			return c
		})
		if err != nil {
			s.finish(o, Failed)
			s.cfg.Fatal(err)
			return
		}
		s.goOn(o)
	}))
}

// nextMessage returns the next chunk, or the next fragment of one that no message can carry.
func (s *sender) nextMessage(o *outgoing) (message []byte, err error) {
	const fragmentBytes = 1 << 20
	number := o.staged + uint64(len(o.unanswered))
	if o.unsent == nil {
		message = wire.Bool(header(chunk, o.id, number), false)
		lastFlag := len(message) - 1
		if number == 0 {
			message = s.cfg.Fence.Of(o.view.Meta.Range).Append(o.view.Meta.Append(message))
		}
		if message, o.unsentIsLast, err = o.view.Next(message, s.cfg.ChunkBytes); err != nil {
			return nil, err
		}
		if wire.Bool(message[:lastFlag], o.unsentIsLast); len(message) <= peer.MaxMessageBytes {
			o.finished = o.unsentIsLast
			return message, nil
		}
		o.unsent = message[lastFlag:]
	}
	if len(o.unsent) > fragmentBytes {
		message, o.unsent = append(header(fragment, o.id, number), o.unsent[:fragmentBytes]...), o.unsent[fragmentBytes:]
		return message, nil
	}
	message, o.unsent, o.finished = append(header(chunk, o.id, number), o.unsent...), nil, o.unsentIsLast
	return message, nil
}

func (s *sender) sendChunk(o *outgoing) (bytes int, err error) {
	message, err := s.nextMessage(o)
	if err != nil {
		return 0, err
	}
	now := s.cfg.Runtime.Now()
	if len(o.unanswered) == 0 {
		o.beginWait(now)
	}
	o.unanswered = append(o.unanswered, sentChunk{message, now})
	o.line.window.inFlight += len(message)
	s.transmit(o, message)
	return len(message), nil
}

func (s *sender) finish(o *outgoing, outcome Outcome) {
	if o.view != nil {
		o.view.Close()
		o.view = nil
	}
	if s.active[o.id] == o {
		delete(s.active, o.id)
		o.line.count(o.Transfer, -1)
		for _, c := range o.unanswered {
			o.line.window.inFlight -= len(c.message)
		}
		o.Done(outcome)
		s.startQueued()
	}
}
