package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/format8"
)

// The names of this package's records. Other packages may keep records under
// names of their own; those reach every node and its disk like the rest.
const (
	settingsName = "settings"
	copysetsName = "copysets"
	blocksName   = "range-ids"
	turnName     = "turn"
	nodePrefix   = "node/"
	rangePrefix  = "range/"
)

// Settings are what a cluster is bootstrapped with.
type Settings struct {
	Replicas int // of each range: 1, 3 or 5
	// IDWindow is the cluster's first. The ticks carry the present one.
	IDWindow time.Duration
}

// Validate says what is wrong with s, in words for an operator.
func (s Settings) Validate() error {
	if s.Replicas != 1 && s.Replicas != 3 && s.Replicas != 5 {
		return fmt.Errorf("a range can have 1, 3 or 5 replicas, not %d", s.Replicas)
	}
	return nil
}

func (s Settings) record() command.Record {
	value := wire.Int(wire.Int(s.appendOptional(nil), s.Replicas), s.IDWindow)
	if format8.IDWindow(s.IDWindow) != s.IDWindow {
		value = append(value, 0) // lest it be taken for that format's default
	}
	return command.Record{Name: settingsName, Epoch: 1, Value: string(value)}
}

func parseSettings(rec command.Record) Settings {
	r := wire.ReadString(rec.Value)
	var s Settings
	s.readOptional(&r)
	s.Replicas, s.IDWindow = int(r.Int()), time.Duration(r.Int())
	if !r.More() {
		s.IDWindow = format8.IDWindow(s.IDWindow)
	}
	return s
}

// appendOptional encodes the optional fields, which package wire explains.
func (s Settings) appendOptional(b []byte) []byte {
	b, start := wire.BeginOptional(b)
	return wire.EndOptional(b, start)
}

func (s *Settings) readOptional(r *wire.Reader) {
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		switch tag {
		default:
			r.Fail()
		}
	}
}

// State is what an operator wants of a node. The numbers are part of the disk and wire formats.
type State uint8

const (
	// Active nodes take their share.
	Active State = iota
	// Draining nodes give up all their replicas, and may be made active again.
	Draining
	// Removed is for ever.
	Removed
)

// String names s.
func (s State) String() string { return [...]string{"active", "draining", "removed"}[s] }

// Node is a node's entry in the directory.
type Node struct {
	ID    keyspace.NodeID
	Addr  string // where peers and clients reach it; in its record, where it joined
	Zone  string // within its Region: see FailureZone
	Store keyspace.StoreID
	Mount string // where the file system of its folder is mounted; empty if that is not known
	State State
	// Gone is set by a neighbour that has missed the node for so long that its
	// replicas are to be rebuilt elsewhere. The node clears it when it returns.
	Gone bool
	// Build is the one that the node last ran.
	Build formats.Build
	// Format is that of its folder's label, so no build from before that version can run on the folder.
	Format formats.Version
	// Region is empty if the node was given none, and in a cluster whose active version is before V11.
	Region string
	// Dispensable says that the node is draining, and is to be emptied even if ranges then survive less. It is an
	// operator's word, and is recorded only from V12 on.
	Dispensable bool
}

// The tags of a Node's optional fields.
const (
	nodeBuildTag byte = iota + 32
	nodeFormatTag

	nodeMountTag       byte = 1
	nodeRegionTag      byte = 2
	nodeDispensableTag byte = 3
)

// InService reports whether n should hold replicas.
func (n Node) InService() bool { return n.ID != 0 && n.State == Active && !n.Gone }

func nodeName(id keyspace.NodeID) string { return nodePrefix + strconv.FormatUint(uint64(id), 10) }

func (n Node) record(epoch int64) command.Record {
	b := wire.Bytes(wire.Bytes(wire.Uint(n.appendOptional(nil), n.ID), n.Addr), n.Zone)
	b = wire.Bool(wire.Uint(n.Store.Append(b), n.State), n.Gone)
	return command.Record{Name: nodeName(n.ID), Epoch: epoch, Value: string(b)}
}

// ParseNode returns the node that rec describes, if it describes one.
func ParseNode(rec command.Record) (Node, bool) {
	if !strings.HasPrefix(rec.Name, nodePrefix) {
		return Node{}, false
	}
	r := wire.ReadString(rec.Value)
	var n Node
	n.readOptional(&r)
	n.ID, n.Addr, n.Zone, n.Store = keyspace.NodeID(r.Uint()), r.Text(), r.Text(), keyspace.ReadStoreID(&r)
	n.State, n.Gone = State(r.Uint()), r.Bool()
	return n, r.Err() == nil && n.State <= Removed && rec.Name == nodeName(n.ID)
}

// appendOptional encodes the optional fields, which package wire explains.
func (n Node) appendOptional(b []byte) []byte {
	b, start := wire.BeginOptional(b)
	b = wire.OptionalBytes(b, nodeMountTag, n.Mount)
	b = wire.OptionalBytes(b, nodeRegionTag, n.Region)
	b = wire.OptionalFlag(b, nodeDispensableTag, n.Dispensable)
	b = wire.OptionalUint(b, nodeBuildTag, n.Build)
	b = wire.OptionalUint(b, nodeFormatTag, n.Format)
	return wire.EndOptional(b, start)
}

