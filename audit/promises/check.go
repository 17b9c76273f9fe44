//go:build linux

package main

import (
	"cmp"
	"fmt"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// check judges the whole record, and returns the keys whose histories are worth reading.
func (r *Record) check() (suspects []string) {
	r.findReopenings()
	var wg sync.WaitGroup
	turns := make(chan bool, runtime.NumCPU())
	for key, ops := range r.Keys {
		turns <- true
		wg.Go(func() {
			slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Or(cmp.Compare(a.Call, b.Call), a.Seq-b.Seq) })
			if slices.Contains([]bool{r.checkOrder(key, ops), r.checkReplies(ops), r.checkNames(ops), r.checkExpiry(ops)}, false) {
				r.mu.Lock()
				suspects = append(suspects, key)
				r.mu.Unlock()
			}
			<-turns
		})
	}
	wg.Wait()
	for key, t := range r.Tallies {
		r.judge(tallyPromises(key), "count", t.sound(), "%s: %+v", key, *t)
	}
	return suspects
}

// checkOrder looks for an order that explains a key. If there is none, it blames the promise without which there would be.
func (r *Record) checkOrder(key string, ops []*Op) bool {
	if strings.Contains(key, quietMark) {
		return r.checkQuiet(ops) // it has too many holds for a search
	}
	r.mu.Lock()
	failed := len(r.Broken["P2 no-order"]) + len(r.Broken["P2 search-gave-up"])
	r.mu.Unlock()
	if failed >= 10 {
		return true // the run has failed, and each failing search is slow
	}
	result := linearizable(ops, r.Window, leniency{})
	if result == porcupine.Unknown {
		return r.judge("P2", "search-gave-up", false, "%s", key)
	}
	if result == porcupine.Illegal {
		for promise, lenient := range map[string]leniency{"P20": {earlyExpiry: true}, "P30": {refusedApply: true}, "P28": {anyOrder: true}} {
			if linearizable(ops, r.Window, lenient) == porcupine.Ok {
				r.judge(promise, "no-order", false, "%s", key)
			}
		}
		return r.judge("P2 P5 P11", "no-order", false, "%s", key)
	}
	for _, o := range ops {
		for promises, applies := range map[string]bool{
			"P2":     o.answered(),
			"P5 P11": o.answered() && r.calmSince(o) == never,
			"P14":    o.Reply == "WRONGTYPE",
			"P20":    o.is("STOCK.RESERVE") && o.Reply[0] == ':' || o.is("STOCK.EXTEND") && o.Reply == "OK",
			"P22":    o.Reply == "EXPIRED",
			"P24":    o.is("STOCK.DEL") && o.answered(),
			"P27":    o.answered() && !strings.HasPrefix(o.Via, "redis"),
			"P28":    o.Pipe != 0 && o.Reply != "TRYAGAIN",
			"P30":    o.Reply == "TRYAGAIN" && !o.read(),
			"P56":    o.is("EXPORTED"),
		} {
			if applies {
				r.judge(promises, "", true, "")
			}
		}
	}
	return true
}

// calmSince returns the start of the calm in which the command lay, or never.
func (r *Record) calmSince(o *Op) time.Duration {
	for _, s := range r.Calm {
		if s.From <= o.Call && o.Ret <= s.To {
			return s.From
		}
	}
	return never
}

func counts(o *Op) (onHand, held int64, ok bool) {
	if !o.is("STOCK.GET", "SEEN") {
		return 0, 0, false
	}
	_, err := fmt.Sscanf(o.Reply, "[%d %d]", &onHand, &held)
	return onHand, held, err == nil
}

func (r *Record) checkReplies(ops []*Op) bool {
	ok := true
	for _, o := range ops {
		if onHand, held, is := counts(o); is {
			ok = r.judge("P15", "bounds", 0 <= held && held <= onHand, "%v", o) && ok
		}
		if o.Due != 0 {
			ok = r.judge("P42", "late-answer", o.Ret <= o.Due, "%v", o) && ok
		}
		if !o.answered() {
			isEarlyStale := o.Reply == "STALE" && o.Ret-o.Call < r.Window
			ok = r.judge("P31", "early-stale", !isEarlyStale || r.pauseHidesAge(o), "%v", o) && ok
			ok = r.judge("P42", "silence", o.Reply != "SILENT", "%v", o) && ok
		}
	}
	return ok
}

