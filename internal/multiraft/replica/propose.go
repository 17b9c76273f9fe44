package replica

import (
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Errors with which an order can end.
var (
	ErrNotLeader = errors.New("this node does not lead the range")
	ErrChanged   = errors.New("the range has changed meanwhile")
	ErrBusy      = errors.New("the range is busy with another change")
	ErrUnknown   = errors.New("leadership was lost; the change may yet happen")
)

const (
	// maxUncommitted is how many entries of writes may be in flight. Writes that
	// come meanwhile share the next entry, so the hotter a range, the less each costs.
	maxUncommitted  = 2
	entryBytes      = 256 << 10 // an entry takes no more requests once it is this large
	maxQueueing     = 750 * time.Millisecond
	electionPending = 300 * time.Millisecond // how long calls wait for a leader to emerge
)

// proposer is the calls that wait for a replica. The host bounds their number.
type proposer struct {
	writes   []*command.Call // not yet proposed
	reads    []*command.Call // waiting for a Reign
	queuedAt time.Duration   // since when neither has moved
	full     bool            // no majority had room for the last writes

	proposals []Proposal // in the log, not yet handed over; ascending
	orders    []pendingOrder
}

type pendingOrder struct {
	raftlog.EntryID
	done func(error)
}

// Submit takes writes, and reads that found no Reign.
func (r *Replica) Submit(calls []*command.Call) {
	if len(r.writes)+len(r.reads) == 0 {
		r.queuedAt = r.now
	}
	for _, c := range calls {
		if c.Writes() {
			r.writes = append(r.writes, c)
		} else {
			r.reads = append(r.reads, c)
		}
	}
}

func (r *Replica) takeQueued() []*command.Call {
	calls := append(r.writes, r.reads...)
	r.writes, r.reads = nil, nil
	return calls
}

// waiting reports whether any caller is waiting for something that may never come.
func (r *Replica) waiting() bool {
	return len(r.writes)+len(r.reads) > 0 || r.leadership == nil && len(r.proposals)+len(r.orders) > 0
}

// serve proposes what can be proposed, and turns away what has no prospect here.
func (r *Replica) serve() {
	if r.leadership == nil && r.now > r.deposedAt+electionPending {
		r.abandon(0)
	} else if r.leadership != nil && !r.quorate {
		r.abandon(r.log.Commit + 1) // their callers may be able to reach the majority that we cannot
	}
	switch {
	case len(r.writes)+len(r.reads) == 0:
	case r.leadership == nil:
		if r.leader != 0 || r.inquiry != nil || r.now > r.leaderlessAt+electionPending {
			r.host.Refuse(r.takeQueued(), command.Redirect)
		}
	case !r.quorate:
		r.host.Refuse(r.takeQueued(), command.Unavailable)
	default:
		r.serveAsLeader()
	}
}

func (r *Replica) serveAsLeader() {
	if len(r.reads) > 0 && r.published.reign != nil {
		r.host.Reroute(r.reads)
		r.reads = nil
	}
	if len(r.writes) > 0 && r.heir == 0 && !r.desc.IsDirectory() {
		r.refuseForSpace()
	}
	r.dropForsaken()
	for len(r.writes) > 0 && r.heir == 0 && r.log.Last().Index < r.log.Commit+maxUncommitted && r.proposeWrites() {
	}
	if r.now > r.queuedAt+maxQueueing {
		r.host.Refuse(r.takeQueued(), command.Unavailable)
	}
}

// room reports whether no majority has room on its disks, and whether our own has not even a reserve left.
func (r *Replica) room() (full, exhausted bool) {
	own, roomy := r.host.Health(), 0
	if !own.Full {
		roomy++
	}
	for i := range r.followers {
		if f := &r.followers[i]; !f.Learner && f.live && !f.full {
			roomy++
		}
	}
	return roomy < r.desc.Majority() || own.ReserveExhausted, own.ReserveExhausted
}

// refuseForSpace turns away the queued writes that no majority has room for. Whether
// the others free anything shows only when they are applied, so their entries are marked.
func (r *Replica) refuseForSpace() {
	var exhausted bool
	r.full, exhausted = r.room()
	if !r.full {
		return
	}
	var kept, refused []*command.Call
	for _, c := range r.writes {
		if exhausted || c.Grows() {
			refused = append(refused, c)
		} else {
			kept = append(kept, c)
		}
	}
	r.writes = kept
	r.host.Refuse(refused, command.DiskFull)
}

// dropForsaken refuses the oldest writes, if their callers have given up. Once proposed, they could not be.
func (r *Replica) dropForsaken() {
	n := 0
	for n < len(r.writes) && r.writes[n].PastDeadline(r.Clock) {
		n++
	}
	if n > 0 {
		r.host.Refuse(r.writes[:n], command.Unavailable)
		r.writes = r.writes[n:]
	}
}

// proposeWrites makes one entry of as many queued writes as fit, or of none, to tell the time.
func (r *Replica) proposeWrites() bool {
	const stampBytes = 32
	n, size := 0, stampBytes
	for ; n < len(r.writes) && size < entryBytes; n++ {
		size += r.writes[n].Size()
	}
	calls := r.writes[:n:n]
	data, coasts := entry.AppendWrites(make([]byte, 0, size), r.stamp(), calls), r.mayCoast()
	if !coasts && r.raft.Propose(data) != nil {
		return false
	}
	id := r.proposed()
	if r.stirred = !coasts; coasts {
		r.coast(data)
	}
	if n > 0 {
		r.proposals = append(r.proposals, Proposal{EntryID: id, Calls: calls, proposed: r.now})
		r.sample(id, observe.Queue, r.now-r.queuedAt)
		if r.writes = r.writes[n:]; len(r.writes) == 0 {
			r.writes = nil
		}
		if len(r.reads) == 0 {
			r.queuedAt = r.now
		}
	}
	r.drain()
	return true
}

func (r *Replica) stamp() entry.Stamp {
	return entry.Stamp{Elapsed: r.now - r.stampedAt, Now: r.Clock.Now(), Window: r.Window, Full: r.full}
}

// proposed returns the place of the entry that is about to be appended.
func (r *Replica) proposed() raftlog.EntryID {
	id := raftlog.EntryID{Index: r.log.Last().Index + 1, Term: r.log.Term}
	r.abandon(id.Index) // anything of ours that was there has been overwritten, but may live on elsewhere
	r.stirred, r.busy, r.restamp = true, true, false
	r.wake()
	return id
}

// ProposeAdmin proposes an order, and calls done when it has been applied. It returns the order's index, or zero.
func (r *Replica) ProposeAdmin(o entry.AdminCommand, done func(error)) uint64 {
	r.drain()
	if err := r.proposeOrder(&o); err != nil {
		done(err)
		return 0
	}
	id := r.proposed()
	r.orders = append(r.orders, pendingOrder{id, done})
	if o.ChangesDescriptor() {
		// The child may be led elsewhere as soon as this commits. Reads must wait until we know our bounds.
		r.barrier = id.Index
	}
	r.drain()
	return id.Index
}

func (r *Replica) proposeOrder(o *entry.AdminCommand) error {
	switch {
	case r.leadership == nil || !r.quorate:
		return ErrNotLeader
	case r.heir != 0 || o.ChangesDescriptor() && r.applied.Index < r.barrier:
		return ErrBusy
	case o.Kind == entry.Split && r.sendingToLiveFollower():
		return ErrBusy // the snapshot would be out of date before it had arrived
	case o.Kind != entry.Checksum && o.Epoch != r.desc.Epoch:
		return ErrChanged
	}
	data := o.Append(nil, r.stamp())
	var err error
	if o.Kind == entry.Change {
		err = r.rouse().ProposeConfChange(&pb.ConfChange{Context: data})
	} else {
		err = r.rouse().Propose(data)
	}
	if err != nil {
		return ErrBusy
	}
	return nil
}

// takeCommitted returns the proposals up to handed that are still ours.
// Where another entry has been committed in its place, one never will be applied.
func (r *Replica) takeCommitted() (ours []Proposal) {
	n := 0
	for ; n < len(r.proposals) && r.proposals[n].Index <= r.handed; n++ {
		if p := r.proposals[n]; r.holds(p.EntryID) {
			ours = append(ours, p)
			r.sample(p.EntryID, observe.Replicate, r.now-p.proposed)
		} else {
			r.host.Refuse(p.Calls, command.Redirect)
		}
	}
	r.proposals = slices.Delete(r.proposals, 0, n)
	return ours
}

func (r *Replica) concludeOrders(refused []uint64) {
	for len(r.orders) > 0 && r.orders[0].Index <= r.applied.Index {
		o := r.orders[0]
		r.orders = r.orders[1:]
		switch {
		case !r.holds(o.EntryID):
			o.done(ErrNotLeader)
		case slices.Contains(refused, o.Index):
			o.done(ErrChanged)
		default:
			o.done(nil)
		}
	}
}

// abandon stops waiting for our entries from index on.
func (r *Replica) abandon(index uint64) {
	for n := len(r.proposals); n > 0 && r.proposals[n-1].Index >= index; n-- {
		r.host.Refuse(r.proposals[n-1].Calls, command.Unknown)
		r.proposals = slices.Delete(r.proposals, n-1, n)
	}
	for n := len(r.orders); n > 0 && r.orders[n-1].Index >= index; n-- {
		r.orders[n-1].done(ErrUnknown)
		r.orders = slices.Delete(r.orders, n-1, n)
	}
}

// Sampled reports whether an entry is one of the few whose stages are timed.
func Sampled(index uint64) bool { return index%16 == 0 }

func (r *Replica) sample(id raftlog.EntryID, stage observe.Stage, d time.Duration) {
	if Sampled(id.Index) {
		r.Observer.Took(stage, d)
	}
}
