package chaos

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/check"
)

// The files of a report.
const (
	PageFile    = "report.html"
	jsonFile    = "report.json"
	historyFile = "history.txt" // of the round that failed
)

// Report is what a run did and found. Times are in seconds from its start.
type Report struct {
	Passed   bool    `json:"passed"`
	Finished bool    `json:"finished"`
	Seconds  float64 `json:"seconds"`
	Config   Config  `json:"config"`
	Counts   Counts  `json:"counts"`
	check.Report
	// SlowestCatchUp is the longest time from healing until every replica was current.
	SlowestCatchUp float64               `json:"slowest_catch_up_seconds"`
	LastToCatchUp  string                `json:"last_to_catch_up,omitempty"`
	Events         map[observe.Event]int `json:"events"` // at least, summed over the nodes
	Faults         []Fault               `json:"faults"`
	Timeline       []Second              `json:"timeline"`
}

// Counts is how much a run went through.
type Counts struct {
	Rounds          int `json:"rounds"`
	Answered        int `json:"answered"`
	Refused         int `json:"refused"`
	Unknown         int `json:"unknown"`
	Faults          int `json:"faults"`
	Splits          int `json:"splits"`           // asked for and acknowledged
	Merges          int `json:"merges"`           // likewise
	Snapshots       int `json:"snapshots"`        // installed
	SnapshotsStruck int `json:"snapshots_struck"` // faults that came in the middle of some
	FeedsTrimmed    int `json:"feeds_trimmed"`    // times that a reader of the feed had to start again
}

// Fault is one fault, injected or observed.
type Fault struct {
	Name  string  `json:"name"`
	Nodes string  `json:"nodes"`
	Start float64 `json:"start"`
	End   float64 `json:"end"`
}

// Second is the attempts that ended in one second. Its latencies are of those answered.
type Second struct {
	Answered int     `json:"answered"`
	Failed   int     `json:"failed"`
	MedianMs float64 `json:"p50_ms"`
	P99Ms    float64 `json:"p99_ms"`
}

// Print writes the verdicts for a person.
func (r *Report) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, v := range r.Verdicts {
		fmt.Fprintf(table, "%s\t%s\t%d cases\n", verdictWord(v), v.Promise, v.Cases)
	}
	table.Flush()
	fmt.Fprintf(w, "\n%s\nThe report is %s\n", r.summary(), filepath.Join(r.Config.Dir, PageFile))
}

func verdictWord(v *check.Verdict) string {
	switch {
	case !v.Kept():
		return "FAILED"
	case v.Cases == 0:
		return "untried"
	}
	return "kept"
}

func (r *Report) summary() string {
	c := r.Counts
	return fmt.Sprintf("%v, %d commands answered, %d refused, %d unknown; "+
		"%d faults, %d splits, %d merges, %d snapshots; slowest catch-up %.1f s",
		time.Duration(r.Seconds)*time.Second, c.Answered, c.Refused, c.Unknown,
		c.Faults, c.Splits, c.Merges, c.Snapshots, r.SlowestCatchUp)
}

// ledger is a Report while many goroutines are adding to it.
type ledger struct {
	began time.Time

	mu           sync.Mutex
	report       Report
	lastHistory  []check.Op
	latestBehind time.Duration
}

func newLedger(cfg Config) *ledger {
	l := &ledger{began: time.Now(), report: Report{Config: cfg, Events: map[observe.Event]int{}}}
	for _, p := range slices.Concat(check.Promises, check.CartPromises, []check.Promise{
		Durable, SplitsExact, ChecksumsEqual, CaughtUp, Rebuilt, HoldsExpire, FloodsAnswered, WithinMemory, NodesStayUp,
		DisksTrusted, check.FeedWhole, Completed,
	}) {
		l.report.Of(p)
	}
	return l
}

func (l *ledger) now() time.Duration { return time.Since(l.began) }

func (l *ledger) with(f func(*Report)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.report.Seconds = l.now().Seconds()
	f(&l.report)
}

func (l *ledger) count(f func(*Counts)) { l.with(func(r *Report) { f(&r.Counts) }) }

func (l *ledger) pass(p check.Promise, cases int) { l.with(func(r *Report) { r.Of(p).Cases += cases }) }

func (l *ledger) failf(p check.Promise, format string, args ...any) {
	l.with(func(r *Report) { r.Of(p).Failf("at %.1f s: %s", r.Seconds, fmt.Sprintf(format, args...)) })
}

// judge counts a case of p, and reports whether it went well.
func (l *ledger) judge(p check.Promise, err error) bool {
	l.pass(p, 1)
	if err != nil {
		l.failf(p, "%v", err)
	}
	return err == nil
}

