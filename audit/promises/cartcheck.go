//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// This file judges a record of carts, transfers and forced changes. Each cart's answers must fit one order of its
// commands, and each key's count must be what those answers add up to.

// cartState is one cart as the manual describes it. Commands and lines are text, so that states can be compared.
type cartState struct {
	state             string // "nil" until the cart exists
	version, tried    int64
	inForce, grant    string // the command that made the version, or the commit; and the reply to the former
	lastTried, answer string // the command that spent the highest version, and its reply
	lines             string
	sales             string        // the part sales that were made, each between two bars
	early             string        // likewise the sales that were refused for having overtaken their reserve, each with its reply
	safeUntil         time.Duration // it may not expire before this
	seq               int           // the latest place in the cart's one pipeline that has taken effect
}

// run returns the reply to a write, and changes the state. outcome is what the stock answers to a new version.
func (s *cartState) run(o *Op, outcome string) string {
	switch ended := s.state != "nil" && s.state != "OPEN"; {
	case strings.Contains(s.sales, "|"+o.summed()+"|"):
		return "OK"
	case o.is("CART.SELL") && strings.Contains(s.sales, "|"+strings.Join(o.Words[:3], " ")+" "):
		return "CONFLICT"
	case o.is("CART.COMMIT") && s.state == "COMMITTED":
		if o.summed() != s.inForce {
			return "CONFLICT"
		}
		return "OK"
	case o.is("CART.RELEASE") && s.state != "COMMITTED":
		if !ended {
			s.state, s.lines = "RELEASED", ""
		}
		return "OK"
	case ended:
		return s.state
	case strings.Contains(s.early, "|"+o.summed()+" NOHOLD|"):
		return "NOHOLD"
	case strings.Contains(s.early, "|"+o.summed()+" MISMATCH|"):
		return "MISMATCH"
	case s.state == "nil" && !o.reserves(), o.is("CART.EXTEND") && s.version == 0:
		return "NOHOLD"
	case o.is("CART.EXTEND"):
		s.safeUntil = max(s.safeUntil, o.Call+o.ttl())
		return "OK"
	case o.is("CART.COMMIT"):
		return s.commit(o)
	}
	return s.change(o, outcome)
}

// cameEarly reports whether a command that has run was a sale that overtook its reserve.
func (s *cartState) cameEarly(o *Op) bool {
	sells, ended := o.is("CART.COMMIT") || o.is("CART.SELL"), s.state != "nil" && s.state != "OPEN"
	return sells && !ended && num(o.Words[2]) > s.tried
}

func (s *cartState) held() Basket { return basketOf(strings.Fields(s.lines)) }

func (s *cartState) commit(o *Op) string {
	if num(o.Words[2]) != s.version || !s.held().covers(o.basket()) {
		return "MISMATCH"
	}
	if s.state, s.inForce = "COMMITTED", o.summed(); len(o.linePairs()) > 0 {
		s.lines = o.basket().String()
	}
	return "OK"
}

// change runs a reserve or a part sale.
func (s *cartState) change(o *Op, outcome string) string {
	version, held := num(o.Words[2]), s.held()
	switch {
	case o.summed() == s.lastTried:
		return s.answer
	case o.summed() == s.inForce:
		return s.grant
	case version == s.tried, version == s.version:
		return "CONFLICT"
	case version < s.tried:
		return "MISMATCH"
	}
	s.state, s.tried, s.lastTried, s.answer = "OPEN", version, o.summed(), outcome
	switch {
	case !isGrant(outcome):
	case o.reserves():
		if held, s.safeUntil = o.basket(), max(s.safeUntil, o.Call+millis(o.Words[3])); o.is("CART.SOURCE") {
			held = allocationOf(outcome)
		}
	case !held.covers(o.basket()):
		s.answer = "MISMATCH"
	default:
		held.add(o.basket(), -1)
		s.sales += "|" + o.summed() + "|"
	}
	if isGrant(s.answer) {
		s.version, s.inForce, s.grant, s.lines = version, o.summed(), s.answer, held.String()
	}
	return s.answer
}

