package bench

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// counts is what happened in some stretch of a trial.
type counts struct {
	traffic             [groups]Traffic
	late                int64     // answers that showed a hold or a cart alive after its grace
	refusals            Histogram // attempts that were turned away, from their sending
	answers             Histogram // attempts that were answered, likewise
	lag                 Histogram // from when commands were due until their lane took them up
	unanswered, retries int64
	unsent              int64 // of the unanswered
	overdue             int64 // commands that were answered after the Plan's Patience
	unknown             int64 // attempts to write whose outcome was not learned
	timeouts            int64 // attempts that failed at the Deadline or later
	prompt              int64 // commands that were answered within the Deadline of being due
	backlog             int64 // at the stretch's end
}

func newCounts() *counts {
	return &counts{
		traffic:  [groups]Traffic{NewTraffic(), NewTraffic()},
		refusals: NewHistogram(), answers: NewHistogram(), lag: NewHistogram(),
	}
}

func (c *counts) add(o *counts) {
	for g := range groups {
		c.traffic[g].Add(&o.traffic[g])
	}
	c.late += o.late
	c.refusals.Merge(o.refusals.Histogram)
	c.answers.Merge(o.answers.Histogram)
	c.lag.Merge(o.lag.Histogram)
	c.unknown += o.unknown
	c.overdue += o.overdue
	c.timeouts += o.timeouts
	c.prompt += o.prompt
	c.unsent += o.unsent
	c.unanswered += o.unanswered
	c.retries += o.retries
	c.backlog += o.backlog
}

func (c *counts) reset() {
	for g := range groups {
		c.traffic[g].reset()
	}
	c.late, c.overdue = 0, 0
	c.refusals.Reset()
	c.answers.Reset()
	c.lag.Reset()
	c.unanswered, c.unsent, c.retries, c.timeouts, c.prompt, c.unknown = 0, 0, 0, 0, 0, 0
}

// allTraffic joins the groups.
func (c *counts) allTraffic() Traffic {
	all := NewTraffic()
	for g := range groups {
		all.Add(&c.traffic[g])
	}
	return all
}

func (c *counts) summary(second int) Second {
	all := c.allTraffic()
	s := Second{
		At: second, Carts: all.Carts, Reads: all.Histograms[reads].latency(), Writes: all.writes().latency(),
		Refusals: c.refusals.latency(), Answers: c.answers.latency(), Lag: c.lag.latency(), Unknown: c.unknown,
		Timeouts: c.timeouts, Prompt: c.prompt, Unanswered: c.unanswered, Unsent: c.unsent, Retries: c.retries,
		Backlog: c.backlog, Overdue: c.overdue, LateExpiries: c.late,
	}
	if s.OnSale = c.traffic[onSale].writes().latency(); s.OnSale.Count > 0 {
		s.NotOnSale = c.traffic[ordinary].writes().latency()
	}
	return s
}

// hopeless reports whether, with this share of a trial done, some p99 cannot recover.
func (c *counts) hopeless(done float64) bool {
	return slices.ContainsFunc(c.traffic[:], func(t Traffic) bool {
		return slices.ContainsFunc(t.Histograms[:], func(h Histogram) bool { return h.hopeless(done) })
	})
}

// tally is one lane's counts for the present second. A nil tally counts nothing.
type tally struct {
	*counts
	rec       *recorder
	lane      int
	second    int   // from the end of the warm-up
	saleStore int64 // noStore unless there is a sale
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
		} else if patience := t.rec.schedule.Patience; patience != 0 && took > patience {
			t.overdue++
		}
		t.trafficOf(o).Histograms[kindOf(o.command[0].Op)].Record(took)
	}
}

func (t *tally) trafficOf(o *op) *Traffic {
	if o.store == t.saleStore {
		return &t.traffic[onSale]
	}
	return &t.traffic[ordinary]
}

// reserved counts the answer to a cart's reserve.
func (t *tally) reserved(o *op, res *command.Result) {
	if !t.timed(o.due) {
		return
	}
	traffic := t.trafficOf(o)
	if o.cart.version == 1 {
		traffic.Carts++
		traffic.Lines += int64(len(o.linesBefore))
	}
	if res.Code == command.OK {
		traffic.Granted++
	}
}

func (t *tally) expiredLate(o *op) {
	if t.timed(o.due) {
		t.late++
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
	calmP99s []float64 // of each second of the warm-up
	interval *counts   // of the seconds that the Watcher has not been told of
	untold   int       // how many those are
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
	return &tally{counts: newCounts(), rec: r, lane: lane, saleStore: noStore, second: r.schedule.second(r.schedule.start)}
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
	if second < 0 {
		r.calmP99s = append(r.calmP99s, s.Reads.worst(s.Writes).P99)
	} else {
		r.total.add(c)
		r.timeline = append(r.timeline, s)
		done := float64(second+1) / r.schedule.Duration.Seconds()
		if r.schedule.GiveUp && done < 1 && r.total.hopeless(done) {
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
		Second: r.interval.summary(second + 1 - r.untold), Seconds: r.untold,
		Rate: r.schedule.commandRate, Share: r.share, Cost: r.meter.recent(),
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
	t, total := r.cfg.newTrial(s.Plan, r.share), r.total
	t.Began, t.ElapsedSeconds, t.Overrun = epoch.Add(s.begin).UTC(), max(0, elapsed.Seconds()), s.overrun.Load()
	t.Unanswered, t.Unsent, t.Retries, t.Timeouts = total.unanswered, total.unsent, total.retries, total.timeouts
	t.Timeline, t.Lag, t.LateHolds, t.RefusalHistogram = r.timeline, total.lag.latency(), total.late, total.refusals
	t.CalmP99 = median(r.calmP99s)
	t.Traffic.Add(&total.traffic[ordinary])
	cmp.Or(t.Sale, &t.Traffic).Add(&total.traffic[onSale]) // a Surge's sale is told apart only in the timeline
	return t
}
