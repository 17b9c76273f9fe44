package sortedrun

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/page"
)

const (
	// pageBytes keeps the search of a page, which is linear, to a fraction of a microsecond.
	pageBytes = 1000
	// archivePageBytes makes an index a quarter of the size, and costs the disk no more than a small page does.
	archivePageBytes = 4000
	// changesPageBytes is large, since the first changes of a page have nothing to resemble, and none is looked up.
	changesPageBytes = 8000
	// A page takes leastPagePairs, and as many times a key's length, unless it reaches maxPageBytes.
	// With large values or long keys, the index would otherwise be a large part of the run.
	leastPagePairs, maxPageBytes = 12, 16 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Writer makes a run of pairs in ascending order. It does no I/O: a File drains it, or it ends in memory.
type Writer struct {
	// Archive, if it is set before the first pair, gives the run larger pages, and marks it: see Run.MarkArchive.
	Archive bool
	// ExpectedBytes, if it is set before the run's file is created, lets that overwrite a spare of about this size.
	ExpectedBytes int64

	summary Summary
	filter  Filter
	hashes  []uint64 // of the open page, which the filter has yet to take
	builder page.Builder

	buffer  []byte
	drained int64 // the bytes that came before the buffer
	start   int   // of the open page, in the buffer
	pairs   int   // in the open page
	wanted  int   // the size of a page

	first      []byte // key
	separators []byte // each after its length
	ends       []pageEnd
	// entries and tails are only lent to the index, while it is encoded.
	entries, tails []byte

	timestamped bool          // NoteTimestamp has been called
	openLatest  time.Duration // the latest timestamp in the open page
	latest      []byte        // see index

	postings []posting // see tags.go
	note     []byte
}

// spareWriters have ended, and lend their memory to the next. Making a run thus allocates little but the run.
var spareWriters = sync.Pool{New: func() any { return new(Writer) }}

// NewWriter returns a Writer whose filter suits that many keys. With zero it makes none.
// Once it has been made into a run, it must not be used.
func NewWriter(layout page.Layout, keys int64) *Writer {
	w := spareWriters.Get().(*Writer)
	*w = Writer{
		filter: newFilter(w.filter, keys), builder: w.builder,
		buffer: w.buffer[:0], separators: w.separators[:0], ends: w.ends[:0], latest: w.latest[:0],
		first: w.first[:0], hashes: w.hashes[:0], entries: w.entries, tails: w.tails,
	}
	w.builder.Layout = layout
	w.builder.Begin()
	return w
}

// maxKeptBytes bounds the buffer of a spare Writer.
const maxKeptBytes = 1 << 20

// release makes a finished Writer a spare, unless it is unusually large. The buffer has held the index, and so tells.
func (w *Writer) release() {
	if w.postings = nil; cap(w.buffer) <= maxKeptBytes {
		spareWriters.Put(w)
	}
}

// Add appends a pair.
func (w *Writer) Add(key, value []byte) {
	w.makeRoom(key, value)
	w.buffer = w.builder.Append(w.buffer, key, value)
}

// AddFrom is Add of a Merge's pair, and copies the parts that need not be packed again.
// follows says that the last pair to be added is the one that the Merge had before.
func (w *Writer) AddFrom(m *Merge, follows bool) {
	w.makeRoom(m.Key, m.Value)
	w.buffer = w.builder.AppendFrom(w.buffer, &m.current.Cursor, follows && m.sameSource)
}

// CopyStretch follows AddFrom. If the Merge's next pairs are all from the same run, and none is a deletion, it may add
// some of them too, for much less than AddFrom would take. The Merge passes over those. It returns how many they were.
// A Writer that makes a filter or is told timestamps needs each key, and adds none.
func (w *Writer) CopyStretch(m *Merge) (pairs int) {
	if len(w.filter) > 0 || w.timestamped {
		return 0
	}
	var copied page.Stretch
	w.buffer, copied = w.builder.CopyStretch(w.buffer, &m.current.Cursor, m.limit(), w.wanted-(len(w.buffer)-w.start))
	w.pairs += copied.Pairs
	w.summary.Pairs += int64(copied.Pairs)
	w.summary.Logical += int64(copied.LogicalBytes)
	return copied.Pairs
}

func (w *Writer) pageBytes() int {
	switch {
	case w.builder.Layout == page.Changes:
		return changesPageBytes
	case w.Archive:
		return archivePageBytes
	}
	return pageBytes
}

// makeRoom ends the open page if it is full, and counts a pair that is about to be appended.
func (w *Writer) makeRoom(key, value []byte) {
	switch size := len(w.buffer) - w.start; {
	case w.summary.Pairs == 0:
		w.first, w.wanted = append(w.first, key...), w.pageBytes()
		if w.Archive {
			w.filter = w.filter.foldable()
		}
	case size >= w.wanted && size >= leastPagePairs*len(key) && w.pairs >= leastPagePairs, size+len(value) >= maxPageBytes:
		w.separators = wire.Bytes(w.separators, key[:page.Shared(key, w.builder.Key())+1])
		w.endPage()
	}
	w.pairs++
	w.summary.Pairs++
	w.summary.Logical += int64(len(key) + len(value))
	if len(w.filter) > 0 {
		w.hashes = append(w.hashes, Hash(key))
	}
}

// NoteTimestamp gives the timestamp of the pair that was just added. It must be called for all pairs or for none.
// Readers that want only recent pairs can then pass over the pages of a file that have none.
func (w *Writer) NoteTimestamp(at time.Duration) {
	w.timestamped, w.openLatest = true, max(w.openLatest, at)
}

// Drained is how many bytes have gone to a File.
func (w *Writer) Drained() int64 { return w.drained }

// Buffered is how many bytes the Writer holds.
func (w *Writer) Buffered() int { return len(w.buffer) }

// Drainable is how many of those a File's Drain would write. It leaves the page that has not ended.
func (w *Writer) Drainable() int { return w.start }

func (w *Writer) endPage() {
	for _, hash := range w.hashes { // together, so that the cache misses overlap
		w.filter.add(NewProbe(hash))
	}
	w.hashes = w.hashes[:0]
	w.ends = append(w.ends, pageEnd{w.drained + int64(len(w.buffer)), crc32.Checksum(w.buffer[w.start:], castagnoli)})
	if w.timestamped {
		w.latest = binary.LittleEndian.AppendUint32(w.latest, secondOf(w.openLatest))
	}
	w.start, w.pairs, w.openLatest = len(w.buffer), 0, 0
	w.builder.Begin()
}

// drain passes the pages that are complete to write, and forgets them.
func (w *Writer) drain(write func([]byte) (int, error)) error {
	_, err := write(w.buffer[:w.start])
	w.drained, w.buffer, w.start = w.drained+int64(w.start), slices.Delete(w.buffer, 0, w.start), 0
	return err
}

// finish adds the index, which it returns, to the buffer.
func (w *Writer) finish(inFile bool) (encoded []byte) {
	x := index{filter: w.filter, prefix: w.first[:page.Shared(w.first, w.builder.Key())]}
	if inFile {
		x.first, x.last = w.first, w.builder.Key()
	}
	if w.pairs > 0 {
		w.endPage()
		x.entries, x.tails = w.entries[:0], w.tails[:0]
		x.addPage(nil, w.ends[0])
		r := wire.Read(w.separators)
		for _, end := range w.ends[1:] {
			x.addPage(r.Bytes()[len(x.prefix):], end)
		}
		w.entries, w.tails = x.entries, x.tails
	}
	if x.latest = w.latest; inFile && len(w.note) > 0 {
		x.latest = w.appendPostings()
	}
	w.buffer = x.append(w.buffer)
	encoded = w.buffer[w.start:]
	w.start = len(w.buffer)
	w.summary.Bytes = w.drained + int64(len(w.buffer))
	w.summary.indexBytes, w.summary.indexSum = int64(len(encoded)), crc32.Checksum(encoded, castagnoli)
	return encoded
}

// InMemory ends a Writer that no File has drained.
func (w *Writer) InMemory() *Run {
	w.finish(false)
	if spare := cap(w.buffer) - len(w.buffer); len(w.buffer) > maxKeptBytes && spare < len(w.buffer)/16 {
		return InMemory(w.summary, w.buffer) // it would not be used again, so a copy would only make garbage
	}
	defer w.release()
	return InMemory(w.summary, buffers.Clone(w.buffer))
}
