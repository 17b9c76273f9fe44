package steward

import (
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/placement"
	"github.com/larchkv/larch/internal/wire"
)

// kind is the first byte of a message on peer.Placement. Any of them may be lost.
type kind uint8

const (
	ask      kind = iota + 1 // how loaded are you?
	tell                     // yes (it takes replicas), load
	offer                    // rangeID, weight, yes (the range is in danger): will you take a replica?
	consent                  // rangeID, yes, store
	withdraw                 // rangeID: the offer is off
	missing                  // node: to the directory's leader, of a neighbour long absent
)

// message has the fields of every kind. They are few and the messages rare, so all are always sent.
type message struct {
	kind    kind
	yes     bool
	rangeID keyspace.RangeID
	node    keyspace.NodeID
	store   keyspace.StoreID
	weight  placement.Weight
	load    placement.Load
}

func (s *Steward) send(to keyspace.NodeID, m message) {
	b := wire.Uint(wire.Uint(wire.Bool(wire.Uint(nil, m.kind), m.yes), m.rangeID), m.node)
	s.cfg.Network.Send(to, peer.Placement, m.load.Append(m.weight.Append(m.store.Append(b))))
}

func (s *Steward) receive(from keyspace.NodeID, data []byte) error {
	r := wire.Read(data)
	m := message{kind: kind(r.Uint()), yes: r.Bool(), rangeID: keyspace.RangeID(r.Uint()), node: keyspace.NodeID(r.Uint())}
	m.store, m.weight, m.load = keyspace.ReadStoreID(&r), placement.ReadWeight(&r), placement.ReadLoad(&r)
	s.mu.Lock()
	full := len(s.inbox) >= maxInbox
	s.mu.Unlock()
	if r.Err() == nil && !full {
		s.post(func() { s.handle(from, m) })
	}
	return r.Err()
}

func (s *Steward) handle(from keyspace.NodeID, m message) {
	if s.view == nil {
		return // before the first round
	}
	switch m.kind {
	case ask:
		s.send(from, message{kind: tell, yes: s.receiver.open(), load: s.receiver.load()})
	case tell:
		s.lookout.hear(from, placement.Node{Closed: !m.yes, Load: m.load})
	case offer:
		yes := s.receiver.consider(m.rangeID, m.weight, m.yes)
		s.send(from, message{kind: consent, rangeID: m.rangeID, yes: yes, store: s.cfg.Store})
	case consent:
		s.mover.answered(from, m)
	case withdraw:
		s.receiver.forget(m.rangeID)
	case missing:
		s.registrar.suspect(m.node)
	}
}