// outcomes returns what the stock may answer to a write, if that is a new version.
func (s *cartState) outcomes(o *Op) []string {
	switch {
	case o.is("CART.SOURCE"):
		return possibleAnswers(o.sourceLines(), s.held())
	case o.is("CART.RESERVE") && slices.ContainsFunc(o.linePairs(), scarce):
		return []string{"OK", "INSUFFICIENT"}
	}
	return []string{"OK"}
}

// listedAs returns what a CART.LIST says of the cart.
func (s *cartState) listedAs() string { return found(s.state == "OPEN", integer(s.version)) }

// shows reports whether a CART.GET may give this view. A release or an expiry can cut a change short, so the manual
// does not say whether that one's version counts. checkVersions judges the versions that were acknowledged.
func (s *cartState) shows(v CartView) bool {
	versionsFit := v.version == s.version && v.tried == s.tried || s.state == "RELEASED" || s.state == "EXPIRED"
	return v.state == s.state && v.lines.String() == s.lines && versionsFit
}

// after returns every state in which an attempt can leave the cart, given its reply.
// A refusal that was asked for after rememberedFrom cannot have been forgotten before the cart was made.
func (s cartState) after(o *Op, rememberedFrom time.Duration) (states []any) {
	starts := []cartState{s}
	if !o.answered() {
		states = append(states, s)
	} else if s.state == "OPEN" && o.Ret >= s.safeUntil {
		starts = append(starts, s)
		starts[1].state, starts[1].lines = "EXPIRED", ""
	}
	if overtaken := o.Seq != 0 && o.Seq < s.seq; overtaken {
		return states
	}
	for _, start := range starts {
		if start.seq = max(start.seq, o.Seq); o.is("CART.GET") {
			if start.shows(viewOf(o.Reply)) {
				states = append(states, start)
			}
			continue
		}
		if o.is("LISTED") {
			if start.listedAs() == o.Reply {
				// The time left is taken at its word. But a cart's first granted version begins its life anew.
				if left := o.ttl(); left > 0 && start.version > 0 {
					start.safeUntil = max(start.safeUntil, o.Call+left)
				}
				states = append(states, start)
			}
			continue
		}
		for _, outcome := range start.outcomes(o) {
			end := start
			reply := end.run(o, outcome)
			if reply != o.Reply && o.answered() {
				continue
			}
			// An early sale stays refused.
			refusal := "|" + o.summed() + " " + reply + "|"
			if end.cameEarly(o) && !strings.Contains(end.early, refusal) {
				if end.state == "nil" && o.Call <= rememberedFrom {
					states = append(states, end)
				}
				end.early += refusal
			}
			states = append(states, end)
		}
	}
	return states
}

// scarce reports whether a key may run out. Any other has more than its carts can ask for.
func scarce(key string) bool { return strings.Contains(key, "scarce") }

// cartFits searches for an order of one cart's attempts. One that was answered TRYAGAIN has no effect, and one that
// had no answer may have its effect at any later time.
func cartFits(ops []*Op, window time.Duration) bool {
	rememberedFrom := time.Duration(math.MaxInt64)
	if made := slices.IndexFunc(ops, func(o *Op) bool { return o.reserves() && o.answered() }); made >= 0 {
		rememberedFrom = ops[made].Ret - window
	}
	var history []porcupine.Operation
	inDoubt := map[string]bool{}
	for _, o := range ops {
		attempt := porcupine.Operation{Input: o, Call: int64(o.Call), Return: int64(o.Ret)}
		if !o.answered() {
			if o.Reply == "TRYAGAIN" || o.is("CART.GET") || inDoubt[o.summed()] {
				continue
			}
			attempt.Return, inDoubt[o.summed()] = math.MaxInt64, o.Seq == 0 // it stands for its repeats
		}
		history = append(history, attempt)
		// The cart may have ended between a version's first answer and the reply. That hides no part sale, since one that
		// was made is OK whatever the ending. But one that was refused has spent its version.
		if o.takesVersion() && slices.Contains([]string{"COMMITTED", "RELEASED", "EXPIRED"}, o.Reply) {
			first := *o
			first.Reply, attempt.Input = "UNKNOWN", &first
			history = append(history, attempt)
		}
	}
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{cartState{state: "nil"}} },
		Step:  func(s, o, _ any) []any { return s.(cartState).after(o.(*Op), rememberedFrom) },
		Equal: func(a, b any) bool { return a == b },
	}
	return porcupine.CheckOperationsTimeout(model.ToModel(), history, time.Minute) == porcupine.Ok
}

