package pace

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/clustertime"
	"github.com/larchkv/larch/internal/base/sched"
)

// linkRungs are the beats of a node's links, as multiples of the first. journal/links-on-the-beat.md has the
// measurements.
var linkRungs = [...]struct {
	times time.Duration
	limits
}{
	{0, limits{0, 0.72}},
	{1, limits{0.5, 0.8}},
	{2, limits{0.7, 0.86}},
	{4, limits{0.76, 1}},
}

const (
	// longestBeat bounds them. Beyond it, most of the packets that are left are the clients'.
	longestBeat = 2 * LongestPeriod
	// A write takes at least beatsPerRound to be replicated, so rounds that are shorter would only cost packets.
	beatsPerRound = 2
)

// LinksConfig is what Links need. Neither function may block.
type LinksConfig struct {
	Runtime sched.Runtime
	Clock   *clustertime.Clock
	// CPUShare returns what share of the processors' time has been used since it was last called.
	CPUShare func() float64
	// Nearest returns the least round trip to any neighbour.
	Nearest func() time.Duration
}

// Links says when a node writes to other nodes. Any goroutine may use it.
//
// Each frame that comes from a peer causes several that go, so rounds alone leave a node's packets growing with its
// peers. A node that is short of processor time therefore gives its links a beat, and each writes once in that. A write
// crosses many links in turn, so the beat begins at about a round trip, and peers in one room get none.
// It does not go by the node's rounds, since one that leads nothing has no clients, and so no rounds.
type Links struct {
	cfg      LinksConfig
	ticker   Ticker
	reviewAt atomic.Int64

	mu     sync.Mutex // held for a review
	ladder ladder
	rung   int
	roseAt time.Duration
	// firstBeat is kept until the node has time to spare again, since a beat lengthens the round trips that it goes by.
	firstBeat time.Duration
}

// NewLinks returns Links that hold nothing back until the node is short of processor time.
func NewLinks(cfg LinksConfig) *Links {
	return &Links{cfg: cfg, ticker: Ticker{rt: cfg.Runtime, clock: cfg.Clock}}
}

// Beat is the time between two writes of a busy link, or zero.
func (l *Links) Beat() time.Duration { return l.ticker.Period() }

// Defer wakes a link that has got something to write, and that last wrote so long ago. One that has written nothing for
// a beat does not wait for the next, so a caller who awaits each answer is not slowed.
func (l *Links) Defer(link sched.Waker, idle time.Duration) {
	now, due := l.cfg.Runtime.Now(), l.reviewAt.Load()
	if int64(now) >= due && l.reviewAt.CompareAndSwap(due, int64(now+reviewPeriod)) {
		l.review(now)
	}
	if idle < l.Beat() {
		l.ticker.Next(link)
	} else {
		l.cfg.Runtime.Defer(link)
	}
}

func (l *Links) review(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rung == 0 {
		l.firstBeat = beatFor(l.cfg.Nearest())
	}
	if l.firstBeat == 0 {
		return
	}
	rung := l.ladder.next(l.cfg.CPUShare(), l.rung, linkRungs[l.rung].limits, now > l.roseAt+dwell)
	if rung > l.rung {
		l.roseAt = now
	}
	l.rung = rung
	l.ticker.period.Store(int64(min(linkRungs[rung].times*l.firstBeat, longestBeat)))
}

// beatFor returns the longest period of rounds that is at most one and a half round trips.
func beatFor(roundTrip time.Duration) (beat time.Duration) {
	for _, r := range rungs {
		if 2*r.period <= 3*roundTrip {
			beat = r.period
		}
	}
	return beat
}
