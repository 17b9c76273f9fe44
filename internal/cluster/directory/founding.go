package directory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

const pledgeFile = "charter"

var (
	// ErrInitialized means that init found nothing left to do.
	ErrInitialized = errors.New("these nodes already form a cluster")
	// ErrOtherCluster means that a node belongs, or is pledged, to another founding.
	ErrOtherCluster = errors.New("the node belongs to another cluster")
)

// Profile is what a node says of itself, to init or to a node that it asks to join.
type Profile struct {
	Addr, Zone string
	Store      keyspace.StoreID
	Cluster    uint64          // zero until it has joined one
	Node       keyspace.NodeID // likewise
	Prepared   *BootstrapPlan  // the founding that it has promised itself to, if any
	IDWindow   time.Duration   // that it would found a cluster with
	// Addresses is what a member knows of the nodes that have moved, itself included. It tells only its seeds.
	Addresses []command.Record
}

// BootstrapPlan is the plan of a founding. It is carried out in two rounds: every
// node named is pledged to it, durably and to no other, and only then is any told to found.
type BootstrapPlan struct {
	Cluster  uint64
	Settings Settings
	Nodes    []Node // in order of address, and so of id
}

// Bootstrapper is init's way to a started node. An engine is one; so is a connection to one.
// The calls wait for the node's disk, and are safe to repeat.
type Bootstrapper interface {
	Profile() (Profile, error)
	// Prepare promises the node to a charter, or fails if it is promised to another.
	Prepare(BootstrapPlan) error
	// Bootstrap makes the node a member of the cluster to which it is pledged.
	Bootstrap(cluster uint64) error
}

// Init founds a cluster on nodes, or finishes a founding that was interrupted.
// random becomes the id of a new cluster.
func Init(nodes []Bootstrapper, settings Settings, random uint64) (BootstrapPlan, error) {
	charter, err := initOnce(nodes, settings, random)
	if errors.Is(err, errPledgeRefused) {
		// Another init got there first. If it names the same nodes, help it finish.
		return initOnce(nodes, settings, random)
	}
	return charter, err
}

var errPledgeRefused = errors.New("cannot pledge")

func initOnce(nodes []Bootstrapper, settings Settings, random uint64) (BootstrapPlan, error) {
	byAddr := map[string]Bootstrapper{}
	var profiles []Profile
	for _, n := range nodes {
		p, err := n.Profile()
		if err != nil {
			return BootstrapPlan{}, err
		}
		if byAddr[p.Addr] == nil {
			byAddr[p.Addr], profiles = n, append(profiles, p)
		}
	}
	charter, begun, err := Draft(profiles, settings, random)
	if err != nil {
		return charter, err
	}
	// All inits pledge in the same order, so of two that race, one gets every node that they share.
	for _, n := range charter.Nodes {
		if begun {
			break
		}
		if err := byAddr[n.Addr].Prepare(charter); err != nil {
			return charter, fmt.Errorf("%w %s: %w", errPledgeRefused, n.Addr, err)
		}
	}
	for _, p := range profiles {
		if begun && p.Cluster == 0 && p.Prepared == nil {
			continue // its folder was emptied since; it has to join
		}
		if err := byAddr[p.Addr].Bootstrap(charter.Cluster); err != nil {
			return charter, fmt.Errorf("founding on %s: %w; run init again to finish", p.Addr, err)
		}
	}
	return charter, nil
}

// Draft decides what init does with these nodes: found a new cluster, or go on
// with a charter that some are pledged to. begun says that the pledging is over.
func Draft(profiles []Profile, settings Settings, random uint64) (charter BootstrapPlan, begun bool, err error) {
	if len(profiles) == 0 {
		return charter, false, errors.New("name at least one node")
	}
	profiles = slices.SortedFunc(slices.Values(profiles), func(a, b Profile) int { return cmp.Compare(a.Addr, b.Addr) })
	i := slices.IndexFunc(profiles, func(p Profile) bool { return p.allegiance() != 0 })
	if i < 0 {
		charter = BootstrapPlan{Cluster: random | 1, Settings: settings}
		for i, p := range profiles {
			charter.Nodes = append(charter.Nodes, Node{ID: keyspace.NodeID(i + 1), Addr: p.Addr, Zone: p.Zone, Store: p.Store})
			charter.Settings.IDWindow = max(charter.Settings.IDWindow, p.IDWindow)
		}
		return charter, false, settings.Validate()
	}
	first, unfounded := profiles[i], false
	charter.Cluster = first.allegiance()
	for _, p := range profiles {
		if p.allegiance() != 0 && p.allegiance() != charter.Cluster {
			return charter, false, fmt.Errorf("%w: %s is of cluster %x and %s of cluster %x; "+
				"leave one out, or empty its data folder", ErrOtherCluster, first.Addr, charter.Cluster, p.Addr, p.allegiance())
		}
		begun = begun || p.Cluster != 0
		if p.Cluster == 0 && p.Prepared != nil {
			charter, unfounded = *p.Prepared, true
		}
	}
	if !begun {
		return charter, false, charter.checkResumable(profiles, first.Addr)
	}
	for _, p := range profiles {
		if p.allegiance() == 0 && !unfounded {
			return charter, true, fmt.Errorf("%w: %s is of cluster %x already; to add %s to it, start that node with --join %s",
				ErrOtherCluster, first.Addr, charter.Cluster, p.Addr, first.Addr)
		}
	}
	if !unfounded {
		return charter, true, ErrInitialized
	}
	return charter, true, nil
}

