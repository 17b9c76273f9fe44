package sortedrun

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/sys/pread"
)

// This file brings the files in which keys are looked up into memory, before the look-ups would.
// None of it changes an answer, and it leaves any error for a look-up to meet. It needs no references to the runs.

// Use is a file in which keys are being looked up.
type Use struct {
	Run   *Run
	Class bufferpool.Class // of its pages
	// Served says that callers wait for those look-ups. The indexes of such files are the last to be evicted.
	Served bool
}

// SetUses says in which files keys are now looked up. Only those have pages in the buffer pool. It passes needsWarming
// the place of each file that was not served until now, or whose filter has shrunk and would now fit whole.
func (f *Folder) SetUses(uses []Use, needsWarming func(place int)) {
	var closing []*bufferpool.Table
	f.mu.Lock()
	f.listings++
	room := f.indexes.roomForFilters()
	for i, use := range uses {
		r := use.Run
		if r.deleted.Load() || f.closed {
			continue
		}
		if r.listing == 0 {
			f.used.add(r)
		}
		r.listing = f.listings
		if table := r.table.Load(); table != nil && table.Class() != use.Class {
			closing = append(closing, r.table.Swap(nil))
		}
		wasServed := r.served.Load()
		if use.Served != wasServed {
			f.indexes.setServed(r, use.Served)
		}
		if rd := r.reader.Load(); rd != nil && 0 < rd.lostFilterBytes && rd.lostFilterBytes <= room {
			room -= rd.lostFilterBytes
			needsWarming(i)
		} else if use.Served && !wasServed {
			needsWarming(i)
		}
	}
	for _, r := range slices.Backward(f.used.runs) {
		if r.listing != f.listings {
			closing = f.endUse(r, closing)
		}
	}
	f.mu.Unlock()
	closeTables(closing)
	for _, use := range uses {
		use.Run.admitPages(use.Class)
	}
}

// endUse appends the run's table, if it has one, to those that the caller must close. The folder must be locked.
func (f *Folder) endUse(r *Run, closing []*bufferpool.Table) []*bufferpool.Table {
	if f.used.remove(r) {
		r.listing = 0
		f.indexes.setServed(r, false)
	}
	if table := r.table.Swap(nil); table != nil {
		return append(closing, table)
	}
	return closing
}

// admitPages has the buffer pool take the pages of a file that is in use, unless its index is not in memory.
func (r *Run) admitPages(class bufferpool.Class) {
	f, rd := r.folder, r.reader.Load()
	if rd == nil || r.table.Load() != nil {
		return
	}
	table := f.pool.NewTable(class, rd.pages(), r.PageBytes())
	f.mu.Lock()
	taken := r.listing != 0 && r.table.CompareAndSwap(nil, table)
	f.mu.Unlock()
	if !taken {
		table.Close()
	}
}

func closeTables(tables []*bufferpool.Table) {
	for _, table := range tables {
		table.Close()
	}
}

// WarmIndex opens a file that is in use, and loads its index. From then on the buffer pool takes its pages.
func (r *Run) WarmIndex(class bufferpool.Class) {
	f := r.folder
	if rd := r.reader.Load(); rd != nil && f.hasRoomForFilter(rd) {
		_, _ = r.loadIndex()
	}
	rd, err := r.openPinned(true)
	defer rd.unpin()
	if err != nil {
		return
	}
	rd.locatorOfPages()
	if d, err := r.borrow(true); err == nil {
		d.release()
	}
	r.admitPages(class)
}

// hasRoomForFilter reports whether a reader has lost some of its filter, and could have that back.
func (f *Folder) hasRoomForFilter(rd *reader) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return rd.lostFilterBytes > 0 && rd.lostFilterBytes <= f.indexes.roomForFilters()
}

// Warmer reads the pages of served files, for one goroutine at a time. The zero Warmer is ready for use.
type Warmer struct {
	buffer  []byte
	indexer page.Indexer
}

// WarmBytes is how much of a file a Warmer reads at once. That takes a third of a millisecond of CPU.
const WarmBytes = 224 << 10

// PageBytes is the size of all the run's pages.
func (r *Run) PageBytes() int64 { return r.Bytes - r.indexBytes }

// IsServed reports whether the run is still served, once WarmIndex has been called.
func (r *Run) IsServed() bool { return r.served.Load() && r.table.Load() != nil }

// IsArchive reports whether MarkArchive applies to the run.
func (r *Run) IsArchive() bool { return r.archive.Load() }

// IntoPool loads the pages that begin within WarmBytes of an offset into the buffer pool.
// It reports whether there was room for them, without evicting any but Passing ones.
func (w *Warmer) IntoPool(r *Run, offset int64) (hadRoom bool) {
	rd, table := r.reader.Load(), r.table.Load()
	if rd == nil || table == nil || !rd.pin() {
		return true
	}
	defer rd.unpin()
	from, to := rd.firstPageFrom(offset), rd.firstPageFrom(offset+WarmBytes)
	if from < to && !r.folder.pool.Takes(int(rd.offset(to)-rd.offset(to-1))) {
		to-- // it may be a megabyte
	}
	if from == to {
		return true
	}
	r.readAhead(offset)
	pages, err := r.load(rd, from, to, w.buffer, true)
	if err != nil {
		return true
	}
	w.buffer = pages
	for number := from; number < to; number++ {
		data := pages[rd.offset(number)-rd.offset(from) : rd.offset(number+1)-rd.offset(from)]
		if table.Of(number) != 0 || r.verify(rd, number, data) != nil {
			continue
		}
		if !table.Load(number, w.indexer.Directory(data), data) {
			return false
		}
	}
	return true
}

// IntoKernel has the kernel cache WarmBytes of a served file from an offset, unless it seems to have them.
func (w *Warmer) IntoKernel(r *Run, offset int64) {
	if !r.IsServed() {
		return
	}
	if cached := r.readAhead(offset); !cached {
		size := int(min(WarmBytes, r.PageBytes()-offset))
		w.buffer = slices.Grow(w.buffer[:0], size)[:size]
		_ = r.read(w.buffer, offset, true) // so as not to run ahead of the disk
	}
}

// readAhead reports whether the kernel seems to have cached a file at an offset. If not, it has the disk begin on
// enough from there on to use its bandwidth, and not so much that a sync of the log would wait long.
func (r *Run) readAhead(offset int64) (cached bool) {
	const probeBytes, aheadBytes = 4 << 10, 8 * WarmBytes
	d, err := r.borrow(true)
	if err != nil {
		return false
	}
	defer d.release()
	var probe [probeBytes]byte
	end := min(offset+aheadBytes, r.PageBytes())
	for _, at := range [...]int64{offset, max(offset, end-probeBytes)} {
		if d.fd == vfs.InvalidFd || !pread.Cached(d.fd, probe[:min(probeBytes, end-at)], at) {
			for ; offset < end; offset += WarmBytes { // the kernel may cut a long request short
				_ = d.file.Prefetch(offset, WarmBytes)
			}
			return false
		}
	}
	return true
}
