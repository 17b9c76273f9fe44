package page

import (
	"bytes"
	"encoding/binary"
)

// A named pair has a name for its key: a user's key, a zero, a kind from 1 to 7, and an id. After the bytes that it
// keeps of the name before, it has a stem, which is the rest of the user's key, and a tail, which is the id.
//
//	header   four bytes
//	stem     two digits to a byte, or else as it is
//	tail     six bits to a character, or else as it is
//	value    as it is
//
// The zero and the kind are in the header. Its kind is zero if they are among the bytes that are kept, or if the key is
// no name. A named pair takes nothing but those bytes from the pairs before it, so a search can step over it unread.

// namedHeader is the first four bytes of a named pair, as a big-endian number. From its highest bit down:
//
//	001, keep:8, stem is packed:1, stem:4, kind:3, tail is packed:1, tail:6, value:6
type namedHeader uint32

const (
	namedHeaderBytes = 4

	maxKeep, keepShift = 255, 21
	maxStem, stemShift = maxDigits, 16
	maxKind, kindShift = 7, 13
	maxTail, tailShift = 63, 6
	maxNamedValue      = 63

	packedStem, packedTail = 1 << 20, 1 << 12
)

func isNamed(head byte) bool { return head&^(named-1) == named }

func readNamed(pair []byte) namedHeader { return namedHeader(binary.BigEndian.Uint32(pair)) }

func (h namedHeader) keep() int       { return int(h >> keepShift & maxKeep) }
func (h namedHeader) stem() int       { return int(h >> stemShift & maxStem) }
func (h namedHeader) kind() byte      { return byte(h >> kindShift & maxKind) }
func (h namedHeader) tail() int       { return int(h >> tailShift & maxTail) }
func (h namedHeader) valueBytes() int { return int(h & maxNamedValue) }

// tailAt and valueAt are offsets in the pair. They have no branch, since a search could not predict one.
func (h namedHeader) tailAt() int {
	return namedHeaderBytes + h.stem() - h.stem()/2*int(h/packedStem&1)
}

func (h namedHeader) valueAt() int { return h.tailAt() + h.tail() - h.tail()/4*int(h/packedTail&1) }

func (h namedHeader) size() int { return h.valueAt() + h.valueBytes() }

func (h namedHeader) value(pair []byte) []byte { return pair[h.valueAt():][:h.valueBytes()] }

// appendSuffix appends what the pair's key has after the bytes that it keeps.
func (h namedHeader) appendSuffix(key, pair []byte) []byte {
	if stem := pair[namedHeaderBytes:]; h&packedStem != 0 {
		key = appendUnpackedDigits(key, word(stem), h.stem())
	} else {
		key = append(key, stem[:h.stem()]...)
	}
	key = append(key, 0, h.kind())[:len(key)+2*int(min(h.kind(), 1))]
	if h&packedTail != 0 {
		return appendUnpackedID(key, pair[h.tailAt():], h.tail())
	}
	return append(key, pair[h.tailAt():][:h.tail()]...)
}

// maxSuffixBytes is the room in which appendSuffix needs no more.
const maxSuffixBytes = maxStem + 2 + maxTail + wordBytes

// appendNamed appends a pair, given what its key has after the bytes that it keeps, unless a part is too long.
func appendNamed(data []byte, keep int, suffix, value []byte, id *packedID) (_ []byte, fits bool) {
	h, tail := namedHeader(named<<24|packedStem), suffix
	digits, stem := packDigits(suffix)
	if !endsKey(suffix, stem) {
		digits, stem = 0, 0
		if end := bytes.IndexByte(suffix[:min(len(suffix), maxStem+1)], 0); end >= 0 && endsKey(suffix, end) {
			h, stem = h&^packedStem, end
		}
	}
	if endsKey(suffix, stem) {
		h, tail = h|namedHeader(suffix[stem+1])<<kindShift, suffix[stem+2:]
	}
	if keep > maxKeep || len(tail) > maxTail || len(value) > maxNamedValue {
		return data, false
	}
	h |= namedHeader(keep<<keepShift | stem<<stemShift | len(tail)<<tailShift | len(value))

	start := len(data)
	data = binary.BigEndian.AppendUint32(data, 0)
	if h&packedStem != 0 {
		data = appendWord(data, digits, (stem+1)/2)
	} else {
		data = append(data, suffix[:stem]...)
	}
	packed := id.length == len(tail) && !id.isLabel
	if packed {
		data = append(data, id.data[:packedIDBytes(id.length)]...)
	} else {
		data, packed = appendPackedID(data, tail)
	}
	if packed {
		h |= packedTail
	} else {
		data = append(data, tail...)
	}
	binary.BigEndian.PutUint32(data[start:], uint32(h))
	return append(data, value...), true
}

// endsKey reports whether a part of a name has a zero and a kind at an offset.
func endsKey(name []byte, at int) bool {
	return at+1 < len(name) && name[at] == 0 && name[at+1]-1 < maxKind
}

func (c *Cursor) nextNamed(pair []byte) bool {
	if len(pair) < namedHeaderBytes {
		return c.fail()
	}
	h := readNamed(pair)
	size := h.size()
	if size > len(pair) || h.keep() > len(c.Key) {
		return c.fail()
	}
	c.Key, c.Value = h.appendSuffix(c.Key[:h.keep()], pair), pair[size-h.valueBytes():size]
	if c.at += size; h&packedTail != 0 {
		c.id = packedID{data: pair[h.tailAt():], length: h.tail()}
	}
	return true
}
