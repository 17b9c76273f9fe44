package host

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/multiraft/admission"
	"github.com/larchkv/larch/internal/multiraft/readindex"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// maxBatchCalls keeps a batch and its calls within one core's cache.
const maxBatchCalls = 1024

// batch takes the calls of one Submit through each stage together: locate, admit, queue the writes, look up the
// reads, and confirm them. What is shared between processors is touched once for the batch, or once for each range
// in it, and the cache misses of one stage overlap. A read of one row seldom visits its range's workers.
//
// Between runs a batch is empty, and keeps only the capacity of its slices.
type batch struct {
	host *Host
	// hasTurn says that the only call is a chore whose turn has come.
	hasTurn bool

	// These are read once, after the calls have arrived.
	now              time.Duration
	abreast          bool // see Config.Abreast
	compactionBehind bool

	quota   admission.Quota
	charged admission.Tally
	reader  apply.Reader

	groups  []*group // for each call, or nil
	visitOf []int32  // for each call that has a group: a position in visits
	visits  []batchVisit
	// latestVisit is the position in visits of the last one to a range, by the low bits of the range's id.
	// It is only a hint, and is never cleared. A range that shares those bits may be visited more than once.
	latestVisit [1024]int32

	// Each call that is not finished at once goes to one of these.
	refused     []*command.Call
	queued      []queuedCall
	unvouched   []unvouchedWrite
	rowReads    []apply.RowRead
	rowVisits   []*batchVisit // of the rowReads
	unconfirmed []readindex.Read
}

