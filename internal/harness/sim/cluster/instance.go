package cluster

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/network"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/datadir"
)

const (
	dataDir        = "/data"
	logDir         = dataDir + "/log/"
	mainPool       = "main"
	flushPool      = "flush"
	rebalancerPool = "rebalancer"
	joinRetry      = 500 * time.Millisecond

	storeMemoryBytes = 16 << 20
)

// RunsDir is where a machine has the files of its ranges' trees.
const RunsDir = dataDir + "/state/runs/"

// ErrSync is for traps that fail a sync. A node may stop because of it.
var ErrSync = errors.New("injected sync failure")

// instance is one run of a machine's process. It does what package node does for a real one.
//
// A killed process runs on to the end of its tasks, so each way out of it
// (the disk, the marks, the network, the observer) is closed when it dies.
type instance struct {
	machine  *Machine
	cluster  *Cluster
	process  *world.Process
	main     sched.Pool // opens and joins
	api      sched.Pool // answers seeds' callers while there is no member
	fs       *disk.FS
	node     *core.Core
	member   *core.Member
	replace  *directory.Welcome // see core.Config
	welcomed bool               // a seed has heard it
	meter    processorMeter
	input    input
	onExit   []func() // called when the process dies
	// fetched holds the ranges that have asked for entries from the disk since they last applied any.
	fetched map[keyspace.RangeID]bool
}

// spawn starts a process, which mounts the machine's disk and then runs main.
func spawn(m *Machine, main func(*instance)) *instance {
	c := m.cluster
	l := &instance{machine: m, cluster: c, process: c.Spawn(c.Config.Drift * world.Pick(c.World, -1, 1, 2*c.Float64()-1))}
	l.process.Latency, l.process.Lag, l.fetched = c.Config.Latency, l.lag, map[keyspace.RangeID]bool{}
	l.chargeCommands()
	l.main, l.api = l.process.Pool(mainPool, 1), l.process.Pool("api", 1)
	l.main.Submit(sched.Func(func() {
		l.fs = m.Disk.Mount(l.useDisk)
		main(l)
	}))
	return l
}

func (l *instance) open() {
	c, m := l.cluster, l.machine
	mux := new(peer.Mux)
	var port *network.Port
	before := m.store
	m.store = 0
	e, err := core.Open(core.Config{
		Config: datadir.Config{
			FS: l.fs, Dir: dataDir, Addr: m.Addr, Marks: l, Runtime: l.process, Observer: l, Logger: l.logger(),
			StartAnew: m.Damaged, Fatal: l.fatal, MemoryBytes: storeMemoryBytes, SegmentBytes: c.Config.SegmentBytes, TunePebble: tame,
			Build: m.Build, RecentLogBytes: c.Config.RecentLogBytes, BufferPool: bufferpool.New(c.Config.PoolBytes),
			Machine:   datadir.Machine{ID: xxh3.HashString(m.box), Name: m.box},
			OpenFiles: c.Config.OpenFiles, FileBytes: c.Config.FileBytes, Anchor: l.fs.Anchor, Moved: !m.cloned && (m.Moved || m.staged()),
		},
		Region: m.region, Zone: m.zone, Host: c.Config.Host, Rebalancer: c.Config.Rebalancer, Mux: mux, CPUTime: l.cpuTime,
		Processors: l.processors, Locate: m.locate, DelaysMend: func() bool { return c.DelaysMend },
		Connect: func(self datadir.Identity, nodes peer.Registry) peer.Network {
			if self.Node != m.ID {
				c.Failf("%v came up as n%d", m, self.Node)
			}
			port = c.Net.Port(m.ID, l.process, mux)
			port.AddrOf, port.Addr, port.Nodes, port.Cluster = nodes.Address, m.Addr, nodes, self.Cluster
			return port
		},
		Reopen: l.reopen, Replace: l.replace,
		OnMember: func(member *core.Member) {
			if l.process.Alive() {
				l.member, m.Joined, m.lineage = member, true, member.Lineage
				m.listen(port)
			}
		},
	})
	l.node = e
	if err != nil {
		refused := l.process.Alive() && m.Damaged && !errors.Is(err, ErrSync) && strings.Contains(err.Error(), datadir.AdviceOnRebuilding)
		l.fatal(err)
		if refused {
			c.Logf("the operator empties %v's folder, as the message says", m)
			m.Disk = disk.New()
		}
		return
	}
	if profile, err := e.Profile(); err == nil && l.process.Alive() {
		m.store, m.lineage = profile.Store.Disk, profile.Lineage
		m.Damaged = m.Damaged && (before == 0 || before == m.store)
	}
	if e.Waiting() == nil {
		l.process.After(joinRetry, l.askToJoin)
	}
}

