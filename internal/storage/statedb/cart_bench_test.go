//go:build unix

package statedb_test

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/storage/statedb"
	"github.com/larchkv/larch/internal/sys/hugepages"
)

var (
	cartStores    = flag.Int("carts.stores", 3, "the stores of BenchmarkCarts, of which the node leads every third")
	cartSeconds   = flag.Int("carts.seconds", 600, "how long its shop trades; the last third is measured")
	cartSaveBytes = flag.Int("carts.save-bytes", 1<<20, "the size at which its ranges are saved")
	cartHistory   = flag.Duration("carts.history", 0, "how much history it keeps")
	cartRate      = flag.Int("carts.rate", 1300, "carts a second in each store; the default is the mean at 30,000")
	singleHolds   = flag.Bool("carts.single-holds", false, "give each line a hold of its own")
	cartOldNames  = flag.Int("carts.old-names", 0, "the names that each store begins with; a day leaves 20 million")
	cartTreeBytes = flag.Int64("carts.tree-bytes", statedb.DefaultTreeBytes, "the size at which a tree's runs go to a file")
)

const (
	nodeStores, storeProducts = 23, 40_000_000
	readsPerCart              = 10
	// poolPercent of a node's memory is what its heap leaves to the buffer pool.
	poolPercent = 45
	// A follower makes the look-ups of followerWrites together.
	followerWrites = 16
)

// BenchmarkCarts takes some full-sized stores of one node through the shop's traffic, with their share of its memory.
// Each figure is the time that a stage takes for one cart on one replica. One goroutine does everything, syncs are
// skipped, and a profile has the stages as labels. Run it with -benchtime 1x.
func BenchmarkCarts(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	hugepages.AdviseHeap(2 << 30)
	n := &cartNode{b: b, took: map[string]time.Duration{}}
	memoryBytes := shopMemoryBytes * int64(*cartStores) / nodeStores
	n.fs.FS = vfs.Default
	var err error
	n.store, err = statedb.Open(statedb.Config{
		FS: &n.fs, Dir: b.TempDir(), Logger: slog.New(slog.DiscardHandler),
		MemoryBytes: memoryBytes, BufferPool: bufferpool.New(memoryBytes * poolPercent / 100),
	})
	check(b, err)
	defer n.store.Close()
	env := &apply.Env{
		Store: n.store, Runtime: world.New(1, nil).Spawn(0), Observer: observe.Nobody{}, Build: formats.Build(formats.Latest),
	}
	for number := range *cartStores {
		n.shops = append(n.shops, newCartShop(b, env, number))
	}

	measuredSeconds := *cartSeconds / 3
	for second := 1; second <= *cartSeconds-measuredSeconds; second++ {
		n.trade(second)
	}
	clear(n.took)
	n.measuring = true
	n.fs.runBytes.Store(0)
	pageReads, runs := n.store.PageReads(), [statedb.Carts + 1]float64{}
	for second := *cartSeconds - measuredSeconds + 1; second <= *cartSeconds; second++ {
		n.trade(second)
		for _, s := range n.shops {
			for t := range runs {
				_, count := n.store.Range(s.machine.Meta().Range.ID).Shape(statedb.Tree(t))
				runs[t] += float64(count) / float64(measuredSeconds*len(n.shops))
			}
		}
	}

	carts, total := float64(measuredSeconds*len(n.shops)**cartRate), time.Duration(0)
	for stage, took := range n.took {
		total += took
		b.ReportMetric(float64(took.Microseconds())/carts, stage+"-µs")
	}
	b.ReportMetric(float64(total)/carts, "ns/op")
	b.ReportMetric(float64(n.store.PageReads()-pageReads)/carts, "page-reads")
	b.ReportMetric(float64(n.fs.runBytes.Load())/carts, "written-B")
	b.ReportMetric(float64(n.store.IndexBytes()>>20), "index-MiB")
	for t, name := range []string{"rows", "ids", "carts"} {
		bytes, _ := n.store.Range(keyspace.FirstRange).Shape(statedb.Tree(t))
		b.ReportMetric(float64(bytes>>20), name+"-MiB/store")
		b.ReportMetric(runs[t], name+"-runs")
	}
}

