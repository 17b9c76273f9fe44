package page

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A directory lets a search begin in the middle of a page, and so read a sixth of it. It is made when a page comes
// into memory, and lies just before the page. It is no part of the disk format.
//
// It lists restarts: pairs whose keys part from their predecessors' within four bytes of the prefix that all the page's
// keys share. Those bytes, up to the first that differs, are the restart's separator. They tell how much of a key the
// pair before has matched, which is all that a search carries from one pair to the next, beside a length and ends.
//
//	header    the number of restarts, the length of the prefix, where the first key lies, its length: 16 bits each
//	restart   the separator, padded with zeros: 32 bits. Where the pair lies: 16. The ends of the value before: 16.
const (
	directoryHeaderBytes, restartBytes, separatorBytes = 8, 8, 4
	// blockBytes is about how far apart restarts are.
	blockBytes = 160

	// HeadBytes is about how much of a directory and its page Narrow reads.
	HeadBytes = 88
)

// outline is what a directory needs to know of a pair. Outlines sort by how much their pairs keep.
// From the highest bits down, 16 each: that, where the pair lies, the length of the key before, and the ends before.
type outline uint64

func (o outline) keep() int         { return int(o >> 48) }
func (o outline) at() int           { return int(uint16(o >> 32)) }
func (o outline) lengthBefore() int { return int(uint16(o >> 16)) }

// Indexer makes directories. The zero Indexer is ready for use.
type Indexer struct {
	outlines  []outline
	suffix    []byte
	directory []byte
}

// Directory returns that of a page that a Builder wrote. It is valid until the next call.
func (x *Indexer) Directory(data []byte) []byte {
	x.directory = append(x.directory[:0], make([]byte, directoryHeaderBytes)...)
	blocks := len(data) / blockBytes
	if blocks < 2 || len(data) > math.MaxUint16 || data[0] != 0 {
		return x.directory
	}
	pairs := x.outline(data)
	if blocks = min(blocks, len(pairs)/2); blocks < 2 {
		return x.directory
	}
	_, first, _, _, _ := readInFull(data)
	prefix := slices.Min(pairs[1:]).keep()
	known, knownBytes := 0, separatorOf(first[prefix:]) // a pair, and what follows the prefix in its key
	for block := 1; block < blocks; block++ {
		// The pair that keeps least has the shortest separator. It is sought in half a block's width.
		from, to := len(pairs)*(4*block-1)/(4*blocks), len(pairs)*(4*block+1)/(4*blocks)
		best := slices.Min(pairs[from:to])
		knowsLength := data[best.at()] < brief || best.lengthBefore() == len(first)
		if best.keep() >= prefix+separatorBytes || !knowsLength {
			continue
		}
		place := from + slices.Index(pairs[from:to], best)
		known, knownBytes = place, x.afterPrefix(data, pairs[known+1:place+1], prefix, knownBytes)
		padding := 8 * (prefix + separatorBytes - 1 - best.keep())
		if separator := knownBytes >> padding; byte(separator) != 0 { // a zero could not be told from the padding
			x.directory = binary.LittleEndian.AppendUint32(x.directory, separator<<padding)
			x.directory = binary.LittleEndian.AppendUint32(x.directory, uint32(best.at())|uint32(best)<<16)
		}
	}
	restarts := (len(x.directory) - directoryHeaderBytes) / restartBytes
	firstAt := bytes.Index(data, first)
	for i, field := range [...]int{restarts, prefix, firstAt, len(first)} {
		binary.LittleEndian.PutUint16(x.directory[2*i:], uint16(field))
	}
	return x.directory
}

// briefSizes has the size of a brief pair, by its first byte.
var briefSizes = func() (sizes [256]uint8) {
	for head := brief; head < len(sizes); head++ {
		sizes[head] = uint8(1 + (head&maxDigits+1)/2 + head>>4&maxMiddle)
	}
	return sizes
}()

