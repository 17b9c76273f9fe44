package apply

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/storage/statedb"
)

const window = 10 * time.Second

// node is a store and its machines, with a log for each. Its clocks move only with entries.
type node struct {
	t         *testing.T
	disk      *disk.Disk
	env       *Env
	poolBytes int64 // of its buffer pool. With none, its ranges are not served, as if it followed them.
	fileBytes int64 // see statedb.Config
	lacksTags bool  // it writes files as builds did before they had tags
	onEvent   func(observe.Event)
	scouted   func([]*command.Call) *Lookahead // if it is set, it returns the look-ups of each entry that has calls

	machines []*Machine
	logs     map[keyspace.RangeID][]*pb.Entry
	now      time.Duration
	full     bool          // entries say that the disks are
	history  time.Duration // that entries ask for
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newNode(t *testing.T, poolBytes int64) *node {
	n := &node{t: t, disk: disk.New(), poolBytes: poolBytes, logs: map[keyspace.RangeID][]*pb.Entry{}}
	n.open()
	first := statedb.Meta{Range: keyspace.Initial(keyspace.FirstRange, nil), Applied: statedb.InitialApplied}
	must(t, errors.Join(n.env.Store.Stage(first).Install(), n.env.Store.Flush()))
	n.crash()
	t.Cleanup(func() { must(t, n.env.Store.Close()) })
	return n
}

func (n *node) Event(e observe.Event, _ keyspace.RangeID) {
	if n.onEvent != nil {
		n.onEvent(e)
	}
}

func (n *node) Took(observe.Stage, time.Duration) {}

func (n *node) SlowEntry(observe.SlowEntry) {}

func (n *node) open() {
	newTagger := NewTagger
	if n.lacksTags {
		newTagger = nil
	}
	store, err := statedb.Open(statedb.Config{
		FS: n.disk.Mount(nil), Dir: "/state", MemoryBytes: 8 << 20, Logger: slog.New(slog.DiscardHandler),
		BufferPool: bufferpool.New(n.poolBytes), FileBytes: n.fileBytes, NewTagger: newTagger,
	})
	must(n.t, err)
	rt := world.New(uint64(n.now), nil).Spawn(0)
	n.env = &Env{Store: store, Runtime: rt, Observer: n, Build: formats.Build(formats.Latest)}
}

// warm brings the files of the ranges that are served into the buffer pool.
func (n *node) warm() {
	store := n.env.Store
	store.PlanWarmUp()
	for warmer := new(sortedrun.Warmer); store.WarmIndex() || store.WarmKernel(warmer) || store.WarmPool(warmer); {
	}
}

// crash forgets all that was not flushed, and replays the logs as a follower would.
func (n *node) crash() {
	must(n.t, n.env.Store.Close())
	n.replay()
}

func (n *node) replay() {
	n.open()
	metas, err := n.env.Store.Metas()
	must(n.t, err)
	n.machines = nil
	for _, meta := range metas {
		m, err := Open(n.env, meta)
		must(n.t, err)
		n.machines = append(n.machines, m)
	}
	n.catchUp(n)
}

// catchUp applies what is new in a node's logs.
func (n *node) catchUp(with *node) {
	for i := 0; i < len(n.machines); i++ { // splits add to them
		m := n.machines[i]
		for _, e := range with.logs[m.Meta().Range.ID][m.Meta().Applied.Index-statedb.InitialApplied.Index:] {
			n.apply(m, e, nil)
		}
	}
}

func (n *node) apply(m *Machine, e *pb.Entry, calls []*command.Call) Effect {
	m.Shared().SetServed(n.poolBytes > 0)
	lookahead := new(Lookahead)
	if calls != nil && n.scouted != nil {
		lookahead = n.scouted(calls)
		lookahead.Adopt(m)
	} else {
		m.LookAhead(lookahead, []*pb.Entry{e}, 1)
	}
	defer lookahead.Reset()
	effect, err := m.Apply(e, calls)
	must(n.t, err)
	if effect.Child != nil {
		n.machines = append(n.machines, effect.Child)
	}
	return effect
}

func (n *node) commit(m *Machine, data []byte, calls []*command.Call) Effect {
	id := m.Meta().Range.ID
	e := raftlog.NewEntry(raftlog.EntryID{Index: m.Meta().Applied.Index + 1, Term: 6}, false, data)
	n.logs[id] = append(n.logs[id], e)
	return n.apply(m, e, calls)
}

// tickAt returns the tick at a time of a node. Its directory loses none.
func tickAt(now time.Duration) ticks.Tick { return ticks.First.Add(now) }

// header has the tick, and a peg that is just old enough to ripen.
func (n *node) header(m *Machine) entry.Header {
	pegged := max(n.now-window*28/10, 0)
	return entry.Header{
		Elapsed: n.now - m.Meta().Clock, Now: n.now, Full: n.full, History: n.history,
		Ticks: ticks.Reading{Now: tickAt(n.now), Window: window, Since: ticks.First},
		Peg:   ticks.Peg{Clock: pegged, Tick: tickAt(pegged)},
	}
}

func (n *node) owner(key string) *Machine {
	for _, m := range n.machines {
		if m.Meta().Range.Contains(key) {
			return m
		}
	}
	panic("no range has " + key)
}

// pass lets time go by, and tells every range.
func (n *node) pass(d time.Duration) {
	n.now += d
	for _, m := range n.machines {
		n.commit(m, entry.AppendWrites(nil, n.header(m), nil), nil)
	}
}

func (n *node) split(key string) Effect {
	m := n.owner(key)
	o := entry.AdminCommand{Kind: entry.Split, Epoch: m.Meta().Range.Epoch, Key: key, Child: keyspace.FirstRange + keyspace.RangeID(len(n.machines))}
	return n.commit(m, o.Append(nil, n.header(m)), nil)
}

func (n *node) send(q command.Request) command.Reply { return n.sendTo(n.owner(q.Key), q) }

func (n *node) sendTo(m *Machine, q command.Request) command.Reply {
	calls := []*command.Call{{Request: q}}
	if q.Writes() {
		n.commit(m, entry.AppendWrites(nil, n.header(m), calls), calls)
	} else {
		must(n.t, m.Read(calls[0], -time.Hour)) // so long ago that no hold is overdue
	}
	return calls[0].Reply
}

func (n *node) request(key string, c command.Command) command.Request {
	return command.Request{Key: key, Commands: []command.Command{c}, Stamp: tickAt(n.now)}
}

// expect sends a request, and checks its status, its refusal, or its numbers.
func (n *node) expect(q command.Request, want string) {
	n.t.Helper()
	reply := n.send(q)
	got := reply.Status.String()
	if reply.Status == command.Done {
		switch r := reply.Results[0]; {
		case r.Code != command.OK:
			got = r.Code.String()
		case r.Held != 0:
			got = fmt.Sprint(r.N, "/", r.Held)
		default:
			got = fmt.Sprint(r.N)
		}
	}
	if got != want {
		n.t.Errorf("at %v, %+v: got %s, want %s", n.now, q, got, want)
	}
}

func (n *node) checksums() map[keyspace.RangeID]uint64 {
	sums := map[keyspace.RangeID]uint64{}
	for _, m := range n.machines {
		view, err := m.View()
		must(n.t, err)
		sums[m.Meta().Range.ID], err = view.Checksum(func() {})
		must(n.t, err)
		view.Close()
	}
	return sums
}

// compact puts all that has been saved into files, and deletes those that are then needless.
func (n *node) compact() {
	store := n.env.Store
	store.SetPolicy(statedb.Policy{QuotaBytes: math.MaxInt64, TreeBytes: 1})
	for c := store.NextCompaction(); c != nil; c = store.NextCompaction() {
		for ended, err := false, error(nil); !ended; must(n.t, err) {
			ended, err = c.Step()
		}
	}
	must(n.t, store.Reclaim())
}

// stored counts the pairs that take space in the trees, forgotten or not, once compactions have had their turn.
func (n *node) stored() (pairs int) {
	n.checksums()
	n.compact()
	for _, m := range n.machines {
		for _, tree := range []statedb.Tree{statedb.Rows, statedb.IDs} {
			must(n.t, m.trees.Scan(tree, statedb.Bounds{}, func(_, _ []byte) bool { pairs++; return true }))
		}
	}
	return pairs
}