func (n *Node) readOptional(r *wire.Reader) {
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		switch tag {
		case nodeMountTag:
			n.Mount = r.Text()
		case nodeRegionTag:
			n.Region = r.Text()
		case nodeDispensableTag:
			n.Dispensable = true
		case nodeBuildTag:
			n.Build = formats.Build(r.Uint())
		case nodeFormatTag:
			n.Format = formats.Version(r.Uint())
		default:
			r.Fail()
		}
	}
}

func rangeName(id keyspace.RangeID) string { return rangePrefix + strconv.FormatUint(uint64(id), 10) }

func rangeRecord(d *keyspace.Descriptor) command.Record {
	return command.Record{Name: rangeName(d.ID), Epoch: int64(d.Epoch), Value: string(d.Append(nil))}
}

// ParseRange returns the descriptor that rec holds, if it holds one.
func ParseRange(rec command.Record) (*keyspace.Descriptor, bool) {
	if !strings.HasPrefix(rec.Name, rangePrefix) {
		return nil, false
	}
	r := wire.ReadString(rec.Value)
	d := keyspace.ReadDescriptor(&r)
	return d, r.Err() == nil
}

// essential reports whether a node may need the record to reach the directory
// after a restart, or to do without it. That is all but the user ranges.
func essential(name string) bool {
	return !strings.HasPrefix(name, rangePrefix) || name == directoryRangeName
}

var directoryRangeName = rangeName(keyspace.DirectoryRange)

// Copyset is nodes that may hold a range together, in ascending order.
type Copyset = []keyspace.NodeID

func copysetsRecord(sets []Copyset, epoch int64) command.Record {
	b := wire.Len(nil, len(sets))
	for _, set := range sets {
		b = wire.Len(b, len(set))
		for _, id := range set {
			b = wire.Uint(b, id)
		}
	}
	return command.Record{Name: copysetsName, Epoch: epoch, Value: string(b)}
}

func parseCopysets(rec command.Record) []Copyset {
	r := wire.ReadString(rec.Value)
	sets := make([]Copyset, r.Len())
	for i := range sets {
		sets[i] = make(Copyset, r.Len())
		for j := range sets[i] {
			sets[i][j] = keyspace.NodeID(r.Uint())
		}
	}
	if r.Err() != nil {
		return nil
	}
	return sets
}

// Fleet is the directory without its ranges, at one moment. It is immutable.
type Fleet struct {
	Settings
	Nodes    []Node // in order of id, removed ones included
	Copysets []Copyset

	Rules        keyrules.Set
	RulesVersion int64  // changes whenever the Rules do; zero until the first is set
	EncodedRules string // as their record has them, even if that cannot be read
	RulesErr     error  // why the record of the rules cannot be read; Rules is then empty

	moved map[keyspace.NodeID]string // see addresses
}

// Node finds a node by its id.
func (f *Fleet) Node(id keyspace.NodeID) (Node, bool) {
	if i, ok := f.search(id); ok {
		return f.Nodes[i], true
	}
	return Node{}, false
}

func (f *Fleet) search(id keyspace.NodeID) (int, bool) {
	return slices.BinarySearchFunc(f.Nodes, id, func(n Node, id keyspace.NodeID) int { return int(n.ID) - int(id) })
}

// with returns f after some records, which need not concern it.
func (f *Fleet) with(records []command.Record) *Fleet {
	if !slices.ContainsFunc(records, concernsFleet) {
		return f
	}
	next := *f
	next.Nodes, next.moved = slices.Clone(f.Nodes), map[keyspace.NodeID]string{}
	maps.Copy(next.moved, f.moved)
	for _, rec := range records {
		next.take(rec)
	}
	for i, n := range next.Nodes {
		next.Nodes[i].Addr = cmp.Or(next.moved[n.ID], n.Addr)
	}
	return &next
}

func concernsFleet(rec command.Record) bool {
	return rec.Name == settingsName || rec.Name == copysetsName || rec.Name == rulesName ||
		strings.HasPrefix(rec.Name, nodePrefix) || strings.HasPrefix(rec.Name, addressPrefix)
}

func (f *Fleet) take(rec command.Record) {
	n, isNode := ParseNode(rec)
	a, isAddress := parseAddress(rec)
	switch i, known := f.search(n.ID); {
	case isNode && known:
		f.Nodes[i] = n
	case isNode:
		f.Nodes = slices.Insert(f.Nodes, i, n)
	case isAddress:
		f.moved[a.node] = a.addr
	case rec.Name == settingsName:
		f.Settings = parseSettings(rec)
	case rec.Name == copysetsName:
		f.Copysets = parseCopysets(rec)
	case rec.Name == rulesName:
		f.takeRules(rec)
	}
}

func appendRecords(b []byte, records []command.Record) []byte {
	return wire.List(b, records, command.Record.Append)
}

func readRecords(r *wire.Reader) []command.Record { return wire.ReadList(r, command.ReadRecord) }
