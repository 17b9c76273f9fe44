// Package seeds finds out which cluster a list of addresses leads to.
//
// An address outlives its node, and may pass to a node of another cluster. So no
// seed is believed merely for answering first. Only a cluster's id is proof: a
// stranger that is alone in answering cannot be told from the right cluster without it.
package seeds

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"
)

// grace is how long the other seeds have to contradict the first answer. It is what a silent seed costs.
const grace = 500 * time.Millisecond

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

// Seed is an address, and the cluster that answers there.
type Seed struct {
	Addr    string
	Cluster uint64
}

// Find asks all of addrs, of which there must be some, which cluster they belong to. It returns the
// first that is of the cluster wanted, or, if that is zero, the first to answer unless another contradicts it.
// Any error but ErrOtherCluster is made of those from ask, and may pass.
func Find(ctx context.Context, addrs []string, wanted uint64, ask func(ctx context.Context, addr string) (uint64, error)) (Seed, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		Seed
		err error
	}
	answers := make(chan answer, len(addrs))
	for _, addr := range addrs {
		go func() {
			cluster, err := ask(ctx, addr)
			answers <- answer{Seed{addr, cluster}, err}
		}()
	}
	var first Seed
	var strangers, failures []error
	for range addrs {
		switch a := <-answers; {
		case a.err != nil:
			failures = append(failures, a.err)
		case wanted != 0 && a.Cluster == wanted:
			return a.Seed, nil
		case wanted != 0:
			strangers = append(strangers, fmt.Errorf("%s is of cluster %x, not %x", a.Addr, a.Cluster, wanted))
		case first.Addr == "":
			first = a.Seed
			time.AfterFunc(grace, cancel)
		case a.Cluster != first.Cluster:
			return Seed{}, fmt.Errorf("%w: %s is of cluster %x, but %s is of cluster %x; take the wrong one off the list, or give the right cluster's id",
				ErrOtherCluster, first.Addr, first.Cluster, a.Addr, a.Cluster)
		}
	}
	switch {
	case first.Addr != "":
		return first, nil
	case len(failures) == 0:
		return Seed{}, fmt.Errorf("%w: %w", ErrOtherCluster, strangers[0])
	}
	const shown = 3
	all := append(strangers, failures...)
	return Seed{}, errors.Join(all[:min(shown, len(all))]...)
}
