package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/harness/chaos/traffic"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// splitAndMerge makes a boundary beside a key, which nothing else makes, and removes it again after a while.
// It counts the merge only if it is acknowledged, and must then not find that boundary at the round's end.
func (r *run) splitAndMerge(ctx context.Context, beside string, apart time.Duration) {
	key := fmt.Sprintf("%s %d", beside, r.boundaries.Add(1))
	if r.admin.Split(ctx, []string{key}) != nil || !sleep(ctx, apart) {
		return
	}
	if _, err := r.admin.Merge(ctx, []string{key}); err != nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.merged = append(r.merged, key)
	r.ledger.count(func(c *Counts) { c.Merges++ })
}

func undoneMerges(ranges []adminclient.Range, keys []string) error {
	var undone []string
	for _, r := range ranges {
		if slices.Contains(keys, r.Start) {
			undone = append(undone, fmt.Sprintf("r%d starts at %q, where a merge was acknowledged", r.ID, r.Start))
		}
	}
	return problems(undone)
}

// duringMerge has several neighbours merge over slow links, and strikes one of their replicas while one is frozen.
func (s *injection) duringMerge() {
	const burst, slowness, patience = 4, 15 * time.Millisecond, 5 * time.Second
	slot := s.random.IntN(traffic.Slots - burst*100)
	m := s.claimOne(s.around(s.load.SplitKey(slot))[s.random.IntN(2):])
	if m == nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, patience+2*maxLength)
	var merges sync.WaitGroup
	s.undo = append(s.undo, cancel, merges.Wait)
	for i := range burst {
		merges.Go(func() { s.splitAndMerge(ctx, s.load.SplitKey(slot+i*100), time.Second) })
	}
	defer s.slowDown(m, slowness)()
	isFrozen := func(r adminclient.Range) bool { return r.Merging }
	for began := time.Now(); time.Since(began) < patience && sleep(ctx, slowness); {
		if ranges, _ := s.admin.Ranges(ctx); slices.ContainsFunc(ranges, isFrozen) {
			break
		}
	}
	s.killOrPause()(s.stage(m))
}
