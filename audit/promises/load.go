//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/redis/go-redis/v9"
)

const lanes = 6 // each is a letter, under which keys are numbered

// A Key is worked on for a few seconds, and later only read, or sent late repeats.
type Key struct {
	name, kind          string
	born                time.Duration
	sent, busy, unknown int
	named               [][]string
	holds               []string
}

// A Load is the callers.
type Load struct {
	*Cluster
	ctx    context.Context
	wg     sync.WaitGroup
	mu     sync.Mutex
	slots  [4 * lanes]*Key
	made   [lanes]int
	serial atomic.Int64
	calm   atomic.Bool

	hotWrites atomic.Int64
}

func keyName(lane, i int) string { return fmt.Sprintf("%c/%06d", 'a'+lane, i) }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func between(r *rand.Rand, lo, hi time.Duration) time.Duration {
	return lo + time.Duration(r.Int64N(int64(hi-lo)+1))
}

func (l *Load) newKey(lane int, kind string) *Key {
	l.made[lane]++
	return &Key{name: keyName(lane, l.made[lane]-1), kind: kind, born: now()}
}

// key picks one, and makes a new one if that is old, or has become hard to search.
func (l *Load) key(r *rand.Rand) *Key {
	l.mu.Lock()
	defer l.mu.Unlock()
	slot := r.IntN(len(l.slots))
	if k := l.slots[slot]; k == nil || k.sent > 120 || k.busy+k.unknown > 7 || now()-k.born > 3*time.Second {
		l.slots[slot] = l.newKey(slot%lanes, pick(r, "stock", "stock", "stock", "plain", "mixed"))
	}
	return l.slots[slot]
}

// command invents the key's next command.
func (l *Load) command(r *rand.Rand, k *Key) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	k.sent++
	k.busy++
	id := fmt.Sprint("i", l.serial.Add(1))
	words := func(verb string, args ...any) []string {
		return append([]string{verb, k.name}, strings.Fields(fmt.Sprintln(args...))...)
	}
	if k.kind == "plain" || k.kind == "mixed" && r.IntN(2) == 0 {
		value := pick(r, id, id[1:], id[1:], fmt.Sprint(r.IntN(3)))
		if r.IntN(100) == 0 {
			value = fmt.Sprint("B", id, ":", pick(r, 5000, 5000, 70000, 70000, 300000, 1<<20))
		}
		return pick(r, words("GET"), words("GET"), words("GET"), words("EXISTS"), words("DEL"), words("SET", value), words("SET", value),
			words("SET", value, pick(r, "NX", "XX", fmt.Sprint("IFEQ ", r.IntN(3)))), words("INCRBY", 1+r.IntN(9)))
	}
	hold, ttl := id, pick(r, 1, 30, 100, 300, 1000, 2500)
	if len(k.holds) > 0 {
		hold = pick(r, k.holds[max(0, len(k.holds)-4):]...)
	}
	var w []string
	switch p := r.IntN(100); {
	case p < 28:
		return pick(r, words("STOCK.GET"), words("STOCK.GET"), words("STOCK.GET"), words("STOCK.HOLDS"), words("EXISTS"))
	case p < 55:
		if p == 28 || hold == id { // its ending comes first
			hold, k.holds = id, append(k.holds, id)
		}
		return pick(r, words("STOCK.COMMIT", hold), words("STOCK.COMMIT", hold), words("STOCK.RELEASE", hold), words("STOCK.EXTEND", hold, ttl))
	case p < 65 && len(k.named) > 0:
		return pick(r, k.named...)
	case p < 67:
		w = pick(r, words("STOCK.ADD", 1, hold), words("STOCK.RESERVE", hold, 1, ttl))
	case p < 80:
		w, k.holds = words("STOCK.RESERVE", id, 2+r.IntN(5), ttl), append(k.holds, id)
	case p < 85 || k.kind == "mixed" && p < 93:
		w = pick(r, words("STOCK.DEL", id), words("STOCK.DEL", id), words("STOCK.SET", r.IntN(12), id), words("STOCK.SET", r.IntN(12), id, "IFEQ", r.IntN(4)))
	default:
		w = words("STOCK.ADD", r.IntN(14)-5, id)
	}
	k.named = append(k.named, w)
	return w
}

// send makes one attempt, by the given way if it can, and records it. It returns nil if nothing was sent.
func (l *Load) send(way string, n *Node, timeout, sendBy time.Duration, words []string) *Op {
	o := l.attempt(way, n, timeout, sendBy, words)
	if o != nil {
		l.add(o)
	}
	return o
}

