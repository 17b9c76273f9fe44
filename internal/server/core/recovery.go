package core

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// This file is the node's side of larch recover, and of meeting another history. Package recovery explains the steps.
//
// A Core never turns a running Member into anything else. Each step that must stop or start the replicas is made
// durable in the label, and the caller then opens the folder anew: see Config.Reopen.

// ErrReopening is the answer of a node that is about to open its folder again.
var ErrReopening = errors.New("this node is restarting")

// frozen says why the folder's replicas may not run, if it is frozen.
func frozen(s *datadir.Store) error {
	switch f, is := s.Frozen(); {
	case !is:
		return nil
	case f.By != 0:
		return errors.New("this node is frozen, since larch recover has gone on without it; " +
			"its data is as it was, and may be the only copy of some writes. " +
			"To have it rejoin, stop it, move its data away and start it with --join. " +
			"If it is the other side that is not wanted, stop that and run larch recover --cancel here")
	}
	return errors.New("this node is frozen by a larch recover that has not finished, or a larch restore: " +
		"run that again, or larch recover --cancel")
}

// FrozenByOperator reports whether larch recover or larch restore has frozen the node, and not a later lineage.
func (c *Core) FrozenByOperator() bool {
	f, isFrozen := c.store.Frozen()
	return isFrozen && f.By == 0
}

// reopen has the caller stop the node and open its folder again. Until then the Core takes no further step.
func (c *Core) reopen(replace *directory.Welcome) {
	c.reopening.Store(true)
	c.cfg.Reopen(replace)
}

// Report describes the node to larch recover.
func (c *Core) Report() (*recovery.Report, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.mayRecover(); err != nil {
		return nil, err
	}
	self := c.store.Identity()
	r := &recovery.Report{
		Cluster: self.Cluster, Node: directory.Node{ID: self.Node, Addr: c.cfg.Addr, Zone: c.cfg.Zone, Store: self.Store},
		Provenance: c.store.Provenance(), LeftMachine: c.store.LeftMachine(), CameFrom: c.store.CameFrom(),
		Excuses: c.store.Excuses(),
	}
	r.Freeze, _ = c.store.Frozen()
	if m := c.Member(); m != nil {
		m.describe(r)
		r.TicketLasts = c.ticketLasts(m)
		return r, nil
	}
	r.Uptime = c.cfg.Runtime.Now() - c.openedAt
	return r, c.dormant.Describe(r)
}

func (c *Core) mayRecover() error {
	switch {
	case c.reopening.Load():
		return ErrReopening
	case c.store.Identity().Cluster == 0:
		return ErrNotMember
	}
	return nil
}

func (m *Member) describe(r *recovery.Report) {
	now := m.rt.Now()
	r.Running, r.Uptime, r.Past, r.Records = true, now-m.started, m.Directory.Past(), m.Directory.Membership()
	neighbours := m.Liveness.All()
	for _, id := range slices.Sorted(maps.Keys(neighbours)) {
		if n := neighbours[id]; n.Boot != 0 && n.Live {
			r.Heard = append(r.Heard, recovery.Hearing{Node: id})
		} else if n.Boot != 0 {
			r.Heard = append(r.Heard, recovery.Hearing{Node: id, Ago: max(now-n.Since, 1)})
		}
	}
	for _, s := range m.Host.Replicas() {
		byItself := s.Range.Voters() == 1
		unvouched := byItself && m.Directory.Isolated()
		cannotVote := len(s.Waiting) > 0 || unvouched || s.Dismissed
		h := recovery.Holding{Leading: s.Leading && m.Directory.Abreast(byItself), Waiting: cannotVote}
		h.Range, h.Latest, h.Replica, h.End = s.Range, s.Range, s.Replica, raftlog.EntryID{Index: s.Last, Term: s.LastTerm}
		h.Ticks = s.Ticks
		if h.Damaged = s.Damaged; s.Amnesiac {
			h.Recovery = raftlog.Amnesiac
		} else if s.Recovering || unvouched {
			h.Recovery = raftlog.Unverified
		}
		r.Holdings = append(r.Holdings, h)
		r.Occupied = r.Occupied || s.SplitBytes != 0 && !s.Range.IsDirectory()
	}
}

