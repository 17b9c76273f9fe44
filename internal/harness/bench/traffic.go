package bench

import (
	"fmt"
	"math"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// kind is a sort of command whose p99 is judged by itself.
type kind int

const (
	reads kind = iota
	reserves
	commits
	otherWrites // extends, releases, deliveries, sales at tills and corrections
	kinds
)

var kindNames = [kinds]string{"reads", "reserves", "commits", "other writes"}

func kindOf(op command.Op) kind {
	switch {
	case op == command.Reserve || op == command.CartReserve:
		return reserves
	case op == command.Commit || op == command.CartCommit:
		return commits
	case op.Writes():
		return otherWrites
	}
	return reads
}

// Traffic is what one group of stores was offered in a trial, and how it was answered.
type Traffic struct {
	// CartRate is the carts a second that all shards together were to offer. It is zero for other traffic.
	CartRate float64 `json:"cart_rate"`
	// Carts counts those whose first reserve was answered, and Lines what they asked for. Granted counts the carts that
	// got their lines, at once or after leaving out the short ones.
	Carts   int64 `json:"carts"`
	Lines   int64 `json:"lines"`
	Granted int64 `json:"carts_granted"`

	CartsPerSecond    float64 `json:"carts_per_second"`
	LinesPerSecond    float64 `json:"lines_per_second"`
	CommandsPerSecond float64 `json:"commands_per_second"`

	Reads       Latency `json:"reads"`
	Reserves    Latency `json:"reserves"`
	Commits     Latency `json:"commits"`
	OtherWrites Latency `json:"other_writes"`

	// SoldOutSeconds is when a cart was first refused the sale's product, from the end of the warm-up. Zero is never.
	SoldOutSeconds float64 `json:"sold_out_at_seconds,omitempty"`
	// Histograms are of the four kinds of command, in the order above.
	Histograms [kinds]Histogram `json:"histograms"`
}

// NewTraffic returns one in which nothing has been counted.
func NewTraffic() (t Traffic) {
	for k := range kinds {
		t.Histograms[k] = NewHistogram()
	}
	return t
}

// Record counts a read, or a write that is neither a reserve nor a commit. It is for generators other than a Bench.
func (t *Traffic) Record(write bool, took time.Duration) {
	if write {
		t.Histograms[otherWrites].Record(took)
	} else {
		t.Histograms[reads].Record(took)
	}
}

// Add takes in the counts and the histograms of o.
func (t *Traffic) Add(o *Traffic) {
	t.Carts, t.Lines, t.Granted = t.Carts+o.Carts, t.Lines+o.Lines, t.Granted+o.Granted
	for k := range kinds {
		t.Histograms[k].Merge(o.Histograms[k].Histogram)
	}
}

func (t *Traffic) reset() {
	t.Carts, t.Lines, t.Granted = 0, 0, 0
	for _, h := range t.Histograms {
		h.Reset()
	}
}

func (t *Traffic) latencies() [kinds]*Latency {
	return [kinds]*Latency{&t.Reads, &t.Reserves, &t.Commits, &t.OtherWrites}
}

// summarize fills in what follows from the counts and the histograms, which cover so many seconds.
func (t *Traffic) summarize(seconds float64) {
	var commands int64
	for k, latency := range t.latencies() {
		*latency = t.Histograms[k].latency()
		commands += latency.Count
	}
	if seconds > 0 {
		t.CartsPerSecond, t.LinesPerSecond = float64(t.Carts)/seconds, float64(t.Lines)/seconds
		t.CommandsPerSecond = float64(commands) / seconds
	}
}

// writes returns a histogram of all three kinds.
func (t *Traffic) writes() Histogram {
	all := NewHistogram()
	for _, h := range t.Histograms[reserves:] {
		all.Merge(h.Histogram)
	}
	return all
}

// shortcoming names the first kind of command whose p99 is too high. Failing that, it checks that the carts which were
// due in so many seconds were begun: endings go first, so a shop with too many of those would begin too few.
func (t *Traffic) shortcoming(seconds float64) string {
	for k, latency := range t.latencies() {
		if latency.P99 > MaxP99Millis {
			return fmt.Sprintf("the p99 of %s is above %d ms", kindNames[k], MaxP99Millis)
		}
	}
	const leastShare, deviations = 0.99, 5
	if due := t.CartRate * seconds; float64(t.Carts) < leastShare*due-deviations*math.Sqrt(due) {
		return fmt.Sprintf("only %d of %.0f carts were begun", t.Carts, due)
	}
	return ""
}

// p99s lists those of the four kinds.
func (t *Traffic) p99s() string {
	return fmt.Sprintf("reads %.1f, reserves %.1f, commits %.1f, other writes %.1f ms",
		t.Reads.P99, t.Reserves.P99, t.Commits.P99, t.OtherWrites.P99)
}
