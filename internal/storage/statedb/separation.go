package statedb

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// This file separates the journal's values from its keys, as WiscKey does. Pebble can give back the space of deleted
// saves only by copying all the live ones, and on a busy node those are half a gigabyte that will be gone in a minute.
// So while the disk has room, a save's bytes go to a segment, and its pair in Pebble only says where they are.
//
// Two rules keep every such pair good, whichever prefix of the batches survives a crash:
//
//   - Each flush of Pebble's first makes the segments durable. A save is added to one before its batch is committed.
//   - A segment is deleted only after the batches that dropped all its saves have been flushed.
//
// Nothing is copied from segment to segment. When old ones take too much space, the trees that still have saves in
// them go to files a little early or, if they are small, into Pebble.

const (
	// A save below leastSeparatedBytes stays in Pebble. So does one of over half the size at which a tree goes to a
	// file: it will soon be there, mostly before Pebble has had to write it.
	leastSeparatedBytes = 512
	// spaceFactor times their live bytes is the space that segments may take.
	spaceFactor = 4
	// maxRejournalledBytes is the size up to which a tree is not worth a file.
	maxRejournalledBytes = 32 << 10
)

// separatedMark begins the pair of a separated save. No layer's encoding does: see hasTicks.
const separatedMark = "\x00\x00"

// separatedSave is one of a tree's saves whose bytes are in a segment.
type separatedSave struct {
	number  uint64
	bytes   int64
	segment *segment
}

// separate has a batch journal a new run by way of a segment, if that is worthwhile, and reports whether it has.
func (r *Range) separate(b *batch, t Tree, l *layer) bool {
	s, p := r.store, r.store.policy.Load()
	hasRoom := !p.Scarce && !p.Exhausted && p.QuotaBytes/2 >= s.journalMemory()
	suits := min(leastSeparatedBytes, p.TreeBytes/8) <= l.Bytes && l.Bytes <= max(pieceBytes, p.TreeBytes/2)
	if !hasRoom || !suits || !b.maySeparate {
		return false
	}
	in, offset := s.segments.add(l.Data(), s.fileBytes())
	if in == nil {
		return false
	}
	var buffer [128]byte
	header := l.append(append(buffer[:0], separatedMark...))
	b.set(journalKey(r.id, t, l.lastSave), wire.Int(wire.Uint(header, in.number), offset))
	b.separatedBytes += l.Bytes
	r.trees[t].separated = append(r.trees[t].separated, separatedSave{l.lastSave, l.Bytes, in})
	return true
}

// dropSeparated has a batch that deletes a layer's saves give up their segments. It returns their bytes in those.
func (r *Range) dropSeparated(b *batch, t Tree, l *layer) (bytes int64) {
	tree := &r.trees[t]
	tree.separated = slices.DeleteFunc(tree.separated, func(save separatedSave) (dropped bool) {
		if dropped = l.firstSave <= save.number && save.number <= l.lastSave; dropped {
			r.store.segments.noteDropped(save.segment, save.bytes)
			b.retiredSegments, bytes = append(b.retiredSegments, save.segment), bytes+save.bytes
		}
		return dropped
	})
	return bytes
}

// overdueSegment returns the number up to which the segments should be emptied, or zero.
func (s *Store) overdueSegment() uint64 {
	const (
		leastSegments = 8  // full ones are always borne
		smallShare    = 64 // of a full one is the least that any counts as, so that a quiet node keeps few files
	)
	p := s.policy.Load()
	limitBytes := min(max(spaceFactor*s.segments.liveBytes.Load(), leastSegments*s.fileBytes()), p.QuotaBytes/2)
	if p.Scarce {
		limitBytes = 0
	}
	return s.segments.overdue(limitBytes, s.fileBytes()/smallShare)
}

// keepsSegment reports whether a tree has a save in any segment up to a number. The range must be locked.
func (t *tree) keepsSegment(upTo uint64) bool {
	return len(t.separated) > 0 && t.separated[0].segment.number <= upTo
}

// leaveSegments takes a tree's saves out of the segments, or returns the Compaction that will.
func (r *Range) leaveSegments(t Tree) *Compaction {
	if !r.rejournal(t) {
		return r.compact(t, true)
	}
	r.event(observe.TreeRejournalled)
	return nil
}

