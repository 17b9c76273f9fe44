package chaos

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/chaos/traffic"
)

const (
	// A fault lasts about as long as the gap before the next, so that some
	// come alone, some overlap, and the cluster serves for much of the time.
	minGap, maxGap       = 500 * time.Millisecond, 6500 * time.Millisecond
	minLength, maxLength = 300 * time.Millisecond, 5 * time.Second

	// claimTimeout is how long a fault waits for nodes that another is holding.
	claimTimeout = 8 * time.Second
)

// deck deals each of its faults once before it deals any again.
type deck struct {
	faults []fault
	dealt  int
}

func (d *deck) deal(random *rand.Rand) fault {
	if d.dealt%len(d.faults) == 0 {
		random.Shuffle(len(d.faults), func(i, j int) { d.faults[i], d.faults[j] = d.faults[j], d.faults[i] })
	}
	d.dealt++
	return d.faults[(d.dealt-1)%len(d.faults)]
}

// runFaults injects one grave fault among a stream of brief ones, and returns when all have ended.
func (l *lab) runFaults(ctx context.Context, load *traffic.Round) {
	l.flipped.Store(false)
	for _, m := range l.all() {
		m.harmed.Store(false)
	}
	var injections sync.WaitGroup
	launch := func(d *deck, at time.Duration) {
		f, s := d.deal(l.random), &injection{lab: l, ctx: ctx, random: l.fork(), load: load}
		injections.Go(func() {
			if sleep(ctx, at) {
				s.inject(f)
			}
		})
	}
	if l.upgradeIsDue() {
		launch(&deck{faults: []fault{{"upgrade", (*injection).upgrade}}}, between(l.random, 0, l.Round/3))
	}
	if len(l.grave.faults) > 0 {
		launch(&l.grave, between(l.random, 0, l.Round/3))
	}
	for at := time.Second; at < l.Round && len(l.brief.faults) > 0; at += between(l.random, minGap, maxGap) {
		launch(&l.brief, at)
	}
	sleep(ctx, l.Round)
	injections.Wait()
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)+1))
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// injection is one fault under way, and what must be undone when it ends.
type injection struct {
	*lab
	ctx    context.Context
	random *rand.Rand
	load   *traffic.Round

	name    string
	claimed []*member
	undo    []func()
}

func (s *injection) inject(f fault) {
	s.name = f.name
	f.inject(s)
	for _, m := range s.claimed {
		m.Resume()
		s.start(m)
		m.release()
	}
	for _, undo := range s.undo {
		undo()
	}
}

// begin puts the fault on record. One that never begins, for want of a victim, is not counted.
func (s *injection) begin(victims ...*member) {
	names := make([]string, len(victims))
	for i, m := range victims {
		names[i] = m.String()
	}
	s.undo = append(s.undo, s.ledger.beginFault(s.name, strings.Join(names, " ")))
}

// linger lets the fault last for a while.
func (s *injection) linger() { sleep(s.ctx, between(s.random, minLength, maxLength)) }

// claim takes the nodes for this fault until it ends, when they are resumed or restarted.
func (s *injection) claim(victims ...*member) bool {
	timeout := time.After(claimTimeout)
	// Taking them in one order keeps two faults from waiting for each other.
	for _, m := range slices.SortedFunc(slices.Values(victims), func(a, b *member) int { return a.Index - b.Index }) {
		select {
		case m.claim <- struct{}{}:
			s.claimed = append(s.claimed, m)
		case <-timeout:
			return false
		case <-s.ctx.Done():
			return false
		}
	}
	return true
}

// claimOne claims the first of the nodes that is free, or waits for the first of all.
func (s *injection) claimOne(candidates []*member) *member {
	for _, m := range candidates {
		if m.tryClaim() {
			s.claimed = append(s.claimed, m)
			return m
		}
	}
	if s.claim(candidates[0]) {
		return candidates[0]
	}
	return nil
}

// shuffled returns every node, in random order.
func (s *injection) shuffled() []*member {
	members := s.all()
	s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}

// aimed returns every node, with the replicas of a busy range first and its leader before them.
func (s *injection) aimed() []*member { return s.around(s.load.BusyKey()) }

func (s *injection) around(key string) []*member { return s.putFirst(s.watcher.holders(key)) }

func (s *injection) putFirst(ids []keyspace.NodeID) []*member {
	rank := func(m *member) uint { return uint(slices.Index(ids, m.ID())) } // the absent come last
	members := s.shuffled()
	slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(rank(a), rank(b)) })
	return members
}
