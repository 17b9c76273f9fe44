package dedup

import "github.com/larchkv/larch/internal/base/ticks"

// Agenda is what a table waits for in order to forget its records. It lets an idle range go without entries meanwhile.
type Agenda struct {
	unmarked            bool       // some record is covered by no mark
	firstMark, lastMark ticks.Tick // zero if no record waits for a mark to ripen
	lastNonce           ticks.Tick // zero if the horizon has passed every nonce
}

// Agenda returns the table's. Loads with deadlines are too few to be on it.
func (t *Table) Agenda() (a Agenda) {
	meta := t.meta
	if !t.trees.HasIDs() {
		return a
	}
	if meta.LastNonce >= meta.Horizon {
		a.lastNonce = meta.LastNonce
	}
	a.unmarked = t.latest >= meta.Forgotten
	if n := len(meta.Marks); n > 0 && a.unmarked {
		a.firstMark, a.lastMark = meta.Marks[0].Tick, meta.Marks.Last()
		a.unmarked = t.latest >= meta.Marks[n-1].Clock
	}
	return a
}

// Due reports whether the range should be given an entry with a mark and the latest tick.
func (a Agenda) Due(heard ticks.Reading) bool {
	switch {
	case a.unmarked && (a.lastMark == 0 || heard.MarkDue(a.lastMark)):
		return true
	case a.lastMark != 0 && (heard.Ends(a.firstMark) || heard.Hastens(a.lastMark)):
		return true
	}
	return a.lastNonce != 0 && a.lastNonce < heard.Horizon()
}
