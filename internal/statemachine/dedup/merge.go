package dedup

import (
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
)

// StretchedMark returns a mark that reaches the range's present clock, if the table has had no record since its last
// mark. Otherwise it returns the zero Mark. A Tick of zero says that nothing from before the Clock is remembered.
//
// An idle range makes no marks. Without this one, its merge would keep a busy neighbour's ids for another window.
func (t *Table) StretchedMark() ticks.Mark {
	if agenda := t.Agenda(); !agenda.unmarked {
		return ticks.Mark{Clock: t.meta.Clock, Tick: agenda.lastMark}
	}
	return ticks.Mark{}
}

// Stretch takes a StretchedMark ahead of a merge. If it says that nothing is remembered, the table forgets as far as
// either range has anywhere, so that the merged range needs no statedb.Sector for the difference.
func (t *Table) Stretch(mark ticks.Mark, forgottenAnywhere time.Duration) {
	if mark.Tick != 0 {
		t.AddMark(mark)
	} else {
		t.meta.Forgotten = max(t.meta.Forgotten, min(mark.Clock, forgottenAnywhere))
	}
}

// NoteAbsorbed tells the table that its tree now has another's records too.
func (t *Table) NoteAbsorbed(other *Table) {
	t.latest = max(t.latest, other.latest)
	t.NoteUnseenRecords()
}
