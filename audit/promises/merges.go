//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// This file merges ranges beside the callers and the faults. The callers' own checks show what a merge lost.

// Boundaries is what has been asked of a cluster's boundaries, and what has been seen of them.
type Boundaries struct {
	mu        sync.Mutex
	inDoubt   map[string]bool // a merge has named these, so an acknowledged split need not have lasted
	automatic map[string]bool // those that the cluster chose, as of the last listing

	asked, merged, mergedUnasked int
}

// merge asks for the boundary at a key to be removed.
func (c *Cluster) merge(key string, timeout time.Duration) (out string, merged bool) {
	b := &c.boundaries
	b.mu.Lock()
	if b.inDoubt == nil {
		b.inDoubt = map[string]bool{}
	}
	b.inDoubt[key] = true
	b.asked++
	b.mu.Unlock()
	if out, merged = c.larch("merge", "--timeout", timeout.String(), key); merged {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.merged++
	}
	return out, merged
}

// lasting returns those of the keys that no merge has named.
func (b *Boundaries) lasting(keys []string) []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return b.inDoubt[key] })
}

// observe counts the automatic boundaries that have gone by themselves since the last listing.
func (b *Boundaries) observe(ranges []Range) {
	b.mu.Lock()
	defer b.mu.Unlock()
	automatic := map[string]bool{}
	for _, r := range ranges {
		if delete(b.automatic, r.Start); r.Automatic {
			automatic[r.Start] = true
		}
	}
	for key := range b.automatic {
		if !b.inDoubt[key] {
			b.mergedUnasked++
		}
	}
	b.automatic = automatic
}

// reportMerges says how many merges the other checks have had the chance to catch out. There must have been some.
func (c *Cluster) reportMerges() {
	b := &c.boundaries
	b.mu.Lock()
	defer b.mu.Unlock()
	c.judge("P68", "no-merges", b.merged > 0, "%d were asked for", b.asked)
	say("%d of %d merges were acknowledged, and at least %d more came unasked", b.merged, b.asked, b.mergedUnasked)
}

// splitAndMerge makes a boundary, and removes it again. Nobody else may split at the key meanwhile.
func (c *Cluster) splitAndMerge(key string, lifetime time.Duration) {
	isFirstUse := len(c.boundaries.lasting([]string{key})) == 1 // else an earlier split could still be on its way
	_, split := c.larch("split", "--timeout", "5s", key)
	time.Sleep(lifetime)
	if _, merged := c.merge(key, 10*time.Second); split && merged && isFirstUse {
		stays := slices.ContainsFunc(c.ranges(), func(r Range) bool { return r.Start == key && r.Leader != 0 })
		c.judge("P68", "boundary-stays", !stays, "%s at %v", key, now())
	}
}

// mergeBusy cuts among the keys that are being worked on, and mends the cut while they still are.
func (l *Load) mergeBusy(r *rand.Rand) {
	l.splitAndMerge(l.fresh(r, "#c"), between(r, 0, time.Second))
}

// mergeOld joins ranges that have been apart through some faults, so that their clocks differ. Idle holds lie there.
func (l *Load) mergeOld(r *rand.Rand) {
	l.Cluster.mu.Lock()
	keys := l.boundaries.lasting(l.splits)
	l.Cluster.mu.Unlock()
	if len(keys) > 0 {
		l.merge(pick(r, keys[max(0, len(keys)-pick(r, 20, 1000)):]...), 10*time.Second)
	}
}

// mergeRush joins two of the ranges whose followers install saves, and parts them again.
func (l *Load) mergeRush(r *rand.Rand) {
	key := rushBoundary(r.IntN(rushRanges))
	l.merge(key, 10*time.Second)
	time.Sleep(between(r, 0, 3*time.Second))
	l.larch("split", "--timeout", "5s", key)
}

// keepMerging splits and merges at the keys that it is given, until the function that it returns is called.
func (t *Trial) keepMerging(nextKey func(*rand.Rand) string) (finish func()) {
	if !*withMerges {
		return func() {}
	}
	var mergers sync.WaitGroup
	finished := make(chan bool)
	for merger := range 2 {
		r := rand.New(rand.NewPCG(t.r.Uint64(), 0))
		mergers.Go(func() {
			for i := 0; !t.closing.Load(); i++ {
				select {
				case <-finished:
					return
				case <-time.After(100 * time.Millisecond):
					lifetime := between(r, 0, pick(r, time.Second, time.Second, 8*time.Second))
					t.splitAndMerge(fmt.Sprintf("%s!%d.%d", nextKey(r), merger, i), lifetime)
				}
			}
		})
	}
	return func() { close(finished); mergers.Wait(); t.reportMerges() }
}

// earlyKey is among those that a trial's callers use first.
func earlyKey(r *rand.Rand) string { return keyName(r.IntN(lanes), r.IntN(pick(r, 1, 100, 2000))) }

// midMerge harms nodes while a burst of merges is under way. Afterwards every one of them must be possible.
func (s Stage) midMerge() {
	var keys []string
	for range 4 {
		var burst []string
		for range 8 {
			burst = append(burst, s.load.fresh(s.r, "#c"))
		}
		s.larch(append([]string{"split", "--timeout", "10s"}, burst...)...)
		keys = append(keys, burst...)
		var merges sync.WaitGroup
		for _, key := range burst {
			merges.Go(func() { s.merge(key, 3*time.Second) })
		}
		s.wait(0.03, 0.5)
		switch some := pick(s.r, s.few, s.rest[:1], s.rest, s.all()); s.r.IntN(4) {
		case 0:
			s.cut(s.few, s.rest)
			s.serves("P39 P68", "mid-merge")
			s.mend()
		case 1:
			s.pause(true, some...)
			s.wait(1, 3)
			s.pause(false, some...)
		default:
			s.kill(some...)
			s.start(some...)
		}
		merges.Wait()
		s.larch("status", "--wait", "60s")
	}
	for _, key := range keys {
		out, merged := s.merge(key, time.Minute)
		s.judge("P68", "merge-refused", merged || strings.Contains(out, "split-size"), "at %v: %s", now(), out)
	}
}

