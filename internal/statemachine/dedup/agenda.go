package dedup

import "github.com/larchkv/larch/internal/base/ticks"

// Agenda is what a table waits for in order to forget its records. It lets an idle range go without entries meanwhile.
type Agenda struct {
	unpegged          bool       // some record is covered by no peg
	firstPeg, lastPeg ticks.Tick // zero if no record waits for a peg to ripen
	lastNonce         ticks.Tick // zero if the horizon has passed every nonce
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
	a.unpegged = t.latest >= meta.Forgotten
	if n := len(meta.Pegs); n > 0 && a.unpegged {
		a.firstPeg, a.lastPeg = meta.Pegs[0].Tick, meta.Pegs.Last()
		a.unpegged = t.latest >= meta.Pegs[n-1].Clock
	}
	return a
}

// Due reports whether the range should be given an entry with a peg and the latest tick.
func (a Agenda) Due(heard ticks.Reading) bool {
	switch {
	case a.unpegged && (a.lastPeg == 0 || heard.PegDue(a.lastPeg)):
		return true
	case a.lastPeg != 0 && (heard.Ends(a.firstPeg) || heard.Hastens(a.lastPeg)):
		return true
	}
	return a.lastNonce != 0 && a.lastNonce < heard.Horizon()
}
