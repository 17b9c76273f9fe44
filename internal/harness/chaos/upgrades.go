package chaos

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// rollout is an upgrade to Config.NextBinary, which goes on beside the faults.
//
// In the first half of a run, a node gets either binary whenever it starts, whatever stopped it. From then on it gets
// the next one. The operator restarts the nodes that are left, finalizes, and kills a node meanwhile.
type rollout struct {
	mu        sync.Mutex
	starts    uint64
	committed bool // no node goes back any more

	finalized bool // belongs to whoever runs the rounds
}

// binary returns the one with which a node is to start now.
func (l *lab) binary() string {
	u := &l.rollout
	u.mu.Lock()
	defer u.mu.Unlock()
	u.starts++
	if l.NextBinary != "" && (u.committed || rand.NewPCG(l.Seed, u.starts).Uint64()%2 == 0) {
		return l.NextBinary
	}
	return l.Binary
}

// upgradeIsDue reports whether the round that now begins reaches into the second half of the run.
func (l *lab) upgradeIsDue() bool {
	return l.NextBinary != "" && !l.rollout.finalized && l.ledger.now()+l.Round/2 > l.Duration/2
}

// upgrade restarts each node that has the older binary, and finalizes. Other faults may keep it from finishing.
func (s *injection) upgrade() {
	s.begin()
	ctx, cancel := context.WithTimeout(s.ctx, s.Round)
	defer cancel()
	s.restartOlderNodes(ctx)
	var operator sync.WaitGroup
	operator.Go(func() { _ = s.finalize(ctx) })
	sleep(ctx, between(s.random, 300*time.Millisecond, 1500*time.Millisecond))
	if m := s.shuffled()[0]; m.tryClaim() {
		m.Kill()
		m.release()
	}
	operator.Wait()
}

func (l *lab) restartOlderNodes(ctx context.Context) {
	l.rollout.mu.Lock()
	l.rollout.committed = true
	l.rollout.mu.Unlock()
	for _, m := range l.all() {
		select {
		case m.claim <- struct{}{}:
			if m.Binary != l.NextBinary {
				m.Stop()
				l.start(m)
			}
			m.release()
		case <-time.After(claimTimeout):
		case <-ctx.Done():
		}
	}
}

func (l *lab) finalize(ctx context.Context) error {
	return insist(ctx, func() error {
		_, _, err := l.admin.FinalizeUpgrade(ctx)
		return err
	})
}

// judgeUpgrade requires a cluster that has recovered to finish an upgrade that has begun, or is due by the last round.
func (l *lab) judgeUpgrade(ctx context.Context, lastRound bool) {
	if l.NextBinary == "" || l.rollout.finalized || !l.rollout.committed && !lastRound {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	l.restartOlderNodes(ctx)
	if err := cmp.Or(l.awaitWhole(ctx), l.finalize(ctx)); err != nil {
		l.ledger.failf(Completed, "finalizing the upgrade: %v", err)
		return
	}
	l.rollout.finalized = true
	fmt.Fprintln(l.Progress, "the upgrade is finalized")
}
