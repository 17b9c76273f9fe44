//go:build unix

package statedb_test

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// The shop has 500 ranges on a node of 4 GiB. At 750,000 commands a second, each takes 375 writes on average.
const (
	shopRanges, shopMemoryBytes = 500, 4 << 30
	rowsPerRange                = 1_800_000
	shopSeconds                 = 40 * 60
	entriesPerSecond            = 250
	saveSeconds, flushSeconds   = 2, 8
	cartTTL                     = 15 * time.Minute
)

// writeRates are those of the ranges that stand for the shop. Its largest store is ten times its smallest.
var writeRates = [...]int{125, 225, 400, 750}

// BenchmarkFortyMinutes takes a few ranges through the whole of the shop's long run, on a leader that executes the
// writes. Its store has those ranges' share of a node's memory. The figures are
// for each write on one replica, and leave out executing it. Syncs are skipped. Run it with -benchtime 1x.
func BenchmarkFortyMinutes(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // so that collections are as rare as a node's
	leader := newBenchStore(b)
	env := &apply.Env{
		Store: leader.Store, Runtime: world.New(1, nil).Spawn(0), Observer: observe.Nobody{},
	}
	var aisles []*aisle
	for i, rate := range writeRates {
		a := &aisle{store: i, rate: rate, random: rand.New(rand.NewPCG(uint64(i), 1)), later: map[int][]command.Request{}}
		meta := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange+keyspace.RangeID(i), nil)}
		meta.Applied = statedb.InitialApplied
		leader.load(a, meta)
		var err error
		a.machine, err = apply.Open(env, meta)
		check(b, err)
		a.machine.Shared().SetServed(true)
		aisles = append(aisles, a)
	}
	b.ReportMetric(float64(leader.cpu)/float64(rowsPerRange*len(aisles)), "load-ns/row")
	leader.reset()

	var packing cost
	var writes, shipped float64
	var encoded []byte
	for second := 1; second <= shopSeconds; second++ {
		for _, a := range aisles {
			writes += float64(a.trade(b, second))
			if second%saveSeconds != 0 {
				continue
			}
			meta := a.machine.Meta()
			var delta statedb.Delta
			packing.add(func() { delta = leader.Range(meta.Range.ID).Pack() })
			encoded = delta.Append(encoded[:0], meta.Format)
			shipped += float64(len(encoded))
			leader.add(func() { check(b, leader.Range(meta.Range.ID).SaveDelta(meta, &delta)) })
		}
		leader.endSecond(second)
	}
	b.ReportMetric(float64(packing.cpu)/writes, "pack-ns")
	b.ReportMetric(packing.garbageBytes/writes, "pack-garbage-B")
	b.ReportMetric(shipped/writes, "shipped-B")
	leader.report("leader", writes)
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

// aisle is one range's part of the shop's traffic.
type aisle struct {
	machine     *apply.Machine
	store, rate int
	random      *rand.Rand
	later       map[int][]command.Request // by the second in which they are due
}

func (a *aisle) key(row int) string {
	const spacing = 250_000
	return fmt.Sprintf("larchmont/store/%04d/gtin/%014d", a.store, row*spacing+row*row*7919%spacing)
}

// popularKey follows Zipf's law with an exponent of 0.9 over all of a store's products, of which the range has a part.
func (a *aisle) popularKey() string {
	const products, scatter = 40e6, 1_112_461
	rank := math.Pow(1+a.random.Float64()*(math.Pow(products, 0.1)-1), 10)
	return a.key(int(rank*rowsPerRange/products) * scatter % rowsPerRange)
}

// randomID returns an id like the Go client's.
func (a *aisle) randomID() string {
	bits := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, a.random.Uint64()), a.random.Uint64())
	return base64.RawURLEncoding.EncodeToString(bits)
}

// request gives a command a new id.
func (a *aisle) request(key string, c command.Command) command.Request {
	c.ID = a.randomID()
	return command.Request{Key: key, Commands: []command.Command{c}}
}

// trade applies one second's writes, and returns their number.
func (a *aisle) trade(b *testing.B, second int) int {
	const linePercent, otherPercent, deliveryRows = 30, 25, 32
	for range a.rate * linePercent / 100 {
		a.reserve(second)
	}
	due := a.later[second]
	delete(a.later, second)
	add := func(key string, n int64) {
		due = append(due, a.request(key, command.Command{Op: command.StockAdd, N: n}))
	}
	for range a.rate * otherPercent / 100 / 3 {
		add(a.popularKey(), -1-a.random.Int64N(3))
		add(a.key(a.random.IntN(rowsPerRange)), 1+a.random.Int64N(3))
		if first := a.random.IntN(rowsPerRange - deliveryRows); a.random.IntN(deliveryRows) == 0 {
			for i := range deliveryRows {
				add(a.key(first+i), 6+a.random.Int64N(43))
			}
		}
	}
	for calls, now := range a.entries(second, due) {
		a.apply(b, now, calls)
	}
	return len(due)
}

