package bench

import (
	"fmt"
	"iter"
	"math"
	"os"
	"slices"
	"sync"
)

// flows counts the units that have moved through one key since its account was opened.
type flows struct {
	added, taken int64 // by adds above and below zero
	reserved     int64
	sold, freed  int64 // a hold is freed when it is released or expires
	ended        int64 // sold or freed

	// stray is no flow, and is kept only among the sure ones. It is the most that may be held by holds
	// that the ledger does not follow: an earlier run's, or ones that are overdue. They can only expire.
	stray int64
}

// change records an add, or with a sign of -1 takes it back.
func (f *flows) change(delta, sign int64) {
	if delta < 0 {
		f.taken -= delta * sign
	} else {
		f.added += delta * sign
	}
}

// span is the numbers from lo to hi, both included.
type span struct{ lo, hi int64 }

func (s span) String() string {
	if s.lo == s.hi {
		return fmt.Sprint(s.lo)
	}
	return fmt.Sprintf("%d to %d", s.lo, s.hi)
}

// account is what is known of a key that has commands in flight or live holds.
//
// A linearizable answer reflects every command that was acknowledged before its
// own was sent, and none that was sent after it arrived. So it lies between
// bounds made from a copy of sure taken at sending and possible on arrival.
type account struct {
	index    uint32 // in ledger.accounts
	slot     int64
	users    int  // commands in flight, live holds, and commands whose fate was never learned
	base     span // on hand when the account was opened; answers narrow it if it was not known
	dirty    bool // its count belongs in its row
	learning bool // it was opened without an exact count
	foreign  bool // stray holds may be an earlier run's, and so need not be overdue

	sure     flows // acknowledged
	possible flows // sent, or old enough to expire, and not known to have done nothing
}

// The following bound an answer, less the base, to a command that was sent when sure was before.

func (a *account) onHand(before *flows) span {
	return span{before.added - a.possible.taken - a.possible.sold, a.possible.added - before.taken - before.sold}
}

func (a *account) held(before *flows) span {
	return span{before.reserved - a.possible.ended, a.possible.reserved - before.ended + before.stray}
}

func (a *account) available(before *flows) span {
	return span{
		before.added - a.possible.taken - a.possible.reserved + before.freed - before.stray,
		a.possible.added - before.taken - before.reserved + a.possible.freed,
	}
}

// admit reports whether the base plus some number in change can lie in seen,
// and if so narrows the base to match. It also returns what was allowed.
func (a *account) admit(seen, change span) (allowed span, ok bool) {
	allowed = span{a.base.lo + change.lo, a.base.hi + change.hi}
	if seen.hi < max(allowed.lo, 0) || seen.lo > allowed.hi {
		return allowed, false
	}
	a.base = span{max(a.base.lo, seen.lo-change.hi), min(a.base.hi, seen.hi-change.lo)}
	return allowed, true
}

// row is what is known of a key at rest. It holds no pointer, so hundreds of
// millions of them cost the garbage collector nothing.
type row struct {
	count   int32  // on hand plus one; zero if this run has not changed it; or inexact
	account uint32 // index plus one; zero if none is open
}

// inexact is the count of a row that was changed, and has a note.
const inexact = -1

// note is what is known of a key at rest, if that is less than its count or comes from an earlier run.
type note struct {
	lo, hi, stray int32
	foreign       bool
}

const maxCount = math.MaxInt32 - 1

// anything is the note of a key of which nothing is known.
var anything = note{hi: maxCount, stray: maxCount, foreign: true}

func exactly(count int64) note { return note{lo: int32(count), hi: int32(count)} }

// ledger is what a lane knows of its keys. Its rows are either dense, one for
// every key, or sparse, for only those that are in use or have been written.
type ledger struct {
	seed     uint64
	loaded   bool // firstCount gives the counts that rows and notes do not
	dense    []row
	sparse   *table[row]
	notes    *table[note]
	accounts slab[account]

	file        *os.File // may be nil; see OpenLedger
	unannounced []byte
	fileErr     error
}

func newDenseLedger(seed uint64, slots int64) ledger {
	const rowsPerPage = 512
	rows := make([]row, slots)
	for i := 0; i < len(rows); i += rowsPerPage {
		rows[i].count = 0 // takes the page fault now, not during a trial
	}
	return ledger{seed: seed, dense: rows, notes: newTable[note]()}
}