func (l *ledger) passing() (ok bool) {
	l.with(func(r *Report) { ok = r.Err() == nil })
	return ok
}

func (l *ledger) summary() (text string) {
	l.with(func(r *Report) { text = r.summary() })
	return text
}

// catchingUp notes that some time after a healing, the cluster was found to be current or not.
func (l *ledger) catchingUp(after time.Duration, behind error) {
	l.with(func(r *Report) {
		r.SlowestCatchUp = max(r.SlowestCatchUp, after.Seconds())
		if behind != nil && after > l.latestBehind {
			l.latestBehind, r.LastToCatchUp = after, fmt.Sprintf("at %.1f s, %.1f s after healing: %v", r.Seconds, after.Seconds(), behind)
		}
	})
}

func (l *ledger) countEvent(event observe.Event, n int) {
	l.with(func(r *Report) {
		r.Events[event] += n
		r.Counts.Snapshots = r.Events[observe.SnapshotInstalled]
		if (event == observe.ChecksumMismatch || event == observe.SaveDisputed) && n > 0 {
			// The cluster mends this by itself, so the round's own comparison would find nothing.
			r.Of(ChecksumsEqual).Failf("at %.1f s: a node found a replica that differs from the others", r.Seconds)
		}
	})
}

func (l *ledger) beginFault(name, nodes string) (end func()) {
	var i int
	l.with(func(r *Report) {
		i = len(r.Faults)
		r.Faults = append(r.Faults, Fault{Name: name, Nodes: nodes, Start: r.Seconds, End: r.Seconds})
		r.Counts.Faults++
	})
	return func() { l.with(func(r *Report) { r.Faults[i].End = r.Seconds }) }
}

func (l *ledger) addRound(history []check.Op, verdicts *check.Report) {
	l.with(func(r *Report) {
		l.lastHistory = history
		r.Counts.Rounds++
		r.Add(verdicts)
		r.tally(history)
	})
}

func (r *Report) tally(history []check.Op) {
	latencies := map[int][]time.Duration{}
	for i := range history {
		o := &history[i]
		second := int(o.Return / time.Second)
		for len(r.Timeline) <= second {
			r.Timeline = append(r.Timeline, Second{})
		}
		switch {
		case o.Status == command.Done:
			r.Counts.Answered++
			latencies[second] = append(latencies[second], o.Return-o.Call)
			continue
		case o.Status.Retryable():
			r.Counts.Refused++
		default:
			r.Counts.Unknown++
		}
		r.Timeline[second].Failed++
	}
	for second, took := range latencies {
		slices.Sort(took)
		s := &r.Timeline[second]
		s.Answered += len(took)
		s.MedianMs = float64(took[len(took)/2].Microseconds()) / 1000
		s.P99Ms = float64(took[len(took)*99/100].Microseconds()) / 1000
	}
}

// conclude fails a run that has broken nothing only because it saw too little.
func (l *ledger) conclude() *Report {
	l.with(func(r *Report) {
		if r.Err() == nil {
			r.requireEnough()
		}
		r.Finished, r.Passed = true, r.Err() == nil
	})
	return &l.report
}

func (r *Report) requireEnough() {
	const fewestCases = 10
	for _, p := range []check.Promise{
		check.Linearizable, check.ScansInOrder, check.ExactlyOnce, check.Conserved, check.HoldsLast, check.PipelineOrder, SplitsExact,
		check.CartsEndOnce, check.CartsWhole, check.NothingHeld,
	} {
		r.Of(p).Require(fewestCases)
	}
	v, got, need := r.Of(Completed), r.Counts, r.Config.AtLeast
	v.Cases++
	if got.Faults < need.Faults || got.Splits < need.Splits || got.Snapshots < need.Snapshots {
		v.Failf("saw too little: %d faults, %d splits and %d snapshots, where %d, %d and %d are needed",
			got.Faults, got.Splits, got.Snapshots, need.Faults, need.Splits, need.Snapshots)
	}
}

func (l *ledger) save() (err error) {
	l.with(func(r *Report) {
		files := map[string][]byte{}
		files[jsonFile], err = json.MarshalIndent(r, "", " ")
		if err != nil {
			return
		}
		files[PageFile], err = r.page(files)
		if err != nil {
			return
		}
		if r.Err() != nil {
			var text bytes.Buffer
			for _, o := range l.lastHistory {
				fmt.Fprintln(&text, o)
			}
			files[historyFile] = text.Bytes()
		}
		for name, content := range files {
			err = errors.Join(err, os.WriteFile(filepath.Join(r.Config.Dir, name), content, 0o644))
		}
	})
	return err
}
