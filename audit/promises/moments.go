//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// This file judges that an export is of one moment. Its keys are only ever changed together, so half of a cart or of
// a transfer shows as a difference between them.

var (
	// Every cart has the same quantity of each key of one set. The first set lies in one store, and the second in three.
	twins = [][]string{{"m0/left", "m0/right"}, {"m0/far", "m1/far", "m2/far"}}
	// Transfers keep the sum of these.
	accounts = []string{"m0/account1", "m0/account2", "m1/account", "m2/account"}
)

const openingBalance = 1_000_000_000

// Books are the callers on those keys, and the exports of them.
type Books struct {
	*Shop
	// Of each set of twins: the units whose sale has been confirmed, and those for which a sale has been sent.
	confirmed, offered [2]atomic.Int64
}

func (s *Shop) openBooks() *Books {
	s.do("split", "m0/", "m1/", "m2/")
	for _, key := range slices.Concat(twins[0], twins[1], accounts) {
		s.insist(s.r, "STOCK.ADD %s %d first FORCE", key, openingBalance)
	}
	return &Books{Shop: s}
}

func (b *Books) habits() []func(*rand.Rand) {
	return []func(*rand.Rand){b.sellTwins, b.sellTwins, b.sellTwins, b.move, b.move, b.export}
}

// name lies among the exported keys, or outside them.
func (b *Books) name(r *rand.Rand) string {
	name := b.fresh(r)
	return pick(r, name, "m0/"+name[2:])
}

func (b *Books) sellTwins(r *rand.Rand) {
	cart, set := b.name(r), r.IntN(len(twins))
	each := func(units int) string {
		return strings.Join(twins[set], fmt.Sprint(" ", units, " ")) + fmt.Sprint(" ", units)
	}
	sell := func(verb string, version int) {
		b.offered[set].Add(1)
		if b.insist(r, "%s %s %d %s", verb, cart, version, each(1)) == "OK" {
			b.confirmed[set].Add(1)
		}
	}
	b.insist(r, "CART.RESERVE %s 1 %d %s", cart, pick(r, 30, 2000, 2000), each(3))
	switch r.IntN(5) {
	case 0: // it is left to expire
	case 1:
		b.insist(r, "CART.RESERVE %s 2 2000 %s", cart, each(pick(r, 1, 5)))
		b.insist(r, "CART.RELEASE %s", cart)
	case 2:
		sell("CART.SELL", 2)
		sell("CART.COMMIT", 2)
	default:
		sell("CART.COMMIT", 1)
	}
}

func (b *Books) move(r *rand.Rand) {
	name, order, units := b.fresh(r), r.Perm(len(accounts)), 1+r.IntN(1000)
	b.attempt(r, fmt.Sprintln("STOCK.ADJUST", name, accounts[order[0]], -units, accounts[order[1]], units, receipt(name), 1))
}

func (b *Books) export(*rand.Rand) {
	least := []int64{b.confirmed[0].Load(), b.confirmed[1].Load()}
	var complaint strings.Builder
	command := b.command("export", "--held", "--start", "m", "--end", "n")
	command.Stderr = &complaint
	csv, err := command.Output()
	most := []int64{b.offered[0].Load(), b.offered[1].Load()}
	switch {
	case err != nil: // a range had no majority
	case strings.Contains(complaint.String(), "may be counted in part"):
		b.judge("P76", "export/gives-up-with-room", b.diskWasFull.Load(), "at %v: %s", now(), &complaint)
	default:
		b.checkExport(string(csv), least, most)
	}
	time.Sleep(100 * time.Millisecond)
}

// checkExport requires that twins agree, that each set has sold from its least to its most, and that the accounts add up.
func (r *Record) checkExport(csv string, least, most []int64) {
	onHand, held := Basket{}, Basket{}
	for _, row := range strings.Fields(csv)[1:] {
		cells := strings.Split(row, ",")
		onHand[cells[0]], held[cells[0]] = num(cells[1]), num(cells[2])
	}
	for set, keys := range twins {
		differs := func(key string) bool { return onHand[key] != onHand[keys[0]] || held[key] != held[keys[0]] }
		r.judge("P76", "export/half-a-cart", !slices.ContainsFunc(keys, differs), "at %v: %q", now(), csv)
		sold := openingBalance - onHand[keys[0]]
		r.judge("P76", "export/wrong-moment", least[set] <= sold && sold <= most[set],
			"at %v %s had sold %d, and not %d to %d", now(), keys[0], sold, least[set], most[set])
	}
	var surplus int64
	for _, key := range accounts {
		surplus += onHand[key] - openingBalance
	}
	r.judge("P76", "export/half-a-transfer", surplus == 0, "at %v: %q", now(), csv)
}
