package rebalancer

import (
	"cmp"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/placement"
	"github.com/larchkv/larch/internal/network/peer"
)

// kind is the first byte of a message on peer.Placement. Any of them may be lost.
type kind uint8

const (
	askLoad    kind = iota + 1 // how loaded are you?
	loadReport                 // yes (it takes replicas), load
	offer                      // rangeID, role, weight, diskBytes, yes (it is in danger; or, to a leader, is scattered)
	consent                    // rangeID, role, yes, store, load (without this range's change)
	withdraw                   // rangeID: the offer is off
	finishMove                 // rangeID, weight, yes (scattered): you are about to lead it; finish its move by removing me
	missing                    // node: to the directory's leader, of a neighbour long absent
	askFigures                 // rangeID: from the leader of its left neighbour, which may want to merge
	figures                    // rangeID, yes (it is willing), weight (as it counts for splits), load (all that it holds), effort
	summons                    // rangeID: askFigures, and bring it to its left neighbour's copyset, for me to lead

	preparing // rangeID: I will consent to lead it once I am ready to, so ask again

	// A node of format 10 ignores these two.
	askReady  // rangeID, role (take, or lead): you are about to become its voter, or its leader too
	readiness // rangeID, yes (I am ready for that)

	// A node of format 11 ignores this one.
	lacksLeader // rangeID: to the directory's nodes, from a voter that has long had no leader
)

// role is a node's part in a move or a transfer.
type role uint8

const (
	take  role = iota + 1 // a replica
	shed                  // its replica
	lead                  // the range
	yield                 // the leadership
)

// message has the fields of every kind. They are few and the messages rare, so all are always sent.
type message struct {
	kind    kind
	role    role
	yes     bool
	rangeID keyspace.RangeID
	node    keyspace.NodeID
	store   keyspace.StoreID
	weight  placement.Weight
	load    placement.Load
	effort  uint64 // thousandths of a worker's time; only about a piece of a group, so only from format 11 on
	leads   bool   // in an offer, as in a party; only about a range with a home, so only from format 11 on
}

// The tags of a message's optional fields.
const (
	effortTag byte = iota + 1
	leadsTag
)

// diskBytes returns the size on disk of the range that is offered. A node of format 10 gives only its larger weight.
func (m *message) diskBytes() float64 {
	return cmp.Or(m.load.Held[placement.Bytes], m.weight[placement.Bytes])
}

func (s *Rebalancer) send(to keyspace.NodeID, m message) {
	if to == s.cfg.Node {
		s.post(func() { s.handle(to, m) })
		return
	}
	b, start := wire.BeginOptional(wire.Bool([]byte{byte(m.kind), byte(m.role)}, m.yes))
	b = wire.EndOptional(wire.OptionalFlag(wire.OptionalUint(b, effortTag, m.effort), leadsTag, m.leads), start)
	b = wire.Uint(wire.Uint(b, m.rangeID), m.node)
	s.cfg.Network.Send(to, peer.Placement, m.load.Append(m.weight.Append(m.store.Append(b))))
}

func (s *Rebalancer) receive(from keyspace.NodeID, data []byte) error {
	r := wire.Read(data)
	m := message{kind: kind(r.Byte()), role: role(r.Byte()), yes: r.Bool()}
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		switch tag {
		case effortTag:
			m.effort = r.Uint()
		case leadsTag:
			m.leads = true
		default:
			r.Fail()
		}
	}
	m.rangeID, m.node = keyspace.RangeID(r.Uint()), keyspace.NodeID(r.Uint())
	m.store, m.weight, m.load = keyspace.ReadStoreID(&r), placement.ReadWeight(&r), placement.ReadLoad(&r)
	if r.Err() == nil && s.unread.Load() < maxUnread {
		s.unread.Add(1)
		s.post(func() {
			s.unread.Add(-1)
			s.handle(from, m)
		})
	}
	return r.Err()
}

func (s *Rebalancer) handle(from keyspace.NodeID, m message) {
	if s.view == nil {
		return // before the first round
	}
	switch m.kind {
	case askLoad:
		s.send(from, message{kind: loadReport, yes: s.receiver.open(), load: s.receiver.current})
	case loadReport:
		s.nodePool.hear(from, placement.Node{Closed: !m.yes, Load: m.load})
	case offer:
		s.send(from, s.receiver.answerOffer(from, m))
	case preparing:
		s.mover.hearPreparing(from, m.rangeID)
	case askReady:
		s.send(from, message{kind: readiness, rangeID: m.rangeID, yes: s.receiver.prepare(m.rangeID, m.role)})
	case readiness:
		s.mover.hearReadiness(from, m)
	case consent:
		s.mover.answered(from, m)
	case withdraw:
		s.receiver.forget(m.rangeID)
	case finishMove:
		if m.yes {
			s.splitter.expect(m.rangeID, m.weight[placement.Rate])
		}
		s.mover.inherit(m.rangeID, s.now()+restTime)
	case askFigures, summons:
		s.merger.answer(from, m)
	case figures:
		s.merger.hearFigures(m)
	case missing:
		s.registrar.suspect(m.node)
	case lacksLeader:
		s.leaderless.hear(m.rangeID)
	}
}
