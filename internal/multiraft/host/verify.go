package host

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// verifyTimeout is how long a checksum's entry has to commit, and how long the other replicas have after the leader has its own checksum.
const verifyTimeout = 10 * time.Second

var errUncommitted = errors.New("the range takes no entries just now; see larch status")

// Verdict is the outcome of Verify.
type Verdict struct {
	Range *keyspace.Descriptor // at Index
	Index uint64
	Sums  map[keyspace.NodeID]uint64 // lacks the members that did not answer
	// Unbalanced says that a majority agree on rows which the log did not make; see statedb.Meta.RowSum.
	Unbalanced bool
}

type verification struct {
	Verdict
	done    func(Verdict, error)
	awaited bool

	// These are of the leader's own state, once it has its checksum.
	meta   *statedb.Meta
	totals apply.RowTotals
}

// Verify has every replica of a range led here checksum its state at one log
// index. A replica that differs from a majority is set aside and then rebuilt.
// Unless an operator awaits the verdict, the replicas yield to all other work.
func (h *Host) Verify(id keyspace.RangeID, awaited bool, done func(Verdict, error)) {
	g := h.ranges.group(id)
	fail := h.later(func(err error) { done(Verdict{}, err) })
	within(g, fail, func(r *replica.Replica) {
		v := &verification{Verdict: Verdict{Sums: map[keyspace.NodeID]uint64{}}, done: done, awaited: awaited}
		v.Index = r.ProposeAdmin(entry.AdminCommand{Kind: entry.Checksum, Asker: g.self, Awaited: awaited}, func(err error) {
			if err != nil && (v.Index == 0 || g.verifications[v.Index] == v) {
				delete(g.verifications, v.Index)
				fail(err)
			}
		})
		if v.Index == 0 {
			return
		}
		if g.verifications == nil {
			g.verifications = map[uint64]*verification{}
		}
		g.verifications[v.Index] = v
		h.wheel.At(h.cfg.Runtime.Now()+verifyTimeout, sched.Func(func() {
			g.do(func(r *replica.Replica) {
				if g.verifications[v.Index] == v && r.Status().Committed < v.Index {
					delete(g.verifications, v.Index)
					fail(errUncommitted)
				}
			})
		}))
	})
}

// checksum hashes a view away from the apply worker, and tells the replica that asked.
func (g *group) checksum(view *statedb.View, asker keyspace.ReplicaID, awaited bool) {
	h, meta := g.host, &view.Meta
	pool, yield := h.pools.background, h.cfg.Runtime.Yield
	if awaited { // on a busy node, a routine checksum keeps its worker for many seconds
		pool, yield = h.pools.verify, sched.YieldSparingly(h.cfg.Runtime)
	}
	pool.Submit(sched.Func(func() {
		var totals apply.RowTotals
		if asker == g.self {
			view.OnRow = func(key, value []byte) { totals.Add(key, value) }
		}
		sum, err := view.Checksum(yield)
		view.Close()
		if h.failed(err) {
			return
		}
		if asker != g.self {
			to, _ := meta.Range.Member(asker)
			h.send(&replica.Message{Kind: replica.Checksum, Range: g.id, From: g.self, To: asker, Node: to.Node, Number: sum, End: meta.Applied})
			return
		}
		index := meta.Applied.Index
		g.post(func() {
			if v := g.verifications[index]; v != nil {
				v.Range, v.meta, v.totals = meta.Range, meta, totals
				g.collect(index, h.self.Node, sum)
			}
		})
		h.wheel.At(h.cfg.Runtime.Now()+verifyTimeout, sched.Func(func() { g.post(func() { g.conclude(index) }) }))
	}))
}

func (g *group) collect(index uint64, node keyspace.NodeID, sum uint64) {
	if v := g.verifications[index]; v != nil {
		v.Sums[node] = sum
		if v.Range != nil && len(v.Sums) == len(v.Range.Members) {
			g.conclude(index)
		}
	}
}

func (g *group) conclude(index uint64) {
	v := g.verifications[index]
	if v == nil || v.Range == nil {
		return
	}
	delete(g.verifications, index)
	carried, agreed := map[uint64]bool{}, false // by each sum that a voter has
	for _, m := range v.Range.Members {
		if sum, ok := v.Sums[m.Node]; ok && !m.Learner {
			carried[sum] = v.quorumHas(sum)
			agreed = agreed || carried[sum]
		}
	}
	for _, m := range v.Range.Members {
		if sum, ok := v.Sums[m.Node]; ok && !carried[sum] && (agreed || len(carried) > 1) {
			g.reportMismatch(m, v, agreed)
		}
	}
	if carried[v.Sums[g.host.self.Node]] && !v.Range.IsDirectory() {
		g.auditRows(v)
	}
	g.host.later(func(error) { v.done(v.Verdict, nil) })(nil)
}

// abandonVerifications ends those of a group that will be given no more messages, and so no more checksums.
func (g *group) abandonVerifications() {
	for _, index := range slices.Sorted(maps.Keys(g.verifications)) {
		v := g.verifications[index]
		g.host.later(func(err error) { v.done(Verdict{}, err) })(ErrNoReplica)
	}
	clear(g.verifications)
}

func (v *verification) quorumHas(sum uint64) bool {
	return v.Range.HasQuorum(func(m keyspace.Member) bool {
		given, answered := v.Sums[m.Node]
		return answered && given == sum
	})
}

// auditRows checks the rows on which a majority agree against their RowSum. No replica could repair a difference.
// So every routine comparison reports it again, until an operator has been told, and the sum then begins afresh.
func (g *group) auditRows(v *verification) {
	h := g.host
	if v.Unbalanced = v.totals.Contradict(v.meta); v.Unbalanced {
		h.cfg.Observer.Event(observe.ChecksumMismatch, g.id)
		h.cfg.Logger.Error("a range's rows are not what its log made; run larch verify", "range", v.Range, "index", v.Index)
	}
	// The rebalancer measures a range whose size is estimated, which finds the offset too.
	lacksOffset := !v.meta.RowOffsetKnown && !v.meta.Estimated
	if g.replica != nil && (lacksOffset || v.Unbalanced && v.awaited) {
		g.replica.ProposeAdmin(v.totals.Correction(v.meta), func(error) {})
	}
}

// reportMismatch reports a replica that differs from the others. If a majority agree, it is the one in the wrong.
func (g *group) reportMismatch(m keyspace.Member, v *verification, outvoted bool) {
	h := g.host
	h.cfg.Observer.Event(observe.ChecksumMismatch, g.id)
	h.cfg.Logger.Error("replicas of a range differ", "range", v.Range, "index", v.Index, "node", m.Node, "checksums", v.Sums)
	if outvoted && m.Replica == g.self {
		g.quarantine()
	} else if outvoted {
		g.Send(replica.Message{Kind: replica.Diverged, Range: g.id, From: g.self, To: m.Replica, Node: m.Node})
	}
}

// quarantine stops a replica whose state is wrong, and dismisses it with a copy for study.
// Its leader then finds it Lost, and has it rebuilt under a new id.
func (g *group) quarantine() {
	if g.phase != running {
		return
	}
	g.stop((*replica.Replica).Stop)
	h := g.host
	h.cfg.Observer.Event(observe.ChecksumMismatch, g.id)
	g.dismiss("this replica differs from its majority; it has stopped, and will be rebuilt")
}
