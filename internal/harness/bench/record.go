package bench

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// counts is what happened in some stretch of a trial.
type counts struct {
	reads, writes       Histogram
	carts               Histogram // those of the writes that were granted a whole cart
	saleWrites          Histogram // during a sale, the writes to its store
	otherWrites         Histogram // and to the other stores
	refusals            Histogram // attempts that were turned away, from their sending
	answers             Histogram // attempts that were answered, likewise
	lag                 Histogram // from when commands were due until their lane took them up
	unanswered, retries int64
	unsent              int64 // of the unanswered
	unknown             int64 // attempts to write whose outcome was not learned
	timeouts            int64 // attempts that failed at the Deadline or later
	prompt              int64 // commands that were answered within the Deadline of being due
	backlog             int64 // at the stretch's end
}

func newCounts() *counts {
	return &counts{
		reads: NewHistogram(), writes: NewHistogram(), carts: NewHistogram(),
		saleWrites: NewHistogram(), otherWrites: NewHistogram(),
		refusals: NewHistogram(), answers: NewHistogram(), lag: NewHistogram(),
	}
}

func (c *counts) add(o *counts) {
	c.reads.Merge(o.reads.Histogram)
	c.writes.Merge(o.writes.Histogram)
	c.carts.Merge(o.carts.Histogram)
	c.saleWrites.Merge(o.saleWrites.Histogram)
	c.otherWrites.Merge(o.otherWrites.Histogram)
	c.refusals.Merge(o.refusals.Histogram)
	c.answers.Merge(o.answers.Histogram)
	c.lag.Merge(o.lag.Histogram)
	c.unknown += o.unknown
	c.timeouts += o.timeouts
	c.prompt += o.prompt
	c.unsent += o.unsent
	c.unanswered += o.unanswered
	c.retries += o.retries
	c.backlog += o.backlog
}

func (c *counts) reset() {
	c.reads.Reset()
	c.writes.Reset()
	c.carts.Reset()
	c.saleWrites.Reset()
	c.otherWrites.Reset()
	c.refusals.Reset()
	c.answers.Reset()
	c.lag.Reset()
	c.unanswered, c.unsent, c.retries, c.timeouts, c.prompt, c.unknown = 0, 0, 0, 0, 0, 0
}

func (c *counts) summary(second int) Second {
	return Second{
		At: second, Reads: c.reads.latency(), Writes: c.writes.latency(), Refusals: c.refusals.latency(),
		Answers: c.answers.latency(), Lag: c.lag.latency(), Unknown: c.unknown,
		OnSale: c.saleWrites.latency(), NotOnSale: c.otherWrites.latency(),
		Timeouts: c.timeouts, Prompt: c.prompt, Unanswered: c.unanswered, Unsent: c.unsent, Retries: c.retries, Backlog: c.backlog,
	}
}

// tally is one lane's counts for the present second. A nil tally counts nothing.
type tally struct {
	*counts
	rec    *recorder
	lane   int
	second int      // from the end of the warm-up
	onSale slotSpan // empty unless there is a sale
}

// timed leaves out the warm-up's commands once the warm-up is over.
func (t *tally) timed(due time.Duration) bool {
	return t != nil && (t.second < 0 || due >= t.rec.schedule.begin)
}

func (t *tally) shed(due time.Duration) {
	if t.timed(due) {
		t.unanswered++
		t.unsent++
	}
}

// tookUp counts commands that a lane has taken up together, all as late as the first.
func (t *tally) tookUp(commands int, firstDue, now time.Duration) {
	if commands > 0 && t.timed(firstDue) {
		t.lag.recordMany(now-firstDue, commands)
	}
}

func (t *tally) retried(o *op) {
	if t.timed(o.due) {
		t.retries++
	}
}

func (t *tally) failed(o *op) {
	if !t.timed(o.due) {
		return
	}
	if o.call.Status == command.Unknown {
		t.unknown++
	}
	if took := o.answered - o.attempted; took >= Deadline {
		t.timeouts++
	} else {
		t.refusals.Record(took)
	}
}

func (t *tally) finished(o *op) {
	switch took := o.answered - o.due; {
	case !t.timed(o.due):
	case o.call.Status != command.Done:
		t.unanswered++
	default:
		t.answers.Record(o.answered - o.attempted)
		if took <= Deadline {
			t.prompt++
		}
		if o.command[0].Op == command.CartReserve && o.call.Results[0].Code == command.OK {
			t.carts.Record(took)
		}
		if o.command[0].Op.Writes() {
			t.writes.Record(took)
			t.countSale(o.want.slot, took)
		} else {
			t.reads.Record(took)
		}
	}
}

