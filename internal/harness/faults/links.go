package faults

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Impairment is something wrong with the links from some nodes to some others.
type Impairment[N any] struct {
	// From or To may be nil. That side is then every node that is not on the other, even one that joins later.
	From, To []N
	// BothWays impairs the links back as well.
	BothWays bool
	// Delay is added to whatever is sent. Zero means that nothing gets through.
	Delay time.Duration
}

// Affects returns a test for the links that the impairment is about, given the id of each node.
func (i Impairment[N]) Affects(idOf func(N) keyspace.NodeID) func(from, to keyspace.NodeID) bool {
	has := func(nodes []N, id keyspace.NodeID) bool {
		return slices.ContainsFunc(nodes, func(n N) bool { return idOf(n) == id })
	}
	isOn := func(side, opposite []N, id keyspace.NodeID) bool {
		if side == nil {
			return !has(opposite, id)
		}
		return has(side, id)
	}
	leads := func(from, to keyspace.NodeID) bool { return isOn(i.From, i.To, from) && isOn(i.To, i.From, to) }
	return func(from, to keyspace.NodeID) bool { return leads(from, to) || i.BothWays && leads(to, from) }
}

func (s Stage[N]) cutBetween(some, others []N) (heal func()) {
	return s.Lab.Impair(Impairment[N]{From: some, To: others, BothWays: true})
}

func (s Stage[N]) whileImpaired(i Impairment[N]) {
	defer s.Lab.Impair(i)()
	s.meanwhile()
}

// Partition parts the victims from every other node. They still reach each other.
func (s Stage[N]) Partition() { s.whileImpaired(Impairment[N]{From: s.Victims, BothWays: true}) }

// Deafen lets the victims send to the other nodes, but not hear them.
func (s Stage[N]) Deafen() { s.whileImpaired(Impairment[N]{To: s.Victims}) }

// Mute lets the victims hear the other nodes, but not send to them.
func (s Stage[N]) Mute() { s.whileImpaired(Impairment[N]{From: s.Victims}) }

// CutOneLink parts the first victim from the first of the others. Every other node still reaches both.
func (s Stage[N]) CutOneLink() {
	s.whileImpaired(Impairment[N]{From: s.Victims[:1], To: s.Others[:1], BothWays: true})
}

// SlowLinks delays everything between the victims and the other nodes.
func (s Stage[N]) SlowLinks(delay time.Duration) {
	s.whileImpaired(Impairment[N]{From: s.Victims, BothWays: true, Delay: delay})
}

// WakeDeposed freezes the victims until others have taken over their ranges, and wakes them for Meanwhile where only
// clients can reach them. For a moment they have every reason to think that they still lead.
func (s Stage[N]) WakeDeposed() {
	s.Lab.Pause(s.Victims...)
	defer s.cutBetween(s.Victims, nil)()
	s.wait(1.5, 4)
	s.Lab.Resume(s.Victims...)
	s.meanwhile()
}
