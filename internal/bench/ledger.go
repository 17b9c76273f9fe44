package bench

import (
	"fmt"
	"math"
	"slices"
	"sync"
)

// flows counts the units that have moved through one key since its account was opened.
type flows struct {
	added, reserved int64
	sold, freed     int64 // a hold is freed when it is released or expires
	ended           int64 // sold or freed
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
	index uint32 // in ledger.accounts
	slot  int64
	users int  // commands in flight, live holds, and commands whose fate was never learned
	base  span // on hand when the account was opened; answers narrow it if it was not known
	dirty bool // the row does not tell this key's count

	sure     flows // acknowledged
	possible flows // sent, or old enough to expire, and not known to have done nothing
}

// The following bound an answer, less the base, to a command that was sent when sure was before.

func (a *account) onHand(before *flows) span {
	return span{before.added - a.possible.sold, a.possible.added - before.sold}
}

func (a *account) held(before *flows) span {
	return span{before.reserved - a.possible.ended, a.possible.reserved - before.ended}
}

func (a *account) available(before *flows) span {
	return span{
		before.added - a.possible.reserved + before.freed,
		a.possible.added - before.reserved + a.possible.freed,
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
	count   int32  // on hand plus one; zero if the key is as it was loaded
	account uint32 // index plus one; zero if none is open
}

// ledger is what a lane knows of its keys.
type ledger struct {
	seed     uint64
	loaded   bool // firstCount gives the counts that rows do not
	rows     []row
	accounts []*account
	spare    []*account
}

func newLedger(seed uint64, slots int64) ledger {
	const rowsPerPage = 512
	rows := make([]row, slots)
	for i := 0; i < len(rows); i += rowsPerPage {
		rows[i].count = 0 // takes the page fault now, not during a trial
	}
	return ledger{seed: seed, rows: rows}
}

// open returns a key's account with one more user.
func (g *ledger) open(slot int64) *account {
	r := &g.rows[slot]
	if r.account == 0 {
		a := g.newAccount()
		*a = account{index: a.index, slot: slot}
		switch {
		case r.count != 0:
			a.base = span{int64(r.count - 1), int64(r.count - 1)}
		case g.loaded:
			a.base = span{firstCount(g.seed, slot), firstCount(g.seed, slot)}
		default:
			a.base, a.dirty = span{0, math.MaxInt32 - 1}, true
		}
		r.account = a.index + 1
	}
	a := g.accounts[r.account-1]
	a.users++
	return a
}

func (g *ledger) newAccount() *account {
	if n := len(g.spare); n > 0 {
		a := g.spare[n-1]
		g.spare = g.spare[:n-1]
		return a
	}
	g.accounts = append(g.accounts, &account{index: uint32(len(g.accounts))})
	return g.accounts[len(g.accounts)-1]
}

// leave drops one user. An account that nobody uses and whose count is exact goes back into its row.
func (g *ledger) leave(a *account) {
	if a.users--; a.users > 0 || a.base.lo != a.base.hi {
		return
	}
	r := &g.rows[a.slot]
	if a.dirty {
		r.count = int32(a.base.lo+a.sure.added-a.sure.sold) + 1
	}
	r.account = 0
	g.spare = append(g.spare, a)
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
	if w.count++; len(w.examples) < maxExamples {
		w.examples = append(w.examples, describe())
	}
}

func (w *wrongAnswers) summary() (count int64, examples []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.count, slices.Clone(w.examples)
}
