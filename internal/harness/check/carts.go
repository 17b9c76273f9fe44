package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// The promises that a history of carts can show broken.
const (
	CartsEndOnce  Promise = "a cart holds one version and ends once"
	CartsWhole    Promise = "every cart and transfer changes its keys whole, and once"
	NothingHeld   Promise = "no cart stays held"
	NoOverselling Promise = "a cart gets stock just if there is some"
	ForceApplies  Promise = "a forced change is never refused"
)

// CartPromises lists them, in the order of a report.
var CartPromises = []Promise{CartsEndOnce, CartsWhole, NothingHeld, NoOverselling, ForceApplies}

// CartOptions is what Carts needs to know besides the history.
type CartOptions struct {
	IDWindow time.Duration
	// Quiet is a time by which every command of unknown outcome has taken effect or never will,
	// and every cart and hold is past its ttl on a healthy cluster.
	Quiet time.Duration
	Doubt
}

// Doubt says when an operator confirmed recoveries that admitted to a possible loss. A zero time stands for none.
// The history must have lost nothing in fact, so the counts are judged as ever.
type Doubt struct {
	// DoubtFrom is the first such recovery of the cluster. From then on, a range need not vouch for a cart or a version
	// that it has not seen.
	DoubtFrom time.Duration
	// LossFrom is the first since the history began. Only a cart that was open at a recovery can be lost, or lack a
	// version, so earlier recoveries do not excuse that. LossUntil is when the last one was known to have ended, if ever.
	//
	// A cart that has lost nothing goes on. The nodes cannot tell that only if a change was under way: its new lines look
	// like those of a cart that has been granted and has ended since.
	LossFrom, LossUntil time.Duration
	// MayBeOfFormat11 says that a range may have been of that format, which ends any cart whose last sale is not known
	// to be committed.
	MayBeOfFormat11 bool
}

// precedesLoss reports whether an op was sent before the last recovery had ended.
func (d *Doubt) precedesLoss(o *Op) bool { return d.LossUntil == 0 || o.Call <= d.LossUntil }

// NoteRecovered takes a time at which larch recover has succeeded.
func (d *Doubt) NoteRecovered(at time.Duration) {
	if d.LossFrom != 0 {
		d.LossUntil = cmp.Or(d.LossUntil, at)
	}
}

// NoteRecovery takes the time at which such a recovery is confirmed.
func (d *Doubt) NoteRecovery(at time.Duration) {
	d.DoubtFrom, d.LossFrom = cmp.Or(d.DoubtFrom, at), cmp.Or(d.LossFrom, at)
	d.LossUntil = 0
}

// Carts judges a history of commands on carts and adjustments, and on the stock keys that those name. The keys must
// start out absent, and may otherwise only be read, added to, or given single holds that are left to expire.
// A listing of carts must end just after the name of one, and is taken as a read of that cart.
//
// Each cart's answers must fit some order of its commands, under a model that knows nothing of lines' writes. That
// search also yields, for each moment, the least and the most that the cart can have held and sold of each key. Summed
// over the carts, those bounds must contain every read of the key. They close up as callers learn what has happened,
// so a read after the last answer must match to the unit.
func Carts(ops []Op, opts CartOptions) *Report {
	r := new(Report)
	for _, p := range CartPromises {
		r.Of(p)
	}
	ops = slices.Clone(ops)
	markLost(ops, opts)
	judgeErrors(r.Of(OnlyRetryable), ops, opts.IDWindow)
	slices.SortStableFunc(ops, func(a, b Op) int { return cmp.Compare(a.Call, b.Call) })
	carts, shelves := map[string][]Op{}, shelves{}
	for _, o := range ops {
		switch {
		case o.Command.Op.Cart():
			carts[o.Key] = append(carts[o.Key], o)
		case o.Command.Op == command.CartScan:
			if entry, isReached := lastOfListing(o, r.Of(CartsEndOnce)); isReached {
				carts[entry.Key] = append(carts[entry.Key], entry)
			}
		default:
			shelves.of(o.Key).ops = append(shelves.of(o.Key).ops, o)
		}
	}
	names := slices.Sorted(maps.Keys(carts))
	for _, name := range names {
		if !followCart(carts[name], opts, shelves, r.Of(CartsEndOnce)) {
			return r // the keys cannot be judged without it
		}
	}
	for _, key := range slices.Sorted(maps.Keys(shelves)) {
		shelves[key].takeWrites(opts, r.Of(ForceApplies))
		shelves[key].judgeReads(opts, r)
	}
	for _, name := range names {
		shelves.judgeGrants(carts[name], r.Of(NoOverselling))
	}
	return r
}

// markLost tells the answers of lost carts from commands that were held up, since the APIs have one word for both.
func markLost(ops []Op, opts CartOptions) {
	for i, o := range ops {
		followsRecovery := opts.DoubtFrom != 0 && o.Return >= opts.DoubtFrom
		if o.Status == command.Stale && o.Command.Op.Cart() && followsRecovery && o.Return-o.Call < opts.IDWindow*99/100 {
			ops[i].Status, ops[i].Result = command.Done, command.Result{Code: command.Lost}
		}
	}
}

// inDoubt reports whether o is a write that may take effect at any time after it was sent.
func (o *Op) inDoubt() bool {
	return o.Command.Op.Writes() && (o.Status == command.Unknown || o.Status == command.Stale)
}

// wanted returns how much a command's lines take from each key. The credits of an adjustment are negative.
// For a CartSource it is the most that they can take.
func wanted(c *command.Command) map[string]int64 {
	sums := map[string]int64{}
	if c.Op == command.CartSource {
		for _, l := range command.SourceLines(c.Value) {
			for _, key := range l.Keys {
				sums[key] = l.Quantity
			}
		}
		return sums
	}
	for key, quantity := range c.Lines() {
		if c.Op == command.StockAdjust {
			quantity = -quantity
		}
		sums[key] += quantity
	}
	return sums
}
