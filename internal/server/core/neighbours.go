package core

import (
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// notableSilence is longer than a neighbour's restart takes.
const notableSilence = 3 * time.Second

// logSilences returns a listener that writes one line when a neighbour stays silent, and one when it is back.
func (m *Member) logSilences(logger *slog.Logger) func(keyspace.NodeID) {
	var logged sync.Map
	return func(id keyspace.NodeID) {
		was := m.Liveness.Get(id)
		if was.Live {
			if _, ok := logged.LoadAndDelete(id); ok {
				logger.Info("back in touch with a node", "peer", id)
			}
			return
		}
		m.rt.After(notableSilence, func() {
			if is := m.Liveness.Get(id); !is.Live && is.Since == was.Since && m.belongs(id) {
				logged.Store(id, true)
				logger.Warn("lost touch with a node", "peer", id, "addr", m.address(id))
			}
		})
	}
}

func (m *Member) report() liveness.Report {
	state := m.Host.Health()
	state.Rehearsed = formats.Rehearsing && m.Upgrader.Active() >= formats.Rehearsal
	return liveness.Report{Store: m.Store, State: state, Directory: m.Directory.Version(), Load: m.rebalancer.Load()}
}

// vitals returns what the node's slowness is judged by, besides its answers.
func (m *Member) vitals(cfg *Config, s *datadir.Store) liveness.Vitals {
	v := liveness.Vitals{Processors: cfg.Processors(), CPUTime: cfg.CPUTime(), Commands: m.Host.Commands()}
	v.DiskReads, v.DiskReadTime = s.State.DiskReads()
	return v
}

// isAbroad reports whether the directory has another region for a node than for this one.
func (m *Member) isAbroad(id keyspace.NodeID) bool {
	fleet := m.Directory.Fleet()
	self, _ := fleet.Node(m.Node)
	other, _ := fleet.Node(id)
	return other.Region != self.Region
}

// Silent returns the neighbours that this node cannot hear, in order. They may be down, or they and this node may have
// lost each other's addresses.
func (m *Member) Silent() (nodes []keyspace.NodeID) {
	for id, n := range m.Liveness.All() {
		if (!n.Live || n.Boot == 0) && m.belongs(id) {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// hasDeadLink reports whether some running node cannot be reached directly, though others may reach it. That includes one
// with which this node disputes a history. Only a leader that both hear can bring its replicas up to date.
func (m *Member) hasDeadLink() bool { return m.Relay.HasDeadLink() || len(m.Directory.Disputes()) > 0 }

// AwaitsAnswerFrom reports whether any of this node's replicas cannot recover without another node.
func (m *Member) AwaitsAnswerFrom(node keyspace.NodeID) bool {
	return slices.ContainsFunc(m.Host.Replicas(), func(s host.Status) bool { return slices.Contains(s.Waiting, node) })
}

// CutOff reports whether this node hears no majority in most of its copysets. To count its neighbours would not do,
// since a region can have most of the nodes and no range's majority. A node that shares no copyset does count them.
func (m *Member) CutOff() bool {
	sets, lacking := 0, 0
	for _, set := range m.Directory.Fleet().Copysets {
		if len(set) > 1 && slices.Contains(set, m.Node) {
			if sets++; m.hearsMinorityOf(slices.Values(set)) {
				lacking++
			}
		}
	}
	if sets == 0 {
		return m.hearsMinorityOf(maps.Keys(m.Liveness.All()))
	}
	return 2*lacking > sets
}

// hearsMinorityOf reports whether more of some neighbours are silent than heard, so that the rest are no majority
// even with this node. Those that the cluster has given up do not count.
func (m *Member) hearsMinorityOf(nodes iter.Seq[keyspace.NodeID]) bool {
	fleet, neighbours := m.Directory.Fleet(), m.Liveness.All()
	heard, awaited := 0, 0
	for id := range nodes {
		entry, _ := fleet.Node(id)
		switch n, isNeighbour := neighbours[id]; {
		case !isNeighbour || !m.belongs(id):
		case n.Live && n.Boot != 0:
			heard++
		case !entry.Gone:
			awaited++
		}
	}
	return awaited > heard
}

// CutOffFromDirectory reports whether the directory may be taking writes of which this node does not hear.
// Its voters need not be among the node's neighbours, so the silence of most others counts too.
func (m *Member) CutOffFromDirectory() bool {
	silent, d := m.Silent(), m.Directory.Range(keyspace.DirectoryRange)
	isHeard := func(voter keyspace.Member) bool { return !slices.Contains(silent, voter.Node) }
	return len(silent) > 0 && (d == nil || !d.HasQuorum(isHeard) || m.hearsMinorityOf(maps.Keys(m.Liveness.All())))
}