// checkNames compares the answers under one name. The load repeats a command only while its name must be remembered.
func (r *Record) checkNames(ops []*Op) bool {
	ok := true
	firsts, endings, used := map[string]*Op{}, map[string]string{}, map[string]time.Duration{}
	for _, o := range ops {
		if _, seen := used[o.name()]; !seen {
			used[o.name()] = o.Call
		}
		if o.named() && o.Ret > used[o.name()]+r.Window {
			r.judge("P19", "", true, "") // had it applied again, no order would explain the key
		}
		if !o.answered() {
			continue
		}
		first := firsts[o.args()]
		if mayBeGranted := first == nil || first.Reply[0] == ':'; o.named() && isUnsoldEnding(o.Reply) && mayBeGranted {
			r.judge("P16", "", true, "") // had the hold not so ended, no order would explain the key
		} else if o.named() && first == nil {
			firsts[o.args()] = o
		} else if o.named() {
			kind := "other-answer"
			if first.Reply == "WRONGTYPE" || o.Reply == "WRONGTYPE" {
				kind = "wrongtype-forgotten"
			}
			ok = r.judge("P16", kind, first.Reply == o.Reply, "%v\n\t\t%v", first, o) && ok
			if kind == "other-answer" && o.Call > first.Call+r.Window/2 {
				r.judge("P18", kind, first.Reply == o.Reply, "%v\n\t\t%v", first, o)
			}
		}
		ending := o.Reply
		if o.is("STOCK.COMMIT") && ending == "OK" {
			ending = "COMMITTED"
		}
		if slices.Contains([]string{"COMMITTED", "RELEASED", "EXPIRED"}, ending) && o.Ret < used[o.name()]+r.Window {
			ok = r.judge("P17", "two-endings", cmp.Or(endings[o.name()], ending) == ending, "%v", o) && ok
			endings[o.name()] = ending
		}
	}
	return ok
}

// checkExpiry requires that no count holds, no listing shows, and no EXTEND or first COMMIT finds, what was due more than 2 s before.
// Only time in which the key's range may have had no leader with a majority is not counted: it would take a wall clock to measure that.
func (r *Record) checkExpiry(ops []*Op) bool {
	reserves, extends, ok := map[string]*Op{}, map[string][]*Op{}, true
	for _, o := range ops {
		unsure, first := !o.answered() && o.Reply != "TRYAGAIN", reserves[o.name()]
		switch {
		case o.is("STOCK.EXTEND") && (unsure || o.Reply == "OK"):
			extends[o.name()] = append(extends[o.name()], o)
		case !o.is("STOCK.RESERVE") || first != nil && first.answered():
		case o.Reply[0] == ':', unsure && (first == nil || num(o.Words[3]) > num(first.Words[3])):
			reserves[o.name()] = o
		}
	}
	silences := r.silences(ops)
	for _, o := range ops {
		_, held, isCount := counts(o)
		shown := shownLive(o, ops)
		if !isCount && shown == nil {
			continue
		}
		keeps := func(grant *Op) bool {
			served := o.Call - grant.Ret
			for _, s := range silences {
				served -= r.troubled(max(s.From, grant.Ret), min(s.To, o.Call))
			}
			return !grant.answered() || served <= grant.ttl()+2*time.Second
		}
		var live int64
		kind := ""
		for name, reserve := range reserves {
			switch {
			case !isCount && !slices.Contains(shown, name):
			case keeps(reserve), slices.ContainsFunc(extends[name], func(e *Op) bool { return e != o && e.Call <= o.Ret && keeps(e) }):
				live += num(reserve.Words[3])
			case r.calmSince(o) == never:
				kind = "late-during-a-fault"
			case reserve.Call < r.calmSince(o):
				kind = "hold-outlasts-a-fault"
			default:
				kind = cmp.Or(kind, "late-expiry")
			}
		}
		if kind != "" {
			ok = r.judge("P21", kind, isCount && held <= live, "%v", o) && ok
		}
	}
	return ok
}