// advance hands in every second that has ended.
func (t *tally) advance(now time.Duration, backlog int64) {
	for t.backlog = backlog; t.second < t.rec.schedule.second(now); {
		t.handIn(t.second + 1)
		t.backlog = backlog
	}
}

func (t *tally) close() { t.handIn(math.MaxInt) }

func (t *tally) handIn(next int) {
	t.rec.take(t, next)
	t.reset()
	t.second = next
}

func (s *schedule) second(now time.Duration) int { return int(math.Floor((now - s.begin).Seconds())) }

// recorder joins the lanes' tallies into a timeline and totals.
type recorder struct {
	schedule *schedule
	cfg      *Config
	meter    *metering
	share    float64 // of the rate, that the lanes offer
	// intervals is for the Watcher. It may write to a disk that the nodes keep busy, which no lane must wait for.
	intervals chan Interval

	mu       sync.Mutex
	reached  []int           // the second that each lane is in
	open     map[int]*counts // seconds that some lane has not left
	next     int             // the first of those
	total    *counts
	timeline []Second
	interval *counts // of the seconds that the Watcher has not been told of
	untold   int     // how many those are
}

// maxUntold is how many intervals the Watcher may fall behind before the lanes wait for it.
const maxUntold = 256

func newRecorder(s *schedule, cfg *Config, meter *metering) *recorder {
	first := s.second(s.start)
	return &recorder{
		schedule: s, cfg: cfg, interval: newCounts(), meter: meter, intervals: make(chan Interval, maxUntold),
		reached: slices.Repeat([]int{first}, cfg.Lanes), open: map[int]*counts{}, next: first, total: newCounts(),
	}
}

func (r *recorder) newTally(lane int) *tally {
	return &tally{counts: newCounts(), rec: r, lane: lane, second: r.schedule.second(r.schedule.start)}
}

func (r *recorder) take(t *tally, next int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open[t.second] == nil {
		r.open[t.second] = newCounts()
	}
	r.open[t.second].add(t.counts)
	r.reached[t.lane] = next
	for ; r.next < slices.Min(r.reached) && r.open[r.next] != nil; r.next++ {
		r.finish(r.next, r.open[r.next])
		delete(r.open, r.next)
	}
}

func (r *recorder) finish(second int, c *counts) {
	s := c.summary(second)
	s.MemoryBytes = r.meter.recent().PeakMemoryBytes
	if second >= 0 {
		r.total.add(c)
		r.timeline = append(r.timeline, s)
		if done := float64(second+1) / r.schedule.Duration.Seconds(); r.schedule.GiveUp && done < 1 &&
			(r.total.reads.hopeless(done) || r.total.writes.hopeless(done)) {
			r.schedule.hopeless.Store(true)
		}
	}
	if time.Duration(second)*time.Second < r.schedule.Duration || c.backlog > 0 {
		r.tell(second, c)
	}
}

// tell ends intervals so that none is partly warm-up.
func (r *recorder) tell(second int, c *counts) {
	r.interval.add(c)
	r.untold++
	if (second+1)%r.cfg.Interval != 0 {
		return
	}
	r.interval.backlog = c.backlog
	r.intervals <- Interval{
		Second: r.interval.summary(second + 1 - r.untold), Seconds: r.untold, Rate: r.schedule.Rate, Share: r.share, Cost: r.meter.recent(),
	}
	r.interval.reset()
	r.untold = 0
}

// trial returns the record so far, not yet judged. The lanes must have ended.
func (r *recorder) trial() Trial {
	s := r.schedule
	elapsed := clock() - s.begin
	if !s.cutShort() {
		elapsed = max(elapsed, s.Duration)
	}
	return Trial{
		Rate: s.Rate, Share: r.share, Began: epoch.Add(s.begin).UTC(), Seconds: s.Duration.Seconds(),
		ElapsedSeconds: max(0, elapsed.Seconds()), Overrun: s.overrun.Load(), Carts: r.total.carts.latency(),
		Unanswered: r.total.unanswered, Unsent: r.total.unsent, Retries: r.total.retries, Timeouts: r.total.timeouts, Timeline: r.timeline,
		Lag:           r.total.lag.latency(),
		ReadHistogram: r.total.reads, WriteHistogram: r.total.writes, RefusalHistogram: r.total.refusals,
	}
}
