package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// Machine is a disk, a page cache and at most one process.
type Machine struct {
	ID   keyspace.NodeID
	Addr string // see Readdress
	// Readdressed means that it has had another address, if only between two swaps.
	Readdressed bool
	// Disk may be harmed or replaced while there is no process.
	Disk *disk.Disk
	// Damaged excuses the process for stopping over what it finds on the disk, until it has begun a new store.
	Damaged   bool
	unclaimed []unclaimedTicket
	store     uint64 // the disk id of the store that was last opened, or zero if that failed
	// Build is the binary that is installed. Refusal is why a process last ended because of its build.
	Build   formats.Build
	Refusal error
	// Joined means that one of its processes has been a member.
	Joined bool
	// Scrapped means that the machine will never start again.
	Scrapped bool
	// SlowSync, unless zero, is how long a sync of the log takes.
	SlowSync time.Duration
	// SlowReplay, unless zero, is how long it takes to apply each batch of entries that is read back from the log.
	SlowReplay time.Duration
	// LateFlush, unless zero, is how long a flush of the state waits before it begins.
	LateFlush time.Duration
	// Busy is the share of its cores that the process says it uses.
	Busy float64
	// Occupied is the share of those cores that anything uses. Cores, unless zero, is how many the process is left
	// with.
	Occupied float64
	Cores    int
	// Strain, unless zero, is how long each task of the fetch and apply workers takes, which limits what the machine can serve.
	Strain time.Duration
	// Superseded counts the times that the machine's processes have heard of a later copy of their folder.
	Superseded int
	// Events counts what the machine's processes have raised.
	Events map[observe.Event]int
	// DirectoryEvents counts those of them that concerned the directory range.
	DirectoryEvents map[observe.Event]int

	cluster     *Cluster
	commandTime time.Duration // see SetCommandTime
	region      string
	zone        string
	marks       marks
	box         string
	left        map[string]box
	cloned      bool       // it is not one of Machines, but a second copy of one
	Moved       bool       // its folder has changed its address, so the operator gives --moved
	seeds       []*Machine // of a copy that has an address of its own; see Stage
	instance    *instance  // nil while there is no process
	traps       []*Trap
	lineage     keyspace.Lineage // of the folder, when it was last opened or joined
	orders      []recovery.Order // that larch recover has sent it

	poweredOff bool // so a call to it is not even refused

	supersededAtHome int // what Superseded was when a staged copy came home
}

func (m *Machine) String() string {
	if m.cloned {
		return fmt.Sprint("n", m.ID, "'")
	}
	return fmt.Sprint("n", m.ID)
}

// Process returns the machine's process, or nil.
func (m *Machine) Process() *world.Process {
	if m.instance == nil {
		return nil
	}
	return m.instance.process
}

// Member returns the node that the machine runs, or nil if it is down or has yet to join.
func (m *Machine) Member() *core.Member {
	if m.instance == nil {
		return nil
	}
	return m.instance.member
}

// Ready is the machine's /readyz.
func (m *Machine) Ready() bool {
	return m.Member() != nil && m.Member().Ready() && m.Member().Readiness.Obstacle() == nil
}

// Replicas describes the machine's replicas, of which it has none while it is down.
func (m *Machine) Replicas() []host.Status {
	if m.Member() == nil {
		return nil
	}
	return m.Member().Host.Replicas()
}

// Replica describes one of Replicas.
func (m *Machine) Replica(id keyspace.RangeID) (host.Status, bool) {
	if m.Member() == nil {
		return host.Status{}, false
	}
	return m.Member().Host.Replica(id)
}

// Do calls f within the machine's process, as an API would, if it has one that is a member.
func (m *Machine) Do(f func(*core.Member)) {
	if member := m.Member(); member != nil {
		m.Process().Post(0, func() { f(member) })
	}
}

// Start starts the process, if there is none.
func (m *Machine) Start() {
	if m.instance == nil && !m.Scrapped {
		m.cluster.Logf("%v starts", m)
		m.refuse()
		m.instance, m.poweredOff = spawn(m, (*instance).reclaimMark), false
	}
}

// Stutter stops and resumes the process in turn, for a spell each, until mend is called.
func (m *Machine) Stutter(spell time.Duration) (mend func()) {
	mended := false
	var stop func()
	stop = func() {
		if mended {
			return
		}
		if p := m.Process(); p != nil && p.Running() {
			p.Pause()
			m.cluster.After(spell, p.Resume)
		}
		m.cluster.After(2*spell, stop)
	}
	stop()
	return func() { mended = true }
}

// PutBack replaces the disk by an old copy. Its store may be an earlier one, and is not to be taken for one that has just been begun.
func (m *Machine) PutBack(old *disk.Disk) { m.Disk, m.store = old, 0 }

// diskPools are those whose tasks wait for the disk, besides the log's.
var diskPools = []string{flushPool, "fetch", "catch-up", "compact", "compact-behind", "install", "snapshots-in", "snapshots-out", "fence", "directory"}

