package host

import (
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/statemachine/apply"
)

// This file is the leader's side of shipping saves, and the messages of both sides. compare.go is the follower's.
//
// No message here is needed for safety or for progress. A follower that lacks a save executes its log.

// saveMessageKind says what a saveMessage is. The numbers are part of the wire format. A node ignores a kind that it
// does not know, so a build that packs its saves otherwise need only take new numbers to work beside this one.
type saveMessageKind uint8

const (
	savesWanted  saveMessageKind = iota + 1 // from a follower: send me your saves for the next few periods
	saveFollowed                            // from the leader: a save, and I will send the next one too
	saveLast                                // from the leader: a save, after which I send no more
	savesEnded                              // from the leader: I send no more
	saveDisputed                            // from a follower: our states differ
)

// saveMessage passes between the leader of one term and a follower.
type saveMessage struct {
	kind saveMessageKind
	node keyspace.NodeID // the sender
	term uint64
	save *apply.Save // only in saveFollowed and saveLast
}

// weight is about the memory that a message takes while it waits.
func (m *saveMessage) weight() int64 {
	const overheadBytes = 256
	if m.save == nil {
		return overheadBytes
	}
	return overheadBytes + m.save.Bytes()
}

func (g *group) sendSaveMessage(to keyspace.NodeID, kind saveMessageKind, term uint64, save *apply.Save) {
	cfg := &g.host.cfg
	b := saveBuffers.Get().(*[]byte)
	defer saveBuffers.Put(b)
	*b = cfg.Fence.Stamp(to).Append(wire.Uint(wire.Uint(append((*b)[:0], byte(kind)), g.id), term))
	if save != nil {
		*b = save.Append(*b)
	}
	cfg.Network.Send(to, peer.Saves, *b)
}

var saveBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (h *Host) receiveSaveMessage(from keyspace.NodeID, data []byte) error {
	r := wire.Read(data)
	m := &saveMessage{kind: saveMessageKind(r.Byte()), node: from}
	if m.kind > saveDisputed {
		return nil
	}
	id, term, stamp := keyspace.RangeID(r.Uint()), r.Uint(), fence.ReadStamp(&r)
	if m.term = term; m.kind == saveFollowed || m.kind == saveLast {
		m.save = apply.ReadSave(&r)
	}
	if r.Err() != nil {
		return r.Err()
	}
	g := h.ranges.group(id)
	mayShip := g != nil && id != keyspace.DirectoryRange && !h.cfg.NoFastPath
	if mayShip && h.cfg.Fence.Admit(from, stamp) && h.comparisons.hasRoomForMessage() {
		if m.save != nil {
			m.save.Keep() // the message is borrowed
		}
		h.comparisons.messageBytes.Add(m.weight())
		g.applier.queue(job{message: m})
	}
	return nil
}

// takeMessage runs on the apply worker.
func (a *applier) takeMessage(m *saveMessage) {
	g, h := a.group, a.group.host
	defer h.comparisons.messageBytes.Add(-m.weight())
	fromFollower := m.kind == savesWanted || m.kind == saveDisputed
	switch {
	case a.machine == nil:
	case !fromFollower && a.comparer.lastHeardFrom(m.node, m.term): // though that term may be over
		a.comparer.hearFromLeader(m)
	case m.term != g.term.Load():
	case !fromFollower && g.leaderNode() == m.node:
		a.comparer.hearFromLeader(m)
	case g.leaderNode() != h.self.Node:
	case m.kind == savesWanted:
		a.shipping.subscribe(m)
	case m.kind == saveDisputed:
		a.shipping.settleDispute()
	}
}

const (
	// leasePeriods is for how many ship periods one savesWanted lasts. A follower repeats it as the saves come.
	leasePeriods = 5
	// maxBytesPerWrite bounds the entries of a save that is worth shipping, and the save. Loads and large values
	// should not cross the network twice.
	maxBytesPerWrite = 1 << 10
	// maxShippedBytes bounds one save.
	maxShippedBytes = 2 << 20
	// disputeGap is the least time between two comparisons of a range's checksums that its followers cause.
	disputeGap = 10 * time.Second
)

