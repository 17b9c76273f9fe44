package callers

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime/trace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
)

const (
	// keptRecords bounds the slow commands that are kept, and apart from them the slow entries and syncs.
	// A new record displaces the oldest.
	keptRecords = 1024
	// commandsPerSecond bounds the slow commands that are recorded in a second; see SlowLog.admits.
	commandsPerSecond = 128
	// keptKeyBytes is how much of a key a record has.
	keptKeyBytes = 128
)

// Record is something that took observe.SlowAfter or longer: a command, an entry of writes, or a sync of the log.
// A sync may explain the entries that follow it, and an entry the commands.
type Record struct {
	Ended  time.Time `json:"ended"`
	Kind   string    `json:"kind"` // "command", "entry" or "sync"
	Millis float64   `json:"ms"`

	// These are of a command.
	ID       int64           `json:"id,omitempty"` // rises by one with each
	Verb     string          `json:"verb,omitempty"`
	Key      string          `json:"key,omitempty"`
	MoreKeys int             `json:"more_keys,omitempty"`
	Outcome  string          `json:"outcome,omitempty"`
	API      API             `json:"api,omitempty"`
	Addr     string          `json:"addr,omitempty"`
	Name     string          `json:"name,omitempty"`
	Token    string          `json:"token,omitempty"` // its name
	Leader   keyspace.NodeID `json:"leader,omitempty"`
	Attempts int             `json:"attempts,omitempty"`
	// A command's time is the sum of these four.
	ConnectionMillis float64 `json:"connection_ms,omitempty"`
	RoutingMillis    float64 `json:"routing_ms,omitempty"`
	LeaderMillis     float64 `json:"leader_ms,omitempty"`
	ReplyMillis      float64 `json:"reply_ms,omitempty"`

	// These are of an entry. The times are also those of a write that this node led, as parts of its LeaderMillis.
	Range           keyspace.RangeID `json:"range,omitempty"`
	Writes          int              `json:"writes,omitempty"`
	QueueMillis     float64          `json:"queue_ms,omitempty"`
	ReplicateMillis float64          `json:"replicate_ms,omitempty"`
	ApplyMillis     float64          `json:"apply_ms,omitempty"`
}

