// Package upgrade takes a cluster to the version of the formats that its build brings, while it serves.
//
// Until an operator finalizes, a new build stores only what the cluster's version allows, so the build before it may
// still run on any folder. Finalizing has four steps. The operator takes the first, and the cluster takes the rest, whoever crashes.
//
//  1. The directory's Target is raised. From then on no older build can join.
//  2. Each node that hears of the Target raises its folder's label, so that no older build can open the folder again.
//     Only then does its record in the directory say so.
//  3. When every node's record does, the directory's leader makes the Target the Active version.
//  4. Each leader that hears of that switches its ranges, by an entry in each one's log for each version on the way.
//
// The first three steps may skip versions, as when the last upgrade was never finalized. A range skips none, so it goes
// through every migration in order.
//
// So nothing new is written before every folder is closed to the older build. A node that is down, or has gone back to
// the older build, holds up step 3 until it runs the newer one or is removed. The cluster serves meanwhile.
//
// An older build can still come back on an old copy of a folder. No upgraded node accepts its handshake. If it was
// connected already, it stops at the Active version or at a range's switch, whichever it meets first.
package upgrade

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// period is how often a node looks for its next step. Ranges of an older version can appear at any time, by a restore.
const period = 250 * time.Millisecond

// ErrOlderNodes refuses to finalize while some node is not known to run the newer build.
var ErrOlderNodes = errors.New("not every node runs the new build")

// Config is what an Upgrader needs.
type Config struct {
	Runtime   sched.Runtime
	Labeller  sched.Pool // may wait for the disk
	Store     *datadir.Store
	Directory *directory.Directory
	Host      *host.Host
	Observer  observe.Observer
	Logger    *slog.Logger
}

// An Upgrader takes one node's steps. Its methods never block.
type Upgrader struct {
	cfg   Config
	steps *sched.Serial

	active     atomic.Uint32
	publishing atomic.Bool // a change of the directory's Formats is under way
}

// New returns an Upgrader that does nothing until Start.
func New(cfg Config) *Upgrader {
	u := &Upgrader{cfg: cfg}
	u.steps = sched.NewSerial(cfg.Labeller, u.step)
	u.active.Store(uint32(cfg.Directory.Formats().Active))
	return u
}

// Start has u follow the directory, which must have started.
func (u *Upgrader) Start() {
	u.cfg.Directory.OnChange(func(records []command.Record) {
		if slices.ContainsFunc(records, directory.ConcernsFormats) {
			u.steps.Wake()
		}
	})
	sched.Every(u.cfg.Runtime, period, u.steps.Wake)
	u.steps.Wake()
}

// Active returns the version in which the node must write its messages and records. It is cheap.
func (u *Upgrader) Active() formats.Version { return formats.Version(u.active.Load()) }

// Finalize takes the first step toward a version. It is safe to repeat.
func (u *Upgrader) Finalize(to formats.Version, done func(error)) {
	d := u.cfg.Directory
	d.CatchUpOnFormats(func(err error) {
		if err != nil || d.Formats().Target >= to {
			done(err)
			return
		}
		if older := u.nodes(func(n directory.Node) bool { return n.Build.Newest() < to }); len(older) > 0 {
			done(fmt.Errorf("%w: format %v is not spoken by %s", ErrOlderNodes, to, strings.Join(older, ", ")))
			return
		}
		d.RaiseFormats(directory.Formats{Target: to}, done)
	})
}

// nodes names those of the cluster that match.
func (u *Upgrader) nodes(match func(directory.Node) bool) (names []string) {
	for _, n := range u.cfg.Directory.Fleet().Nodes {
		if n.State != directory.Removed && match(n) {
			names = append(names, fmt.Sprint("n", n.ID))
		}
	}
	return names
}

// step does whatever is this node's to do next. What fails is tried again by the next.
func (u *Upgrader) step() {
	cluster, folder, build := u.cfg.Directory.Formats(), u.cfg.Store.Format(), u.cfg.Store.Build()
	switch {
	case cluster.Active > build.Newest():
		u.cfg.Store.Fail(build.Check("the cluster", cluster.Active))
	case cluster.Target > build.Newest():
		// This node holds the upgrade up, and so can go on serving.
	case cluster.Target > folder:
		u.upgradeFolder(cluster.Target)
	case folder > cluster.Target:
		// The label proves that finalizing began, though larch recover may have founded a directory that has not heard.
		u.publish(func(done func(error)) { u.cfg.Directory.RaiseFormats(directory.Formats{Target: folder}, done) })
	case cluster.Finalizing():
		if u.mayActivate(cluster.Target) {
			u.publish(func(done func(error)) { u.activate(cluster.Target, done) })
		}
	default:
		if was := formats.Version(u.active.Swap(uint32(cluster.Active))); was != cluster.Active {
			u.cfg.Logger.Info("the cluster's upgrade is finalized", "format", cluster.Active.Number())
		}
		u.cfg.Host.UpgradeRanges(cluster.Active)
	}
}

// publish starts a change of the directory, unless the last is still under way.
func (u *Upgrader) publish(change func(done func(error))) {
	if !u.publishing.Swap(true) {
		change(func(error) { u.publishing.Store(false) })
	}
}

// upgradeFolder is the second step. The directory's own upkeep then puts the label's version in the node's record.
func (u *Upgrader) upgradeFolder(to formats.Version) {
	if err := u.cfg.Store.RaiseFormat(to); err != nil {
		u.cfg.Logger.Warn("cannot upgrade the data folder; will try again", "error", err)
		return
	}
	u.cfg.Logger.Info("upgraded the data folder; older builds will refuse it", "format", to.Number())
	u.cfg.Observer.Event(observe.FolderUpgraded, 0)
}

// mayActivate reports whether the third step is due, and is this node's. It is left to the directory's leader, since a
// cache that is fed only by gossip can lack a node that has joined.
func (u *Upgrader) mayActivate(target formats.Version) bool {
	isOpenToOlderBuilds := func(n directory.Node) bool { return n.Format < target }
	return u.cfg.Host.Leads(keyspace.DirectoryRange) && len(u.nodes(isOpenToOlderBuilds)) == 0
}

// activate is the third step. It looks again once the cache is sure to have every node that joined before the first.
func (u *Upgrader) activate(target formats.Version, done func(error)) {
	u.cfg.Directory.CatchUpOnFormats(func(err error) {
		if err != nil || !u.mayActivate(target) {
			done(err)
			return
		}
		u.cfg.Directory.RaiseFormats(directory.Formats{Active: target, Target: target}, done)
	})
}