// sale makes one range hot until it splits. The pieces merge by themselves during later faults.
func (s Stage) sale() {
	prefix, end := s.load.fresh(s.r, "#sale"), now()+6*time.Second
	var shoppers sync.WaitGroup
	for _, n := range s.all() {
		r := rand.New(rand.NewPCG(s.r.Uint64(), 0))
		shoppers.Go(func() {
			for ; now() < end; time.Sleep(10 * time.Millisecond) {
				var commands [][]string
				for range 200 {
					commands = append(commands, []string{"INCRBY", fmt.Sprint(prefix, "/", r.IntN(500)), "1"})
				}
				ops, _ := n.redis(never, commands...)
				for _, o := range ops {
					s.tally(o.Words[1], func(t *Tally) { t.count(o.Reply) })
				}
			}
		})
	}
	shoppers.Wait()
}

// deathsAmongMerges kills or cuts off a node while the probes' ranges are frozen for merges, which wait for every
// replica. The other two must serve as soon as after any death.
func (t *Trial) deathsAmongMerges() {
	w := t.watch(3)
	defer w.finish()
	for round := range 8 {
		victim := pick(t.r, t.all()...)
		others, end := except(t.all(), victim), t.mend
		var mergers sync.WaitGroup
		faultAt := now() + between(t.r, time.Second, 2*time.Second)
		for lane := range lanes {
			mergers.Go(func() {
				for i := 0; now() < faultAt; i++ {
					t.splitAndMerge(fmt.Sprintf("%s!%d.%d", keyName(lane, 0), round, i), 0)
				}
			})
		}
		w.servingFor("merges", t.all(), faultAt-now()-500*time.Millisecond)
		t.cut([]*Node{victim}, others[:1]) // a freeze is otherwise over too soon for a death to meet it
		time.Sleep(faultAt - now())
		if round%2 == 0 {
			t.kill(victim)
			t.mend()
			end = func() { t.start(victim) }
		} else {
			t.cut([]*Node{victim}, others)
		}
		time.Sleep(failover)
		from := now() // serving would wait for the probes of a node that is cut off
		t.wait(2, 3)
		w.duties = append(w.duties, Duty{Span: Span{from, now()}, name: "one-away", nodes: names(others)})
		t.expect("still-frozen", t.servedBy(others[0], time.Second))
		end()
		w.admit(victim)
		mergers.Wait()
		t.settle()
	}
	t.reportMerges()
	w.serving("calm", t.all(), t.audit)
}

// holdsAcrossMerges makes some ranges lose time that their neighbours keep, grants holds and carts in all of them,
// and merges them. Each must end when it would have without the merge.
func (t *Trial) holdsAcrossMerges() {
	const ttl, allowance = 15 * time.Second, 2 * time.Second
	var keys []string
	for i := range 40 {
		keys = append(keys, fmt.Sprintf("x/%02d", i))
	}
	t.open(5)
	t.do(append([]string{"split"}, keys...)...)
	t.wait(10, 11) // for the ranges to spread
	via := t.few[0]
	insist := func(format string, args ...any) (o *Op) {
		t.need("unanswered", soon(20*time.Second, func() bool {
			if ops := via.redisCarts(strings.Fields(fmt.Sprintf(format, args...))); ops != nil {
				o = ops[0]
			}
			return o != nil && o.answered()
		}), format, args)
		return o
	}
	for _, key := range keys {
		insist("STOCK.ADD %s 9 delivery", key)
		insist("STOCK.RESERVE %s lasting 4 3600000", key)
	}

	// The ranges that keep a majority count this time. The others lose it with their survivors' clocks.
	t.kill(t.rest[:2]...)
	t.wait(7, 8)
	var writes sync.WaitGroup
	for _, key := range keys {
		writes.Go(func() { via.ask("STOCK.EXTEND", key, "lasting", "3600000") })
	}
	writes.Wait()
	t.kill(t.all()...)
	t.reboot(t.all()...)
	t.start(t.all()...)
	t.settle()

	sent := now()
	for _, key := range keys {
		insist("STOCK.RESERVE %s brief 1 %d", key, ttl.Milliseconds())
		insist("CART.RESERVE %s/cart 1 %d %[1]s 2", key, ttl.Milliseconds())
	}
	granted := now()
	t.do(append([]string{"merge"}, keys[1:]...)...)
	say("%s: the ranges had merged %v after the first hold", t.name, now()-sent)
	for ; now() < granted+ttl+allowance+time.Second; time.Sleep(100 * time.Millisecond) {
		for _, key := range keys {
			if o := insist("STOCK.GET %s", key); o.Ret < sent+ttl {
				t.judge("P68 P20", "ended-early", o.Reply == "[9 7]", "%v; it was sent after %v", o, sent)
			} else if o.Call > granted+ttl+allowance {
				t.judge("P68 P21", "ended-late", o.Reply == "[9 4]", "%v; it was granted by %v", o, granted)
			}
		}
	}
	for _, key := range keys {
		delivery := insist("STOCK.ADD %s 9 delivery", key)
		hold := insist("STOCK.RESERVE %s brief 1 %d", key, ttl.Milliseconds())
		t.judge("P68 P16", "wrong-repeat", delivery.Reply == ":9" && hold.Reply == "EXPIRED", "%v, %v", delivery, hold)
	}
	t.audit()
}