// shownLive names the holds that an answer shows to be live. A COMMIT does so only if no other can have sold the hold before it.
func shownLive(o *Op, ops []*Op) (names []string) {
	switch {
	case o.is("STOCK.HOLDS") && o.Reply[0] == '[':
		for hold := range strings.FieldsSeq(strings.Trim(o.Reply, "[]")) {
			name, _, _ := strings.Cut(hold, "=")
			names = append(names, name)
		}
	case o.Reply != "OK":
	case o.is("STOCK.EXTEND"), o.is("STOCK.COMMIT") && !slices.ContainsFunc(ops, func(c *Op) bool { return c != o && c.Call <= o.Ret && c.is("STOCK.COMMIT") && c.name() == o.name() }):
		names = []string{o.name()}
	}
	return names
}

// silences lists, latest first, the times in which faults lasted for over half a second and no command on the key was both sent and answered.
// Any answer shows a leader with a majority, unless the majority's disks were hung.
func (r *Record) silences(ops []*Op) (spans []Span) {
	next := never // the first answer to a later command
	for _, o := range slices.Backward(ops) {
		if !o.answered() || slices.ContainsFunc(r.Stalled, func(s Span) bool { return s.From <= o.Call && o.Ret <= s.To }) {
			continue
		}
		if r.troubled(o.Call, next) > time.Second/2 {
			if len(spans) == 0 || next < spans[len(spans)-1].From {
				spans = append(spans, Span{To: next})
			}
			spans[len(spans)-1].From = o.Call
		}
		next = min(next, o.Ret)
	}
	return spans
}

// troubled is how much of a time was not calm.
func (r *Record) troubled(from, to time.Duration) time.Duration {
	trouble := max(0, to-from)
	for _, s := range r.Calm {
		trouble -= max(0, min(to, s.To)-max(from, s.From))
	}
	return trouble
}

// A Range is one element of `larch ranges --json`.
type Range struct {
	ID, Leader   int
	Start, End   string
	Bytes, Holds int64
	Replicas     []Replica
	Automatic    bool
}

type Replica struct {
	Node, Commit, Applied int
	Learner               bool
}

// behind names a replica that has not applied what its range had committed in an earlier listing.
func behind(earlier, later []Range) string {
	goal := map[int]int{}
	for _, r := range earlier {
		for _, p := range r.Replicas {
			goal[r.ID] = max(goal[r.ID], p.Commit)
		}
	}
	for _, r := range later {
		for _, p := range r.Replicas {
			if p.Applied < goal[r.ID] {
				return fmt.Sprintf("r%d on n%d has applied %d of %d", r.ID, p.Node, p.Applied, goal[r.ID])
			}
		}
	}
	return ""
}

// tiles says whether the ranges cover every key once, and each acknowledged split starts one.
func tiles(ranges []Range, splits []string) bool {
	end, starts := "", map[string]bool{}
	for i, r := range ranges {
		if r.Start != end || (r.End == "") != (i == len(ranges)-1) || r.End != "" && r.End <= r.Start {
			return false
		}
		end, starts[r.Start] = r.End, true
	}
	return len(ranges) > 0 && !slices.ContainsFunc(splits, func(k string) bool { return !starts[k] })
}

// listed says whether a scan's keys are in order, once each, and within its bounds and limit.
func listed(keys []string, start, end string, limit int) bool {
	for i, k := range keys {
		if k < start || k >= end || i > 0 && k <= keys[i-1] {
			return false
		}
	}
	return limit == 0 || len(keys) <= limit
}

// peakMiB finds in a process's status the most memory that it has had, and says whether that is within a tenth of its budget.
func peakMiB(status string) (peak int, fits bool) {
	_, kib, _ := strings.Cut(status, "VmHWM:")
	fmt.Sscan(kib, &peak)
	return peak >> 10, peak>>10 <= memoryMiB*11/10
}

var (
	crash = regexp.MustCompile(`(?m)^(panic:|fatal error:).*`)
	alarm = regexp.MustCompile(crash.String() + `|.*level=ERROR.*checksum.*`) // unless a file was damaged on purpose
)