// tame leaves Pebble nothing to do in the background but delete files, so that
// it works only while a task waits for it.
func tame(o *pebble.Options) {
	o.DisableAutomaticCompactions, o.DisableTableStats = true, true
	o.CompactionConcurrencyRange = func() (int, int) { return 1, 1 }
	o.L0StopWritesThreshold = math.MaxInt32
	o.MemTableSize = 1 << 30 // memtables start small whatever this is, and half of it would start a flush
}

// askToJoin asks any node to admit this one, until it is a member that knows its cluster; and then while it misses a neighbour.
// All machines are each other's seeds, but a staged copy has its own, and tells its address only to those.
func (l *instance) askToJoin() {
	l.process.After(joinRetry, l.askToJoin)
	if l.welcomed && l.member != nil && len(l.member.Silent()) == 0 && l.member.Directory.Fleet().Replicas > 0 {
		return
	}
	l.main.Submit(sched.Func(func() {
		profile, err := l.node.Profile()
		if err != nil {
			l.fatal(err)
			return
		}
		asked, seeds := l.cluster.Any(), l.machine.seeds
		if asked == l.machine { // a real node leaves itself out of its seeds
			asked = l.cluster.Machines[int(asked.ID)%len(l.cluster.Machines)]
		}
		if seeds != nil && l.cluster.Chance(0.9) {
			asked = world.Pick(l.cluster.World, seeds...)
		}
		if seeds != nil && !slices.Contains(seeds, asked) {
			profile = profile.Listening()
		}
		if !l.cluster.Net.Parted(l.machine.ID, asked.ID) {
			l.ask(asked, profile)
		}
	}))
}

func (l *instance) onAdmitted(w directory.Welcome, err error) {
	if errors.Is(err, formats.ErrWrongBuild) && !l.welcomed {
		l.process.After(0, func() { l.exitIfRefused(err) })
	}
	if errors.Is(err, directory.ErrOutrun) && !l.welcomed {
		l.process.After(0, l.machine.Kill) // a real process exits
	}
	if err != nil {
		return
	}
	l.welcomed = l.welcomed || w.Refusal == ""
	l.main.Submit(sched.Func(func() {
		if err := l.node.Join(w); err != nil {
			l.fatal(err)
		}
	}))
}

// reopen starts the process again, as a real one does of itself once the answers in flight have gone out.
func (l *instance) reopen(replace *directory.Welcome) {
	c, m := l.cluster, l.machine
	l.process.After(c.Spread(time.Millisecond, 300*time.Millisecond), func() {
		c.Logf("%v opens its folder again", m)
		if replace != nil {
			m.Superseded++
			m.Damaged = true // so it will look, if the process dies while it sets the data aside
		}
		m.Kill()
		m.Start()
		if m.instance != nil {
			m.instance.replace = replace
		}
	})
}

// ask has a seed answer this node's profile.
func (l *instance) ask(seed *Machine, profile directory.Profile) {
	if handler := seed.instance; handler != nil && handler.node != nil {
		admit := func() { handler.node.Admit(profile, l.onAdmitted) }
		if handler.member != nil {
			handler.process.Post(0, admit)
		} else {
			handler.api.Submit(sched.Func(admit)) // it reads the disk
		}
	}
}

// fatal stops the process, which something restarts after a while, as a service manager would.
func (l *instance) fatal(err error) {
	if !l.process.Alive() || l.exitIfRefused(err) {
		return
	}
	c, m := l.cluster, l.machine
	switch {
	case errors.Is(err, ErrSync), errors.Is(err, datadir.ErrNotMounted) && m.Disk.UnderMount:
	case !m.Damaged:
		c.Failf("%v stopped on a sound disk: %w", m, err)
	case !errors.Is(err, datadir.ErrCorrupt) && !pebble.IsCorruptionError(err) && !strings.Contains(err.Error(), datadir.AdviceOnRebuilding):
		c.Failf("%v stopped for something other than its damage: %w", m, err)
	}
	c.Logf("%v stops: %v", m, err)
	m.Kill()
	c.After(c.Spread(10*time.Millisecond, 2*time.Second), m.Start)
}

func (l *instance) end() {
	l.process.Kill(func() {
		if l.node != nil {
			_ = l.node.Close() // only to free Pebble's memory: the files are no longer the disk's
		}
	})
	for _, f := range l.onExit {
		f()
	}
}

