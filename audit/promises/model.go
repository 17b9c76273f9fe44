//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// This file is a model of one key, written from docs/commands.md.

const never = time.Duration(math.MaxInt64 / 2)

// An entry is what a key remembers under one id or hold.
type entry struct {
	name, args, reply string
	status            string        // "id", "refused", "live", or the hold's ending
	qty               int64         // of a hold
	until             time.Duration // it cannot have expired, or settled, before this
}

type state struct {
	kind    string // "", "plain" or "stock"
	value   string
	onHand  int64
	entries []entry       // in order of name
	pipes   []int         // the last command of each pipeline that has had its turn
	now     time.Duration // the latest expiry so far cannot have come before this
}

func (s state) held() (n int64) {
	for _, e := range s.entries {
		if e.status == "live" {
			n += e.qty
		}
	}
	return n
}

func (s state) find(name string) (int, bool) {
	return slices.BinarySearchFunc(s.entries, name, func(e entry, n string) int { return strings.Compare(e.name, n) })
}

func (s state) with(e entry) state {
	i, ok := s.find(e.name)
	s.entries = slices.Clone(s.entries)
	if ok {
		s.entries[i] = e
	} else {
		s.entries = slices.Insert(s.entries, i, e)
	}
	return s
}

func num(s string) int64     { n, _ := strconv.ParseInt(s, 10, 64); return n }
func integer(n int64) string { return ":" + strconv.FormatInt(n, 10) }
func flag01(b bool) string   { return map[bool]string{false: ":0", true: ":1"}[b] }

// apply runs one command. SEEN is what a RANGE showed of the key, and EXPORTED what an export did.
func (s state) apply(o *Op) (state, string) {
	w := o.Words
	switch {
	case w[0] == "EXISTS":
		return s, flag01(s.kind != "")
	case w[0] == "EXPORTED":
		return s, found(s.kind == "stock", integer(s.onHand))
	case w[0] == "SEEN" && s.kind == "stock", w[0] == "STOCK.GET" && s.kind != "plain":
		return s, fmt.Sprintf("[%d %d]", s.onHand, s.held())
	case w[0] == "SEEN", o.is("GET", "MGET") && s.kind != "stock":
		if s.kind != "plain" {
			return s, "nil"
		}
		return s, "$" + s.value
	case strings.HasPrefix(w[0], "STOCK."):
		return s.stock(o)
	case s.kind == "stock":
		return s, "WRONGTYPE"
	case w[0] == "DEL":
		was := s.kind != ""
		s.kind, s.value = "", ""
		return s, flag01(was)
	case w[0] == "INCRBY":
		n, err := strconv.ParseInt(s.value, 10, 64)
		if s.kind != "" && err != nil {
			return s, "ERR"
		}
		s.kind, s.value = "plain", strconv.FormatInt(n+num(w[2]), 10)
		return s, ":" + s.value
	case len(w) > 3 && (w[3] == "NX" && s.kind != "" || w[3] != "NX" && s.kind == "" || w[3] == "IFEQ" && s.value != w[4]):
		return s, "nil"
	}
	s.kind, s.value = "plain", w[2]
	return s, "OK"
}