// outline steps over a page's pairs, and rebuilds no key. It returns none if any is dated, and so depends on all before it.
func (x *Indexer) outline(data []byte) []outline {
	x.outlines = slices.Grow(x.outlines[:0], len(data))
	pairs, count := x.outlines[:len(data)], 0
	var length int
	var before outline // the length and the ends
	for at := 0; at < len(data); count++ {
		head := data[at]
		if head >= brief {
			pairs[count] = outline(length-int(head&maxDigits))<<48 | outline(at)<<32 | before
			at += int(briefSizes[head])
			continue
		}
		if isDated(head) {
			return nil
		}
		if isNamed(head) { // no brief pair follows one
			h := readNamed(data[at:])
			pairs[count] = outline(h.keep())<<48 | outline(at)<<32
			at += h.size()
			continue
		}
		keep, tail, value, rest, _ := readInFull(data[at:])
		pairs[count] = outline(keep)<<48 | outline(at)<<32
		at, length = len(data)-len(rest), keep+len(tail)
		e := endsOf(value)
		before = outline(length)<<16 | outline(e.last)<<8 | outline(e.first)
	}
	return pairs[:count]
}

// afterPrefix returns the four bytes that follow the prefix in the key of the last of some pairs, given those of the
// pair before the first. Where a key is too short, they are anything.
func (x *Indexer) afterPrefix(data []byte, pairs []outline, prefix int, before uint32) uint32 {
	var after [separatorBytes]byte
	binary.BigEndian.PutUint32(after[:], before)
	unknown := prefix + separatorBytes // the bytes from here on have been found
	for _, pair := range slices.Backward(pairs) {
		if pair.keep() < unknown {
			x.suffix = appendSuffix(x.suffix[:0], data[pair.at():])
			copy(after[pair.keep()-prefix:unknown-prefix], x.suffix)
			unknown = pair.keep()
		}
	}
	return binary.BigEndian.Uint32(after[:])
}

// appendSuffix appends what the key of a pair, which is not dated, has after the bytes that it keeps.
func appendSuffix(b, pair []byte) []byte {
	switch head := pair[0]; {
	case head >= brief:
		return appendUnpackedDigits(b, word(pair[1:]), int(head&maxDigits))
	case isNamed(head):
		return readNamed(pair).appendSuffix(b, pair)
	}
	_, tail, _, _, _ := readInFull(pair)
	return append(b, tail...)
}

// Narrow returns the only Block that can have a key, given a directory followed by its page.
func Narrow(indexed, key []byte) Block {
	header := binary.LittleEndian.Uint64(indexed)
	count, prefix, firstAt := int(uint16(header)), int(uint16(header>>16)), int(uint16(header>>32))
	restarts := indexed[directoryHeaderBytes:][:count*restartBytes]
	data := indexed[directoryHeaderBytes+len(restarts):]
	if len(key) < prefix || string(key[:prefix]) != string(data[firstAt:][:prefix]) {
		return Block{}
	}
	sought := separatorOf(key[prefix:])
	passed := 0
	for at := 0; at < len(restarts); at += restartBytes {
		isAhead := (uint64(sought) - uint64(binary.LittleEndian.Uint32(restarts[at:]))) >> 63 // no branch to mispredict
		passed += 1 - int(isAhead)
	}
	if passed < count {
		data = data[:binary.LittleEndian.Uint16(restarts[passed*restartBytes+separatorBytes:])]
	}
	if passed == 0 {
		return Block{Pairs: data}
	}
	restart := binary.LittleEndian.Uint64(restarts[(passed-1)*restartBytes:])
	separator := uint32(restart)
	sharedOfSeparator := separatorBytes - 1 - bits.TrailingZeros32(separator)/8
	return Block{
		Pairs:   data[uint16(restart>>32):],
		matched: uint16(prefix + min(bits.LeadingZeros32(sought^separator)/8, sharedOfSeparator)),
		length:  uint16(header >> 48),
		before:  ends{byte(restart >> 48), byte(restart >> 56), true},
	}
}

func separatorOf(rest []byte) uint32 {
	if len(rest) >= separatorBytes {
		return binary.BigEndian.Uint32(rest)
	}
	var padded [separatorBytes]byte
	copy(padded[:], rest)
	return binary.BigEndian.Uint32(padded[:])
}
