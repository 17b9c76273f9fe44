package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// never is when an op of unknown outcome returns: it may take effect at any later time.
const never = time.Duration(math.MaxInt64)

// event is something that happened to one key, or may have: an attempt, several
// attempts with one id, or the part of a scan that concerns the key.
type event struct {
	Op          // a Scan's Items hold this key's row, if it had one
	unsure bool // no attempt was answered
	repeat bool // its id was sent again after it might have been forgotten

	id, pipeline slot
	// place counts along the event's pipeline from 1. after is the place of the
	// last event before it that certainly took effect.
	place, after int
}

// slot numbers an id or a pipeline within its key, and counts the events that
// share it. The model drops what it remembers of one after its last event.
type slot struct{ number, events int }

// keyHistory is the events of one key.
type keyHistory struct {
	key    string
	events []*event
}

// divide sorts ops by key, leaving out those that can have had no effect.
func divide(ops []Op, scans *Verdict) []*keyHistory {
	byKey := map[string]*keyHistory{}
	of := func(key string) *keyHistory {
		if byKey[key] == nil {
			byKey[key] = &keyHistory{key: key}
		}
		return byKey[key]
	}
	var answeredScans []*Op
	for i := range ops {
		o := &ops[i]
		unsure := o.Status == command.Unknown || o.Status == command.Stale
		switch {
		case o.Command.Op.System():
		case o.Status == command.Done && o.Command.Op == command.Scan:
			answeredScans = append(answeredScans, o)
			for _, row := range o.Result.Items {
				of(row.Key)
			}
		case unsure && o.Command.Op == command.Extend: // a hold may always last longer, so it explains nothing
		case o.Status == command.Done || unsure && o.Command.Op.Writes():
			e := &event{Op: *o, unsure: unsure}
			if unsure {
				e.Return = never
			}
			k := of(o.Key)
			if e.reportsEnding() { // Larch may have retried it, and an earlier copy made the hold
				earlier := &event{Op: *o, unsure: true}
				earlier.Return = never
				k.events = append(k.events, earlier)
			}
			k.events = append(k.events, e)
		}
	}
	keys := slices.SortedFunc(maps.Values(byKey), func(a, b *keyHistory) int { return cmp.Compare(a.key, b.key) })
	for _, o := range answeredScans {
		scans.Cases++
		if !wellFormed(o) {
			scans.Failf("%q: %s returned %s", o.Key, describeCommand(&o.Command), describeItems(o.Result.Items))
			continue
		}
		spreadScan(o, keys)
	}
	return keys
}

func wellFormed(scan *Op) bool {
	rows, end := scan.Result.Items, scan.Command.End
	from := scan.Key
	for _, row := range rows {
		if row.Key < from || end != "" && row.Key >= end {
			return false
		}
		from = row.Key + "\x00"
	}
	resume := scan.Result.Value
	return int64(len(rows)) <= scan.Command.N && (!scan.Result.More || resume == "" || resume >= from)
}

// spreadScan gives each key that a scan passed over a read of its own. That a key was left out is an answer too.
func spreadScan(scan *Op, keys []*keyHistory) {
	rows, end := scan.Result.Items, scan.Command.End
	switch cut := scan.Result.More || int64(len(rows)) == scan.Command.N; {
	case scan.Result.More && scan.Result.Value != "":
		end = scan.Result.Value
	case cut && len(rows) > 0:
		end = rows[len(rows)-1].Key + "\x00"
	case cut:
		return
	}
	i, _ := slices.BinarySearchFunc(keys, scan.Key, func(k *keyHistory, key string) int { return cmp.Compare(k.key, key) })
	for _, k := range keys[i:] {
		if end != "" && k.key >= end {
			break
		}
		e := &event{Op: *scan}
		e.Key, e.Pipeline, e.Result = k.key, 0, command.Result{}
		if len(rows) > 0 && rows[0].Key == k.key {
			e.Result.Items, rows = rows[:1], rows[1:]
		}
		k.events = append(k.events, e)
	}
}

