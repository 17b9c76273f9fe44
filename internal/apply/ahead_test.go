package apply

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/keyspace"
)

// hotLog has a node reserve, end, extend and repeat holds on one key, under names that come round again. It returns the entries.
func hotLog(n *node, r *rand.Rand) []*pb.Entry {
	n.send(n.request("k", add("stock", 1<<30)))
	for range 3000 {
		if r.IntN(100) == 0 {
			n.pass(time.Duration(r.Int64N(int64(window))))
		}
		id, ttl := fmt.Sprint(r.IntN(100)), 1+r.Int64N(2*window.Milliseconds())
		n.send(n.request("k", []command.Command{
			{Op: command.Reserve, ID: id, N: 1, M: ttl}, {Op: command.StockAdd, ID: id, N: 3},
			{Op: command.Commit, ID: id}, {Op: command.Release, ID: id}, {Op: command.Extend, ID: id, M: ttl},
		}[r.IntN(5)]))
	}
	return n.logs[keyspace.FirstRange]
}

// The look-ahead runs before its entries, or beside them, while the follower saves and compacts.
func TestLookingAheadChangesNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 4))
	leader, follower := newNode(t, 1<<20), newNode(t, 1<<20)
	m := follower.machines[0]
	for log := hotLog(leader, r); len(log) > 0; {
		entries := log[:min(1+r.IntN(200), len(log))]
		log = log[len(entries):]
		ahead := m.Shared().LookAhead(entries)
		var worker sync.WaitGroup
		worker.Go(ahead.Run)
		if r.IntN(2) == 0 {
			worker.Wait()
		}
		for _, e := range entries {
			_, err := m.ApplyWith(ahead, e, nil)
			must(t, err)
			switch luck := r.IntN(100); {
			case luck < 10:
				must(t, m.Save())
			case luck < 12:
				follower.compact()
			}
		}
		worker.Wait()
	}
	if a, b := leader.checksums(), follower.checksums(); !maps.Equal(a, b) {
		t.Errorf("the leader has %v, and the follower %v", a, b)
	}
}
