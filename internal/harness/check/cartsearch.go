package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// cartSearch follows one cart through time, and keeps every state in which it can be.
type cartSearch struct {
	ops     []cartOp
	keys    []string
	pending uint64 // a bit for each op that may take effect now
	guesses map[guess]bool
	// inDoubt and mayBeLost say that the search has passed Doubt.DoubtFrom and Doubt.LossFrom.
	inDoubt, mayBeLost bool
	doubt              Doubt
}

// guess is a state of the cart, and a bit for each pending op that has had its answer on the way to that state.
// Larch may send several copies of one attempt, so a pending op can take effect any number of times.
type guess struct {
	cart
	answered uint64
}

// cartEvent is a moment at which the guesses can change.
type cartEvent struct {
	at   time.Duration
	kind int
	op   int
}

// The kinds of event, in the order in which those of one moment are taken.
const (
	doubtBegan = iota
	lossBegan
	opSent
	ttlPassed
	opEnded
)

// followCart judges the attempts on one cart, which are in the order sent, and adds its bounds to the shelves.
// It reports whether some order explains them.
func followCart(ops []Op, opts CartOptions, shelves shelves, v *Verdict) bool {
	v.Cases++
	s := &cartSearch{guesses: map[guess]bool{{}: true}, doubt: opts.Doubt}
	for _, o := range foldRetries(ops) {
		if forgotten(&o, ops[0].Call+opts.IDWindow*99/100) || o.Status != command.Done && !o.Command.Op.Writes() {
			continue
		}
		if err := s.add(o); err != nil {
			v.Failf("%q cannot be judged: %v", o.Key, err)
			return false
		}
	}
	for i := range s.ops {
		s.ops[i].allocations = s.allocationsOf(&s.ops[i])
		s.ops[i].outlastsWait = slices.ContainsFunc(ops, func(o Op) bool {
			return o.Command.Op.Grows() && o.Status == command.Done && o.Return < s.ops[i].Call+opts.IDWindow*99/100
		})
	}
	timelines := make([]timeline, len(s.keys))
	for _, e := range s.events(opts) {
		if s.take(e); len(s.guesses) == 0 {
			v.Failf("no order explains %v, among:\n%s", s.ops[e.op].Op, describeOps(ops))
			return false
		}
		for k := range timelines {
			timelines[k].set(e.at, s.effectOn(k))
		}
	}
	for k, key := range s.keys {
		shelves.of(key).add(ops[0].Key, timelines[k])
	}
	return true
}

// foldRetries shortens a history that is too long to search, as when the final audit has had to ask again and again.
// An attempt without an answer is stretched to stand for the later ones that ended in the same way.
func foldRetries(ops []Op) (folded []Op) {
	if len(ops) <= maxCartOps {
		return ops
	}
	for _, o := range ops {
		first := slices.IndexFunc(folded, func(f Op) bool { return f.Command == o.Command && f.Status == o.Status })
		if o.Status == command.Done || first < 0 {
			folded = append(folded, o)
		} else {
			folded[first].Return = max(folded[first].Return, o.Return)
		}
	}
	return folded
}

// forgotten reports whether an answer says only that the cart is unknown, at a time from which it may be.
func forgotten(o *Op, from time.Duration) bool {
	unknown := o.Result.Code == command.NoHold || o.Command.Op == command.CartGet && !o.Result.Found
	saleUnknown := o.Command.Op == command.CartSell && o.Result.Code != command.OK // a sale may go before its cart
	return o.Status == command.Done && o.Return >= from && (unknown || saleUnknown)
}

func describeOps(ops []Op) string {
	var text strings.Builder
	for _, o := range ops {
		fmt.Fprintln(&text, o)
	}
	return text.String()
}

func (s *cartSearch) add(o Op) error {
	added := cartOp{Op: o, arguments: uint8(len(s.ops) + 1), mayBeOfFormat11: s.doubt.MayBeOfFormat11}
	asked, shown := wanted(&o.Command), map[string]int64{}
	for _, l := range shownLines(&o) {
		shown[l.Key] += l.Quantity
	}
	fits := s.fill(&added.lines, asked) && s.fill(&added.shown, shown)
	if !fits || len(s.ops) == maxCartOps || o.Command.Op.Cart() && o.Command.N > maxCartVersions {
		return errors.New("it has too many keys, attempts or versions")
	}
	added.sources = s.sourcesOf(&o.Command)
	for _, earlier := range s.ops {
		a, b := &earlier.Command, &o.Command
		sameLines := earlier.lines == added.lines && (a.Op != command.CartSource || a.Value == b.Value)
		if a.Op == b.Op && a.N == b.N && a.M == b.M && sameLines {
			added.arguments = earlier.arguments
		}
	}
	s.ops = append(s.ops, added)
	return nil
}

func shownLines(o *Op) []command.Line {
	switch {
	case o.Command.Op == command.CartGet:
		return o.Result.Cart().Lines
	case o.isAllocation():
		return o.Result.Allocation()
	}
	return nil
}

