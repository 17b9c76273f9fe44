package apply

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
	"github.com/larchkv/larch/internal/sys/hugepages"
)

// liveHolds is how many the benchmarks keep. Each later reserve is matched by a commit of the oldest.
const liveHolds = 1_000_000

// traffic is reserves and commits, at 300,000 a second.
type traffic struct {
	ranges, keys int // the keys are those of each range
	perEntry     int
	saveBytes    int
	id           func(hold int) string
	ofCarts      bool // each hold is a cart of one to six lines, which is extended before its commit
}

// randomID is like the Go client's, which neither sort nor compress.
func randomID(hold int) string {
	bits := rand.NewPCG(uint64(hold), 1)
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, bits.Uint64()), bits.Uint64()))
}

// serialID is like those of larch bench --profile hot, with eight lanes.
func serialID(hold int) string {
	return "lane000" + strconv.Itoa(hold%8) + "-" + strconv.FormatInt(int64(hold/8), 32)
}

func benchKey(r, k int) string { return fmt.Sprintf("larchmont/store/%04d/gtin/%014d", r, k*249_871) }

// BenchmarkApply is a command's time in each stage, of which a hot key's apply worker has only the executing. Compactions
// run beside it. The trees grow as it goes on, so compare only runs of the same length, such as -benchtime 3000000x.
func BenchmarkApply(b *testing.B) {
	hugepages.AdviseHeap(4 << 30)
	b.Run("hot-key/random-ids", traffic{1, 1, 256, 256 << 10, randomID, false}.run)
	b.Run("hot-key/serial-ids", traffic{1, 1, 256, 256 << 10, serialID, false}.run)
	b.Run("many-keys", traffic{500, 1000, 1, 24 << 10, randomID, false}.run)
	b.Run("carts", traffic{3, 100_000, 32, 1 << 20, randomID, true}.run)
}

// request returns the nth request of a range. It stocks the keys, makes its share of the holds, and then reserves and commits in turn.
func (t traffic) request(r, n int) command.Request {
	hold, live := n-t.keys, liveHolds/t.ranges
	c := command.Command{Op: command.Reserve, N: 1, M: time.Hour.Milliseconds()}
	switch {
	case hold < 0:
		return command.Request{Key: benchKey(r, n), Commands: []command.Command{{Op: command.StockSet, ID: "stock", N: 1 << 40}}}
	case t.ofCarts:
		return t.cartRequest(r, hold, live)
	case hold < live:
	case (hold-live)%2 == 0:
		hold = (hold + live) / 2
	default:
		hold, c = (hold-live)/2, command.Command{Op: command.Commit}
	}
	c.ID = t.id(hold)
	return command.Request{Key: benchKey(r, hold*7919%t.keys), Commands: []command.Command{c}}
}

// cartRequest returns the nth of a range, which keeps so many carts open.
func (t traffic) cartRequest(r, n, open int) command.Request {
	cart, c := n, command.Command{Op: command.CartReserve, N: 1, M: time.Hour.Milliseconds()}
	switch turn := n - open; {
	case turn < 0:
	case turn%3 == 0:
		cart = open + turn/3
	case turn%3 == 1:
		cart, c = turn/3+open/2, command.Command{Op: command.CartExtend, M: c.M}
	default:
		cart, c = turn/3, command.Command{Op: command.CartCommit, N: 1}
	}
	for line := 0; c.Op == command.CartReserve && line <= cart%6; line++ {
		c.Value += string(command.AppendLines(nil, command.Line{Key: benchKey(r, (cart*6+line)*7919%t.keys), Quantity: 1}))
	}
	return command.Request{Key: fmt.Sprintf("larchmont/store/%04d/cart/%s", r, t.id(cart)), Commands: []command.Command{c}}
}

// entry returns the nth of all, which go to the ranges in turn.
func (t traffic) entry(n int) (*pb.Entry, []*command.Call) {
	gap := time.Duration(t.perEntry) * time.Second / 300_000
	header := entry.Header{Elapsed: gap * time.Duration(t.ranges), Now: gap * time.Duration(n+t.ranges), History: time.Hour}
	calls := make([]*command.Call, t.perEntry)
	for i := range calls {
		calls[i] = &command.Call{Request: t.request(n%t.ranges, n/t.ranges*t.perEntry+i)}
		calls[i].Stamp, calls[i].Results = ticks.First, make([]command.Result, 0, 1)
	}
	id := raftlog.EntryID{Index: statedb.InitialApplied.Index + 1 + uint64(n/t.ranges), Term: 6}
	return raftlog.NewEntry(id, false, entry.AppendWrites(nil, header, calls)), calls
}

func (t traffic) run(b *testing.B) {
	store, err := statedb.Open(statedb.Config{
		FS: vfs.Default, Dir: b.TempDir(), MemoryBytes: 4 << 30, Logger: slog.New(slog.DiscardHandler),
		BufferPool: bufferpool.New(1 << 30),
	})
	must(b, err)
	env := &Env{Store: store, Runtime: world.New(1, nil).Spawn(0), Observer: observe.Nobody{}}
	machines := make([]*Machine, t.ranges)
	for r := range machines {
		meta := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange+keyspace.RangeID(r), nil), Applied: statedb.InitialApplied}
		meta.Format = formats.Latest
		must(b, store.Stage(meta).Install())
		machines[r], err = Open(env, meta)
		must(b, err)
		machines[r].Shared().SetServed(true)
	}
	saved := make(chan struct{}, 1)
	var compactor sync.WaitGroup
	compactor.Go(func() {
		for range saved {
			compactAll(b, store)
		}
	})
	var lookahead Lookahead
	var lookingUp, executing, saving time.Duration
	apply := func(n int) {
		m := machines[n%t.ranges]
		e, calls := t.entry(n)
		began := time.Now()
		lap := func(total *time.Duration) { *total, began = *total+time.Since(began), time.Now() }
		lookahead.Scout(m.Shared(), slices.Values([][]*command.Call{calls}))
		lap(&lookingUp)
		lookahead.Adopt(m)
		_, err := m.Apply(e, calls)
		lookahead.Reset()
		lap(&executing)
		defer lap(&saving)
		if m.UnsavedBytes() >= t.saveBytes {
			err = errors.Join(err, m.Save())
			select {
			case saved <- struct{}{}:
			default:
			}
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	first := (t.ranges*t.keys + liveHolds) / t.perEntry
	for n := range first {
		apply(n)
	}
	lookingUp, executing, saving = 0, 0, 0
	for i := range b.N / t.perEntry {
		apply(first + i)
	}
	b.ReportMetric(float64(lookingUp+executing+saving)/float64(b.N), "ns/op")
	b.ReportMetric(float64(lookingUp)/float64(b.N), "look-up-ns/op")
	b.ReportMetric(float64(executing)/float64(b.N), "execute-ns/op")
	b.ReportMetric(float64(saving)/float64(b.N), "save-ns/op")
	close(saved)
	compactor.Wait()
	holds := 0
	for _, m := range machines {
		holds += m.Holds()
	}
	b.ReportMetric(float64(holds), "holds")
	must(b, store.Close())
}

func compactAll(b *testing.B, store *statedb.Store) {
	for c := store.NextCompaction(); c != nil; c = store.NextCompaction() {
		for ended, err := false, error(nil); !ended; {
			ended, err = c.Step()
			if err != nil {
				b.Error(err)
			}
		}
	}
}
