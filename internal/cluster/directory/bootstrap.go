package directory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// planFile holds the plan for which the node is prepared. Its name is part of the disk format.
const planFile = "charter"

var (
	// ErrInitialized means that init found nothing left to do.
	ErrInitialized = errors.New("these nodes already form a cluster")
	// ErrOtherCluster means that a node belongs to another cluster, or is prepared for another's bootstrap.
	ErrOtherCluster = errors.New("the node belongs to another cluster")
)

// Profile is what a node says of itself, to init or to a node that it asks to join.
type Profile struct {
	Addr, Zone string
	Region     string
	Store      keyspace.StoreID
	Cluster    uint64          // zero until it has joined one
	Node       keyspace.NodeID // likewise
	Prepared   *BootstrapPlan  // the plan for which it is prepared, if any
	IDWindow   time.Duration   // that it would bootstrap a cluster with

	// The rest, but for the Build, is a member's, and shows what history it has had.
	Addresses []command.Record // of the nodes that have moved, itself included
	Past
}

// Listening returns the profile with which a member asks a node that is not its seed. That gives no address, and so teaches nothing.
func (p Profile) Listening() Profile { return Profile{Cluster: p.Cluster, Node: p.Node} }

// as returns the first entry in the directory of the node that p describes.
func (p Profile) as(id keyspace.NodeID) Node {
	return Node{ID: id, Addr: p.Addr, Region: p.Region, Zone: p.Zone, Store: p.Store, Build: p.Build}
}

// BootstrapPlan names a new cluster's first nodes. It is carried out in two phases. First every node named is prepared:
// it durably accepts this plan, and will accept no other. Only then is any told to bootstrap. So of two inits that race
// for a node, at most one makes a cluster, and an init that is cut off can be finished by running it again.
type BootstrapPlan struct {
	Cluster  uint64
	Settings Settings
	Nodes    []Node // in order of address, and so of id
}

// Bootstrapper is init's way to a started node. A node's core is one; so is a connection to one.
// The calls wait for the node's disk, and are safe to repeat.
type Bootstrapper interface {
	Profile() (Profile, error)
	// Prepare binds the node to a plan, or fails if it is bound to another.
	Prepare(BootstrapPlan) error
	// Bootstrap makes the node a member of the cluster for which it is prepared.
	Bootstrap(cluster uint64) error
}

// Init bootstraps a cluster on nodes, or finishes a bootstrap that was interrupted.
// random becomes the id of a new cluster.
func Init(nodes []Bootstrapper, settings Settings, random uint64) (BootstrapPlan, error) {
	plan, err := initOnce(nodes, settings, random)
	if errors.Is(err, errPrepareRefused) {
		// Another init got there first. If it names the same nodes, help it finish.
		if again, failure := initOnce(nodes, settings, random); again.Cluster != 0 {
			return again, failure
		}
	}
	return plan, err
}

var errPrepareRefused = errors.New("cannot prepare")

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
	plan, begun, err := Draft(profiles, settings, random)
	if err != nil {
		return plan, err
	}
	// All inits prepare nodes in the same order, so of two that race, one gets every node that they share.
	for _, n := range plan.Nodes {
		if begun {
			break
		}
		if err := byAddr[n.Addr].Prepare(plan); err != nil {
			return plan, fmt.Errorf("%w %s: %w", errPrepareRefused, n.Addr, err)
		}
	}
	for _, p := range profiles {
		if begun && p.Cluster == 0 && p.Prepared == nil {
			continue // its folder was emptied since; it has to join
		}
		if err := byAddr[p.Addr].Bootstrap(plan.Cluster); err != nil {
			return plan, fmt.Errorf("initializing %s: %w; run init again to finish", p.Addr, err)
		}
	}
	return plan, nil
}

// Draft decides what init does with these nodes: bootstrap a new cluster, or go on with a plan for which some are
// prepared. begun says that the prepare phase is over.
func Draft(profiles []Profile, settings Settings, random uint64) (plan BootstrapPlan, begun bool, err error) {
	if len(profiles) == 0 {
		return plan, false, errors.New("name at least one node")
	}
	profiles = slices.SortedFunc(slices.Values(profiles), func(a, b Profile) int { return cmp.Compare(a.Addr, b.Addr) })
	i := slices.IndexFunc(profiles, func(p Profile) bool { return p.boundCluster() != 0 })
	if i < 0 {
		plan = BootstrapPlan{Cluster: random | 1, Settings: settings}
		for i, p := range profiles {
			plan.Nodes = append(plan.Nodes, p.as(keyspace.NodeID(i+1)))
			plan.Settings.IDWindow = cmp.Or(settings.IDWindow, max(plan.Settings.IDWindow, p.IDWindow))
		}
		for i, n := range plan.Nodes {
			plan.Nodes[i] = n.in(plan.Formats().Active)
		}
		return plan, false, plan.validate()
	}
	first, unfinished := profiles[i], false
	plan.Cluster = first.boundCluster()
	for _, p := range profiles {
		if p.boundCluster() != 0 && p.boundCluster() != plan.Cluster {
			return plan, false, fmt.Errorf("%w: %s is of cluster %x and %s of cluster %x; "+
				"leave one out, or give it a new data folder", ErrOtherCluster, first.Addr, plan.Cluster, p.Addr, p.boundCluster())
		}
		begun = begun || p.Cluster != 0
		if p.Cluster == 0 && p.Prepared != nil {
			plan, unfinished = *p.Prepared, true
		}
	}
	if !begun {
		return plan, false, plan.checkResumable(profiles, first.Addr)
	}
	for _, p := range profiles {
		if p.boundCluster() == 0 && !unfinished {
			return plan, true, fmt.Errorf("%w: %s is of cluster %x already; to add %s to it, start that node with --join %s",
				ErrOtherCluster, first.Addr, plan.Cluster, p.Addr, first.Addr)
		}
	}
	if !unfinished {
		return plan, true, ErrInitialized
	}
	return plan, true, nil
}

