// Package sortedrun reads and writes sorted runs: immutable sequences of pairs, in order of key.
//
// A run is pages of one to four kilobytes, and then an index and a Bloom filter. The
// bytes are the same in memory as in a file. While a file is in use its index and filter are in memory,
// so a look-up is at most one read of one page. The pages of the files that are in use are kept in a buffer pool,
// as far as they fit, and are verified once, on their way in. Scans and merges always read the files.
//
// The index has the checksums of the pages, and the run's Summary that of the index. So a page
// that is sound in itself, but belongs to another run or another place, is found out too.
//
// A file may also list its pages by the tags of their pairs; see tags.go.
//
// Any goroutine may read a Run.
package sortedrun

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/sys/pread"
)

var (
	// ErrWouldWait ends a look-up that must not wait for the disk, and would have had to.
	ErrWouldWait = errors.New("the page is not in memory")
	// ErrDeleted ends a look-up in a file to which the caller held no reference, and which has gone meanwhile.
	ErrDeleted = errors.New("the run has been deleted")
)

// Summary describes a run. It is kept with the run's name, so a file need not be opened until it is read.
type Summary struct {
	Bytes   int64 // as stored
	Pairs   int64
	Logical int64 // the bytes of its keys and values

	indexBytes int64
	indexSum   uint32
}

// Append encodes s.
func (s *Summary) Append(b []byte) []byte {
	return wire.Uint(wire.Int(wire.Int(wire.Int(wire.Int(b, s.Bytes), s.Pairs), s.Logical), s.indexBytes), s.indexSum)
}

// ReadSummary decodes a Summary.
func ReadSummary(r *wire.Reader) Summary {
	return Summary{r.Int(), r.Int(), r.Int(), r.Int(), uint32(r.Uint())}
}

// Run is a sorted run, in memory or in a file.
type Run struct {
	reader     atomic.Pointer[reader]     // nil while its index is not in memory
	descriptor atomic.Pointer[descriptor] // nil while its file is not open
	Summary
	Number uint64 // of its file, or zero

	folder  *Folder
	refs    atomic.Int32
	deleted atomic.Bool

	extent  atomic.Pointer[Extent] // nil until the index of its file has been read
	archive atomic.Bool

	table atomic.Pointer[bufferpool.Table] // nil unless the run is in use

	// These change only under the folder's lock.
	served  atomic.Bool // see Use
	listing uint64      // the number of the last SetUses that named the run, or zero if it is not in use
}

// Extent is the first and the last key of a run.
type Extent struct{ First, Last string }

// Extent returns that of a run in a file, or nil if its index has never been in memory. It does not wait.
func (r *Run) Extent() *Extent { return r.extent.Load() }

// MarkArchive says that a run is large, and seldom has the key that is sought. Its filter is then the first thing to
// shrink when the folder is short of memory, and more look-ups of keys that the run lacks will read a page.
func (r *Run) MarkArchive() { r.archive.Store(true) }

// reader is what a run has in memory.
type reader struct {
	index
	data    []byte                  // all of a run that has no file
	locator atomic.Pointer[locator] // nil until a key is looked up

	// encoded is the memory of a file's index, if a Recycler may take that. pins counts those who forbid it.
	encoded []byte
	pins    atomic.Int32

	used            atomic.Bool // since the folder last asked
	bytes           int64       // of the index, with its locator, and the filter if it has one
	lostFilterBytes int64       // by how much the file's filter is larger than the reader's
	folds           int         // how often the filter has been made smaller
}

func newReader(encodedIndex []byte) *reader {
	rd := &reader{index: readIndex(encodedIndex)}
	rd.bytes = int64(len(encodedIndex) + rd.pages()*locatorBytesPerPage)
	rd.used.Store(true)
	return rd
}

// withSmallerFilter returns a reader of the same file whose filter has been folded, or else dropped. It does not keep
// rd's encoded index in memory.
func (rd *reader) withSmallerFilter() *reader {
	x := rd.index
	if x.filter = nil; rd.folds < maxFolds {
		x.filter = rd.filter.folded()
	}
	lostBytes := len(rd.filter) - len(x.filter)
	smaller := newReader(x.append(make([]byte, 0, int(rd.bytes)-lostBytes-rd.pages()*locatorBytesPerPage)))
	smaller.folds, smaller.lostFilterBytes = rd.folds+1, rd.lostFilterBytes+int64(lostBytes)
	smaller.locator.Store(rd.locator.Load())
	return smaller
}

