package carts

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

// Digest stands for a command's op and arguments, so that a repeat can be told from a conflict. It is never zero.
type Digest uint64

// Request is a caller's write to a cart, ready to be run.
type Request struct {
	*command.Command
	Lines  []command.Line // summed
	Digest Digest
	// Sale is for a CartSell: the digest of the part sale that the cart has made under that version, or zero.
	// Sales are remembered apart from the record, since there may be any number of them.
	Sale Digest
	// Refusal is the code with which a sale was refused when it came too early, or Released for a reserve whose claim has
	// been abandoned, or OK. It is remembered apart from the record too; see Record.ForgetsRefusal.
	Refusal command.Code
	// Claim stands for the ID of a CartReserve or a CartAbandon, and is zero if there is none.
	Claim Digest
}

// NewRequest prepares a valid command, and uses scratch for its lines.
func NewRequest(c *command.Command, scratch []command.Line) (Request, error) {
	digest := mix(uint64(c.Op), c.M)
	if c.Op == command.CartSource { // the order of its lines and keys matters
		return Request{Command: c, Lines: scratch[:0], Digest: Digest(xxh3.HashStringSeed(c.Value, digest) | 1)}, nil
	}
	lines, err := c.SummedLines(scratch)
	for _, l := range lines {
		digest = mix(xxh3.HashStringSeed(l.Key, digest), l.Quantity)
	}
	q := Request{Command: c, Lines: lines, Digest: Digest(digest | 1)}
	if mayClaim := c.Op == command.CartReserve || c.Op == command.CartAbandon; mayClaim && c.ID != "" {
		q.Claim = Digest(xxh3.HashString(c.ID) | 1)
	}
	return q, err
}

func mix(digest uint64, n int64) uint64 {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], uint64(n))
	return xxh3.HashSeed(b[:], digest)
}

func (q *Request) version() Version { return Version{q.N, q.Digest} }

// Verdict says how far Run has got with a request.
type Verdict uint8

const (
	// Answered means that Run has returned the answer.
	Answered Verdict = iota
	// Accepted means that the request has begun a step. Its answer is the record's Outcome, once that is Settled.
	Accepted
	// Blocked means that an earlier step is under way. The request did nothing, and may be run again afterwards.
	Blocked
)

// Run carries out a caller's write.
func (r *Record) Run(q *Request, at Moment) (command.Result, Verdict) {
	if q.Op == command.CartAbandon {
		return r.abandon(q, at)
	}
	wasUnused := r.State == command.NoCart
	result, verdict := r.run(q, at)
	if mayBeOK := verdict != Blocked && result.Code == command.OK; mayBeOK && at.Format == formats.V10 {
		r.Claims.note(q, wasUnused)
	}
	if verdict == Answered && q.Op == command.CartSource {
		result = r.withAllocation(result)
	}
	return result, verdict
}

func (r *Record) run(q *Request, at Moment) (command.Result, Verdict) {
	switch {
	case r.isUninterruptible():
		return command.Result{}, Blocked
	case r.Lost && r.Settled() && q.Sale != q.Digest: // a part sale that the record has kept was made all the same
		return answer(command.Lost)
	case r.vanishing() && q.Op != command.CartRelease && at.Format >= formats.V10: // the name is about to be unused
		return command.Result{}, Blocked
	case r.State != command.NoCart && r.Adjustment != (q.Op == command.StockAdjust):
		return answer(command.Conflict)
	case q.Op == command.CartRelease && !r.State.Ended():
		r.Lost = r.State == command.NoCart && r.Doubt != Doubt{} // it may have been sold, and has no key to ask
		r.end(command.CartReleased, at)
		return command.Result{}, Accepted
	case !r.Settled():
		return command.Result{}, Blocked
	case q.Refusal != command.OK && !r.State.Ended() && !r.mayHaveLostOriginal(q):
		return answer(q.Refusal)
	case q.Refusal != command.OK && at.Format >= formats.V12 && r.isSoldByAnother(q):
		return answer(q.Refusal)
	}
	switch q.Op {
	case command.CartReserve, command.CartSource:
		return r.reserve(q, at)
	case command.CartExtend:
		return r.extend(q, at)
	case command.CartCommit:
		return r.commit(q, at)
	case command.CartSell:
		return r.sell(q, at)
	case command.StockAdjust:
		return r.adjust(q, at)
	}
	if r.State == command.CartCommitted { // it is the release of a cart that has ended
		return answer(command.Committed)
	}
	return answer(command.OK)
}

