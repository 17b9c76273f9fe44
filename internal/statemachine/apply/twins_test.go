package apply

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// reinstall replaces a machine with a snapshot of another node's.
func (n *node) reinstall(i int, from *node, chunkBytes int) {
	old := n.machines[i]
	view, err := from.owner(old.Meta().Range.Start).View()
	must(n.t, err)
	defer view.Close()
	st := n.env.Store.Stage(view.Meta)
	for last := false; !last; {
		var chunk []byte
		chunk, last, err = view.Next(nil, chunkBytes)
		must(n.t, err)
		must(n.t, st.Add(chunk, last))
	}
	old.Close()
	must(n.t, st.Install())
	must(n.t, n.env.Store.Flush())
	n.machines[i], err = Open(n.env, st.Meta)
	must(n.t, err)
}

// One replica is left in peace. Its twin has no cache, and is compacted, crashed and
// sent snapshots, while names are used again after their window and requests seem older than they are.
func TestATroubledReplicaAnswersAsItsTwinDoes(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { t.Parallel(); twins(t, seed) })
	}
}

func twins(t *testing.T, seed uint64) {
	const keys = 3000
	r := rand.New(rand.NewPCG(seed, 3))
	calm, troubled := newNode(t, 1<<20), newNode(t, 1)
	both := []*node{calm, troubled}
	name := func(i int) string { return fmt.Sprintf("s/%06d", i*7) }
	anyKey := func() string {
		if r.IntN(3) > 0 {
			return name(r.IntN(6) * 500)
		}
		return name(r.IntN(keys))
	}
	for step := range 4000 {
		var q command.Request
		i := r.IntN(len(troubled.machines))
		switch m, luck := troubled.machines[i], r.IntN(1000); {
		case luck < 40:
			d := time.Duration(r.Int64N(int64(window / 4)))
			calm.pass(d)
			troubled.pass(d)
		case luck < 43:
			key := anyKey()
			calm.split(key)
			troubled.split(key)
		case luck < 70:
			must(t, m.Save())
		case luck < 110:
			troubled.compact()
		case luck < 116:
			must(t, troubled.env.Store.Flush())
		case luck < 122:
			troubled.crash()
		case luck < 128:
			troubled.reinstall(i, calm, 1<<(8+r.IntN(13)))
		case luck < 170:
			calm.send(calm.request(anyKey(), counts)) // which settles a row in one twin's cache alone
		case luck < 200:
			var rows []string
			for at, n, stride := r.IntN(keys), 1+r.IntN(250), 1+r.IntN(3); n > 0 && at < keys; at, n = at+stride, n-1 {
				rows = append(rows, name(at))
			}
			q = calm.load(fmt.Sprint(r.IntN(8)), r.Int64N(300), rows...)
		default:
			id, ttl := fmt.Sprint(r.IntN(8)), 1+r.Int64N(2*window.Milliseconds())
			q = calm.request(anyKey(), []command.Command{
				{Op: command.StockAdd, ID: id, N: 3}, {Op: command.StockDel, ID: id}, {Op: command.Reserve, ID: id, N: 1, M: ttl},
				{Op: command.Commit, ID: id}, {Op: command.Extend, ID: id, M: ttl}, {Op: command.Release, ID: id}, {Op: command.StockGet},
				{Op: command.Commit, ID: id}, {Op: command.Scan, N: 200}, {Op: command.Set, Value: id}, {Op: command.Del},
			}[r.IntN(11)])
		}
		if q.Key == "" {
			continue
		}
		if r.IntN(3) == 0 {
			q.Stamp = tickAt(max(calm.now-time.Duration(r.Int64N(int64(window))), 0))
		}
		var replies []command.Reply
		for _, n := range both {
			replies = append(replies, n.send(q))
		}
		if !reflect.DeepEqual(replies[0], replies[1]) {
			t.Fatalf("step %d, %+v:\n%+v\n%+v", step, q, replies[0], replies[1])
		}
	}
	if a, b := calm.checksums(), troubled.checksums(); !maps.Equal(a, b) {
		t.Fatalf("the checksums of %v differ", slices.Sorted(maps.Keys(a)))
	}
}
