package apply

// This file is compiled into package apply of build 950f4fe: see make.sh. It applies a random log, with all that
// a stamp of format 8 can say, and records each entry with what that build made of it.
//
// A step of the record is: range, index, term, whether it changes members, data, the Meta afterwards, a hash of the
// range's pairs afterwards.

import (
	"cmp"
	"compress/gzip"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

type logMaker struct {
	*node
	*rand.Rand
	sent     []command.Request
	reserved map[keyspace.RangeID]command.Request // lately
}

func TestMakeLog(t *testing.T) {
	g := logMaker{node: newNode(t, 1<<20), Rand: rand.New(rand.NewPCG(8, 8)), reserved: map[keyspace.RangeID]command.Request{}}
	var record []byte
	for step := range 2500 {
		m := g.machines[g.IntN(len(g.machines))]
		data, change := g.entry(m, step)
		id := raftlog.EntryID{Index: m.meta.Applied.Index + 1, Term: 6}
		if effect := g.apply(m, raftlog.NewEntry(id, change, data), nil); effect.View != nil {
			effect.View.Close()
		}
		record = wire.Uint(wire.Uint(wire.Uint(record, m.meta.Range.ID), id.Index), id.Term)
		record = wire.Bytes(wire.Bytes(wire.Bool(record, change), data), m.meta.Append(nil))
		record = wire.Uint(record, g.hash(m))
	}
	f, err := os.Create(os.Getenv("OUT"))
	must(t, err)
	z, _ := gzip.NewWriterLevel(f, gzip.BestCompression)
	_, err = z.Write(record)
	must(t, errors.Join(err, z.Close(), f.Close()))
}

func (g *logMaker) hash(m *Machine) uint32 {
	h := crc32.NewIEEE()
	for _, tree := range []statedb.Tree{statedb.Rows, statedb.IDs} {
		must(g.t, m.trees.Scan(tree, tree.Bounds(m.meta.Range.Span), func(key, value []byte) bool {
			if at, _ := statedb.SplitTimestamp(value); tree == statedb.Rows || at >= m.meta.Forgotten {
				h.Write(wire.Bytes(wire.Bytes(nil, key), value))
			}
			return true
		}))
	}
	return h.Sum32()
}

func (g *logMaker) oneIn(n int) bool { return g.IntN(n) == 0 }

func (g *logMaker) upTo(d time.Duration) time.Duration {
	return time.Duration(g.Int64N(int64(d))).Truncate(50 * time.Millisecond)
}

func (g *logMaker) entry(m *Machine, step int) (data []byte, change bool) {
	d := m.meta.Range
	switch {
	case step == 300: // more timings than can be pending
		key := strings.Repeat("k", 1000)
		calls := []*command.Call{{Request: g.node.request(key, add("a", 1))}}
		for op := command.Reserve; len(calls) < 1100; op = command.Extend {
			calls = append(calls, &command.Call{Request: g.node.request(key, command.Command{Op: op, ID: "h", N: 1, M: 9000})})
		}
		return entry.AppendWrites(nil, g.stamp(m), calls), false
	case step > 300 && step < 350: // and more stalls than can be kept
		s := g.stamp(m)
		s.Regained, s.Settled, s.Effective, s.Unseen = s.Elapsed, 0, 0, true
		return entry.AppendWrites(nil, s, nil), false
	case step >= 400 && step < 403: // a name is used again while its first hold is pending, and both are postponed
		s, reserve := g.stamp(m), command.Command{Op: command.Reserve, ID: "h", N: 1, M: 9000}
		s.Elapsed, s.Regained, s.Settled, s.Effective, s.Unseen = 3*window, 0, 0, 0, false
		if step == 402 {
			s.Regained = s.Elapsed
		}
		g.now = m.meta.Now + s.Elapsed
		calls := []*command.Call{{Request: g.node.request("r", add("a", 1))}, {Request: g.node.request("r", reserve)}}
		return entry.AppendWrites(nil, s, calls), false
	case step%700 == 699:
		split := entry.AdminCommand{Kind: entry.Split, Epoch: d.Epoch, Key: g.key(d) + "-", Child: keyspace.RangeID(step)}
		return split.Append(nil, g.stamp(m)), false
	case g.oneIn(100):
		add := keyspace.Change{Step: keyspace.AddLearner, Node: keyspace.NodeID(1 + g.IntN(2))}
		wrapped, _ := proto.Marshal(&pb.ConfChange{
			Context: (&entry.AdminCommand{Kind: entry.Change, Epoch: d.Epoch, Change: add}).Append(nil, g.stamp(m)),
		})
		return wrapped, true
	case g.oneIn(50):
		other := entry.AdminCommand{Kind: entry.Checksum + entry.Kind(g.IntN(2)), Epoch: d.Epoch, Bytes: 7}
		return other.Append(nil, g.stamp(m)), false
	case g.oneIn(30) || m.meta.Applied == statedb.InitialApplied:
		return nil, false
	}
	stamp := g.stamp(m)
	var calls []*command.Call
	for range g.IntN(4) {
		calls = append(calls, &command.Call{Request: g.request(d)})
	}
	return entry.AppendWrites(nil, stamp, calls), false
}

func (g *logMaker) stamp(m *Machine) entry.Stamp {
	s := entry.Stamp{Elapsed: g.upTo(time.Second / 2), Margin: 250 * time.Millisecond, Window: window}
	s.Full, s.Unseen = g.oneIn(8) && len(g.machines) > 1, g.oneIn(60)
	s.Effective, s.Ago = m.meta.Applied.Index-g.Uint64N(4), g.upTo(time.Second)
	if g.oneIn(5) {
		s.Margin += g.upTo(5 * time.Second)
	}
	if g.oneIn(15) {
		s.Regained, s.Settled = g.upTo(3*time.Second), m.meta.Applied.Index-g.Uint64N(4)
	}
	s.Elapsed += s.Regained
	g.now += s.Elapsed
	s.Now = g.now
	return s
}

func (g *logMaker) key(d *keyspace.Descriptor) (key string) {
	for range 8 { // so that a few are out of bounds
		if key = fmt.Sprint("k", g.IntN(6)); d.Contains(key) {
			break
		}
	}
	return key
}

func (g *logMaker) request(d *keyspace.Descriptor) command.Request {
	if len(g.sent) > 40 && g.oneIn(6) {
		q := g.sent[len(g.sent)-1-g.IntN(40)]
		q.Resent = g.oneIn(2)
		return q
	}
	q := command.Request{Key: g.key(d), Nonce: command.Nonce{Sender: 1, Serial: uint64(len(g.sent))}}
	q.IssuedAt, q.Resent = g.now, g.oneIn(10)
	if g.oneIn(3) {
		q.IssuedAt += 2*time.Second - g.upTo(window*3/2)
	}
	for len(q.Commands) == 0 || g.oneIn(5) {
		q.Commands = append(q.Commands, g.command())
	}
	first := &q.Commands[0]
	switch {
	case first.Op == command.Reserve && g.oneIn(2): // so that it is mostly granted
		restock := add(fmt.Sprint("r", len(g.sent)), 4)
		q.Commands = []command.Command{{Op: command.Del}, restock, *first}
		g.reserved[d.ID] = q
	case first.Op.OnHold() && g.reserved[d.ID].Key != "" && !g.oneIn(3):
		q.Key, first.ID = g.reserved[d.ID].Key, g.reserved[d.ID].Commands[2].ID
	case g.oneIn(20):
		load := command.Command{Op: command.StockLoad, ID: fmt.Sprint(g.IntN(8)), End: "k9"}
		load.Value = string(command.AppendLoadRow(command.AppendLoadRow(nil, q.Key, 2*g.Int64N(2)), "k9", 20))
		if g.oneIn(2) {
			load.If, load.M = command.IfInTime, max(0, g.now+g.upTo(4*window)-window).Milliseconds()
		}
		q.Commands = []command.Command{load}
	case !q.Writes():
		return g.request(d)
	}
	g.sent = append(g.sent, q)
	return q
}

func (g *logMaker) command() command.Command {
	ops := []command.Op{
		command.StockAdd, command.StockAdd, command.StockSet, command.StockDel, command.Reserve, command.Reserve,
		command.Reserve, command.Reserve, command.Commit, command.Commit, command.Release, command.Extend,
		command.Extend, command.Extend, command.Set, command.Del, command.Del, command.Incr, command.StockGet,
	}
	c := command.Command{Op: ops[g.IntN(len(ops))]}
	switch c.Op {
	case command.StockAdd, command.StockSet, command.StockDel:
		c.ID, c.N = fmt.Sprint(5+g.IntN(8)), cmp.Or(6*g.Int64N(3), 1)
	case command.Reserve, command.Extend, command.Commit, command.Release:
		c.ID, c.N, c.M = fmt.Sprint(6-g.IntN(12)), 1+3*g.Int64N(2), 1000+7000*g.Int64N(2)
	case command.Set, command.Incr:
		c.Value, c.N = "5", 1
	}
	if c.Op == command.StockAdd && g.oneIn(3) {
		c.N = -c.N
	}
	return c
}
