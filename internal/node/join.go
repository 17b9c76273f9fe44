package node

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/larchkv/larch/internal/admin"
	"github.com/larchkv/larch/internal/directory"
	"github.com/larchkv/larch/internal/engine"
)

// The wait between rounds of asking doubles from the first of these to the second.
const (
	minJoinDelay = 50 * time.Millisecond
	maxJoinDelay = time.Second
	// joinQuiet is how long a node waits to be admitted before it says so.
	joinQuiet = 10 * time.Second
	// A member that hears from nobody asks up to lonelySeeds nodes again, once in each lonelyPeriod.
	lonelyPeriod = 2 * time.Second
	lonelySeeds  = 3
)

// join asks the nodes named by --join to admit this one, until one does or ctx
// ends. A member asks too, while it serves: that tells the cluster of a new
// address, and tells the member if it was removed or pointed at the wrong cluster.
func (n *node) join(ctx context.Context) error {
	seeds := n.cfg.withoutSelf(n.cfg.Join)
	if len(seeds) == 0 {
		if n.engine.Member() == nil {
			n.cfg.Logger.Info("waiting for larch init")
		}
		return nil
	}
	complainAt := time.Now().Add(joinQuiet)
	for delay := minJoinDelay; ; delay = min(2*delay, maxJoinDelay) {
		final, err := n.askSeeds(ctx, seeds)
		if final {
			return err
		}
		if time.Now().After(complainAt) && n.engine.Member() == nil {
			n.cfg.Logger.Warn("not admitted to a cluster yet: run larch init, or check --join", "error", err)
			complainAt = time.Now().Add(6 * joinQuiet)
		}
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
			return nil
		}
	}
}

// stayReachable runs until ctx ends. Others answer at the address that the directory has. If a copy of
// this folder has given it another, we hear nothing, not even of that copy, until we have given ours again.
func (n *node) stayReachable(ctx context.Context) {
	for {
		select {
		case <-time.After(lonelyPeriod):
		case <-ctx.Done():
			return
		}
		if m := n.engine.Member(); m != nil && lonely(m) {
			_, _ = n.askSeeds(ctx, n.someOthers(m)) // most likely the network is down, and the next round will do
		}
	}
}

func lonely(m *engine.Member) bool {
	for _, neighbour := range m.Liveness.All() {
		if neighbour.Live {
			return false
		}
	}
	return true
}

func (n *node) someOthers(m *engine.Member) []string {
	var addrs []string
	for _, other := range m.Directory.Fleet().Nodes {
		if other.ID != m.Node && other.State != directory.Removed {
			addrs = append(addrs, other.Addr)
		}
	}
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:min(len(addrs), lonelySeeds)]
}

// askSeeds makes one round. One seed's refusal is final only if no other admits the node.
func (n *node) askSeeds(ctx context.Context, seeds []string) (final bool, err error) {
	client := n.adminClient() // anew each round, since the certificates may have been mended
	defer client.Close()
	self, err := n.engine.Profile()
	if err != nil {
		return true, err
	}
	var refusal error
	for _, i := range rand.Perm(len(seeds)) {
		welcome, failure := client.Join(ctx, seeds[i], self)
		if failure == nil {
			return true, n.engine.Join(welcome)
		}
		if err = failure; errors.Is(err, admin.ErrRefused) {
			refusal = err
		}
	}
	return refusal != nil, cmp.Or(refusal, err)
}
