package page

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// Find returns the value of a key in a page that a Builder wrote. It may use scratch for it.
func Find(data, key, scratch []byte) (value []byte, found bool) {
	whole := Block{Pairs: data}
	return whole.Find(key, scratch)
}

// Block is some consecutive pairs of a page, and what the search for one key would know when it came to them.
type Block struct {
	Pairs   []byte
	matched uint16 // how much of that key the pair before them has
	length  uint16 // of the key of that pair
	before  ends   // of its value
}

// Find returns the value of the key for which the block was made. It may use scratch for it.
//
// It rebuilds no key, and only counts how much of the one sought the last pair matched. A pair
// that keeps more than that of its predecessor is still too low, and one that keeps less is too high.
func (b *Block) Find(key, scratch []byte) (value []byte, found bool) {
	data, matched, length, before := b.Pairs, int(b.matched), int(b.length), b.before
	digits, digitsLength := uint64(0), -1 // the key's lastDigits, for keys of that length
	for len(data) > 0 {
		switch head := data[0]; {
		case head >= brief:
			if digitsLength != length {
				digits, digitsLength = lastDigits(key, length), length
			}
			data, matched = skipBrief(data, digits, length, matched)
			if len(data) == 0 || data[0] < brief {
				continue
			}
			// This pair's key is the one sought, or else the beginning of it.
			size := briefSizes[data[0]]
			if length == len(key) {
				return briefValue(scratch, data[:size], before), true
			}
			data = data[size:]
		case isNamed(head):
			if data, matched, value, found = findNamed(data, key, matched); found {
				return value, true
			}
		case isDated(head):
			return findByReading(b.Pairs, key)
		default:
			var keep int
			var tail []byte
			keep, tail, value, data, _ = readInFull(data)
			if length, before = keep+len(tail), endsOf(value); keep > matched {
				continue
			}
			if keep < matched {
				return nil, false
			}
			if matched += Shared(tail, key[keep:]); matched == length && length == len(key) {
				return value, true
			}
		}
	}
	return nil, false
}

// lastDigits packs the sixteen bytes that a key has before some length as a brief pair would.
// One that is no digit, or lies beyond the key, becomes 15, which matches none.
func lastDigits(key []byte, length int) uint64 {
	var padded [2 * wordBytes]byte
	last := padded[:]
	if from := length - len(padded); from >= 0 && length <= len(key) {
		last = key[from:length]
	} else if from < len(key) {
		copy(padded[max(0, -from):], key[max(0, from):])
	}
	return packAnyDigits(binary.LittleEndian.Uint64(last)) | packAnyDigits(binary.LittleEndian.Uint64(last[wordBytes:]))<<32
}

func packAnyDigits(w uint64) uint64 {
	w ^= '0' * eachByte
	aboveNine := (w&(0x7f*eachByte) + (0x80-10)*eachByte | w) >> 7 & eachByte
	w = (w | aboveNine*15) & (0x0f * eachByte)
	w = (w | w>>4) & 0x00ff00ff00ff00ff
	w = (w | w>>8) & 0x0000ffff0000ffff
	return uint64(uint32(w | w>>16))
}

// skipBrief steps over brief pairs, whose keys have that length, until one has matched in full, or is not brief.
// It returns the data from that pair on, or none if the key sought has been passed.
// Only its last branch is hard to predict, which makes it three times as fast as comparing digit by digit.
func skipBrief(data []byte, digits uint64, length, matched int) (rest []byte, nowMatched int) {
	unmatched, at := length-matched, 0
	for at < len(data) && data[at] >= brief {
		head := data[at]
		replaced := int(head & maxDigits)
		if replaced > unmatched {
			return nil, 0
		}
		// The pair's digits are moved to the top of a word, where the key's last ones are.
		shift := uint(-4*replaced) & 63
		differing := (word(data[at+1:]) ^ digits>>shift) << shift
		if left := 2*wordBytes - bits.TrailingZeros64(differing)>>2; replaced == unmatched {
			unmatched = left
		}
		if unmatched == 0 {
			break
		}
		at += int(briefSizes[head])
	}
	return data[at:], length - unmatched
}

// briefValue makes the value of a brief pair, in scratch if it fits.
func briefValue(scratch, pair []byte, before ends) []byte {
	middle := int(pair[0] >> 4 & maxMiddle)
	return append(appendWord(append(scratch[:0], before.first), word(pair[len(pair)-middle:]), middle), before.last)
}

// findNamed searches the named pairs with which data begins. Unless it finds the key, it returns
// the data from the first other pair on, or none if the key has been passed.
func findNamed(data, key []byte, matched int) (rest []byte, nowMatched int, value []byte, found bool) {
	var unpacked [maxSuffixBytes]byte
	for len(data) > 0 && isNamed(data[0]) {
		h := readNamed(data)
		if h.keep() <= matched {
			suffix := h.appendSuffix(unpacked[:0], data)
			if order := bytes.Compare(suffix, key[h.keep():]); order >= 0 {
				return nil, 0, h.value(data), order == 0
			}
			matched = h.keep() + Shared(suffix, key[h.keep():])
		}
		data = data[h.size():]
	}
	return data, matched, nil, false
}
