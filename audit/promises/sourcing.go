//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// This file has what the manual says of CART.SOURCE, the callers that send it, and their checks.
// A granted CART.SOURCE has the reply "[key qty ...]", with the keys in the order in which they came.

// A SourceLine takes from its keys in order.
type SourceLine struct {
	quantity, least, keep int64
	keys                  []string
}

// String leaves out the defaults, so that two commands are repeats only if they have the same words.
func (l SourceLine) String() string {
	text := fmt.Sprint("LINE ", l.quantity)
	if l.least != l.quantity {
		text += fmt.Sprint(" MIN ", l.least)
	}
	if l.keep != 0 {
		text += fmt.Sprint(" KEEP ", l.keep)
	}
	return fmt.Sprint(text, " FROM ", len(l.keys), " ", strings.Join(l.keys, " "))
}

func (l SourceLine) optionalMin() *int64 {
	if l.least == l.quantity {
		return nil
	}
	return &l.least
}

func wordsOf(lines []SourceLine) string { return strings.Trim(fmt.Sprint(lines), "[]") }

// sourceLines returns the lines of a CART.SOURCE, and nothing for any other command.
func (o *Op) sourceLines() (lines []SourceLine) {
	if !o.is("CART.SOURCE") {
		return nil
	}
	var l SourceLine
	for words := o.Words[4:]; len(words) > 0; words = words[2:] {
		switch n := num(words[1]); words[0] {
		case "LINE":
			l = SourceLine{quantity: n, least: n}
		case "MIN":
			l.least = n
		case "KEEP":
			l.keep = n
		case "FROM":
			l.keys = words[2:][:n]
			lines, words = append(lines, l), words[n:]
		}
	}
	return lines
}

func (b Basket) asReply() string { return fmt.Sprint(b.pairs()) }

func allocationOf(reply string) Basket { return basketOf(strings.Fields(strings.Trim(reply, "[]"))) }

// take returns what the line gets if each key can give at most so much.
func (l SourceLine) take(canGive func(key string) int64) (taken Basket, total int64) {
	taken = Basket{}
	for _, key := range l.keys {
		taken[key] = min(l.quantity-total, canGive(key))
		total += taken[key]
	}
	return taken, total
}

// possibleAnswers returns every reply that a new version with these lines may get, whatever other callers do.
// A scarce key gives at least what the cart holds of it, and any other key gives all that is asked.
func possibleAnswers(lines []SourceLine, held Basket) (replies []string) {
	mayBeShort, allocations := false, []Basket{{}}
	for _, l := range lines {
		var longer []Basket
		var try func(keys []string, taken Basket, wanted int64)
		try = func(keys []string, taken Basket, wanted int64) {
			switch {
			case len(keys) > 0:
				least := min(wanted, held[keys[0]])
				if !scarce(keys[0]) {
					least = wanted
				}
				for given := least; given <= wanted; given++ {
					try(keys[1:], taken.plus(Basket{keys[0]: given}), wanted-given)
				}
			case l.quantity-wanted < l.least:
				mayBeShort = true
			default:
				for _, earlier := range allocations {
					longer = append(longer, earlier.plus(taken))
				}
			}
		}
		try(l.keys, nil, l.quantity)
		allocations = longer
	}
	for _, allocation := range allocations {
		replies = append(replies, allocation.asReply())
	}
	if mayBeShort {
		replies = append(replies, "INSUFFICIENT")
	}
	return replies
}

// answerWhenAlone returns the only reply that a cart can get if nobody else uses its keys. counts are on hand less any
// shortfall. short has what each short line could have had, by its number.
func answerWhenAlone(lines []SourceLine, counts, held Basket) (reply string, short map[int64]int64) {
	allocation, short := Basket{}, map[int64]int64{}
	for i, l := range lines {
		taken, total := l.take(func(key string) int64 { return held[key] + max(0, counts[key]-held[key]-l.keep) })
		if allocation.add(taken, 1); total < l.least {
			short[int64(i+1)] = total
		}
	}
	if len(short) > 0 {
		return "INSUFFICIENT", short
	}
	return allocation.asReply(), nil
}