// Sells reports whether the request is a commit or a part sale.
func (q *Request) Sells() bool { return q.Op == command.CartCommit || q.Op == command.CartSell }

// ForgetsRefusal reports, of a request that has been Answered, whether the record alone would give a repeat a wrong
// answer although this copy was refused. A sale that has overtaken the reserve on which it depends would succeed. Any
// other refusal stands by itself, since a version that has been passed never comes into force, and an ending is final.
// But the repeat of any commit would be a Conflict once another has sold the cart, as it still is before format 12.
func (r *Record) ForgetsRefusal(q *Request, format formats.Version) bool {
	mayBeOutdone := q.Op == command.CartCommit && format >= formats.V12
	return q.Sells() && !r.Adjustment && !r.State.Ended() && (q.N > r.Tried.Number || mayBeOutdone)
}

// isSoldByAnother reports whether q is a commit, and another has sold the cart.
func (r *Record) isSoldByAnother(q *Request) bool {
	return q.Op == command.CartCommit && r.State == command.CartCommitted && q.version() != r.InForce
}

// Outcome returns the answer to a request that was Accepted, from the record as it stands when it is next Settled.
func (r *Record) Outcome(op command.Op) command.Result {
	if !r.Settled() {
		panic(fmt.Sprintf("a caller is answered from a record that is not settled: %+v", *r))
	}
	switch {
	case r.Lost:
		return command.Result{Code: command.Lost}
	case !op.Reserves() && op != command.StockAdjust: // the others were decided when they were accepted
		return command.Result{}
	case op.Reserves() && r.State.Ended(), r.State == command.CartExpired:
		return command.Result{Code: endings[r.State]}
	case r.Withdrawn:
		return command.Result{Code: command.NoSpace}
	case op == command.CartSource:
		return r.withAllocation(r.answerOfTried())
	}
	return r.answerOfTried()
}

var endings = [...]command.Code{
	command.NoCart:        command.NoHold,
	command.CartCommitted: command.Committed,
	command.CartReleased:  command.Released,
	command.CartExpired:   command.Expired,
}

func answer(code command.Code) (command.Result, Verdict) { return command.Result{Code: code}, Answered }

func (r *Record) answerOfTried() command.Result {
	return command.Result{Code: r.Refusal, Value: r.Shortages}
}

// repeat answers a reserve or a part sale whose version has been spent.
func (r *Record) repeat(q *Request) (command.Result, Verdict) {
	switch v := q.version(); {
	case v == r.Tried:
		return r.answerOfTried(), Answered
	case v == r.InForce:
		return answer(command.OK)
	case v.Number == r.Tried.Number, v.Number == r.InForce.Number:
		return answer(command.Conflict)
	}
	return answer(command.Mismatch)
}

func (r *Record) reserve(q *Request, at Moment) (command.Result, Verdict) {
	switch {
	case r.State.Ended():
		return answer(endings[r.State])
	case q.N <= r.Tried.Number:
		return r.repeat(q)
	}
	r.noteVersion(q)
	for _, l := range q.Lines {
		r.item(l.Key).Want = l.Quantity
	}
	if q.Op == command.CartSource {
		if r.beginPlan(q.Value); at.Format >= formats.V12 {
			r.Sourcing = q.Value
		}
	}
	r.Change, r.ChangeDeadline = q.version(), at.deadline(q.Command)
	return r.beginChange(at)
}

// AdjustmentPatience is how long an adjustment waits for a silent line before it expires, and frees the others.
const AdjustmentPatience = time.Minute

var adjustmentTTL = command.Command{M: AdjustmentPatience.Milliseconds()}

func (r *Record) adjust(q *Request, at Moment) (command.Result, Verdict) {
	switch {
	case r.State == command.NoCart:
	case q.Digest == r.Tried.Digest:
		return r.Outcome(q.Op), Answered
	default:
		return answer(command.Conflict)
	}
	for _, l := range q.Lines {
		r.item(l.Key).Want = -l.Quantity
	}
	r.Adjustment, r.Tried.Digest = true, q.Digest // a repeat must be known even if this one expires undecided
	r.Change, r.ChangeDeadline = Version{1, q.Digest}, at.deadline(&adjustmentTTL)
	return r.beginChange(at)
}

