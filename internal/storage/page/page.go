// Package page packs ascending pairs of keys and values into one string of bytes.
//
// Each pair is written as its difference from the one before. Neighbouring stock rows
// differ in the last few digits of the key and in one count, and take about six bytes.
//
// The first byte of a pair gives its form. The forms are part of the disk format.
//
//	0            full: the number of bytes that the key keeps, the rest of the key, and the value
//	1 mmm tttt   brief: t digits replace the end of the key, two to a byte, and m bytes replace
//	             all of the value but its first and last
//	001 …        named: the key ends with a kind and an id; see named.go
//	01 …         dated: the key ends with a time, and the value resembles an earlier one; see dated.go
//	000 …        any other: dated, in one of the forms that format 11 has added; see terse.go
//
// Any pair can be written in full, so a page holds whatever it is given. A Layout only says which short form to try.
package page

import (
	"encoding/binary"
	"math/bits"

	"github.com/larchkv/larch/internal/base/wire"
)

// These are the lowest first bytes of the short forms.
const brief, dated, named = 0x80, 0x40, 0x20

const maxDigits, maxMiddle = 15, 7

// Layout says what most pairs of a page look like.
type Layout uint8

const (
	// Rows have keys that end in digits. Only the full and the brief form are used.
	Rows Layout = iota
	// Names are keys that are followed by a zero, a small number and an id.
	Names
	// Changes have keys that are followed by a time of eight bytes, and values that begin with a label.
	// Such a page is meant to be read from its start. Find is slow on it.
	Changes
)

// ends is what a brief pair takes over from the value before it, which must be that of a brief or a full pair.
type ends struct {
	first, last byte
	known       bool
}

func endsOf(value []byte) ends {
	if len(value) < 2 {
		return ends{}
	}
	return ends{value[0], value[len(value)-1], true}
}

