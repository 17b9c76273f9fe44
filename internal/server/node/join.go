package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/routing/seeds"
	"github.com/larchkv/larch/internal/server/admin"
	"github.com/larchkv/larch/internal/server/core"
)

const (
	// The wait between rounds of asking doubles from minJoinDelay: up to maxJoinDelay until
	// a seed has answered, and up to maxSearchDelay while a member only misses a neighbour.
	minJoinDelay   = 50 * time.Millisecond
	maxJoinDelay   = time.Second
	maxSearchDelay = adminclient.SearchPeriod // larch recover counts on that
	// joinQuiet is how long a node waits to be admitted before it says so.
	joinQuiet = 10 * time.Second
	// hedgeDelay is how long one seed may take before the next is asked too. An old address may never answer.
	hedgeDelay = 250 * time.Millisecond
	// pollTimeout is how long the seeds have to say who they are.
	pollTimeout = 2 * time.Second
	// searchWidth is how many nodes a search may ask, besides the seeds.
	searchWidth = 3
)

// join asks the nodes named by --join to admit this one, until one does or ctx
// ends. A member asks too, while it serves: that tells the cluster of a new
// address, and tells the member if it was removed or pointed at the wrong cluster.
func (n *node) join(ctx context.Context) error {
	// A process that is frozen from its start has missed the end of that command, which is an error.
	if isObeying := n.tenure.hasReopened && n.core.FrozenByOperator(); isObeying {
		n.cfg.Logger.Info("frozen until larch recover or larch restore ends; " +
			"if that is interrupted, run it again, or larch recover --cancel")
		return nil
	}
	if why := n.core.Waiting(); why != nil {
		n.cfg.Logger.Error("waiting", "reason", why)
		return nil
	}
	seeds := n.cfg.withoutSelf(n.cfg.Join)
	if len(seeds) == 0 {
		// A replica of the directory soon makes good a list of nodes that has been lost. Nothing else would.
		if m := n.core.Member(); m == nil {
			n.cfg.Logger.Info("waiting for larch init")
		} else if sleep(ctx, joinQuiet) && len(m.Directory.Fleet().Nodes) == 0 {
			return errors.New("this node has lost its list of the others, and cannot find its cluster: start it again with --join")
		}
		return nil
	}
	complainAt := time.Now().Add(joinQuiet)
	for delay := minJoinDelay; ; delay = min(2*delay, maxJoinDelay) {
		final, err := n.askSeeds(ctx, seeds)
		if final {
			return err
		}
		if time.Now().After(complainAt) {
			if n.core.Member() == nil {
				n.cfg.Logger.Warn("not admitted to a cluster yet: if it is a new one, run larch init; otherwise check --join, and that the disk is mounted", "error", err)
			} else {
				n.cfg.Logger.Warn("no node in --join has welcomed this one yet", "error", err)
			}
			complainAt = time.Now().Add(6 * joinQuiet)
		}
		if !sleep(ctx, delay/2+rand.N(delay/2)) {
			return nil
		}
	}
}

// mayFound keeps a node from founding a second cluster while it waits to join the first, as one with a new or unmounted
// disk does. Clients would find no stock there, and lose their writes. So every seed must answer, and belong to no
// other cluster. The seeds and the plan must also have leastNodes between them, since a node may have been given no
// seeds.
func (n *node) mayFound(ctx context.Context, plan directory.BootstrapPlan, leastNodes int) error {
	const advice = "it joins that one without larch init; " +
		"to found another, start it again with a --join that names no member"
	if n.cfg.Cluster != 0 {
		return nil // the core refuses, and with the better reason
	}
	disks := map[uint64]bool{}
	for _, named := range plan.Nodes {
		disks[named.Store.Disk] = true
	}
	answers, silence := n.identifySeeds(ctx)
	for seed, who := range answers {
		if disks[who.Store.Disk] = true; who.Cluster != 0 && who.Cluster != plan.Cluster {
			return fmt.Errorf("the --join of %s names %s, which is of cluster %x: %s",
				n.cfg.Advertise, seed, who.Cluster, advice)
		}
	}
	switch {
	case silence != nil && n.sought.Load() && n.core.Member() == nil:
		return fmt.Errorf("the --join of %s has led it to a cluster: %s", n.cfg.Advertise, advice)
	case silence != nil:
		return fmt.Errorf("%w, and may belong to a cluster already; start it, or take it out of the --join of %s: %w",
			admin.ErrSeedSilent, n.cfg.Advertise, silence)
	case len(disks) < leastNodes:
		return fmt.Errorf("a cluster needs %d nodes, and only %d are named by --addr "+
			"or in the --join of %s; if this machine "+
			"belongs to a cluster already, start it with --join, and to begin with fewer, give --replicas",
			leastNodes, len(disks), n.cfg.Advertise)
	}
	return nil
}

