package disk

import (
	"maps"
	"path"
	"slices"
	"strings"
)

// inode is a file or a directory, both as the page cache has it and as the platter does.
type inode struct {
	data, durable []byte
	dirty         []extent // where they may differ

	entries, durableEntries map[string]*inode // nil for a file
	renames                 []rename          // what leads from the one to the other

	// birth tells a directory from every other that has had its name, as an inode number and a birth time do.
	// The root's is the latest that has been given out.
	birth uint64
}

type extent struct{ start, end int }

// rename is an atomic change to a directory. A creation has no from, and a removal no to.
type rename struct {
	from, to string
	inode    *inode
}

func newDir() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (n *inode) isDir() bool { return n.entries != nil }

func (n *inode) lookup(at string) *inode {
	for name := range strings.SplitSeq(path.Clean(at), "/") {
		if n != nil && name != "" && name != "." {
			n = n.entries[name]
		}
	}
	return n
}

func (n *inode) write(p []byte, at int) {
	end := at + len(p)
	n.data = grown(n.data, end)
	copy(n.data[at:], p)
	if last := len(n.dirty) - 1; last >= 0 && n.dirty[last].end == at {
		n.dirty[last].end = end
	} else {
		n.dirty = append(n.dirty, extent{at, end})
	}
}

// truncate shortens a file. The platter keeps the old length until the next sync.
func (n *inode) truncate(size int) {
	n.data = n.data[:size]
	for i, e := range n.dirty {
		n.dirty[i] = extent{min(e.start, size), min(e.end, size)}
	}
}

func grown(b []byte, size int) []byte { return append(b, make([]byte, max(0, size-len(b)))...) }

func (n *inode) change(r rename) {
	r.apply(n.entries)
	n.renames = append(n.renames, r)
}

func (r rename) apply(entries map[string]*inode) {
	delete(entries, r.from)
	if r.to != "" {
		entries[r.to] = r.inode
	}
}

func (n *inode) sync() {
	for _, e := range n.dirty {
		n.persist(e)
	}
	n.durable = n.durable[:min(len(n.durable), len(n.data))]
	for _, r := range n.renames {
		r.apply(n.durableEntries)
	}
	n.dirty, n.renames = n.dirty[:0], nil
}

func (n *inode) persist(e extent) {
	n.durable = grown(n.durable, e.end)
	copy(n.durable[e.start:], n.data[e.start:e.end])
}

// losePower keeps a random part of what is not synced, or none of it if seed is zero.
func (n *inode) losePower(at string, seed uint64) {
	if !n.isDir() {
		n.tear(at, seed)
		return
	}
	if seed != 0 {
		n.keepSomeRenames(at, seed)
	}
	n.entries, n.renames = maps.Clone(n.durableEntries), nil
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].losePower(path.Join(at, name), seed)
	}
}

// keepSomeRenames keeps a directory's changes up to a random one. Removals are
// not counted in drawing it, and those that come last are each drawn for apart.
func (n *inode) keepSomeRenames(at string, seed uint64) {
	names := len(slices.DeleteFunc(slices.Clone(n.renames), func(r rename) bool { return r.to == "" }))
	left := dice(seed, at).IntN(names + 1)
	for _, r := range n.renames {
		switch {
		case left > 0:
			r.apply(n.durableEntries)
			if r.to != "" {
				left--
			}
		case r.to != "":
			return
		case dice(seed, path.Join(at, r.from)).IntN(2) == 0:
			r.apply(n.durableEntries)
		}
	}
}

// tear keeps none of a file's unsynced writes, all of them, their beginning, or scattered pieces.
func (n *inode) tear(at string, seed uint64) {
	const none, all, beginning, pieces, longestPiece = 0, 1, 2, 3, 512
	r := dice(seed, at)
	keep := r.IntN(4)
	if seed == 0 {
		keep = none
	}
	for _, e := range n.dirty {
		for start, end := e.start, 0; start < e.end && keep != none; start = end {
			end = start + 1 + r.IntN(min(e.end-start, longestPiece))
			if keep == all || r.IntN(3) > 0 {
				n.persist(extent{start, end})
			} else if keep == beginning {
				keep = none
			}
		}
	}
	n.data, n.dirty = slices.Clone(n.durable), nil
}

// clone copies a tree. seen keeps a file that has two names one file.
func (n *inode) clone(seen map[*inode]*inode) *inode {
	if n == nil || seen[n] != nil {
		return seen[n]
	}
	c := &inode{data: slices.Clone(n.data), durable: slices.Clone(n.durable), dirty: slices.Clone(n.dirty)}
	if n.isDir() {
		c = newDir()
		c.birth = n.birth
	}
	seen[n] = c
	for name, child := range n.entries {
		c.entries[name] = child.clone(seen)
	}
	for name, child := range n.durableEntries {
		c.durableEntries[name] = child.clone(seen)
	}
	for _, r := range n.renames {
		c.renames = append(c.renames, rename{r.from, r.to, r.inode.clone(seen)})
	}
	return c
}

// delayBirths makes every directory in a tree seem to have been made later than it was.
func (n *inode) delayBirths(by uint64) {
	n.birth += by
	for _, child := range n.entries {
		child.delayBirths(by)
	}
}
