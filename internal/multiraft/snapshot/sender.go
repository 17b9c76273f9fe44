package snapshot

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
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
}

type sender struct {
	cfg    Config
	worker *sched.Queue
	pace   pace
	lines  []*line // of the nodes that have transfers
	active map[uint64]*outgoing
}

// line is the transfers for one node. Each has its own, so that none waits behind a node that is dead or stuck.
type line struct {
	node    keyspace.NodeID
	queue   []Transfer
	active  int
	heardAt time.Duration // when the node last got on with any of them
}

type outgoing struct {
	Transfer
	id         uint64
	line       *line
	view       *statedb.View
	wanted     uint64 // the next chunk that the receiver may ask for
	chunkBytes int    // that the last was to have
	finished   bool   // the last chunk has been made
	message    []byte // sent and not yet answered; nil while we prepare the next
	heardAt    time.Duration
	sentAt     time.Duration
	// enquiries counts those made. Only an answer to one after the first stale says anything of the message as last sent.
	enquiries, stale uint64
}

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
		for ; len(l.queue) > 0 && l.active < max(1, 2*maxTransfers-len(s.active)); l.queue = l.queue[1:] {
			o := &outgoing{Transfer: l.queue[0], id: s.cfg.Runtime.Random(), line: l}
			s.active[o.id] = o
			l.active++
			sized := wire.Int(wire.Int(header(offer, o.id, uint64(o.To.Replica)), o.Bytes), o.HistoryBytes)
			s.transmit(o, o.Range.Append(wire.Uint(wire.Uint(sized, o.OthersHave), o.NeedlessFrom)))
			s.watch(o)
		}
	}
	s.lines = slices.DeleteFunc(s.lines, func(l *line) bool { return l.active == 0 })
}

// later runs f on the sender's worker, unless the transfer has ended by then.
func (s *sender) later(o *outgoing, d time.Duration, f func()) {
	s.cfg.Runtime.After(d, func() {
		s.worker.Do(func() {
			if s.active[o.id] == o {
				f()
			}
		})
	})
}

func (s *sender) transmit(o *outgoing, message []byte) {
	now := s.cfg.Runtime.Now()
	o.message, o.heardAt, o.sentAt, o.stale = message, now, now, o.enquiries
	s.cfg.Network.Send(o.To.Node, peer.Snapshot, message)
}

func (s *sender) watch(o *outgoing) {
	s.later(o, resendPeriod, func() {
		now := s.cfg.Runtime.Now()
		if o.message != nil && now > max(o.heardAt, o.line.heardAt)+transferTimeout {
			s.finish(o, Failed)
			return
		}
		if o.message != nil && now >= o.sentAt+resendPeriod {
			o.sentAt = now
			s.cfg.Network.Send(o.To.Node, peer.Snapshot, o.reminder())
		}
		if o.message == nil && now < o.sentAt+maxPreparing {
			s.cfg.Network.Send(o.To.Node, peer.Snapshot, header(preparing, o.id, 0))
		}
		s.watch(o)
	})
}

// reminder returns what to send when the message has gone unanswered.
func (o *outgoing) reminder() []byte {
	if o.wanted == 0 {
		return o.message // an offer is small
	}
	o.enquiries++
	return wire.Uint(header(enquiry, o.id, o.wanted-1), o.enquiries)
}

func (s *sender) handle(from keyspace.NodeID, k kind, id, number uint64) {
	o := s.active[id]
	switch {
	case o == nil && k == want:
		s.cfg.Network.Send(from, peer.Snapshot, header(withdrawn, id, 0))
	case o == nil:
	case k == end:
		if Outcome(number) == Installed {
			o.line.heardAt = s.cfg.Runtime.Now()
		}
		s.finish(o, Outcome(number))
	case k == missed:
		if number > o.stale && o.message != nil {
			s.transmit(o, o.message)
		}
	case number+1 < o.wanted:
		// Overtaken; or from a receiver that has begun again, whom waiting would not help.
	case number != o.wanted || o.finished:
		o.heardAt = s.cfg.Runtime.Now()
	case number == 0:
		o.wanted, o.message = 1, nil
		o.Capture(func(view *statedb.View) { s.worker.Do(func() { s.captured(o, view) }) })
	default:
		o.wanted, o.message, o.line.heardAt = number+1, nil, s.cfg.Runtime.Now()
		s.sendChunk(o, number)
	}
}

func (s *sender) captured(o *outgoing, view *statedb.View) {
	o.view = view
	if view == nil || s.active[o.id] != o {
		s.finish(o, Failed)
		return
	}
	s.sendChunk(o, 0)
}

func (s *sender) sendChunk(o *outgoing, number uint64) {
	message := wire.Bool(header(chunk, o.id, number), false)
	lastFlag := len(message) - 1
	if number == 0 {
		message = s.cfg.Fence.Of(o.view.Meta.Range).Append(o.view.Meta.Append(message))
	}
	var err error
	o.chunkBytes = s.pace.nextChunkBytes(o, len(s.active), s.cfg.Runtime.Now())
	message, o.finished, err = o.view.Next(message, o.chunkBytes)
	if err != nil {
		s.finish(o, Failed)
		s.cfg.Fatal(err)
		return
	}
	wire.Bool(message[:lastFlag], o.finished)
	s.later(o, s.pace.delay(o, len(message), s.cfg.Runtime.Now()), func() { s.transmit(o, message) })
}

func (s *sender) finish(o *outgoing, outcome Outcome) {
	if o.view != nil {
		o.view.Close()
		o.view = nil
	}
	if s.active[o.id] == o {
		delete(s.active, o.id)
		o.line.active--
		o.Done(outcome)
		s.startQueued()
	}
}