// Obey takes one step of larch recover.
func (c *Core) Obey(o recovery.Order) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.mayRecover()
	switch m := c.Member(); {
	case err != nil:
	case o.IsOfFormat11 && c.store.Format() >= formats.V12 && (o.Step == recovery.Freeze || o.Step == recovery.Prepare):
		err = errors.New("this larch command is older than the cluster's format: use that of the nodes' own release")
	case o.Step == recovery.Freeze:
		err = c.freeze(o)
	case o.Step == recovery.Excuse && m == nil:
		err = c.Absence()
	case o.Step == recovery.Excuse && c.ticketLasts(m) > 0:
		err = fmt.Errorf("this node takes no excuse for %v, until the mark that it lent has lapsed",
			c.ticketLasts(m).Round(time.Second))
	case o.Step == recovery.Excuse:
		return m.Host.Excuse(o.Excuses)
	case m != nil:
		err = errors.New("this node is not frozen")
	case o.Step == recovery.Prepare:
		if err := c.cfg.allow(o.Plan.Cluster); err != nil {
			return err
		}
		return c.dormant.Prepare(o.Plan)
	case o.Step == recovery.Fill:
		return c.dormant.Fill(o)
	case o.Step == recovery.Commit:
		err = c.dormant.Commit(o.Lineage)
	default:
		err = c.dormant.Thaw(o.Lineage)
	}
	if err == nil {
		c.reopen(nil)
	}
	return err
}

func (c *Core) freeze(o recovery.Order) error {
	if m := c.Member(); m != nil && len(o.Absent) > 0 {
		var now recovery.Report
		if m.describe(&now); now.SilenceOf(o.Absent) < o.Silence {
			return fmt.Errorf("this node has lately restarted, or heard one of %s", recovery.Names(o.Absent))
		}
	}
	return c.store.Freeze(o.Lineage, o.Outlived)
}

// giveUp freezes a node that has met a later lineage. It does not block. The member serves nothing meanwhile.
func (c *Core) giveUp(by keyspace.Lineage) {
	c.labeller.Submit(sched.Func(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.reopening.Load() {
			return
		}
		if err := c.store.Freeze(by, 0); err != nil {
			c.store.Fail(err)
			return
		}
		c.reopen(nil)
	}))
}

// Admit answers a node that asks to join: see directory.Directory.Admit.
//
// A node that has saved a plan answers those whom the plan leaves out as if it had been carried out, so that they
// freeze. The order to carry it out may be on its way, or be waiting for a stalled disk, and whatever they served would
// be lost.
func (c *Core) Admit(p directory.Profile, done func(directory.Welcome, error)) {
	if m := c.Member(); m != nil {
		m.Directory.Admit(p, done)
		return
	}
	self := c.store.Identity()
	plan, _ := c.dormant.Prepared() // if it cannot be read, there is nothing to tell
	if plan == nil || plan.Cluster != p.Cluster || plan.Includes(p.Node) {
		done(directory.Welcome{}, c.Absence())
		return
	}
	done(directory.Welcome{
		Cluster: plan.Cluster, Node: p.Node, Seed: self.Node, Addr: c.cfg.Addr,
		Past:    directory.Past{Lineage: plan.Lineage, History: c.store.History(), Met: c.store.Incarnations()},
		Refusal: "larch recover is going on without this node",
	}, nil)
}

// replacement says how to set aside a folder whose seed has answered with w, if it has.
func replacement(w *directory.Welcome) *datadir.Replacement {
	if w == nil {
		return nil
	}
	return &datadir.Replacement{
		Cause: errors.New(w.Refusal), After: w.Predecessor().Incarnation, Files: directory.FileNames(),
	}
}

// settle records, once it is so, that a folder which was copied or relocated has caught up with its cluster.
func (c *Core) settle(m *Member) {
	const period = 500 * time.Millisecond
	if c.store.Provenance() == datadir.Settled && !c.store.LeftMachine() && c.store.CameFrom() == "" {
		return
	}
	c.cfg.Runtime.After(period, func() {
		c.labeller.Submit(sched.Func(func() {
			recorded, _ := m.Directory.Fleet().Node(m.Node)
			behind := func(s host.Status) bool { return s.Recovering || s.Term == 0 }
			if recorded.Store == m.Store && !slices.ContainsFunc(m.Host.Replicas(), behind) {
				_ = c.store.Settle() // on a full disk it is tried again
			}
			c.settle(m)
		}))
	})
}

// Yield lets the clients' work go before that of a backup; see sched.Runtime.
func (c *Core) Yield() { c.cfg.Runtime.Yield() }