// attempt is send without the record.
func (l *Load) attempt(way string, n *Node, timeout, sendBy time.Duration, words []string) *Op {
	o := &Op{Words: words, Call: now(), Via: way}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if way == "go" && o.Call < sendBy {
		o.Reply, o.Due = viaGo(ctx, l.client, o), o.Call+timeout+2*time.Second
	} else if way == "grpc" && o.Call+timeout < sendBy { // its library may hold a call back
		harms := n.harmed()
		if o.Via, o.Reply = "grpc-"+n.name, viaGRPC(ctx, n.grpc, o); n.undisturbed(harms) {
			o.Due = o.Call + answerWithin
		}
	}
	if o.Ret = now(); o.Reply == "" {
		ops, _ := n.redis(sendBy, words)
		if ops == nil {
			return nil
		}
		o = ops[0]
	}
	return o
}

func (l *Load) finished(k *Key, o *Op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if k.busy--; o != nil && !o.answered() && !o.read() && o.Reply != "TRYAGAIN" {
		k.unknown++
	}
}

// lastRepeat is the latest time at which a name of this key is surely still within its window.
func (l *Load) lastRepeat(k *Key) time.Duration { return k.born + l.Window - 300*time.Millisecond }

func (l *Load) after(d time.Duration, f func()) {
	l.wg.Go(func() {
		select {
		case <-time.After(d):
			f()
		case <-l.ctx.Done():
		}
	})
}

// single sends a command, mostly retries it if it is safe to, and sometimes repeats it late, to a paused node if there is one.
func (l *Load) single(r *rand.Rand, way string, n *Node) {
	k := l.key(r)
	words := l.command(r, k)
	var o *Op
	for range pick(r, 1, 3, 3, 6) {
		timeout := pick(r, time.Millisecond, 5*time.Millisecond, 250*time.Millisecond, time.Second, 3*time.Second, 3*time.Second, 3*time.Second, 15*time.Second)
		if o = l.send(way, n, timeout, l.lastRepeat(k), words); o != nil && (o.answered() || !o.idempotent()) {
			break
		}
		time.Sleep(30 * time.Millisecond)
		n = pick(r, l.all()...)
	}
	l.finished(k, o)
	if o != nil && o.name() != "" && r.IntN(25) == 0 {
		r, last := rand.New(rand.NewPCG(r.Uint64(), 0)), min(l.lastRepeat(k), k.born+time.Minute)
		l.after(last-now()-between(r, 50*time.Millisecond, pick(r, time.Second, 6*time.Second)), func() {
			n := pick(r, l.all()...)
			if i := slices.IndexFunc(l.all(), func(n *Node) bool { return n.paused.Load() }); i >= 0 && r.IntN(3) > 0 {
				n = l.all()[i]
			}
			l.send(pick(r, "redis", "redis", "go"), n, 20*time.Second, l.lastRepeat(k), words)
		})
	}
}

// pipeline sends a few commands on two keys, or many on a key of its own, often with a RANGE or an MGET among them.
func (l *Load) pipeline(r *rand.Rand, n *Node) {
	two, length := []*Key{l.key(r), l.key(r)}, 2+r.IntN(6)
	if r.IntN(40) == 0 {
		l.mu.Lock()
		own := l.newKey(r.IntN(lanes), "plain")
		l.mu.Unlock()
		two, length = []*Key{own, own}, 20+r.IntN(200)
	}
	lane, at, limit := int(two[0].name[0]-'a'), int(num(two[0].name[2:])), pick(r, 3, 20, 1000)
	lo, hi := max(0, at-r.IntN(6)), at+1+r.IntN(3)
	commands, keys := [][]string{}, make([]*Key, length)
	for i := range keys {
		if r.IntN(2*length) == 0 {
			commands = append(commands, []string{"RANGE", keyName(lane, lo), keyName(lane, hi), "LIMIT", fmt.Sprint(limit)})
		} else if r.IntN(2*length) == 0 {
			commands = append(commands, []string{"MGET", two[1].name, two[0].name, keyName(lane, lo)})
		} else {
			keys[i] = pick(r, two[0], two[0], two[1])
			commands = append(commands, l.command(r, keys[i]))
		}
	}
	ops, replies := n.redis(min(l.lastRepeat(two[0]), l.lastRepeat(two[1])), commands...)
	for i, o := range ops {
		rows, answered := replies[i].([]any)
		switch {
		case keys[i] != nil:
			l.add(o)
			l.finished(keys[i], o)
		case answered && o.is("MGET"):
			for j, value := range rows {
				l.add(o.part("MGET", o.Words[1+j], flat(value)))
			}
		case o.is("MGET") && o.Reply == "WRONGTYPE": // it met a stock record
		case answered:
			listed, values := []string{}, map[string]string{}
			for j, row := range rows {
				listed = append(listed, flat(row.([]any)[0])[1:])
				values[listed[j]] = flat(row.([]any)[1])
			}
			l.seen(o, lane, lo, hi, limit, listed, values)
		default:
			l.judge("P26", "listing-refused", !o.answered(), "%v", o)
			l.checkReplies([]*Op{o})
		}
	}
	if ops == nil {
		time.Sleep(100 * time.Millisecond)
	}
}

