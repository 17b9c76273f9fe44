package statedb

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/invariants"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/page"
)

// Change is all that one write did to one key, in every tree. Range.Put notes each pair, and Range.Record makes a Change
// of those, so nothing can change without one. Only the tokens of requests are left out, since they are of no use
// outside their cluster. A View and the Changes that follow it therefore give a range's pairs at any later time.
type Change struct {
	Key        string
	Time       command.LogicalTime
	WallMillis int64
	Clock      time.Duration // the range's, rounded up to a millisecond

	// These are zero unless the change is an event, whose counts are those of the row that it put.
	Kind                                   command.EventKind
	ID                                     string
	OnHandDelta, HeldDelta, ShortfallDelta int64
	// Creates says that the key had no stock record before the event. Only format 11 and later say so.
	Creates bool

	// Format is that of the range, and tells Record how to encode the change. DecodeChange does not set it.
	Format formats.Version

	label string // see below
	puts  string // encoded
}

// A Change is encoded as a label, its fields and then its pairs. The label is the ID of an event, and otherwise the id
// that the change put, if any. It comes first, and times are given as distances, since that is what packs well in a
// page of the layout page.Changes.
//
// Most of a pair repeats what the change says already, and so each begins with a byte that has its tree, the kind of
// its name, and which of these parts are left out.
const (
	nameKindBits = 0x0f // zero for a row, whose value alone follows
	inCarts      = 0x10 // or else in the IDs
	namedByID    = 0x20 // the rest of the name is the change's label, and does not follow

	datingBits   = 0xc0
	deletedPair  = 0x00 // no value follows
	datedNow     = 0x40 // the timestamp is the change's Clock
	datedForever = 0x80
	datedApart   = 0xc0 // the timestamp's distance from the change's Clock follows
)

// These bits lie in the byte of a Change's Kind. Only format 11 and later set them.
const (
	createsBit = 0x80 // stands for Creates
	// folderBit says that the label comes in two parts. Only its last segment comes first, and packs as an id does. Its
	// folder, which is all up to the last slash, follows the kind. There it costs almost nothing, since most changes of a
	// page have the same. A folder is given as the length of the prefix that it shares with the key, and then its rest.
	folderBit = 0x40
)

// touch is the place of a pair that has been put since the last Record.
type touch struct {
	tree Tree
	pair uint32 // in the tree's memtable
}

// Touched reports whether anything has been put since the last Record or SkipRecord.
func (r *Range) Touched() bool { return len(r.touched) > 0 }

// SkipRecord leaves what has been put out of the history. The caller must trim that up to the present.
func (r *Range) SkipRecord() { r.touched = r.touched[:0] }

// Record adds a Change to the history, with what has been put since the last. All of that must belong to its key.
func (r *Range) Record(c *Change) {
	history := &r.trees[History].memtable
	b := changeName(history.tail(), c.Key, c.Time)
	valueAt, prefixBytes := len(b), len(b)-len(history.buffer)-timeBytes

	label := c.ID
	if c.Kind == command.NoEvent {
		label = r.touchedID(prefixBytes)
	}
	b = c.appendFields(b, label)
	pairsAt := len(b)
	for i, t := range r.touched {
		if slices.Contains(r.touched[:i], t) {
			continue
		}
		m := &r.trees[t.tree].memtable
		name, value := m.key(m.pairs[t.pair]), m.value(m.pairs[t.pair])
		if invariants.Enabled {
			c.assertOwns(t.tree, name)
		}
		if t.tree == Rows {
			b = wire.Bytes(append(b, 0), value)
		} else if name[prefixBytes] != tokenName {
			b = c.appendNamed(b, label, t.tree, name[prefixBytes:], value)
		}
	}
	if r.SkipRecord(); len(b) > pairsAt {
		history.extend(b, valueAt)
		r.lastChange = c.Time
	}
	if bytes := len(b) - valueAt; bytes >= largeChangeBytes {
		r.store.largeChangeBytes.Add(int64(bytes))
	}
}

// appendFields encodes all of a change that precedes its pairs.
func (c *Change) appendFields(b []byte, label string) []byte {
	millis := c.Time.Duration().Milliseconds()
	kind := byte(c.Kind)
	if c.Creates {
		kind |= createsBit
	}
	if end := strings.LastIndexByte(label, '/') + 1; end > 0 && c.Format >= formats.V11 {
		shared := page.Shared(wire.ViewBytes(label[:end]), wire.ViewBytes(c.Key))
		b = append(wire.Bytes(b, label[end:]), kind|folderBit)
		b = wire.Bytes(wire.Len(b, shared), label[shared:end])
	} else {
		b = append(wire.Bytes(b, label), kind)
	}
	b = wire.Int(wire.Int(b, c.WallMillis-millis), c.Clock.Milliseconds()-millis) // the three run alike
	if c.Kind != command.NoEvent {
		b = wire.Int(wire.Int(wire.Int(b, c.OnHandDelta), c.HeldDelta), c.ShortfallDelta)
	}
	return b
}

