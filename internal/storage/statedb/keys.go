package statedb

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
)

// Pebble's keys, by first byte:
//
//	e                     how many tombstones have been written
//	f range               the files of a range's trees
//	j range tree number   a run that is in memory: the journal
//	m range               a range's Meta
//	t range               the newest replica that was removed from here
//	v range               how far the log was trimmed, of a range whose state was erased to await a snapshot
const (
	erasuresPrefix  = 'e'
	filesPrefix     = 'f'
	journalPrefix   = 'j'
	metaPrefix      = 'm'
	probePrefix     = 'p' // only ever deleted; see checkSequence
	tombstonePrefix = 't'
	vacatedPrefix   = 'v'
)

func rangeKey(prefix byte, id keyspace.RangeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(id))
}

func rangeOfKey(key []byte) keyspace.RangeID {
	return keyspace.RangeID(binary.BigEndian.Uint64(key[1:]))
}

// journalKeyBytes is about what a pair of the journal costs besides its run.
const journalKeyBytes = 48

// pieceBytes is the most of a run that one pair of the journal has. When Pebble compacts, it holds a pair
// from each of up to a hundred layers of tables, and whole runs would take more memory than a small node has.
const pieceBytes = 64 << 10

func pieces(runBytes int64) uint64 { return uint64(runBytes+pieceBytes-1) / pieceBytes }

func journalKey(id keyspace.RangeID, t Tree, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(rangeKey(journalPrefix, id), byte(t)), number)
}

func treeOfJournalKey(key []byte) Tree { return Tree(key[9]) }

// Tree names one of a range's trees. The numbers are part of the disk format.
type Tree uint8

const (
	// Rows has each plain value and stock record under its key. Most of them seldom change.
	Rows Tree = iota
	// IDs has what belongs to a key for a while, under a name. Each value begins with a time of the
	// range's clock, and counts as deleted once that is before Meta.Forgotten. If that time is Forever,
	// a tick follows, and the value counts as deleted once that is below Meta.Horizon, and not reprieved.
	IDs
	// Carts has what a range's leader must attend to, under a name: the records of unfinished carts, the lines
	// that carts have on the range's keys, and the keys that are short or have single holds. Each value begins with a
	// logical time, and counts as deleted once that is before Meta.Floor.
	Carts
	// History has each recent Change of the other three, under its key and its logical time.
	// A pair counts as deleted once Meta.Trimmed has reached that time.
	History

	trees
)

// timestamped reports whether the tree's keys are names, and its pairs have a time by which they are forgotten.
func (t Tree) timestamped() bool { return t != Rows }

// Forever is the timestamp of a value that stays until it is deleted.
const Forever = (1<<42 - 1) * time.Millisecond

// A name is a key, escaped and terminated so that it sorts as the key does, then one of these, and then the rest.
const (
	idName     = 1 // a caller's id
	nonceName  = 2 // a request's nonce
	expiryName = 3 // the time at which some of the key's holds expire
	cartName   = 4 // nothing: it is the record of the cart that the key names
	saleName   = 5 // the version of one of that cart's part sales
	lineName   = 6 // a cart that has a line on the key
	shortName  = 7 // nothing: it marks a key that has a shortfall, or single holds
)

func beginName(b []byte, key string, kind byte) []byte {
	return append(escape(b, key), 0, kind)
}

func escape(b []byte, key string) []byte {
	if strings.IndexByte(key, 0) < 0 {
		return append(b, key...)
	}
	return append(b, strings.ReplaceAll(key, "\x00", "\x00\xff")...)
}

// Name appends the name of an id that is scoped to a key.
func Name(b []byte, key, id string) []byte { return append(beginName(b, key, idName), id...) }

// NonceName appends the name of a nonce, which no caller's id can have.
func NonceName(b []byte, key string, sender, serial uint64) []byte {
	return wire.Uint(wire.Fixed(beginName(b, key, nonceName), sender), serial)
}

// ExpiryName appends the name of those of a key's holds that expire at a time, which must be whole milliseconds. Such names sort by time.
func ExpiryName(b []byte, key string, at time.Duration) []byte {
	var millis [8]byte
	binary.BigEndian.PutUint64(millis[:], uint64(at.Milliseconds()))
	return append(beginName(b, key, expiryName), millis[2:]...)
}

// SplitName returns the key of any name, and the id of a Name. It may not copy them.
func SplitName(name []byte) (key, id string) {
	end := endOfKey(name)
	if key = wire.View(name[:end]); strings.IndexByte(key, 0) >= 0 {
		key = strings.ReplaceAll(key, "\x00\xff", "\x00")
	}
	return key, wire.View(name[min(end+2, len(name)):])
}

// endOfKey returns the place of the zero that terminates a name's key.
func endOfKey(name []byte) (end int) {
	for ; end+1 < len(name); end++ {
		ahead := bytes.IndexByte(name[end:len(name)-1], 0)
		if ahead < 0 {
			return len(name) - 1
		}
		if end += ahead; name[end+1] != 0xff {
			break
		}
	}
	return end
}

// AppendTimestamp appends the beginning of a timestamped value. The time must be whole milliseconds.
func AppendTimestamp(b []byte, at time.Duration) []byte {
	return wire.Uint(b, uint64(at.Milliseconds()))
}

// SplitTimestamp undoes AppendTimestamp. A deleted value has the time zero.
func SplitTimestamp(value []byte) (at time.Duration, rest []byte) {
	millis, n := binary.Uvarint(value)
	return time.Duration(millis) * time.Millisecond, value[max(n, 0):]
}

// AppendTick appends the beginning of a value of the IDs that is dated by a tick.
func AppendTick(b []byte, tick ticks.Tick) []byte {
	return wire.Uint(AppendTimestamp(b, Forever), tick)
}

// SplitTick takes the tick off what SplitTimestamp has left of such a value.
func SplitTick(rest []byte) (tick ticks.Tick, payload []byte) {
	number, n := binary.Uvarint(rest)
	return ticks.Tick(number), rest[max(n, 0):]
}

// Bounds is a tree's keys from Lower up to Upper. An empty Upper is no bound.
type Bounds struct{ Lower, Upper []byte }

func (b Bounds) contain(key []byte) bool {
	return string(key) >= string(b.Lower) && (len(b.Upper) == 0 || string(key) < string(b.Upper))
}

// Bounds covers what the tree has for the keys in a span.
func (t Tree) Bounds(span keyspace.Span) Bounds {
	if t == Rows {
		return Bounds{[]byte(span.Start), []byte(span.End)}
	}
	return Bounds{escape(nil, span.Start), escape(nil, span.End)}
}

// IDBounds covers the Names of a key's ids that come after one.
func IDBounds(key, after string) Bounds {
	return Bounds{Name(nil, key, after+"\x00"), beginName(nil, key, idName+1)}
}

// ExpiryBounds covers a key's ExpiryNames from a whole millisecond on. The bounds lie in scratch, which it may grow.
func ExpiryBounds(scratch *[]byte, key string, from time.Duration) Bounds {
	lower := ExpiryName((*scratch)[:0], key, from)
	*scratch = beginName(lower, key, expiryName+1)
	return Bounds{slices.Clip(lower), (*scratch)[len(lower):]}
}
