package apply_test

import (
	"bytes"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// subject is one replica under a fuzzer.
type subject struct {
	*apply.Machine
	*testing.T
	env *apply.Env
}

func newSubject(t *testing.T) *subject {
	s := &subject{T: t}
	store, err := statedb.Open(statedb.Config{
		FS: vfs.NewMem(), Dir: "state", MemoryBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), Fatal: func(err error) { t.Error(err) },
	})
	s.must(err)
	t.Cleanup(func() { store.Close() })
	s.env = &apply.Env{Store: store, Runtime: sched.NewSystem(), Observer: observe.Nobody{}}
	meta := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, []keyspace.Member{{Node: 1}}), Applied: statedb.InitialApplied}
	s.must(store.Stage(meta).Install())
	s.reopen()
	return s
}

func (s *subject) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// reopen forgets all that is not in the store.
func (s *subject) reopen() {
	metas, err := s.env.Store.Metas()
	s.must(err)
	s.Machine, err = apply.Open(s.env, metas[0])
	s.must(err)
}

// run returns the encoded reply to a request that arrives a second after the last.
func (s *subject) run(q command.Request) []byte {
	call := &command.Call{Request: q}
	if q.Writes() {
		calls, id := []*command.Call{call}, raftlog.EntryID{Index: s.Meta().Applied.Index + 1, Term: statedb.InitialApplied.Term}
		data := entry.AppendWrites(nil, entry.Header{Elapsed: time.Second}, calls)
		_, err := s.Apply(raftlog.NewEntry(id, false, data), calls)
		s.must(err)
	} else {
		s.must(s.Read(call, 0))
	}
	if call.Status == command.Done && len(call.Results) != len(q.Commands) {
		s.Fatalf("%+v got %+v", q, call.Results)
	}
	if q.Commands[0].Op == command.Holds {
		return nil // the time left depends on the clock
	}
	return call.Reply.Append(nil)
}

func (s *subject) dump() []byte {
	view, err := s.View()
	s.must(err)
	defer view.Close()
	var b bytes.Buffer
	s.must(view.Dump(&b))
	return b.Bytes()
}

// FuzzRequests applies whatever a client could get past Validate to two replicas,
// one of which restarts after each request. Neither may fail, and they must agree.
func FuzzRequests(f *testing.F) {
	type c = command.Command
	load := c{Op: command.StockLoad, ID: "l", End: "m", Value: string(command.AppendLoadRow(command.AppendLoadRow(nil, "k\x00", 3), "m", 1))}
	for _, seed := range [][]c{
		{load, {Op: command.Reserve, ID: "h", N: 2, M: 1500}, load, {Op: command.Commit, ID: "l"}, {Op: command.Scan, N: 9}},
		{{Op: command.StockAdd, ID: "a", N: math.MaxInt64}, {Op: command.Reserve, ID: "h", N: 2, M: 1500}, {Op: command.Holds, N: 1, ID: "g"},
			{Op: command.Reserve, ID: "i", N: 1, M: command.MaxTTLMillis}, {Op: command.Commit, ID: "h"}, {Op: command.Release, ID: "i"}},
		{{Op: command.StockSet, ID: "s", N: 9, If: command.IfEqual}, {Op: command.StockAdd, ID: "a", N: math.MinInt64}, {Op: command.StockGet}},
		{{Op: command.StockAdd, ID: "a", N: 5}, {Op: command.Reserve, ID: "h", N: 1, M: 9000, If: 16}, {Op: command.Reserve, ID: "h", N: 1, M: 9000, If: 16}},
		{{Op: command.StockAdd, ID: "a", N: 1}, {Op: command.StockGet}, {Op: command.StockAdd, ID: "b", N: 1}, {Op: command.Get}},
		{{Op: command.Set, Value: "1"}, {Op: command.Incr, N: -1}, {Op: command.Scan, N: 1, End: "a"}, {Op: command.Get}, {Op: command.Del}},
	} {
		var singly []byte
		for i := range seed {
			q := command.Request{Key: "k\x00", Commands: seed[i : i+1], Nonce: command.Nonce{Sender: 1, Serial: uint64(i)}}
			singly = q.Append(singly)
		}
		f.Add(singly)
		f.Add((&command.Request{Key: "k\x00", Commands: seed, Nonce: command.Nonce{Sender: 1}}).Append(singly))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		steady, restless := newSubject(t), newSubject(t)
		for r := wire.Read(input); r.More(); {
			var q command.Request
			q.Read(&r)
			if r.Err() != nil || q.Validate() != nil || q.System() {
				continue
			}
			if a, b := steady.run(q), restless.run(q); !bytes.Equal(a, b) {
				t.Fatalf("%+v was answered %x and %x", q, a, b)
			}
			restless.must(restless.Save())
			restless.reopen()

			stock := &command.Call{Request: command.Request{Key: q.Key, Commands: []c{{Op: command.StockGet}}}}
			steady.must(steady.Read(stock, 0))
			if stock.Results[0].Held < 0 || stock.Results[0].Held > stock.Results[0].N {
				t.Fatalf("%+v left %+v", q, stock.Results[0])
			}
		}
		if a, b := steady.dump(), restless.dump(); !bytes.Equal(a, b) {
			t.Errorf("the replicas differ:\n%x\n%x", a, b)
		}
	})
}

// FuzzSnapshot installs any Meta and chunks that staging accepts. The result may
// be refused as damaged, but nothing may panic.
func FuzzSnapshot(f *testing.F) {
	meta := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, []keyspace.Member{{Node: 1}}), Applied: statedb.InitialApplied}
	row := rules.Row{Kind: rules.Stock, Count: 5, Held: 2, Due: time.Second, Indexed: true}
	hold := holds.Hold{Outcome: rules.Outcome{Op: command.Reserve, N: 2, Fate: rules.Live}, Deadline: time.Second, Expiry: time.Second}
	chunk := wire.Bytes(wire.Int(nil, 1), new(page.Builder).Append(nil, []byte("k"), row.Append(nil)))
	chunk = wire.Bytes(wire.Int(chunk, 1), new(page.Builder).Append(nil, statedb.Name(nil, "k", "h"), hold.Append(statedb.AppendTimestamp(nil, hold.Expiry))))
	f.Add(append(meta.Append(nil), chunk...), []byte{})
	meta.Clock = 2 * time.Second
	meta.Expiries.Add(hold.Expiry)
	f.Add(append(meta.Append(nil), 0, 0, 0, 0), chunk)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := wire.Read(first)
		meta := statedb.ReadMeta(&r)
		if r.Err() != nil || meta.Range.ID != keyspace.FirstRange || meta.Range.Start != "" {
			return // as package snapshot would refuse it
		}
		s := newSubject(t)
		staging := s.env.Store.Stage(meta)
		defer staging.Discard()
		if staging.Add(r.Rest(), len(second) == 0) != nil || len(second) > 0 && staging.Add(second, true) != nil {
			return
		}
		s.must(staging.Install())
		m, err := apply.Open(s.env, meta)
		if err != nil {
			return
		}
		for _, op := range []command.Op{command.Scan, command.Holds, command.Get} {
			m.Read(&command.Call{Request: command.Request{Key: "k", Commands: []command.Command{{Op: op, N: 100}}}}, 0)
		}
		data := entry.AppendWrites(nil, entry.Header{Elapsed: time.Hour}, nil)
		m.Apply(raftlog.NewEntry(raftlog.EntryID{Index: meta.Applied.Index + 1, Term: meta.Applied.Term}, false, data), nil)
	})
}
