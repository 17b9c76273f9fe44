package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

// errPreparing counts as progress. A range with very many open carts needs longer for a split than a call lasts.
var errPreparing = errors.New("a range is readying its carts for a split")

// errNoLeader is why a split is not done that could not even be asked for.
var errNoLeader = errors.New("its range has no leader that answers here; see larch status")

// Split makes each key the start of a range, and returns once all those ranges
// have leaders. A key that starts one already is no mistake, so it can be run again.
//
// A range splits at one key at a time. So each round splits every range at the middle one of
// its keys, and n keys take log n rounds instead of n. On the way Split stops for the rebalancer
// to spread the ranges that exist so far, so that most of the rest are created where they belong.
func (c *Client) Split(ctx context.Context, keys []string) error {
	for _, key := range keys {
		if err := adminpb.ValidateSplitKey(key); err != nil {
			return err
		}
	}
	pending := slices.Compact(slices.Sorted(slices.Values(keys)))
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return err
	}
	var obstacle error
	stops := stopsFor(len(r.present), r.wanted)
	for progress := time.Now(); ; {
		before := len(pending)
		var round map[uint32][][]byte
		led := r.led(ctx)
		pending, round = bisect(led, pending)
		if len(pending) == 0 {
			return nil
		}
		if len(pending) < before {
			progress, obstacle = time.Now(), nil
		} else if time.Since(progress) > c.ProgressTimeout {
			obstacle = cmp.Or(obstacle, errNoLeader)
			return fmt.Errorf("%d splits are not done, the first at %q: %w", len(pending), pending[0], obstacle)
		}
		if splitting := size(round); len(stops) > 0 && splitting >= stops[0] && len(pending) >= 3*splitting {
			c.stopToSpread(ctx, len(stops) == 1)
			stops, progress = slices.DeleteFunc(stops, func(stop int) bool { return stop <= splitting }), time.Now()
			continue
		}
		asked := time.Now()
		done, err := r.atLeaders(ctx, adminpb.AdminClient.Split, led, round)
		if done > 0 { // the new ranges have yet to elect their leaders
			progress = progress.Add(time.Since(asked))
		}
		obstacle = cmp.Or(err, obstacle)
		if errors.Is(err, ErrRefused) {
			return err
		}
		if errors.Is(err, errPreparing) {
			progress = time.Now()
		}
		if done == 0 {
			if err := pause(ctx); err != nil {
				return err
			}
			r, err = c.fetchRoster(ctx, rosterTimeout)
			if err != nil {
				return err
			}
		}
	}
}

func size(round map[uint32][][]byte) (keys int) {
	for _, some := range round {
		keys += len(some)
	}
	return keys
}

// bisect drops the keys that start a range, and picks for each range's leader the middle one of those inside it.
func bisect(led []*view, sorted []string) (pending []string, round map[uint32][][]byte) {
	round = map[uint32][][]byte{}
	done := make([]bool, len(sorted))
	for _, v := range led {
		if isDirectory(v.Range) {
			continue
		}
		from, found := slices.BinarySearch(sorted, string(v.Start))
		if found && v.Automatic { // the split makes that boundary the operator's
			round[v.leader.Node] = append(round[v.leader.Node], v.Start)
			continue
		}
		if found {
			done[from] = true
			from++
		}
		to := len(sorted)
		if len(v.End) > 0 {
			to, _ = slices.BinarySearch(sorted, string(v.End))
		}
		if from < to {
			round[v.leader.Node] = append(round[v.leader.Node], []byte(sorted[(from+to)/2]))
		}
	}
	for i, key := range sorted {
		if !done[i] {
			pending = append(pending, key)
		}
	}
	return pending, round
}

// A boundaryCall splits or merges at some keys.
type boundaryCall = func(
	adminpb.AdminClient, context.Context, *adminpb.SplitRequest, ...grpc.CallOption,
) (*adminpb.SplitReply, error)

// atLeaders sends each node its keys. It returns at how many the call succeeded, and a reason why it failed at another.
func (r *roster) atLeaders(
	ctx context.Context, call boundaryCall, led []*view, round map[uint32][][]byte,
) (done int, obstacle error) {
	var mu sync.Mutex
	ranges := byKey(led)
	inParallel(round, func(node uint32, keys [][]byte) {
		for batch := range slices.Chunk(keys, adminpb.MaxBatch) {
			request := &adminpb.SplitRequest{Keys: batch}
			for _, key := range batch {
				seen, _ := ranges.Find(string(key))
				request.Epochs = append(request.Epochs, seen.Epoch)
			}
			reply, err := ask(ctx, r, node, callTimeout, call, request)
			mu.Lock()
			obstacle = cmp.Or(err, obstacle)
			for _, why := range reply.GetErrors() {
				if why == "" {
					done++
				} else if obstacle == nil {
					obstacle = fmt.Errorf("n%d: %s", node, why)
				}
			}
			if reply.GetPreparing() && !errors.Is(obstacle, ErrRefused) {
				obstacle = errPreparing
			}
			mu.Unlock()
			if err != nil {
				return
			}
		}
	})
	return done, obstacle
}