// Event implements observe.Observer.
func (l *instance) Event(e observe.Event, id keyspace.RangeID) {
	if !l.process.Alive() {
		return
	}
	if l.cluster.Tracing() && e != observe.ApplyStarting && e != observe.Scouted && e != observe.RowFetched {
		l.cluster.Logf("%v r%d %s", l.machine, id, e)
	}
	l.machine.Events[e]++
	if id == keyspace.DirectoryRange {
		l.machine.DirectoryEvents[e]++
	}
	if e == observe.CompactionSynced {
		l.notePressure()
	}
	if e == observe.FolderUpgraded && l.node.FolderFormat() == l.cluster.Config.NewBuild.Newest() {
		l.machine.Events[NewFormatTaken]++
	}
	if !l.machine.staged() { // copies that run apart have a history of their own
		l.cluster.audit.event(l.machine, e, id)
	}
	_ = l.machine.reach(e, id) // only a sync can fail
	if slices.Contains(StallPoints, e) {
		l.hiccup()
	}
	l.slowReplay(e, id)
}

// These are counted beside a node's own events.
const (
	JournalOverBudget observe.Event = "journal-over-budget"
	FilesOverLimit    observe.Event = "files-over-limit" // so some must be closed and opened again
	// NewFormatTaken is a folder's upgrade to the NewBuild's format. A new folder may also rise to the founders' format,
	// which does not show that finalizing has begun.
	NewFormatTaken observe.Event = "new-format-taken"
)

func (l *instance) notePressure() {
	const leastOpenFiles = 16 // a store keeps these, whatever its limit
	if l.member != nil && l.member.Host.Stats().CompactionBehind {
		l.machine.Events[JournalOverBudget]++
	}
	if l.cluster.Config.OpenFiles != 0 && l.fs.Count(RunsDir) > 2*leastOpenFiles {
		l.machine.Events[FilesOverLimit]++
	}
}

func (l *instance) slowReplay(e observe.Event, id keyspace.RangeID) {
	switch {
	case e == observe.LogFetched:
		l.fetched[id] = true
	case e == observe.ApplyStarting && l.fetched[id]:
		delete(l.fetched, id)
		if l.machine.SlowReplay > 0 {
			l.cluster.Sleep(l.machine.SlowReplay)
		}
	}
}

// lag is the process's Lag.
func (l *instance) lag(pool string) time.Duration {
	if pool == flushPool {
		return l.machine.LateFlush
	}
	if pool == "fetch" || pool == "apply" {
		return l.machine.Strain
	}
	return 0
}

// hiccup may let other tasks overtake this one, as a preemption would.
func (l *instance) hiccup() {
	if c := l.cluster; c.CanStall() && c.Chance(c.Config.Hiccups) {
		c.Sleep(c.Spread(10*time.Microsecond, 30*time.Millisecond))
	}
}

// Took implements observe.Observer.
func (l *instance) Took(stage observe.Stage, _ time.Duration) {
	if stage == observe.Flush {
		l.hiccup()
	}
}

// useDisk is the process's disk.Hook.
func (l *instance) useDisk(op disk.Op, path string) error {
	inLog := strings.HasPrefix(path, logDir)
	if !inLog && !strings.HasPrefix(path, RunsDir) && (op == disk.Read || op == disk.Remove) {
		return nil // Pebble does these at times of its own choosing
	}
	c, m := l.cluster, l.machine
	if !l.process.Alive() || c.bootstrapping {
		return nil
	}
	if c.Working() == nil {
		c.Failf("%v waited for its disk (%s %s) in a timer or a network reader", m, op, path)
		return nil
	}
	if op == disk.Read {
		return nil
	}
	_ = m.reach(DiskOp, 0) // only a sync can fail
	if !inLog || !l.process.Alive() || !c.CanStall() {
		return nil
	}
	switch op {
	case disk.Sync:
		c.Sleep(max(m.SlowSync, c.Spread(c.Config.SyncTime/10, c.Config.SyncTime)))
		if l.process.Alive() {
			return m.reach(LogSync, 0)
		}
	case disk.Synced:
		return m.reach(LogSynced, 0)
	}
	return nil
}

func (l *instance) logger() *slog.Logger {
	if !l.cluster.Tracing() {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(l, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

// Write puts the process's log into the trace.
func (l *instance) Write(line []byte) (int, error) {
	if l.process.Alive() {
		l.cluster.Logf("%v %s", l.machine, strings.TrimSpace(string(line)))
	}
	return len(line), nil
}

// SlowEntry implements observe.Observer. Simulated faults make entries slow on purpose, so none is noted.
func (l *instance) SlowEntry(observe.SlowEntry) {}