var shortLine = regexp.MustCompile(`line (\d+) has (\d+)`)

// namesShortLines reports whether a refusal names at least one line, and only short ones, each with its true count.
func namesShortLines(refusal string, short map[int64]int64) bool {
	named := shortLine.FindAllStringSubmatch(refusal, -1)
	return named != nil && !slices.ContainsFunc(named, func(match []string) bool {
		has, isShort := short[num(match[1])]
		return !isShort || has != num(match[2])
	})
}

// drawSourceLines deals some keys out among lines of up to three keys.
func drawSourceLines(r *rand.Rand, keys []string, most int64) (lines []SourceLine) {
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	r.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	for len(keys) > 0 {
		l := SourceLine{quantity: 1 + r.Int64N(most), keep: pick[int64](r, 0, 0, 1, 2, 5)}
		l.least = pick(r, l.quantity, l.quantity, r.Int64N(l.quantity+1))
		count := min(len(keys), 1+r.IntN(3))
		l.keys, keys = keys[:count], keys[count:]
		lines = append(lines, l)
	}
	return lines
}

// sourcingCheckout is a checkout in which most versions are sourced. Half of these keep to their cart's own store.
func (s *Shop) sourcingCheckout(r *rand.Rand) {
	cart := s.fresh(r)
	lane := int(cart[0] - 'a')
	keys, own := []string{product(lane), product(lane + lanes)}, []string(nil)
	if r.IntN(2) == 0 {
		keys, own = append(keys, product(r.IntN(products)), hotProduct), s.stockOwnKeys(r, cart)
	}
	keys = append(keys, own...)
	sourced := map[string]string{} // so that a repeat stays one
	plan := planCart(r, cart, keys)
	for i, command := range plan {
		if words := strings.Fields(command); words[0] == "CART.RESERVE" && sourced[command] == "" {
			source := fmt.Sprintln("CART.SOURCE", cart, words[2], words[3], wordsOf(drawSourceLines(r, keys, 3)))
			sourced[command] = pick(r, source, source, source, command)
		}
		if sourced[command] != "" {
			plan[i] = sourced[command]
		}
	}
	s.carryOut(r, cart, plan, own)
}

// stores returns some keys that nobody has used. They lie beside a cart's name, or anywhere, or some of each.
func (s *Shop) stores(r *rand.Rand, cart string, count int) (keys []string) {
	nearInThree := pick(r, 0, 1, 3, 3)
	for i := range count {
		place := cart
		if r.IntN(3) >= nearInThree {
			place = s.fresh(r)
		}
		keys = append(keys, fmt.Sprint(place, "/scarce", i))
	}
	return keys
}

// dispatch sources one cart again and again, among deliveries and sales at tills. It is alone on its keys, and so knows
// every answer beforehand.
func (s *Shop) dispatch(r *rand.Rand) {
	cart := s.fresh(r)
	keys, counts, held := s.stores(r, cart, 5), Basket{}, Basket{}
	for version := 1; version <= 5; version++ {
		for _, key := range keys {
			if delta := pick[int64](r, 0, 0, 0, 0, -2, 1, 3, 5); delta != 0 {
				s.insist(r, "STOCK.ADD %s %d %d FORCE", key, delta, version)
				counts[key] += delta
			}
		}
		lines := drawSourceLines(r, keys, 4)
		command := fmt.Sprint("CART.SOURCE ", cart, " ", version, " 3600000 ", wordsOf(lines))
		want, short := answerWhenAlone(lines, counts, held)
		reply := s.insist(r, "%s", command)
		s.judge("P72", "sourcing/alone", reply == want || s.closing.Load(),
			"%s -> %s, not %s, with counts %v and held %v", command, reply, want, counts, held)
		if short == nil {
			held = allocationOf(want)
		} else if text := s.refusalInFull(r, command); text != "" {
			s.judge("P72", "sourcing/refusal", namesShortLines(text, short), "%s -> %s, not %v", command, text, short)
		}
	}
	s.insist(r, "CART.RELEASE %s", cart)
}

