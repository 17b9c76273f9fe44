// Package spares lets a folder's new files take the places of those that it no longer needs.
//
// A busy node deletes nearly as many bytes as it writes. The file system must free those blocks, perhaps discard them,
// and allocate them again, and a thin volume does the same beneath it. The log's syncs wait behind all of that.
// Overwriting a file needs none of it. See journal/bytes-and-syncs.md.
//
// A spare keeps its old name until it is reused. So after a crash it is one more file that nothing names, and the
// folder's owner deletes it with the others.
package spares

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Truncater is a file system that can shorten a file. No other has spares.
type Truncater interface {
	// Truncate cuts a file to a size, which is durable after the file's next sync.
	Truncate(path string, bytes int64) error
}

// maxFiles bounds the search for a spare of the right size.
const maxFiles = 512

// Shelf has the spares of one folder. It keeps none until SetLimit is called. Any goroutine may use it.
type Shelf struct {
	fs vfs.FS

	mu         sync.Mutex // never held across I/O
	files      []spare    // the oldest first
	bytes      int64      // of those
	limitBytes int64
}

type spare struct {
	path  string
	bytes int64
}

// NewShelf returns an empty Shelf.
func NewShelf(fs vfs.FS) *Shelf { return &Shelf{fs: fs} }

// SetLimit says how much space the spares may keep after the next Sweep.
func (s *Shelf) SetLimit(bytes int64) {
	if _, canTruncate := s.fs.(Truncater); canTruncate {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.limitBytes = bytes
	}
}

// Add takes a file that no restart can need. From now on it may be overwritten, so whoever still has it open must not
// trust what is read. A Sweep must follow.
func (s *Shelf) Add(path string, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files, s.bytes = append(s.files, spare{path, bytes}), s.bytes+bytes
}

// Sweep deletes the oldest spares, until the others are within the limit.
func (s *Shelf) Sweep() (err error) {
	for _, f := range s.takeSurplus() {
		err = errors.Join(err, s.remove(f.path))
	}
	return err
}

func (s *Shelf) remove(path string) error {
	if err := s.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s *Shelf) takeSurplus() (surplus []spare) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := 0
	for ; n < len(s.files) && (s.bytes >= s.limitBytes || len(s.files)-n > maxFiles); n++ {
		s.bytes -= s.files[n].bytes
	}
	surplus, s.files = s.files[:n], slices.Clone(s.files[n:])
	return surplus
}

// takeNearest takes the spare whose size is nearest to the given one, if it differs by less than a quarter of that.
func (s *Shelf) takeNearest(bytes int64) (_ spare, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	nearest, leastGapBytes := -1, bytes/4
	for i, f := range s.files {
		if gapBytes := max(f.bytes-bytes, bytes-f.bytes); gapBytes < leastGapBytes {
			nearest, leastGapBytes = i, gapBytes
		}
	}
	if nearest < 0 || s.limitBytes <= 0 {
		return spare{}, false
	}
	f := s.files[nearest]
	s.files, s.bytes = slices.Delete(s.files, nearest, nearest+1), s.bytes-f.bytes
	return f, true
}

// Create begins a file in the shelf's folder, which is expected to get about so many bytes. The caller must write it
// from its start by Write, and then sync it once. Until then, it may show the bytes of an earlier file.
func (s *Shelf) Create(path string, expectedBytes int64) (vfs.File, error) {
	if old, found := s.takeNearest(expectedBytes); found {
		file, err := s.fs.ReuseForWrite(old.path, path, vfs.WriteCategoryUnspecified)
		if err == nil {
			return &reusedFile{File: file, fs: s.fs.(Truncater), path: path}, nil
		}
		if !errors.Is(err, fs.ErrNotExist) { // a spare that somebody has deleted is no loss
			return nil, errors.Join(err, s.remove(old.path), s.remove(path))
		}
	}
	return s.fs.Create(path, vfs.WriteCategoryUnspecified)
}

// reusedFile cuts off what is left of its earlier bytes before it is synced.
type reusedFile struct {
	vfs.File
	fs           Truncater
	path         string
	writtenBytes int64
}

func (f *reusedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.writtenBytes += int64(n)
	return n, err
}

func (f *reusedFile) Sync() error     { return errors.Join(f.cut(), f.File.Sync()) }
func (f *reusedFile) SyncData() error { return errors.Join(f.cut(), f.File.SyncData()) }

// cut goes by the file's real size, so that harm to a spare is not passed on.
func (f *reusedFile) cut() error {
	if info, err := f.Stat(); err != nil || info.Size() <= f.writtenBytes {
		return err
	}
	return f.fs.Truncate(f.path, f.writtenBytes)
}
