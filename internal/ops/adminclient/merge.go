package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/storage/calendar"
)

// Merge removes the boundary at each key, whoever made it, and returns how many of the keys were boundaries.
// A key that starts no range is no mistake, so it can be run again.
//
// A range is in one merge at a time. So each round merges disjoint pairs, and n keys take log n rounds.
func (c *Client) Merge(ctx context.Context, keys []string) (merged int, _ error) {
	for _, key := range keys {
		if err := adminpb.ValidateSplitKey(key); err != nil {
			return 0, err
		}
	}
	pending, boundaries := slices.Compact(slices.Sorted(slices.Values(keys))), map[string]bool{}
	var obstacle error
	for progress := time.Now(); ; {
		r, err := c.fetchRoster(ctx, rosterTimeout)
		if err != nil {
			return 0, err
		}
		led := r.led(ctx)
		left, round := pairOff(led, pending, boundaries)
		switch {
		case len(left) == 0:
			return len(boundaries), nil
		case len(left) < len(pending):
			pending, progress, obstacle = left, time.Now(), nil
		case time.Since(progress) > c.ProgressTimeout:
			obstacle = cmp.Or(obstacle, errors.New("a range beside it has no leader; see larch status"))
			return 0, fmt.Errorf("%d merges are not done, the first at %q: %w", len(pending), pending[0], obstacle)
		}
		done, err := r.atLeaders(ctx, adminpb.AdminClient.Merge, led, round)
		if obstacle = cmp.Or(err, obstacle); errors.Is(err, ErrRefused) {
			return 0, err
		}
		if err != nil && strings.Contains(err.Error(), calendar.ErrSkipping.Error()) { // which takes a busy store a while
			progress = time.Now()
		}
		if done == 0 {
			if err := pause(ctx); err != nil {
				return 0, err
			}
		}
	}
}

// pairOff drops the keys that lie inside a range, and adds those that start one to boundaries. It picks some of these,
// no two beside one range, each for the leader of the range that ends there.
func pairOff(led []*view, sorted []string, boundaries map[string]bool) (pending []string, round map[uint32][][]byte) {
	ranges := byKey(led)
	round = map[uint32][][]byte{}
	var taken *view
	for _, key := range sorted {
		right, isLed := ranges.Find(key)
		if isLed && string(right.Start) != key {
			continue
		}
		pending = append(pending, key)
		if left, found := ranges.EndingAt(key); found && isLed && left != taken {
			round[left.leader.Node] = append(round[left.leader.Node], []byte(key))
			taken, boundaries[key] = right, true
		}
	}
	return pending, round
}

// byKey finds the ranges that hold keys.
func byKey(led []*view) (ranges keyspace.Map[*view]) {
	for _, v := range led {
		if !isDirectory(v.Range) {
			ranges.Put(adminpb.DecodeBounds(v.Range).Span, v)
		}
	}
	return ranges
}
