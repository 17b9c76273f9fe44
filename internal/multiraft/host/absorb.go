package host

import (
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file is each replica's part in a merge; merge.go is the leader's. The right range's group ends in one of three
// ways, and in each its keys are never without a copy here that the left range could still need:
//
//   - The left range applies the merge, and takes its machine.
//   - The left range installs a snapshot from after the merge, which erases it in the same batch.
//   - It is collected, once it is proven absorbed and no group here precedes it.
//
// A left range that comes to a merge and lacks its frozen neighbour, as on an old disk, is stranded. It keeps its state
// and its log, and asks for a snapshot that takes it past the merge. Meanwhile it sends its committed entries to any
// member without a leader, since that one may have the frozen range and lack the merge.

// errSuspended ends a job that must wait for another group. The job runs again, before any other, once that is over.
var errSuspended = errors.New("the job waits for a neighbour")

// absorption is an applier's dealings with the groups whose keys it takes. It belongs to the apply worker.
type absorption struct {
	// await follows errSuspended. No worker has the applier until it calls resume.
	await func(resume func())
	// surrendered are the groups that have given up their machines, and still have their keys.
	surrendered []*group
	stranded    bool // no entry can be applied until the state is replaced
}

// suspend keeps the claimed jobs from one on, and ends the worker's run of them.
func (a *applier) suspend(from int) {
	a.group.host.readIndex.Confirm(a.read)
	a.worker, a.nextWork, a.read, a.claimed = nil, nil, nil, slices.Delete(a.claimed, 0, from)
}

// awaitsNeighbour ends a worker's turn with an applier that is suspended, and reports whether it is.
func (a *applier) awaitsNeighbour() bool {
	await := a.absorption.await
	if await != nil {
		a.absorption.await = nil
		await(a.release)
	}
	return await != nil
}

// fetchNeighbour suspends a Work whose next entry merges a frozen range, until it has that one's machine or is
// stranded. proposals are those of the entries that remain.
func (a *applier) fetchNeighbour(w *replica.Work, proposals []replica.Proposal, frozen *keyspace.Descriptor) error {
	h := a.group.host
	w.Proposals = proposals
	h.memory.applyBacklog.Add(w.Weight) // the Work will be counted out again
	a.absorption.await = func(resume func()) {
		right := h.ranges.group(frozen.ID)
		take := func(m *apply.Machine) {
			if m == nil {
				a.strand()
			} else {
				a.absorption.surrendered = append(a.absorption.surrendered, right)
				a.machine.Give(m, right.lastReplica())
			}
			resume()
		}
		if right == nil || !a.machine.Shared().CanAbsorb(right.applier.shared.Load(), frozen.Start) {
			take(nil)
		} else {
			right.surrender(frozen.Epoch, take)
		}
	}
	return errSuspended
}

// unapplied returns those of a Work's entries that can and must still be applied. The Work may have been suspended.
func (a *applier) unapplied(w *replica.Work, entries []*pb.Entry) []*pb.Entry {
	if !a.absorption.stranded {
		return entries[a.machine.Meta().Applied.Index+1-w.First:]
	}
	for _, p := range w.Proposals {
		a.group.Refuse(p.Calls, command.Unknown)
	}
	return nil
}

// subsume has a snapshot erase the other groups that have any of its keys. It suspends the job until all have stopped.
// The registry has reserved those keys only because the snapshot proves the groups absorbed.
func (a *applier) subsume(st *statedb.Staging) error {
	g, state := a.group, &a.absorption
	if st.Meta.Range.IsDirectory() {
		return nil
	}
	for _, other := range g.host.ranges.overlapping(st.Meta.Range.Span) {
		if other == g || slices.Contains(state.surrendered, other) {
			continue
		}
		// One at a time, since a group that stops may first split, or absorb the next.
		state.await = func(resume func()) {
			other.surrender(anyEpoch, func(m *apply.Machine) {
				if m != nil {
					m.Close()
					state.surrendered = append(state.surrendered, other)
					st.Subsume(other.id, other.lastReplica())
					g.host.cfg.Observer.Event(observe.SnapshotSubsumed, g.id)
				}
				resume()
			})
		}
		return errSuspended
	}
	state.stranded = false
	return nil
}

// anyEpoch has a group surrender whatever state it has.
const anyEpoch = 0

// surrender stops the group for good, and passes done its machine once that is idle. It passes nil instead, and leaves
// the group alone, if that has gone or the entries that it knows to be committed do not bring it to the epoch.
func (g *group) surrender(epoch uint64, done func(*apply.Machine)) {
	const retryPeriod = 2 * time.Millisecond
	g.post(func() {
		isStill := g.isAtRest() || g.phase == dismissed
		switch arrived := epoch == anyEpoch || g.desc.Load().Epoch == epoch && !g.departure.damaged; {
		case isStill && arrived:
			g.stop(func(r *replica.Replica) { r.Retire(noChild) })
			g.enter(erasing)
			g.applier.do(func() error {
				done(g.applier.takeMachine())
				return nil
			})
		case g.phase == gone || isStill && !g.isReplaying():
			done(nil)
		default:
			g.host.cfg.Runtime.After(retryPeriod, func() { g.surrender(epoch, done) })
		}
	})
}

// noChild is for a replica that retires, when no child is known of.
const noChild keyspace.RangeID = 0

// isAtRest reports whether the group's state is neither coming nor going. It runs in a step.
func (g *group) isAtRest() bool { return g.phase == running || g.phase == stranded }

// isReplaying reports whether the group has committed entries to apply. It runs in a step.
func (g *group) isReplaying() bool {
	if g.replica == nil {
		return false
	}
	applied, _, committed := g.replica.Backlog()
	return applied < committed
}

// occupy gives the group the keys of its machine's new descriptor. The groups that have surrendered to it lose theirs
// at the same moment, and keep their logs until the batch that erased them is durable.
func (a *applier) occupy(d *keyspace.Descriptor) {
	g, h, ended := a.group, a.group.host, a.absorption.surrendered
	a.absorption.surrendered = nil
	if len(ended) == 0 && d.Span == g.desc.Load().Span {
		g.desc.Store(d)
	} else {
		h.ranges.resize(g, d, ended...)
	}
	g.unpark()
	for _, other := range ended {
		other.unpark()
		h.flusher.Shortly(func() { other.post(func() { other.unregister(other.lastReplica()) }) })
	}
}

// strand stops a replica that cannot apply a merge.
func (a *applier) strand() {
	g := a.group
	a.absorption.stranded = true
	g.post(func() {
		if g.phase == running {
			g.host.cfg.Logger.Warn("a replica lacks the range that it must absorb; it needs a snapshot", "range", g.id)
			g.stop((*replica.Replica).Stop)
			g.enter(stranded)
			g.host.cfg.Observer.Event(observe.ReplicaStranded, g.id)
		}
	})
}

// takeStranded is take, for a group that is stranded.
func (g *group) takeStranded(m *replica.Message) {
	switch {
	case m.ExpectsReply():
		g.Send(m.Reply(replica.Stranded))
	case !g.host.cfg.Fence.Admit(m.Node, m.Stamp):
	case m.Kind == replica.Removed:
		g.leave(m.Descriptor)
	case m.Kind == replica.MissedRequest && !g.host.excuses.refuses(g.id, g.self, m.From):
		g.stopped.OfferCommitted(m)
	}
}

// collectIfAbsorbed removes the group if a descriptor, which may be nil, proves that a merge has ended its range.
// A group that still precedes it here may have that merge to apply, so it is left for that one to take.
func (g *group) collectIfAbsorbed(proof *keyspace.Descriptor) {
	if proof == nil || !proof.Absorbs(g.desc.Load()) {
		return
	}
	g.post(func() {
		d := g.desc.Load()
		if left := g.host.ranges.before(d.Start); left == nil || !left.Precedes(d) || g.host.appliesNoMore(left.ID) {
			g.remove()
		}
	})
}

// appliesNoMore reports whether a range's group has been dismissed. If it is still applying a merge, it can take a
// dismissed neighbour too.
func (h *Host) appliesNoMore(id keyspace.RangeID) bool {
	g := h.ranges.group(id)
	return g != nil && g.wasDismissed.Load()
}

// collectRightOf follows a dismissal, for which the next group may have been waiting. So a chain goes all at once.
func (h *Host) collectRightOf(d *keyspace.Descriptor) {
	if right := h.ranges.groupAt(d.End); right != nil && !d.IsDirectory() && d.End != "" {
		right.collectIfAbsorbed(h.cfg.RangeBefore(right.desc.Load()))
	}
}

// collectAbsorbed is collectIfAbsorbed for all the groups, by what the directory has. Nobody writes to a range that has ended.
func (h *Host) collectAbsorbed() {
	for _, g := range h.ranges.all() {
		g.collectIfAbsorbed(h.cfg.RangeBefore(g.desc.Load()))
	}
}

// before returns the descriptor of the group that ends at a key, or nil.
func (r *registry) before(key string) *keyspace.Descriptor {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if g, found := r.byKey.EndingAt(key); found {
		return g.desc.Load()
	}
	return nil
}