// seen records a scan of a lane's keys from lo up to hi as a read of each that it passed, whether it was there or not.
func (l *Load) seen(scan *Op, lane, lo, hi, limit int, keys []string, values map[string]string) {
	l.judge("P26", "listing", listed(keys, keyName(lane, lo), keyName(lane, hi), limit), "%v: %q", scan, keys)
	for i := lo; i < hi && (limit == 0 || len(keys) < limit || keyName(lane, i) <= keys[len(keys)-1]); i++ {
		value, there := values[keyName(lane, i)]
		l.add(scan.part("SEEN", keyName(lane, i), found(there, value)))
	}
	for _, key := range keys {
		if strings.Contains(key, "~hold") && !strings.HasSuffix(key, "!probe") {
			l.add(scan.part("SEEN", key, values[key]))
		}
	}
}

// sweep reads a whole lane through the Go client. The last one gives the tallies their final counts.
func (l *Load) sweep(lane int) bool {
	l.mu.Lock()
	hi := l.made[lane] + 1
	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	scan, keys, values := &Op{Words: []string{"RANGE", keyName(lane, 0)}, Call: now(), Via: "go"}, []string{}, map[string]string{}
	for row, err := range l.client.Scan(ctx, keyName(lane, 0), keyName(lane, hi), 0) {
		if err != nil {
			return false
		}
		count := num(string(row.Value))
		if keys, values[row.Key] = append(keys, row.Key), "$"+shrink(string(row.Value)); row.Stock != nil {
			count, values[row.Key] = row.Stock.OnHand, fmt.Sprintf("[%d %d]", row.Stock.OnHand, row.Stock.Held)
		}
		if strings.Contains(row.Key, "#") && !strings.HasSuffix(row.Key, "!probe") {
			l.tally(row.Key, func(t *Tally) { t.Final = count })
		}
	}
	scan.Ret = now()
	l.seen(scan, lane, 0, hi, 0, keys, values)
	return true
}

// idleHold makes a long hold among old keys, where ranges are idle. It looks at it just before its end and from 2 s after,
// and repeats its RESERVE just before that may be forgotten.
func (l *Load) idleHold(r *rand.Rand) {
	near := l.key(r).name
	key := fmt.Sprint(keyName(int(near[0]-'a'), r.IntN(int(num(near[2:]))+1)), "~hold", l.serial.Add(1))
	ttl, n := pick(r, 500, 1000, 2000, 5000, 10000, 25000), pick(r, l.all()...)
	var look func()
	look = func() {
		if o := l.send("redis", n, 0, never, []string{"STOCK.GET", key}); (o == nil || !o.answered() || o.Reply == "[5 1]") && slices.Contains(l.all(), n) {
			l.after(2100*time.Millisecond, look)
		}
	}
	l.send("redis", n, 0, never, []string{"STOCK.ADD", key, "5", "i"})
	o := l.send("redis", n, 0, never, []string{"STOCK.RESERVE", key, "h", "1", fmt.Sprint(ttl)})
	if o == nil || o.Reply != ":4" {
		return
	}
	l.after(pick(r, o.Call+o.ttl()-now()-30*time.Millisecond, o.ttl()+2010*time.Millisecond), look)
	last := o.Call + o.ttl() + min(l.Window, time.Minute) - 300*time.Millisecond
	l.after(last-now()-between(r, 50*time.Millisecond, time.Second), func() { l.send("redis", n, 0, last, o.Words) })
	if r.IntN(4) > 0 { // the others are left alone, in case reading wakes a range
		l.watch(key)
	}
}

