package admission

import (
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

// processors shows the queue for the processors, which an idle pool's worker would jump when it is woken.
type processors struct{ rt sched.Runtime }

func (p processors) Submit(t sched.Task) { p.rt.AfterPoll(t.Run) }

// probe is a task that does nothing but wait its turn.
type probe struct {
	rt   sched.Runtime
	pool sched.Pool

	queued bool
	sent   time.Duration
	last   time.Duration // the wait of the one before
	ran    atomic.Int64  // when, or zero if it has yet to
}

// Run implements sched.Task.
func (p *probe) Run() { p.ran.Store(max(1, int64(p.rt.Now()))) }

// wait returns the pool's delay as far as it is known, and keeps one probe in its queue.
func (p *probe) wait(now time.Duration) time.Duration {
	ran := time.Duration(p.ran.Swap(0))
	if p.queued && ran == 0 {
		return max(p.last, now-p.sent)
	}
	p.last = 0
	if p.queued && now < ran+linger {
		p.last = ran - p.sent
	}
	p.queued, p.sent = true, now
	p.pool.Submit(p)
	return p.last
}

// probes are those of some pools that one call may have to pass through.
type probes []*probe

func (all probes) wait(now time.Duration) (sum time.Duration) {
	for _, p := range all {
		sum += p.wait(now)
	}
	return sum
}
