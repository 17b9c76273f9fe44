package rebalancer

import (
	"maps"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// absenceCheckTime is for how long the directory's leader must itself fail to reach a
// node that is reported missing. A report older than that is forgotten.
const absenceCheckTime = 3 * time.Second

// registrar keeps the directory's nodes and copysets true. Every node reports
// the neighbours that it has missed for too long; the directory's leader, which
// is on the right side of any partition, checks and marks them gone. Their
// places in the copysets then go to others, and every leader moves its ranges to match.
type registrar struct {
	*Rebalancer
	suspects map[keyspace.NodeID]suspicion
	writing  bool
}

type suspicion struct{ since, renewed time.Duration }

func (r *registrar) round() {
	r.reportMissing()
	if r.ledRanges[keyspace.DirectoryRange] == nil {
		clear(r.suspects)
		return
	}
	for _, id := range slices.Sorted(maps.Keys(r.suspects)) {
		r.checkAbsence(id)
	}
	r.cfg.Directory.DeleteEnded()
	if !r.writing && !r.view.Published() && r.view.Fleet == r.cfg.Directory.Fleet() {
		r.writing = true
		r.cfg.Directory.PublishCopysets(r.view.Sets, func(error) { r.post(func() { r.writing = false }) })
	}
}

func (r *registrar) reportMissing() {
	var absent []keyspace.NodeID
	for id, n := range r.cfg.Liveness.All() {
		if !n.Live && r.cfg.ReplaceAfter > 0 && r.now()-n.Since > r.cfg.ReplaceAfter {
			absent = append(absent, id)
		}
	}
	slices.Sort(absent)
	for _, id := range absent {
		directoryRange := r.cfg.Directory.Range(keyspace.DirectoryRange)
		if n, known := r.view.Fleet.Node(id); !known || n.Gone || n.State == directory.Removed || directoryRange == nil {
			continue
		}
		for _, m := range directoryRange.Members {
			r.send(m.Node, message{kind: missing, node: id})
		}
	}
}

func (r *registrar) suspect(id keyspace.NodeID) {
	if _, known := r.view.Fleet.Node(id); !known || id == r.cfg.Node {
		return
	}
	s, suspected := r.suspects[id]
	if !suspected {
		s.since = r.now()
	}
	s.renewed = r.now()
	r.suspects[id] = s
}

func (r *registrar) checkAbsence(id keyspace.NodeID) {
	r.cfg.Liveness.Watch(id)
	s, n, now := r.suspects[id], r.cfg.Liveness.Get(id), r.now()
	switch {
	case now-s.renewed > absenceCheckTime:
		delete(r.suspects, id)
	case !n.Live && !r.isRegionLost(id) && now-max(s.since, n.Since) > absenceCheckTime:
		delete(r.suspects, id)
		r.cfg.Logger.Warn("a node has been away too long; its replicas will be rebuilt elsewhere", "absent", id)
		// If this fails, the neighbours' reports go on.
		r.cfg.Directory.UpdateNode(id, func(n *directory.Node) { n.Gone = true }, func(error) {})
	}
}

// isRegionLost reports whether an absent node's whole region is away, among several regions. Its replicas are then not
// rebuilt: that would copy a large part of all data between regions, just when the others carry its leaderships too.
//
// A region that returns has ReplaceAfter for the rest of its nodes to come back, from when the first one does.
func (r *registrar) isRegionLost(absent keyspace.NodeID) bool {
	entry, _ := r.view.Fleet.Node(absent)
	regions := r.view.Regions()
	if self, _ := r.view.Fleet.Node(r.cfg.Node); len(regions) < 2 || entry.Region == "" || self.Region == entry.Region {
		return false
	}
	for _, other := range regions[entry.Region] {
		r.cfg.Liveness.Watch(other.ID)
		if n := r.cfg.Liveness.Get(other.ID); n.Live && n.Boot != 0 && r.now()-n.Since > r.cfg.ReplaceAfter {
			return false
		}
	}
	return true
}