func (rd *reader) locatorOfPages() *locator {
	if rd.locator.Load() == nil {
		rd.locator.CompareAndSwap(nil, newLocator(&rd.index))
	}
	return rd.locator.Load()
}

// descriptor is a run's open file.
type descriptor struct {
	file  vfs.File
	fd    uintptr
	users atomic.Int32 // the folder is one, until it closes the file
	used  atomic.Bool  // since the folder last asked
}

// InMemory returns the run that has those bytes, and keeps them.
func InMemory(s Summary, data []byte) *Run {
	// One object is quicker for the collector to mark than two, and a node has tens of thousands of such runs.
	both := &struct {
		run Run
		rd  reader
	}{Run{Summary: s}, reader{index: readIndex(data[s.Bytes-s.indexBytes:]), data: data}}
	both.run.reader.Store(&both.rd)
	return &both.run
}

// Lost returns a stand-in for a run in memory whose bytes are lost. It has no pairs, and serves only to be given up.
func Lost(s Summary) *Run {
	r := &Run{Summary: s}
	r.reader.Store(new(reader))
	return r
}

// InFile reports whether the run is not in memory.
func (r *Run) InFile() bool { return r.Number != 0 }

// Data returns the bytes of a run that is in memory.
func (r *Run) Data() []byte { return r.reader.Load().data }

// Filter returns that of a run in memory. It lies in the run's Data.
func (r *Run) Filter() Filter { return r.reader.Load().filter }

// Ref keeps the run's file from being deleted, or its memory from being recycled, until Unref. The caller must be sure
// that a file has another reference meanwhile, and that a run in memory has not been retired.
func (r *Run) Ref() {
	if r.refs.Add(1) == 1 && r.InFile() {
		panic(fmt.Sprintf("%s was taken up after its last reference had gone", r.name()))
	}
}

// Unref gives up a reference. After the last, the folder's next Sweep deletes the file.
func (r *Run) Unref() {
	if r.refs.Add(-1) == 0 && r.InFile() {
		r.folder.discard(r)
	}
}

func (d *descriptor) acquire() bool {
	for users := d.users.Load(); users > 0; users = d.users.Load() {
		if d.users.CompareAndSwap(users, users+1) {
			return true
		}
	}
	return false
}

func (d *descriptor) release() {
	if d.users.Add(-1) == 0 {
		_ = d.file.Close() // it was only read
	}
}

// open returns the run's reader, which stays good until the caller leaves its Section of the folder's Recycler.
func (r *Run) open(wait bool) (*reader, error) {
	rd := r.reader.Load()
	switch {
	case rd == nil && wait:
		return r.loadIndex()
	case rd == nil:
		return nil, ErrWouldWait
	case !rd.used.Load():
		rd.used.Store(true)
	}
	return rd, nil
}

func (r *Run) loadIndex() (*reader, error) {
	encoded := buffers.Get(int(r.indexBytes))[:r.indexBytes]
	if err := r.read(encoded, r.Bytes-r.indexBytes, true); err != nil {
		return nil, err
	}
	if crc32.Checksum(encoded, castagnoli) != r.indexSum {
		return nil, r.damaged("has an index that fails its checksum")
	}
	return r.folder.keepIndex(r, encoded, false), nil
}

// borrow returns the run's descriptor, which the caller must release.
func (r *Run) borrow(wait bool) (*descriptor, error) {
	switch d := r.descriptor.Load(); {
	case d != nil && d.acquire():
		if !d.used.Load() {
			d.used.Store(true)
		}
		return d, nil
	case wait:
		return r.folder.openFile(r)
	}
	return nil, ErrWouldWait
}

