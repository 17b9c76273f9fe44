package recovery

import (
	"cmp"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// This file finds the machines that a remedy takes to be off. No node can tell a machine that is off from one behind a
// network partition, so a Proposal names each of them, and only the operator's word lets it go ahead.

// A Machine is one that must be off, and stay off until the folder that it has is emptied.
type Machine struct {
	Node keyspace.NodeID
	Role Role
	// Name is the machine's address, with its host name and id if the folder has recorded those. It is empty if nothing
	// is known but that Node ran there before.
	Name string
}

// A Role says what a Machine was to its node.
type Role uint8

const (
	// Silent is the machine of a node that does not answer.
	Silent Role = iota
	// Original is the machine with the folder of which the node now runs a copy.
	Original
	// Former is a machine that the node has left. It may still have a folder of the node, and that folder's mark, so
	// that the node would vote there at once.
	Former
)

// machinesOf returns the machines of nodes that do not answer.
func machinesOf(absent []directory.Node) (machines []Machine) {
	for _, n := range absent {
		machines = append(machines, Machine{n.ID, Silent, n.Addr})
	}
	return machines
}

// origins returns the machines from which the folders that answer have come. An excuse does not count on any copy, so
// it needs only the Former ones.
func (c *census) origins(withOriginals bool) (machines []Machine) {
	for _, r := range c.reports {
		m := Machine{Node: r.ID, Name: c.originOf(r)}
		if r.LeftMachine {
			m.Role = Former
		} else if r.Provenance == datadir.Copied && withOriginals {
			m.Role = Original
		} else {
			continue
		}
		machines = append(machines, m)
	}
	return machines
}

// originOf names the machine from which a report's folder has come, or returns "" if that is not known.
func (c *census) originOf(r *Report) string { return cmp.Or(r.CameFrom, c.addrElsewhere(r)) }

// addrElsewhere returns the address that the cluster has for a report's node, or "" if the report comes from there.
func (c *census) addrElsewhere(r *Report) string {
	if listed, _ := c.directory.Fleet().Node(r.ID); listed.Addr != r.Addr {
		return listed.Addr
	}
	return ""
}

// copies returns the reports that come from copies of their nodes' files.
func (c *census) copies() []*Report {
	return slices.DeleteFunc(slices.Clone(c.reports), func(r *Report) bool { return r.Provenance != datadir.Copied })
}

// unseenOriginals returns the nodes that answer from a copy, while the cluster still has them at another address. Their
// originals are given up like any node that does not answer, and so must have been as silent.
func (c *census) unseenOriginals() []keyspace.NodeID {
	return nodesOf(slices.DeleteFunc(c.copies(), func(r *Report) bool { return c.addrElsewhere(r) == "" }))
}

// needsNoMoreOff reports whether the operator has been asked about every machine that p takes to be off.
func (p *Proposal) needsNoMoreOff(confirmed *Proposal) bool {
	return !slices.ContainsFunc(p.MustBeOff, func(m Machine) bool {
		return !slices.ContainsFunc(confirmed.MustBeOff, func(asked Machine) bool {
			return asked.Node == m.Node && asked.Role == m.Role
		})
	})
}

// areCopiesBeside reports whether the nodes of a later lineage were made of copies alone, and run beside their
// originals. running is the nodes of earlier lineages that still run. A copy never displaces a running member, so those
// are frozen only if the later lineage has a node of theirs that does not also run among them, or has none that does.
func areCopiesBeside(later, running []*Report) bool {
	twins := 0
	for _, r := range later {
		isTwin := func(other *Report) bool { return other.ID == r.ID || slices.Contains(other.Heard, Hearing{Node: r.ID}) }
		knowsIt := func(other *Report) bool {
			_, listed := directory.Merge(other.Records).Fleet().Node(r.ID)
			return listed
		}
		if slices.ContainsFunc(running, isTwin) {
			twins++
		} else if slices.ContainsFunc(running, knowsIt) {
			return false
		}
	}
	return twins > 0
}
