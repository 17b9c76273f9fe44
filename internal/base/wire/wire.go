// Package wire reads and writes the varint encoding that Larch's disk and
// network formats are built from.
//
// A Reader never panics and never allocates more than its input could hold.
// After the first mistake it returns zero values, so a decoder reads all its
// fields and checks Err once. What it returns shares memory with the input:
// the input must not change, and whoever keeps a string for long clones it.
package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"unsafe"
)

// ErrMalformed reports input that no encoder of ours could have written.
var ErrMalformed = errors.New("malformed encoding")

type unsigned interface {
	~uint8 | ~uint32 | ~uint64
}

// Uint appends an unsigned number.
func Uint[T unsigned](b []byte, v T) []byte { return binary.AppendUvarint(b, uint64(v)) }

// Int appends a signed number.
func Int[T ~int | ~int64](b []byte, v T) []byte { return binary.AppendVarint(b, int64(v)) }

// Fixed appends eight bytes, which suits hashes and random numbers.
func Fixed[T ~uint64](b []byte, v T) []byte { return binary.LittleEndian.AppendUint64(b, uint64(v)) }

// Len appends the number of elements that follow.
func Len(b []byte, n int) []byte { return Uint(b, uint64(n)) }

// Bytes appends s after its length.
func Bytes[T ~string | ~[]byte](b []byte, s T) []byte { return append(Len(b, len(s)), s...) }

// Bool appends one byte.
func Bool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// View returns b as a string without copying. b must not change while the string is in use.
func View(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// ViewBytes returns s as a slice without copying. It must not be written to.
func ViewBytes(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// maxPinnedBytes is how much of an input, besides itself, a part that is kept may keep in memory.
const maxPinnedBytes = 16 << 10

// Keep returns a part of an input of that size, for one who may hold it for a while.
// If the rest of the input is large, it is a copy: memory is counted by the parts.
func Keep(part []byte, inputBytes int) []byte {
	if inputBytes-len(part) > maxPinnedBytes {
		return bytes.Clone(part)
	}
	return part
}

// Reader consumes an encoding from the front.
type Reader struct {
	rest   []byte
	failed bool
}

// Read returns a Reader over b.
func Read(b []byte) Reader { return Reader{rest: b} }

// ReadString returns a Reader over s. Slices that it returns must not be written to.
func ReadString(s string) Reader { return Read(ViewBytes(s)) }

// More reports whether input remains.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Rest returns the input that remains, without consuming it.
func (r *Reader) Rest() []byte { return r.rest }

// Fail marks the input as malformed, for mistakes that only the decoder can see.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if len(r.rest) == 0 {
		r.Fail()
		return 0
	}
	v := r.rest[0]
	r.rest = r.rest[1:]
	return v
}

// Bool reads what Bool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint reads what Uint wrote.
func (r *Reader) Uint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 { // as most are
		v := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(v)
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads what Int wrote.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Fixed reads what Fixed wrote.
func (r *Reader) Fixed() uint64 {
	if len(r.rest) < 8 {
		r.Fail()
		return 0
	}
	v := binary.LittleEndian.Uint64(r.rest)
	r.rest = r.rest[8:]
	return v
}

// Len reads a count of elements. Each takes at least a byte, so a count
// beyond the remaining input is refused before anyone allocates for it.
func (r *Reader) Len() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Bytes reads what Bytes wrote.
func (r *Reader) Bytes() []byte {
	n := r.Len()
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Text reads what Bytes wrote, as a string.
func (r *Reader) Text() string { return View(r.Bytes()) }