// Summary says in one line how a command came, how it ended and where its time went. It has no text of the caller's.
func (r *Record) Summary() string {
	b := fmt.Appendf(nil, "api=%s token=%s outcome=%s", r.API, r.Token, r.Outcome)
	if r.Attempts > 0 {
		b = fmt.Appendf(b, " leader=n%d attempts=%d", r.Leader, r.Attempts)
	}
	b = fmt.Appendf(b, " connection_ms=%.0f routing_ms=%.0f leader_ms=%.0f reply_ms=%.0f",
		r.ConnectionMillis, r.RoutingMillis, r.LeaderMillis, r.ReplyMillis)
	if r.QueueMillis+r.ReplicateMillis+r.ApplyMillis > 0 {
		b = fmt.Appendf(b, " queue_ms=%.0f replicate_ms=%.0f apply_ms=%.0f",
			r.QueueMillis, r.ReplicateMillis, r.ApplyMillis)
	}
	return string(b)
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// ring keeps the latest records.
type ring struct {
	records []Record
	added   int // since it was last emptied
}

func (r *ring) add(record Record) {
	if len(r.records) < keptRecords {
		r.records = append(r.records, record)
	} else {
		r.records[r.added%keptRecords] = record
	}
	r.added++
}

// oldestFirst returns a copy of the records.
func (r *ring) oldestFirst() []Record {
	next := r.added % keptRecords
	return slices.Concat(r.records[next:], r.records[:next])
}

// SlowLog keeps the latest things that were slow on a node. What is quick never reaches it.
type SlowLog struct {
	// These are of the present second, and belong to admits.
	second, admitted, slowest atomic.Int64

	mu sync.Mutex
	// A slow disk makes thousands of slow entries in a second. They are kept apart, so that they displace no command.
	commands, causes ring
	lastID           int64
}

// SlowEntry implements a method of observe.Observer.
func (l *SlowLog) SlowEntry(e observe.SlowEntry) {
	l.addCause(Record{
		Kind: "entry", Millis: millis(e.Total()), Range: e.Range, Writes: e.Writes,
		QueueMillis: millis(e.Queue), ReplicateMillis: millis(e.Replicate), ApplyMillis: millis(e.Apply),
	})
}

// NoteSync records a sync of the log, if it was slow.
func (l *SlowLog) NoteSync(took time.Duration) {
	if took >= observe.SlowAfter {
		l.addCause(Record{Kind: "sync", Millis: millis(took)})
	}
}

// addCause also marks Go's execution trace, if one is being taken, so that the trace can be searched for the cause.
func (l *SlowLog) addCause(r Record) {
	r.Ended = time.Now().UTC()
	if trace.IsEnabled() {
		trace.Logf(context.Background(), "slow "+r.Kind, "%.0f ms: r%d queue %.0f replicate %.0f apply %.0f",
			r.Millis, r.Range, r.QueueMillis, r.ReplicateMillis, r.ApplyMillis)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.causes.add(r)
}

// admits reports whether a slow command is to be recorded. On an overloaded node, or far from the leaders, every
// command is slow, and to record them all would slow them further. So once a second has had its share, a command is
// recorded only if it is a quarter slower than all of those. A race at the turn of a second admits a few more or fewer.
func (l *SlowLog) admits(now time.Time, took time.Duration) bool {
	if second, last := now.Unix(), l.second.Load(); second != last && l.second.CompareAndSwap(last, second) {
		l.admitted.Store(0)
		l.slowest.Store(0)
	}
	slowest := time.Duration(l.slowest.Load())
	if l.admitted.Load() >= commandsPerSecond && took < slowest+slowest/4 {
		return false
	}
	l.admitted.Add(1)
	l.slowest.Store(int64(max(took, slowest)))
	return true
}

// Command is a finished command, as its API knows it.
type Command struct {
	Verb     string
	Key      string // the first; it is copied
	MoreKeys int
	Status   command.Status
	Code     command.Code // if the Status is Done
	By       command.Credential

	// Took is all its time on this node. Of that, it waited for Connection before it was sent on, and for Reply after
	// it had been answered. Spent divides the rest.
	Took, Connection, Reply time.Duration
	Spent                   command.Spent
}

// Slow reports whether a command that took so long belongs in the log. It is all that a quick command costs.
func Slow(took time.Duration) bool { return took >= observe.SlowAfter }

// CommandOf describes a finished call that waited for nothing else. Its caller's credential is given apart, since a
// host takes that off a call once it has been vouched for.
func CommandOf(call *command.Call, by command.Credential, took time.Duration) Command {
	slow := Command{
		Verb: VerbOf(call.Commands[0].Op), Key: call.Key, Status: call.Status, By: by, Took: took, Spent: call.Spent,
	}
	if call.Status == command.Done && len(call.Results) > 0 {
		slow.Code = call.Results[0].Code
	}
	return slow
}

// NoteSlow records a command of c's that was Slow.
func (c *Client) NoteSlow(now time.Time, slow *Command) {
	l := &c.board.Slow
	if !l.admits(now, slow.Took) {
		return
	}
	client, spent := c.Info(), slow.Spent
	inCluster := slow.Took - slow.Connection - slow.Reply
	routing := min(spent.Routing.Duration(), inCluster)
	r := Record{
		Ended: now.UTC(), Kind: "command", Millis: millis(slow.Took),
		Verb: slow.Verb, Key: strings.Clone(slow.Key[:min(len(slow.Key), keptKeyBytes)]), MoreKeys: slow.MoreKeys,
		Outcome: slow.outcome(), API: client.API, Addr: fmt.Sprint(client.Remote), Name: client.Name,
		Token: tokenName(slow.By), Leader: spent.Leader, Attempts: int(spent.Attempts),
		ConnectionMillis: millis(slow.Connection), RoutingMillis: millis(routing),
		LeaderMillis: millis(inCluster - routing), ReplyMillis: millis(slow.Reply),
		QueueMillis: float64(spent.Queue), ReplicateMillis: float64(spent.Replicate), ApplyMillis: float64(spent.Apply),
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	r.ID = l.lastID
	l.commands.add(r)
}

func (c *Command) outcome() string {
	if c.Status == command.Done {
		return c.Code.String()
	}
	return strings.ToUpper(strings.ReplaceAll(c.Status.String(), " ", "-"))
}

// Commands returns the slow commands that are kept, the newest first.
func (l *SlowLog) Commands() []Record {
	l.mu.Lock()
	records := l.commands.oldestFirst()
	l.mu.Unlock()
	slices.Reverse(records)
	return records
}

// CountCommands returns how many slow commands are kept.
func (l *SlowLog) CountCommands() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.commands.records)
}

// ForgetCommands drops the slow commands. The ids of later ones go on rising.
func (l *SlowLog) ForgetCommands() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.commands = ring{}
	l.admitted.Store(0)
}

// ServeHTTP writes all the records, the oldest first, as one JSON object a line.
func (l *SlowLog) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	l.mu.Lock()
	records := append(l.causes.oldestFirst(), l.commands.oldestFirst()...)
	l.mu.Unlock()
	slices.SortStableFunc(records, func(a, b Record) int { return a.Ended.Compare(b.Ended) })
	w.Header().Set("Content-Type", "application/jsonl")
	out := json.NewEncoder(w)
	for _, r := range records {
		if out.Encode(r) != nil {
			return // the reader has left
		}
	}
}