// rejournal writes a tree's newest runs to Pebble again if they are small, and reports whether it has.
func (r *Range) rejournal(t Tree) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	tree, p := &r.trees[t], r.store.policy.Load()
	layers := slices.Clone(tree.current()[:leading(tree.current(), false)])
	mostBytes := min(maxRejournalledBytes, p.TreeBytes/2, r.store.quota.Unclaimed()-p.LastBytes)
	hasOldestSave := len(layers) > 0 && len(tree.separated) > 0 &&
		layers[len(layers)-1].firstSave <= tree.separated[0].number
	if !hasOldestSave || sum(layers).bytes > mostBytes {
		return false
	}
	claim := r.store.quota.Claim(sum(layers).bytes)
	defer claim.Release()
	if claim == nil || claim.Spend(int(sum(layers).bytes)) != nil {
		return false
	}
	b := r.store.newBatch()
	r.drop(b, t, layers)
	tree.saves -= sum(layers).saves // so that the numbers in the journal stay consecutive
	r.number(b, t, layers)
	tree.replace(0, len(layers), layers...)
	if err := b.commit(); err != nil {
		r.store.cfg.Fatal(err) // memory shows what the store does not
	}
	return true
}

// segmentPair is what Pebble has of a separated save.
type segmentPair struct {
	layer
	summary sortedrun.Summary
	key     string
	segment uint64
	offset  int64
}

// loadSeparated reads the separated saves, a segment at a time, and returns them by their keys in the journal.
func (s *Store) loadSeparated() (map[string]layer, error) {
	var pairs []segmentPair
	var piecesLeft uint64 // of a run in Pebble, whose later pieces may begin with anything
	err := s.each(journalPrefix, func(key, value []byte) error {
		encoded, isSeparated := bytes.CutPrefix(value, []byte(separatedMark))
		if piecesLeft > 0 {
			piecesLeft--
			return nil
		}
		r, p := wire.Read(encoded), segmentPair{key: string(key)}
		if p.summary, p.layer = readLayer(&r); !isSeparated {
			piecesLeft = pieces(p.Bytes) - 1
			return nil
		}
		p.segment, p.offset = r.Uint(), r.Int()
		pairs = append(pairs, p)
		return r.Err()
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(pairs, func(a, b segmentPair) int { return cmp.Compare(a.segment, b.segment) })
	g, layers := &s.segments, map[string]layer{}
	var file bytes.Buffer
	for _, p := range pairs {
		if len(g.all) == 0 || p.segment != g.lastNumber {
			g.all, g.lastNumber = append(g.all, &segment{number: p.segment}), p.segment
			err := g.readLast(&file)
			if isSalvaged := s.cfg.Salvage && errors.Is(err, sortedrun.ErrDamaged); err != nil && !isSalvaged {
				return nil, err
			}
		}
		if layers[p.key], err = s.adoptSeparated(p, file.Bytes()); err != nil {
			return nil, err
		}
	}
	return layers, nil
}

// readLast reads all of the newest segment of a store that is being opened.
func (g *segments) readLast(into *bytes.Buffer) error {
	s := g.all[len(g.all)-1]
	into.Reset()
	file, err := g.fs.Open(g.path(s.number))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: the file %s is missing", sortedrun.ErrDamaged, g.path(s.number))
	} else if err != nil {
		return err
	}
	s.bytes, err = into.ReadFrom(file)
	g.fileBytes.Add(s.bytes)
	return errors.Join(sortedrun.ReadError(g.path(s.number), err), file.Close())
}

// adoptSeparated verifies and counts a save of the newest segment, whose file has those bytes.
func (s *Store) adoptSeparated(p segmentPair, file []byte) (layer, error) {
	g, key := &s.segments, []byte(p.key)
	tree, err := s.treeOf(rangeOfKey(key), treeOfJournalKey(key))
	if err != nil {
		return layer{}, err
	}
	if isWithin := p.offset >= 0 && p.Bytes > 0 && p.Bytes <= int64(len(file))-p.offset; isWithin {
		p.Run, _ = sortedrun.Parse(p.summary, buffers.Clone(file[p.offset:][:p.Bytes])) // it returns nil or no error
	}
	if p.Run == nil && s.cfg.Salvage {
		p.Run, s.Range(rangeOfKey(key)).damaged = sortedrun.Lost(p.summary), true
	} else if p.Run == nil {
		return layer{}, fmt.Errorf("%w: a save in %s fails its checksums", sortedrun.ErrDamaged, g.path(p.segment))
	}
	in := g.all[len(g.all)-1]
	g.ref(in, p.Bytes)
	tree.separated = append(tree.separated, separatedSave{p.lastSave, p.Bytes, in})
	p.firstSave, p.journalBytes = p.lastSave, p.Bytes+journalKeyBytes
	return p.layer, nil
}

// journalBytesInPebble is the size of the journal without the saves that are in segments.
func (s *Store) journalBytesInPebble() int64 {
	return s.journalBytes.Load() - s.segments.liveBytes.Load()
}