// entries divides one second's writes among entries, and yields each with its time.
func (a *aisle) entries(second int, due []command.Request) iter.Seq2[[]*command.Call, time.Duration] {
	const gap = time.Second / entriesPerSecond
	return func(yield func([]*command.Call, time.Duration) bool) {
		for i := range entriesPerSecond {
			var calls []*command.Call
			for _, request := range due[i*len(due)/entriesPerSecond : (i+1)*len(due)/entriesPerSecond] {
				request.Stamp = ticks.First
				calls = append(calls, &command.Call{Request: request})
			}
			start := time.Duration(second)*time.Second + time.Duration(i)*gap
			if len(calls) > 0 && !yield(calls, start+time.Duration(a.random.Int64N(int64(gap)))) {
				return
			}
		}
	}
}

func (a *aisle) apply(b *testing.B, now time.Duration, calls []*command.Call) {
	const founded, age = 1_800_000_000_000, time.Hour
	meta := a.machine.Meta()
	header := entry.Header{
		Elapsed: age + now - meta.Clock, Now: age + time.Minute + now,
		History: time.Hour, WallMillis: founded + now.Milliseconds(),
	}
	id := raftlog.EntryID{Index: meta.Applied.Index + 1, Term: 6}
	_, err := a.machine.Apply(raftlog.NewEntry(id, false, entry.AppendWrites(nil, header, calls)), nil)
	check(b, err)
}

// reserve schedules a hold and its ending: seven in ten are extended and sold, one is released, and two expire.
func (a *aisle) reserve(second int) {
	hold := a.request(a.popularKey(), command.Command{
		Op: command.Reserve, N: 1 + a.random.Int64N(3), M: cartTTL.Milliseconds(),
	})
	a.later[second] = append(a.later[second], hold)
	then := func(seconds int, c command.Command) {
		c.ID = hold.Commands[0].ID
		due := second + seconds
		a.later[due] = append(a.later[due], command.Request{Key: hold.Key, Commands: []command.Command{c}})
	}
	switch ending, thinking := a.random.IntN(10), int(30*math.Pow(16, a.random.Float64())); {
	case ending < 7:
		then(thinking, command.Command{Op: command.Extend, M: cartTTL.Milliseconds()})
		then(thinking, command.Command{Op: command.Commit})
	case ending < 8:
		then(thinking, command.Command{Op: command.Release})
	default: // this stands for the leader's settling of the row, and like that changes nothing else
		then(int(cartTTL.Seconds())+2, command.Command{Op: command.Release})
	}
}

// cost is what some work has taken.
type cost struct {
	cpu          time.Duration // of the whole process, so that Pebble's goroutines count
	garbageBytes float64
}

func (c *cost) add(work func()) {
	before := costSoFar()
	work()
	after := costSoFar()
	c.cpu, c.garbageBytes = c.cpu+after.cpu-before.cpu, c.garbageBytes+after.garbageBytes-before.garbageBytes
}

var allocated = []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}

func costSoFar() cost {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail with these arguments
	metrics.Read(allocated)
	return cost{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), float64(allocated[0].Value.Uint64())}
}

// BenchmarkSnapshot gives the processor time that each end of a snapshot takes for a row.
func BenchmarkSnapshot(b *testing.B) {
	sender, meta := newBenchStore(b), statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil)}
	sender.load(&aisle{}, meta)
	for name, roomBytes := range map[string]int64{"pairs": 0, "files": math.MaxInt64} {
		b.Run(name, func(b *testing.B) {
			receiver, chunk := newBenchStore(b), []byte(nil)
			sender.reset()
			for b.Loop() {
				view, st := sender.Range(meta.Range.ID).View(&meta), receiver.Stage(meta)
				view.CopyFiles(roomBytes)
				for last, err := false, error(nil); !last; check(b, err) {
					sender.add(func() { chunk, last, err = view.Next(chunk[:0], 128<<10) })
					receiver.add(func() { check(b, st.Add(chunk, last)) })
				}
				view.Close()
				st.Discard()
				check(b, receiver.Sweep())
			}
			b.ReportMetric(float64(sender.cpu)/float64(b.N*rowsPerRange), "send-ns/row")
			b.ReportMetric(float64(receiver.cpu)/float64(b.N*rowsPerRange), "receive-ns/row")
		})
	}
}

// BenchmarkChecksum is what a follower does for larch verify, on a range that has only rows.
func BenchmarkChecksum(b *testing.B) {
	s, meta := newBenchStore(b), statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil)}
	s.load(&aisle{}, meta)
	for b.Loop() {
		view := s.Range(meta.Range.ID).View(&meta)
		_, err := view.Checksum(func() {})
		check(b, err)
		view.Close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowsPerRange), "ns/row")
}

