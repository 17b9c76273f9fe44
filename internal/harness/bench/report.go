package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// What a rate must meet to hold.
const (
	MaxP99Millis  = 20
	maxUnanswered = 0.001
)

// Report is the outcome of a benchmark, on one machine or merged from several.
type Report struct {
	Catalogue   Catalogue `json:"catalogue"`
	Profile     Profile   `json:"profile"`
	Shards      []int     `json:"shards"` // those that this report covers
	OfShards    int       `json:"of_shards"`
	LoadSeconds float64   `json:"load_seconds"`
	Ledger      Ledger    `json:"ledger"`
	Shop        *Shop     `json:"shop,omitempty"`
	// Best is the fastest of the longest trials to have held, without its timeline.
	Best   *Trial  `json:"best"`
	Trials []Trial `json:"trials"`
}

// Shop is the setting of a Larchmont benchmark. What the nodes say of themselves is in each trial's Cost.
type Shop struct {
	TimeScale       float64 `json:"time_scale"`
	IDWindowSeconds float64 `json:"id_window_seconds"`
	Fill            Fill    `json:"fill"`
	ExtraHolds      int64   `json:"extra_holds"`
	NoExtend        bool    `json:"no_extend"`
	Carts           bool    `json:"carts"`
	CartLines       int     `json:"cart_lines,omitempty"` // zero for one to six
	CartStores      int     `json:"cart_stores"`
	SaleBeside      float64 `json:"sale_beside,omitempty"`
	BareCarts       bool    `json:"bare_carts,omitempty"` // see Bench.MakeIDs

	Setting
}

// Setting is what only the generator's caller can tell; see Bench.Describe.
type Setting struct {
	Clients         int     `json:"clients,omitempty"`
	Via             string  `json:"via,omitempty"`
	BoundToStores   bool    `json:"bound_to_stores,omitempty"`
	TLS             bool    `json:"tls,omitempty"`
	Nodes           int     `json:"nodes,omitempty"`
	RangesPerNode   int     `json:"ranges_per_node,omitempty"` // before any traffic; each trial's Cost has those at its end
	RowsPerNode     int64   `json:"rows_per_node,omitempty"`
	RoundTripMillis float64 `json:"round_trip_ms,omitempty"` // from the generator to the nodes, before any traffic
	SyncMillis      float64 `json:"bare_sync_ms,omitempty"`  // on the nodes' disk, if that is this machine's; see BareSync
	Note            string  `json:"note,omitempty"`
}

// Ledger is what checking found, over loading, all trials and the audit.
type Ledger struct {
	Checked     int64    `json:"answers_checked"`
	Wrong       int64    `json:"wrong"`
	Examples    []string `json:"examples,omitempty"`
	Audited     bool     `json:"audited"`
	KeysAudited int64    `json:"keys_audited"`
	// Unsettled counts writes whose fate was never learned. The checks allow them either.
	Unsettled    int64  `json:"unsettled"`
	FirstGivenUp string `json:"first_given_up,omitempty"` // in some lane
	// Learned means that the counts were not known at the start, so the first answers about a key had to be believed.
	Learned bool `json:"counts_learned"`

	Added    int64 `json:"units_added"`
	Sold     int64 `json:"units_sold"`
	Carts    int64 `json:"carts"`
	Reserves int64 `json:"reserves"`
	Refused  int64 `json:"reserves_refused"`
	Adds     int64 `json:"adds"`
	Extends  int64 `json:"extends"`
	Commits  int64 `json:"commits"`
	Releases int64 `json:"releases"`
	Repeats  int64 `json:"repeats"`
	Expired  int64 `json:"holds_expired"`
	// ExpiredLate counts the answers that showed a hold still alive 2 s after their ttl, which a fault may excuse.
	ExpiredLate int64 `json:"holds_expired_late"`
	// Holds that were left to expire, and were read just before their ttl ended or committed 2 s after.
	ProbedBefore int64 `json:"holds_probed_before_expiry"`
	ProbedAfter  int64 `json:"holds_probed_after_expiry"`

	FilledIDs int64 `json:"ids_filled"`
	// FillRefusals counts the attempts to reserve, before trials, that the store would not take on.
	FillRefusals int64 `json:"fill_refusals"`
}

