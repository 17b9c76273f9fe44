package statedb

import (
	"cmp"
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
// of those, so nothing can change without one. Only the nonces of requests are left out, since they are of no use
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
	// In format 11's form, puts has so many pairs before its last, whose first byte is lastHead. Otherwise it is negative.
	pairsBeforeLast int64
	lastHead        byte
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

// Format 11 has a form of its own, in which whatever varies from change to change comes last. A page then need say
// nothing of the bytes before that, since its last change of the same shape had them too.
//
//	label    only its last segment, which packs as an id does
//	kind     with the bits below
//	pairs    the first byte of the last pair, and the number of the others
//	folder   the label up to its last slash: the length of the prefix that it shares with the key, and then its rest
//	times    the two distances without their lowest fineBits, which may differ from entry to entry; then one byte of those
//	deltas   see deltaForms
//	pairs    the last is one that has a value, if any has. It lacks its first byte, and its value's length.
const (
	kindBits = 0x0f
	// deltaForms say which of an event's deltas have the one number that follows. The others are zero. With neither bit,
	// all three follow.
	deltaForms, deltaIsOnHand, deltaIsHeld = 0x30, 0x10, 0x20
	format11Bit                            = page.NewForms
	createsBit                             = 0x80 // stands for Creates

	fineBits, fineMask = 4, 1<<4 - 1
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
	recorded := r.recordedTouches(c, prefixBytes)
	if r.SkipRecord(); len(recorded) == 0 {
		return
	}
	var lastHeadAt int
	if c.Format >= formats.V11 {
		b, lastHeadAt = c.appendFormat11Fields(b, label, len(recorded))
	} else {
		b = c.appendFields(b, label)
	}
	for i, t := range recorded {
		headAt, isSized := lastHeadAt, i < len(recorded)-1 || c.Format < formats.V11
		if isSized {
			headAt, b = len(b), append(b, 0)
		}
		name, value := r.pairOf(t)
		if t.tree != Rows {
			b, value = c.appendNamed(b, headAt, label, t.tree, name[prefixBytes:], value)
		}
		if isDeletedName := t.tree != Rows && b[headAt]&datingBits == deletedPair; isSized && !isDeletedName {
			b = wire.Len(b, len(value))
		}
		b = append(b, value...)
	}
	history.extend(b, valueAt)
	r.lastChange = c.Time
	bytes := len(b) - valueAt
	if invariants.Enabled && bytes > MaxChangeBytes && c.Format >= formats.V12 {
		panic(fmt.Sprintf("the change of %q at %d has %d bytes", c.Key, c.Time, bytes))
	}
}

func (r *Range) pairOf(t touch) (name, value []byte) {
	m := &r.trees[t.tree].memtable
	return m.key(m.pairs[t.pair]), m.value(m.pairs[t.pair])
}

// recordedTouches returns the pairs of a change, each once and in the order of their encoding, given where the kinds of
// their names lie. It uses up the touches.
func (r *Range) recordedTouches(c *Change, kindAt int) []touch {
	recorded, lastWithValue := r.touched[:0], -1
	for _, t := range r.touched {
		name, value := r.pairOf(t)
		if invariants.Enabled {
			c.assertOwns(t.tree, name)
		}
		if isNonce := t.tree != Rows && name[kindAt] == nonceName; isNonce || slices.Contains(recorded, t) {
			continue
		}
		if len(value) > 0 {
			lastWithValue = len(recorded)
		}
		recorded = append(recorded, t)
	}
	if last := len(recorded) - 1; c.Format >= formats.V11 && lastWithValue >= 0 {
		recorded[last], recorded[lastWithValue] = recorded[lastWithValue], recorded[last]
	}
	return recorded
}

// distances returns those of a change's wall time and clock from its logical time. The three run alike.
func (c *Change) distances() (wallMillis, clockMillis int64) {
	millis := c.Time.Duration().Milliseconds()
	return c.WallMillis - millis, c.Clock.Milliseconds() - millis
}

// appendFields encodes all of a change that precedes its pairs, in the form of the formats before 11.
func (c *Change) appendFields(b []byte, label string) []byte {
	wall, clock := c.distances()
	b = wire.Int(wire.Int(append(wire.Bytes(b, label), byte(c.Kind)), wall), clock)
	if c.Kind != command.NoEvent {
		b = wire.Int(wire.Int(wire.Int(b, c.OnHandDelta), c.HeldDelta), c.ShortfallDelta)
	}
	return b
}

// appendFormat11Fields is appendFields for a change of so many pairs. It leaves a place for the last one's first byte.
func (c *Change) appendFormat11Fields(b []byte, label string, pairs int) (_ []byte, lastHeadAt int) {
	end := strings.LastIndexByte(label, '/') + 1
	kind := byte(c.Kind) | format11Bit | c.deltaForm()
	if c.Creates {
		kind |= createsBit
	}
	b = append(wire.Bytes(b, label[end:]), kind, 0)
	lastHeadAt = len(b) - 1
	shared := page.Shared(wire.ViewBytes(label[:end]), wire.ViewBytes(c.Key))
	b = wire.Bytes(wire.Len(wire.Len(b, pairs-1), shared), label[shared:end])
	wall, clock := c.distances()
	b = append(wire.Int(wire.Int(b, wall>>fineBits), clock>>fineBits), byte(wall&fineMask<<fineBits|clock&fineMask))
	switch {
	case kind&deltaForms != 0:
		b = wire.Int(b, cmp.Or(c.OnHandDelta, c.HeldDelta))
	case c.Kind != command.NoEvent:
		b = wire.Int(wire.Int(wire.Int(b, c.OnHandDelta), c.HeldDelta), c.ShortfallDelta)
	}
	return b, lastHeadAt
}

// deltaForm returns the bits of deltaForms that suit a change.
func (c *Change) deltaForm() byte {
	switch {
	case c.Kind == command.NoEvent || c.ShortfallDelta != 0:
	case c.HeldDelta == 0:
		return deltaIsOnHand
	case c.OnHandDelta == 0:
		return deltaIsHeld
	case c.OnHandDelta == c.HeldDelta:
		return deltaIsOnHand | deltaIsHeld
	}
	return 0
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

func (c *Change) assertOwns(t Tree, name []byte) {
	if t == Rows && string(name) != c.Key || t != Rows && keyOfName(name) != c.Key {
		panic(fmt.Sprintf("the change of %q at %d has put %q in tree %d", c.Key, c.Time, name, t))
	}
}

// appendNamed encodes the name and the timestamp of a pair of the IDs or the Carts, given its name from the kind on.
// It sets the pair's first byte, which has its place already, and returns the rest of the value.
func (c *Change) appendNamed(b []byte, head int, label string, t Tree, name, value []byte) (_, rest []byte) {
	if b[head] = name[0]; t == Carts {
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
	case timestamp == c.Clock:
		b[head] |= datedNow
	case timestamp == Forever:
		b[head] |= datedForever
	default:
		b[head] |= datedApart
		b = wire.Int(b, (timestamp - c.Clock).Milliseconds())
	}
	return b, rest
}

// DecodeChange reads an item of an ArchiveSweep. The change's strings lie in the item's.
func DecodeChange(item command.Item) (Change, error) {
	r := wire.ReadString(item.Value)
	c := Change{Key: item.Key, Time: command.LogicalTime(item.N), label: r.Text(), pairsBeforeLast: -1}
	kind := r.Byte()
	c.Kind, c.Creates = command.EventKind(kind&kindBits), kind&createsBit != 0
	var wall, clock int64
	if kind&format11Bit != 0 {
		c.readFormat11Names(&r)
		wall, clock = r.Int()<<fineBits, r.Int()<<fineBits
		fine := int64(r.Byte())
		wall, clock = wall|fine>>fineBits, clock|fine&fineMask
	} else {
		wall, clock = r.Int(), r.Int()
	}
	millis := c.Time.Duration().Milliseconds()
	c.WallMillis, c.Clock = millis+wall, time.Duration(millis+clock)*time.Millisecond
	if c.Kind != command.NoEvent {
		c.ID = c.label
		c.readDeltas(&r, kind&deltaForms)
	}
	c.puts = wire.View(r.Rest())
	return c, r.Err()
}

// readFormat11Names reads what lies between the kind and the times.
func (c *Change) readFormat11Names(r *wire.Reader) {
	c.lastHead, c.pairsBeforeLast = r.Byte(), int64(r.Len())
	if shared := r.Uint(); shared <= uint64(len(c.Key)) {
		c.label = c.Key[:shared] + r.Text() + c.label
	} else {
		r.Fail()
	}
}

func (c *Change) readDeltas(r *wire.Reader, form byte) {
	switch delta := r.Int(); form {
	case deltaIsOnHand:
		c.OnHandDelta = delta
	case deltaIsHeld:
		c.HeldDelta = delta
	case deltaIsOnHand | deltaIsHeld:
		c.OnHandDelta, c.HeldDelta = delta, delta
	default:
		c.OnHandDelta, c.HeldDelta, c.ShortfallDelta = delta, r.Int(), r.Int()
	}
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
	if c.pairsBeforeLast < 0 {
		for r.More() && !c.isNotice() {
			c.readPair(&r, r.Byte(), true, visit)
		}
		return r.Err()
	}
	for range c.pairsBeforeLast {
		c.readPair(&r, r.Byte(), true, visit)
	}
	c.readPair(&r, c.lastHead, false, visit)
	return r.Err()
}

// readPair reads what follows a pair's first byte. A value that is not sized is all the rest.
func (c *Change) readPair(r *wire.Reader, head byte, isSized bool, visit func(encodedPair)) {
	p := encodedPair{head: head, name: c.label, timestamp: c.Clock}
	if head != 0 && head&namedByID == 0 {
		p.name = r.Text()
	}
	switch head & datingBits {
	case datedForever:
		p.timestamp = Forever
	case datedApart:
		p.timestamp += time.Duration(r.Int()) * time.Millisecond
	}
	if !isSized {
		p.value = r.Rest()
	} else if head == 0 || head&datingBits != deletedPair {
		p.value = r.Bytes()
	}
	if r.Err() == nil {
		visit(p)
	}
}
