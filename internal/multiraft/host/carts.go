package host

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// CartDriver finishes the carts of the ranges that are led here. It is cartdriver.Driver, which documents the methods.
// Only a range's apply worker tells it of that range, so it hears of everything in the order in which it happened.
type CartDriver interface {
	Lead(keyspace.RangeID, carts.SurveyFunc)
	Resign(keyspace.RangeID)
	Update(keyspace.RangeID, []carts.Update, carts.Tally)
	Admit(*command.Command) (command.Status, command.Cause)
}

// cartDuty is what an applier has told the driver. It belongs to the apply worker.
type cartDuty struct {
	leading bool
	span    keyspace.Span
	format  formats.Version
}

// beginCartWork precedes the applying of a Work. The driver takes a range on with the entry that begins the leader's
// term, since all that earlier entries leave undone is then in the state.
func (a *applier) beginCartWork(w *replica.Work, entries []*pb.Entry) {
	switch {
	case !w.Leading:
		a.resignCarts()
	case !a.carts.leading && len(entries) > 0 && entries[len(entries)-1].GetTerm() == w.Term:
		a.leadCarts()
	}
}

// endCartWork follows it, and has the driver begin afresh if its appointments are no longer right.
func (a *applier) endCartWork() {
	if a.carts.leading && a.machine.ClockHasLeapt() {
		a.leadCarts()
	}
}

func (a *applier) leadCarts() {
	a.carts = cartDuty{leading: true, span: a.machine.Meta().Range.Span, format: a.machine.Meta().Format}
	a.machine.ReportCarts(true)
	a.group.host.cfg.Carts.Lead(a.group.id, a.surveyCarts)
	if a.machine.NeedsCount() {
		a.group.host.cartCounts.add(a.countCarts)
	}
}

// countCarts completes the machine's tally with processor time that nothing else wants. Only the gauges wait for that.
// Ranges take turns, since a count keeps the runs that it reads from being freed.
func (a *applier) countCarts(done func()) {
	h := a.group.host
	a.do(func() error {
		if a.machine == nil || !a.carts.leading || !a.machine.NeedsCount() {
			done()
			return nil
		}
		count := a.machine.BeginCount()
		h.pools.count.Submit(sched.Func(func() {
			defer done()
			if !h.failed(count.Run(h.cfg.Runtime.Yield)) {
				a.do(func() error { return a.endCount(count) })
			}
		}))
		return nil
	})
}

func (a *applier) endCount(count *apply.Count) error {
	if a.machine != nil {
		a.machine.EndCount(count)
		a.updateDriver()
	}
	return nil
}

func (a *applier) resignCarts() {
	if !a.carts.leading {
		return
	}
	if a.carts = (cartDuty{}); a.machine != nil {
		a.machine.ReportCarts(false)
	}
	a.group.host.cfg.Carts.Resign(a.group.id)
}

// deposed has the driver let go of the range, once the entries that were committed under this leader are applied.
func (a *applier) deposed() {
	a.do(func() error {
		a.resignCarts()
		return nil
	})
}

// waitsForCart reports whether a call that has been applied or read is the driver's to finish.
func (a *applier) waitsForCart(c *command.Call) bool {
	return c.Cause == command.Unsettled && c.Status != command.Overloaded && a.carts.leading
}

// updateDriver passes on what the machine has done to carts, with the calls that wait for them.
// After a split, the driver begins afresh with the keys that are left. So it does after a switch of formats, which may
// give records work to do.
func (a *applier) updateDriver() {
	g := a.group
	a.machine.CartUpdates(func(updates []carts.Update, tally carts.Tally) {
		g.host.cfg.Carts.Update(g.id, updates, tally)
	})
	if meta := a.machine.Meta(); a.carts.leading && (a.carts.span != meta.Range.Span || a.carts.format != meta.Format) {
		a.leadCarts()
	}
}

// refusesCart refuses a call that could give a cart more to do, if the driver cannot take it on.
func (h *Host) refusesCart(c *command.Call) bool {
	if first := &c.Commands[0]; first.Op.Cart() && first.Op.Writes() || first.Op == command.CartTend {
		if status, cause := h.cfg.Carts.Admit(first); status != command.Done {
			h.admission.Refuse(c, status, cause)
			return true
		}
	}
	return false
}

// refusesUntilMended refuses a call that must wait for the mend of a recovery.
func (h *Host) refusesUntilMended(c *command.Call) bool {
	if !h.isMending.Load() || !slices.ContainsFunc(c.Commands, func(q command.Command) bool { return q.Op.AwaitsMend() }) {
		return false
	}
	c.Reason = command.Mending.String()         // for the routers of earlier releases
	c.Fail(command.Overloaded, command.Mending) // not through admission, which would take it for a sign of load
	return true
}

// SetMending says whether the cluster has yet to mend its carts after a recovery. It must come before the first call.
func (h *Host) SetMending(isMending bool) { h.isMending.Store(isMending) }

// surveyCarts is a carts.SurveyFunc.
func (a *applier) surveyCarts(scope carts.Scope, done func(carts.Survey)) {
	h := a.group.host
	a.do(func() error {
		if a.machine == nil {
			return nil
		}
		surveyor, workers := a.machine.Surveyor(scope), h.pools.survey
		if scope.IsBacklog {
			workers = h.pools.backlog
		}
		workers.Submit(sched.Func(func() {
			yieldSparingly := sched.YieldSparingly(h.cfg.Runtime)
			survey, err := surveyor.Run(func() {
				// Most backlogs have only ended carts, and come just as the node has taken on another's callers.
				if scope.IsBacklog && !surveyor.HasFindings() {
					h.cfg.Runtime.Yield()
				} else {
					yieldSparingly()
				}
			})
			if !h.failed(err) {
				done(survey)
			}
		}))
		return nil
	})
}
