package format8_test

import (
	"bytes"
	"compress/gzip"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/format8"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// step is an entry of the recorded log, and what build 950f4fe made of it: see testdata/make_log_test.go.
type step struct {
	id    keyspace.RangeID
	entry *pb.Entry
	meta  statedb.Meta // converted
	pairs uint32
}

func unzip(t *testing.T, file string) []byte {
	packed, err := os.ReadFile(file)
	must(t, err)
	z, err := gzip.NewReader(bytes.NewReader(packed))
	must(t, err)
	data, err := io.ReadAll(z)
	must(t, err)
	return data
}

func recordedLog(t *testing.T) (steps []step) {
	for r := wire.Read(unzip(t, "testdata/log.gz")); r.More(); must(t, r.Err()) {
		s := step{id: keyspace.RangeID(r.Uint())}
		s.entry = raftlog.NewEntry(raftlog.EntryID{Index: r.Uint(), Term: r.Uint()}, r.Bool(), r.Bytes())
		meta := wire.Read(r.Bytes())
		s.meta, s.pairs = format8.ReadMeta(&meta), uint32(r.Uint())
		must(t, meta.Err())
		steps = append(steps, s)
	}
	return steps
}

// node has a machine for each of the recorded log's ranges.
type node struct {
	t        *testing.T
	env      *apply.Env
	machines map[keyspace.RangeID]*apply.Machine
}

func newNode(t *testing.T) *node {
	store, err := statedb.Open(statedb.Config{
		FS: vfs.NewMem(), Dir: "/state", MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler),
	})
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	rt := world.New(1, nil).Spawn(0)
	n := &node{t: t, machines: map[keyspace.RangeID]*apply.Machine{}}
	n.env = &apply.Env{Store: store, Runtime: rt, Observer: observe.Nobody{}}
	first := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil), Applied: statedb.InitialApplied}
	n.install(store.Stage(first))
	return n
}

func (n *node) install(snapshot *statedb.Staging) {
	must(n.t, snapshot.Install())
	m, err := apply.Open(n.env, snapshot.Meta)
	must(n.t, err)
	n.machines[snapshot.Meta.Range.ID] = m
}

// rebuild replaces a machine by one that has had only a snapshot of it.
func (n *node) rebuild(id keyspace.RangeID) {
	view, err := n.machines[id].View()
	must(n.t, err)
	defer view.Close()
	chunk, last, err := view.Next(nil, 1<<30)
	must(n.t, err)
	snapshot := n.env.Store.Stage(view.Meta)
	must(n.t, snapshot.Add(chunk, last))
	n.machines[id].Close()
	n.install(snapshot)
}

func (n *node) apply(id keyspace.RangeID, e *pb.Entry, calls ...*command.Call) {
	effect, err := n.machines[id].Apply(e, calls)
	must(n.t, err)
	if effect.View != nil {
		effect.View.Close()
	}
	if effect.Child != nil {
		n.machines[effect.Child.Meta().Range.ID] = effect.Child
	}
}

func (n *node) hash(id keyspace.RangeID) uint32 {
	return n.hashOf(id, statedb.Rows, statedb.IDs, statedb.Carts)
}

func (n *node) hashOf(id keyspace.RangeID, trees ...statedb.Tree) uint32 {
	h, meta := crc32.NewIEEE(), n.machines[id].Meta()
	for _, tree := range trees {
		must(n.t, n.env.Store.Range(id).Scan(tree, tree.Bounds(meta.Range.Span), func(key, value []byte) bool {
			if tree != statedb.IDs || meta.Remembers(key, value) {
				h.Write(wire.Bytes(wire.Bytes(nil, key), value))
			}
			return true
		}))
	}
	return h.Sum32()
}

// So a replica that applied any part of the log with the older build ends as one that applied none of it.
func TestEachOldEntryDoesExactlyWhatTheOlderBuildDid(t *testing.T) {
	for _, snapshotEvery := range []int{1 << 30, 7} {
		n := newNode(t)
		for i, s := range recordedLog(t) {
			n.apply(s.id, s.entry)
			if got := n.machines[s.id].Meta(); len(s.entry.Data) > 0 && !bytes.Equal(got.Append(nil), s.meta.Append(nil)) {
				t.Fatalf("step %d leaves\n%+v, want\n%+v", i, *got, s.meta)
			}
			if n.hash(s.id) != s.pairs {
				t.Fatalf("step %d leaves other pairs than it did: %q", i, s.entry.Data)
			}
			if (i+1)%snapshotEvery == 0 {
				n.rebuild(s.id)
			}
		}
	}
}

func TestTheFirstNewEntryDropsWhatOnlyOldEntriesNeedAndNothingElse(t *testing.T) {
	n := newNode(t)
	for _, s := range recordedLog(t) {
		n.apply(s.id, s.entry)
	}
	for id, m := range n.machines {
		before, pairs := *m.Meta(), n.hashOf(id, statedb.Rows, statedb.IDs)
		reading := ticks.Founding(time.Second)
		reading.Now = reading.Now.Add(time.Hour)
		next := raftlog.EntryID{Index: before.Applied.Index + 1, Term: before.Applied.Term + 1}
		n.apply(id, raftlog.NewEntry(next, false, entry.AppendWrites(nil, entry.Header{Ticks: reading}, nil)))
		if after := m.Meta(); before.Format8 == "" || after.Format8 != "" || after.Clock != before.Clock {
			t.Errorf("the Meta went from %+v to %+v", before, *after)
		}
		if n.hashOf(id, statedb.Rows, statedb.IDs) != pairs {
			t.Errorf("r%d has forgotten something that no peg has covered", id)
		}
		must(t, n.env.Store.Range(id).Scan(statedb.Carts, statedb.Bounds{}, func(name, _ []byte) bool {
			if !statedb.IsShortName(name) { // which lists a key that has holds
				t.Errorf("r%d has gained %q", id, name)
			}
			return true
		}))
	}
}

// The recorded log has no entry of the directory's. Its replicas, too, had each saved a different part of their log.
func TestAnOldEntryOfTheDirectoryChangesNothingThatTheOlderBuildLacked(t *testing.T) {
	const writesKind, blankStampBytes = 1, 9
	n := newNode(t)
	n.env.OnRecords = func([]command.Record, uint64) {}
	want := statedb.Meta{Range: keyspace.Initial(keyspace.DirectoryRange, nil), Applied: statedb.InitialApplied}
	n.install(n.env.Store.Stage(want))

	publish := command.Request{Key: "record", Commands: []command.Command{{Op: command.Publish, N: 1, Value: "x"}}}
	data := publish.Append(append([]byte{writesKind}, make([]byte, blankStampBytes)...))
	want.Applied.Index++
	n.apply(keyspace.DirectoryRange, raftlog.NewEntry(want.Applied, false, data))

	got := n.machines[keyspace.DirectoryRange].Meta()
	want.Version, want.Bytes, want.Format8 = 1, got.Bytes, got.Format8
	if !bytes.Equal(got.Append(nil), want.Append(nil)) {
		t.Errorf("the entry leaves\n%+v, want\n%+v", *got, want)
	}
}