func (g *Ledger) add(o Ledger) {
	g.Checked += o.Checked
	g.Wrong += o.Wrong
	g.Examples = slices.Concat(g.Examples, o.Examples)
	g.KeysAudited += o.KeysAudited
	g.Unsettled += o.Unsettled
	g.Added += o.Added
	g.Sold += o.Sold
	g.Carts += o.Carts
	g.Reserves += o.Reserves
	g.Refused += o.Refused
	g.Repeats += o.Repeats
	g.Expired += o.Expired
	g.ExpiredLate += o.ExpiredLate
	g.Adds += o.Adds
	g.Extends += o.Extends
	g.Commits += o.Commits
	g.Releases += o.Releases
	g.ProbedBefore += o.ProbedBefore
	g.ProbedAfter += o.ProbedAfter
	g.FilledIDs += o.FilledIDs
	g.FillRefusals += o.FillRefusals
	g.FirstGivenUp = cmp.Or(g.FirstGivenUp, o.FirstGivenUp)
	g.Learned = g.Learned || o.Learned
}

// Err is nil if no answer was wrong.
func (g Ledger) Err() error {
	if g.Wrong == 0 {
		return nil
	}
	return fmt.Errorf("%d wrong answers, the first being: %s", g.Wrong, g.Examples[0])
}

// Unit is what a rate counts, each second.
type Unit string

// Larchmont's carts are counted as such, and all other traffic in commands.
const (
	Carts    Unit = "carts"
	Commands Unit = "commands"
)

// NewTrial returns the record of a trial at so many commands a second, in which nothing has been answered.
func NewTrial(rate float64, length time.Duration) Trial {
	return Trial{
		Rate: rate, Unit: Commands, CommandRate: rate, Share: 1, Seconds: length.Seconds(),
		Traffic: NewTraffic(), RefusalHistogram: NewHistogram(),
	}
}

// Trial is the outcome of traffic at one rate. It leaves out the warm-up, except for wrong answers.
type Trial struct {
	Rate           float64   `json:"rate"` // offered by all shards together
	Unit           Unit      `json:"unit"`
	CommandRate    float64   `json:"command_rate"` // the commands a second that go with Rate
	Share          float64   `json:"share"`        // of that, by the shards covered here
	Began          time.Time `json:"began"`
	Seconds        float64   `json:"seconds"`            // planned
	ElapsedSeconds float64   `json:"elapsed_seconds"`    // until the last answer
	Overrun        bool      `json:"overrun"`            // it was ended early for its backlog
	Apart          bool      `json:"apart"`              // its shards did not begin together
	Unfilled       string    `json:"unfilled,omitempty"` // why it could not be given its holds, and so never began

	Held     bool    `json:"held"`
	Why      string  `json:"why_not,omitempty"`
	Achieved float64 `json:"achieved"` // answers a second
	Reads    Latency `json:"reads"`
	Writes   Latency `json:"writes"`
	// Traffic has the figures that are judged. While a store is on sale for the whole trial, its own are in Sale.
	Traffic Traffic  `json:"traffic"`
	Sale    *Traffic `json:"sale,omitempty"`
	// Lag is how long commands were due before the generator took them up. It is part of their latency, and no
	// store can cause it. If it is well above the generator's tick, the generator has stalled or is short of cores.
	Lag Latency `json:"generator_lag"`
	// Unanswered counts commands that never got a definite answer, or were never sent.
	Unanswered int64 `json:"unanswered"`
	Unsent     int64 `json:"unsent"` // of those, the ones for which the shop had no caller free in time
	Retries    int64 `json:"retries"`
	Wrong      int64 `json:"wrong"`
	// Goodput is the answers a second while traffic was offered, and Prompt those within the Deadline of being due.
	Goodput float64 `json:"goodput"`
	Prompt  float64 `json:"goodput_within_deadline"`
	// Attempts that failed: how soon, if before the Deadline, and how many later.
	Refusals  Latency `json:"refusals"`
	Timeouts  int64   `json:"timeouts"`
	OpenCarts int64   `json:"open_carts"` // at the end, by the ledger
	LiveHolds int64   `json:"live_holds"` // likewise, with the carts' lines
	LateHolds int64   `json:"late_holds"` // see Ledger.ExpiredLate
	Cost      Cost    `json:"cost"`

	// CalmP99 is the median over the warm-up's seconds of the p99 of reads or of writes, whichever was worse.
	CalmP99 float64 `json:"calm_p99_ms"`
	// Aftermath is set if the trial had a Script.
	Aftermath        Aftermath `json:"aftermath,omitzero"`
	Stages           []Stage   `json:"stages,omitempty"` // of its Script
	Timeline         []Second  `json:"timeline,omitempty"`
	RefusalHistogram Histogram `json:"refusal_histogram"`
}

