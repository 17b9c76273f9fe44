package steward

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/multiraft"
	"github.com/larchkv/larch/internal/placement"
)

const (
	// copyOverheadBytes is what sending a replica is taken to cost besides its size.
	copyOverheadBytes = 8 << 20
	// receiveBudgetBytes bounds the replicas on their way to a node: two of the
	// usual size, or some dozens of small ones. Ranges in danger get twice that.
	receiveBudgetBytes = 256 << 20

	// A promise lapses if its replica has not come in this time, and at this rate.
	promiseTime        = 5 * time.Second
	promiseBytesPerSec = 4 << 20

	// maxShares keeps beats small on a node that, for a while, follows many.
	maxShares = 24
)

// receiver keeps the node's own load, and decides whether it takes more.
// Its consent is what stops many leaders from picking on one empty node.
type receiver struct {
	*Steward
	weighed  placement.Load // in the last round, with the replicas that have come since
	promises []promise
}

type promise struct {
	id     keyspace.RangeID
	weight placement.Weight
	until  time.Duration
}

func (r *receiver) weigh(replicas []multiraft.Status, led []*ward) {
	r.settle()
	var load placement.Load
	for i := range replicas {
		load.Held = load.Held.Plus(1, placement.Weight{placement.Count: 1, placement.Bytes: float64(max(replicas[i].Bytes, 0))})
	}
	rates := map[keyspace.NodeID]float64{}
	for _, w := range led {
		load.Led = load.Led.Plus(1, w.Weight.Leading())
		if rate := w.Weight[placement.Rate]; rate > 0 {
			for _, m := range w.Members {
				rates[m.Node] += rate
			}
		}
	}
	delete(rates, r.cfg.Node)
	load.Held[placement.Rate] = load.Led[placement.Rate] + r.followedRate()
	for id, rate := range rates {
		load.Shares = append(load.Shares, placement.Share{Follower: id, Rate: rate})
	}
	slices.SortFunc(load.Shares, func(a, b placement.Share) int {
		return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Follower, b.Follower))
	})
	load.Shares = load.Shares[:min(len(load.Shares), maxShares)]
	r.weighed = load
	r.announce()
}

// followedRate adds up what the neighbours say of the ranges that they lead and this node follows.
func (r *receiver) followedRate() (rate float64) {
	neighbours := r.cfg.Liveness.All()
	for _, id := range slices.Sorted(maps.Keys(neighbours)) {
		load, _ := readLoad(neighbours[id].Load)
		for _, share := range load.Shares {
			if share.Follower == r.cfg.Node && neighbours[id].Live {
				rate += share.Rate
			}
		}
	}
	return rate
}

// load returns the node's load, with what it has promised to take.
func (r *receiver) load() placement.Load {
	load := r.weighed
	for _, p := range r.promises {
		load.Held = load.Held.Plus(1, p.weight)
	}
	return load
}

func (r *receiver) announce() {
	encoded := string(r.load().Append(nil))
	r.report.Store(&encoded)
}

// open reports whether the node takes replicas at all.
func (r *receiver) open() bool {
	h := r.cfg.Host.Health()
	return !h.Stalled && !h.Leaving && !h.Full
}

// consider answers an offer. Asked again, it keeps its word.
func (r *receiver) consider(id keyspace.RangeID, w placement.Weight, endangered bool) bool {
	r.forget(id)
	r.settle()
	budget, coming := float64(receiveBudgetBytes), 0.0
	if endangered {
		budget *= 2
	}
	for _, p := range r.promises {
		coming += p.weight[placement.Bytes] + copyOverheadBytes
	}
	bytes := w[placement.Bytes]
	if !r.open() || coming > 0 && coming+bytes+copyOverheadBytes > budget {
		return false
	}
	patience := promiseTime + time.Duration(bytes/promiseBytesPerSec*float64(time.Second))
	r.promises = append(r.promises, promise{id: id, weight: w, until: r.now() + patience})
	r.announce()
	return true
}

func (r *receiver) forget(id keyspace.RangeID) {
	r.promises = slices.DeleteFunc(r.promises, func(p promise) bool { return p.id == id })
}

// settle drops the promises that have been kept or have lapsed.
func (r *receiver) settle() {
	now := r.now()
	r.promises = slices.DeleteFunc(r.promises, func(p promise) bool {
		_, come := r.cfg.Host.Replica(p.id)
		if come {
			r.weighed.Held = r.weighed.Held.Plus(1, p.weight)
		}
		return come || now > p.until
	})
}