// cartNode does for its ranges what a host would.
type cartNode struct {
	b     *testing.B
	store *statedb.Store
	fs    countingFS
	shops []*cartShop

	lookahead apply.Lookahead
	reader    apply.Reader
	warmer    sortedrun.Warmer

	measuring bool
	took      map[string]time.Duration // by stage
}

func (n *cartNode) timed(stage string, work func()) {
	if !n.measuring {
		work()
		return
	}
	pprof.Do(context.Background(), pprof.Labels("stage", stage), func(context.Context) {
		began := time.Now()
		work()
		n.took[stage] += time.Since(began)
	})
}

// trade takes the ranges through one second. They take turns, and so push each other out of the processor's caches.
func (n *cartNode) trade(second int) {
	const turnsPerSecond = 10
	for _, s := range n.shops {
		s.makeEntries(second)
	}
	for turn := range turnsPerSecond {
		for _, s := range n.shops {
			n.applyAll(s, s.entries[turn*entriesPerSecond/turnsPerSecond:][:entriesPerSecond/turnsPerSecond])
		}
		if turn%(turnsPerSecond/2) == 0 {
			n.store.SetPolicy(statedb.Policy{QuotaBytes: math.MaxInt64, TreeBytes: *cartTreeBytes})
			n.timed("warm", n.warm)
		}
		n.timed("merge", n.compact)
	}
	if second%flushSeconds == 0 {
		n.timed("save", func() { check(n.b, n.store.Flush()) })
		n.timed("merge", func() { check(n.b, n.store.Reclaim()) })
	}
}

func (n *cartNode) applyAll(s *cartShop, entries []*pb.Entry) {
	for len(entries) > 0 {
		var covered int
		n.timed("look-up", func() { covered = s.machine.LookAhead(&n.lookahead, entries, followerWrites) })
		n.timed("execute", func() {
			for _, e := range entries[:covered] {
				_, err := s.machine.Apply(e, nil)
				check(n.b, err)
			}
			n.lookahead.Reset()
		})
		if entries = entries[covered:]; s.leads {
			reads := s.makeReads(covered * readsPerCart * *cartRate / entriesPerSecond)
			n.timed("read", func() { n.reader.ReadAll(reads, 0) })
		}
		if s.machine.UnsavedBytes() >= *cartSaveBytes {
			n.timed("save", func() { check(n.b, s.machine.Save()) })
		}
	}
}

func (n *cartNode) warm() {
	n.store.PlanWarmUp()
	for n.store.WarmIndex() || n.store.WarmKernel(&n.warmer) || n.store.WarmPool(&n.warmer) {
	}
}

func (n *cartNode) compact() {
	for c := n.store.NextCompaction(); c != nil; c = n.store.NextCompaction() {
		for ended, err := false, error(nil); !ended; check(n.b, err) {
			ended, err = c.Step()
		}
	}
}

// cartShop is one store, which is one range, and its customers.
type cartShop struct {
	machine *apply.Machine
	leads   bool
	prefix  string
	random  *rand.Rand
	serial  uint64                    // of the last nonce
	later   map[int][]command.Request // by the second in which they are due
	entries []*pb.Entry               // of the present second
	reads   []apply.RowRead
}

func newCartShop(b *testing.B, env *apply.Env, number int) *cartShop {
	s := &cartShop{
		leads: number%3 == 2, prefix: "larchmont/store/" + string(appendDigits(nil, number, 4)) + "/",
		random: rand.New(rand.NewPCG(uint64(number), 1)), later: map[int][]command.Request{},
	}
	id := keyspace.FirstRange + keyspace.RangeID(number)
	meta := statedb.Meta{Range: keyspace.Initial(id, nil), Applied: statedb.InitialApplied, Format: formats.Latest}
	staging := env.Store.Stage(meta)
	const rowsPerChunk = 10_000
	var key, value, rows []byte
	for first := 0; first < storeProducts; first += rowsPerChunk {
		var builder page.Builder
		for product := first; product < first+rowsPerChunk; product++ {
			key = s.appendKey(key[:0], product)
			value = rules.Row{Kind: rules.Stock, Count: int64(100 + product*7919%900)}.Append(value[:0])
			rows = builder.Append(rows, key, value)
		}
		stage(b, staging, statedb.Rows, rows, false)
		rows = rows[:0]
	}
	s.stageOldNames(b, staging)
	check(b, staging.Install())
	var err error
	s.machine, err = apply.Open(env, meta)
	check(b, err)
	s.machine.Shared().SetServed(s.leads)
	const bestsellers = 2000 // which the shop would keep restocking
	for rank := range bestsellers {
		s.schedule(1, s.keyOfRank(rank), command.Command{Op: command.StockAdd, ID: s.newID(), N: 500_000})
	}
	return s
}

