package datadir

import (
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file is what larch recover keeps in the label. Package recovery explains the steps.

// A Freeze keeps a folder's replicas from running, through any restart, until an operator ends it.
// The zero Freeze does not.
type Freeze struct {
	// Nonce is drawn anew for each freeze. A plan names it, and so fits only the folder as it was reported.
	Nonce uint64
	// By is the later lineage that the node has met, or zero if an operator froze the node.
	By keyspace.Lineage
}

// Frozen returns the folder's Freeze, and whether it has one.
func (s *Store) Frozen() (Freeze, bool) {
	f := s.currentLabel().Freeze
	return f, f.Nonce != 0
}

// Freeze durably freezes the folder. If outlived is not zero, it is an incarnation that the node has had and this
// folder has not, and the folder is amnesiac when it is next opened.
func (s *Store) Freeze(by keyspace.Lineage, outlived keyspace.Incarnation) error {
	return s.updateLabel(func(l *label) {
		l.Freeze = Freeze{Nonce: s.cfg.Runtime.Random() | 1, By: by}
		if outlived != 0 {
			l.learn(fence.Incarnations{l.Node: max(outlived, l.Store.Incarnation+1)})
		}
	})
}

// Thaw durably ends a freeze.
func (s *Store) Thaw() error { return s.updateLabel(func(l *label) { l.Freeze = Freeze{} }) }

// EnterLineage durably moves a frozen folder into a lineage, and perhaps into another cluster. It stays frozen. The
// operator has chosen this very folder at this address, so it is no longer a copy of anything.
func (s *Store) EnterLineage(cluster uint64, lineage keyspace.Lineage) error {
	return s.updateLabel(func(l *label) {
		l.Cluster, l.Lineage, l.Provenance, l.Addr = cluster, lineage, Settled, s.cfg.Addr
	})
}

// Excuse is a keyspace.Excuse as a folder keeps it. Its replica refuses the excused one for good. But it may stop
// waiting for that one only in the incarnation that was told to, or else a copy would inherit the permission.
type Excuse struct {
	keyspace.Excuse
	GivenIn keyspace.Incarnation
	// GivenTo is the folder's replica at the time. A later one is not bound: if the other members never got the excuse,
	// they may have replaced ours, and the excused replica may be their leader.
	GivenTo keyspace.ReplicaID
}

// Excuses returns what SaveExcuses last saved. The slice must not be changed.
func (s *Store) Excuses() []Excuse { return s.currentLabel().Excuses }

// SaveExcuses durably adds excuses, as given in the present incarnation, and forgets those that are spent. taker
// returns the replica here that an excuse concerns, or zero.
func (s *Store) SaveExcuses(given []keyspace.Excuse, taker func(keyspace.Excuse) keyspace.ReplicaID) error {
	renewed := map[keyspace.Excuse]bool{}
	for _, e := range given {
		renewed[e] = true
	}
	return s.updateLabel(func(l *label) {
		l.Excuses = slices.DeleteFunc(slices.Clone(l.Excuses), func(e Excuse) bool {
			return taker(e.Excuse) != e.GivenTo || renewed[e.Excuse]
		})
		for _, e := range given {
			if to := taker(e); to != 0 {
				l.Excuses = append(l.Excuses, Excuse{e, l.Store.Incarnation, to})
			}
		}
	})
}

// learn raises the incarnations that the label knows of.
func (l *label) learn(incarnations fence.Incarnations) {
	known := fence.Incarnations{}
	maps.Copy(known, l.Incarnations)
	for node, incarnation := range incarnations {
		known[node] = max(known[node], incarnation)
	}
	l.Incarnations = known
}

// A Replacement has Open set aside a folder that its cluster will never hear again, and begin an empty store for the
// same node. The caller must have made sure that every range is served without the folder.
type Replacement struct {
	Cause error
	After keyspace.Incarnation // the latest in which the cluster has known the node
	Files []string             // the small files that hold what the folder believes of its cluster
}
