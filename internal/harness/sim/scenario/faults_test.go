package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func (s *story) cut(l line) string {
	s.mends = append(s.mends, s.Net.Cut(s.machine(l, 0).ID, s.machine(l, 1).ID))
	return ""
}

// partition cuts the nodes named off from the rest, both ways.
func (s *story) partition(l line) string {
	var side []*cluster.Machine
	for i := range l.CmdArgs {
		side = append(side, s.machine(l, i))
	}
	s.mends = append(s.mends, s.Isolate(side...))
	return ""
}

// stage starts copies of the nodes named, which run until the next heal.
func (s *story) stage(l line) string {
	var originals, seeds []*cluster.Machine
	for i, a := range l.CmdArgs {
		if a.Key == "join" {
			seeds = append(seeds, s.named(a.Vals[0]))
		} else if a.Key != "as" {
			originals = append(originals, s.machine(l, i))
		}
	}
	s.mends = append(s.mends, s.Stage(l.duplicate(), originals, seeds...))
	return ""
}

// duplicate returns what a line's as= asks for.
func (l line) duplicate() cluster.Duplicate {
	as := cluster.Duplicate(arg(l, "as", string(cluster.VolumeClone)))
	if as != cluster.FileCopy && as != cluster.VolumeClone {
		l.Fatalf(l.t, "as=%s is neither copy nor clone", as)
	}
	return as
}

func (s *story) move(l line) string {
	s.machine(l, 0).MoveTo(arg(l, "to", "b"), l.duplicate())
	return ""
}

// twin runs a duplicate of a node at the node's own address until the next heal. The nodes in for= reach the duplicate.
func (s *story) twin(l line) string {
	m := s.machine(l, 0)
	twin := m.Clone(l.duplicate())
	for _, name := range arg[[]string](l, "for", nil) {
		s.Net.Divert(s.named(name).ID, m.ID, true)
	}
	s.mends = append(s.mends, func() { m.EndClone(twin, "twin") })
	return ""
}

func init() { verbs["unmount"] = each((*story).unmount) }

// unmount keeps the disk for restore-disk.
func (s *story) unmount(m *cluster.Machine) {
	s.copies[m], m.Disk = m.Disk, disk.New()
	m.Disk.UnderMount = true
}

func (s *story) restoreFiles(m *cluster.Machine) { m.Disk = s.Duplicate(s.copies[m], cluster.FileCopy) }

func (s *story) heal(line) string {
	for _, mend := range s.mends {
		mend()
	}
	s.mends = nil
	return ""
}

func (s *story) hold(l line) string {
	from, to := s.machine(l, 0).ID, s.machine(l, 1).ID
	s.holds[[2]keyspace.NodeID{from, to}] = s.Net.Hold(from, to)
	if l.HasArg("but-heartbeats") {
		s.Net.PassHeartbeats(from, to)
	}
	return ""
}

func (s *story) overtake(l line) string {
	s.Net.Overtake(s.machine(l, 0).ID, s.machine(l, 1).ID)
	return ""
}

func (s *story) release(l line) string {
	s.holds[[2]keyspace.NodeID{s.machine(l, 0).ID, s.machine(l, 1).ID}]()
	s.Run(10 * time.Millisecond)
	return ""
}

// trap is set for the line's range, if it names one.
func (s *story) trap(l line, spring func()) {
	t := &cluster.Trap{Event: observe.Event(arg(l, "at", "")), Skip: arg(l, "skip", 0)}
	t.Spring = func() error { spring(); return nil }
	if l.HasArg("key") {
		t.Range = s.rangeID(l)
	}
	m := s.machine(l, 0)
	s.unstalls[m] = append(s.unstalls[m], m.Set(t))
}

func (s *story) stall(l line) string {
	m := s.machine(l, 0)
	if l.HasArg("at") {
		s.trap(l, func() { s.Wait(func(wake func()) { s.unstalls[m] = append(s.unstalls[m], wake) }) })
		return ""
	}
	return s.stallPool(m, arg(l, "pool", ""))
}

