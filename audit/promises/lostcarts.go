//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// This file has the trial carts-after-recovery. Some ranges go back in time and others do not, so that carts' records
// and their lines disagree. Then every caller sends all its commands again.

// A Purchase is one cart that buys one unit of each of three keys, which nobody else uses.
type Purchase struct {
	cart  string
	keys  []string
	reply string // the last that its commit got, or the refusal of its reserve
}

func (p *Purchase) commands() [][]string {
	return [][]string{
		words("CART.RESERVE", p.cart, 1, 3600000, p.keys[0], 1, p.keys[1], 1, p.keys[2], 1),
		words("CART.COMMIT", p.cart, 1),
	}
}

// persist repeats a command until it is answered, or is told STALE.
func (t *Trial) persist(r *rand.Rand, command []string) (reply string) {
	soon(2*time.Minute, func() bool {
		reply = pick(r, t.all()...).ask(command...)
		return reply == "STALE" || (&Op{Reply: reply}).answered()
	})
	return reply
}

func (t *Trial) cartsAfterRecovery() {
	const count, stores = 12000, 60
	t.found(4)
	split, purchases := []string{"split"}, make([]*Purchase, count)
	store := func() string { return fmt.Sprintf("s%02d/", t.r.IntN(stores)) }
	for i := range stores {
		split = append(split, fmt.Sprintf("s%02d/", i))
	}
	t.do(split...)
	var deliveries, reads [][]string
	for i := range purchases {
		own := store()
		purchases[i] = &Purchase{cart: fmt.Sprint(own, "cart", i)}
		for line := range 3 {
			key := fmt.Sprint(pick(t.r, own, store()), i, "/", line)
			purchases[i].keys = append(purchases[i].keys, key)
			deliveries = append(deliveries, words("STOCK.ADD", key, ownStock, "first"))
			reads = append(reads, words("STOCK.GET", key))
		}
	}
	t.insistAll(deliveries)
	t.wait(12, 13) // for the ranges to spread
	t.settle()

	var begun atomic.Int64
	finish := t.meanwhile(slices.Repeat([]func(*rand.Rand){func(r *rand.Rand) {
		if i := begun.Add(1) - 1; i < count {
			for _, command := range purchases[i].commands() {
				if pick(r, t.all()...).ask(command...) != "OK" { // a commit that overtook its reserve would stay refused
					return
				}
				time.Sleep(between(r, 0, 200*time.Millisecond))
			}
		}
	}}, 100)...)
	t.inflictLoss(finish)
	report := t.do("recover", "--yes", briefSilence)
	os.WriteFile(t.dir+"/recover.txt", []byte(report), 0o644)
	t.rebuild(t.rest[:2]...)
	t.settle()

	tried := purchases[:min(begun.Load(), count)]
	for _, p := range tried {
		commands := p.commands()
		if p.reply = t.persist(t.r, commands[0]); p.reply == "OK" || p.reply == "COMMITTED" {
			p.reply = t.persist(t.r, commands[1])
		}
	}
	report += t.do("verify", "--json", "--timeout", "2m")
	answers, _ := t.insistAll(reads[:3*len(tried)])
	replies := map[string]int{}
	for i, p := range tried {
		replies[p.reply]++
		t.checkPurchase(p, []string{answers[3*i].Reply, answers[3*i+1].Reply, answers[3*i+2].Reply}, report)
	}
	say("%s: the repeats ended in %v", t.name, replies)
	t.expect("no-cart-was-lost", replies["STALE"] > 0)
}

// inflictLoss has one node miss some seconds of writes, and then destroys two others. The callers stop meanwhile.
func (t *Trial) inflictLoss(stopCallers func()) {
	all := t.all()
	t.r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	t.few, t.rest = all[:1], all[1:]
	t.wait(1, 2)
	t.kill(t.few...)
	t.wait(3, 5)
	t.kill(t.rest[:2]...)
	stopCallers()
	t.start(t.few...)
	t.wait(3, 4)
}

// checkPurchase requires that no key has sold twice or is still held, that a cart which is told OK is sold whole, and that
// the operator was told of any other that has sold something.
func (r *Record) checkPurchase(p *Purchase, counts []string, report string) {
	sold, unsold := fmt.Sprint([]int{ownStock - 1, 0}), fmt.Sprint([]int{ownStock, 0})
	neither := func(count string) bool { return count != sold && count != unsold }
	r.judge("P81", "recovery/sold-twice-or-held", !slices.ContainsFunc(counts, neither), "%+v left %v", p, counts)
	switch {
	case p.reply == "OK":
		r.judge("P81", "recovery/half-sold", !slices.Contains(counts, unsold), "%+v left %v", p, counts)
	case r.judge("P81", "recovery/refused", p.reply == "STALE", "%+v left %v", p, counts) && slices.Contains(counts, sold):
		r.judge("P81", "recovery/not-listed", strings.Contains(report, `"`+p.cart+`"`), "%+v left %v", p, counts)
	}
}