// A Takings is the record of a trial of carts.
type Takings struct {
	Ops   map[string][]*Op  // by cart, transfer or key, in the order of their replies
	Final map[string]string // each key's three counts, once every ttl has passed and before any cart is touched again
	Calm  []Span

	Listings []*Listing // in the order of their replies
}

// receipt is the key to which a transfer, and nothing else, adds one. It shows whether an abandoned one was applied.
func receipt(transfer string) string { return "f/" + transfer[2:] + "/receipt" }

// ownKeys are the keys that only this cart has lines on. Each begins with ownStock units.
func ownKeys(cart string) []string {
	return []string{"b/" + cart[2:] + "/own", "e/" + cart[2:] + "/own"}
}

const ownStock = 100

func threeCounts(reply string) (onHand, held, shortfall int64, sound bool) {
	_, err := fmt.Sscanf(reply, "[%d %d %d]", &onHand, &held, &shortfall)
	noneToSpareIfShort := shortfall == 0 || shortfall > 0 && held == onHand
	return onHand, held, shortfall, err == nil && 0 <= held && held <= onHand && noneToSpareIfShort
}

func story(ops []*Op) (text string) {
	for _, o := range ops {
		text += fmt.Sprint("\n\t\t", o)
	}
	return text
}

// storyOf is a story that is told only if it is printed.
type storyOf []*Op

func (ops storyOf) String() string { return story(ops) }

func (r *Record) checkTakings(t *Takings) {
	want, listed := Basket{}, r.checkListings(t)
	for name, ops := range t.Ops {
		switch {
		case ops[0].onCart():
			r.checkCart(ops, listed[name])
			r.checkVersions(ops)
			r.checkOwnKeys(t, name)
			want.add(soldBy(ops), -1)
		case ops[0].is("STOCK.ADJUST"):
			if applied := t.Final[receipt(name)] != "[0 0 0]"; r.checkTransfer(ops, applied) && applied {
				want.add(ops[0].basket(), 1)
			}
		default:
			want[name] += r.checkShelf(ops)
		}
		for _, o := range ops {
			r.checkCalm(t, o)
		}
	}
	for key, reply := range t.Final {
		onHand, held, shortfall, sound := threeCounts(reply)
		r.judge("P53", "carts/held-for-ever", sound && held == 0, "%s is %s", key, reply)
		r.judge("P53", "carts/not-conserved", onHand-shortfall == want[key], "%s is %s, not %d", key, reply, want[key])
	}
}

// checkCart searches for an order of a cart's commands, and then for one that also explains what listings said of it.
func (r *Record) checkCart(ops, listed []*Op) {
	promises := "P53 P16 P17 P20 P28 P30"
	if slices.ContainsFunc(ops, func(o *Op) bool { return o.is("CART.SOURCE") }) {
		promises += " P72"
	}
	if r.judge(promises, "carts/no-order-fits", cartFits(ops, r.Window), "%s", storyOf(ops)) && listed != nil {
		all := slices.Concat(ops, listed)
		slices.SortStableFunc(all, func(a, b *Op) int { return cmp.Compare(a.Ret, b.Ret) })
		r.judge("P74", "listing/no-order-fits", cartFits(all, r.Window), "%s", storyOf(all))
	}
}

// checkCalm requires an answer to a command that lay within a calm.
func (r *Record) checkCalm(t *Takings, o *Op) {
	if slices.ContainsFunc(t.Calm, func(s Span) bool { return s.From <= o.Call && o.Ret <= s.To }) {
		r.judge("P40", "carts/refused-in-calm", o.answered() || strings.HasPrefix(o.Via, "hasty"), "%v", o)
	}
}

