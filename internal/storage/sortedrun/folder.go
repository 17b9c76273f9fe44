package sortedrun

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/storage/bufferpool"
	"github.com/larchkv/larch/internal/storage/spares"
	"github.com/larchkv/larch/internal/sys/pread"
)

const suffix = ".run"

// Limits bounds the files that a Folder keeps open and, apart from that, the memory of the indexes and filters
// that it keeps. Nearly every look-up of an id tests all its tree's filters, and very few go on to read a file.
type Limits struct {
	Files int
	Bytes int64
	Pool  *bufferpool.Pool // for the pages of the files that are in use; may be nil
	// Recycler, unless it is nil, takes the indexes that are evicted. Each Finder must then be in one of its Sections.
	Recycler *Recycler
}

// Folder is a directory of runs, each in a numbered file. It does not know which of them matter: its
// owner names those when it opens the folder, and holds a reference to each for as long as a restart might.
type Folder struct {
	fs   vfs.FS
	dir  string
	pool *bufferpool.Pool
	// generation counts the calls of dropStacks. A Stack of an earlier one may have indexes that have been recycled.
	generation atomic.Uint64
	recycler   *Recycler
	_          [64]byte // every look-up reads the above

	lookups    atomic.Uint64 // that Finders have made
	pageReads  atomic.Uint64 // that look-ups have tried, since the pool lacked their pages
	number     atomic.Uint64 // the highest in use
	bytes      atomic.Int64
	waits      pread.Waits
	prefetches atomic.Int32 // that are under way
	// reading counts the reads under way that began in even rounds, and in odd ones; see ReadRound.
	reading [2]atomic.Int64
	round   atomic.Uint64

	stacks stackCaches
	spares *spares.Shelf

	mu             sync.Mutex
	maxDescriptors int
	descriptors    clock
	indexes        indexCache
	used           ring   // see SetUses
	listings       uint64 // counts the calls of SetUses
	sweeps         int
	discarded      []*Run
	closed         bool
}

// OpenFolder opens or creates a folder, and returns the named runs, each with one reference.
// It fails if one of them is missing, and otherwise deletes all others.
func OpenFolder(fs vfs.FS, dir string, limits Limits, named map[uint64]Summary) (*Folder, map[uint64]*Run, error) {
	f, runs, err := adoptFolder(fs, dir, limits, named)
	if err != nil {
		return nil, nil, err
	}
	for _, number := range slices.Sorted(maps.Keys(runs)) {
		if err := runs[number].CheckSize(); err != nil {
			return nil, nil, err
		}
	}
	names, err := fs.List(dir)
	slices.Sort(names)
	for _, name := range names {
		digits, ours := strings.CutSuffix(name, suffix)
		if number, malformed := strconv.ParseUint(digits, 10, 64); ours && malformed == nil && runs[number] == nil {
			err = errors.Join(err, fs.Remove(f.path(number)))
		}
	}
	return f, runs, err
}

// SalvageFolder is OpenFolder for a folder that may have lost files. If it has, it is opened all the same, and nothing
// is deleted.
func SalvageFolder(fs vfs.FS, dir string, limits Limits, named map[uint64]Summary) (*Folder, map[uint64]*Run, error) {
	if f, runs, err := OpenFolder(fs, dir, limits, named); err == nil {
		return f, runs, nil
	}
	return adoptFolder(fs, dir, limits, named)
}

// adoptFolder checks no file, and deletes none.
func adoptFolder(fs vfs.FS, dir string, limits Limits, named map[uint64]Summary) (*Folder, map[uint64]*Run, error) {
	f := &Folder{fs: fs, dir: dir, pool: limits.Pool, recycler: limits.Recycler, maxDescriptors: limits.Files}
	f.spares = spares.NewShelf(fs)
	runs := map[uint64]*Run{}
	if f.indexes.limit = limits.Bytes; f.pool == nil {
		f.pool = bufferpool.New(0)
	}
	if err := errors.Join(fs.MkdirAll(dir, 0o750), syncDir(fs, fs.PathDir(dir))); err != nil {
		return nil, nil, err
	}
	for _, number := range slices.Sorted(maps.Keys(named)) {
		runs[number] = f.adopt(number, named[number])
		f.number.Store(number)
	}
	return f, runs, nil
}

// CheckSize returns ErrDamaged if a run's file is missing, or is not of its size.
func (r *Run) CheckSize() error {
	info, err := r.folder.fs.Stat(r.name())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return r.damaged("is missing")
	case err == nil && info.Size() != r.Bytes:
		return r.damaged(fmt.Sprintf("has %d bytes, and should have %d", info.Size(), r.Bytes))
	}
	return err
}

func (f *Folder) path(number uint64) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf("%08d%s", number, suffix))
}

func (f *Folder) adopt(number uint64, s Summary) *Run {
	r := &Run{Summary: s, Number: number, folder: f}
	r.refs.Store(1)
	f.bytes.Add(s.Bytes)
	return r
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Bytes is the size of the folder's finished files.
func (f *Folder) Bytes() int64 { return f.bytes.Load() }

// LastNumber is that of the newest file. Any that is begun later has a higher one.
func (f *Folder) LastNumber() uint64 { return f.number.Load() }

// DiskReads counts the reads that the page cache could not serve, and their time.
func (f *Folder) DiskReads() (count uint64, took time.Duration) { return f.waits.Total() }

// Lookups counts the searches of Stacks.
func (f *Folder) Lookups() uint64 { return f.lookups.Load() }

// PageReads counts the pages that look-ups have had to ask of their files.
func (f *Folder) PageReads() uint64 { return f.pageReads.Load() }

// IndexBytes returns the memory of the indexes and filters that the folder keeps.
func (f *Folder) IndexBytes() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.indexes.bytes()
}