// touchedID returns the first id that has been put since the last Record, given where the kinds of its names lie.
func (r *Range) touchedID(kindAt int) string {
	ids := &r.trees[IDs].memtable
	for _, t := range r.touched {
		if t.tree != IDs {
			continue
		}
		if name := ids.key(ids.pairs[t.pair]); name[kindAt] == idName {
			return wire.View(name[kindAt+1:])
		}
	}
	return ""
}

// LargeChangeBytes is the size of all the large changes that have been recorded since the store was opened.
func (s *Store) LargeChangeBytes() int64 { return s.largeChangeBytes.Load() }

func (c *Change) assertOwns(t Tree, name []byte) {
	if t == Rows && string(name) != c.Key || t != Rows && keyOfName(name) != c.Key {
		panic(fmt.Sprintf("the change of %q at %d has put %q in tree %d", c.Key, c.Time, name, t))
	}
}

// appendNamed encodes a pair of the IDs or the Carts, given its name from the kind on.
func (c *Change) appendNamed(b []byte, label string, t Tree, name, value []byte) []byte {
	head := len(b)
	if b = append(b, name[0]); t == Carts {
		b[head] |= inCarts
	}
	if string(name[1:]) == label {
		b[head] |= namedByID
	} else {
		b = wire.Bytes(b, name[1:])
	}
	timestamp, rest := SplitTimestamp(value)
	switch {
	case len(value) == 0:
		return b
	case timestamp == c.Clock:
		b[head] |= datedNow
	case timestamp == Forever:
		b[head] |= datedForever
	default:
		b[head] |= datedApart
		b = wire.Int(b, (timestamp - c.Clock).Milliseconds())
	}
	return wire.Bytes(b, rest)
}

// DecodeChange reads an item of an ArchiveSweep. The change's strings lie in the item's.
func DecodeChange(item command.Item) (Change, error) {
	r := wire.ReadString(item.Value)
	c := Change{Key: item.Key, Time: command.LogicalTime(item.N), label: r.Text()}
	kind := r.Byte()
	c.Kind, c.Creates = command.EventKind(kind&^(createsBit|folderBit)), kind&createsBit != 0
	if kind&folderBit != 0 {
		shared := r.Uint()
		if shared > uint64(len(c.Key)) {
			return c, wire.ErrMalformed
		}
		c.label = c.Key[:shared] + r.Text() + c.label
	}
	millis := c.Time.Duration().Milliseconds()
	c.WallMillis, c.Clock = millis+r.Int(), time.Duration(millis+r.Int())*time.Millisecond
	if c.Kind != command.NoEvent {
		c.ID, c.OnHandDelta, c.HeldDelta, c.ShortfallDelta = c.label, r.Int(), r.Int(), r.Int()
	}
	c.puts = wire.View(r.Rest())
	return c, r.Err()
}

// Puts passes visit the pairs that the change put, as Range.Put took them. It must not keep them.
func (c *Change) Puts(visit func(t Tree, name, value []byte)) error {
	var name, value []byte
	return c.eachPair(func(p encodedPair) {
		if p.head == 0 {
			visit(Rows, wire.ViewBytes(c.Key), p.value)
			return
		}
		tree := IDs
		if p.head&inCarts != 0 {
			tree = Carts
		}
		name, value = append(beginName(name[:0], c.Key, p.head&nameKindBits), p.name...), value[:0]
		if p.head&datingBits != deletedPair {
			value = append(AppendTimestamp(value, p.timestamp), p.value...)
		}
		visit(tree, name, value)
	})
}

// Row returns the row that the change put. It is empty if the change deleted the row, or left it alone.
func (c *Change) Row() (row []byte, err error) {
	err = c.eachPair(func(p encodedPair) {
		if p.head == 0 {
			row = p.value
		}
	})
	return row, err
}

// encodedPair is what a Change has of a pair: its name after the kind, and its value after the timestamp.
type encodedPair struct {
	head      byte
	name      string
	timestamp time.Duration
	value     []byte
}

func (c *Change) eachPair(visit func(encodedPair)) error {
	r := wire.ReadString(c.puts)
	for r.More() && !c.isNotice() {
		p := encodedPair{head: r.Byte(), name: c.label, timestamp: c.Clock}
		if p.head != 0 && p.head&namedByID == 0 {
			p.name = r.Text()
		}
		switch p.head & datingBits {
		case datedForever:
			p.timestamp = Forever
		case datedApart:
			p.timestamp += time.Duration(r.Int()) * time.Millisecond
		}
		if p.head == 0 || p.head&datingBits != deletedPair {
			p.value = r.Bytes()
		}
		if r.Err() == nil {
			visit(p)
		}
	}
	return r.Err()
}
