package raftlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/sys/pread"
)

// ErrDamaged reports that something which had been synced can no longer be read.
//
// Damage to the very last batch looks like a torn write and is not reported.
// Package datadir catches that by comparing Serial with the machine's mark.
var ErrDamaged = errors.New("the log is damaged")

// Open recovers a log, or creates one, and returns its ranges in order of id.
func Open(cfg Config) (*Log, []*Range, error) {
	if err := cfg.FS.MkdirAll(cfg.Dir, 0o750); err != nil {
		return nil, nil, err
	}
	dir, err := cfg.FS.OpenDir(cfg.Dir)
	if err != nil {
		return nil, nil, err
	}
	l := &Log{cfg: cfg}
	l.segments = &segments{cfg: &l.cfg, dir: dir, first: 1, fetches: map[uint32]int{}}
	rec := recovery{log: l, ranges: map[keyspace.RangeID]*Range{}}
	ranges, err := rec.run()
	if err != nil {
		return nil, nil, errors.Join(err, l.Close())
	}
	return l, ranges, nil
}

type recovery struct {
	log    *Log
	ranges map[keyspace.RangeID]*Range
	buffer []byte

	last      position // of the last good batch; zero if there is none
	lastBatch []byte
}

func (rec *recovery) run() ([]*Range, error) {
	l, s := rec.log, rec.log.segments
	if err := rec.openSegments(); err != nil {
		return nil, err
	}
	for i, seg := range s.files {
		if err := rec.replaySegment(s.first+uint32(i), seg); err != nil {
			return nil, err
		}
	}
	s.released.Store(s.first)
	l.kept.Store(s.first)

	// Appending resumes in a fresh segment, so that nothing is ever written after a torn batch.
	start := at(s.first, 0)
	l.synced.Store(uint64(start))
	if rec.last != 0 {
		// The last batch may be only in the page cache, even after a sync that failed. Write it again.
		if err := s.write(rec.last, rec.lastBatch); err != nil {
			return nil, err
		}
		l.synced.Store(uint64(rec.last) + uint64(len(rec.lastBatch)))
		start = at(rec.last.segment()+1, 0)
	}
	l.open = l.newBatch(start)
	l.recent.oldest.Store(uint64(start))

	ranges := slices.SortedFunc(maps.Values(rec.ranges), func(a, b *Range) int { return cmp.Compare(a.id, b.id) })
	for _, r := range ranges {
		if err := r.finishRecovery(); err != nil {
			return nil, err
		}
	}
	return ranges, nil
}

func (rec *recovery) openSegments() error {
	s := rec.log.segments
	names, err := s.cfg.FS.List(s.cfg.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		path := s.cfg.FS.PathJoin(s.cfg.Dir, name)
		if path == s.sparePath() { // it was being made, and may share its file with a segment
			if err := s.cfg.FS.Remove(path); err != nil {
				return err
			}
		}
		if err := s.readBeginning(name); err != nil {
			return err
		}
		n, err := strconv.ParseUint(strings.TrimSuffix(name, ".log"), 10, 32)
		if isSegment := err == nil && path == s.path(uint32(n)); !isSegment {
			continue // any other file is somebody else's, and is left alone
		}
		if len(s.files) == 0 {
			s.first = uint32(n)
		}
		// A crash can keep a later spare's name and lose an earlier one's. If what
		// is missing was no spare, the serials will show it.
		for s.next() <= uint32(n) {
			if len(s.files) > len(names)+maxSpares {
				return fmt.Errorf("%w: segments before %d are missing", ErrDamaged, n)
			}
			f, err := s.cfg.FS.OpenReadWrite(s.path(s.next()), vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			s.files = append(s.files, f)
		}
	}
	return nil
}

func (rec *recovery) replaySegment(number uint32, seg vfs.File) error {
	data, err := rec.read(seg)
	if err = pread.Mark(rec.log.segments.path(number), err); errors.Is(err, pread.ErrUnreadable) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return err
	}
	l := rec.log
	salt := binary.LittleEndian.AppendUint64(nil, l.segments.salt(number))
	offset := 0
	var last []byte
	for b := batchAt(data, salt); b != nil; b = batchAt(data[offset:], salt) {
		serial := binary.LittleEndian.Uint64(b[8:])
		if follows := serial == l.serial+1 || rec.last == 0 && number == l.segments.first; !follows {
			return fmt.Errorf("%w: batch %d follows batch %d", ErrDamaged, serial, l.serial)
		}
		l.serial, rec.last, last = serial, at(number, offset), b
		if err := rec.replayBatch(rec.last, b); err != nil {
			return fmt.Errorf("batch %d of the log is whole, but this build cannot read it: %w", serial, err)
		}
		offset += len(b)
	}
	if last != nil {
		rec.lastBatch = bytes.Clone(last)
	}
	for rest := data[offset:]; ; rest = rest[1:] {
		i := bytes.Index(rest, salt)
		if i < 0 {
			return nil
		}
		rest = rest[i:]
		if batchAt(rest, salt) != nil {
			return fmt.Errorf("%w: segment %d is unreadable at byte %d, before a batch that is whole", ErrDamaged, number, offset)
		}
	}
}

func (rec *recovery) read(seg vfs.File) ([]byte, error) {
	info, err := seg.Stat()
	if err != nil || info.Size() == 0 {
		return nil, err
	}
	rec.buffer = slices.Grow(rec.buffer[:0], int(info.Size()))[:info.Size()]
	_, err = seg.ReadAt(rec.buffer, 0)
	return rec.buffer, err
}

// batchAt returns the whole batch with which data begins, or nil.
func batchAt(data, salt []byte) []byte {
	if len(data) < headerBytes || !bytes.HasPrefix(data, salt) {
		return nil
	}
	n := int(binary.LittleEndian.Uint32(data[16:]))
	if n < headerBytes || n > len(data) || checksum(data[:n]) != binary.LittleEndian.Uint32(data[20:]) {
		return nil
	}
	return data[:n]
}

func (rec *recovery) replayBatch(start position, b []byte) error {
	in := wire.Read(b[headerBytes:])
	for in.More() {
		kind := RecordKind(in.Byte())
		if kind == roundKind {
			rec.replayRound(&in, start+position(len(b)))
			continue
		}
		h := rec.log.readHeader(kind, &in)
		if in.Err() != nil || h.Kind == 0 {
			continue
		}
		r := rec.ranges[h.Range]
		if r == nil || h.Kind == Replace {
			r = &Range{log: rec.log, id: h.Range}
			rec.ranges[h.Range] = r
		}
		r.replay(h, &in, start+position(len(b)))
		if h.Kind == Drop {
			delete(rec.ranges, h.Range)
		}
	}
	return in.Err()
}
