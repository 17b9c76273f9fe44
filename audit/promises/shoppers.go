//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/client"
)

// This file has the callers whose habits once showed a bug, and the checks that are theirs alone.

// fresh names a new key in a busy range. The last sweep reads it.
func (l *Load) fresh(r *rand.Rand, mark string) string {
	return fmt.Sprint(l.key(r).name, mark, l.serial.Add(1))
}

const (
	quietMark   = "~hold-quiet"
	quietOnHand = 1 << 50
)

// quietProduct gives a key holds of mixed ttls, leaves it alone for three id windows if they are short, and trades on while they lapse.
// Each hold's quantity is another power of two, so every count shows which are live.
func (l *Load) quietProduct(r *rand.Rand) {
	const carts = 20
	key, n, idle := l.fresh(r, quietMark), pick(r, l.all()...), 3*min(l.Window, 10*time.Second)+3*time.Second
	ttls := []time.Duration{time.Hour, 300 * time.Millisecond}
	for i := range time.Duration(carts) {
		ttls = append(ttls, idle+i*100*time.Millisecond)
	}
	commands := [][]string{{"STOCK.SET", key, fmt.Sprint(quietOnHand), "count"}}
	for i, ttl := range ttls {
		commands = append(commands, []string{"STOCK.RESERVE", key, fmt.Sprint("h", i), fmt.Sprint(1 << (2 * i)), fmt.Sprint(ttl.Milliseconds())})
	}
	ops, _ := n.redis(never, commands...)
	for _, o := range ops {
		l.add(o)
	}
	if ops == nil || ops[0].Reply != "OK" {
		return
	}
	read := []string{"STOCK.GET", key}
	if r.IntN(2) == 0 { // a read must not make replicas differ
		l.after(time.Second, func() { l.send("redis", n, 0, never, read) })
	}
	l.after(idle+between(r, 200*time.Millisecond, 400*time.Millisecond), func() {
		for i := range 5 {
			l.send("redis", n, 0, never, []string{"STOCK.ADD", key, "0", fmt.Sprint("trade", i)})
			l.send("redis", n, 0, never, read)
			time.Sleep(time.Second)
		}
	})
}

// checkQuiet requires of a quiet product that each count is the sum of some of its holds: all whose time is not up, and none that an earlier count lacked.
func (r *Record) checkQuiet(ops []*Op) bool {
	ok := true
	holds := func(which func(reserve *Op) bool) (sum int64) {
		for _, o := range ops {
			if o.is("STOCK.RESERVE") && which(o) {
				sum |= num(o.Words[3])
			}
		}
		return sum
	}
	for i, o := range ops {
		onHand, held, isCount := counts(o)
		if !isCount {
			continue
		}
		may := holds(func(h *Op) bool { return h.Reply != "TRYAGAIN" })
		due := holds(func(h *Op) bool { return h.Reply[0] == ':' && h.Ret < o.Call && o.Ret < h.Call+h.ttl() })
		var gone int64
		for _, earlier := range ops[:i] {
			if _, was, is := counts(earlier); is && earlier.Ret < o.Call {
				gone |= holds(func(h *Op) bool { return h.Reply[0] == ':' && h.Ret < earlier.Call }) &^ was
			}
		}
		ok = r.judge("P10 P15", "quiet-count", held&^may == 0 && onHand == quietOnHand, "%v", o) && ok
		ok = r.judge("P20", "quiet-hold-missing", held&due == due, "%v", o) && ok
		ok = r.judge("P22", "quiet-hold-returns", held&gone == 0, "%v", o) && ok
	}
	return ok
}

// transaction sends increments between MULTI and EXEC, in pieces, as redis-py does with a pipeline. Larch refuses it, so none may apply.
func (l *Load) transaction(r *rand.Rand) {
	c, err := pick(r, l.all()...).dial()
	if err != nil {
		return
	}
	defer c.Close()
	c.SetDeadline(time.Now().Add(time.Minute))
	c.Write(encode([]string{"MULTI"}))
	increments := 1 + r.IntN(60)
	for range increments {
		key := l.key(r).name + "#multi"
		l.tally(key, func(*Tally) {})
		if c.Write(encode([]string{"INCR", key})); r.IntN(10) == 0 {
			time.Sleep(between(r, 0, 3*time.Millisecond))
		}
	}
	c.Write(encode([]string{"EXEC"}))
	for range increments + 2 {
		c.read()
	}
}

type quiet struct{}

func (quiet) Printf(context.Context, string, ...any) {}

func init() { redis.SetLogger(quiet{}) }