// Second describes the commands that were answered in one second of a trial.
type Second struct {
	At           int     `json:"at"`              // negative during the warm-up
	Carts        int64   `json:"carts,omitempty"` // whose first reserve was answered
	LateExpiries int64   `json:"late_expiries,omitempty"`
	Reads        Latency `json:"reads"`
	Writes       Latency `json:"writes"`
	Refusals     Latency `json:"refusals"`
	OnSale       Latency `json:"writes_on_sale,omitzero"`     // during a sale: to its store
	NotOnSale    Latency `json:"writes_not_on_sale,omitzero"` // and to the others
	Answers      Latency `json:"answers"`                     // of the attempts that were answered, each from its own sending
	Lag          Latency `json:"generator_lag"`
	Unknown      int64   `json:"unknown"` // attempts to write whose outcome was not learned
	Timeouts     int64   `json:"timeouts"`
	Prompt       int64   `json:"within_deadline"`
	Unanswered   int64   `json:"unanswered"`
	Overdue      int64   `json:"overdue,omitempty"` // answered, but after the Plan's Patience
	Unsent       int64   `json:"unsent"`
	Retries      int64   `json:"retries"`
	Backlog      int64   `json:"backlog"` // due and not answered, at the second's end
	MemoryBytes  int64   `json:"memory_bytes,omitempty"`
}

func (s *Second) answered() int64 { return s.Reads.Count + s.Writes.Count }

// givenUp counts the commands that were sent, and got no answer for as long as their callers tried.
func (s *Second) givenUp() int64 { return s.Unanswered - s.Unsent + s.Overdue }

// Interval is several seconds together, beginning with At.
type Interval struct {
	Second
	Seconds     int
	Rate, Share float64 // the rate is in commands a second
	Cost        Cost    // lately
}

// Judge fills in what follows from the histograms and counts.
func (t *Trial) Judge() {
	all := NewTraffic()
	for _, traffic := range t.groups() {
		traffic.summarize(t.ElapsedSeconds)
		all.Add(traffic)
	}
	t.Reads, t.Writes = all.Histograms[reads].latency(), all.writes().latency()
	if all.Carts > 0 {
		carts := float64(all.Carts) / t.ElapsedSeconds / t.Share
		t.Cost.ServerMicrosPerCart = t.Cost.ServerCores * 1e6 / carts
		t.Cost.WrittenBytesPerCart = t.Cost.WrittenBytesPerSecond / float64(max(1, t.Cost.Servers)) / carts
	}
	if answered := float64(t.Reads.Count + t.Writes.Count); answered > 0 {
		t.Achieved = answered / t.ElapsedSeconds
		t.Cost.ServerMicros = t.Cost.ServerCores * 1e6 / (t.Achieved / t.Share)
	}
	t.Refusals, t.Goodput, t.Prompt = t.RefusalHistogram.latency(), 0, 0
	whole := t.wholeSeconds()
	for _, s := range whole {
		t.Goodput += float64(s.Reads.Count+s.Writes.Count) / float64(len(whole))
		t.Prompt += float64(s.Prompt) / float64(len(whole))
	}
	t.Why = t.shortcoming()
	t.Held = t.Why == ""
}

