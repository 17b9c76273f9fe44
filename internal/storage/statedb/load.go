package statedb

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// load makes the ranges' trees from what Pebble has, and opens the folder of their files.
func (s *Store) load() error {
	metas, err := s.Metas()
	if err != nil {
		return err
	}
	for _, meta := range metas {
		r := s.newRange(meta.Range.ID)
		r.noteMeta(&meta)
		s.add(r)
	}
	if err := s.loadJournal(); err != nil {
		return err
	}
	if err := s.loadFiles(); err != nil {
		return err
	}
	s.pebbleBytes.Store(int64(s.db.Metrics().DiskSpaceUsage()))
	s.deletedBytes.Store(max(0, s.pebbleBytes.Load()-s.journalBytesInPebble()))
	return s.segments.deleteStrays()
}

func (s *Store) treeOf(id keyspace.RangeID, t Tree) (*tree, error) {
	r := s.Range(id)
	if r == nil || t >= trees {
		return nil, fmt.Errorf("%w: there are runs for tree %d of r%d, which is not in the store", wire.ErrMalformed, t, id)
	}
	return &r.trees[t], nil
}

// restore puts a layer in its place in a tree that is being loaded. The files of one run keep the order in which they come.
func (t *tree) restore(l layer) {
	i, _ := slices.BinarySearchFunc(t.current(), l, func(a, b layer) int { return cmp.Or(cmp.Compare(b.lastSave, a.lastSave), -1) })
	t.replace(i, i, l)
	t.saves = max(t.saves, l.lastSave)
}

var errPieces = fmt.Errorf("%w: the pieces of a run in the journal do not add up", wire.ErrMalformed)

// loadJournal puts the saves together again. The first piece of each begins with its layer.
func (s *Store) loadJournal() error {
	var summary sortedrun.Summary
	var l layer
	var data []byte   // nil between saves
	var saves []layer // of the tree that is being read, the oldest first
	var of *tree
	endTree := func() {
		if len(saves) > 0 {
			slices.Reverse(saves)
			of.replace(0, 0, saves...)
			of.saves, saves = saves[0].lastSave, saves[:0]
		}
	}
	separated, err := s.loadSeparated()
	if err != nil {
		return err
	}
	err = s.each(journalPrefix, func(key, value []byte) error {
		r, id, t := wire.Read(value), rangeOfKey(key), treeOfJournalKey(key)
		loaded, isSeparated := separated[string(key)]
		if data == nil && !isSeparated {
			summary, l = readLayer(&r)
			l.firstSave = l.lastSave + 1 - pieces(summary.Bytes)
			data = buffers.Get(int(min(max(summary.Bytes, 0), DefaultTreeBytes)))
		}
		tree, err := s.treeOf(id, t)
		if err := cmp.Or(err, r.Err()); err != nil {
			return err
		}
		if tree != of {
			endTree()
			of = tree
		}
		if isSeparated && data == nil {
			s.journalBytes.Add(loaded.journalBytes)
			saves = append(saves, loaded)
			return nil
		}
		number := l.firstSave + pieces(int64(len(data)))
		data = append(data, r.Rest()...)
		if !bytes.Equal(key, journalKey(id, t, number)) || number == l.lastSave && int64(len(data)) != summary.Bytes {
			return errPieces
		}
		if number == l.lastSave {
			if len(data) > DefaultTreeBytes { // it has grown by appending, and has room to spare
				data = bytes.Clone(data)
			}
			l.Run, l.journalBytes, data = sortedrun.InMemory(summary, data), summary.Bytes+journalKeyBytes, nil
			s.journalBytes.Add(l.journalBytes)
			saves = append(saves, l)
		}
		return nil
	})
	endTree()
	if err == nil && data != nil {
		return errPieces
	}
	return err
}

// namedFile is a layer whose folder has yet to be opened.
type namedFile struct {
	layer
	tree   *tree
	number uint64
}

func (s *Store) loadFiles() error {
	var files []namedFile
	summaries := map[uint64]sortedrun.Summary{}
	err := s.each(filesPrefix, func(key, value []byte) error {
		r := wire.Read(value)
		for t := Rows; t < trees && r.More(); t++ { // a range that was saved before a tree existed lists no files for it
			tree, err := s.treeOf(rangeOfKey(key), t)
			if err != nil {
				return err
			}
			tree.garbage, tree.splits = r.Int(), r.Int()
			for range r.Len() {
				f := namedFile{tree: tree, number: r.Uint()}
				summaries[f.number], f.layer = readLayer(&r)
				files = append(files, f)
			}
		}
		return r.Err()
	})
	if err != nil {
		return err
	}
	const leastFiles = 16
	limits := sortedrun.Limits{
		Files: max(s.cfg.OpenFiles, leastFiles),
		Bytes: s.indexBudget(),
		Pool:  s.cfg.BufferPool, Recycler: s.recycler,
	}
	openFolder := sortedrun.OpenFolder
	dir := s.cfg.FS.PathJoin(s.cfg.Dir, RunsDir)
	// An empty folder may only be unmounted. New files would then vanish when the old ones came back.
	if names, _ := s.cfg.FS.List(dir); s.cfg.Salvage && len(names) > 0 {
		openFolder = sortedrun.SalvageFolder
	}
	folder, runs, err := openFolder(s.cfg.FS, dir, limits, summaries)
	if err != nil {
		return err
	}
	s.folder = folder
	for _, f := range files {
		f.Run = runs[f.number]
		f.Ref() // the halves of a split each have one
		f.tree.restore(f.layer)
	}
	for _, r := range runs {
		r.Unref()
	}
	for _, r := range s.ranges {
		r.trees[IDs].markArchive(s.longMergeBytes())
	}
	return nil
}
