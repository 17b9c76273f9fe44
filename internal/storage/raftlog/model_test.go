package raftlog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
)

// twin is what a Range should hold, kept in the plainest way.
type twin struct {
	State
	base    EntryID
	entries []*pb.Entry
}

func (tw *twin) last() uint64 { return tw.base.Index + uint64(len(tw.entries)) }

type twins map[keyspace.RangeID]*twin

func (all twins) String() string {
	var out strings.Builder
	for _, id := range slices.Sorted(maps.Keys(all)) {
		fmt.Fprintf(&out, "r%d %+v base %v:", id, all[id].State, all[id].base)
		for _, e := range all[id].entries {
			fmt.Fprintf(&out, " %d/%d/%d=%s", e.GetIndex(), e.GetTerm(), e.GetType(), e.Data)
		}
		out.WriteByte('\n')
	}
	return out.String()
}

func twinsOf(t *testing.T, ranges []*Range) twins {
	all := twins{}
	for _, r := range ranges {
		entries, err := r.FetchAll().Load()
		must(t, err)
		all[r.id] = &twin{r.State, r.base, entries}
	}
	return all
}

// model drives a log and its twins with the same random steps.
type model struct {
	*fixture
	twins   twins
	history []string // the twins after each step
	durable int      // the last step that a Waiter has reported durable
}

func TestPowerLossAtEveryWriteKeepsAPrefixWithAllThatWasSynced(t *testing.T) {
	for seed := range uint64(8) {
		m := &model{fixture: newFixture(t, seed), twins: twins{}, history: []string{""}}
		m.recentBytes = int(seed%4) * 300
		m.hook = func(op disk.Op, _ string) error {
			if op != disk.Read {
				m.checkPowerLoss()
			}
			return nil
		}
		for range 3 {
			m.live()
		}
	}
}

// live opens the log, uses it, and crashes.
func (m *model) live() {
	m.mustOpen()
	m.twins = twinsOf(m.t, m.sorted())
	m.requireRecent(m.twins)
	m.history, m.durable = []string{m.twins.String()}, 0
	for range 80 {
		m.step(keyspace.RangeID(1 + m.IntN(3)))
		if got := twinsOf(m.t, m.sorted()); got.String() != m.twins.String() {
			m.t.Fatalf("the log shows\n%vand not\n%v", got, m.twins)
		}
		m.history = append(m.history, m.twins.String())
		if step := len(m.history) - 1; m.Chance(0.6) {
			m.log.Barrier(WaiterFunc(func() { m.durable = step }))
		}
		m.releaseUnpinned()
		m.run(m.Between(0, 100*time.Microsecond))
	}
	m.kill()
	if m.Chance(0.5) {
		m.disk.LosePower(m.Uint64())
	}
}

func (m *model) step(id keyspace.RangeID) {
	r, tw := m.ranges[id], m.twins[id]
	switch n := m.IntN(28); {
	case r == nil:
		base, replica := EntryID{Index: 10, Term: 5}, keyspace.ReplicaID(1+m.IntN(9))
		m.ranges[id] = m.log.NewRange(id, replica, base, Unverified)
		m.twins[id] = &twin{State: State{Replica: replica, Term: 5, Commit: 10, Recovery: Unverified}, base: base}
	case n >= 20:
		m.appendRound()
	case n < 8:
		m.append(r, tw, tw.last()+1)
	case n < 12: // a new leader overwrites what is not committed
		tw.Term, tw.Vote = tw.Term+1, uint64(m.IntN(4))
		m.append(r, tw, world.Pick(m.World, tw.Commit, m.from(tw.Commit, tw.last()))+1)
	case n < 16:
		to := world.Pick(m.World, tw.Commit, m.from(tw.base.Index, tw.Commit))
		if gone := to - tw.base.Index; gone > 0 {
			tw.base, tw.entries = EntryID{Index: to, Term: tw.entries[gone-1].GetTerm()}, tw.entries[gone:]
		}
		r.Trim(to)
	case n < 17:
		carry(m.t, r)
	case n < 18:
		r.Evict(tw.last())
	case n < 19: // a snapshot
		tw.Term, tw.Vote, tw.Commit = tw.Term+1, 0, m.from(tw.Commit+1, tw.last()+5)
		tw.base, tw.entries = EntryID{Index: tw.Commit, Term: tw.Term}, nil
		r.Reset(tw.base)
	default:
		r.Drop()
		delete(m.ranges, id)
		delete(m.twins, id)
	}
}

func (m *model) from(low, high uint64) uint64 { return low + m.Uint64N(high-low+1) }

func (m *model) append(r *Range, tw *twin, first uint64) {
	var entries []*pb.Entry
	for i := range m.from(1, 3) {
		data := strings.Repeat(fmt.Sprint(m.IntN(100)), m.IntN(40))
		entries = append(entries, NewEntry(EntryID{Index: first + i, Term: tw.Term}, m.Chance(0.1), []byte(data)))
	}
	tw.entries = slices.Concat(tw.entries[:first-1-tw.base.Index], entries)
	if m.Chance(0.3) {
		tw.Commit = m.from(tw.Commit, tw.last())
	}
	r.State = tw.State
	r.Append(entries, nil)
}

// appendRound adds an entry to most of the ranges. Some have moved to a term that no record has had yet.
func (m *model) appendRound() {
	var round []Next
	for _, r := range m.sorted() {
		tw := m.twins[r.id]
		if m.Chance(0.2) {
			continue
		}
		if m.Chance(0.2) {
			tw.Term, tw.Vote = tw.Term+1, uint64(m.IntN(4))
		}
		tw.Commit = m.from(tw.Commit, tw.last())
		data := []byte(strings.Repeat(fmt.Sprint(m.IntN(100)), m.IntN(20)))
		tw.entries = append(tw.entries, NewEntry(EntryID{Index: tw.last() + 1, Term: tw.Term}, false, data))
		r.State, round = tw.State, append(round, Next{r, data})
	}
	m.log.AppendRound(round, nil)
}

// checkPowerLoss recovers a copy of the disk as a power cut would leave it now.
func (m *model) checkPowerLoss() {
	after := m.disk.Copy()
	after.LosePower(m.Uint64N(4) * m.Uint64())
	cfg := m.config()
	cfg.FS = after.Mount(nil)
	_, ranges, err := Open(cfg)
	must(m.t, err)
	m.requireRecent(twinsOf(m.t, ranges))
}

func (m *model) requireRecent(got twins) {
	if !slices.Contains(m.history[m.durable:], got.String()) {
		m.Failf("recovery found\n%vwhich is neither what was synced\n%vnor anything later", got, m.history[m.durable])
	}
}