// groups returns the Traffic, and that of any Sale.
func (t *Trial) groups() []*Traffic {
	if t.Sale == nil {
		return []*Traffic{&t.Traffic}
	}
	return []*Traffic{&t.Traffic, t.Sale}
}

// wholeSeconds is the timeline while traffic was offered.
func (t *Trial) wholeSeconds() []Second { return t.Timeline[:min(len(t.Timeline), int(t.Seconds))] }

func (t *Trial) shortcoming() string {
	switch due := t.Reads.Count + t.Writes.Count + t.Unanswered; {
	case t.Wrong > 0:
		return fmt.Sprintf("%d wrong answers", t.Wrong)
	case t.Unfilled != "":
		return "the fill failed: " + t.Unfilled
	case t.Apart:
		return "the shards did not begin together"
	case t.Overrun || t.backlogGrew():
		return "the backlog grew"
	case float64(t.Unanswered) > maxUnanswered*float64(due):
		return fmt.Sprintf("%d of %d commands got no definite answer", t.Unanswered, due)
	case t.LateHolds > 0:
		return fmt.Sprintf("%d answers showed a late expiry", t.LateHolds)
	}
	why := t.Traffic.shortcoming(t.Seconds * t.Share)
	if why != "" || t.Sale == nil {
		return why
	}
	if why := t.Sale.shortcoming(t.Seconds * t.Share); why != "" {
		return "in the sale, " + why
	}
	return ""
}

// backlogGrew reports whether more was waiting, at the end of each of the last
// three seconds, than the latency limit accounts for. A passing stall does not do that.
func (t *Trial) backlogGrew() bool {
	const lastSeconds, fewCommands = 3, 10
	whole := t.wholeSeconds()
	if len(whole) < lastSeconds {
		return false
	}
	allowed := int64(math.Max(t.CommandRate*t.Share*MaxP99Millis/1000, fewCommands))
	return !slices.ContainsFunc(whole[len(whole)-lastSeconds:], func(s Second) bool { return s.Backlog <= allowed })
}

// PickBest sets Best from the trials.
func (r *Report) PickBest() {
	r.Best = nil
	longest := 0.0
	for _, t := range r.Trials {
		longest = max(longest, t.Seconds)
	}
	for _, t := range r.Trials {
		if t.Held && t.Seconds == longest && (r.Best == nil || t.Rate > r.Best.Rate) {
			t.Timeline = nil
			r.Best = &t
		}
	}
}