func (s state) stock(o *Op) (state, string) {
	w, held := o.Words, s.held()
	i, known := s.find(o.name())
	switch {
	case known && o.named():
		if e := s.entries[i]; e.args == o.args() && isUnsoldEnding(e.status) {
			return s, e.status
		} else if e.args == o.args() {
			return s, e.reply
		} else if e.args == "" && w[0] == "STOCK.RESERVE" {
			return s, "RELEASED"
		}
		return s, "CONFLICT"
	case known:
		return s.end(o, s.entries[i])
	case s.kind == "plain" && o.named():
		status := map[bool]string{true: "refused", false: "id"}[o.is("STOCK.RESERVE")]
		return s.with(entry{name: o.name(), args: o.args(), reply: "WRONGTYPE", status: status, until: o.Call}), "WRONGTYPE"
	case s.kind == "plain":
		return s, "WRONGTYPE"
	}
	e := entry{name: o.name(), args: o.args(), reply: "INSUFFICIENT", status: "id", until: o.Call}
	switch w[0] {
	case "STOCK.HOLDS":
		var live []string
		for _, e := range s.entries {
			if e.status == "live" {
				live = append(live, fmt.Sprint(e.name, "=", e.qty))
			}
		}
		return s, fmt.Sprint(live)
	case "STOCK.COMMIT", "STOCK.EXTEND":
		return s, "NOHOLD"
	case "STOCK.RELEASE":
		e.args, e.status, e.reply = "", "RELEASED", "OK"
	case "STOCK.ADD":
		if num(w[2]) > math.MaxInt64-s.onHand {
			e.reply = "ERR"
		} else if n := s.onHand + num(w[2]); n >= held {
			s.kind, s.onHand, e.reply = "stock", n, integer(n)
		}
	case "STOCK.SET":
		if len(w) > 4 && num(w[5]) != s.onHand {
			e.reply = "MISMATCH"
		} else if num(w[2]) >= held {
			s.kind, s.onHand, e.reply = "stock", num(w[2]), "OK"
		}
	case "STOCK.DEL":
		if held == 0 {
			s.kind, s.onHand, e.reply = "", 0, "OK"
		}
	case "STOCK.RESERVE":
		e.status = "refused"
		if left := s.onHand - held - num(w[3]); left >= 0 {
			e.status, e.qty, e.until, e.reply = "live", num(w[3]), o.Call+o.ttl(), integer(left)
		}
	}
	return s.with(e), e.reply
}

// isUnsoldEnding reports whether a hold's ending is one that a repeat of its RESERVE gets in place of the first answer.
func isUnsoldEnding(word string) bool { return word == "RELEASED" || word == "EXPIRED" }

// end runs COMMIT, RELEASE or EXTEND on a name that is remembered.
func (s state) end(o *Op, e entry) (state, string) {
	verb := o.Words[0]
	switch {
	case e.status == "id":
		return s, "CONFLICT"
	case e.status == "live" && verb == "STOCK.EXTEND":
		e.until = max(e.until, o.Call+o.ttl())
	case e.status == "live" && verb == "STOCK.COMMIT":
		e.status, e.until, s.onHand = "COMMITTED", o.Call, s.onHand-e.qty
	case e.status == "live":
		e.status, e.until = "RELEASED", o.Call
	case verb == "STOCK.RELEASE" && e.status != "COMMITTED", verb == "STOCK.COMMIT" && e.status == "COMMITTED":
		return s, "OK"
	case e.status == "refused":
		return s, "NOHOLD"
	default:
		return s, e.status
	}
	return s.with(e), "OK"
}

// leniency drops one promise, to tell which of them a history breaks.
type leniency struct{ earlyExpiry, refusedApply, anyOrder bool }

// A step is a command as the search sees it.
type step struct {
	*Op
	maybe bool          // it may have had no effect
	by    time.Duration // it has taken effect by then, if ever
	pipe  int           // its place in state.pipes, or -1
	after int           // the command before it in its pipeline
}

