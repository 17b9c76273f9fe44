package dedup

import (
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
)

// StretchedPeg returns a peg that reaches the range's present clock, if the table has had no record since its last
// peg. Otherwise it returns the zero Peg. A Tick of zero says that nothing from before the Clock is remembered.
//
// An idle range makes no pegs. Without this one, its merge would keep a busy neighbour's ids for another window.
func (t *Table) StretchedPeg() ticks.Peg {
	if agenda := t.Agenda(); !agenda.unpegged {
		return ticks.Peg{Clock: t.meta.Clock, Tick: agenda.lastPeg}
	}
	return ticks.Peg{}
}

// Stretch takes a StretchedPeg ahead of a merge. If it says that nothing is remembered, the table forgets as far as
// either range has anywhere, so that the merged range needs no statedb.Sector for the difference.
func (t *Table) Stretch(peg ticks.Peg, forgottenAnywhere time.Duration) {
	if peg.Tick != 0 {
		t.AddPeg(peg)
	} else {
		t.meta.Forgotten = max(t.meta.Forgotten, min(peg.Clock, forgottenAnywhere))
	}
}

// NoteAbsorbed tells the table that its tree now has another's records too.
func (t *Table) NoteAbsorbed(other *Table) {
	t.latest = max(t.latest, other.latest)
	t.NoteUnseenRecords()
}
