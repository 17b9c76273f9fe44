// Package rules is the meaning of every command on one key, as pure functions.
//
// A command sees the key's row and the Outcome kept under the command's id, and
// may change both. Where they are stored, and for how long, is not known here.
// For a stock record, Held is the sum of the quantities of the Outcomes that
// are Live, and of what carts have Pinned. Outcomes outlast a deleted record,
// so the row beside one that is not Live may be of any Kind.
package rules

import (
	"math"
	"strconv"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// Kind says what a key holds. The numbers are part of the disk format.
type Kind uint8

// The kinds.
const (
	Missing Kind = iota
	Plain
	Stock
)

// Row is what a key holds.
type Row struct {
	Kind Kind
	// Count is the last stock-take, plus deliveries, less sales. Only a forced change takes it below Held, and it
	// may then be negative. Callers see it as OnHand less Shortfall. Since both are derived, whatever lowers Held
	// or raises Count pays off a shortfall first, with no rule of its own.
	Count int64
	Held  int64
	Value string

	// Pinned is the part of Held that the lines of carts have. It does not expire.
	Pinned int64
	// Embedded is the part of Pinned whose lines are stored only in their carts' records.
	Embedded int64
	// Incoming is the sum of the credits that adjustments have been granted, and have yet to make.
	// Invariant: Count + Incoming fits in 64 bits.
	Incoming int64

	// These say when the rest of Held expires, and are zero if there is none. Package holds keeps them.
	Due     time.Duration // by the range's clock, in whole milliseconds; no hold expires before it
	Indexed bool          // they may expire at different times

	// Provisional says that the record exists only for the sake of Incoming, and goes if no credit is made.
	Provisional bool
	// Listed says that the range lists the key as having a shortfall. Package apply keeps it.
	Listed bool
}

// Exists reports whether callers see anything at the key. A provisional record may go again without an event.
func (row Row) Exists() bool { return row.Kind != Missing && !row.Provisional }

// OnHand is the count that callers see. Holds stand whatever is forced, so it is never below Held.
func (row Row) OnHand() int64 { return max(row.Count, row.Held) }

// Available is how many units can be reserved or taken away. It is zero while there is a shortfall.
func (row Row) Available() int64 { return row.OnHand() - row.Held }

// Shortfall is how many units have been sold or promised beyond those that exist.
func (row Row) Shortfall() int64 { return row.OnHand() - row.Count }

// ShowsSameCounts reports whether callers see the same stock record in two rows, or see one in neither.
func (row Row) ShowsSameCounts(other Row) bool {
	isRecord, otherIsRecord := row.Kind == Stock && !row.Provisional, other.Kind == Stock && !other.Provisional
	return isRecord == otherIsRecord && row.Count == other.Count && row.Held == other.Held
}

// CountsValid reports whether Held is not negative, the shortfall fits in 64 bits, and the lines of carts fit
// the counts, as in every stored row.
func (row Row) CountsValid() bool {
	return row.Held >= 0 && row.Count >= row.Held-math.MaxInt64 && row.linesValid()
}

// Fate is what has become of a hold. The numbers are part of the disk format.
type Fate uint8

// A hold is Live at first, and then ends once.
const (
	NoHold Fate = iota // the command was no reserve, or was refused
	Live
	Committed
	Released
	Expired
)

// Outcome is what is remembered under an id: the command that first used it,
// and that command's answer. The zero Outcome is an unused id.
type Outcome struct {
	Op     command.Op
	If     command.Condition
	Force  bool
	Code   command.Code
	Fate   Fate
	N, M   int64
	Answer int64
}

// Status answers a StockStatus.
func (r Outcome) Status() command.IDStatus {
	switch {
	case r.Op == 0:
		return command.IDUnknown
	case r.Code != command.OK:
		return command.IDRefused
	case r.Op == command.CartReserve && r.Fate == NoHold: // the line of a cart is never Live, since it cannot expire
		return command.IDHeld
	}
	return statusOfFate[r.Fate]
}

var statusOfFate = [...]command.IDStatus{
	NoHold: command.IDApplied, Live: command.IDHeld,
	Committed: command.IDCommitted, Released: command.IDReleased, Expired: command.IDExpired,
}

// isOf reports whether c repeats the command that r remembers, with the same arguments.
func (r Outcome) isOf(c *command.Command) bool {
	sameKind := r.Op == c.Op && r.If == c.If && r.Force == c.Force
	return sameKind && r.N == c.N && r.M == c.M
}

// Read answers a Get, Exists or StockGet.
func Read(c *command.Command, row Row) command.Result {
	switch op := c.Op; {
	case op == command.Exists:
		return command.Result{Found: row.Exists()}
	case op == command.Get && !c.Fits(len(row.Value)):
		return command.Result{Found: true, More: true, N: int64(len(row.Value))}
	case op == command.Get && (row.Kind == Plain || !row.Exists()):
		return command.Result{Found: row.Kind == Plain, Value: row.Value}
	case op == command.StockGet && row.Kind != Plain:
		return command.Result{N: row.OnHand(), Held: row.Held, Shortfall: row.Shortfall()}
	}
	return command.Result{Code: command.WrongType}
}

// WritePlain carries out a Set, Del or Incr.
func WritePlain(c *command.Command, row *Row) command.Result {
	if row.Kind == Stock {
		return command.Result{Code: command.WrongType}
	}
	present := row.Kind == Plain
	switch c.Op {
	case command.Del:
		*row = Row{}
		return command.Result{Found: present}
	case command.Incr:
		return increment(c.N, row)
	}
	allowed := c.If == command.Always || c.If == command.IfAbsent && !present ||
		c.If == command.IfPresent && present || c.If == command.IfEqual && present && row.Value == c.Expect
	if allowed {
		*row = Row{Kind: Plain, Value: c.Value}
	}
	return command.Result{Found: allowed}
}

func increment(by int64, row *Row) command.Result {
	var n int64
	if row.Kind == Plain {
		const longest = len("-9223372036854775808") // ParseInt would copy a megabyte into its error
		var err error
		n, err = strconv.ParseInt(row.Value[:min(len(row.Value), longest)], 10, 64)
		// Like Redis, accept only the one way of writing each number.
		if err != nil || strconv.FormatInt(n, 10) != row.Value {
			return command.Result{Code: command.NotInteger}
		}
	}
	if overflows(n, by) {
		return command.Result{Code: command.Overflow}
	}
	*row = Row{Kind: Plain, Value: strconv.FormatInt(n+by, 10)}
	return command.Result{N: n + by}
}

func overflows(a, b int64) bool {
	return b > 0 && a > math.MaxInt64-b || b < 0 && a < math.MinInt64-b
}

// WriteStock carries out a stock command, given the Outcome under its id. If it
// makes a hold or accepts an Extend, the caller must then set the hold's Deadline.
func WriteStock(c *command.Command, row *Row, outcome *Outcome, format formats.Version) command.Result {
	unused := outcome.Op == 0
	switch {
	case unused && row.Kind == Plain && c.Op.OnHold(): // like NoHold, it leaves the name to a reserve
		return command.Result{Code: command.WrongType}
	case c.Op.OnHold() && !unused && outcome.Op != command.Reserve && outcome.Op != command.Release:
		return command.Result{Code: command.Conflict}
	case c.Op == command.Extend: // the outcome stays as it is, for repeats of the reserve
		return command.Result{Code: extendAnswers[outcome.Fate]}
	case c.Op.OnHold():
		return command.Result{Code: end(c.Op, row, outcome)}
	case unused:
		*outcome = first(c, row, format)
	case outcome.Op == command.Release && c.Op == command.Reserve:
		return command.Result{Code: command.Released}
	case !outcome.isOf(c):
		return command.Result{Code: command.Conflict}
	case outcome.Fate == Released, outcome.Fate == Expired: // success would say that something is held or sold
		return command.Result{Code: commitAnswers[outcome.Fate]}
	}
	return command.Result{Code: outcome.Code, N: outcome.Answer}
}

// first carries out an add, a stock-take, a delete or a reserve whose id is new. Refusals
// get an Outcome too, or a delayed copy could succeed after its caller was told no.
func first(c *command.Command, row *Row, format formats.Version) Outcome {
	r := Outcome{Op: c.Op, If: c.If, Force: c.Force, N: c.N, M: c.M, Code: refusal(c, row, format)}
	switch {
	case r.Code == command.Insufficient:
		r.Answer = row.Available()
	case r.Code == command.Mismatch && format >= formats.V12:
		r.Answer = row.Count - c.M // never zero, though it may wrap, so it differs from an earlier format's refusal
	case r.Code != command.OK:
	case c.Op == command.StockAdd:
		row.setCount(row.Count + c.N)
		r.Answer = row.OnHand()
	case c.Op == command.StockSet:
		row.setCount(c.N)
	case c.Op == command.StockDel:
		row.remove()
	case c.Op == command.Reserve:
		row.Held += c.N
		r.Answer, r.Fate = row.Available(), Live
	}
	return r
}

// refusal says why an add, a stock-take, a delete or a reserve cannot be carried out on row, or returns OK.
func refusal(c *command.Command, row *Row, format formats.Version) command.Code {
	switch {
	case row.Kind == Plain:
		return command.WrongType
	case c.If == command.IfEqual && c.M != row.guardedCount(format):
		return command.Mismatch
	case !c.Force && takesTooMuch(c, row):
		return command.Insufficient
	case c.Op == command.StockAdd && !row.canAdd(c.N), c.Op == command.StockSet && !row.hasRoomFor(c.N):
		return command.Overflow
	}
	return command.OK
}

// guardedCount returns what the guard of a stock-take compares. Every sale moves Count. OnHand, which formats before 12
// compare, stands still when a forced sale finds nothing available.
func (row Row) guardedCount(format formats.Version) int64 {
	if format < formats.V12 {
		return row.OnHand()
	}
	return row.Count
}

// canAdd reports whether the count and the shortfall would still fit in 64 bits after a change.
func (row Row) canAdd(delta int64) bool {
	changed := Row{Count: row.Count + delta, Held: row.Held, Incoming: row.Incoming}
	return !overflows(row.Count, delta) && changed.CountsValid()
}

// takesTooMuch reports whether c needs units that are held or do not exist. A delivery never does.
func takesTooMuch(c *command.Command, row *Row) bool {
	switch c.Op {
	case command.StockAdd:
		return c.N < -row.Available()
	case command.StockSet:
		return c.N < row.Held
	case command.StockDel:
		return row.Held > 0
	}
	return c.N > row.Available()
}

var (
	commitAnswers = [...]command.Code{
		NoHold: command.NoHold, Committed: command.OK, Released: command.Released, Expired: command.Expired,
	}
	releaseAnswers = [len(commitAnswers)]command.Code{Committed: command.Committed}
	extendAnswers  = [...]command.Code{
		NoHold: command.NoHold, Live: command.OK, Committed: command.Committed, Released: command.Released, Expired: command.Expired,
	}
)

// end carries out a commit or a release.
func end(op command.Op, row *Row, r *Outcome) command.Code {
	switch {
	case r.Op == 0 && op == command.Release:
		*r = Outcome{Op: command.Release, Fate: Released} // in case the reserve is still on its way
	case r.Fate == Live && op == command.Commit:
		row.Count -= r.N
		row.Held -= r.N
		r.Fate = Committed
	case r.Fate == Live:
		row.Held -= r.N
		r.Fate = Released
	}
	if op == command.Commit {
		return commitAnswers[r.Fate]
	}
	return releaseAnswers[r.Fate]
}

// A range's clock never runs ahead of a leader's, but that may itself run fast, and a deadline allows for it.
//
// It allows 0.1%, as far as the two seconds in which a hold should expire let it. An ordinary crystal can gain 0.01% for
// ever, so from format 10 it allows at least that: a long hold had better end late than early.
const (
	driftParts   = 1000
	maxAllowance = time.Second
	crystalParts = 10_000
)

// Deadline returns the whole millisecond until which a hold must last, after a Reserve
// or an Extend at the time now.
func Deadline(c *command.Command, now time.Duration, format formats.Version) time.Duration {
	ttl := time.Duration(c.M) * time.Millisecond
	allowance := min(ttl/driftParts, maxAllowance)
	if format >= formats.V10 {
		allowance = max(allowance, ttl/crystalParts)
	}
	return (now + ttl + allowance + time.Millisecond - 1).Truncate(time.Millisecond)
}

// MillisLeft is how long a hold is sure to last. It is never more than the ttl that set its deadline.
func MillisLeft(deadline, now time.Duration, format formats.Version) int64 {
	left := max(deadline-now, 0)
	allowance := min(left/(driftParts+1), maxAllowance)
	if format >= formats.V10 {
		allowance = max(allowance, left/(crystalParts+1))
	}
	return (left - allowance).Milliseconds()
}
