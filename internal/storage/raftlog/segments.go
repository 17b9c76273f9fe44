package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/storage/room"
)

const (
	// maxSpares is how many released files are kept for reuse. Segments are
	// released in bursts, and each one deleted must later be zeroed again.
	maxSpares = 16
	// zeroBytes is the unit of zeroing. Small writes keep the kernel's pages small, and so syncs cheap.
	zeroBytes = 16 << 10
)

// segments is the log's files, numbered without gaps. Those beyond the one
// being written are spares, already at full size: syncing a write within a
// file's allocated blocks needs no metadata, and is several times cheaper.
type segments struct {
	cfg      *Config
	dir      vfs.File
	recycler *sched.Serial

	writing    atomic.Uint32 // the segment that the writer has reached
	beginning  uint32        // as the folder records it, or zero
	released   atomic.Uint32 // those before it are no longer needed
	oneSpare   atomic.Bool   // only one spare is kept
	noNewSpare atomic.Bool   // and none is made

	mu      sync.Mutex // never held across I/O
	first   uint32     // the number of files[0]
	files   []vfs.File
	fetches map[uint32]int // how many have yet to read from a segment, which may not have been written yet
}

func (s *segments) path(number uint32) string {
	return s.cfg.FS.PathJoin(s.cfg.Dir, fmt.Sprintf("%010d.log", number))
}

func (s *segments) salt(number uint32) uint64 {
	return s.cfg.Salt ^ uint64(number)*0x9e3779b97f4a7c15
}

// get returns a segment, or nil if it does not exist yet.
func (s *segments) get(number uint32) vfs.File {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := int(number - s.first); i < len(s.files) {
		return s.files[i]
	}
	return nil
}

// hold counts a fetch that needs a segment, or with -1 counts it no longer.
func (s *segments) hold(number uint32, fetches int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetches[number] += fetches; s.fetches[number] == 0 {
		delete(s.fetches, number)
	}
}

func (s *segments) next() uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.first + uint32(len(s.files))
}

func (s *segments) start(rt sched.Runtime) {
	s.recycler = sched.NewSerial(rt.Pool("segments", 1), func() {
		if err := s.recycle(); err != nil {
			s.cfg.Fatal(fmt.Errorf("recycling log segments: %w", err))
		}
	})
	s.recycler.Wake()
}

func (s *segments) write(p position, data []byte) error {
	seg := s.get(p.segment())
	if seg == nil {
		// The recycler has fallen behind. A growing file is slower to sync, but better than waiting.
		if err := s.awaitSpace(func() error { return s.add(p.segment(), "") }); err != nil {
			return err
		}
		seg = s.get(p.segment())
	}
	if s.writing.Swap(p.segment()) != p.segment() {
		// Whoever named the file, the name must be durable before its contents count.
		if err := s.dir.Sync(); err != nil {
			return err
		}
		if s.recycler != nil {
			s.recycler.Wake()
		}
	}
	if err := s.awaitSpace(func() error { _, err := seg.WriteAt(data, p.offset()); return err }); err != nil {
		return err
	}
	return seg.SyncData()
}

// awaitSpace waits for room once the log has started. Until then a full disk fails the opening, which can be given up.
func (s *segments) awaitSpace(write func() error) error {
	if s.recycler == nil {
		return write()
	}
	return room.Await(write)
}

// add opens segment number, giving it the file named spare, if any. The writer
// and the recycler may both try: linking fails if the name is taken, and opening
// twice is harmless, so neither ever waits for the other.
func (s *segments) add(number uint32, spare string) error {
	if spare != "" {
		if err := s.cfg.FS.Link(spare, s.path(number)); room.Lacking(err) {
			return s.cfg.FS.Remove(spare) // the writer can do without
		} else if err != nil && s.missing(number) {
			return err
		}
		if err := s.cfg.FS.Remove(spare); err != nil {
			return err
		}
	}
	f, err := s.cfg.FS.OpenReadWrite(s.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.mu.Lock()
	won := number == s.first+uint32(len(s.files))
	if won {
		s.files = append(s.files, f)
	}
	s.mu.Unlock()
	if !won {
		return f.Close()
	}
	return nil
}

func (s *segments) missing(number uint32) bool {
	_, err := s.cfg.FS.Stat(s.path(number))
	return err != nil
}

func (s *segments) release(before uint32) {
	if before > s.released.Load() {
		s.released.Store(before)
	}
	s.recycler.Wake()
}

func (s *segments) sparePath() string { return s.cfg.FS.PathJoin(s.cfg.Dir, "spare") }

// recycle is the recycler's task. It retires released segments, oldest first so that
// what remains is always a suffix of the log, and keeps a spare ready.
func (s *segments) recycle() error {
	released := s.released.Load()
	if err := s.beginAt(released); err != nil {
		return err
	}
	for {
		number, seg := s.takeBefore(released)
		if seg == nil {
			break
		}
		if err := s.retire(number, seg); err != nil {
			return err
		}
	}
	if s.next() > s.writing.Load()+1 || s.noNewSpare.Load() {
		return nil
	}
	return s.makeSpare()
}

// makeSpare adds a segment of zeros, unless the disk lacks the room.
func (s *segments) makeSpare() error {
	if err := s.zero(s.sparePath()); err != nil {
		_ = s.cfg.FS.Remove(s.sparePath()) // it may never have been made, and the next attempt replaces it
		if room.Shortage(err) {
			return nil // the writer can do without a spare
		}
		// A disk that has failed one write or sync may have lost others, and Linux does not report that twice.
		return err
	}
	return s.add(s.next(), s.sparePath())
}

func (s *segments) takeBefore(released uint32) (uint32, vfs.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.first >= released || s.fetches[s.first] > 0 {
		return 0, nil
	}
	seg := s.files[0]
	s.files = slices.Delete(s.files, 0, 1)
	s.first++
	return s.first - 1, seg
}

func (s *segments) retire(number uint32, seg vfs.File) error {
	// The old name must be gone for good before the file can be written under a new one.
	err := s.cfg.FS.Rename(s.path(number), s.sparePath())
	if room.Lacking(err) {
		return errors.Join(seg.Close(), s.cfg.FS.Remove(s.path(number)), s.dir.Sync())
	}
	if err := errors.Join(err, seg.Close(), s.dir.Sync()); err != nil {
		return err
	}
	next, writing := s.next(), s.writing.Load()
	if next > writing+maxSpares || next > writing+1 && s.oneSpare.Load() {
		return s.cfg.FS.Remove(s.sparePath())
	}
	return s.add(s.next(), s.sparePath())
}

func (s *segments) zero(path string) error {
	f, err := s.cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, min(s.cfg.SegmentBytes, zeroBytes))
	for left := s.cfg.SegmentBytes; left > 0 && err == nil; left -= zeroBytes {
		clear(zeros) // a file may use the buffer as scratch space
		_, err = f.Write(zeros[:min(left, zeroBytes)])
		s.cfg.Runtime.Yield()
	}
	// A shortage must not hide a failure that follows it.
	errs := []error{err, f.SyncData(), f.Close()}
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil && !room.Shortage(err) }); i >= 0 {
		return errs[i]
	}
	return errors.Join(errs...)
}

func (s *segments) close() error {
	err := s.dir.Close()
	for _, seg := range s.files {
		err = errors.Join(err, seg.Close())
	}
	return err
}