// next gives every state that can follow. Holds expire as late as the answers allow.
func next(s state, st step, window time.Duration, lenient leniency) (states []any) {
	if st.pipe >= 0 {
		if s.pipes[st.pipe] != st.after {
			return nil
		}
		s.pipes = slices.Clone(s.pipes)
		s.pipes[st.pipe] = st.Seq
	}
	if st.maybe {
		states = append(states, s)
	}
	if st.by < s.now {
		return states
	}
	var due []entry
	for _, e := range s.entries {
		if e.status == "live" && (e.until <= st.by || lenient.earlyExpiry) {
			due = append(due, e)
		}
	}
	enough := map[string][]int{} // for each outcome, the sets of holds whose expiry gives it
	covered := func(outcome string, set int) bool {
		return slices.ContainsFunc(enough[outcome], func(fewer int) bool { return fewer&set == fewer })
	}
	for set := range 1 << len(due) {
		if covered(st.Reply, set) {
			continue
		}
		before := s
		for i, e := range due {
			if set>>i&1 == 1 {
				e.status = "EXPIRED"
				if before = before.with(e); !lenient.earlyExpiry {
					before.now = max(before.now, e.until)
				}
			}
		}
		after, reply := before.apply(st.Op)
		if i, known := before.find(st.name()); known && !st.named() && !st.maybe && reply != st.Reply {
			// The ending may have been forgotten, and then released as unknown.
			if e := before.entries[i]; e.status != "live" && st.by > e.until+window && st.forgotten() {
				after, reply = before, st.Reply
			}
		}
		outcome := reply
		if i, known := after.find(st.name()); known && st.is("STOCK.RELEASE") {
			outcome += after.entries[i].status
		} else if st.by == never && reply[0] == ':' {
			outcome = ":" // nobody ever saw the number
		}
		if (reply == st.Reply || st.maybe) && !covered(outcome, set) {
			states, enough[outcome] = append(states, after), append(enough[outcome], set)
		}
	}
	return states
}

// linearizable searches for an order of one key's commands, which are sorted by Call.
func linearizable(ops []*Op, window time.Duration, lenient leniency) porcupine.CheckResult {
	settled := map[string]time.Duration{} // once a command with a name has been answered, no copy of it may do anything
	for _, o := range ops {
		if o.idempotent() && o.answered() && o.Reply != "NOHOLD" && (o.Reply != "WRONGTYPE" || o.named()) {
			if t, ok := settled[o.args()]; !ok || o.Ret < t {
				settled[o.args()] = o.Ret
			}
		}
	}
	var history []porcupine.Operation
	pipes, last, pending := map[int]int{}, map[int]int{}, map[string]bool{}
	for _, o := range ops {
		st := step{Op: o, maybe: !o.answered(), by: o.Ret, pipe: -1}
		if st.maybe {
			if o.read() || o.Words[0] == "STOCK.EXTEND" || o.Reply == "TRYAGAIN" && !lenient.refusedApply {
				continue
			}
			st.by = never
			if o.idempotent() {
				if t, ok := settled[o.args()]; ok {
					st.by = t
				}
				if pending[o.args()] || st.by < o.Call {
					continue
				}
				pending[o.args()] = o.Pipe == 0
			}
		}
		if o.is("STOCK.RESERVE") && isUnsoldEnding(o.Reply) && !pending[o.args()] && settled[o.args()] >= o.Call {
			// It may have been granted first, by a copy whose answer was lost.
			lost := step{Op: o, maybe: true, by: settled[o.args()], pipe: -1}
			history = append(history, porcupine.Operation{Input: lost, Call: int64(o.Call), Return: int64(lost.by)})
		}
		ret := st.by
		if o.Pipe != 0 && !lenient.anyOrder {
			if _, ok := pipes[o.Pipe]; !ok {
				pipes[o.Pipe] = len(pipes)
			}
			st.pipe, st.after, last[o.Pipe] = pipes[o.Pipe], last[o.Pipe], o.Seq
			if st.maybe {
				ret = never // or it would hurry those before it
			}
		}
		history = append(history, porcupine.Operation{Input: st, Call: int64(o.Call) + int64(o.Seq), Return: int64(ret) + int64(o.Seq)}) // so that a pipeline is tried in order
	}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{state{pipes: make([]int, len(pipes))}} },
		Step: func(s, in, _ any) []any { return next(s.(state), in.(step), window, lenient) },
		Equal: func(x, y any) bool {
			a, b := x.(state), y.(state)
			return a.kind == b.kind && a.value == b.value && a.onHand == b.onHand && a.now == b.now &&
				slices.Equal(a.pipes, b.pipes) && slices.Equal(a.entries, b.entries)
		},
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), history, 90*time.Second)
}