// soldBy returns what a cart's replies say that it has sold.
func soldBy(ops []*Op) Basket {
	sales := map[string]Basket{}
	for _, o := range ops {
		if o.is("CART.SELL") && o.Reply == "OK" {
			sales[o.Words[2]] = o.basket()
		} else if view := viewOf(o.Reply); o.is("CART.GET") && view.state == "COMMITTED" {
			sales["commit"] = view.lines
		}
	}
	sold := Basket{}
	for _, sale := range sales {
		sold.add(sale, 1)
	}
	return sold
}

// checkVersions requires that no cart shows a version below one that was acknowledged before.
func (r *Record) checkVersions(ops []*Op) {
	for _, read := range ops {
		if read.is("CART.GET") && read.answered() {
			forgotten := slices.ContainsFunc(ops, func(o *Op) bool {
				acknowledged := o.takesVersion() && o.granted() && o.Ret < read.Call
				return acknowledged && num(o.Words[2]) > viewOf(read.Reply).version
			})
			r.judge("P53", "carts/version-went-back", !forgotten, "%s", storyOf(ops))
		}
	}
}

// checkOwnKeys requires that a key which is read between two equal views of its cart agrees with them.
func (r *Record) checkOwnKeys(t *Takings, cart string) {
	ops := t.Ops[cart]
	for i := 1; i < len(ops); i++ {
		before, after := ops[i-1], ops[i]
		if !before.is("CART.GET") || !after.is("CART.GET") || !before.answered() || before.Reply != after.Reply {
			continue
		}
		view, sold := viewOf(before.Reply), soldBy(ops[:i])
		if view.state != "OPEN" {
			view.lines = nil
		}
		for _, key := range ownKeys(cart) {
			want := fmt.Sprint([]int64{ownStock - sold[key], view.lines[key], 0})
			for _, o := range t.Ops[key] {
				if o.is("STOCK.GET") && o.answered() && before.Ret <= o.Call && o.Ret <= after.Call {
					r.judge("P53", "carts/line-differs", o.Reply == want, "%v, not %s:%s", o, want, story(ops))
				}
			}
		}
	}
}

// checkTransfer requires that all the answers to a transfer agree with each other, and with its receipt.
func (r *Record) checkTransfer(ops []*Op, applied bool) bool {
	answer, sound := "", !applied || slices.ContainsFunc(ops, func(o *Op) bool { return o.Reply != "TRYAGAIN" })
	for _, o := range ops {
		if o.answered() {
			refused := o.Reply == "INSUFFICIENT" || o.Reply == "EXPIRED" && o.Ret >= ops[0].Call+time.Minute
			fitsReceipt := applied && o.Reply == "OK" || !applied && refused
			sound, answer = sound && fitsReceipt && (answer == "" || answer == o.Reply), o.Reply
		}
	}
	return r.judge("P53 P16 P30", "carts/transfer", sound, "applied is %v:%s", applied, story(ops))
}

// checkShelf judges the commands on one key, and returns the count that they alone would leave.
// Their callers repeat each change until it is answered, and take stock only where they are alone.
func (r *Record) checkShelf(ops []*Op) (count int64) {
	mayBeShort := slices.ContainsFunc(ops, func(o *Op) bool { return o.is("STOCK.ADD") && num(o.Words[2]) < 0 })
	answers := map[string]string{}
	for _, o := range ops {
		switch first, repeated := answers[o.name()]; {
		case !o.answered():
		case o.is("STOCK.GET"):
			_, _, shortfall, sound := threeCounts(o.Reply)
			r.judge("P15 P65", "carts/counts", sound && (shortfall == 0 || mayBeShort), "%v", o)
		case repeated:
			r.judge("P16", "carts/forced-repeat", o.Reply == first, "%v, and at first %s", o, first)
		case r.judge("P65", "carts/force-refused", o.Reply == "OK" || o.Reply[0] == ':', "%v", o):
			if answers[o.name()] = o.Reply; o.is("STOCK.SET") {
				count = 0
			}
			count += num(o.Words[2])
		}
	}
	return count
}