// read fills p from the run's file.
func (r *Run) read(p []byte, offset int64, wait bool) error {
	d, err := r.borrow(wait)
	if err != nil {
		return err
	}
	defer d.release()
	if wait {
		reading := &r.folder.reading[r.folder.round.Load()%2]
		reading.Add(1)
		defer reading.Add(-1)
	}
	switch {
	case d.fd == vfs.InvalidFd && wait:
		_, err = d.file.ReadAt(p, offset)
	case wait:
		_, err = pread.At(d.fd, d.file, p, offset, &r.folder.waits)
	case d.fd == vfs.InvalidFd:
		return ErrWouldWait
	case !pread.Cached(d.fd, p, offset):
		r.folder.prefetch(d, offset, int64(len(p)))
		return ErrWouldWait
	}
	// Once a run is deleted another may overwrite its file, so the read ends as if it had found the file closed.
	switch isDeleted := r.deleted.Load(); {
	case isDeleted && wait:
		return ErrDeleted
	case isDeleted:
		return ErrWouldWait
	case errors.Is(err, io.EOF):
		return r.damaged("is too short")
	case err != nil:
		return ReadError(r.name(), err)
	}
	return nil
}

// BytesWithin returns the size of the pages that may have keys from lower up to upper, which is
// no bound if it is empty. It may read the index, and leaves any error for a look-up to meet.
func (r *Run) BytesWithin(lower, upper []byte) int64 {
	rd, err := r.openPinned(true)
	defer rd.unpin()
	if err != nil {
		return r.Bytes
	}
	from, to := rd.pagesWithin(lower, upper)
	return rd.offset(to) - rd.offset(from)
}

func (r *Run) name() string { return r.folder.path(r.Number) }

// ErrDamaged is corruption that is confined to the bytes of some runs.
var ErrDamaged = fmt.Errorf("%w", pebble.ErrCorruption)

// ReadError classifies the error, if any, of a read from a file that holds runs. A bad sector is ErrDamaged, and also
// pread.ErrUnreadable.
func ReadError(path string, err error) error {
	if err = pread.Mark(path, err); errors.Is(err, pread.ErrUnreadable) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func (r *Run) damaged(how string) error {
	return fmt.Errorf("%w: the file %s %s", ErrDamaged, r.name(), how)
}

// verify checks that data is the run's page of that number.
func (r *Run) verify(rd *reader, page int, data []byte) error {
	switch {
	case crc32.Checksum(data, castagnoli) == rd.checksum(page):
		return nil
	case r.InFile():
		return r.damaged("has a page that fails its checksum")
	}
	return fmt.Errorf("%w: a page in memory fails its checksum", ErrDamaged)
}

// endsWithPage reports whether a frame of the buffer pool still has a page after its directory.
func (x *index) endsWithPage(frame []byte, page int) bool {
	start := len(frame) - int(x.offset(page+1)-x.offset(page))
	return start >= 0 && crc32.Checksum(frame[start:], castagnoli) == x.checksum(page)
}

// scratch is the memory of one look-up.
type scratch struct {
	value [16]byte
	page  [2 * maxPageBytes]byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Get passes a key's value, if the run has one, to use, which must not keep it. hash is the key's Hash.
// It asks this run alone, and not the buffer pool. Commands use a Finder.
func (r *Run) Get(key []byte, hash uint64, wait bool, use func(value []byte) error) (found bool, err error) {
	rd, err := r.openPinned(wait)
	defer rd.unpin()
	if err != nil || !rd.filter.MayHold(NewProbe(hash)) {
		return false, err
	}
	i, possible := rd.locate(key)
	if !possible {
		return false, nil
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	data, err := r.readPage(rd, i, s.page[:], wait)
	if err != nil {
		return false, err
	}
	value, found := page.Find(data, key, s.value[:])
	if !found {
		return false, nil
	}
	return true, use(value)
}

// readPage returns one page, verified. It reads it into buffer if it fits.
func (r *Run) readPage(rd *reader, page int, buffer []byte, wait bool) ([]byte, error) {
	data, err := r.load(rd, page, page+1, buffer, wait)
	if err != nil {
		return nil, err
	}
	return data, r.verify(rd, page, data)
}

// load returns the pages from one up to another, unverified. It reads them into buffer if they fit.
func (r *Run) load(rd *reader, from, to int, buffer []byte, wait bool) ([]byte, error) {
	start, end := rd.offset(from), rd.offset(to)
	switch size := int(end - start); {
	case rd.data != nil:
		return rd.data[start:end], nil
	case size <= cap(buffer):
		buffer = buffer[:size]
	case !wait:
		return nil, ErrWouldWait // so much is not worth reading twice
	default:
		buffer = slices.Grow(buffer[:0], size)[:size]
	}
	return buffer, r.read(buffer, start, wait)
}