// stallRebalancers keeps the nodes from taking back a move that the story makes by hand.
func (s *story) stallRebalancers(line) string {
	for _, m := range s.Machines {
		s.stallPool(m, "rebalancer")
	}
	return ""
}

func (s *story) stallPool(m *cluster.Machine, name string) string {
	for _, pool := range m.Process().Pools() {
		if pool.Name == name {
			s.unstalls[m] = append(s.unstalls[m], pool.Stall())
			return ""
		}
	}
	return "no such pool"
}

func (s *story) unstall(m *cluster.Machine) {
	for _, unstall := range s.unstalls[m] {
		unstall()
	}
	delete(s.unstalls, m)
}

func (s *story) crash(l line) string {
	if m := s.machine(l, 0); l.HasArg("power") {
		s.trap(l, m.LoseUnsynced)
	} else {
		s.trap(l, m.Kill)
	}
	return ""
}

func failSync(_ *story, m *cluster.Machine) {
	m.Set(&cluster.Trap{Event: cluster.LogSync, Spring: func() error { return cluster.ErrSync }})
}

// harmFiles makes a verb that harms every file whose path begins with the second word.
func harmFiles(harm func(s *story, d *disk.Disk, file string)) func(*story, line) string {
	return func(s *story, l line) string {
		m := s.machine(l, 0)
		m.Damaged = true
		for _, file := range filesWith(m.Disk, l.word(1), arg(l, "holding", "")) {
			harm(s, m.Disk, file)
		}
		return ""
	}
}

func filesWith(d *disk.Disk, prefix, text string) []string {
	return slices.DeleteFunc(d.Files(), func(file string) bool {
		return !strings.HasPrefix(file, prefix) || !bytes.Contains(d.Contents(file), []byte(text))
	})
}

func (s *story) inFiles(l line) string {
	return fmt.Sprint(len(filesWith(s.machine(l, 0).Disk.Copy(), cluster.RunsDir, l.word(1))) > 0)
}

// tamper changes a count behind a stopped node's back, leaving every file sound.
func (s *story) tamper(l line) string {
	m := s.machine(l, 0)
	s.Tampered = true
	defer m.Disk.Unmount()
	store, err := statedb.Open(statedb.Config{
		FS: m.Disk.Mount(nil), Dir: "/data/state", MemoryBytes: 1 << 20, Logger: slog.Default(),
	})
	if err != nil {
		return err.Error()
	}
	metas, err := store.Metas()
	meta := &metas[slices.IndexFunc(metas, func(m statedb.Meta) bool { return m.Range.ID == s.rangeID(l) })]
	trees := store.Range(meta.Range.ID)
	trees.Put(statedb.Rows, []byte(l.key()), rules.Row{Kind: rules.Stock, Count: 999}.Append(nil))
	if err := errors.Join(err, trees.Save(meta), store.Flush(), store.Close()); err != nil {
		return err.Error()
	}
	return ""
}

func (s *story) shutDown(m *cluster.Machine) {
	m.Do(func(member *core.Member) { member.Leave(m.Kill) })
	s.Require("the node shuts down", limit, func() bool { return m.Process() == nil })
}

func (s *story) lend(m *cluster.Machine) {
	m.ShutDownLending(func() {})
	s.Require("the node shuts down", limit, func() bool { return m.Process() == nil })
}

func (s *story) powerDown(m *cluster.Machine) {
	s.lend(m)
	m.LoseUnsynced()
}

func suspend(suspended bool) func(*story, line) string {
	return func(s *story, l line) string {
		p := s.client.Process
		if l.word(0) != "client" {
			p = s.machine(l, 0).Process()
		}
		p.FreezeClock(suspended)
		if suspended {
			p.Pause()
		} else {
			p.Resume()
		}
		return ""
	}
}
