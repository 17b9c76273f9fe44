// Package seeds finds out which cluster a list of addresses leads to.
//
// An address outlives its node, and may pass to a node of another cluster. Only a cluster's id is
// proof. Without one, a cluster is believed if no seed contradicts it, and most of the seeds are its
// own: they say so, or it lists their addresses among its nodes'. So a lone survivor is believed, since
// it knows the dead, and a stranger is not, however long the right seeds are silent.
package seeds

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Silent seeds have so long to contradict an answer: grace once most seeds have given it, and patience until then.
const grace, patience = 500 * time.Millisecond, 2 * time.Second

// ErrOtherCluster reports seeds that disagree, or that are all of another cluster than the one wanted.
var ErrOtherCluster = errors.New("an address belongs to another cluster")

// ParseCluster reads a cluster's id as larch status shows it. No text is zero, which means any cluster.
func ParseCluster(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if text != "" && (err != nil || id == 0) {
		return 0, fmt.Errorf("%q is not a cluster's id: copy the one that larch status shows", text)
	}
	return id, nil
}

// Seed is what answers at an address.
type Seed struct {
	Addr    string
	Cluster uint64
	Nodes   []string          // the addresses of the cluster's nodes, be they dead or removed
	Removed []string          // those of the removed ones, for a caller that needs them
	Near    []keyspace.NodeID // the ids of the nodes in its region, likewise
	New     bool              // it has yet to join a cluster, and counts as no seed
	Expects bool              // the asker is a node, and its own address is among those: that counts as one more seed of the cluster's
}

// Find asks every host of addrs, of which there must be some, which cluster they belong to. It returns
// the first that is of the cluster wanted or, if that is zero, of the cluster that they agree on.
// Any error but ErrOtherCluster may pass.
func Find(ctx context.Context, addrs []string, wanted uint64, ask func(ctx context.Context, addr string) (Seed, error)) (Seed, error) {
	addrs = slices.Compact(slices.Sorted(slices.Values(Expand(ctx, addrs))))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		Seed
		err error
	}
	answers := make(chan answer, len(addrs))
	for _, addr := range addrs {
		go func() {
			seed, err := ask(ctx, addr)
			seed.Addr = addr
			answers <- answer{seed, err}
		}()
	}
	var agreed []Seed
	var strangers, failures []error
	for range len(addrs) {
		switch a := <-answers; {
		case a.err != nil:
			failures = append(failures, a.err)
		case a.New:
			failures = append(failures, fmt.Errorf("%s is not part of a cluster yet", a.Addr))
			addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == a.Addr })
		case wanted != 0 && a.Cluster == wanted:
			return a.Seed, nil
		case wanted != 0:
			strangers = append(strangers, fmt.Errorf("%s is of cluster %x, not %x", a.Addr, a.Cluster, wanted))
		case len(agreed) > 0 && a.Cluster != agreed[0].Cluster:
			return Seed{}, fmt.Errorf("%w: %s is of cluster %x, but %s is of cluster %x; take the wrong one off the list, or give the right cluster's id",
				ErrOtherCluster, agreed[0].Addr, agreed[0].Cluster, a.Addr, a.Cluster)
		default:
			agreed = append(agreed, a.Seed)
			time.AfterFunc(patience, cancel)
		}
		if 2*len(agreed) > len(addrs) {
			time.AfterFunc(grace, cancel)
		}
	}
	switch {
	case len(agreed) > 0:
		return believe(agreed, addrs)
	case len(failures) == 0:
		return Seed{}, fmt.Errorf("%w: %w", ErrOtherCluster, strangers[0])
	}
	const shown = 3
	all := append(strangers, failures...)
	return Seed{}, errors.Join(all[:min(shown, len(all))]...)
}

// believe returns the first of some seeds of one cluster, if most of addrs are that cluster's.
// A name is if half of its hosts are, since it may be of one machine with two addresses.
func believe(agreed []Seed, addrs []string) (Seed, error) {
	lead := map[string]int{} // by name, of its own hosts over the others
	for _, addr := range addrs {
		given, dialled := Split(addr)
		lead[given]--
		if slices.ContainsFunc(agreed, func(s Seed) bool {
			return s.Addr == addr || slices.Contains(s.Nodes, given) || slices.Contains(s.Nodes, dialled)
		}) {
			lead[given] += 2
		}
	}
	unknown := slices.DeleteFunc(slices.Sorted(maps.Keys(lead)), func(given string) bool { return lead[given] >= 0 })
	known := len(lead) - len(unknown)
	if slices.ContainsFunc(agreed, func(s Seed) bool { return s.Expects }) {
		known++
	}
	if known > len(unknown) {
		return agreed[0], nil
	}
	return Seed{}, fmt.Errorf("%s is of cluster %x, which may be a stranger: it has no node at %s, and none answers there; "+
		"give the right cluster's id, or take those off the list", agreed[0].Addr, agreed[0].Cluster, strings.Join(unknown, ", "))
}