// shipPeriod bounds what a follower owes: a leader that ships saves its changes within twice this time.
func (t *Tuning) shipPeriod() time.Duration { return t.SavePeriod / 8 }

// areSmall reports whether so many bytes are few for so many writes.
func areSmall(bytes, writes int64) bool {
	const fixedBytes = 4 << 10 // for a Meta, or for the entries that only tell the time
	return bytes <= fixedBytes+writes*maxBytesPerWrite
}

// shipping is what a leader knows of the followers that compare its saves. It belongs to the apply worker.
type shipping struct {
	applier *applier

	term        uint64
	subscribers []subscriber
	// weight is that of the entries since the last save. A follower's replica gives its apply worker no more than
	// ApplyBytes of them to hold, so a save must come well before that.
	weight int64

	nextDisputeAt time.Duration
}

type subscriber struct {
	node  keyspace.NodeID
	until time.Duration
}

func (s *shipping) active() bool { return len(s.subscribers) > 0 }

// subscribe saves soon for a new subscriber, which can compare only Metas until it has come to the end of some save.
func (s *shipping) subscribe(m *saveMessage) {
	a, cfg := s.applier, &s.applier.group.host.cfg
	if _, isMember := a.machine.Meta().Range.On(m.node); !isMember {
		return
	}
	if s.term != m.term {
		s.stop()
	}
	if !s.active() {
		a.saveAt = 0 // the alarm that is set may be too late
	}
	before := len(s.subscribers)
	s.subscribers = slices.DeleteFunc(s.subscribers, func(old subscriber) bool { return old.node == m.node })
	until := cfg.Runtime.Now() + leasePeriods*cfg.shipPeriod() + savePatience
	s.subscribers = append(s.subscribers, subscriber{m.node, until})
	s.term = m.term
	a.comparer.noteBusy()
	a.machine.OnSave(s.ship)
	if isNew := len(s.subscribers) > before; isNew {
		const forOthers = 20 * time.Millisecond // followers that ask a new leader together share that save
		a.saveIn(forOthers)
	}
}

// Transferring implements replica.Host. The save travels while the transfer and its election wait for their syncs.
func (g *group) Transferring() { g.applier.queue(job{alarm: transferAlarm}) }

// shipNow sends the subscribers all that is unsaved, so that whichever of them leads next holds no entries.
func (s *shipping) shipNow() error {
	if !s.active() {
		return nil
	}
	return s.applier.machine.Save()
}

func (s *shipping) stop() {
	s.subscribers, s.weight = nil, 0
	if machine := s.applier.machine; machine != nil {
		machine.OnSave(nil)
	}
}

// ship sends a save that the machine has just packed.
func (s *shipping) ship(save *apply.Save) {
	a := s.applier
	g, now := a.group, a.group.host.cfg.Runtime.Now()
	largest := max(save.Bytes(), save.Load.EntryBytes)
	worthwhile := areSmall(largest, save.Load.Writes) && largest <= maxShippedBytes
	remaining := s.subscribers[:0]
	for _, to := range s.subscribers {
		switch {
		case !worthwhile:
			g.sendSaveMessage(to.node, savesEnded, s.term, nil)
		case now < to.until:
			g.sendSaveMessage(to.node, saveFollowed, s.term, save)
			remaining = append(remaining, to)
		default:
			g.sendSaveMessage(to.node, saveLast, s.term, save)
		}
	}
	s.subscribers, s.weight, a.saveAt = remaining, 0, 0
	if !s.active() {
		s.stop()
	}
}

// settleDispute has the replicas compare their checksums, so that the one which is outvoted is rebuilt. It may be ours.
func (s *shipping) settleDispute() {
	g, h := s.applier.group, s.applier.group.host
	if now := h.cfg.Runtime.Now(); now >= s.nextDisputeAt {
		s.nextDisputeAt = now + disputeGap
		h.verify(g.id, false, true, func(Verdict, error) {})
	}
}