func newSparseLedger(seed uint64) ledger {
	return ledger{seed: seed, sparse: newTable[row](), notes: newTable[note]()}
}

func (g *ledger) row(slot int64) row {
	if g.sparse != nil {
		r, _ := g.sparse.get(slot)
		return r
	}
	return g.dense[slot]
}

func (g *ledger) setRow(slot int64, r row) {
	switch {
	case g.sparse == nil:
		g.dense[slot] = r
	case r == row{}:
		g.sparse.delete(slot)
	default:
		g.sparse.set(slot, r)
	}
}

// recall returns what is known of a key that has no account.
func (g *ledger) recall(slot int64, r row) note {
	if r.count > 0 {
		return exactly(int64(r.count - 1))
	}
	n, noted := g.notes.get(slot)
	switch {
	case noted:
		return n
	case g.loaded:
		return exactly(firstCount(g.seed, slot))
	case g.sparse == nil: // the holds of those profiles do not outlast their run
		return note{hi: maxCount}
	}
	return anything
}

// open returns a key's account with one more user.
func (g *ledger) open(slot int64) *account {
	r := g.row(slot)
	if r.account == 0 {
		n := g.recall(slot, r)
		index, a := g.accounts.take()
		*a = account{index: index, slot: slot, base: span{int64(n.lo), int64(n.hi)}, foreign: n.foreign}
		a.sure.stray, a.learning = int64(n.stray), n != exactly(int64(n.lo))
		a.dirty = r.count != 0 || a.learning && g.sparse == nil
		r.account = index + 1
		g.setRow(slot, r)
	}
	a := g.accounts.at(r.account - 1)
	a.users++
	return a
}

// write must come before any write to the key is sent.
func (g *ledger) write(a *account) {
	if !a.dirty && g.file != nil {
		g.unannounced = appendRecord(g.unannounced, a.slot, anything)
	}
	a.dirty = true
}

// leave drops one user. An account that nobody uses goes back into its row, or a note.
func (g *ledger) leave(a *account) {
	a.users--
	if a.users > 0 {
		return
	}
	change := a.sure.added - a.sure.taken - a.sure.sold
	clamp := func(n int64) int32 { return int32(min(max(n, 0), maxCount)) }
	n := note{clamp(a.base.lo + change), clamp(a.base.hi + change), clamp(a.sure.stray), a.foreign && a.sure.stray > 0}
	var r row
	switch {
	case a.dirty && n == exactly(int64(n.lo)):
		r.count = n.lo + 1
		g.notes.delete(a.slot)
	case a.dirty:
		r.count = inexact
		g.notes.set(a.slot, n)
	case a.learning:
		g.notes.set(a.slot, n)
	}
	g.setRow(a.slot, r)
	g.accounts.free(a.index)
}

// written lists, in order, the keys of a sparse ledger that this run has written.
func (g *ledger) written() []int64 {
	slots := make([]int64, 0, g.sparse.len())
	for slot := range g.sparse.all() {
		slots = append(slots, slot)
	}
	slices.Sort(slots)
	return slots
}

// overdue returns how much of a key at rest is not known to have expired, although it should have.
func (g *ledger) overdue(slot int64) int32 {
	n, _ := g.notes.get(slot)
	if !n.foreign && g.row(slot).account == 0 {
		return n.stray
	}
	return 0
}

// all yields what a sparse ledger knows of each key that may not be as it was loaded.
func (g *ledger) all() iter.Seq2[int64, note] {
	return func(yield func(int64, note) bool) {
		for slot, n := range g.notes.all() {
			if g.row(slot) == (row{}) && !yield(slot, n) {
				return
			}
		}
		for slot, r := range g.sparse.all() {
			n := g.recall(slot, r)
			if r.account != 0 && g.accounts.at(r.account-1).dirty {
				n = anything
			}
			if !yield(slot, n) {
				return
			}
		}
	}
}

// wrongAnswers counts the answers that no correct store could have given, and keeps the first few.
type wrongAnswers struct {
	mu       sync.Mutex
	count    int64
	examples []string
}

const maxExamples = 10

func (w *wrongAnswers) add(describe func() string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.count++
	if len(w.examples) < maxExamples {
		w.examples = append(w.examples, describe())
	}
}

func (w *wrongAnswers) summary() (count int64, examples []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.count, slices.Clone(w.examples)
}
