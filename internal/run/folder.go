package run

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/pread"
)

const suffix = ".run"

// Limits bounds the files that a Folder keeps open, and the memory of their indexes and filters.
// Beyond either, it closes those that have been used least lately.
type Limits struct {
	Files int
	Bytes int64
}

// Folder is a directory of runs, each in a numbered file. It does not know which of them matter: its
// owner names those when it opens the folder, and holds a reference to each for as long as a restart might.
type Folder struct {
	fs     vfs.FS
	dir    string
	limits Limits

	number atomic.Uint64 // the highest in use
	bytes  atomic.Int64
	waits  pread.Waits

	mu        sync.Mutex
	opened    []*Run // a ring, which the clock algorithm goes round
	hand      int
	openBytes int64
	discarded []*Run
}

// OpenFolder opens or creates a folder, and returns the named runs, each with one reference.
// It fails if one of them is missing, and otherwise deletes all others.
func OpenFolder(fs vfs.FS, dir string, limits Limits, named map[uint64]Summary) (*Folder, map[uint64]*Run, error) {
	f, runs := &Folder{fs: fs, dir: dir, limits: limits}, map[uint64]*Run{}
	if err := errors.Join(fs.MkdirAll(dir, 0o750), syncDir(fs, fs.PathDir(dir))); err != nil {
		return nil, nil, err
	}
	for _, number := range slices.Sorted(maps.Keys(named)) {
		r := f.adopt(number, named[number])
		if err := r.checkSize(); err != nil {
			return nil, nil, err
		}
		runs[number] = r
		f.number.Store(number)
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

func (r *Run) checkSize() error {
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

// DiskReads counts the reads that the page cache could not serve, and their time.
func (f *Folder) DiskReads() (count uint64, took time.Duration) { return f.waits.Total() }

func (f *Folder) open(r *Run) (*reader, error) { return f.openWith(r, nil) }

// openWith opens a run's file, and reads its index unless that is given.
func (f *Folder) openWith(r *Run, encoded []byte) (*reader, error) {
	file, err := f.fs.Open(r.name(), vfs.RandomReadsOption)
	switch {
	case err != nil && r.deleted.Load():
		return nil, ErrDeleted
	case errors.Is(err, fs.ErrNotExist):
		return nil, r.damaged("is missing")
	case err != nil:
		return nil, err
	}
	if encoded == nil {
		encoded = make([]byte, r.indexBytes)
		_, err = file.ReadAt(encoded, r.Bytes-r.indexBytes)
	}
	if errors.Is(err, io.EOF) || err == nil && crc32.Checksum(encoded, castagnoli) != r.indexSum {
		err = r.damaged("has an index that fails its checksum")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	rd := &reader{index: readIndex(encoded), file: file, fd: file.Fd()}
	rd.users.Store(1)
	rd.used.Store(true)
	return f.keep(r, rd)
}

// keep makes rd the reader of r, unless it has come too late.
func (f *Folder) keep(r *Run, rd *reader) (*reader, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if other := r.reader.Load(); other != nil {
		rd.release()
		return other, nil
	} else if r.deleted.Load() {
		rd.release()
		return nil, ErrDeleted
	}
	for len(f.opened) > 0 && (len(f.opened) >= f.limits.Files || f.openBytes+r.indexBytes > f.limits.Bytes) {
		f.hand = (f.hand + 1) % len(f.opened)
		if !f.opened[f.hand].reader.Load().used.Swap(false) {
			f.close(f.hand)
		}
	}
	r.reader.Store(rd)
	f.opened, f.openBytes = append(f.opened, r), f.openBytes+r.indexBytes
	return rd, nil
}

// close takes the run at a place in the ring out of it. The folder must be locked.
func (f *Folder) close(i int) {
	r, last := f.opened[i], len(f.opened)-1
	f.opened[i] = f.opened[last]
	f.opened, f.openBytes = slices.Delete(f.opened, last, last+1), f.openBytes-r.indexBytes
	r.reader.Swap(nil).release()
}

func (f *Folder) discard(r *Run) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.discarded = append(f.discarded, r)
}

// Sweep deletes the files that have no references left.
func (f *Folder) Sweep() (err error) {
	f.mu.Lock()
	discarded := f.discarded
	f.discarded = nil
	for _, r := range discarded {
		r.deleted.Store(true)
		if i := slices.Index(f.opened, r); i >= 0 {
			f.close(i)
		}
	}
	f.mu.Unlock()
	for _, r := range discarded {
		f.bytes.Add(-r.Bytes)
		err = errors.Join(err, f.fs.Remove(r.name()))
	}
	return err
}

// Close closes the open files.
func (f *Folder) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.opened) > 0 {
		f.close(0)
	}
}

// File is a run that is being written. It ends with Finish or Abandon.
type File struct {
	folder *Folder
	number uint64
	file   vfs.File // nil once it is closed
	writer *Writer
}

// Create begins a file for what a Writer has, and will be given.
func (f *Folder) Create(w *Writer) (*File, error) {
	number := f.number.Add(1)
	file, err := f.fs.Create(f.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// Syncing as we go keeps one large write-back from delaying the log's syncs.
	return &File{f, number, vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10}), w}, nil
}

// Drain writes out what the Writer has gathered.
func (f *File) Drain() error { return f.writer.drain(f.file.Write) }

// Finish makes the file and its name durable, and returns its run, with one reference.
func (f *File) Finish() (*Run, error) {
	encoded := bytes.Clone(f.writer.finish())
	err := errors.Join(f.Drain(), f.file.Sync(), f.file.Close(), syncDir(f.folder.fs, f.folder.dir))
	if f.file = nil; err != nil {
		f.Abandon()
		return nil, err
	}
	r := f.folder.adopt(f.number, f.writer.summary)
	_, _ = f.folder.openWith(r, encoded) // to spare its first reader the wait, who will otherwise meet the error
	return r, nil
}

// Abandon deletes an unfinished file. What cannot be deleted now goes when the folder is next opened.
func (f *File) Abandon() {
	if f.file != nil {
		_ = f.file.Close()
	}
	_ = f.folder.fs.Remove(f.folder.path(f.number))
}