// refusalInFull repeats a command, and returns its text if that is INSUFFICIENT.
func (s *Shop) refusalInFull(r *rand.Rand, command string) string {
	var words []any
	for word := range strings.FieldsSeq(command) {
		words = append(words, word)
	}
	if _, err := pick(r, s.all()...).askInFull(words...); err != nil && strings.HasPrefix(err.Error(), "INSUFFICIENT") {
		return err.Error()
	}
	return ""
}

// launch has a dozen orders race for a new product in four stores. All keep the same safety stock, and take whatever
// they can get, so no unit comes back until the last has its answer.
func (s *Shop) launch(r *rand.Rand) {
	first := s.fresh(r)
	keys, stock, keep := s.stores(r, first, 4), Basket{}, r.Int64N(3)
	for _, key := range keys {
		stock[key] = 1 + r.Int64N(8)
		s.insist(r, "STOCK.ADD %s %d first FORCE", key, stock[key])
	}
	orders := make([]*Op, 12)
	var shoppers sync.WaitGroup
	for i := range orders {
		own := rand.New(rand.NewPCG(r.Uint64(), 0))
		cart, from := pick(r, s.fresh(r), fmt.Sprint(first, "/order", i)), r.IntN(len(keys))
		l := SourceLine{1 + r.Int64N(3), r.Int64N(2), keep, slices.Concat(keys[from:], keys[:from])}
		command := fmt.Sprint("CART.SOURCE ", cart, " 1 3600000 ", l)
		shoppers.Go(func() { orders[i] = &Op{Words: strings.Fields(command), Reply: s.insist(own, "%s", command)} })
	}
	if shoppers.Wait(); !s.closing.Load() {
		s.checkLaunch(stock, keep, orders)
	}
	for _, o := range orders {
		if o.granted() && r.IntN(2) == 0 {
			s.insist(r, "CART.COMMIT %s 1", o.Words[1])
		} else {
			s.insist(r, "CART.RELEASE %s", o.Words[1])
		}
	}
	time.Sleep(200 * time.Millisecond)
}

// checkLaunch requires that the orders together have left the safety stock, and that a key which one passed over has
// nothing else left.
func (r *Record) checkLaunch(stock Basket, keep int64, orders []*Op) {
	left := stock.plus(nil)
	for _, o := range orders {
		if o.granted() {
			left.add(allocationOf(o.Reply), -1)
		}
	}
	for key, units := range stock {
		isKept := left[key] >= min(keep, units)
		r.judge("P73", "sourcing/launch-oversold", isKept, "%s had %d:%s", key, units, storyOf(orders))
	}
	for _, o := range orders {
		got := Basket{}
		if o.granted() {
			got = allocationOf(o.Reply)
		}
		// With what is left as well, the order would have got no more from any key.
		could, _ := o.sourceLines()[0].take(func(key string) int64 { return got[key] + max(0, left[key]-keep) })
		r.judge("P72", "sourcing/passed-over", could.String() == got.String(), "%v, of %v:%s", o, stock, storyOf(orders))
	}
}

// checkSafetyStock requires that no event by which a cart took units left fewer available than it was told to keep.
// Where a cart's commands differ about a key, the least counts.
func (r *Record) checkSafetyStock(t *Takings, stretches []Stretch) {
	keeps := map[[2]string]int64{}
	for cart, ops := range t.Ops {
		note := func(key string, keep int64) {
			if earlier, seen := keeps[[2]string{cart, key}]; !seen || keep < earlier {
				keeps[[2]string{cart, key}] = keep
			}
		}
		for _, o := range ops {
			for _, l := range o.sourceLines() {
				for _, key := range l.keys {
					note(key, l.keep)
				}
			}
			if o.is("CART.RESERVE") {
				for key := range o.basket() {
					note(key, 0)
				}
			}
		}
	}
	for _, stretch := range stretches {
		for key, events := range stretch.events {
			for _, e := range events {
				if keep := keeps[[2]string{e.id, key}]; keep > 0 && e.heldDelta > 0 {
					r.judge("P73", "sourcing/safety-stock-taken", e.onHand-e.held >= keep, "%+v:%s", e, storyOf(t.Ops[e.id]))
				}
			}
		}
	}
}