// stage adds a page of one tree.
func stage(b *testing.B, staging *statedb.Staging, tree statedb.Tree, data []byte, isLast bool) {
	var chunk []byte
	var pages [statedb.History + 1][]byte
	pages[tree] = data
	for t, pairs := range [len(pages)]int{statedb.Rows: storeProducts, statedb.IDs: *cartOldNames} {
		chunk = wire.Bytes(wire.Int(chunk, int64(pairs)), pages[t])
	}
	check(b, staging.Add(chunk, isLast))
}

// stageOldNames ends a staging with the names of ended carts, and the ids of other writes, of the sizes that they have.
func (s *cartShop) stageOldNames(b *testing.B, staging *statedb.Staging) {
	const sortedAlphabet = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"
	const cartBytes, outcomeBytes, namesPerChunk = 60, 5, 10_000
	var builder page.Builder
	var data []byte
	carts := *cartOldNames * 55 / 100
	for i := range *cartOldNames {
		if i%namesPerChunk == 0 {
			stage(b, staging, statedb.IDs, data, false)
			builder, data = page.Builder{Layout: page.Names}, data[:0]
		}
		value, id := statedb.AppendTimestamp(nil, time.Second), []byte(s.newID())
		if i >= carts {
			name := statedb.Name(nil, s.key((i-carts)*storeProducts/(*cartOldNames-carts)), string(id))
			data = builder.Append(data, name, append(value, make([]byte, outcomeBytes)...))
			continue
		}
		for place := range 5 {
			id[place] = sortedAlphabet[i<<30/carts>>(24-6*place)&63]
		}
		data = builder.Append(data, statedb.CartName(nil, s.prefix+"cart/"+string(id)), append(value, make([]byte, cartBytes)...))
	}
	stage(b, staging, statedb.IDs, data, true)
}

func appendDigits(b []byte, number, digits int) []byte {
	b = append(b, make([]byte, digits)...)
	for i := len(b) - 1; i >= len(b)-digits; i, number = i-1, number/10 {
		b[i] = byte('0' + number%10)
	}
	return b
}

func (s *cartShop) appendKey(b []byte, product int) []byte {
	const spacing = 250_000
	return appendDigits(append(append(b, s.prefix...), "gtin/"...), product*spacing+product%spacing*product*7919%spacing, 14)
}

func (s *cartShop) key(product int) string { return string(s.appendKey(nil, product)) }

func (s *cartShop) keyOfRank(rank int) string {
	const scatter = 24_721_363
	return s.key(rank * scatter % storeProducts)
}

// popularKey follows Zipf's law with an exponent of 0.9.
func (s *cartShop) popularKey() string {
	least, most := math.Pow(0.5, 0.1), math.Pow(storeProducts, 0.1)
	return s.keyOfRank(int(math.Pow(least+s.random.Float64()*(most-least), 10)))
}

func (s *cartShop) newID() string {
	bits := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.random.Uint64()), s.random.Uint64())
	return base64.RawURLEncoding.EncodeToString(bits)
}

func (s *cartShop) schedule(second int, key string, c command.Command) {
	s.later[second] = append(s.later[second], command.Request{Key: key, Commands: []command.Command{c}})
}

