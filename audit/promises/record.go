//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

var began = time.Now()

func now() time.Duration { return time.Since(began) }

// An Op is one attempt at one command on one key, written as for the Redis port.
type Op struct {
	Words     []string
	Reply     string // OK, nil, :5, $value, [on_hand held], [hold=qty ...], or an error's code
	Call, Ret time.Duration
	Due       time.Duration // when it had to be answered by, if its node ran freely
	Via       string
	Pipe, Seq int  // its pipeline, and its place there from 1
	Backlog   Span // when its Redis connection last had more than backlogBytes under way, if ever
	Dated     bool // it came in the last TCP segment of a Redis connection without TLS, so the node's kernel knew when
}

func (o *Op) is(verbs ...string) bool { return slices.Contains(verbs, o.Words[0]) }
func (o *Op) args() string            { return strings.Join(o.Words, " ") }
func (o *Op) named() bool             { return o.is("STOCK.ADD", "STOCK.SET", "STOCK.DEL", "STOCK.RESERVE") }
func (o *Op) idempotent() bool        { return o.named() || o.is("STOCK.COMMIT", "STOCK.RELEASE") }
func (o *Op) read() bool {
	return o.is("GET", "MGET", "EXISTS", "SEEN", "EXPORTED", "STOCK.GET", "STOCK.HOLDS")
}
func (o *Op) ttl() time.Duration {
	return time.Duration(num(o.Words[len(o.Words)-1])) * time.Millisecond
}

// answered tells a definite answer from TRYAGAIN, UNKNOWN, STALE, a broken connection and a minute's silence.
func (o *Op) answered() bool {
	return !slices.Contains([]string{"TRYAGAIN", "UNKNOWN", "STALE", "BROKEN", "SILENT"}, o.Reply)
}

// forgotten says whether the reply is one that an unknown hold can get.
func (o *Op) forgotten() bool {
	if o.is("STOCK.RELEASE") {
		return o.Reply == "OK" || o.Reply == "WRONGTYPE"
	}
	return o.Reply == "NOHOLD" || o.Reply == "RELEASED" || o.Reply == "WRONGTYPE"
}

func (o *Op) name() string {
	switch {
	case o.is("STOCK.ADD", "STOCK.SET"):
		return o.Words[3]
	case o.is("STOCK.DEL", "STOCK.RESERVE", "STOCK.COMMIT", "STOCK.RELEASE", "STOCK.EXTEND"):
		return o.Words[2]
	}
	return ""
}

// part is what a command on several keys showed of one.
func (o *Op) part(verb, key, reply string) *Op {
	p := *o
	p.Words, p.Reply = []string{verb, key}, reply
	return &p
}

func (o *Op) String() string {
	s := fmt.Sprintf("%9.4f %9.4f %-8s %s -> %s", o.Call.Seconds(), o.Ret.Seconds(), o.Via, o.args(), o.Reply)
	if o.Pipe != 0 {
		s += fmt.Sprintf("  (pipeline %d, #%d)", o.Pipe, o.Seq)
	}
	return s
}

// A Tally is a key to which ones are added, in bulk.
type Tally struct {
	Acked, Unknown, Final int64
	sums                  []int32 // what the additions were answered, if their caller keeps that
}

// count notes the reply to an addition.
func (t *Tally) count(reply string) {
	if reply[0] == ':' {
		t.Acked, t.sums = t.Acked+1, append(t.sums, int32(num(reply[1:])))
	} else if reply != "TRYAGAIN" {
		t.Unknown++
	}
}

// sound says whether the final count is one that the additions can have made, and no two of them made the same sum.
// Without the sums, a lost addition would hide one that was applied twice.
func (t *Tally) sound() bool {
	sums := slices.Compact(slices.Sorted(slices.Values(t.sums)))
	return t.Acked <= t.Final && t.Final <= t.Acked+t.Unknown &&
		len(sums) == len(t.sums) && (sums == nil || sums[0] > 0 && int64(sums[len(sums)-1]) <= t.Final)
}

type Span struct{ From, To time.Duration }

// A Record is all that a run saw.
type Record struct {
	mu      sync.Mutex
	Window  time.Duration
	Keys    map[string][]*Op
	Tallies map[string]*Tally
	Calm    []Span              // when the cluster was healthy and no fault was under way
	Stalled []Span              // when no majority could write to its disks, though reads were answered
	Pauses  []Pause             // those of at least shortestStandstill
	Cases   map[string]int      // by promise
	Broken  map[string][]string // examples, by "promise kind"
}

func newRecord(window time.Duration) *Record {
	return &Record{Window: window, Keys: map[string][]*Op{}, Tallies: map[string]*Tally{}, Cases: map[string]int{}, Broken: map[string][]string{}}
}

func (r *Record) add(o *Op) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Keys[o.Words[1]] = append(r.Keys[o.Words[1]], o)
}

func (r *Record) tally(key string, change func(*Tally)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Tallies[key] == nil {
		r.Tallies[key] = &Tally{}
	}
	change(r.Tallies[key])
}

func (r *Record) cases(promise string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.Cases[promise]
}

// judge counts a case of each of the promises, and notes whether it was kept.
func (r *Record) judge(promises, kind string, kept bool, format string, args ...any) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, p := range strings.Fields(promises) {
		if !kept && i == 0 && r.Broken[p+" "+kind] == nil {
			say("   BROKEN: %s %s: %.300s", promises, kind, fmt.Sprintf(format, args...))
		}
		if r.Cases[p]++; !kept {
			r.Broken[p+" "+kind] = append(r.Broken[p+" "+kind], fmt.Sprintf(format, args...))
		}
	}
	return kept
}
