// Package pace has a busy node and its clients work in rounds.
//
// A packet, a sync and a wake-up each cost as much as dozens of commands. So a node that is short of processor time
// sets a period, and tells it to its clients. They all write at the multiples of that period by cluster time.
// A little later the node begins a round: it takes up everything that has come.
// A round's commands then share their entries, packets and syncs, and wait for no other timer.
//
// Its links to distant nodes may get a beat too; see Links.
//
// While it has time to spare the period is zero, however many its clients are, and nothing waits at all.
package pace

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/sched"
)

const (
	// A period is zero, or the shortest doubled some times. So a client's ticks fall on those of every node that it
	// writes to. Only a node whose links have a beat goes beyond the longest.
	shortestPeriod, LongestPeriod = 1500 * time.Microsecond, 3 * time.Millisecond
	// lagShare of a period lies between the clients' writing and the node's round, for their packets to arrive in.
	lagShare = 3
	// reviewPeriod is the time over which a node measures its traffic, and for which a client goes by what it was told.
	reviewPeriod = 200 * time.Millisecond
)

// Ticker wakes those who wait for it, all together, once in each period. Any goroutine may use it.
type Ticker struct {
	rt     sched.Runtime
	clock  *clustertime.Clock
	lags   bool
	period atomic.Int64

	mu      sync.Mutex
	waiting []sched.Waker // if there are any, the timer is running
	spare   []sched.Waker
}

// Period is the time between two ticks, or zero.
func (b *Ticker) Period() time.Duration { return time.Duration(b.period.Load()) }

// Next wakes w at the next tick, which is now if the period is zero.
func (b *Ticker) Next(w sched.Waker) {
	period := b.Period()
	if period == 0 {
		w.Wake()
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting = append(b.waiting, w)
	if len(b.waiting) > 1 {
		return
	}
	since := b.clock.Now()
	if b.lags {
		since += period - period/lagShare
	}
	b.rt.After(period-since%period, b.tick)
}

func (b *Ticker) tick() {
	b.mu.Lock()
	waiting := b.waiting
	b.waiting, b.spare = b.spare, nil
	b.mu.Unlock()
	for _, w := range waiting {
		w.Wake()
	}
	clear(waiting)
	b.mu.Lock()
	b.spare = waiting[:0]
	b.mu.Unlock()
}

// Client is the Ticker of a process that writes to nodes.
type Client struct {
	Ticker
	heardAt atomic.Int64 // of the present period
}

// NewClient returns a Client that holds nothing back until it is told to.
func NewClient(rt sched.Runtime, clock *clustertime.Clock) *Client {
	return &Client{Ticker: Ticker{rt: rt, clock: clock}}
}

// Hear takes a node's period. The client keeps to the longest that it has heard of lately.
func (c *Client) Hear(period, now time.Duration) {
	if period >= c.Period() || now > time.Duration(c.heardAt.Load())+reviewPeriod {
		c.period.Store(int64(min(period, beatsPerRound*longestBeat)))
		c.heardAt.Store(int64(now))
	}
}

// Alarm is a sched.Waker for the goroutine that writes to a connection.
type Alarm chan struct{}

// NewAlarm returns an Alarm that has not rung.
func NewAlarm() Alarm { return make(Alarm, 1) }

// Wake rings the alarm, unless it is ringing.
func (a Alarm) Wake() {
	select {
	case a <- struct{}{}:
	default:
	}
}
