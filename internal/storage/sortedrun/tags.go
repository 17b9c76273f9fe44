package sortedrun

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sort"

	"github.com/larchkv/larch/internal/base/wire"
)

// This file is the secondary index of a run's file. Whoever writes the file may give each pair some tags, and the file
// then lists, in order of tag, the pages that have each. Such an entry is a posting.
//
// The postings lie in blocks between the last page and the index, and are read only by those who search by tag. The
// index ends with the writer's note and a directory of the blocks. A build that knows nothing of tags copies all that
// with the file, and reads none of it.
//
// Invariant: the postings follow from the file's pairs alone. So a file without them, or with a block that fails its
// checksum, has lost nothing, and is searched by reading all its pages.

// A Tag is something by which pairs are found. It is below MaxTag.
type Tag uint64

// MaxTag leaves room in a posting for the number of a page.
const MaxTag Tag = 1 << (64 - pageBits)

// TagSpan is the tags from one up to another.
type TagSpan struct{ From, To Tag }

// Contains reports whether a tag lies within the span.
func (s TagSpan) Contains(tag Tag) bool { return s.From <= tag && tag < s.To }

// posting is a tag, followed by the number of a page in pageBits.
type posting uint64

const (
	pageBits = 24
	// blockPostings make a block of about a page and a half.
	blockPostings = 512
	// The directory has the first tag of each block, where the block ends, and its checksum.
	blockEntryBytes = 16
)

// Tag gives a tag to the pair that was just added. It counts only if SetNote is called too.
func (w *Writer) Tag(tag Tag) {
	w.postings = append(w.postings, posting(tag)<<pageBits|posting(len(w.ends)))
}

// Postings is how often Tag has been called. Each takes 16 bytes of memory until the run is finished.
func (w *Writer) Postings() int { return len(w.postings) }

// SetNote says that every pair has been given its tags. The note must not be empty. It is kept with the file's index,
// and is for whatever the tags cannot say. A Writer that is told timestamps takes none.
func (w *Writer) SetNote(note []byte) { w.note = note }

// appendPostings follows the last page. It returns the end of the index.
func (w *Writer) appendPostings() (trailer []byte) {
	// Earlier builds take whatever ends an index for the latest timestamps of its pages. These pass over none.
	for range w.ends {
		trailer = binary.LittleEndian.AppendUint32(trailer, math.MaxUint32)
	}
	trailer = wire.Bytes(trailer, w.note)
	pagesEnd := len(w.buffer)
	for block := range slices.Chunk(slices.Compact(sortByTag(w.postings)), blockPostings) {
		start, last := len(w.buffer), block[0].tag()
		for _, p := range block {
			w.buffer, last = wire.Uint(wire.Uint(w.buffer, p.tag()-last), uint64(p.page())), p.tag()
		}
		trailer = binary.LittleEndian.AppendUint64(trailer, uint64(block[0].tag()))
		trailer = binary.LittleEndian.AppendUint32(trailer, uint32(len(w.buffer)-pagesEnd))
		trailer = binary.LittleEndian.AppendUint32(trailer, crc32.Checksum(w.buffer[start:], castagnoli))
	}
	w.start, w.postings = len(w.buffer), nil
	return trailer
}

func (p posting) tag() Tag  { return Tag(p >> pageBits) }
func (p posting) page() int { return int(p & (1<<pageBits - 1)) }

// sortByTag keeps each tag's postings in the order of their pages. It is a radix sort, which takes a fifth of the time
// of slices.Sort, and a compaction cannot yield meanwhile.
func sortByTag(postings []posting) []posting {
	const digitBits = 10
	sorted := make([]posting, len(postings))
	for shift := pageBits; shift < 64; shift += digitBits {
		var starts [1 << digitBits]int
		for _, p := range postings {
			starts[p>>shift%(1<<digitBits)]++
		}
		for digit, start := 0, 0; digit < len(starts); digit++ {
			starts[digit], start = start, start+starts[digit]
		}
		for _, p := range postings {
			place := &starts[p>>shift%(1<<digitBits)]
			sorted[*place] = p
			*place++
		}
		postings, sorted = sorted, postings
	}
	return postings
}

// tags returns the file's note and its directory of blocks. The note is empty if the run has no tags.
func (x *index) tags() (note, directory []byte) {
	if len(x.latest) <= x.pages()*latestBytes {
		return nil, nil
	}
	r := wire.Read(x.latest[x.pages()*latestBytes:])
	return r.Bytes(), r.Rest()
}

// eachPosting passes visit the file's postings from a tag on, in order, until it returns false.
// It reports false if the run has no tags, or if visit may have missed some.
func (r *Run) eachPosting(rd *reader, from Tag, visit func(tag Tag, page int) bool) (isSound bool, _ error) {
	note, directory := rd.tags()
	entry := func(block int) []byte { return directory[block*blockEntryBytes:] }
	blocks := len(directory) / blockEntryBytes
	first := sort.Search(blocks, func(block int) bool { return Tag(binary.LittleEndian.Uint64(entry(block))) >= from })
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	for block := max(first-1, 0); block < blocks; block++ {
		start, end := int64(0), int64(binary.LittleEndian.Uint32(entry(block)[8:]))
		if block > 0 {
			start = int64(binary.LittleEndian.Uint32(entry(block - 1)[8:]))
		}
		if end < start || end-start > int64(len(s.page)) || !r.InFile() {
			return false, nil
		}
		data := s.page[:end-start]
		if err := r.read(data, rd.offset(rd.pages())+start, true); err != nil {
			return false, err
		}
		if crc32.Checksum(data, castagnoli) != binary.LittleEndian.Uint32(entry(block)[12:]) {
			return false, nil
		}
		tag := Tag(binary.LittleEndian.Uint64(entry(block)))
		for in := wire.Read(data); in.More(); {
			tag += Tag(in.Uint())
			page := in.Uint()
			if in.Err() != nil || page >= uint64(rd.pages()) {
				return false, nil
			}
			if tag >= from && !visit(tag, int(page)) {
				return true, nil
			}
		}
	}
	return len(note) > 0, nil
}

// EachTag passes visit a tag for each of the file's pages that has it, in order from one on, until it returns false.
// It reports false if the run has no tags, or if visit may have missed some.
func (r *Run) EachTag(from Tag, visit func(Tag) bool) (isSound bool, _ error) {
	rd, err := r.openPinned(true)
	defer rd.unpin()
	if err != nil {
		return false, err
	}
	return r.eachPosting(rd, from, func(tag Tag, _ int) bool { return visit(tag) })
}
