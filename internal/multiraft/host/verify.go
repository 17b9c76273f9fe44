package host

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/chores"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

const (
	// verifyTimeout is how long a checksum's entry has to commit. Once the leader has its own checksum, it is also how
	// long the others may go without saying that they are at work on theirs.
	verifyTimeout = 10 * time.Second
	// checksummingPeriod is how often they say so.
	checksummingPeriod = 2 * time.Second
)

var errUncommitted = errors.New("the range takes no entries just now; see larch status")

// Verdict is the outcome of Verify.
type Verdict struct {
	Range *keyspace.Descriptor // at Index
	Index uint64
	Sums  map[keyspace.NodeID]uint64 // lacks the members that did not answer
	// Unbalanced says that a majority agree on rows which the log did not make; see statedb.Meta.RowSum.
	Unbalanced bool
	// Unexplained says that they agree on rows which hold other units for carts than the range's records say.
	Unexplained bool
}

// verifier is a group's part in the comparisons of its range's checksums. The group's stepping guards it.
type verifier struct {
	group    *group
	underWay map[uint64]*verification // those that this replica has asked for, by the indexes of their entries
}

type verification struct {
	Verdict
	done    func(Verdict, error)
	awaited bool
	heardAt time.Duration // when the leader had its checksum, or a replica last said that it is at work on one

	// These are of the leader's own state, once it has its checksum.
	meta   *statedb.Meta
	totals apply.RowTotals
}

// Verify has every replica of a range led here checksum its state at one log
// index. A replica that differs from a majority is set aside and then rebuilt.
// The checksums are chores, which rank higher if an operator awaits the verdict.
func (h *Host) Verify(id keyspace.RangeID, awaited bool, done func(Verdict, error)) {
	h.verify(id, awaited, awaited, done)
}

// verify is Verify. Checksums that are urgent rank as if an operator awaited them.
func (h *Host) verify(id keyspace.RangeID, awaited, urgent bool, done func(Verdict, error)) {
	g := h.ranges.group(id)
	fail := h.later(func(err error) { done(Verdict{}, err) })
	within(g, fail, func(r *replica.Replica) {
		v := &verification{Verdict: Verdict{Sums: map[keyspace.NodeID]uint64{}}, done: done, awaited: awaited}
		v.Index = r.ProposeAdmin(entry.AdminCommand{Kind: entry.Checksum, Asker: g.self, Awaited: urgent}, func(err error) {
			if err != nil && (v.Index == 0 || g.verifier.underWay[v.Index] == v) {
				delete(g.verifier.underWay, v.Index)
				fail(err)
			}
		})
		if v.Index == 0 {
			return
		}
		if g.verifier.underWay == nil {
			g.verifier.underWay = map[uint64]*verification{}
		}
		g.verifier.underWay[v.Index] = v
		h.wheel.At(h.cfg.Runtime.Now()+verifyTimeout, sched.Func(func() {
			g.do(func(r *replica.Replica) {
				if g.verifier.underWay[v.Index] == v && r.Status().Committed < v.Index {
					delete(g.verifier.underWay, v.Index)
					fail(errUncommitted)
				}
			})
		}))
	})
}

// checksum hashes a view as a chore, and tells the replica that asked.
func (c *verifier) checksum(view *statedb.View, asker keyspace.ReplicaID, urgent bool) {
	g := c.group
	h, meta, kind := g.host, &view.Meta, chores.Routine
	if urgent {
		kind = chores.Verify
	}
	to, _ := meta.Range.Member(asker)
	report := replica.Message{Range: g.id, From: g.self, To: asker, Node: to.Node, End: meta.Applied}
	var totals apply.RowTotals
	var ended atomic.Bool
	if asker == g.self {
		view.OnPair = totals.AddPair
	} else if meta.Format >= formats.V11 {
		c.sayChecksumming(report, &ended)
	}
	summer := view.Checksummer()
	h.chores.Run(kind, func() (bytes int, last bool) {
		last, err := summer.Step()
		if !last && err == nil {
			return 0, false
		}
		ended.Store(true)
		view.Close()
		switch {
		case h.failed(err):
		case asker == g.self:
			g.post(func() { c.collectOwn(meta, totals, summer.Sum()) })
		default:
			report.Kind, report.Number = replica.Checksum, summer.Sum()
			h.send(&report)
		}
		return 0, true
	})
}

