//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/client"
)

// This file has the callers that come and go in the midst of a fault, and those that load counts.

// visitor is a program that dials, starts some additions, and closes its client without waiting for them.
func (l *Load) visitor(r *rand.Rand) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	c, err := l.dialClient(ctx, l.token)
	if err != nil {
		return
	}
	var keys []string
	var ops []client.Op
	for range 12 {
		key := l.fresh(r, "#visitor")
		keys, ops = append(keys, key), append(ops, pick(r, client.Increment(key, 1), client.StockAdd(key, 1, "")))
	}
	calls := make([]atomic.Int32, len(ops))
	c.GoAll(ops, func(i int, result client.Result, err error) {
		calls[i].Add(1)
		l.tally(keys[i], func(t *Tally) { t.count(parting(result, err)) })
	})
	time.Sleep(between(r, 0, pick(r, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond, 3*time.Second)))
	c.Close()
	time.Sleep(2 * time.Second)
	for i := range calls {
		l.judge("P42", "callbacks", calls[i].Load() == 1, "%s had %d by %v", keys[i], calls[i].Load(), now())
	}
}

// parting gives the reply to an addition. One that was ended by ErrClosed must not apply.
func parting(result client.Result, err error) string {
	switch {
	case err == nil:
		return integer(result.N)
	case errors.Is(err, client.ErrClosed):
		return "TRYAGAIN"
	}
	return goError(err)
}

// operator adds ones by the command line. A verb that exits with zero has applied once, and any other once at most.
func (l *Load) operator(r *rand.Rand) {
	key := l.fresh(r, "#verb")
	_, ok := l.larch(pick(r, []string{"incr", key}, []string{"stock", "add", key, "1"})...)
	l.tally(key, func(t *Tally) { t.count(map[bool]string{true: ":1", false: "UNKNOWN"}[ok]) })
}

// chain sets one key to ever higher numbers on one connection, whatever the replies, and at last walks away from some of them.
// Others read the key meanwhile, and for a while afterwards.
func (l *Load) chain(r *rand.Rand) {
	key, n := l.fresh(r, "~chain"), pick(r, l.all()...)
	c, err := n.dial()
	defer c.close()
	if err != nil {
		return
	}
	var sets, reads []*Op
	var readers sync.WaitGroup
	var mu sync.Mutex
	read := func(via *Node) {
		readers.Go(func() {
			ops, _ := via.redis(never, []string{"GET", key})
			mu.Lock()
			defer mu.Unlock()
			reads = append(reads, ops...)
		})
	}
	for end, last := now()+between(r, time.Second, 12*time.Second), false; !last; time.Sleep(between(r, 0, 300*time.Millisecond)) {
		var out []byte
		first := len(sets)
		for range 1 + r.IntN(8) {
			o := &Op{Words: []string{"SET", key, fmt.Sprint(len(sets) + 1)}, Reply: "BROKEN", Call: now(), Via: "redis-" + n.name}
			sets, out = append(sets, o), append(out, encode(o.Words)...)
		}
		c.SetDeadline(time.Now().Add(time.Minute))
		c.Write(out)
		read(pick(r, l.all()...))
		last = now() > end
		for _, o := range sets[first:] {
			if !last {
				reply, err := c.read()
				if last = err != nil; !last {
					o.Reply, o.Ret = flat(reply), now()
				}
			}
		}
	}
	c.Close()
	for pause := 10 * time.Millisecond; pause < 20*time.Second && l.ctx.Err() == nil; pause *= 2 {
		time.Sleep(pause)
		read(pick(r, l.all()...))
	}
	readers.Wait()
	l.checkChain(sets, reads)
}

// checkChain requires that a read shows a number that was sent and not refused, and none lower than one that had been acknowledged or read.
func (r *Record) checkChain(sets, reads []*Op) {
	shown := func(o *Op) int64 { return num(strings.TrimPrefix(o.Reply, "$")) }
	for _, o := range reads {
		if !o.answered() {
			continue
		}
		var least int64
		for _, earlier := range slices.Concat(sets, reads) {
			if earlier.Ret < o.Call && earlier.Reply == "OK" {
				least = max(least, num(earlier.Words[2]))
			} else if earlier.Ret < o.Call {
				least = max(least, shown(earlier))
			}
		}
		r.judge("P28", "chain-goes-back", shown(o) >= least, "%v, after %d", o, least)
		if i := int(shown(o)); i > 0 {
			r.judge("P30", "chain-has-refused-link", i <= len(sets) && sets[i-1].Reply != "TRYAGAIN", "%v", o)
		}
	}
}

// loader loads the counts of some busy keys' neighbours, which splits may part, sells from each, and repeats the load. That must undo no sale.
func (l *Load) loader(r *rand.Rand) {
	near := l.key(r).name
	lane, at, mark := int(near[0]-'a'), int(num(near[2:])), fmt.Sprint("~load", l.serial.Add(1))
	var counts []client.Count
	for i := range 6 {
		counts = append(counts, client.Count{Key: keyName(lane, at+i) + mark, OnHand: 5})
	}
	ctx, cancel := context.WithTimeout(context.Background(), min(l.Window, 20*time.Second)-300*time.Millisecond)
	defer cancel()
	op := pick(r, client.StockLoad(counts, "load"), client.StockLoadUntil(counts, "load", l.client.DeadlineIn(time.Hour)))
	first, err := l.client.Do(ctx, op)
	if err != nil {
		return
	}
	for _, c := range counts[:first.N] {
		left, err := l.client.StockAdd(ctx, c.Key, -1, "sale")
		if unsure(err) || !l.judge("P55", "row-not-loaded", err == nil && left == 4, "%s at %v: %d, %v", c.Key, now(), left, err) {
			return
		}
	}
	time.Sleep(between(r, 0, 8*time.Second))
	if again, err := l.client.Do(ctx, op); !unsure(err) {
		l.judge("P16", "load-gets-other-answer", err == nil && again.N == first.N, "%s at %v: %d rows and then %d, %v", counts[0].Key, now(), first.N, again.N, err)
	}
	for i, c := range counts {
		if stock, err := l.client.StockGet(context.Background(), c.Key); err == nil {
			l.judge("P55 P10", "load-applies-again", stock.OnHand == map[bool]int64{true: 4}[i < int(first.N)], "%s at %v: %+v; %d rows were taken", c.Key, now(), stock, first.N)
		}
	}
}