// watch reads an idle hold's key during faults, through each node in turn, so that the record shows when its range was served.
func (l *Load) watch(key string) {
	var gone atomic.Bool
	for turn := 0; !gone.Load() && l.ctx.Err() == nil; turn++ {
		if nodes := l.all(); !l.calm.Load() {
			l.wg.Go(func() {
				if o := l.send("grpc", nodes[turn%len(nodes)], time.Second, never, []string{"STOCK.GET", key}); o.answered() && o.Reply != "[5 1]" {
					gone.Store(true)
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// bulk adds ones to many neighbours of the busy keys, so that logs are trimmed and nodes work in rounds.
func (l *Load) bulk(r *rand.Rand, way string) {
	count := func(key, reply string) {
		if reply[0] != ':' && (&Op{Reply: reply}).answered() {
			l.judge("P2", "tally-refused", false, "%s at %v: %s", key, now(), reply)
		}
		l.tally(key, func(t *Tally) { t.count(reply) })
	}
	var wg sync.WaitGroup
	var commands [][]string
	for range 100 {
		key := fmt.Sprint(l.key(r).name, "#", pick(r, "incr", "add"), r.IntN(8))
		op := client.Increment(key, 1)
		if strings.Contains(key, "#add") {
			op = client.StockAdd(key, 1, "")
		} else if way == "redis" {
			commands = append(commands, []string{"INCRBY", key, "1"})
			continue
		}
		wg.Add(1)
		l.client.Go(op, func(result client.Result, err error) {
			defer wg.Done()
			if err != nil {
				count(key, goError(err))
			} else {
				count(key, integer(result.N))
			}
		})
	}
	ops, _ := pick(r, l.all()...).redis(never, commands...)
	for _, o := range ops {
		count(o.Words[1], o.Reply)
	}
	wg.Wait()
}

func (l *Load) split(r *rand.Rand) {
	key := l.key(r).name + pick(r, "", "", "#b")
	if _, ok := l.larch("split", "--timeout", "5s", key); ok {
		l.Cluster.mu.Lock()
		l.splits = append(l.splits, key)
		l.Cluster.mu.Unlock()
	}
}

// start begins the traffic, which lasts until the context ends.
func (l *Load) start(seed uint64, bulk, rush int) {
	seeds := rand.New(rand.NewPCG(seed, 1))
	every := func(pause time.Duration, f func(*rand.Rand)) {
		r := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		l.wg.Go(func() {
			for l.ctx.Err() == nil {
				f(r)
				time.Sleep(between(r, 0, 2*pause))
			}
		})
	}
	detached := func(f func(*rand.Rand)) func(*rand.Rand) {
		return func(r *rand.Rand) {
			own := rand.New(rand.NewPCG(r.Uint64(), 0))
			l.wg.Go(func() { f(own) })
		}
	}
	for _, n := range l.all() { // these callers never leave their node
		for range 3 {
			every(8*time.Millisecond, func(r *rand.Rand) { l.single(r, "redis", n) })
			every(8*time.Millisecond, func(r *rand.Rand) { l.single(r, "go", n) })
		}
		every(8*time.Millisecond, func(r *rand.Rand) { l.single(r, "grpc", n) })
		every(20*time.Millisecond, func(r *rand.Rand) { l.pipeline(r, n) })
		every(40*time.Millisecond, func(r *rand.Rand) { l.pipeline(r, n) })
		every(100*time.Millisecond, detached(func(r *rand.Rand) { // reads that a paused node finds when it wakes
			k := l.key(r)
			l.send("redis", n, 0, never, []string{map[bool]string{true: "GET", false: "STOCK.GET"}[k.kind == "plain"], k.name})
		}))
	}
	for _, n := range l.all() {
		library := redis.NewClient(&redis.Options{Addr: n.addr(1), TLSConfig: l.trust(), Password: l.token})
		every(300*time.Millisecond, detached(func(r *rand.Rand) { l.library(r, n, library, 1) }))
		every(10*time.Second, detached(func(r *rand.Rand) { l.library(r, n, library, 1000) }))
	}
	every(100*time.Millisecond, detached(l.quietProduct))
	every(100*time.Millisecond, detached(l.transaction))
	every(100*time.Millisecond, detached(l.checkout))
	every(100*time.Millisecond, detached(l.scan))
	every(time.Second, l.export)
	every(200*time.Millisecond, detached(l.countdown))
	every(100*time.Millisecond, detached(l.clearance))
	every(300*time.Millisecond, detached(l.visitor))
	every(time.Second, detached(l.operator))
	every(300*time.Millisecond, detached(l.chain))
	every(200*time.Millisecond, detached(l.loader))
	every(5*time.Second, detached(l.owner))
	every(8*time.Second, detached(l.crowd))
	for i := range bulk {
		every(30*time.Millisecond, func(r *rand.Rand) { l.bulk(r, []string{"go", "redis"}[i%2]) })
	}
	if rush > 0 {
		l.splitForRush()
	}
	for i := range rush {
		every(time.Millisecond, func(r *rand.Rand) { l.rush(r, []string{"go", "redis", "go", "grpc"}[i%4]) })
	}
	for _, n := range l.all() {
		if l.certs == "" {
			l.wg.Go(func() { l.reportPaths(n) })
		}
	}
	every(100*time.Millisecond, detached(l.idleHold))
	every(500*time.Millisecond, l.split)
	if *withMerges {
		every(300*time.Millisecond, l.mergeBusy)
		every(time.Second, l.mergeOld)
	}
	if *withMerges && rush > 0 {
		every(2*time.Second, l.mergeRush)
	}
	if *hot > 0 {
		every(time.Millisecond, func(r *rand.Rand) { l.hotKey(r, *hot) })
	}
}
