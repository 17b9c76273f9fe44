package cluster

import (
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/server/core"
)

// BuildRefused is counted beside a node's own events, when its process ends because of its build.
const BuildRefused observe.Event = "build-refused"

// Finalize is larch upgrade finalize, given to one node. done is not called if that node is down, or dies.
func (c *Cluster) Finalize(via *Machine, to formats.Build, done func(error)) {
	c.mayBeFinalized = true
	via.Do(func(m *core.Member) { m.Upgrader.Finalize(to.Newest(), done) })
}

// RunningBuild returns that of the machine's process, which must be a member. Build takes effect only at a start.
func (m *Machine) RunningBuild() formats.Build { return m.instance.node.Build() }

// FolderFormat returns the version of the folder's label. The machine's process must be a member.
func (m *Machine) FolderFormat() formats.Version { return m.instance.node.FolderFormat() }

// exitIfRefused ends the process if err refuses its build, and reports whether it does. It is not started again.
func (l *instance) exitIfRefused(err error) bool {
	if !errors.Is(err, formats.ErrWrongBuild) || !l.process.Alive() {
		return false
	}
	c, m := l.cluster, l.machine
	if _, talks := c.Founder.Agree(m.Build); talks && !c.mayBeFinalized {
		c.Failf("%v cannot go back to its old build, though no upgrade was finalized: %w", m, err)
	}
	c.Logf("%v exits: %v", m, err)
	m.Events[BuildRefused]++
	m.Refusal = err
	m.Kill()
	if c.OnRefusal != nil {
		c.After(c.Spread(10*time.Millisecond, 2*time.Second), func() { c.OnRefusal(m) })
	}
	return true
}

// auditFormats requires that nothing new is stored or sent until an operator has asked to finalize.
func (a *audit) auditFormats(m *Machine) {
	if a.c.mayBeFinalized || m.Member() == nil || m.RunningBuild() == a.c.Founder {
		return
	}
	founded := a.c.Founder.Newest()
	if m.FolderFormat() > founded || m.Member().Upgrader.Active() > founded {
		a.c.Failf("%v has gone on to the next format, though no upgrade was finalized", m)
	}
	for _, s := range m.Replicas() {
		if s.Format > founded {
			a.c.Failf("%v has switched r%d, though no upgrade was finalized", m, s.Range.ID)
		}
	}
	for _, other := range a.c.Machines {
		if other.Member() != nil && other.Member().Liveness.All()[m.ID].Rehearsed {
			a.c.Failf("%v sends heartbeats of the next format, though no upgrade was finalized", m)
		}
	}
}

// Unfinalized says which running node or replica has yet to switch to the NewBuild's version, or returns nil.
func (c *Cluster) Unfinalized() error {
	to := c.Config.NewBuild.Newest()
	for _, m := range c.Machines {
		switch member := m.Member(); {
		case m.Process() == nil:
		case member == nil || member.Upgrader.Active() < to:
			return fmt.Errorf("%v has not heard that format %v is active", m, to)
		case member.Host.ReplicasBefore(to) > 0:
			return fmt.Errorf("%v has replicas from before format %v", m, to)
		}
	}
	return nil
}