// batchVisit is a batch's dealings with one range.
type batchVisit struct {
	group   *group
	state   *readState // nil if the range serves no reads just now
	follows bool
	traffic trafficTally
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

func (b *batch) run(h *Host, calls []*command.Call) {
	b.host, b.now, b.abreast = h, h.cfg.Runtime.Now(), h.cfg.Abreast(false)
	b.compactionBehind = h.cfg.Store.State.CompactionBehind()
	b.locate(calls)

	b.quota = h.admission.Open(admission.Serving, h.underWay())
	for i, c := range calls {
		var v *batchVisit
		if b.groups[i] != nil {
			v = &b.visits[b.visitOf[i]]
		}
		if b.admit(v, c) {
			b.sort(v, c)
		}
	}
	b.quota.Close()

	b.sendWrites() // first, so that they are replicated while the reads are looked up
	b.lookUp()
	b.confirm()
	h.admission.RefuseAll(b.refused)
	b.countTraffic()
	b.host, b.quota = nil, admission.Quota{}
	b.groups, b.visits, b.refused = cleared(b.groups), cleared(b.visits), cleared(b.refused)
}

// cleared returns s for reuse.
func cleared[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// locate finds each call's group, and opens a visit to each group.
func (b *batch) locate(calls []*command.Call) {
	b.groups = slices.Grow(b.groups, len(calls))[:len(calls)]
	b.visitOf = slices.Grow(b.visitOf[:0], len(calls))[:len(calls)]
	b.host.ranges.locate(calls, b.groups)
	for i, g := range b.groups {
		if g == nil {
			continue
		}
		latest := &b.latestVisit[g.id%keyspace.RangeID(len(b.latestVisit))]
		if int(*latest) >= len(b.visits) || b.visits[*latest].group != g {
			*latest = int32(len(b.visits))
			b.visits = append(b.visits, batchVisit{group: g, state: g.reads.Load(), follows: g.follows()})
			prefetch.Read(b.visits[*latest].state)
			prefetch.Write(&g.traffic)
		}
		b.visitOf[i] = *latest
	}
	b.openVisits()
}

// openVisits also asks for the memory that later stages need of each range, one level of pointers at a time.
func (b *batch) openVisits() {
	for i := range b.visits {
		v := &b.visits[i]
		if v.traffic = v.group.traffic.open(); v.state != nil {
			prefetch.Read(v.state.ReadState)
			prefetch.Read(v.group.desc.Load()) // which is nearly always the state's
		}
	}
	for i := range b.visits {
		if state := b.visits[i].state; state != nil {
			prefetch.Bytes(wire.ViewBytes(state.Range.Start))
			prefetch.Bytes(wire.ViewBytes(state.Range.End))
			for voter := range state.Voters {
				prefetch.Read(&state.Voters[voter])
			}
		}
	}
}

// admit reports whether a call has business with the range that it was located in, if any. If not, it is dealt with.
func (b *batch) admit(v *batchVisit, c *command.Call) bool {
	h := b.host
	switch err := c.Validate(); {
	case err != nil && c.Key == "":
		// A router probes a silent node so. The answer is to show that the node's workers run.
		c.Reason = err.Error()
		h.pools.step.Submit(sched.Func(func() { c.Finish(command.Invalid) }))
	case err != nil:
		c.Reason = err.Error()
		c.Finish(command.Invalid)
	case v == nil:
		c.Range, c.Leader = nil, 0
		c.Finish(command.Redirect)
	case v.follows:
		v.group.redirect(c)
	case b.compactionBehind && !h.takesDespiteCompactions(c):
		b.refuse(c, command.Overloaded, command.Storage)
	case !b.abreast && h.awaitsNews(v.group):
		b.refuse(c, command.Unavailable, command.NoCause)
	case c.Deadline != 0 && b.now > c.Deadline:
		b.refuseExpired(c)
	case b.refusesNewCommand(v.group, c), h.refusesCart(c), h.refusesUntilMended(c):
	case isChore(c) && b.holdsForTurn(c):
	case b.quota.Take(admission.Arrival{Rank: c.Rank(), BacklogMillis: c.BacklogMillis, Routed: !c.Direct}):
		c.AdmittedAt = b.now
		return true
	case v.group.leaderNode() == 0 || h.Health().Unfit():
		// The range is passing to another node, so its router should ask around.
		b.refuse(c, command.Unavailable, command.NoCause)
	default:
		b.refuse(c, command.Overloaded, command.NodeLoad)
	}
	return false
}

func (b *batch) refuse(c *command.Call, status command.Status, cause command.Cause) {
	c.Status, c.Cause = status, cause
	b.refused = append(b.refused, c)
}

// refuseExpired turns away a call whose deadline has passed. If the load is to blame, its router must hear of that, or
// it would go on sending more than the node can even read in time.
func (b *batch) refuseExpired(c *command.Call) {
	if isOverloaded := b.quota.NoteExpired(c.BacklogMillis); isOverloaded {
		b.refuse(c, command.Overloaded, command.NodeLoad)
	} else {
		b.refuse(c, command.Unavailable, command.NoCause)
	}
}

// charge reports whether a call may wait in a range. If not, it is refused.
func (b *batch) charge(g *group, c *command.Call) bool {
	charged := b.host.admission.Charge(&b.charged, &g.share, c)
	if charged {
		c.KeepKey()
	} else {
		b.refuse(c, command.Overloaded, command.Memory)
	}
	return charged
}

// sort puts an admitted call with the others that go the same way.
func (b *batch) sort(v *batchVisit, c *command.Call) {
	g, writes := v.group, c.Writes()
	v.traffic.count(c, writes)
	mayRead := v.state != nil && v.state.Range.Contains(c.Key)
	switch {
	case mayRead && !writes && apply.OfOneRow(c):
		b.rowReads = append(b.rowReads, apply.RowRead{Rows: v.state.rows, Call: c})
		b.rowVisits = append(b.rowVisits, v)
		return
	case !b.charge(g, c), !mayRead && g.park(c):
		return
	case mayRead && !writes:
		g.applier.queueRead(readindex.Read{Call: c, State: v.state.ReadState})
		return
	case mayRead && c.Credential.Given():
		b.unvouched = append(b.unvouched, unvouchedWrite{g, c.Caller})
		asked := cmp.Or(b.host.nearVouchers.state(), v.state.ReadState)
		b.unconfirmed = append(b.unconfirmed, readindex.Read{Call: c, State: asked})
	default:
		b.queued = append(b.queued, queuedCall{g, c})
	}
}

func (b *batch) sendWrites() {
	b.host.admission.Settle(&b.charged)
	if len(b.queued) > 0 {
		b.host.enqueue(b.queued)
		b.queued = cleared(b.queued)
	}
	if len(b.unvouched) > 0 {
		// So far these writes are all that is unconfirmed. Their stand-ins outlive the batch.
		standIns := slices.Clone(b.unvouched)
		b.host.chargedUnconfirmed.Add(int64(len(standIns)))
		for i, write := range b.unconfirmed {
			write.Call.Caller = &standIns[i]
		}
		b.unvouched = cleared(b.unvouched)
		b.confirm()
	}
}

// lookUp reads the rows that are in memory, and sends the other reads to workers that may wait.
func (b *batch) lookUp() {
	if len(b.rowReads) == 0 {
		return
	}
	b.reader.ReadAll(b.rowReads, b.now)
	for i := range b.rowReads {
		c, outcome := b.rowReads[i].Call, b.rowReads[i].Outcome
		g, state := b.rowVisits[i].group, b.rowVisits[i].state
		switch read := (readindex.Read{Call: c, State: state.ReadState}); {
		case outcome == apply.Found && g.stillReads(state.ReadState):
			b.unconfirmed = append(b.unconfirmed, read)
		case !b.charge(g, c):
		case outcome == apply.NeedsDisk:
			b.unconfirmed = append(b.unconfirmed, g.readCold(c, state))
		default:
			g.applier.queueRead(read)
		}
	}
	b.host.admission.Settle(&b.charged)
	b.rowReads, b.rowVisits = cleared(b.rowReads), cleared(b.rowVisits)
}

func (b *batch) confirm() {
	b.host.readIndex.Confirm(b.unconfirmed)
	b.unconfirmed = cleared(b.unconfirmed)
}

func (b *batch) countTraffic() {
	var reads, writes uint64
	for i := range b.visits {
		tally := &b.visits[i].traffic
		tally.close()
		reads, writes = reads+tally.reads+tally.audits, writes+tally.writes
	}
	b.host.counts.reads.Add(reads)
	b.host.counts.writes.Add(writes)
}