// library sends a pipeline that adds one, so many times, to each of four keys, through go-redis at its defaults.
// The library sends the pipeline again if its connection breaks or times out. A STOCK.ADD must still count once within
// the id window. An INCR may then count again, but no refusal may make the library send one again.
func (l *Load) library(r *rand.Rand, n *Node, library *redis.Client, each int) {
	ctx, harms, pipe, hasIDs := context.Background(), n.harmed(), library.Pipeline(), r.IntN(2) == 0
	for range 4 {
		key := l.fresh(r, "#library")
		for id := range each {
			if hasIDs {
				pipe.Do(ctx, "STOCK.ADD", key, 1, id)
			} else {
				pipe.Incr(ctx, key)
			}
		}
	}
	sent := now()
	commands, _ := pipe.Exec(ctx)
	took := now() - sent
	mayBeResent := !n.undisturbed(harms) || took > library.Options().ReadTimeout
	mayCountAgain := mayBeResent && (!hasIDs || took > l.Window)
	for _, c := range commands {
		l.tally(c.Args()[1].(string), func(t *Tally) {
			if c.Err() == nil {
				t.Acked++
			} else if mayBeResent || !strings.HasPrefix(c.Err().Error(), "TRYAGAIN") {
				t.Unknown++
			}
			if mayCountAgain {
				t.Unknown += int64(library.Options().MaxRetries)
			}
		})
	}
}

// A Checkout is what one cart's calls said, and what its lines then showed. Each line wants one unit of one.
type Checkout struct {
	key             string
	reserve, commit error
	lapsed          bool // the cart was released before the sale
	repeated        bool // and the cart was then reserved again
	unreleased      bool // the reservation was in doubt, and so is its release
	lines           int
	sold, held      int
}

func unsure(err error) bool {
	return errors.Is(err, client.ErrTryAgain) || errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrStale)
}

// checkout reserves a cart across ranges and sells it. A line may be out of stock, or the cart released or sold first.
// The reservation may be given up by its context and then released, or repeated after its release.
func (l *Load) checkout(r *rand.Rand) {
	ctx, twist := context.Background(), pick(r, "", "", "short", "lapse", "begun", "hurry", "repeat")
	var lines []client.Line
	for range 2 + r.IntN(3) {
		line := client.Line{Key: l.fresh(r, "~cart"), Quantity: 1}
		if lines = append(lines, line); l.client.StockSet(ctx, line.Key, 1, "count") != nil {
			return
		}
	}
	if twist == "short" {
		lines[0].Quantity = 2
	}
	start, k := now(), Checkout{key: lines[0].Key, lines: len(lines), lapsed: twist == "lapse"}
	ttl := map[bool]time.Duration{true: time.Hour, false: between(r, time.Millisecond, time.Second)}[twist != ""]
	cart, reserving := l.fresh(r, "~checkout"), ctx
	if twist == "hurry" {
		var cancel context.CancelFunc
		reserving, cancel = context.WithTimeout(ctx, between(r, 0, 10*time.Millisecond))
		defer cancel()
	}
	release := func() error { return l.client.CartRelease(ctx, cart) }
	commit := func() error { return l.client.CartCommit(ctx, cart, 1) }
	err := l.client.CartReserve(reserving, cart, 1, ttl, lines...)
	if inDoubt := err != nil && (unsure(err) || reserving.Err() != nil); inDoubt {
		failure := release()
		k.unreleased = failure != nil
		l.judge("P53", "cart-release-refused", failure == nil || unsure(failure), "%s at %v: %v", cart, now(), failure)
	}
	if twist == "repeat" && err == nil {
		if release() != nil {
			return
		}
		if err = l.client.CartReserve(ctx, cart, 1, ttl, lines...); now() > start+l.Window {
			return // the release may have been forgotten
		}
		k.repeated = true
	}
	if k.reserve = err; err == nil {
		time.Sleep(between(r, 0, time.Second))
		if twist == "lapse" && release() != nil || twist == "begun" && commit() != nil {
			return
		}
		for k.commit = commit(); unsure(k.commit); k.commit = commit() {
			if l.ctx.Err() != nil {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
		if k.commit != nil && now() > start+l.Window {
			return // a cart that was sold may have been forgotten
		}
	}
	for _, line := range lines {
		stock, err := l.client.StockGet(ctx, line.Key)
		if err != nil {
			return
		}
		k.sold, k.held = k.sold+1-int(stock.OnHand), k.held+int(stock.Held)
	}
	l.judge("P53", "cart", k.sound(), "%+v at %v: %v, %v", k, now(), k.reserve, k.commit)
}

func (k Checkout) sound() bool {
	switch {
	case k.reserve != nil:
		return k.sold == 0 && (k.held == 0 || k.unreleased)
	case k.repeated:
		return false
	case k.commit != nil:
		return k.sold == 0
	}
	return k.sold == k.lines && k.held == 0 && !k.lapsed
}

// tallyPromises gives those that a tally's count bears on, by the caller that adds to it.
func tallyPromises(key string) string {
	kinds := [][2]string{{"#incr", "P1 P10 P13 P25"}, {"#multi", "P10 P31"}, {"#library", "P10 P29"}, {"#verb", "P10 P35"}, {"#late", "P10 P18 P19"}, {"", "P1 P10 P13 P54"}}
	return kinds[slices.IndexFunc(kinds, func(k [2]string) bool { return strings.Contains(key, k[0]) })][1]
}
