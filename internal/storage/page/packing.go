package page

import (
	"encoding/binary"
	"math/bits"
)

// This file packs digits into four bits and the characters of ids into six. It works on words of eight bytes, since a
// loop over a few bytes mispredicts its end, and that costs more than all the rest of a pair.

const (
	wordBytes = 8
	eachByte  = 0x0101010101010101
)

// word returns the first bytes of b as a little-endian number. Whatever it has beyond the end of b is arbitrary.
func word(b []byte) (w uint64) {
	if len(b) >= wordBytes || !raceDetector && cap(b) >= wordBytes {
		return binary.LittleEndian.Uint64(b[:wordBytes])
	}
	for i, c := range b {
		w |= uint64(c) << (8 * i & 63)
	}
	return w
}

// appendWord appends the n lowest bytes of a word.
func appendWord(b []byte, w uint64, n int) []byte {
	return binary.LittleEndian.AppendUint64(b, w)[:len(b)+n]
}

// packDigits packs the digits with which text begins, up to maxDigits, the first in the lowest four bits.
func packDigits(text []byte) (packed uint64, n int) {
	packed, n = packEightDigits(word(text))
	if n == wordBytes && len(text) > wordBytes {
		more, m := packEightDigits(word(text[wordBytes:]))
		packed, n = packed|more<<32, n+m
	}
	n = min(n, len(text), maxDigits)
	return packed & (1<<(4*n&63) - 1), n
}

func packEightDigits(w uint64) (packed uint64, n int) {
	w ^= '0' * eachByte
	aboveNine := (w + (0x80-10)*eachByte | w) & (0x80 * eachByte) // a carry can spoil only the bytes after the first such
	w &= 0x0f * eachByte
	w = (w | w>>4) & 0x00ff00ff00ff00ff
	w = (w | w>>8) & 0x0000ffff0000ffff
	return uint64(uint32(w | w>>16)), bits.TrailingZeros64(aboveNine) / 8
}

// appendUnpackedDigits undoes packDigits.
func appendUnpackedDigits(b []byte, packed uint64, n int) []byte {
	both := binary.LittleEndian.AppendUint64(b, unpackEightDigits(packed&0xffffffff))
	return binary.LittleEndian.AppendUint64(both, unpackEightDigits(packed>>32))[:len(b)+n]
}

func unpackEightDigits(w uint64) uint64 {
	w = (w | w<<16) & 0x0000ffff0000ffff
	w = (w | w<<8) & 0x00ff00ff00ff00ff
	return (w|w<<4)&(0x0f*eachByte) | '0'*eachByte
}

// idAlphabet has the characters of the Go client's ids, and of UUIDs, ULIDs and most order numbers.
// It is part of the disk format.
const idAlphabet = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"

// notInAlphabet survives the shifts by which appendPackedID joins eight codes, and lands above all of them.
const notInAlphabet = -1

var (
	codeOfCharacter [256]int8
	charactersOf    [1 << 12]uint16 // two codes
)

func init() {
	for c := range codeOfCharacter {
		codeOfCharacter[c] = notInAlphabet
	}
	for code, c := range []byte(idAlphabet) {
		codeOfCharacter[c] = int8(code)
	}
	for codes := range charactersOf {
		charactersOf[codes] = uint16(idAlphabet[codes&63]) | uint16(idAlphabet[codes>>6])<<8
	}
}

func packedIDBytes(characters int) int { return (6*characters + 7) / 8 }

// packedID is an id as a page has it.
type packedID struct {
	data    []byte
	length  int  // in characters; zero if there is no such id
	isLabel bool // of a dated pair. Otherwise it is the end of a named pair's key.
}

// noID is that of a pair which has not come from a page.
var noID packedID

// appendPackedID appends an id at six bits a character, unless one of them is not in the idAlphabet.
func appendPackedID(b, id []byte) (_ []byte, fits bool) {
	start := len(b)
	for len(id) > 0 {
		w, n := word(id), min(len(id), wordBytes)
		beyond := ^uint64(0) << (8*n - 1) << 1
		w = w&^beyond | uint64(idAlphabet[0])*eachByte&beyond
		code := func(i int) uint64 { return uint64(codeOfCharacter[byte(w>>(8*i))]) << (6 * i) }
		codes := code(0) | code(1) | code(2) | code(3) | code(4) | code(5) | code(6) | code(7)
		if codes>>(6*wordBytes) != 0 {
			return b[:start], false
		}
		b, id = appendWord(b, codes, packedIDBytes(n)), id[n:]
	}
	return b, true
}

// appendUnpackedID undoes appendPackedID, for an id of n characters.
func appendUnpackedID(b, packed []byte, n int) []byte {
	end := len(b) + n
	for at := 0; len(b) < end; at += 6 {
		w := word(packed[at:])
		two := func(i int) uint64 { return uint64(charactersOf[w>>(12*i)&0xfff]) << (16 * i) }
		b = binary.LittleEndian.AppendUint64(b, two(0)|two(1)|two(2)|two(3))
	}
	return b[:end]
}