// benchStore is a Store, and what its saves and merges have taken.
type benchStore struct {
	*statedb.Store
	cost
	b    *testing.B
	fs   countingFS
	runs [statedb.History + 1]float64 // summed over the ranges and the seconds
}

func newBenchStore(b *testing.B) *benchStore {
	return newBenchStoreOf(b, shopMemoryBytes*int64(len(writeRates))/shopRanges)
}

func newBenchStoreOf(b *testing.B, memoryBytes int64) *benchStore {
	s := &benchStore{b: b}
	s.fs.FS = vfs.Default
	var err error
	s.Store, err = statedb.Open(statedb.Config{
		FS: &s.fs, Dir: b.TempDir(), Logger: slog.New(slog.DiscardHandler),
		MemoryBytes: memoryBytes, IndexBytes: 64 << 20,
	})
	check(b, err)
	b.Cleanup(func() { check(b, s.Close()) })
	return s
}

// load gives a range its rows in order, as a first import does.
func (s *benchStore) load(a *aisle, meta statedb.Meta) {
	const rowsPerSave = 3000
	check(s.b, s.Stage(meta).Install())
	r, keys, value := s.Range(meta.Range.ID), make([][]byte, rowsPerSave), []byte(nil)
	for first := 0; first < rowsPerRange; first += rowsPerSave {
		for i := range keys {
			keys[i] = append(keys[i][:0], a.key(first+i)...)
		}
		s.add(func() {
			for i, key := range keys {
				count := int64(100 + (first+i)*7919%900)
				if first+i == 0 { // the most popular, which the shop would restock
					count = 1 << 19
				}
				value = rules.Row{Kind: rules.Stock, Count: count}.Append(value[:0])
				r.Put(statedb.Rows, key, value)
			}
			check(s.b, r.Save(&meta))
		})
		s.compact(first+rowsPerSave == rowsPerRange)
	}
}

func (s *benchStore) reset() {
	s.cost = cost{}
	s.fs.runBytes.Store(0)
	s.fs.journalBytes.Store(0)
	s.fs.runFiles.Store(0)
}

func (s *benchStore) compact(flush bool) {
	s.add(func() {
		s.SetPolicy(statedb.Policy{QuotaBytes: math.MaxInt64, TreeBytes: statedb.DefaultTreeBytes})
		for c := s.NextCompaction(); c != nil; c = s.NextCompaction() {
			for ended, err := false, error(nil); !ended; check(s.b, err) {
				ended, err = c.Step()
			}
		}
		if flush {
			check(s.b, s.Flush())
			check(s.b, s.Reclaim())
		}
	})
}

func (s *benchStore) endSecond(second int) {
	s.compact(second%flushSeconds == 0)
	for t := range s.runs {
		_, runs := s.shape(statedb.Tree(t))
		s.runs[t] += runs
	}
}

func (s *benchStore) shape(t statedb.Tree) (bytes, runs float64) {
	for i := range writeRates {
		treeBytes, treeRuns := s.Range(keyspace.FirstRange + keyspace.RangeID(i)).Shape(t)
		bytes, runs = bytes+float64(treeBytes), runs+float64(treeRuns)
	}
	return bytes, runs
}

func (s *benchStore) report(role string, writes float64) {
	s.b.ReportMetric(float64(s.cpu)/writes, role+"-ns")
	s.b.ReportMetric(s.garbageBytes/writes, role+"-garbage-B")
	s.b.ReportMetric(float64(s.fs.runBytes.Load())/writes, role+"-runs-written-B")
	s.b.ReportMetric(float64(s.fs.journalBytes.Load())/writes, role+"-journal-written-B")
	s.b.ReportMetric(float64(s.fs.runFiles.Load())/writes*1e6, role+"-files/M")
	for t, name := range []string{"rows", "ids", "carts", "history"} {
		bytes, _ := s.shape(statedb.Tree(t))
		s.b.ReportMetric(bytes/writes, role+"-"+name+"-kept-B")
		s.b.ReportMetric(s.runs[t]/float64(shopSeconds*len(writeRates)), role+"-"+name+"-runs")
	}
}

// countingFS counts what is written to it, and syncs nothing.
type countingFS struct {
	vfs.FS
	runBytes, journalBytes, runFiles atomic.Int64
}

func (fs *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if !strings.HasSuffix(name, ".run") {
		return countingFile{f, &fs.journalBytes}, err
	}
	fs.runFiles.Add(1)
	return countingFile{f, &fs.runBytes}, err
}

func (fs *countingFS) OpenDir(name string) (vfs.File, error) {
	f, err := fs.FS.OpenDir(name)
	return countingFile{File: f}, err
}

type countingFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (f countingFile) Write(p []byte) (int, error) {
	f.bytes.Add(int64(len(p)))
	return f.File.Write(p)
}

func (countingFile) Sync() error                { return nil }
func (countingFile) SyncData() error            { return nil }
func (countingFile) SyncTo(int64) (bool, error) { return false, nil }
