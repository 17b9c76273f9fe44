package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/server/core"
)

// An Operator runs larch recover, and is the recovery.Cluster that it runs on.
type Operator struct {
	recovery.Options
	// Reaches returns the machines whose answers get through, if they are running.
	Reaches func() []*Machine
	// Confirm, if set, decides on each proposal. Otherwise all are confirmed.
	Confirm func(*recovery.Proposal) bool
	// Interrupted, if set, is asked before an order goes to a machine. From its first yes on, the command does nothing
	// more.
	Interrupted func(recovery.Step, *Machine) bool

	cluster     *Cluster
	reporters   map[*recovery.Report]*Machine
	interrupted bool
}

const (
	// A node has so long to report, and to take a step.
	reportTimeout, orderTimeout = 1500 * time.Millisecond, 30 * time.Second
	callPoll                    = 5 * time.Millisecond
)

// ErrInterrupted ends a command that Operator.Interrupted has stopped.
var ErrInterrupted = errors.New("interrupted")

// Recover starts larch recover.
func (c *Cluster) Recover(o *Operator, done func(error)) {
	c.operate(o, func(run *recovery.Run) { done(run.Recover()) })
}

// CancelRecovery starts larch recover --cancel.
func (c *Cluster) CancelRecovery(o *Operator, done func(error)) {
	c.operate(o, func(run *recovery.Run) {
		_, err := run.Cancel()
		done(err)
	})
}

func (c *Cluster) operate(o *Operator, command func(*recovery.Run)) {
	o.cluster, o.reporters, o.interrupted = c, map[*recovery.Report]*Machine{}, false
	run := &recovery.Run{
		Cluster: o, Options: o.Options, Confirm: o.confirm,
		Say: func(text string) { c.Logf("larch recover: %s", text) },
	}
	c.Spawn(0).Pool("operator", 1).Submit(sched.Func(func() { command(run) }))
}

func (o *Operator) confirm(p *recovery.Proposal) bool {
	o.cluster.Logf("larch recover proposes to excuse %v, finish on %v, and give up %v", p.Excuses, p.Unfinished, p.GivenUp)
	return o.Confirm == nil || o.Confirm(p)
}

// Survey implements recovery.Cluster.
func (o *Operator) Survey() (s recovery.Survey, _ error) {
	machines := o.Reaches()
	reports := make([]*recovery.Report, len(machines))
	failures := o.call(machines, reportTimeout, func(i int, node *core.Core) (err error) {
		reports[i], err = node.Report()
		return err
	})
	for i, m := range machines {
		if errors.Is(failures[i], core.ErrReopening) {
			s.Unready = append(s.Unready, failures[i])
		} else if failures[i] == nil {
			report, err := recovery.DecodeReport(reports[i].Append(nil))
			if err != nil {
				o.cluster.Failf("the report of %v cannot be read: %w", m, err)
			}
			report.AnsweredAt, report.TicketLasts = m.Addr, reports[i].TicketLasts
			s.Reports, o.reporters[report] = append(s.Reports, report), m
		}
	}
	return s, nil
}

// Send implements recovery.Cluster.
func (o *Operator) Send(to []*recovery.Report, order func(*recovery.Report) recovery.Order) error {
	var machines []*Machine
	var orders []recovery.Order
	for _, report := range to {
		m := o.reporters[report]
		sent, err := recovery.DecodeOrder(order(report).Append(nil))
		if err != nil {
			o.cluster.Failf("an order to %v cannot be read: %w", m, err)
		}
		if o.interrupted = o.interrupted || o.Interrupted != nil && o.Interrupted(sent.Step, m); o.interrupted {
			break
		}
		o.cluster.Logf("larch recover has %v take step %d", m, sent.Step)
		m.orders = append(m.orders, sent)
		machines, orders = append(machines, m), append(orders, sent)
	}
	failures := o.call(machines, orderTimeout, func(i int, node *core.Core) error { return node.Obey(orders[i]) })
	if o.interrupted {
		return ErrInterrupted
	}
	return cmp.Or(failures...)
}

// call has each of some machines do something at once, and waits for their answers.
func (o *Operator) call(machines []*Machine, timeout time.Duration, do func(i int, node *core.Core) error) []error {
	failures, pending := make([]error, len(machines)), map[int]*instance{}
	for i, m := range machines {
		failures[i] = fmt.Errorf("%v does not answer", m)
		if l := m.instance; l != nil {
			pending[i] = l
			l.main.Submit(sched.Func(func() {
				if l.node == nil || !l.process.Alive() {
					return
				}
				if err := do(i, l.node); l.process.Alive() {
					failures[i] = err
				}
				delete(pending, i)
			}))
		}
	}
	for deadline := o.cluster.Now() + timeout; len(pending) > 0 && o.cluster.Now() < deadline; {
		o.cluster.Sleep(callPoll)
		maps.DeleteFunc(pending, func(_ int, l *instance) bool { return !l.process.Alive() })
	}
	return slices.Clone(failures)
}

// Sleep implements recovery.Cluster.
func (o *Operator) Sleep(d time.Duration) error {
	o.cluster.Sleep(d)
	return nil
}

// Now implements recovery.Cluster.
func (o *Operator) Now() time.Time {
	return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(o.cluster.Now())
}

// Random implements recovery.Cluster.
func (o *Operator) Random() uint64 { return o.cluster.Uint64() }

// Waiting says why the machine's process runs no member though its folder is a member's, as when it is frozen, or
// returns nil.
func (m *Machine) Waiting() error {
	if m.instance == nil || m.instance.node == nil {
		return nil
	}
	return m.instance.node.Waiting()
}

// Freeze has the machine's node take that step, as if a larch recover had been interrupted just afterwards.
func (m *Machine) Freeze() {
	if l := m.instance; l != nil && l.member != nil {
		l.main.Submit(sched.Func(func() { _ = l.node.Obey(recovery.Order{Step: recovery.Freeze}) })) // it may be restarting
	}
}

// HasExcused reports whether the machine has been told to excuse any member.
func (m *Machine) HasExcused() bool {
	return slices.ContainsFunc(m.orders, func(o recovery.Order) bool {
		return len(o.Excuses) > 0 || o.Plan != nil && len(o.Plan.Excuses) > 0
	})
}

// GivenUpBy reports whether the machine's node is of an earlier lineage and was no part of that one's plan.
func (m *Machine) GivenUpBy(lineage keyspace.Lineage) bool {
	planned := slices.ContainsFunc(m.orders, func(o recovery.Order) bool {
		return o.Plan != nil && o.Plan.Lineage == lineage
	})
	return m.lineage < lineage && !planned
}

// WasFrozenAfterPlan reports whether the machine was sent a lineage's plan, and later an order to freeze, which voids it.
func (m *Machine) WasFrozenAfterPlan(lineage keyspace.Lineage) bool {
	planned := slices.IndexFunc(m.orders, func(o recovery.Order) bool { return o.Plan != nil && o.Plan.Lineage == lineage })
	isFreeze := func(o recovery.Order) bool { return o.Step == recovery.Freeze }
	return planned >= 0 && slices.ContainsFunc(m.orders[planned:], isFreeze)
}

// Lineage returns that of the machine's folder, when it was last opened.
func (m *Machine) Lineage() keyspace.Lineage { return m.lineage }

// Newcomer reports whether the machine runs on a folder that has yet to join the cluster, and so has no writes.
func (m *Machine) Newcomer() bool { return !m.Joined && m.Member() == nil && m.Waiting() == nil }
