package node

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/gate"
	"github.com/larchkv/larch/internal/server/core"
)

// gates stamp what comes from Redis clients and gRPC calls, which bring no stamp of their own.
type gates struct {
	listeners []*gate.Listener
	following atomic.Bool // the node is not ready until then
}

// wrap gives a listener's connections gates.
func (g *gates) wrap(inner net.Listener) net.Listener {
	l := gate.Listen(inner)
	g.listeners = append(g.listeners, l)
	return l
}

// setFloor takes a tick that the data folder had before the node began to listen.
func (g *gates) setFloor(tick ticks.Tick) {
	for _, l := range g.listeners {
		l.SetFloor(tick)
	}
}

// follow has the gates rise with a member's ticks, from its first news on.
// The ticks that a node has missed while it was down are no delay of any connection.
func (g *gates) follow(rt sched.Runtime, m *core.Member) {
	const poll = 10 * time.Millisecond
	if !m.HasNews() {
		rt.After(poll, func() { g.follow(rt, m) })
		return
	}
	for _, l := range g.listeners {
		l.Follow(m.Ticks)
	}
	g.following.Store(true)
}
