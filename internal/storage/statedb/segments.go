package statedb

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/storage/spares"
)

// SegmentSuffix ends the name of a segment's file, which lies in the store's own folder.
const SegmentSuffix = ".saves"

// segment is a file of the journal that has the bytes of some saves, one after another and with nothing between them.
// See separation.go.
type segment struct {
	number uint64

	// The lock of the segments guards these.

	bytes     int64
	liveBytes int64    // of the saves that are still in their trees
	refs      int      // the saves that a restart might still find in Pebble
	unwritten [][]byte // its bytes, in chunks, until the file is durable
}

// chunkBytes is how much of a segment is written at once.
const chunkBytes = 128 << 10

func (s *segment) append(data []byte) {
	for len(data) > 0 {
		if s.bytes%chunkBytes == 0 {
			s.unwritten = append(s.unwritten, buffers.Get(chunkBytes))
		}
		last := &s.unwritten[len(s.unwritten)-1]
		n := min(len(data), chunkBytes-len(*last))
		*last, data, s.bytes = append(*last, data[:n]...), data[n:], s.bytes+int64(n)
	}
}

// segments is all those of a store.
type segments struct {
	fs     vfs.FS
	dir    string
	spares *spares.Shelf
	// flushBytes of unwritten saves are worth a flush.
	flushBytes int64

	fileBytes, liveBytes atomic.Int64 // sums over the segments; the first leaves out those that are unwritten

	mu             sync.Mutex
	all            []*segment // in order of number, and so with the unwritten ones last
	open           *segment   // the last of those, unless it takes no more saves
	lastNumber     uint64
	unwrittenBytes int64
	flushAsked     bool // since the last one began
}

func (g *segments) path(number uint64) string {
	return g.fs.PathJoin(g.dir, fmt.Sprintf("%08d%s", number, SegmentSuffix))
}

// add copies a save to the end of a segment, which ends at segmentBytes. It returns nil if flushes are far behind.
func (g *segments) add(save []byte, segmentBytes int64) (_ *segment, offset int64) {
	const mostFlushesBehind = 3
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unwrittenBytes > mostFlushesBehind*g.flushBytes {
		return nil, 0
	}
	if g.open == nil || g.open.bytes >= segmentBytes {
		g.lastNumber++
		g.open = &segment{number: g.lastNumber}
		g.all = append(g.all, g.open)
	}
	s, bytes := g.open, int64(len(save))
	s.append(save)
	g.unwrittenBytes += bytes
	g.ref(s, bytes)
	return s, s.bytes - bytes
}

// ref counts a save of a segment. The segments must be locked.
func (g *segments) ref(s *segment, bytes int64) {
	s.refs, s.liveBytes = s.refs+1, s.liveBytes+bytes
	g.liveBytes.Add(bytes)
}

// noteDropped is told that a save has left its tree. Once that is durable, unref must follow.
func (g *segments) noteDropped(s *segment, bytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s.liveBytes -= bytes
	g.liveBytes.Add(-bytes)
}

// unref takes a segment for each save that no restart can find any more.
func (g *segments) unref(each []*segment) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range each {
		if s.refs--; s.refs < 0 || s.refs == 0 && s.liveBytes != 0 {
			panic(fmt.Sprintf("segment %d has %d references, and %d live bytes", s.number, s.refs, s.liveBytes))
		}
	}
}

// claimFlush reports whether the caller should begin a flush.
func (g *segments) claimFlush() (due bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	due = !g.flushAsked && g.unwrittenBytes >= g.flushBytes
	g.flushAsked = g.flushAsked || due
	return due
}

// writeOut makes every save durable that has been added so far. After a failure it may be tried again.
// Calls must not overlap.
func (g *segments) writeOut(through yieldingFS) error {
	g.mu.Lock()
	first := len(g.all)
	for first > 0 && g.all[first-1].unwritten != nil {
		first--
	}
	sealed := slices.Clone(g.all[first:])
	g.open = nil
	g.mu.Unlock()
	if len(sealed) == 0 {
		return nil
	}
	for _, s := range sealed {
		if err := g.write(through, s); err != nil {
			return err
		}
	}
	dir, err := through.OpenDir(g.dir)
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
		return err
	}
	g.noteWritten(sealed)
	return nil
}

// write makes a segment's file afresh, and syncs it.
func (g *segments) write(through yieldingFS, s *segment) error {
	file, err := g.spares.Create(g.path(s.number), s.bytes)
	if err != nil {
		return pauseIfFull(err)
	}
	file = through.yielding(file, nil)
	for i := 0; i < len(s.unwritten) && err == nil; i++ {
		chunk := buffers.Clone(s.unwritten[i]) // a vfs.File may change what it writes
		_, err = file.Write(chunk)
		buffers.Put(chunk)
	}
	// A shortage must not hide a failure that follows it.
	errs := []error{err, file.SyncData(), file.Close()}
	if i := slices.IndexFunc(errs, Failed); i >= 0 {
		return errs[i]
	}
	return errors.Join(errs...)
}

func (g *segments) noteWritten(written []*segment) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range written {
		for _, save := range s.unwritten {
			buffers.Put(save)
		}
		s.unwritten, g.unwrittenBytes = nil, g.unwrittenBytes-s.bytes
		g.fileBytes.Add(s.bytes)
	}
	g.flushAsked = false
}

// overdue returns the number up to which the segments must be emptied, for those with live saves to fit in so many
// bytes. It is zero if they do already.
func (g *segments) overdue(limitBytes, leastSegmentBytes int64) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range slices.Backward(g.all) {
		if s.liveBytes == 0 {
			continue
		}
		if limitBytes -= max(s.bytes, leastSegmentBytes); limitBytes < 0 {
			return s.number
		}
	}
	return 0
}

// sweep deletes the segments that have no references left, and those of their files that are not kept as spares.
func (g *segments) sweep() error {
	var unused []*segment
	g.mu.Lock()
	g.all = slices.DeleteFunc(g.all, func(s *segment) (isUnused bool) {
		if isUnused = s.refs == 0 && s.unwritten == nil; isUnused {
			unused = append(unused, s)
		}
		return isUnused
	})
	g.mu.Unlock()
	for _, s := range unused {
		g.fileBytes.Add(-s.bytes)
		g.spares.Add(g.path(s.number), s.bytes)
	}
	return g.spares.Sweep()
}

// deleteStrays deletes the files of the segments that a store which is being opened has not found in its journal.
func (g *segments) deleteStrays() error {
	names, err := g.fs.List(g.dir)
	slices.Sort(names)
	for _, name := range names {
		digits, ours := strings.CutSuffix(name, SegmentSuffix)
		number, malformed := strconv.ParseUint(digits, 10, 64)
		isNeeded := slices.ContainsFunc(g.all, func(s *segment) bool { return s.number == number })
		if ours && malformed == nil && !isNeeded {
			err = errors.Join(err, g.fs.Remove(g.path(number)))
		}
	}
	return err
}