// ReadRound returns a number that grows with each call, unless a read is still under way from before it last did.
// So one read that hangs stops it, however many others end. Calls must not overlap.
func (f *Folder) ReadRound() uint64 {
	if f.reading[(f.round.Load()+1)%2].Load() == 0 {
		f.round.Add(1)
	}
	return f.round.Load()
}

// openFile returns a descriptor of a run's file, which the caller must release. The folder keeps it too, unless it has come too late.
func (f *Folder) openFile(r *Run) (*descriptor, error) {
	file, err := f.fs.Open(r.name(), vfs.RandomReadsOption)
	switch {
	case err != nil && r.deleted.Load():
		return nil, ErrDeleted
	case errors.Is(err, fs.ErrNotExist):
		return nil, r.damaged("is missing")
	case err != nil:
		return nil, err
	}
	d := &descriptor{file: file, fd: file.Fd()}
	if d.fd != vfs.InvalidFd {
		pread.SkipAccessTimes(d.fd)
	}
	d.users.Store(1)
	d.used.Store(true)
	f.mu.Lock()
	defer f.mu.Unlock()
	if r.descriptor.Load() == nil && !r.deleted.Load() {
		for len(f.descriptors.runs) >= max(f.maxDescriptors, 1) {
			f.closeFile(f.descriptors.victim(func(r *Run) bool { return r.descriptor.Load().used.Swap(false) }))
		}
		d.users.Add(1)
		r.descriptor.Store(d)
		f.descriptors.add(r)
	}
	return d, nil
}

// closeFile gives up the folder's use of a run's descriptor, if it has one. The folder must be locked.
func (f *Folder) closeFile(r *Run) {
	if f.descriptors.remove(r) {
		r.descriptor.Swap(nil).release()
	}
}

// keepIndex returns a reader for a run's index, and keeps it likewise. It replaces one whose filter has shrunk.
func (f *Folder) keepIndex(r *Run, encoded []byte, withLocator bool) *reader {
	rd := newReader(encoded)
	if rd.encoded = encoded; withLocator {
		rd.locatorOfPages()
	}
	if r.Extent() == nil && len(rd.last) > 0 {
		both := string(rd.first) + string(rd.last) // one object for the collector to mark
		r.extent.Store(&Extent{both[:len(rd.first)], both[len(rd.first):]})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if kept := r.reader.Load(); kept != nil && kept.lostFilterBytes == 0 || r.deleted.Load() {
		return rd
	}
	f.indexes.set(r, nil)
	f.indexes.add(r, rd)
	f.dropStacksIfHeavy()
	return rd
}

// SetIndexLimit replaces Limits.Bytes.
func (f *Folder) SetIndexLimit(bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.indexes.setLimit(bytes)
	f.dropStacksIfHeavy()
}

// dropStacksIfHeavy bounds the memory of the evicted indexes that Stacks may still have. The folder must be locked.
func (f *Folder) dropStacksIfHeavy() {
	const pinnedShare = 16 // of the limit, by which Stacks may exceed it
	if f.indexes.evictedBytes > f.indexes.limit/pinnedShare {
		f.dropStacks()
	}
}

// dropStacks lets go of the indexes that only Stacks have. The folder must be locked.
func (f *Folder) dropStacks() {
	f.generation.Add(1)
	f.stacks.empty()
	for _, rd := range f.indexes.evicted {
		if f.recycler != nil {
			f.recycler.retire(retired{index: rd, buffer: rd.encoded})
		}
	}
	f.indexes.evicted, f.indexes.evictedBytes = nil, 0
}

func (f *Folder) discard(r *Run) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.discarded = append(f.discarded, r)
}

// KeepSpares says how many bytes of deleted runs' files may be kept, for new runs to overwrite. At first none may.
func (f *Folder) KeepSpares(bytes int64) { f.spares.SetLimit(bytes) }

// Sweep deletes the runs that have no references left, and those of their files that are not kept as spares.
func (f *Folder) Sweep() error {
	f.mu.Lock()
	discarded := f.discarded
	f.discarded = nil
	var closing []*bufferpool.Table
	for _, r := range discarded {
		r.deleted.Store(true)
		f.closeFile(r)
		f.indexes.set(r, nil)
		closing = f.endUse(r, closing)
	}
	const agingSweeps = 4 // about two seconds
	if f.sweeps++; f.sweeps%agingSweeps == 0 {
		f.indexes.age()
		f.dropStacks() // making them again marks their indexes as used
	}
	f.mu.Unlock()
	closeTables(closing)
	for _, r := range discarded {
		f.bytes.Add(-r.Bytes)
		f.spares.Add(r.name(), r.Bytes) // only once it is marked as deleted: see Run.read
	}
	return f.spares.Sweep()
}

// Close closes the open files, and gives back the folder's part of the buffer pool.
func (f *Folder) Close() {
	f.mu.Lock()
	f.closed = true
	for _, r := range slices.Concat(f.descriptors.runs, f.indexes.served.runs, f.indexes.others.runs) {
		f.closeFile(r)
		f.indexes.set(r, nil)
	}
	f.dropStacks()
	f.mu.Unlock()
	f.SetUses(nil, nil)
}