// allegiance returns the cluster that a node belongs or is pledged to, or zero.
func (p Profile) allegiance() uint64 {
	if p.Cluster == 0 && p.Prepared != nil {
		return p.Prepared.Cluster
	}
	return p.Cluster
}

func (c BootstrapPlan) checkResumable(profiles []Profile, witness string) error {
	if slices.EqualFunc(c.Nodes, profiles, func(n Node, p Profile) bool { return n.Addr == p.Addr && n.Store.Disk == p.Store.Disk }) {
		return nil
	}
	addrs := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		addrs[i] = n.Addr
	}
	return fmt.Errorf("%w: %s is pledged to an unfinished founding on %v; run init with exactly those nodes "+
		"and their data folders as they were, or empty its data folder", ErrOtherCluster, witness, addrs)
}

// Place finds a node in the charter, which must name its very disk.
func (c BootstrapPlan) Place(p Profile) (keyspace.NodeID, error) {
	for _, n := range c.Nodes {
		if n.Store.Disk == p.Store.Disk && n.Addr == p.Addr {
			return n.ID, nil
		}
	}
	return 0, fmt.Errorf("the founding does not name %s with its present data folder", p.Addr)
}

// ranges returns the directory range and the first user range, on nodes of as many zones as there are.
func (c BootstrapPlan) ranges() []*keyspace.Descriptor {
	seen, rank := map[string]int{}, map[keyspace.NodeID]int{}
	for _, n := range c.Nodes {
		rank[n.ID] = seen[n.Zone]
		seen[n.Zone]++
	}
	nodes := slices.SortedStableFunc(slices.Values(c.Nodes), func(a, b Node) int { return rank[a.ID] - rank[b.ID] })
	var voters []keyspace.Member
	for _, n := range nodes[:min(len(nodes), c.Settings.Replicas)] {
		voters = append(voters, keyspace.Member{Node: n.ID, Store: n.Store})
	}
	return []*keyspace.Descriptor{
		keyspace.Initial(keyspace.DirectoryRange, voters),
		keyspace.Initial(keyspace.FirstRange, voters),
	}
}

// records returns the directory's first content. Every founder publishes the same.
func (c BootstrapPlan) records() []command.Record {
	records := []command.Record{c.Settings.record()}
	for _, n := range c.Nodes {
		records = append(records, n.record(1))
	}
	for _, r := range c.ranges() {
		records = append(records, rangeRecord(r))
	}
	return records
}

// Append encodes c.
func (c BootstrapPlan) Append(b []byte) []byte {
	return appendRecords(wire.Fixed(b, c.Cluster), c.records())
}

// ReadBootstrapPlan decodes a charter, which shares no memory with the input.
func ReadBootstrapPlan(r *wire.Reader) BootstrapPlan {
	cluster, fleet := r.Fixed(), new(Fleet).with(readRecords(r))
	return BootstrapPlan{Cluster: cluster, Settings: fleet.Settings, Nodes: fleet.Nodes}
}

// Prepare durably promises the node that self describes to a charter. Calls must not overlap.
func Prepare(files Files, self Profile, c BootstrapPlan) error {
	switch cluster := self.allegiance(); {
	case cluster == c.Cluster:
		return nil
	case cluster != 0:
		return fmt.Errorf("%w: %s is of cluster %x", ErrOtherCluster, self.Addr, cluster)
	}
	if _, err := c.Place(self); err != nil {
		return err
	}
	if err := c.Settings.Validate(); err != nil {
		return err
	}
	return files.WriteFile(pledgeFile, c.Append([]byte{fileFormat}))
}

// PreparedPlan returns the charter that a node has promised itself to, or nil.
func PreparedPlan(files Files) (*BootstrapPlan, error) {
	data, err := files.ReadFile(pledgeFile)
	if data == nil || err != nil {
		return nil, err
	}
	r := wire.Read(data)
	format, charter := r.Byte(), ReadBootstrapPlan(&r)
	if r.Err() != nil || format != fileFormat {
		return nil, unreadable(pledgeFile)
	}
	return &charter, nil
}
