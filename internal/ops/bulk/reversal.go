package bulk

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file judges, from the events since an import, what its undo must do to each key. It asks the cluster nothing.

// A Reversal is what an undo does to one key.
type Reversal struct {
	Key   string `json:"key"`
	Delta int64  `json:"delta"`
	// Count is the key's count afterwards, less any shortfall. Short says that this is below what is held.
	Count int64 `json:"count"`
	Short bool  `json:"short,omitempty"`
	// Skipped says why the key is left alone, if it is.
	Skipped string `json:"skipped,omitempty"`
	// Earlier says that another run had reversed the key before this one came to it.
	Earlier bool `json:"earlier,omitempty"`
}

// A trace is what has happened to a key since the import changed it.
type trace struct {
	delta        int64         // of the import
	count, held  int64         // after the last event
	reversed     *client.Stock // as the undo's addition left it, or nil before that
	reversedHere bool          // the range has said that this run's addition was no repeat
	recounted    bool          // by a stock-take or a deletion
	overflowed   bool          // the range has refused the addition, for good
	reimported   []string      // by the imports with these ids, which have not been reversed here
}

// Note takes the next event, and keeps its strings.
func (u *Undo) Note(e client.Event) {
	switch delta := e.OnHandDelta - e.ShortfallDelta; {
	case e.Kind != "import":
	case e.ID == u.ID:
		if u.span.Contains(e.Key) {
			u.keys[e.Key] = &trace{delta: delta}
		}
	case delta != 0:
		u.changedRows[e.ID]++
	default: // the first row that a load has confirmed, which is judged like the rest of those
		u.changedRows[e.ID] += 0
		if first, isKnown := u.firstConfirmed[e.ID]; !isKnown || e.Key < first {
			u.firstConfirmed[e.ID] = e.Key
		}
		return
	}
	t := u.keys[e.Key]
	if t == nil {
		return
	}
	t.count, t.held = e.OnHand-e.Shortfall, e.Held
	switch undone, isUndo := strings.CutPrefix(e.ID, undoPrefix); {
	case e.Kind == "set" || e.Kind == "del":
		t.recounted = true
	case e.Kind == "import" && e.ID != u.ID:
		t.reimported = append(t.reimported, e.ID)
	case e.Kind == "add" && isUndo:
		if undone == u.ID {
			t.reversed = new(e.Stock)
		}
		t.reimported = slices.DeleteFunc(t.reimported, func(id string) bool { return id == undone })
	}
}

// Plan returns a Reversal for each key that the import has changed, in order of key.
func (u *Undo) Plan() (plan []Reversal) {
	confirmers := u.confirmers()
	for _, key := range slices.Sorted(maps.Keys(u.keys)) {
		if t := u.keys[key]; t.delta != 0 {
			r := t.reversal(key, confirmers)
			r.Earlier = t.reversed != nil
			plan = append(plan, r)
		}
	}
	return plan
}

// A confirmer is an import that may have found the count of some keys right, without an event.
type confirmer struct {
	id      string
	mayHave func(key string) bool
}

// confirmers returns the imports that stand, have run since this one began, and have left some of their rows unchanged.
// Most such rows have no event, so any key that those imports' records admit may have had its count confirmed.
func (u *Undo) confirmers() (confirmers []confirmer) {
	began, _ := command.ParseCursor(u.record.Origin.Cursor) // as NewUndo has
	for _, other := range u.others {
		standing := other.record.standing()
		changed, hasEvents := u.changedRows[standing.Import]
		// Every load that sets or confirms a count has an event, though not always among the keys that we read.
		mayRunUnseen := other.record.mayBeRunning() && other.record.Origin.span().Start < u.Cursor.Start
		ranSince := hasEvents || mayRunUnseen || standing.follows(began, u.Began)
		if ranSince && changed < other.Rows {
			confirmers = append(confirmers, confirmer{standing.Import, other.record.admitter()})
		}
	}
	// An import's record may have been deleted, and in format 9 a program's own loads are quiet too.
	for _, id := range slices.Sorted(maps.Keys(u.firstConfirmed)) {
		if !u.recordedIDs[id] {
			confirmers = append(confirmers, confirmer{id, keyspace.Span{Start: u.firstConfirmed[id]}.Contains})
		}
	}
	return confirmers
}

// reversal returns what the undo has done to a key, if the feed has told of that, and otherwise what it would do now.
func (t *trace) reversal(key string, confirmers []confirmer) Reversal {
	if after := t.reversed; after != nil {
		return Reversal{Key: key, Delta: -t.delta, Count: counted(*after), Short: after.Shortfall > 0}
	}
	if why := t.whySkipped(key, confirmers); why != "" {
		return Reversal{Key: key, Count: t.count, Skipped: why}
	}
	count := t.count - t.delta
	return Reversal{Key: key, Delta: -t.delta, Count: count, Short: count < t.held}
}

// whySkipped says why a key's count no longer rests on the import, if it may not.
func (t *trace) whySkipped(key string, confirmers []confirmer) string {
	switch {
	case t.recounted:
		return "has been counted or deleted since"
	case len(t.reimported) > 0:
		return "has been imported again since"
	case t.overflowed, (t.count-t.delta < t.count) != (t.delta > 0):
		return "would get a count that does not fit in 64 bits"
	}
	for _, other := range confirmers {
		if other.mayHave(key) {
			return fmt.Sprintf("may have had its count confirmed by the later import %q", other.id)
		}
	}
	return ""
}
