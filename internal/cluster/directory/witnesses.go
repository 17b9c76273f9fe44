package directory

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
)

// witnesses checks an operator's word that a folder was copied after its node had last run.
//
// Nodes remember how far they have heard each other sync, but only in memory. So a node that has no objection may merely
// have restarted, and the check needs positive evidence. Every other node must answer, and:
//
//   - none has heard the original come further than this folder;
//   - one has heard it in the incarnation from which this folder was copied;
//   - all have been running since that one last did, so that none can have forgotten a later run.
//
// That suffices only for a folder that was offered, since no later run of that one serves unheard: see offer.
//
// Where ranges have one replica, any other copy asks too. It cannot be borne out, but it can be disproved, and larch recover
// must know of that before it goes on from the copy.
type witnesses struct {
	d *Directory

	// exempt is the nodes that had left the cluster before the folder was copied. One that has left since may have
	// heard a later run.
	exempt map[keyspace.NodeID]bool

	wanted    atomic.Bool // a replica waits for the outcome
	confirmed atomic.Bool

	mu       sync.Mutex
	accounts map[keyspace.NodeID]account
	// latestVersion is that of the best cache among those who have answered. Until ours has it, a node may be unknown.
	latestVersion uint64
}

// An account is what one node has said of the original. Its times are local, and err on the side of doubt.
type account struct {
	heard     fence.Position // zero if its process has never heard the original
	heardAt   time.Duration  // at the earliest
	startedAt time.Duration  // of its process, at the latest
}

// MoveConfirmed reports whether the other nodes have shown that this folder has all that they ever heard its original
// sync. The first call begins to ask them. With no other node it is never so.
func (d *Directory) MoveConfirmed() bool {
	d.witnesses.wanted.Store(true)
	return d.witnesses.confirmed.Load()
}

func (w *witnesses) open(d *Directory) {
	w.d, w.accounts, w.exempt = d, map[keyspace.NodeID]account{}, map[keyspace.NodeID]bool{}
	w.exempt[d.cfg.Self.ID] = true // the saved list of nodes may lack even this one
	for _, n := range d.Fleet().Nodes {
		w.exempt[n.ID] = !d.mayWitness(n)
	}
}

// mayWitness reports whether a node is another one that is still in the cluster.
func (d *Directory) mayWitness(n Node) bool {
	return n.ID != d.cfg.Self.ID && n.State != Removed && !n.Gone
}

// matters reports whether anything depends on what the other nodes have heard.
func (w *witnesses) matters() bool {
	isCopy := w.d.cfg.IsCopy != nil && w.d.cfg.IsCopy()
	return w.wanted.Load() || isCopy && w.d.Fleet().Replicas == 1
}

func (w *witnesses) tick() {
	d := w.d
	if !w.matters() || w.confirmed.Load() || d.Formats().Active < formats.V10 {
		return // before that format, the others may not know the message
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var accounts []account
	allAnswered := true
	for _, n := range d.Fleet().Nodes {
		switch a, answered := w.accounts[n.ID]; {
		case answered:
			accounts = append(accounts, a)
		case d.mayWitness(n) || !w.exempt[n.ID]:
			allAnswered = false
			b := wire.Uint(wire.Uint([]byte{inquiryMessage}, d.cfg.Self.Store.Incarnation), d.cfg.Liveness.Boot())
			d.cfg.Network.Send(n.ID, peer.Directory, wire.Int(b, d.cfg.Runtime.Now()))
		}
	}
	hasListened := allAnswered && d.Version() >= w.latestVersion
	w.confirmed.Store(hasListened && bearOut(accounts, d.cfg.History))
}

// bearOut applies the rule to the accounts of all other nodes.
func bearOut(accounts []account, history fence.History) bool {
	if len(history) < 2 || slices.ContainsFunc(accounts, func(a account) bool { return history.Lacks(a.heard) }) {
		return false
	}
	copiedIn := history[len(history)-2].Incarnation
	return slices.ContainsFunc(accounts, func(witness account) bool {
		startedSince := func(a account) bool { return a != witness && a.startedAt > witness.heardAt }
		return witness.heard.Incarnation == copiedIn && !slices.ContainsFunc(accounts, startedSince)
	})
}

// answer tells a node what this process heard of it before its present incarnation.
func (w *witnesses) answer(from keyspace.NodeID, present keyspace.Incarnation, r *wire.Reader) {
	d := w.d
	boot, askedAt := r.Uint(), r.Int()
	if r.Err() != nil {
		return
	}
	last := d.cfg.Liveness.SeenApartFrom(from, present)
	now := d.cfg.Runtime.Now()
	b := wire.Uint(wire.Int(wire.Uint([]byte{accountMessage}, boot), askedAt), d.Version())
	b = wire.Uint(wire.Uint(b, last.Incarnation), last.Syncs)
	d.cfg.Network.Send(from, peer.Directory, wire.Int(wire.Int(b, now-last.At), now-d.openedAt))
}

// hear takes an answer to the process with that boot id.
func (w *witnesses) hear(from keyspace.NodeID, boot uint64, r *wire.Reader) {
	askedAt, version := time.Duration(r.Int()), r.Uint()
	a := account{heard: fence.Position{Incarnation: keyspace.Incarnation(r.Uint()), Syncs: r.Uint()}}
	a.heardAt, a.startedAt = askedAt-time.Duration(r.Int()), w.d.cfg.Runtime.Now()-time.Duration(r.Int())
	if r.Err() != nil || boot != w.d.cfg.Liveness.Boot() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, isRepeat := w.accounts[from]; !isRepeat && w.d.cfg.History.Lacks(a.heard) {
		w.d.cfg.Logger.Error("this copy is outdated, since its original has run on, and to go on from it would lose writes; "+
			"stop it, start the original, and run larch recover --restored", "witness", from)
		w.d.cfg.Outdated()
	}
	w.accounts[from], w.latestVersion = a, max(w.latestVersion, version)
}
