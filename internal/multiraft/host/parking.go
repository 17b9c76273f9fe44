package host

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// maxParking is how long calls wait for a frozen range. Only a merge that has met a fault takes so long.
const maxParking = 750 * time.Millisecond

// parking has the calls that have come to a frozen range. They go on at the moment at which it merges or thaws, so a
// merge costs them no retry. They stay charged to the group, so admission bounds them.
type parking struct {
	calls []*command.Call // guarded by the group's mu
	// keyless says that another group has taken this one's keys. It is set with the registry locked.
	keyless atomic.Bool
	overdue atomic.Bool // see Status.StaysFrozen
}

// park takes a call that has been charged to the group, if the range is frozen.
func (g *group) park(c *command.Call) bool {
	if !g.desc.Load().IsFrozen() {
		return false
	}
	g.mu.Lock()
	g.parking.calls = append(g.parking.calls, c)
	isFirst := len(g.parking.calls) == 1
	g.mu.Unlock()
	if isFirst {
		g.post(g.unpark) // the freeze may have ended since we looked
		g.host.cfg.Runtime.After(maxParking, func() { g.Refuse(g.takeParked(), command.Unavailable) })
	}
	return true
}

// unpark submits the parked calls afresh, unless their keys are still frozen.
func (g *group) unpark() {
	if g.desc.Load().IsFrozen() && !g.parking.keyless.Load() {
		return
	}
	if calls := g.takeParked(); len(calls) > 0 {
		g.Reroute(calls)
	}
}

func (g *group) takeParked() (calls []*command.Call) {
	g.mu.Lock()
	defer g.mu.Unlock()
	calls, g.parking.calls = g.parking.calls, nil
	return calls
}