// sayChecksumming keeps the asker waiting until a checksum has ended. A busy node's may take minutes.
func (c *verifier) sayChecksumming(report replica.Message, ended *atomic.Bool) {
	g := c.group
	h := g.host
	h.wheel.At(h.cfg.Runtime.Now()+checksummingPeriod, sched.Func(func() {
		if !ended.Load() {
			report.Kind = replica.Checksumming
			h.send(new(report))
			c.sayChecksumming(report, ended)
		}
	}))
}

func (c *verifier) hearChecksumming(index uint64) {
	g := c.group
	if v := c.underWay[index]; v != nil {
		v.heardAt = g.host.cfg.Runtime.Now()
	}
}

func (c *verifier) collectOwn(meta *statedb.Meta, totals apply.RowTotals, sum uint64) {
	g := c.group
	if v := c.underWay[meta.Applied.Index]; v != nil {
		v.Range, v.meta, v.totals, v.heardAt = meta.Range, meta, totals, g.host.cfg.Runtime.Now()
		c.collect(v.Index, g.host.self.Node, sum)
		c.concludeOnceSilent(v)
	}
}

// concludeOnceSilent does without the checksums of replicas that have not been heard for verifyTimeout.
func (c *verifier) concludeOnceSilent(v *verification) {
	g := c.group
	h := g.host
	switch deadline := v.heardAt + verifyTimeout; {
	case c.underWay[v.Index] != v:
	case h.cfg.Runtime.Now() >= deadline:
		c.conclude(v.Index)
	default:
		h.wheel.At(deadline, sched.Func(func() { g.post(func() { c.concludeOnceSilent(v) }) }))
	}
}

func (c *verifier) collect(index uint64, node keyspace.NodeID, sum uint64) {
	if v := c.underWay[index]; v != nil {
		v.Sums[node] = sum
		if v.Range != nil && len(v.Sums) == len(v.Range.Members) {
			c.conclude(index)
		}
	}
}

func (c *verifier) conclude(index uint64) {
	g := c.group
	v := c.underWay[index]
	if v == nil || v.Range == nil {
		return
	}
	delete(c.underWay, index)
	carried, agreed := map[uint64]bool{}, false // by each sum that a voter has
	for _, m := range v.Range.Members {
		if sum, ok := v.Sums[m.Node]; ok && !m.Learner {
			carried[sum] = v.quorumHas(sum)
			agreed = agreed || carried[sum]
		}
	}
	for _, m := range v.Range.Members {
		if sum, ok := v.Sums[m.Node]; ok && !carried[sum] && (agreed || len(carried) > 1) {
			c.reportMismatch(m, v, agreed)
		}
	}
	if carried[v.Sums[g.host.self.Node]] && !v.Range.IsDirectory() {
		c.auditRows(v)
	}
	g.host.later(func(error) { v.done(v.Verdict, nil) })(nil)
}

// abandonAll ends those of a group that will be given no more messages, and so no more checksums.
func (c *verifier) abandonAll() {
	g := c.group
	for _, index := range slices.Sorted(maps.Keys(c.underWay)) {
		v := c.underWay[index]
		g.host.later(func(err error) { v.done(Verdict{}, err) })(ErrNoReplica)
	}
	clear(c.underWay)
}

func (v *verification) quorumHas(sum uint64) bool {
	return v.Range.HasQuorum(func(m keyspace.Member) bool {
		given, answered := v.Sums[m.Node]
		return answered && given == sum
	})
}

// auditRows checks the rows on which a majority agree against their RowSum. No replica could repair a difference.
// So every routine comparison reports it again, until an operator has been told, and the sum then begins afresh.
func (c *verifier) auditRows(v *verification) {
	g := c.group
	h := g.host
	v.Unexplained = v.totals.LackExplanation()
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
func (c *verifier) reportMismatch(m keyspace.Member, v *verification, outvoted bool) {
	g := c.group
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