// HangDisk keeps the log's next sync from returning, and the process from any other work on its disk, until mend is called.
func (m *Machine) HangDisk() (mend func()) {
	var mends []func()
	mends = append(mends, m.Set(&Trap{Event: LogSync, Spring: func() error {
		m.cluster.Wait(func(wake func()) { mends = append(mends, wake) })
		return nil
	}}))
	if p := m.Process(); p != nil {
		for _, pool := range p.Pools() {
			if slices.Contains(diskPools, pool.Name) {
				mends = append(mends, pool.Stall())
			}
		}
	}
	return func() { together(mends)() }
}

// Kill ends the process at this very instruction. The page cache and the marks stay.
func (m *Machine) Kill() {
	if m.instance != nil {
		m.cluster.Logf("%v is killed", m)
		m.stop()
		m.refuse()
	}
}

func (m *Machine) listen(port *network.Port) {
	switch {
	case m.staged():
		port.ListenAsCopy()
	case m.cloned:
		port.ListenAsClone()
	default:
		port.Listen()
	}
}

// refuse has the network turn away what is sent to the machine. A clone just falls silent.
func (m *Machine) refuse() {
	if !m.cloned {
		m.cluster.Net.Refuse(m.ID)
	}
}

// LosePower ends the process without a word to anyone, tears what is not synced, and loses the marks.
func (m *Machine) LosePower() {
	m.reboot()
	m.Disk.LosePower(m.cluster.Uint64())
}

// LoseUnsynced is LosePower at its harshest.
func (m *Machine) LoseUnsynced() {
	m.reboot()
	m.Disk.LoseUnsynced()
}

func (m *Machine) reboot() {
	m.cluster.Logf("%v loses power", m)
	if m.instance != nil {
		m.stop()
	}
	m.marks, m.poweredOff = marks{}, true
}

func (m *Machine) stop() {
	m.Disk.Unmount()
	m.instance.end()
	m.instance = nil
}

// Points in the use of a disk, at which a Trap can be set as at any other event.
const (
	// DiskOp comes before any write, sync or change of name, and after any sync. Locks may be held.
	DiskOp observe.Event = "disk-op"
	// LogSync comes before a sync of a log segment, and LogSynced after it. No lock is held.
	LogSync   observe.Event = "log-sync"
	LogSynced observe.Event = "log-synced"
)

// StallPoints are the events at which a task holds no lock that another needs.
var StallPoints = []observe.Event{
	observe.ApplyStarting, observe.SplitStarting, observe.SplitStaged, observe.SplitCommitted, observe.SplitPublished,
	observe.StateSaved, observe.SnapshotIngested, observe.RowFetched, observe.Scouted, observe.SaveSealed,
	observe.CompactionWritten, observe.CompactionSynced, observe.CompactionCommitted, LogSync, LogSynced,
}

// CanStall reports whether a task that has reached one of StallPoints may wait. One that opens or bootstraps a node may not.
func (c *Cluster) CanStall() bool { return c.Working() != nil && c.Working().Name != mainPool }

// Trap waits for an event on one machine, through restarts.
type Trap struct {
	Event observe.Event
	Range keyspace.RangeID // zero for any
	Skip  int              // that many are let by first
	// Spring is called where the event is raised. An error from it fails a LogSync.
	Spring func() error
}

// Set sets a trap.
func (m *Machine) Set(t *Trap) (remove func()) {
	m.traps = append(m.traps, t)
	return func() { m.remove(t) }
}

// remove leaves the old slice as it was, since a task may be waiting in the middle of it.
func (m *Machine) remove(t *Trap) {
	m.traps = slices.DeleteFunc(slices.Clone(m.traps), func(o *Trap) bool { return o == t })
}

func (m *Machine) reach(e observe.Event, id keyspace.RangeID) error {
	for _, t := range m.traps {
		if t.Event != e || t.Range != 0 && t.Range != id {
			continue
		}
		t.Skip--
		if t.Skip >= 0 {
			continue
		}
		m.remove(t)
		m.cluster.Logf("%v springs a trap at %s", m, e)
		return t.Spring()
	}
	return nil
}

// marks is a machine's memory of its stores.
type marks map[uint64]*marked

type marked struct {
	progress datadir.Progress
	ahead    time.Duration // the machine's clock, of the world's, while there is no process
}

// mark is one process's handle on one of them.
type mark struct {
	value   *marked
	process *world.Process
	origin  time.Duration
}

func (m mark) Get() datadir.Progress { return m.value.progress }
func (m mark) Now() time.Duration    { return m.origin + m.process.Now() }
func (mark) Close() error            { return nil }

func (m mark) Set(p datadir.Progress) {
	if m.process.Alive() {
		m.value.progress = p
	}
}

// Open implements datadir.Marks. Each new mark has a clock that is ahead of all before it, which is the worst to mistake for theirs.
func (l *instance) Open(disk uint64) (datadir.Mark, error) {
	c := l.cluster
	if l.machine.marks[disk] == nil {
		l.machine.marks[disk] = &marked{ahead: time.Hour + 1000*c.Now()}
	}
	value := l.machine.marks[disk]
	m := mark{value, l.process, c.Now() + value.ahead - l.process.Now()}
	l.onExit = append(l.onExit, func() { value.ahead = m.Now() - c.Now() })
	return m, nil
}