func (e *event) hasID() bool { return e.Command.Op.Stock() || e.Command.Op == command.StockStatus }

// reportsEnding reports whether e is a RESERVE that was told how its hold has ended.
func (e *event) reportsEnding() bool {
	ended := e.Result.Code == command.Released || e.Result.Code == command.Expired
	return e.Command.Op == command.Reserve && !e.unsure && ended
}

// binding reports whether e's answer must also be given to every repeat. One that found no hold need not,
// nor one that says how a hold stands just now.
func (e *event) binding() bool {
	if e.Command.Op == command.StockStatus || e.reportsEnding() {
		return false
	}
	return !e.Command.Op.OnHold() || e.Result.Code != command.NoHold && e.Result.Code != command.WrongType
}

// mergeRepeats makes one event of the attempts at a command with an id. They
// take effect once, after the first was sent and before any was answered. This
// is what keeps the search small: an answered retry settles an unknown outcome.
// An extension is the exception, for each attempt at one is a command of its own.
func (k *keyHistory) mergeRepeats(v *Verdict, window time.Duration) {
	firstSent := map[string]time.Duration{}
	for _, e := range k.events {
		if at, ok := firstSent[e.Command.ID]; e.hasID() && (!ok || e.Call < at) {
			firstSent[e.Command.ID] = e.Call
		}
	}
	merged := map[command.Command]*event{}
	var grants []event
	k.events = slices.DeleteFunc(k.events, func(e *event) bool {
		if !e.hasID() || e.Command.Op == command.Extend || !e.unsure && !e.binding() {
			return false
		}
		e.repeat = e.Call-firstSent[e.Command.ID] >= window
		if e.repeat {
			return false
		}
		if e.Command.Op == command.Reserve && !e.unsure && e.Result.Code == command.OK {
			grants = append(grants, *e)
		}
		first := merged[e.Command]
		if first == nil {
			merged[e.Command] = e
			return false
		}
		v.Cases++
		if !first.unsure && !e.unsure && !sameAnswer(e.Command.Op, &first.Result, &e.Result) {
			v.Failf("%q: %s, but also %s", k.key, first, e)
		}
		first.absorb(e)
		return true
	})
	// A RESERVE that is granted again also says that its hold has been neither released nor expired since.
	for _, again := range grants {
		first := merged[again.Command]
		if again.Call > first.Return && sameAnswer(command.Reserve, &first.Result, &again.Result) {
			again.Pipeline = 0
			k.events = append(k.events, &again)
		}
	}
}

func (e *event) absorb(other *event) {
	if other.Call <= e.Return {
		e.Pipeline = 0 // either attempt may be the one that took effect
	}
	if other.Return < e.Return {
		e.Client, e.Return, e.Result, e.unsure = other.Client, other.Return, other.Result, false
	}
	e.Call = min(e.Call, other.Call)
}

// number fills in each event's slots and its place in its pipeline.
func (k *keyHistory) number() {
	ids, pipelines := map[string]*slot{}, map[uint64]*slot{}
	lastSure := map[uint64]int{}
	for _, e := range k.events {
		if e.hasID() {
			claim(ids, e.Command.ID)
		}
		if e.Pipeline != 0 {
			e.place, e.after = claim(pipelines, e.Pipeline), lastSure[e.Pipeline]
			if !e.unsure {
				lastSure[e.Pipeline] = e.place
			}
		}
	}
	for _, e := range k.events {
		if e.hasID() {
			e.id = *ids[e.Command.ID]
		}
		if e.Pipeline != 0 {
			e.pipeline = *pipelines[e.Pipeline]
		}
	}
}

// claim counts one more event into name's slot, and returns the count.
func claim[K comparable](slots map[K]*slot, name K) int {
	if slots[name] == nil {
		slots[name] = &slot{number: len(slots) + 1}
	}
	slots[name].events++
	return slots[name].events
}
