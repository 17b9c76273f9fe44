package page

import (
	"math"

	"github.com/larchkv/larch/internal/base/wire"
)

// This file has what format 11 adds to the dated pairs of dated.go: a terse form for the changes of counts, and a
// preface for those of carts' records.

// NewForms is a bit in the first byte of a dated pair's body. Only a pair that has it is written in this file's forms,
// so a range of format 10 packs the same bytes as the release which had none. Such a body's first two bytes tell its shape.
const NewForms = 0x40

// A terse pair is a dated one whose body differs from its template only near the end, and has bits only for that part.
//
//	000 ww l tt   the bits are for the last 8w bytes, and w is not zero; l: the label is packed, or else it is the last
//	              one; t+1 bytes of time follow
const (
	terse = 1 << 3

	maxTerseWords, maxTerseTimeBytes = 3, 4
	terseHasLabel                    = 1 << 2
)

// isDated reports whether a pair that is not brief depends on all the pairs before it.
func isDated(head byte) bool { return head >= dated || 0 < head && head < named }

// shorten returns the first byte of a terse pair for that of a dated one, and the place in the body at which its bits
// begin. If the pair cannot be terse, it returns the same byte and zero.
func shorten(head byte, body, template []byte) (_ byte, from int) {
	words := max((len(body)-Shared(body, template)+wordBytes-1)/wordBytes, 1)
	changed, labelForm := head%timeBytes, head&labelForms
	if words > maxTerseWords || labelForm > packedLabel || changed-1 >= maxTerseTimeBytes {
		return head, 0
	}
	return byte(words)*terse | labelForm/packedLabel*terseHasLabel | (changed - 1), max(len(body)-words*wordBytes, 0)
}

// lengthen undoes shorten, for a body of so many bytes.
func lengthen(head byte, bodyBytes int) (_ byte, from int) {
	labelForm, changed := head&terseHasLabel/terseHasLabel*packedLabel, head%maxTerseTimeBytes+1
	return dated | labelForm | changed, max(bodyBytes-int(head/terse)*wordBytes, 0)
}

// A preface comes before a dated pair, and has the end of its body. Only the first bytes of a cart's record resemble
// those of other carts. Its keys follow, and resemble only its own last record, which is often the pair before.
//
//	00000 e t s   at least one is set. s: the pair's stem is as long as the last, and its new bytes are packed as an id is
//	tail          if t is set: after its length, the bytes that follow those of the dated pair's body
//	echo          if e is set: the body then ends as the last one with a preface did. This has the number of bytes;
//	              then, from the end backwards, the distance to each that differs, and that byte; and then a zero
const (
	packsStem, hasTail, hasEcho = 1, 2, 4

	// maxPrefacedBytes bounds such a body, since each is copied.
	maxPrefacedBytes = 4 << 10
	// A stem or an echo of fewer than leastWorthBytes saves next to nothing.
	leastWorthBytes = 8
	// shapeBytes of a body are always left to the dated pair.
	shapeBytes = 2
)

// appendPreface appends one if it is of use, and returns its first byte or zero, and what it leaves of the body.
// stem has the new bytes of the pair's stem, unless that has changed its length. isSame says that there are none.
func (p *past) appendPreface(data, stem, body []byte, isSame bool) (_, rest []byte, preface byte) {
	if len(stem) >= leastWorthBytes && fitsAlphabet(stem) {
		preface = packsStem
	}
	echoBytes := 0
	if isSame {
		echoBytes = measureEcho(body[shapeBytes:], p.prefaced)
	}
	start, rest := len(data), body[:len(body)-echoBytes]
	if data = append(data, 0); len(rest) > groupBytes {
		data, rest, preface = wire.Bytes(data, rest[groupBytes:]), rest[:groupBytes], preface|hasTail
	}
	if echoBytes > 0 {
		data, preface = appendEcho(data, body[len(body)-echoBytes:], p.prefaced[len(p.prefaced)-echoBytes:]), preface|hasEcho
	}
	if preface == 0 {
		return data[:start], body, 0
	}
	data[start], p.prefaced = preface, append(p.prefaced[:0], body...)
	return data, rest, preface
}

func fitsAlphabet(id []byte) bool {
	var codes int8
	for _, c := range id {
		codes |= codeOfCharacter[c]
	}
	return codes != notInAlphabet
}

// measureEcho returns for how many bytes two bodies end alike but for single ones, or zero if that is not worth an echo.
func measureEcho(body, earlier []byte) (echoBytes int) {
	const bytesPerDifference = 2
	differences := 0
	for back := 1; back <= min(len(body), len(earlier)) && back <= echoBytes+2; back++ {
		if body[len(body)-back] == earlier[len(earlier)-back] {
			differences, echoBytes = differences+back-echoBytes-1, back
		}
	}
	if echoBytes < leastWorthBytes+bytesPerDifference*differences {
		return 0
	}
	return echoBytes
}

// appendEcho appends that of two endings of the same length.
func appendEcho(data, ending, earlier []byte) []byte {
	data = wire.Len(data, len(ending))
	for at, last := len(ending)-1, len(ending); at >= 0; at-- {
		if ending[at] != earlier[at] {
			data, last = append(wire.Len(data, last-at), ending[at]), at
		}
	}
	return append(data, 0)
}

// nextPrefaced reads a preface and its pair.
func (c *Cursor) nextPrefaced(pair []byte) bool {
	c.past = c.past.use()
	p, preface, in := c.past, pair[0], wire.Read(pair[1:])
	var tail, echo []byte
	if preface&hasTail != 0 {
		tail = in.Bytes()
	}
	if preface&hasEcho != 0 {
		echo = p.readEcho(&in)
	}
	rest := in.Rest()
	if in.Err() != nil || len(rest) == 0 || rest[0] < terse || rest[0] >= brief || !isDated(rest[0]) {
		return c.fail()
	}
	if c.at += len(pair) - len(rest); !c.nextDated(rest, preface) {
		return false
	}
	c.Value = append(append(append(p.spare[:0], c.Value...), tail...), echo...)
	p.prefaced, p.spare = c.Value, p.prefaced
	return true
}

// readEcho makes the ending of a body in the memory of the last one that had a preface.
func (p *past) readEcho(in *wire.Reader) (ending []byte) {
	size := in.Uint()
	if size > uint64(len(p.prefaced)) {
		in.Fail()
		return nil
	}
	ending = p.prefaced[len(p.prefaced)-int(size):]
	for at, distance := size, in.Uint(); distance != 0; distance = in.Uint() {
		if distance > at {
			in.Fail()
			return nil
		}
		at -= distance
		ending[at] = in.Byte()
	}
	return ending
}

func (c *Cursor) readPackedStem(in []byte) (rest []byte, ok bool) {
	r := wire.Read(in)
	keep := int(min(r.Uint(), math.MaxInt32))
	length := len(c.Key) - timeBytes - keep
	if in = r.Rest(); length <= 0 || packedIDBytes(length) > len(in) {
		return nil, false
	}
	c.Key = appendUnpackedID(c.Key[:keep], in, length)
	return in[packedIDBytes(length):], true
}