// beginCart schedules a reserve and its ending: seven in ten are extended and sold, one is released, and two expire.
func (s *cartShop) beginCart(second int) {
	ending, due := s.random.IntN(10), second+int(30*math.Pow(16, s.random.Float64()))
	follow := func(key, hold string, extend, release, expire command.Op) {
		switch {
		case ending < 7:
			s.schedule(due, key, command.Command{Op: extend, ID: hold, M: cartTTL.Milliseconds()})
		case ending < 8:
			s.schedule(due, key, command.Command{Op: release, ID: hold})
		default:
			s.schedule(second+int(cartTTL.Seconds())+2, key, command.Command{Op: expire})
		}
	}
	var lines []byte
	for range 1 + s.random.IntN(6) {
		line := command.Line{Key: s.popularKey(), Quantity: 1 + s.random.Int64N(3)}
		if lines = command.AppendLines(lines, line); *singleHolds {
			hold := s.newID()
			s.schedule(second, line.Key, command.Command{Op: command.Reserve, ID: hold, N: line.Quantity, M: cartTTL.Milliseconds()})
			follow(line.Key, hold, command.Extend, command.Release, command.StockSettle)
		}
	}
	if !*singleHolds {
		name := s.prefix + "cart/" + s.newID()
		s.schedule(second, name, command.Command{Op: command.CartReserve, N: 1, M: cartTTL.Milliseconds(), Value: string(lines)})
		follow(name, "", command.CartExtend, command.CartRelease, command.CartTend)
	}
}

// makeEntries makes the log of one second.
func (s *cartShop) makeEntries(second int) {
	const deliveryRows = 32
	otherWrites := *cartRate * 83 / 100
	if *singleHolds { // which are 3.5 times as many writes
		otherWrites = otherWrites * 7 / 2
	}
	add := func(key string, n int64) {
		s.schedule(second, key, command.Command{Op: command.StockAdd, ID: s.newID(), N: n})
	}
	for range *cartRate {
		s.beginCart(second)
	}
	for range otherWrites / 3 {
		add(s.popularKey(), -1)
		add(s.key(s.random.IntN(storeProducts)), 1)
		if first := s.random.IntN(storeProducts - deliveryRows); s.random.IntN(deliveryRows) == 0 {
			for i := range deliveryRows {
				add(s.key(first+i), 24)
			}
		}
	}
	due := s.later[second]
	delete(s.later, second)
	s.random.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })

	s.entries = s.entries[:0]
	var commits []command.Request // of the carts that the entry before has extended
	for i := range entriesPerSecond {
		requests := append(commits, due[i*len(due)/entriesPerSecond:(i+1)*len(due)/entriesPerSecond]...)
		commits = nil
		for _, q := range requests {
			switch c := q.Commands[0]; c.Op {
			case command.CartExtend:
				commits = append(commits, command.Request{Key: q.Key, Commands: []command.Command{{Op: command.CartCommit, N: 1}}})
			case command.Extend:
				commits = append(commits, command.Request{Key: q.Key, Commands: []command.Command{{Op: command.Commit, ID: c.ID}}})
			}
		}
		s.addEntry(time.Duration(second)*time.Second+time.Duration(i)*time.Second/entriesPerSecond, requests)
	}
	s.later[second+1] = append(s.later[second+1], commits...)
}

func (s *cartShop) addEntry(now time.Duration, requests []command.Request) {
	const founded = 1_800_000_000_000
	tick := ticks.First.Add(now.Truncate(time.Minute))
	calls := make([]*command.Call, len(requests))
	for i, q := range requests {
		s.serial++
		q.Stamp, q.Nonce = tick, command.Nonce{Sender: s.serial % 48, Serial: s.serial}
		q.Resent = s.serial%10_000 == 0 // such a copy stores its nonce
		calls[i] = &command.Call{Request: q}
	}
	header := entry.Header{
		Elapsed: time.Second / entriesPerSecond, Now: time.Hour + now, History: *cartHistory,
		WallMillis: founded + now.Milliseconds(), Ticks: ticks.Reading{Now: tick, Window: ticks.DefaultWindow, Since: ticks.First},
	}
	id := raftlog.EntryID{Index: s.machine.Meta().Applied.Index + 1 + uint64(len(s.entries)), Term: 6}
	s.entries = append(s.entries, raftlog.NewEntry(id, false, entry.AppendWrites(nil, header, calls)))
}

func (s *cartShop) makeReads(count int) []apply.RowRead {
	for len(s.reads) < count {
		call := &command.Call{Request: command.Request{Commands: []command.Command{{Op: command.StockGet}}}}
		s.reads = append(s.reads, apply.RowRead{Rows: s.machine.Shared(), Call: call})
	}
	for _, read := range s.reads[:count] {
		read.Call.Key = s.popularKey()
	}
	return s.reads[:count]
}
