package host

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

// This file ranks the work of followers' appliers below that of leaders'.
//
// Nobody waits for a follower to apply. But it must not fall far behind, since callers do wait once it is elected.
// So followers take the processors that are idle while the node keeps up, and compete for them when it does not.
// Even then they keep out of the leaders' queue, where callers would wait behind them and be refused for that wait.

// farBehindBytes is the backlog of entries from which a node's followers compete.
const farBehindBytes = 4 << 20

// lowPrioritySlice is how long a follower that does not compete goes on before it yields again. After each yield it
// finds the processor's caches cold, and a stretch of a thinly loaded range's entries takes far less than this.
const lowPrioritySlice = 200 * time.Microsecond

// Each step of a caller's command waits for the turn of a follower that competes, so that is usualFollowerTurn at most.
// On a node that refuses commands, the followers would never catch up by such turns. Theirs then grow by a millisecond
// for each turnGrowthBytes of backlog, until they take enough of the processors from new commands.
const (
	usualFollowerTurn, longestFollowerTurn = 2 * time.Millisecond, 8 * time.Millisecond
	turnGrowthBytes                        = 1 << 20
)

func followerTurn(backlogBytes int64, isRefusing bool) time.Duration {
	if !isRefusing {
		return usualFollowerTurn
	}
	growth := time.Duration(max(backlogBytes-farBehindBytes, 0)) * time.Millisecond / turnGrowthBytes
	return min(usualFollowerTurn+growth, longestFollowerTurn)
}

// behindPool has the workers with which they do. Most nodes never need those, so they are started on first use.
type behindPool struct {
	once sync.Once
	pool sched.Pool
}

func (b *behindPool) get(h *Host) sched.Pool {
	b.once.Do(func() { b.pool = h.cfg.Runtime.Pool("apply-behind", max(1, h.cfg.Cores)) })
	return b.pool
}

func (h *Host) isFarBehind() bool { return h.memory.applyBacklog.Load() > farBehindBytes }

func (h *Host) followersLag() float64 { return float64(h.memory.applyBacklog.Load()) / farBehindBytes }

// lowPriority reports whether the replica is a follower, and has no callers left from a leadership of its own.
func (a *applier) lowPriority() bool { return a.group.follows() && a.group.share.Idle() }

func (a *applier) scheduleLowPriority() {
	h := a.group.host
	a.waitsLow.Store(true)
	if h.isFarBehind() {
		h.pools.applyBehind.get(h).Submit((*lowPriorityTurn)(a))
	} else {
		h.pools.applyLowPriority.Submit((*lowPriorityTurn)(a))
	}
	a.promote() // it may have been elected since its priority was judged
}

// lowPriorityTurn is an applier's place in the queue of either of those pools.
type lowPriorityTurn applier

// Run implements sched.Task. It does nothing if the applier has been promoted meanwhile.
func (t *lowPriorityTurn) Run() {
	if a := (*applier)(t); a.waitsLow.CompareAndSwap(true, false) {
		a.Run()
	}
}

// promote passes a replica that has been elected to the leaders' workers, if it is waiting for the followers'.
func (a *applier) promote() {
	if a.leads() && a.waitsLow.CompareAndSwap(true, false) {
		a.group.host.pools.apply.Submit(a)
	}
}

func (a *applier) leads() bool { return a.group.leaderNode() == a.group.host.self.Node }

// makeWay lets more urgent work run, between two stretches of entries. It returns how many writes the next may have.
// A replica that has returned may have seconds of work, in which its node must go on answering its peers.
func (a *applier) makeWay() (writes int) {
	h := a.group.host
	switch rt := h.cfg.Runtime; {
	case a.lowPriority() && !h.isFarBehind():
		if rt.Now() >= a.sliceEndsAt {
			rt.Yield()
			a.sliceEndsAt = rt.Now() + lowPrioritySlice
		}
		return lowPriorityWrites
	case !a.leads() && a.group.share.Idle():
		if a.yieldSparingly == nil {
			a.yieldSparingly = sched.YieldSparinglyWithin(rt, func() time.Duration {
				return followerTurn(h.memory.applyBacklog.Load(), h.admission.Refusing())
			})
		}
		a.yieldSparingly()
	}
	return lookaheadWrites
}
