// Package page packs a run of small rows into one value.
//
// Each row is written as its difference from the one before. Neighbouring stock rows
// differ in the last few digits of the key and in one count, and take about six bytes.
//
// The first byte of a row says how it is written:
//
//	1 mmm tttt   t digits replace the end of the key, two to a byte, and m bytes replace
//	             all of the value but its first and last
//	0            the number of bytes that the key keeps, the rest of it, and the value
package page

import (
	"bytes"

	"github.com/larchkv/larch/internal/wire"
)

const (
	// MaxValueBytes is the largest value that is worth packing.
	MaxValueBytes = 32
	// fullBytes keeps the search of a page, which is linear, to about a microsecond.
	fullBytes = 960

	brief                = 0x80
	maxDigits, maxMiddle = 15, 7
)

// Builder makes pages of rows in ascending order. The zero Builder is empty.
type Builder struct {
	data, key, value []byte
}

// Add appends a row.
func (b *Builder) Add(key, value []byte) {
	shared := 0
	for shared < min(len(key), len(b.key)) && key[shared] == b.key[shared] {
		shared++
	}
	tail := key[shared:]
	if len(key) == len(b.key) && isDigits(tail) && sameEnds(value, b.value) {
		b.data = append(b.data, brief|byte(len(value)-2)<<4|byte(len(tail)))
		b.data = append(appendDigits(b.data, tail), value[1:len(value)-1]...)
	} else {
		b.data = wire.Bytes(wire.Bytes(wire.Len(append(b.data, 0), shared), tail), value)
	}
	b.key, b.value = append(b.key[:shared], tail...), append(b.value[:0], value...)
}

func isDigits(tail []byte) bool {
	for _, c := range tail {
		if c < '0' || c > '9' {
			return false
		}
	}
	return len(tail) <= maxDigits
}

func sameEnds(a, b []byte) bool {
	return len(a) >= 2 && len(a) <= maxMiddle+2 && len(b) >= 2 && a[0] == b[0] && a[len(a)-1] == b[len(b)-1]
}

func appendDigits(b, digits []byte) []byte {
	for i, c := range digits {
		if i%2 == 0 {
			b = append(b, c-'0')
		} else {
			b[len(b)-1] |= (c - '0') << 4
		}
	}
	return b
}

// Empty reports whether no row has been added since the last Take.
func (b *Builder) Empty() bool { return len(b.data) == 0 }

// Full reports whether it is time to Take the page.
func (b *Builder) Full() bool { return len(b.data) >= fullBytes }

// Take returns the page and its last key, which are valid until the next Add, and begins another.
func (b *Builder) Take() (lastKey, data []byte) {
	lastKey, data = b.key, b.data
	b.data, b.key, b.value = b.data[:0], b.key[:0], b.value[:0]
	return lastKey, data
}

// Cursor reads a page. Key and Value are valid until it moves.
type Cursor struct {
	Key, Value []byte
	rest       []byte
	err        error
}

// Open puts the cursor before the first row of a page, which must not change while it is read.
func (c *Cursor) Open(data []byte) {
	c.Key, c.Value, c.rest, c.err = c.Key[:0], c.Value[:0], data, nil
}

// Err reports whether the cursor has stopped at something that no Builder wrote.
func (c *Cursor) Err() error { return c.err }

// Next moves to the next row, and reports whether there is one.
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
	if 1+packed+middle > len(c.rest) || digits > len(c.Key) || len(c.Value) < 2 {
		return c.fail()
	}
	tail, body := c.Key[len(c.Key)-digits:], c.rest[1:]
	for i := range tail {
		tail[i] = '0' + body[i/2]>>(i%2*4)&15
	}
	last := c.Value[len(c.Value)-1]
	c.Value, c.rest = append(append(c.Value[:1], body[packed:packed+middle]...), last), body[packed+middle:]
	return true
}

func (c *Cursor) nextInFull() bool {
	r := wire.Read(c.rest[1:])
	shared, tail, value := r.Uint(), r.Bytes(), r.Bytes()
	if r.Err() != nil || shared > uint64(len(c.Key)) {
		return c.fail()
	}
	c.Key, c.Value, c.rest = append(c.Key[:shared], tail...), append(c.Value[:0], value...), r.Rest()
	return true
}

func (c *Cursor) fail() bool {
	c.rest, c.err = nil, wire.ErrMalformed
	return false
}

// Seek moves on to the first row whose key is no lower than key, and reports whether there is one.
func (c *Cursor) Seek(key []byte) bool {
	for c.Next() {
		if bytes.Compare(c.Key, key) >= 0 {
			return true
		}
	}
	return false
}
