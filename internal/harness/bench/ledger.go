package bench

import (
	"fmt"
	"iter"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/sys/prefetch"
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
	dirty    bool // the key is to be audited
	recorded bool // the key needs a row even if it is not dirty, since firstCount does not tell its count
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

// inDemand is how many units are held, or are being asked for.
func (a *account) inDemand() int64 { return a.possible.reserved - a.sure.ended }

// onShelf is how many units will be available if everything that has been sent succeeds.
func (a *account) onShelf() int64 {
	return a.base.hi + a.possible.added - a.possible.taken - a.possible.reserved + a.sure.freed
}

// runsLow reports whether the key should be restocked before somebody asks for a quantity.
func (a *account) runsLow(quantity int64) bool { return a.onShelf() < quantity+a.inDemand()/2 }

// endHold takes back the endings that were allowed for a hold or a line, and records what it did.
func (a *account) endHold(quantity int64, mayBeEnded, mayBeFreed bool, did flows) {
	if mayBeEnded {
		a.possible.ended -= quantity
	}
	if mayBeFreed {
		a.possible.freed -= quantity
	}
	for _, f := range []*flows{&a.sure, &a.possible} {
		f.sold, f.freed, f.ended = f.sold+did.sold, f.freed+did.freed, f.ended+did.sold+did.freed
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

// row is what the ledger's table has of a key: a number of 31 bits, its kind, and whether the key is dirty.
// The zero row says nothing.
type row uint64

// The kinds of row, and the bit of a dirty one.
const (
	exactRow row = 1 + iota // the number is on hand, and nothing is held
	notedRow                // it is an index in ledger.notes
	openRow                 // it is an index in ledger.accounts
	dirtyRow                // of the first two kinds: this run has written the key
)

func newRow(kind row, number uint32) row { return row(number)<<3 | kind }

func (r row) kind() row      { return r % dirtyRow }
func (r row) dirty() bool    { return r&dirtyRow != 0 }
func (r row) number() uint32 { return uint32(r >> 3) }

// note is what is known of a key at rest.
type note struct {
	lo, hi, stray int32
	foreign       bool
}

const maxCount = math.MaxInt32 - 1

// anything is the note of a key of which nothing is known.
var anything = note{hi: maxCount, stray: maxCount, foreign: true}

func exactly(count int64) note { return note{lo: int32(count), hi: int32(count)} }

func (n note) exact() bool { return n == exactly(int64(n.lo)) }

// note returns what is known of the key, if no write to it is in flight and no hold is open.
func (a *account) note() note {
	change := a.sure.added - a.sure.taken - a.sure.sold
	clamp := func(n int64) int32 { return int32(min(max(n, 0), maxCount)) }
	return note{clamp(a.base.lo + change), clamp(a.base.hi + change), clamp(a.sure.stray), a.foreign && a.sure.stray > 0}
}

// ledger is what a lane knows of its keys. It has rows for those that are in use, or may not be as they were loaded.
type ledger struct {
	seed   uint64
	loaded bool // firstCount gives the counts that rows do not
	// briefHolds means that no hold outlasts its run. Every key whose count is learned is then audited too.
	briefHolds bool

	rows     *table
	notes    slab[note]
	accounts slab[account]

	file        *os.File // may be nil; see OpenLedger
	unannounced []byte
	fileErr     error
}

func newLedger(seed uint64, r *reserve) ledger {
	return ledger{seed: seed, rows: newTable(r), notes: slab[note]{reserve: r}, accounts: slab[account]{reserve: r}}
}

// recall returns what is known of a key that has no account.
func (g *ledger) recall(slot int64, r row) note {
	switch {
	case r.kind() == exactRow:
		return exactly(int64(r.number()))
	case r.kind() == notedRow:
		return *g.notes.at(r.number())
	case g.loaded:
		return exactly(firstCount(g.seed, slot))
	case g.briefHolds:
		return note{hi: maxCount}
	}
	return anything
}

// replace gives a key another row, and frees any note of the one that it had.
func (g *ledger) replace(slot int64, old, r row) {
	if old.kind() == notedRow {
		g.notes.free(old.number())
	}
	g.rows.set(slot, r)
}

// rowOf returns a row that stands for a note, and is not dirty.
func (g *ledger) rowOf(n note) row {
	if n.exact() {
		return newRow(exactRow, uint32(n.lo))
	}
	index, kept := g.notes.take()
	*kept = n
	return newRow(notedRow, index)
}

// prefetchDetails asks for the note or the account of a key whose row has been prefetched.
func (g *ledger) prefetchDetails(slot int64) {
	switch r := g.rows.get(slot); r.kind() {
	case notedRow:
		prefetch.Write(g.notes.at(r.number()))
	case openRow:
		prefetch.Write(g.accounts.at(r.number()))
	}
}

// open returns a key's account with one more user.
func (g *ledger) open(slot int64) *account {
	r := g.rows.get(slot)
	if r.kind() == openRow {
		a := g.accounts.at(r.number())
		a.users++
		return a
	}
	n := g.recall(slot, r)
	index, a := g.accounts.take()
	*a = account{index: index, slot: slot, users: 1, base: span{int64(n.lo), int64(n.hi)}, foreign: n.foreign}
	a.sure.stray, a.recorded = int64(n.stray), r != 0 || !g.loaded
	a.dirty = r.dirty() || g.briefHolds && !n.exact()
	g.replace(slot, r, newRow(openRow, index))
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
	switch {
	case a.dirty:
		g.rows.set(a.slot, g.rowOf(a.note())|dirtyRow)
	case a.recorded:
		g.rows.set(a.slot, g.rowOf(a.note()))
	default:
		g.rows.delete(a.slot)
	}
	g.accounts.free(a.index)
}

// written reports whether this run has written a row's key. With nothing in flight, only a write keeps an account open.
func (r row) written() bool { return r.dirty() || r.kind() == openRow }

// written lists, in order, the keys that this run has written.
func (g *ledger) written() (slots []int64) {
	slots = make([]int64, 0, g.rows.len()) // what is never touched takes no memory
	for slot, r := range g.rows.all() {
		if r.written() {
			slots = append(slots, slot)
		}
	}
	slices.Sort(slots)
	return slots
}

// overdue returns how much of a key at rest is not known to have expired, although it should have.
func (g *ledger) overdue(slot int64) int32 {
	if r := g.rows.get(slot); r.kind() == notedRow && !g.recall(slot, r).foreign {
		return g.recall(slot, r).stray
	}
	return 0
}

// all yields what is known of each key that may not be as it was loaded.
func (g *ledger) all() iter.Seq2[int64, note] {
	return func(yield func(int64, note) bool) {
		for slot, r := range g.rows.all() {
			n := anything
			if r.kind() != openRow {
				n = g.recall(slot, r)
			} else if a := g.accounts.at(r.number()); !a.dirty {
				n = a.note()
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