// identifySeeds returns the seeds that answer, by host. It also returns an error if no host of some name does.
func (n *node) identifySeeds(ctx context.Context) (map[string]adminclient.Identity, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	hosts := seeds.Expand(ctx, n.cfg.withoutSelf(n.cfg.Join))
	client := n.adminClient(hosts...)
	defer client.Close()
	identities, failures := make([]adminclient.Identity, len(hosts)), make([]error, len(hosts))
	var all sync.WaitGroup
	for i, host := range hosts {
		all.Go(func() { identities[i], failures[i] = client.Identify(ctx, host) })
	}
	all.Wait()

	answers, answered := map[string]adminclient.Identity{}, map[string]bool{}
	for i, host := range hosts {
		if name, _ := seeds.Split(host); failures[i] == nil {
			answers[host], answered[name] = identities[i], true
		}
	}
	for i, host := range hosts {
		if name, _ := seeds.Split(host); !answered[name] {
			return answers, failures[i]
		}
	}
	return answers, nil
}

// search runs until ctx ends. While a neighbour is silent, it exchanges addresses with a seed, and asks
// some other nodes what they know. The neighbour may have moved; or a copy of this folder may have given the cluster
// another address, and then we hear nothing, not even of that copy, until we ask.
func (n *node) search(ctx context.Context) {
	const lookPeriod = 500 * time.Millisecond
	for delay, due := lookPeriod, time.Now(); sleep(ctx, lookPeriod); {
		m := n.core.Member()
		if m == nil || len(m.Silent()) == 0 {
			delay, due = lookPeriod, time.Now()
			continue
		}
		if time.Now().Before(due) {
			continue
		}
		delay, due = min(2*delay, maxSearchDelay), time.Now().Add(delay/2+rand.N(delay/2))
		// A failure most likely means that the network is down, and the next round will do.
		_, _ = n.askSeeds(ctx, n.cfg.withoutSelf(n.cfg.Join))
		var asking sync.WaitGroup
		for _, other := range n.someOthers(m) { // each, since one that does not know us is not the likeliest to answer first
			asking.Go(func() { _, _ = n.askSeeds(ctx, []string{other}) })
		}
		asking.Wait()
	}
}

// someOthers draws first among the nodes that we do not hear.
func (n *node) someOthers(m *core.Member) []string {
	var unheard, heard []string
	nodes := m.Directory.Fleet().Nodes
	for _, i := range rand.Perm(len(nodes)) {
		switch other := nodes[i]; {
		case other.ID == m.Node || other.State == directory.Removed:
		case m.Liveness.Get(other.ID).Live:
			heard = append(heard, other.Addr)
		default:
			unheard = append(unheard, other.Addr)
		}
	}
	addrs := n.cfg.withoutSelf(append(unheard, heard...))
	return addrs[:min(len(addrs), searchWidth)]
}

// askSeeds makes one round. One seed's refusal is final only if no other admits the node.
func (n *node) askSeeds(ctx context.Context, seeds []string) (final bool, err error) {
	seeds = n.cfg.otherHosts(ctx, seeds)
	client := n.adminClient(seeds...) // anew each round, since the certificates may have been mended
	defer client.Close()
	self, err := n.core.Profile()
	if err != nil {
		return true, err
	}
	client.Pin(cmp.Or(self.Cluster, n.cfg.Cluster))
	if err := client.FindClusterToJoin(ctx, n.cfg.Advertise); err != nil {
		return errors.Is(err, adminclient.ErrOtherCluster) || errors.Is(err, adminclient.ErrRefused), fmt.Errorf("cannot go by --join: %w", err)
	}
	n.sought.Store(true)
	type answer struct {
		directory.Welcome
		err error
	}
	answers := make(chan answer, len(seeds))
	var refusal error
	for unasked, open := rand.Perm(len(seeds)), 0; len(unasked)+open > 0; {
		var hedge <-chan time.Time
		if len(unasked) > 0 {
			go func(seed string) {
				welcome, err := client.Join(ctx, seed, n.profileFor(seed, self))
				if m := n.core.Member(); err == nil && m != nil && m.Directory.MayConfideIn(welcome) {
					welcome, err = client.Join(ctx, seed, self)
				}
				answers <- answer{welcome, err}
			}(seeds[unasked[0]])
			unasked, open, hedge = unasked[1:], open+1, time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case a := <-answers:
			open, err = open-1, a.err
			if err == nil && a.Refusal == "" {
				return true, n.core.Join(a.Welcome)
			} else if err == nil { // the member draws its conclusions, and goes on asking
				err = errors.Join(errors.New(a.Refusal), n.core.Join(a.Welcome))
			} else if errors.Is(err, adminclient.ErrRefused) {
				refusal = err
			}
		}
	}
	return refusal != nil, cmp.Or(refusal, err)
}

// profileFor keeps the addresses that we know from a node that --join leaves out. If this folder is a copy, the
// nodes that it remembers are its original's, and must not hear of it. Without --join, they are all the seeds there are.
func (n *node) profileFor(asked string, self directory.Profile) directory.Profile {
	if given, _ := seeds.Split(asked); len(n.cfg.Join) > 0 && !slices.Contains(n.cfg.Join, given) && self.Cluster != 0 {
		return self.Listening()
	}
	return self
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
