package state

import (
	"encoding/binary"
	"strings"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/wire"
)

// The store's keys, by first byte. None but the meta and the tombstone names a
// range, so a split moves no row:
//
//	b key                  a page of rows, of which this is the last; see rows.go
//	d name                 a record of the directory
//	e                      how many tombstones have been written
//	h key' id              a live hold
//	i shelf key' id        a receipt; a range clears one shelf at a time
//	m range                a range's Meta
//	t range                the newest replica that was removed from here
//	v key                  a plain value or a stock record, unless a page has it as it is
//
// key' is the key escaped and terminated, so that it sorts as the key does whatever follows it.
const (
	pagePrefix      = 'b'
	recordPrefix    = 'd'
	erasuresPrefix  = 'e'
	holdPrefix      = 'h'
	receiptPrefix   = 'i'
	metaPrefix      = 'm'
	probePrefix     = 'p' // only ever deleted; see checkSequence
	tombstonePrefix = 't'
	valuePrefix     = 'v'
)

// Shelves is the number of places for generations of receipts.
const Shelves = 8

// Bounds is the store's keys from Lower up to Upper.
type Bounds struct{ Lower, Upper []byte }

// RowKey appends the store's key for a key of the range d.
func RowKey(b []byte, d *keyspace.Descriptor, key string) []byte {
	if d.IsDirectory() {
		return append(append(b, recordPrefix), key...)
	}
	return append(append(b, valuePrefix), key...)
}

// HoldKey appends the store's key for a live hold, given its Name.
func HoldKey(b []byte, name string) []byte { return append(append(b, holdPrefix), name...) }

// ReceiptKey appends the store's key for a receipt, given its Name.
func ReceiptKey(b []byte, shelf uint8, name string) []byte {
	return append(append(b, receiptPrefix, shelf), name...)
}

// KeyOfRow undoes RowKey, without copying.
func KeyOfRow(stored []byte) string { return wire.View(stored[1:]) }

// NameOfHold undoes HoldKey, without copying.
func NameOfHold(stored []byte) string { return wire.View(stored[1:]) }

// NameOfReceipt undoes ReceiptKey, without copying.
func NameOfReceipt(stored []byte) string { return wire.View(stored[2:]) }

// ShelfOfReceipt returns the shelf in a ReceiptKey.
func ShelfOfReceipt(stored []byte) uint8 { return stored[1] }

// Name appends the name of an id that is scoped to a key. Names sort by key, then by id.
func Name(b []byte, key, id string) []byte { return append(append(escape(b, key), 0, 1), id...) }

// TokenName appends the name of a token, which no caller's id can have.
func TokenName(b []byte, key string, sender, serial uint64) []byte {
	return wire.Uint(wire.Fixed(append(escape(b, key), 0, 2), sender), serial)
}

// LooksLikeToken tells a TokenName from a Name, unless the key has a zero byte in it.
func LooksLikeToken(name string) bool {
	i := strings.IndexByte(name, 0)
	return i >= 0 && i+1 < len(name) && name[i+1] == 2
}

// SplitName undoes Name.
func SplitName(name string) (key, id string) {
	key, id, _ = strings.Cut(name, "\x00\x01")
	return unescape(key), id
}

// keyOfName returns the key of a Name or a TokenName.
func keyOfName(name string) string {
	end := 0
	for end+1 < len(name) && (name[end] != 0 || name[end+1] == 0xff) {
		end++
	}
	return unescape(name[:end])
}

func unescape(key string) string { return strings.ReplaceAll(key, "\x00\xff", "\x00") }

func escape(b []byte, key string) []byte {
	return append(b, strings.ReplaceAll(key, "\x00", "\x00\xff")...)
}

// RowBounds covers the rows of d that lie in span.
func RowBounds(d *keyspace.Descriptor, span keyspace.Span) Bounds {
	if d.IsDirectory() {
		return whole(recordPrefix)
	}
	b := whole(valuePrefix)
	b.Lower = RowKey(nil, d, span.Start)
	if span.End != "" {
		b.Upper = RowKey(nil, d, span.End)
	}
	return b
}

// HoldBounds covers the live holds of the keys in span.
func HoldBounds(span keyspace.Span) Bounds { return named(span, holdPrefix) }

// ShelfBounds covers one shelf's receipts of the keys in span.
func ShelfBounds(span keyspace.Span, shelf uint8) Bounds { return named(span, receiptPrefix, shelf) }

func named(span keyspace.Span, prefix ...byte) Bounds {
	b := whole(prefix...)
	if span.End != "" {
		b.Upper = escape(append([]byte(nil), prefix...), span.End)
	}
	b.Lower = escape(b.Lower, span.Start)
	return b
}

func whole(prefix ...byte) Bounds {
	b := Bounds{Lower: append([]byte(nil), prefix...), Upper: append([]byte(nil), prefix...)}
	b.Upper[len(prefix)-1]++
	return b
}

// contents lists, in key order, everything replicated that d holds in span, its Meta aside.
func contents(d *keyspace.Descriptor, span keyspace.Span) []Bounds {
	if d.IsDirectory() {
		return []Bounds{RowBounds(d, span)}
	}
	all := []Bounds{HoldBounds(span)}
	for shelf := range uint8(Shelves) {
		all = append(all, ShelfBounds(span, shelf))
	}
	return append(all, RowBounds(d, span))
}

// extent is contents as they are stored.
func extent(d *keyspace.Descriptor, span keyspace.Span) []Bounds {
	if d.IsDirectory() {
		return contents(d, span)
	}
	return append(contents(d, span), pageBounds(RowBounds(d, span)))
}

func rangeKey(prefix byte, id keyspace.RangeID) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefix}, uint64(id))
}
