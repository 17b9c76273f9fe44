package cluster

import (
	"fmt"
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// FirstBox names the hardware on which every node begins.
const FirstBox = "a"

// box is hardware that a node has left. It stays on, so it keeps its marks as well as its folder.
type box struct {
	disk  *disk.Disk
	marks marks
}

// Duplicate is a way to make a second data folder from a first.
type Duplicate string

const (
	// FileCopy copies the folder's files, as cp -a or tar does. The result has lost its anchor.
	FileCopy Duplicate = "copy"
	// VolumeClone copies the whole volume, block for block. Nothing on the disk tells the result from its original.
	VolumeClone Duplicate = "clone"
)

// Duplicate returns a second disk with the folder that a first has at this instant.
func (c *Cluster) Duplicate(d *disk.Disk, as Duplicate) *disk.Disk {
	if as == FileCopy {
		return d.CopyFiles(c.Uint32())
	}
	return d.Copy()
}

// Left names the boxes that the node has been on, other than the one that it is on, in order.
func (m *Machine) Left() []string { return slices.Sorted(maps.Keys(m.left)) }

// MoveTo kills the process and copies its folder to another box, over any that is there.
// That box has marks of its own: none, unless the node has been there before.
func (m *Machine) MoveTo(name string, as Duplicate) {
	m.leaveFor(name, func() *disk.Disk { return m.cluster.Duplicate(m.Disk, as) })
	m.cluster.Logf("%v moves to a %s of its folder on box %s", m, as, name)
}

// FallBackTo kills the process and returns to a box that the node has left, with the folder that it left there.
func (m *Machine) FallBackTo(name string) {
	m.leaveFor(name, func() *disk.Disk { return m.left[name].disk })
	m.cluster.Logf("%v falls back to box %s", m, name)
}

func (m *Machine) leaveFor(name string, folder func() *disk.Disk) {
	m.Kill()
	m.left[m.box] = box{m.Disk, m.marks}
	free := m.Disk.Free // a fault that is under way will put this back
	m.box, m.Disk, m.marks = name, folder(), m.left[name].marks
	m.Disk.Free = free
	delete(m.left, name)
	if m.marks == nil {
		m.marks = marks{}
	}
}

// Clone starts a copy of the node's folder, as it is at this instant, on another box. The node
// goes on running. Peers hear both, and each sends to one of them: see network.Network.Divert.
func (m *Machine) Clone(as Duplicate) *Machine {
	clone := &Machine{
		ID: m.ID, Addr: m.Addr, Disk: m.cluster.Duplicate(m.Disk, as), Events: m.Events, DirectoryEvents: m.DirectoryEvents,
		Build: m.Build, cluster: m.cluster, region: m.region, zone: m.zone, marks: marks{}, cloned: true,
	}
	clone.Start()
	return clone
}

// EndClone stops a clone for good, and gives its box a name by which the node can fall back to it.
func (m *Machine) EndClone(clone *Machine, name string) {
	clone.Kill()
	clone.Scrapped = true
	m.left[name] = box{clone.Disk, clone.marks}
	for _, peer := range m.cluster.Machines {
		m.cluster.Net.Divert(peer.ID, m.ID, false)
	}
}

// Stage starts copies of some machines' folders, as they are at this instant, on other boxes and at other addresses.
// Their seeds are each other, and any that are given. None looks for its original first, as a real process would.
func (c *Cluster) Stage(as Duplicate, originals []*Machine, seeds ...*Machine) (stop func()) {
	var copies []*Machine
	for _, m := range originals {
		c.staged++
		copies = append(copies, &Machine{
			ID: m.ID, Addr: fmt.Sprint("staging", c.staged), Disk: c.Duplicate(m.Disk, as),
			Events: map[observe.Event]int{}, DirectoryEvents: map[observe.Event]int{},
			Build: m.Build, cluster: c, region: m.region, zone: m.zone, marks: marks{}, cloned: true,
		})
	}
	c.Staged = copies
	for _, m := range copies {
		m.seeds = slices.Concat(copies, seeds)
		m.Start()
	}
	return func() {
		for _, m := range copies {
			m.Kill()
			m.Scrapped = true
		}
	}
}

// Misjoin stops the staged copies, and starts one of them again with other seeds.
func (c *Cluster) Misjoin(id keyspace.NodeID, seeds ...*Machine) {
	for _, m := range c.Staged {
		m.Kill()
		if m.ID == id {
			m.seeds = seeds
			m.Start()
		}
	}
}

// stagingBox names the hardware of a copy that has come home. The audit leaves it alone until its folder has been
// replaced.
const stagingBox = "staging"

func (m *Machine) hasStagingsFolder() bool {
	return m.box == stagingBox && m.Superseded == m.supersededAtHome
}

// ComeHome stops a node and its staged copy, and gives the node's address to the copy's box, which keeps its marks.
func (m *Machine) ComeHome() {
	for _, staged := range m.cluster.Staged {
		if staged.ID == m.ID {
			m.EndClone(staged, stagingBox)
			m.FallBackTo(stagingBox)
			m.Moved, m.supersededAtHome = true, m.Superseded
		}
	}
}

// Ask has a member ask one seed, once.
func (m *Machine) Ask(seed *Machine) {
	l := m.instance
	l.main.Submit(sched.Func(func() {
		if profile, err := l.node.Profile(); err == nil {
			l.ask(seed, profile)
		}
	}))
}

func (m *Machine) staged() bool { return m.seeds != nil }

// Readdress kills the processes of some machines, and gives each an address that none has had.
func (c *Cluster) Readdress(machines ...*Machine) {
	for _, m := range machines {
		c.readdressed++
		m.takeAddr(fmt.Sprint("a", c.readdressed))
	}
}

// SwapAddresses kills the processes of two machines, and gives each the other's address.
func (c *Cluster) SwapAddresses(a, b *Machine) {
	addr := a.Addr
	a.takeAddr(b.Addr)
	b.takeAddr(addr)
}

func (m *Machine) takeAddr(addr string) {
	m.Moved = true
	m.Kill()
	m.Addr, m.Readdressed = addr, true
	m.cluster.Logf("%v now has the address %s", m, addr)
}