// validate says why no cluster can be founded by the plan, if none can.
func (c BootstrapPlan) validate() error {
	founding := c.Formats().Active
	for _, n := range c.Nodes {
		if !n.Build.Speaks(founding) {
			return fmt.Errorf("%w: %s speaks %v, and another node nothing later than format %v; run one release on all",
				formats.ErrWrongBuild, n.Addr, n.Build, founding)
		}
	}
	return c.Settings.Validate()
}

// boundCluster returns the cluster that a node belongs to or is prepared for, or zero.
func (p Profile) boundCluster() uint64 {
	if p.Cluster == 0 && p.Prepared != nil {
		return p.Prepared.Cluster
	}
	return p.Cluster
}

func (c BootstrapPlan) checkResumable(profiles []Profile, prepared string) error {
	if slices.EqualFunc(c.Nodes, profiles, func(n Node, p Profile) bool { return n.Addr == p.Addr && n.Store.Disk == p.Store.Disk }) {
		return nil
	}
	addrs := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		addrs[i] = n.Addr
	}
	return fmt.Errorf("%w: %s is part of an unfinished init of %v; run init with exactly those nodes "+
		"and their data folders as they were, or empty its data folder", ErrOtherCluster, prepared, addrs)
}

// Place finds a node in the plan, which must name its very disk.
func (c BootstrapPlan) Place(p Profile) (keyspace.NodeID, error) {
	for _, n := range c.Nodes {
		if n.Store.Disk == p.Store.Disk && n.Addr == p.Addr {
			return n.ID, nil
		}
	}
	return 0, fmt.Errorf("this init does not name %s with its present data folder", p.Addr)
}

// ranges returns the directory range and the first user range, on nodes of as many regions as there are, and
// within those of as many zones.
func (c BootstrapPlan) ranges() []*keyspace.Descriptor {
	nodes := interleave(interleave(c.Nodes, Node.FailureZone), func(n Node) string { return n.Region })
	var voters []keyspace.Member
	for _, n := range nodes[:min(len(nodes), c.Settings.Replicas)] {
		voters = append(voters, keyspace.Member{Node: n.ID, Store: n.Store})
	}
	return []*keyspace.Descriptor{
		keyspace.Initial(keyspace.DirectoryRange, voters),
		keyspace.Initial(keyspace.FirstRange, voters),
	}
}

// interleave orders nodes so that the first of each domain come first, then the second of each, and so on.
func interleave(nodes []Node, domain func(Node) string) []Node {
	seen, rank := map[string]int{}, map[keyspace.NodeID]int{}
	for _, n := range nodes {
		rank[n.ID] = seen[domain(n)]
		seen[domain(n)]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b Node) int { return rank[a.ID] - rank[b.ID] })
}

// records returns the directory's first content. Every node of the plan publishes the same.
func (c BootstrapPlan) records() []command.Record {
	records := []command.Record{c.Settings.record()}
	if f := c.Formats(); f != (Formats{}) {
		records = append(records, command.Record{Name: formatsName, Epoch: 1, Value: f.encode()})
	}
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

// ReadBootstrapPlan decodes a plan, which shares no memory with the input.
func ReadBootstrapPlan(r *wire.Reader) BootstrapPlan {
	cluster, fleet := r.Fixed(), new(Fleet).with(readRecords(r))
	return BootstrapPlan{Cluster: cluster, Settings: fleet.Settings, Nodes: fleet.Nodes}
}

// Prepare durably binds the node that self describes to a plan. Calls must not overlap.
func Prepare(files Files, self Profile, c BootstrapPlan) error {
	switch cluster := self.boundCluster(); {
	case cluster == c.Cluster:
		return nil
	case cluster != 0:
		return fmt.Errorf("%w: %s is of cluster %x", ErrOtherCluster, self.Addr, cluster)
	}
	if _, err := c.Place(self); err != nil {
		return err
	}
	if err := cmp.Or(c.validate(), c.Formats().Admit(self.Build)); err != nil {
		return err
	}
	return files.WriteFile(planFile, c.Append([]byte{fileFormat}))
}

// PreparedPlan returns the plan for which a node is prepared, or nil.
func PreparedPlan(files Files) (*BootstrapPlan, error) {
	data, err := files.ReadFile(planFile)
	if len(data) == 0 || err != nil {
		return nil, err
	}
	r := wire.Read(data)
	format, plan := r.Byte(), ReadBootstrapPlan(&r)
	if r.Err() != nil || format != fileFormat {
		return nil, unreadable(planFile)
	}
	return &plan, nil
}