// Shared returns the length of the longest prefix that a and b have in common.
func Shared(a, b []byte) (n int) {
	limit := min(len(a), len(b))
	for ; n+8 <= limit; n += 8 {
		if diff := binary.LittleEndian.Uint64(a[n:n+8]) ^ binary.LittleEndian.Uint64(b[n:n+8]); diff != 0 {
			return n + bits.TrailingZeros64(diff)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// Head returns the first eight bytes of a key, padded with zeros, as a number. A later key never has a lower one.
func Head(key []byte) (head uint64) {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	for i, c := range key {
		head |= uint64(c) << (56 - 8*i)
	}
	return head
}

// Builder appends pages to a buffer. The zero Builder is at the start of a page of Rows.
type Builder struct {
	// Layout may be changed only before a Begin, or in a zero Builder.
	Layout Layout

	key  []byte
	ends ends
	past *past // nil until there has been a dated pair
}

// Begin makes the next pair the first of a page.
func (b *Builder) Begin() {
	b.key, b.ends = b.key[:0], ends{}
	b.past.forget()
}

// Key returns the page's last key, which is valid until the next change.
func (b *Builder) Key() []byte { return b.key }

// Append adds a pair to the page with which data ends.
func (b *Builder) Append(data, key, value []byte) []byte {
	return b.append(data, key, value, &noID)
}

// append is Append for a pair whose id may have been packed already.
func (b *Builder) append(data, key, value []byte, id *packedID) []byte {
	keep, lengthBefore, endsBefore := Shared(key, b.key), len(b.key), b.ends
	b.key, b.ends = append(b.key[:0], key...), ends{}
	var fits bool
	switch b.Layout {
	case Names:
		if lengthBefore > 0 { // a page that is searched begins with a full pair
			data, fits = appendNamed(data, keep, key[keep:], value, id)
		}
	case Changes:
		data, fits = b.appendDated(data, keep, key, len(key) == lengthBefore, value, *id)
	default:
		b.ends = endsOf(value)
		if resembles := len(key) == lengthBefore && b.ends == endsBefore; resembles && b.ends.known {
			data, fits = appendBrief(data, key[keep:], value[1:len(value)-1])
		}
	}
	if fits {
		return data
	}
	return wire.Bytes(wire.Bytes(wire.Len(append(data, 0), keep), key[keep:]), value)
}

func appendBrief(data, suffix, middle []byte) (_ []byte, fits bool) {
	digits, n := packDigits(suffix)
	if n < len(suffix) || len(middle) > maxMiddle {
		return data, false
	}
	data = append(data, brief|byte(len(middle))<<4|byte(n))
	return appendWord(appendWord(data, digits, (n+1)/2), word(middle), len(middle)), true
}

// AppendFrom is Append of a Cursor's pair, and copies the parts that need not be packed again. follows says that the
// pair which the Cursor had before is the last that was appended. The two then differ as they did in the Cursor's page.
func (b *Builder) AppendFrom(data []byte, c *Cursor, follows bool) []byte {
	if !follows || c.briefBytes == 0 || !b.ends.known {
		return b.append(data, c.Key, c.Value, &c.id)
	}
	copy(b.key, c.Key)
	if pair := c.data[c.at-c.briefBytes : c.at]; len(pair) > wordBytes {
		return append(data, pair...)
	}
	return appendWord(data, word(c.data[c.at-c.briefBytes:]), c.briefBytes)
}

// Stretch is some consecutive pairs.
type Stretch struct{ Pairs, LogicalBytes int }

// CopyStretch appends brief pairs that follow a Cursor's, which must be the last that was appended, and moves the
// Cursor over them. Its Value is then void. It stops after about so many bytes, and before any pair that is not plainly
// below the key limit, which is no bound if it is empty. The limit must be above the Cursor's key.
//
// Most of a merge into the oldest run of rows is such stretches, so this rebuilds only the last key. A pair is below
// the limit if it keeps the byte in which the Cursor's key is, or replaces that with a digit that is still too low.
func (b *Builder) CopyStretch(data []byte, c *Cursor, limit []byte, bytes int) (_ []byte, copied Stretch) {
	if !b.ends.known || !c.ends.known {
		return data, copied
	}
	// A pair of decisiveDigits replaces the key from the byte in which it differs from the limit.
	decisiveDigits, limitDigit := len(c.Key)+1, byte(0)
	if matched := Shared(c.Key, limit); matched < len(limit) {
		decisiveDigits, limitDigit = len(c.Key)-matched, limit[matched]
	}
	var lastDigits uint64 // of the last key, its very last in the highest bits
	at, changed := c.at, 0
	for end := min(len(c.data), at+bytes); at < end && c.data[at] >= brief; {
		head, packed := int(c.data[at]), word(c.data[at+1:])
		digits, middle := head&maxDigits, head>>4&maxMiddle
		next := at + 1 + (digits+1)/2 + middle
		isBelow := digits < decisiveDigits || digits == decisiveDigits && '0'+byte(packed&15) < limitDigit
		if !isBelow || digits == 0 || next > len(c.data) {
			break
		}
		lastDigits = lastDigits<<(4*digits&63)>>(4*digits&63) | packed<<(-4*digits&63)
		at, changed = next, max(changed, digits)
		copied = Stretch{copied.Pairs + 1, copied.LogicalBytes + len(c.Key) + middle + 2}
	}
	if copied.Pairs == 0 {
		return data, copied
	}
	c.Key = appendUnpackedDigits(c.Key[:len(c.Key)-changed], lastDigits>>(-4*changed&63), changed)
	copy(b.key, c.Key)
	data, c.at, c.Value = append(data, c.data[c.at:at]...), at, nil
	return data, copied
}

// Cursor reads a page. Key and Value are valid until it moves.
type Cursor struct {
	Key, Value []byte

	data       []byte
	at         int // where the next pair begins
	briefBytes int // the size of the present pair if it is brief, or else zero
	ends       ends
	small      [1 + wordBytes]byte // a brief pair's value
	id         packedID            // the tail of a named pair, or the label of a dated one
	past       *past               // nil until there has been a dated pair
	err        error
}

// Open puts the cursor before the first pair of a page, which must not change while it is read.
func (c *Cursor) Open(data []byte) {
	*c = Cursor{Key: c.Key[:0], data: data, past: c.past}
	c.past.forget()
}

// Err reports whether the cursor has stopped at something that no Builder wrote.
func (c *Cursor) Err() error { return c.err }

// Next moves to the next pair, and reports whether there is one.
func (c *Cursor) Next() bool {
	if c.at >= len(c.data) {
		return false
	}
	pair := c.data[c.at:]
	head := pair[0]
	if head < brief {
		return c.nextLong(pair)
	}
	digits, middle := int(head&maxDigits), int(head>>4&maxMiddle)
	middleAt := 1 + (digits+1)/2
	if middleAt+middle > len(pair) || digits > len(c.Key) || !c.ends.known {
		return c.fail()
	}
	c.Key = appendUnpackedDigits(c.Key[:len(c.Key)-digits], word(pair[1:]), digits)
	binary.LittleEndian.PutUint64(c.small[1:], word(pair[middleAt:]))
	c.small[0], c.small[middle+1] = c.ends.first, c.ends.last
	c.Value, c.briefBytes = c.small[:middle+2], middleAt+middle
	c.at += c.briefBytes
	return true
}

// nextLong reads a pair that is not brief.
func (c *Cursor) nextLong(pair []byte) bool {
	c.briefBytes, c.ends, c.id.length = 0, ends{}, 0
	switch head := pair[0]; {
	case head >= dated:
		return c.nextDated(pair, 0)
	case head >= named:
		return c.nextNamed(pair)
	case head >= terse:
		return c.nextDated(pair, 0)
	case head != 0:
		return c.nextPrefaced(pair)
	}
	shared, tail, value, rest, ok := readInFull(pair)
	if !ok || uint(shared) > uint(len(c.Key)) {
		return c.fail()
	}
	c.Key, c.Value, c.ends = append(c.Key[:shared], tail...), value, endsOf(value)
	c.at += len(pair) - len(rest)
	return true
}

// readInFull reads the full pair with which data begins.
func readInFull(data []byte) (shared int, tail, value, rest []byte, ok bool) {
	// Each of an id's three numbers is one byte.
	if len(data) > 3 && data[1]|data[2] < 0x80 {
		at := 3 + int(data[2])
		if at < len(data) && data[at] < 0x80 && at+int(data[at]) < len(data) {
			end := at + 1 + int(data[at])
			return int(data[1]), data[3:at], data[at+1 : end], data[end:], true
		}
	}
	r := wire.Read(data[1:])
	shared, tail, value = int(r.Uint()), r.Bytes(), r.Bytes()
	return shared, tail, value, r.Rest(), r.Err() == nil
}

func (c *Cursor) fail() bool {
	c.data, c.at, c.briefBytes, c.err = nil, 0, 0, wire.ErrMalformed
	return false
}
