package statedb

import (
	"slices"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// This file has a snapshot carry a tree's files as they are. To merge their pairs, and pack them again at each end, takes
// many times the processor time, and a node has least of that to spare just when it must repair or move its ranges.
// The copy has the garbage of the original, so it is for a receiver that has the room. See journal/snapshots-by-files.md.

// fileChunk begins a chunk that has a tree, its garbage, a layer, and the next bytes of that layer's file.
// A chunk of pairs begins with a count, which is never negative.
const fileChunk = -1

// ownFiles is the oldest layers of a view's tree, as far as those are files that have no keys of other ranges.
// A file that has such keys may be mostly those, and damage to its other pages would belong to no range.
type ownFiles struct {
	layers  []layer // from the newest to the oldest
	garbage int64   // of the tree

	// areCopied says that the layers have left the view's runs. Each then keeps its reference until it has been read.
	areCopied bool
	reader    sortedrun.RawReader // of the first, once that has been begun
}

// holdWithFiles is hold, and also says which of the runs are ownFiles.
func (r *Range) holdWithFiles(t Tree) ([]*sortedrun.Run, ownFiles) {
	r.mu.Lock()
	defer r.mu.Unlock()
	tree := &r.trees[t]
	layers := tree.current()
	first := len(layers)
	for tree.splits == 0 && first > 0 && layers[first-1].InFile() {
		first--
	}
	return ref(runsOf(layers)), ownFiles{layers: layers[first:], garbage: tree.garbage}
}

// RoomForFiles returns how many bytes of files a snapshot may bring. As much again is left for compacting them.
func (s *Store) RoomForFiles() int64 { return s.mergeQuota() / 2 }

// CopyFiles has Next pass on the view's files as they are, if they fit in so many bytes. It reports whether any will be.
// It must come before the view is read, and the view is then good for nothing but Next.
func (v *View) CopyFiles(roomBytes int64) (copies bool) {
	for t := range trees {
		roomBytes -= sum(v.files[t].layers).bytes
	}
	for t := range trees {
		if files := &v.files[t]; roomBytes >= 0 && len(files.layers) > 0 {
			v.runs[t] = v.runs[t][:len(v.runs[t])-len(files.layers)]
			files.areCopied, copies = true, true
		}
	}
	return copies
}

// IsCopying reports whether the view's next chunk is part of a file.
func (v *View) IsCopying() bool {
	return slices.ContainsFunc(v.files[:], func(f ownFiles) bool { return f.areCopied && len(f.layers) > 0 })
}

func (f *ownFiles) appendChunk(b []byte, t Tree, maxBytes int) ([]byte, error) {
	l := &f.layers[0]
	if f.reader.Run != l.Run {
		f.reader = sortedrun.RawReader{Run: l.Run}
	}
	b, isLast, err := f.reader.Next(l.append(wire.Int(append(wire.Int(b, fileChunk), byte(t)), f.garbage)), maxBytes)
	if isLast && err == nil {
		l.Unref()
		f.layers = f.layers[1:]
	}
	return b, err
}

func (f *ownFiles) release() {
	if f.areCopied {
		unref(runsOf(f.layers))
	}
}