func (s *cartSearch) fill(b *basket, quantities map[string]int64) (fits bool) {
	for _, key := range slices.Sorted(maps.Keys(quantities)) {
		if !slices.Contains(s.keys, key) {
			s.keys = append(s.keys, key)
		}
		if len(s.keys) > maxCartKeys {
			return false
		}
		b[slices.Index(s.keys, key)] = quantities[key]
	}
	return true
}

func (s *cartSearch) events(opts CartOptions) (events []cartEvent) {
	if opts.DoubtFrom != 0 {
		events = append(events, cartEvent{opts.DoubtFrom, doubtBegan, 0})
	}
	if opts.LossFrom != 0 {
		events = append(events, cartEvent{opts.LossFrom, lossBegan, 0})
	}
	for i, o := range s.ops {
		end := o.Return
		if o.inDoubt() {
			end = max(end, opts.Quiet)
		}
		events = append(events, cartEvent{o.Call, opSent, i}, cartEvent{end, opEnded, i})
		if o.Command.Op.Grows() || o.Command.Op == command.CartExtend {
			events = append(events, cartEvent{o.deadline(), ttlPassed, i})
		}
	}
	slices.SortStableFunc(events, func(a, b cartEvent) int { return cmp.Or(cmp.Compare(a.at, b.at), a.kind-b.kind) })
	return events
}

func (s *cartSearch) take(e cartEvent) {
	switch bit := uint64(1) << e.op; e.kind {
	case doubtBegan:
		s.inDoubt = true
	case lossBegan:
		s.mayBeLost = true
	case opSent:
		s.pending |= bit
	case opEnded:
		s.pending &^= bit
		kept := map[guess]bool{}
		for g := range s.guesses {
			if g.answered&bit != 0 || s.ops[e.op].Status != command.Done {
				kept[guess{g.cart, g.answered &^ bit}] = true
			}
		}
		s.guesses = kept
	}
	s.close(e.at)
}

// close adds all that the pending ops, expiry and a recovery can make of the guesses.
func (s *cartSearch) close(now time.Duration) {
	open := slices.Collect(maps.Keys(s.guesses))
	reach := func(g guess) {
		if !s.guesses[g] {
			s.guesses[g], open = true, append(open, g)
		}
	}
	for len(open) > 0 {
		g := open[len(open)-1]
		open = open[:len(open)-1]
		if g.state == command.CartOpen && now >= g.deadline {
			reach(guess{g.ended(command.CartExpired), g.answered})
		}
		if s.mayBeLost && s.looksLost(g) {
			reach(guess{g.lost(), g.answered})
		}
		for i := range s.ops {
			if s.pending&(1<<i) != 0 {
				s.step(g, i, reach)
			}
		}
	}
}

// looksLost reports whether a recovery may be unable to tell that a cart has lost nothing.
func (s *cartSearch) looksLost(g guess) bool {
	for i := range s.ops {
		o := &s.ops[i]
		isUndecided := s.pending&(1<<i) != 0 && (o.inDoubt() || o.Result.Code == command.Lost)
		wasChanging := o.Command.Op.Grows() && isUndecided && g.state == command.CartOpen
		maySell := slices.Contains([]command.Op{command.CartCommit, command.CartSell, command.StockAdjust}, o.Command.Op)
		hadSold := s.doubt.MayBeOfFormat11 && maySell && g.sold != basket{}
		if (wasChanging || hadSold) && s.doubt.precedesLoss(&o.Op) {
			return true
		}
	}
	return false
}

func (s *cartSearch) step(g guess, i int, reach func(guess)) {
	o, answered := &s.ops[i], g.answered|1<<i
	switch {
	case o.Status != command.Done && !o.inDoubt(): // it was refused, and so is never applied
	case o.Command.Op.Writes():
		reach(guess{g.opened(o), g.answered})
		outcomes := g.run(o)
		if s.inDoubt {
			outcomes = append(outcomes, g.runInDoubt(o)...)
		}
		if s.mayBeLost && s.doubt.precedesLoss(&s.ops[0].Op) {
			outcomes = append(outcomes, g.refuseSkippedVersion(o)...)
		}
		for _, outcome := range outcomes {
			sameLines := !o.isAllocation() || outcome.held == o.shown
			if o.Status == command.Done && outcome.code == o.Result.Code && sameLines {
				reach(guess{outcome.cart, answered})
			} else {
				reach(guess{outcome.cart, g.answered})
			}
		}
	case g.shows(o):
		reach(guess{g.cart, answered})
	}
}

// effectOn returns the bounds of what the cart has now done to one of its keys.
// While it has not ended, a change that is pending may hold its lines, whatever its answer will be.
func (s *cartSearch) effectOn(k int) effect {
	e, mayChange := noEffects, false
	for g := range s.guesses {
		e = e.hull(effect{held: exactly(g.held[k]), count: exactly(-g.sold[k])})
		mayChange = mayChange || !g.state.Ended()
	}
	for i, o := range s.ops {
		if mayChange && s.pending&(1<<i) != 0 && o.Command.Op.Grows() {
			e.held.most = max(e.held.most, o.lines[k])
		}
	}
	return e
}
