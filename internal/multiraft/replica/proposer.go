package replica

import (
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/roundtrip"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// Errors with which an admin command can end.
var (
	ErrNotLeader = errors.New("this node does not lead the range")
	ErrChanged   = errors.New("the range has changed meanwhile")
	ErrBusy      = errors.New("the range is busy with another change")
	ErrUnknown   = errors.New("leadership was lost; the change may yet happen")
)

const (
	// maxUncommitted is how many entries of writes may be in flight. Writes that
	// come meanwhile share the next entry, so the hotter a range, the less each costs. At a distance there may be
	// more: see hasSpareRoom.
	maxUncommitted = 2
	entryBytes     = 256 << 10 // an entry takes no more requests once it is this large
)

var (
	// maxQueueing is how long calls wait at a leader that moves none of them.
	maxQueueing = roundtrip.Wait{Near: 750 * time.Millisecond, Trips: 3}
	// electionPending allows for a pre-vote, a vote and a first commit, on quick disks: see electionTime.
	electionPending = roundtrip.Wait{Near: 300 * time.Millisecond, Trips: 3}
)

// proposer has the calls and admin commands that wait for a replica. The host bounds their number.
//
// Each leaves it exactly once, and is told no more than is known. One that was never proposed may be
// refused in any way. One that is in the log is dispatched with its entry, or redirected once another
// entry has been committed in its place. Short of that it can only end Unknown, since a later leader may commit it.
type proposer struct {
	r           *Replica
	writes      []*command.Call // not yet proposed
	reads       []*command.Call // waiting for a ReadState
	queuedAt    time.Duration   // since when neither has moved
	proposedAt  time.Duration   // when the last entry was made
	deposedAt   time.Duration
	diskFull    bool // no majority had disk space for the last writes
	roomForBars bool // see entry.Header

	proposals []Proposal // in the log, not yet dispatched; ascending
	admin     []adminProposal
}

// Proposal is an entry of writes, and the calls that wait for it.
type Proposal struct {
	raftlog.EntryID
	Calls    []*command.Call
	Proposed time.Duration
	prepared *preparedWork // if the entry was made in a round
}

type adminProposal struct {
	raftlog.EntryID
	done func(error)
}

func (p *proposer) queued() bool { return len(p.writes)+len(p.reads) > 0 }

func (p *proposer) hasProposals() bool { return len(p.proposals)+len(p.admin) > 0 }

// hasRoom reports whether another entry of writes may be in flight.
func (p *proposer) hasRoom() bool {
	l, last := p.r.leadership, p.r.log.Last().Index
	return last < p.r.log.Commit+maxUncommitted || l.hurries() && last < l.first+l.hurriedEntries() ||
		p.hasSpareRoom()
}

// electionTime is how long calls wait for a leader to emerge.
func (p *proposer) electionTime() time.Duration {
	return electionPending.At(p.r.farthest()) + p.r.diskWait()
}

// needsReadState reports whether a call is a read, or a write that has yet to be vouched for.
func needsReadState(c *command.Call) bool { return !c.Writes() || c.Credential.Given() }

func (p *proposer) queue(calls []*command.Call) {
	if !p.queued() {
		p.queuedAt = p.r.now
	}
	for _, c := range calls {
		if needsReadState(c) {
			p.reads = append(p.reads, c)
		} else {
			p.writes = append(p.writes, c)
		}
	}
}

func (p *proposer) refuseQueued(why command.Status) {
	calls := append(p.writes, p.reads...)
	p.writes, p.reads = nil, nil
	p.r.host.Refuse(calls, why)
}

func (p *proposer) deposed() { p.deposedAt = p.r.now }

// waiting reports whether any caller is waiting for something that may never come.
func (p *proposer) waiting() bool {
	return p.queued() || p.r.leadership == nil && p.hasProposals()
}

// advance proposes what can be proposed, and turns away what has no prospect here.
func (p *proposer) advance() {
	r, l := p.r, p.r.leadership
	if l == nil && p.hasProposals() && r.now > p.deposedAt+p.electionTime() {
		p.abandon(0)
	} else if l != nil && !l.quorate {
		p.abandon(r.log.Commit + 1) // their callers may be able to reach the majority that we cannot
	}
	switch {
	case !p.queued():
	case l == nil:
		if r.leader != 0 || r.role() == recovering || r.now > r.election.leaderlessAt+p.electionTime() {
			p.refuseQueued(command.Redirect)
		}
	case !l.quorate:
		p.refuseQueued(command.Unavailable)
	default:
		p.serve(l)
	}
}

func (p *proposer) serve(l *leadership) {
	r := p.r
	if len(p.reads) > 0 && r.published.reads != nil {
		r.host.Reroute(p.reads)
		p.reads = nil
	}
	if len(p.writes) > 0 && !l.transferring() && !r.desc.IsDirectory() {
		p.refuseForSpace(l)
	}
	p.refusePastDeadline()
	for len(p.writes) > 0 && !l.transferring() && p.hasRoom() {
		if r.leaderFast.takesQueue() || r.leaderFast.awaitsCommit() || !p.proposeWrites() {
			break
		}
		if l.hurries() {
			l.probeAgain()
		}
	}
	if r.now > p.queuedAt+maxQueueing.At(l.roundTrip)+r.diskWait() {
		p.refuseQueued(command.Unavailable)
	}
}

// refuseForSpace turns away the queued writes that no majority has disk space for. Whether
// the others free anything shows only when they are applied, so their entries are pegged.
func (p *proposer) refuseForSpace(l *leadership) {
	own := p.r.host.Health()
	p.diskFull = own.ReserveExhausted || l.shortOfSpace()
	if !p.diskFull {
		return
	}
	var kept, refused []*command.Call
	exhausted := own.ReserveExhausted || l.outOfSpace()
	low := own.ReserveLow || l.dependsOn(false, func(f *follower) bool { return f.low })
	p.roomForBars = !low
	for _, c := range p.writes {
		if exhausted || !isWorthReserve(c, low) {
			refused = append(refused, c)
		} else {
			kept = append(kept, c)
		}
	}
	p.writes = kept
	p.r.host.Refuse(refused, command.DiskFull)
}

// isWorthReserve reports whether a write may have a place in the log of a range that is full. One that frees space
// may. Unless the reserve is low, so may one that leaves only a small record: the id of a stock record's delete, or
// the bar that settles a write in doubt.
func isWorthReserve(c *command.Call, low bool) bool {
	if low {
		return c.MayFree() && !slices.ContainsFunc(c.Commands, deletesStock)
	}
	mayHoldUpItsKey := c.Resent && c.Commands[0].Op != command.StockLoad
	return c.MayFree() || mayHoldUpItsKey
}

func deletesStock(c command.Command) bool { return c.Op == command.StockDel }

// refusePastDeadline refuses the oldest writes, if their callers have given up. Once proposed, they could not be.
func (p *proposer) refusePastDeadline() {
	n := 0
	for n < len(p.writes) && p.writes[n].PastDeadline(p.r.Runtime) {
		n++
	}
	if n > 0 {
		p.r.host.Refuse(p.writes[:n], command.Unavailable)
		p.writes = p.writes[n:]
	}
}

// proposeWrites has raft make one entry of as many queued writes as fit, or of none, which only tells the time.
func (p *proposer) proposeWrites() bool {
	r, n, size := p.r, 0, entry.MaxHeaderBytes
	for ; n < len(p.writes) && size < entryBytes; n++ {
		size += p.writes[n].Size()
	}
	calls, header := p.writes[:n:n], p.header(new(r.moment()))
	data := entry.AppendWrites(make([]byte, 0, size), header, calls)
	if r.rawNode().Propose(data) != nil {
		return false
	}
	id := p.claimNext(&header)
	r.mayBeReady = true
	if n > 0 {
		p.proposals = append(p.proposals, Proposal{EntryID: id, Calls: calls, Proposed: r.now})
		p.sample(id, observe.Queue, r.now-p.queuedAt)
		p.writes = p.writes[n:]
		if len(p.writes) == 0 {
			p.writes = nil
		}
		if len(p.reads) == 0 {
			p.queuedAt = r.now
		}
	}
	r.processReady()
	return true
}

// prepare makes an entry of writes for a round, together with the Work in which it will be applied.
func (p *proposer) prepare(round *Round, calls []*command.Call) (raftlog.EntryID, []byte) {
	p.diskFull = false // the fast path runs only while every member in reach has space
	w, header := round.works.take(), p.header(&round.moment)
	id := p.claimNext(&header)
	w.fill(header, calls)
	p.proposals = append(p.proposals, Proposal{EntryID: id, Calls: w.calls, Proposed: p.r.now, prepared: w})
	if !p.queued() {
		p.queuedAt = p.r.now
	}
	p.sample(id, observe.Queue, p.r.now-p.queuedAt)
	return id, w.data
}

// moment is what a node's clocks read, for the headers of the entries that it makes together.
type moment struct {
	clusterTime time.Duration
	ticks       ticks.Reading
	wallMillis  int64
}

func (s *Settings) moment() moment { return moment{s.Clock.Now(), s.Ticks.Reading(), s.WallMillis()} }

// header returns that of an entry which is proposed now.
func (p *proposer) header(at *moment) entry.Header {
	r := p.r
	h := entry.Header{Elapsed: r.clock.age(r.now), Now: at.clusterTime, Full: p.diskFull, Peg: r.leadership.peg}
	h.RoomForBars = p.diskFull && p.roomForBars
	if at.ticks.Now > r.leadership.toldTick {
		h.Ticks = at.ticks
	}
	h.EarlyInEpoch = !r.leadership.pastReadBarrier() && r.host.Format() >= formats.V11
	h.Rehearsed = formats.Rehearsing && r.host.Format() >= formats.Rehearsal
	if window := r.host.HistoryWindow(); window != 0 {
		h.History, h.WallMillis = window, at.wallMillis
	}
	return h
}

// claimNext returns the place of the entry that is about to be appended.
func (p *proposer) claimNext(header *entry.Header) raftlog.EntryID {
	id := raftlog.EntryID{Index: p.r.log.Last().Index + 1, Term: p.r.log.Term}
	p.abandon(id.Index) // anything of ours that was there has been overwritten, but may live on elsewhere
	p.r.leadership.noteProposal(header)
	p.proposedAt = p.r.now
	return id
}

// ProposeAdmin proposes an admin command, and calls done when it has been applied. It returns the command's index, or zero.
func (r *Replica) ProposeAdmin(c entry.AdminCommand, done func(error)) uint64 {
	r.processReady()
	index, err := r.proposer.proposeAdmin(&c, done)
	if err != nil {
		done(err)
		return 0
	}
	r.processReady()
	return index
}

func (p *proposer) proposeAdmin(c *entry.AdminCommand, done func(error)) (index uint64, err error) {
	r, l := p.r, p.r.leadership
	switch {
	case l == nil || !l.quorate:
		return 0, ErrNotLeader
	case l.transferring() || c.ChangesDescriptor() && !l.pastReadBarrier():
		return 0, ErrBusy
	case c.Kind == entry.Split && l.sendingSnapshot():
		return 0, ErrBusy // the snapshot would be out of date before it had arrived
	case c.Kind != entry.Checksum && c.Epoch != r.desc.Epoch:
		return 0, ErrChanged
	}
	header := p.header(new(r.moment()))
	data := c.Append(nil, header)
	if c.Kind == entry.Change {
		err = r.rawNode().ProposeConfChange(&pb.ConfChange{Context: data})
	} else {
		err = r.rawNode().Propose(data)
	}
	if err != nil {
		return 0, ErrBusy
	}
	id := p.claimNext(&header)
	p.admin, r.mayBeReady = append(p.admin, adminProposal{id, done}), true
	if c.ChangesDescriptor() {
		// A child may be led elsewhere as soon as this commits. Reads must wait until we know our bounds and our voters.
		l.raiseReadBarrier(id.Index)
	}
	return id.Index, nil
}

// takePrepared returns the Work for a committed entry, if that was made in a round of this leadership.
func (p *proposer) takePrepared(index uint64) *preparedWork {
	r := p.r
	if len(p.proposals) == 0 || r.leadership == nil {
		return nil
	}
	first := p.proposals[0]
	if first.prepared == nil || first.EntryID != (raftlog.EntryID{Index: index, Term: r.log.Term}) {
		return nil
	}
	p.proposals, first.prepared.proposal[0] = slices.Delete(p.proposals, 0, 1), first
	p.sample(first.EntryID, observe.Replicate, r.now-first.Proposed)
	return first.prepared
}

// takeCommitted returns the proposals up to an index that are still ours.
// Where another entry has been committed in its place, one never will be applied.
func (p *proposer) takeCommitted(index uint64) (ours []Proposal) {
	n := 0
	for ; n < len(p.proposals) && p.proposals[n].Index <= index; n++ {
		if proposal := p.proposals[n]; p.r.logHas(proposal.EntryID) {
			ours = append(ours, proposal)
			p.sample(proposal.EntryID, observe.Replicate, p.r.now-proposal.Proposed)
		} else {
			p.r.host.Refuse(proposal.Calls, command.Redirect)
		}
	}
	p.proposals = slices.Delete(p.proposals, 0, n)
	return ours
}

// concludeAdmin ends the admin commands whose places in the log have been applied.
func (p *proposer) concludeAdmin(refused []uint64) {
	for len(p.admin) > 0 && p.admin[0].Index <= p.r.applied.Index {
		a := p.admin[0]
		p.admin = p.admin[1:]
		switch {
		case !p.r.logHas(a.EntryID):
			a.done(ErrNotLeader)
		case slices.Contains(refused, a.Index):
			a.done(ErrChanged)
		default:
			a.done(nil)
		}
	}
}

// abandon stops waiting for our entries from index on.
func (p *proposer) abandon(index uint64) {
	for n := len(p.proposals); n > 0 && p.proposals[n-1].Index >= index; n-- {
		p.r.host.Refuse(p.proposals[n-1].Calls, command.Unknown)
		p.proposals = slices.Delete(p.proposals, n-1, n)
	}
	for n := len(p.admin); n > 0 && p.admin[n-1].Index >= index; n-- {
		p.admin[n-1].done(ErrUnknown)
		p.admin = slices.Delete(p.admin, n-1, n)
	}
}

// Sampled reports whether an entry is one of the few whose stages are timed.
func Sampled(index uint64) bool { return index%16 == 0 }

func (p *proposer) sample(id raftlog.EntryID, stage observe.Stage, d time.Duration) {
	if Sampled(id.Index) {
		p.r.Observer.Took(stage, d)
	}
}
