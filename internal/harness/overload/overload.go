// Package overload makes a reactor seem overloaded, for the tests of its protocols.
package overload

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/admission"
	"github.com/larchkv/larch/internal/server/reactor"
)

// Impose has a Reactor refuse reads and other ordinary commands from now on, and admit endings.
func Impose(r *reactor.Reactor) {
	const underWay = 512       // twice what an overloaded node that has served nothing allows
	clock := world.New(1, nil) // which then stands still, and so does the Controller's verdict
	rt := clock.Spawn(0)
	c := admission.New(admission.Config{Runtime: rt, Main: rt.Pool("main", 1)})
	c.WatchFront(func() time.Duration { return time.Minute })
	for refused := false; !refused; clock.Run(time.Millisecond) {
		quota := c.Open(admission.Routing, underWay)
		refused = !quota.Take(admission.Arrival{Rank: command.Ordinary})
		quota.Close()
	}
	c.Open(admission.Routing, underWay) // takes the sample that is due, if any
	r.SetDoor(reactor.Door{Admission: c, UnderWay: func() int64 { return underWay }, Count: func(int) {}})
}
