// Package page packs ascending pairs of keys and values into one string of bytes.
//
// Each pair is written as its difference from the one before. Neighbouring stock rows
// differ in the last few digits of the key and in one count, and take about six bytes.
//
// The first byte of a pair says how it is written:
//
//	1 mmm tttt   t digits replace the end of the key, two to a byte, and m bytes replace
//	             all of the value but its first and last
//	0            the number of bytes that the key keeps, the rest of it, and the value
package page

import (
	"encoding/binary"
	"math/bits"

	"github.com/larchkv/larch/internal/base/wire"
)

const (
	brief                = 0x80
	maxDigits, maxMiddle = 15, 7
)

// ends is what a brief pair takes over from the value before it.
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
		if diff := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); diff != 0 {
			return n + bits.TrailingZeros64(diff)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}

// Builder appends pages to a buffer. The zero Builder is at the start of a page.
type Builder struct {
	key  []byte
	ends ends
}

// Begin makes the next pair the first of a page.
func (b *Builder) Begin() { b.key, b.ends = b.key[:0], ends{} }

// Key returns the page's last key, which is valid until the next change.
func (b *Builder) Key() []byte { return b.key }

// Append adds a pair to the page with which data ends.
func (b *Builder) Append(data, key, value []byte) []byte {
	shared := Shared(key, b.key)
	tail, ends := key[shared:], endsOf(value)
	if len(key) == len(b.key) && ends == b.ends && ends.known && len(value) <= maxMiddle+2 && isDigits(tail) {
		data = appendDigits(append(data, brief|byte(len(value)-2)<<4|byte(len(tail))), tail)
		data = append(data, value[1:len(value)-1]...)
	} else {
		data = wire.Bytes(wire.Bytes(wire.Len(append(data, 0), shared), tail), value)
	}
	b.key, b.ends = append(b.key[:shared], tail...), ends
	return data
}

func isDigits(tail []byte) bool {
	for _, c := range tail {
		if c-'0' > 9 {
			return false
		}
	}
	return len(tail) <= maxDigits
}

func appendDigits(b, digits []byte) []byte {
	for ; len(digits) >= 2; digits = digits[2:] {
		b = append(b, digits[0]&15|digits[1]<<4)
	}
	if len(digits) == 1 {
		b = append(b, digits[0]&15)
	}
	return b
}

// Cursor reads a page. Key and Value are valid until it moves.
type Cursor struct {
	Key, Value []byte
	rest       []byte
	ends       ends
	small      [maxMiddle + 2]byte // a brief pair's value
	err        error
}

// Open puts the cursor before the first pair of a page, which must not change while it is read.
func (c *Cursor) Open(data []byte) { c.Key, c.ends, c.rest, c.err = c.Key[:0], ends{}, data, nil }

// Err reports whether the cursor has stopped at something that no Builder wrote.
func (c *Cursor) Err() error { return c.err }

// Next moves to the next pair, and reports whether there is one.
func (c *Cursor) Next() bool {
	if len(c.rest) == 0 {
		return false
	}
	head := c.rest[0]
	if head&brief == 0 {
		return c.nextInFull()
	}
	digits, middle := int(head&maxDigits), int(head>>4&maxMiddle)
	packed := (digits + 1) / 2
	if 1+packed+middle > len(c.rest) || digits > len(c.Key) || !c.ends.known {
		return c.fail()
	}
	tail, body := c.Key[len(c.Key)-digits:], c.rest[1:]
	for i := range tail {
		tail[i] = digitAt(body, i)
	}
	c.small[0], c.small[middle+1] = c.ends.first, c.ends.last
	for i := range middle {
		c.small[i+1] = body[packed+i]
	}
	c.Value, c.rest = c.small[:middle+2], body[packed+middle:]
	return true
}

func digitAt(packed []byte, i int) byte { return '0' + packed[i>>1]>>(i&1*4)&15 }

func (c *Cursor) nextInFull() bool {
	shared, tail, value, rest, ok := readInFull(c.rest)
	if !ok || uint(shared) > uint(len(c.Key)) {
		return c.fail()
	}
	c.Key, c.Value, c.ends, c.rest = append(c.Key[:shared], tail...), value, endsOf(value), rest
	return true
}

// readInFull reads the pair with which data begins, which is not brief.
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
	c.rest, c.err = nil, wire.ErrMalformed
	return false
}
