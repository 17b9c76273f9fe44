package host

import (
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// auditPatience is how long the other replicas have after the leader has its own checksum.
const auditPatience = 10 * time.Second

// Verdict is the outcome of Verify.
type Verdict struct {
	Range *keyspace.Descriptor // at Index
	Index uint64
	Sums  map[keyspace.NodeID]uint64 // lacks the members that did not answer
}

type audit struct {
	Verdict
	done func(Verdict, error)
}

// Verify has every replica of a range led here checksum its state at one log
// index. A replica that differs from a majority is set aside and then rebuilt.
// Unless an operator awaits the verdict, the replicas give way to all other work.
func (h *Host) Verify(id keyspace.RangeID, awaited bool, done func(Verdict, error)) {
	g := h.group(id)
	fail := h.outside(func(err error) { done(Verdict{}, err) })
	within(g, fail, func(r *replica.Replica) {
		a := &audit{Verdict: Verdict{Sums: map[keyspace.NodeID]uint64{}}, done: done}
		a.Index = r.ProposeAdmin(entry.AdminCommand{Kind: entry.Checksum, Asker: g.self, Awaited: awaited}, func(err error) {
			if err != nil && (a.Index == 0 || g.audits[a.Index] == a) {
				delete(g.audits, a.Index)
				fail(err)
			}
		})
		if a.Index != 0 {
			if g.audits == nil {
				g.audits = map[uint64]*audit{}
			}
			g.audits[a.Index] = a
		}
	})
}

// checksum hashes a view away from the apply worker, and tells the replica that asked.
func (g *group) checksum(view *statedb.View, asker keyspace.ReplicaID, awaited bool) {
	h, meta := g.host, &view.Meta
	pool, giveWay := h.background, h.cfg.Runtime.Yield
	if awaited { // on a busy node, a routine checksum keeps its worker for many seconds
		pool, giveWay = h.verifiers, sched.YieldSparingly(h.cfg.Runtime)
	}
	pool.Submit(sched.Func(func() {
		sum, err := view.Checksum(giveWay)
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
			if a := g.audits[index]; a != nil {
				a.Range = meta.Range
				g.collect(index, h.self.Node, sum)
			}
		})
		h.wheel.At(h.cfg.Runtime.Now()+auditPatience, sched.Func(func() { g.post(func() { g.conclude(index) }) }))
	}))
}

func (g *group) collect(index uint64, node keyspace.NodeID, sum uint64) {
	if a := g.audits[index]; a != nil {
		if a.Sums[node] = sum; a.Range != nil && len(a.Sums) == len(a.Range.Members) {
			g.conclude(index)
		}
	}
}

func (g *group) conclude(index uint64) {
	a := g.audits[index]
	if a == nil || a.Range == nil {
		return
	}
	delete(g.audits, index)
	votes := map[uint64]int{}
	for _, m := range a.Range.Members {
		if sum, ok := a.Sums[m.Node]; ok && !m.Learner {
			votes[sum]++
		}
	}
	agreed := false
	for _, n := range votes {
		agreed = agreed || n >= a.Range.Majority()
	}
	for _, m := range a.Range.Members {
		if sum, ok := a.Sums[m.Node]; ok && votes[sum] < a.Range.Majority() && (agreed || len(votes) > 1) {
			g.accuse(m, a, agreed)
		}
	}
	g.host.outside(func(error) { a.done(a.Verdict, nil) })(nil)
}

// accuse reports a replica that differs from the others. If a majority agree, it is the one in the wrong.
func (g *group) accuse(m keyspace.Member, a *audit, outvoted bool) {
	h := g.host
	h.cfg.Observer.Event(observe.ChecksumMismatch, g.id)
	h.cfg.Logger.Error("replicas of a range differ", "range", a.Range, "index", a.Index, "node", m.Node, "checksums", a.Sums)
	if outvoted && m.Replica == g.self {
		g.quarantine()
	} else if outvoted {
		g.Send(replica.Message{Kind: replica.Diverged, Range: g.id, From: g.self, To: m.Replica, Node: m.Node})
	}
}

// quarantine stops a replica whose state is wrong, keeps a copy for study, and
// erases it. Its leader then finds it Lost, and has it rebuilt under a new id.
func (g *group) quarantine() {
	if !g.stop((*replica.Replica).Stop) {
		return
	}
	h := g.host
	h.cfg.Observer.Event(observe.ChecksumMismatch, g.id)
	g.applier.view(func(view *statedb.View) {
		if view == nil {
			return
		}
		defer view.Close()
		path, err := h.cfg.Store.KeepAside(fmt.Sprintf("r%d-replica%d-at%d.state", g.id, g.self, view.Meta.Applied.Index), view.Dump)
		h.cfg.Logger.Error("this replica differs from its majority; it has stopped, and will be rebuilt", "range", g.id, "kept", path, "error", err)
	})
	g.erase(true)
}