// beginChange asks for the lines that the Change needs to grow. If there are none, it is granted at once.
func (r *Record) beginChange(at Moment) (command.Result, Verdict) {
	if r.State == command.NoCart { // a cart whose first version is refused must still end some day
		r.State, r.Deadline = command.CartOpen, r.ChangeDeadline
	}
	for i := range r.Items {
		it := &r.Items[i]
		mayHoldLess := r.LostAfter != 0 && it.Want != 0 // than the record says, by a sale that it has lost
		it.Owed = it.target() != it.Held || mayHoldLess
	}
	r.Step, r.Withdrawn = at.Time, false
	if r.Settled() {
		r.grant(at)
	}
	return command.Result{}, Accepted
}

func (r *Record) extend(q *Request, at Moment) (command.Result, Verdict) {
	switch {
	case r.State != command.CartOpen:
		return answer(endings[r.State])
	case r.InForce.Number == 0: // as for a hold that was refused
		return answer(command.NoHold)
	}
	r.Deadline = max(r.Deadline, at.deadline(q.Command))
	return answer(command.OK)
}

func (r *Record) commit(q *Request, at Moment) (command.Result, Verdict) {
	switch {
	case r.State == command.CartCommitted && q.version() == r.InForce:
		return answer(command.OK)
	case r.State == command.CartCommitted:
		return answer(command.Conflict)
	case r.State.Ended():
		return answer(endings[r.State])
	case r.State == command.NoCart:
		return answer(r.refuseSale(command.NoHold, q.N))
	case q.N != r.InForce.Number || !r.holds(q.Lines):
		return answer(r.refuseSale(command.Mismatch, q.N))
	}
	r.noteReserve(at)
	r.InForce = q.version()
	if len(q.Lines) == 0 {
		r.sellAll(at)
	} else {
		r.sellLines(q.Lines, at)
		r.noteLeftovers(q.Lines, at)
	}
	r.end(command.CartCommitted, at)
	return command.Result{}, Accepted
}

// noteLeftovers records what a commit, whose lines have been sold, is about to release.
func (r *Record) noteLeftovers(sold []command.Line, at Moment) {
	if at.Format != formats.V10 || !slices.ContainsFunc(r.Items, func(it Item) bool { return it.Held != 0 }) {
		return
	}
	inPart := make([]bool, len(sold))
	for i, l := range sold {
		inPart[i] = r.Held(l.Key) != 0
	}
	r.Leftovers = command.LeftoversOf(inPart)
}

// sell makes a part sale. A repeat of one that was made is OK whatever has happened to the cart since,
// because any refusal would tell its caller that nothing was sold.
func (r *Record) sell(q *Request, at Moment) (command.Result, Verdict) {
	switch {
	case q.Sale == q.Digest:
		return answer(command.OK)
	case q.Sale != 0:
		return answer(command.Conflict)
	case r.State.Ended():
		return answer(endings[r.State])
	case r.State == command.NoCart:
		return answer(r.refuseSale(command.NoHold, q.N))
	case q.N <= r.Tried.Number:
		return r.repeat(q)
	}
	switch r.noteVersion(q); {
	case r.LacksVersion:
		r.spend(q.version(), command.Lost, "")
		return answer(r.Refusal)
	case !r.holds(q.Lines):
		r.spend(q.version(), r.refuseSale(command.Mismatch, q.N-1), "")
		return answer(r.Refusal)
	}
	r.noteReserve(at)
	r.spend(q.version(), command.OK, "")
	r.sellLines(q.Lines, at)
	if r.LostAfter != 0 { // any line may show a lost sale, whose repeat must not stay refused
		for i := range r.Items {
			r.Items[i].Owed = true
		}
	}
	return command.Result{}, Accepted
}

// spend records the answer to a new version, and puts it in force if that is OK.
func (r *Record) spend(v Version, code command.Code, shortages string) {
	r.Tried, r.Refusal, r.Shortages = v, code, shortages
	if code == command.OK {
		r.InForce = v
	}
}

func (r *Record) holds(lines []command.Line) bool {
	for _, l := range lines {
		if r.Held(l.Key) < l.Quantity {
			return false
		}
	}
	return true
}

func (r *Record) sellLines(lines []command.Line, at Moment) {
	for _, l := range lines {
		it := r.item(l.Key)
		it.Held, it.Sell, it.Owed = it.Held-l.Quantity, l.Quantity, true
	}
	r.Step, r.SoldAt = at.Time, at.Time
}

func (r *Record) sellAll(at Moment) {
	for i := range r.Items {
		it := &r.Items[i]
		it.Held, it.Sell, it.Owed = 0, it.Held, true
	}
	r.Step, r.SoldAt = at.Time, at.Time
}
