package node

import (
	"context"
	"encoding/json"
	"net/http"
	"runtime/trace"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
)

// keptSlowRecords bounds the slow log. A new record displaces the oldest.
const keptSlowRecords = 1024

// slowRecord is a slow entry of writes, or a slow sync of the log, which may explain the entries that follow it.
type slowRecord struct {
	Ended  time.Time `json:"ended"`
	Kind   string    `json:"kind"` // "entry" or "sync"
	Millis float64   `json:"ms"`

	Range           keyspace.RangeID `json:"range,omitempty"`
	Writes          int              `json:"writes,omitempty"`
	QueueMillis     float64          `json:"queue_ms,omitempty"`
	ReplicateMillis float64          `json:"replicate_ms,omitempty"`
	ApplyMillis     float64          `json:"apply_ms,omitempty"`
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// slowLog keeps the latest things that took observe.SlowAfter or longer, and serves them at /debug/slow.
type slowLog struct {
	mu      sync.Mutex
	records [keptSlowRecords]slowRecord
	added   int // ever
}

// SlowEntry implements observe.Observer.
func (l *slowLog) SlowEntry(e observe.SlowEntry) {
	l.add(slowRecord{
		Kind: "entry", Millis: millis(e.Total()), Range: e.Range, Writes: e.Writes,
		QueueMillis: millis(e.Queue), ReplicateMillis: millis(e.Replicate), ApplyMillis: millis(e.Apply),
	})
}

func (l *slowLog) noteSync(took time.Duration) {
	if took >= observe.SlowAfter {
		l.add(slowRecord{Kind: "sync", Millis: millis(took)})
	}
}

// add also marks Go's execution trace, if one is being taken, so that the trace can be searched for the cause.
func (l *slowLog) add(r slowRecord) {
	r.Ended = time.Now().UTC()
	if trace.IsEnabled() {
		trace.Logf(context.Background(), "slow "+r.Kind, "%.0f ms: r%d queue %.0f replicate %.0f apply %.0f",
			r.Millis, r.Range, r.QueueMillis, r.ReplicateMillis, r.ApplyMillis)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.records[l.added%keptSlowRecords] = r
	l.added++
}

// latest returns the records that are kept, the oldest first.
func (l *slowLog) latest() []slowRecord {
	l.mu.Lock()
	defer l.mu.Unlock()
	next, kept := l.added%keptSlowRecords, min(l.added, keptSlowRecords)
	return slices.Concat(l.records[next:kept], l.records[:next])
}

// ServeHTTP writes one JSON object a line.
func (l *slowLog) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/jsonl")
	out := json.NewEncoder(w)
	for _, r := range l.latest() {
		if out.Encode(r) != nil {
			return // the reader has left
		}
	}
}