// Merge joins the reports of all the shards of one benchmark, and judges each trial anew.
func Merge(reports []Report) (Report, error) {
	if len(reports) == 0 {
		return Report{}, errors.New("there are no reports to merge")
	}
	first := reports[0]
	all := Report{Catalogue: first.Catalogue, Profile: first.Profile, OfShards: first.OfShards, Shop: first.Shop, Ledger: Ledger{Audited: true}}
	for _, t := range first.Trials {
		sum := NewTrial(t.Rate, 0)
		sum.Unit, sum.CommandRate, sum.Traffic.CartRate = t.Unit, t.CommandRate, t.Traffic.CartRate
		sum.Share, sum.Began, sum.Seconds = 0, t.Began, t.Seconds
		all.Trials = append(all.Trials, sum)
	}
	samePlan := func(a, b Trial) bool { return a.Rate == b.Rate && a.Unit == b.Unit && a.Seconds == b.Seconds }
	for _, r := range reports {
		if r.Catalogue != all.Catalogue || r.Profile != all.Profile || r.OfShards != all.OfShards ||
			!slices.EqualFunc(r.Trials, all.Trials, samePlan) {
			return Report{}, fmt.Errorf("shard %v ran another catalogue, profile or list of rates than shard %v", r.Shards, first.Shards)
		}
		all.Shards = append(all.Shards, r.Shards...)
		all.LoadSeconds = max(all.LoadSeconds, r.LoadSeconds)
		all.Ledger.add(r.Ledger)
		all.Ledger.Audited = all.Ledger.Audited && r.Ledger.Audited
		for i := range r.Trials {
			if err := all.Trials[i].merge(&r.Trials[i]); err != nil {
				return Report{}, fmt.Errorf("shard %v: %w", r.Shards, err)
			}
		}
	}
	slices.Sort(all.Shards)
	if len(all.Shards) != all.OfShards || len(slices.Compact(slices.Clone(all.Shards))) != all.OfShards {
		return Report{}, fmt.Errorf("need each of %d shards once, but have %v", all.OfShards, all.Shards)
	}
	for i := range all.Trials {
		all.Trials[i].Judge()
	}
	all.PickBest()
	return all, nil
}

func (t *Trial) merge(o *Trial) error {
	isMissing := func(h Histogram) bool { return h.Histogram == nil }
	if slices.ContainsFunc(o.Traffic.Histograms[:], isMissing) || isMissing(o.RefusalHistogram) {
		return errors.New("a trial has no histograms")
	}
	// Shards that ran at different times never offered their rates together.
	if apart := o.Began.Sub(t.Began).Abs(); apart.Seconds() > max(1, t.Seconds/20) {
		t.Apart = true
	}
	t.Share += o.Share
	t.ElapsedSeconds = max(t.ElapsedSeconds, o.ElapsedSeconds)
	t.Overrun, t.Unfilled = t.Overrun || o.Overrun, cmp.Or(t.Unfilled, o.Unfilled)
	t.Lag = t.Lag.worst(o.Lag)
	t.OpenCarts += o.OpenCarts
	t.Unanswered += o.Unanswered
	t.Unsent += o.Unsent
	t.Retries += o.Retries
	t.Wrong += o.Wrong
	t.Timeouts += o.Timeouts
	t.LiveHolds += o.LiveHolds
	t.LateHolds += o.LateHolds
	t.RefusalHistogram.Merge(o.RefusalHistogram.Histogram)
	t.Cost.merge(o.Cost)
	t.Traffic.Add(&o.Traffic)
	if o.Sale != nil { // of the only shard
		t.Sale = o.Sale
	}
	for i, s := range o.Timeline {
		if i == len(t.Timeline) {
			t.Timeline = append(t.Timeline, Second{At: s.At})
		}
		sum := &t.Timeline[i]
		sum.Reads, sum.Writes = sum.Reads.worst(s.Reads), sum.Writes.worst(s.Writes)
		sum.OnSale, sum.NotOnSale = sum.OnSale.worst(s.OnSale), sum.NotOnSale.worst(s.NotOnSale)
		sum.Carts, sum.LateExpiries = sum.Carts+s.Carts, sum.LateExpiries+s.LateExpiries
		sum.Overdue += s.Overdue
		sum.Retries, sum.Backlog = sum.Retries+s.Retries, sum.Backlog+s.Backlog
		sum.Refusals, sum.Timeouts = sum.Refusals.worst(s.Refusals), sum.Timeouts+s.Timeouts
		sum.Answers, sum.Unknown = sum.Answers.worst(s.Answers), sum.Unknown+s.Unknown
		sum.Prompt, sum.Unanswered, sum.Unsent = sum.Prompt+s.Prompt, sum.Unanswered+s.Unanswered, sum.Unsent+s.Unsent
		sum.Lag, sum.MemoryBytes = sum.Lag.worst(s.Lag), max(sum.MemoryBytes, s.MemoryBytes)
	}
	return nil
}
