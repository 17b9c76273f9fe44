package statedb

import (
	"slices"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// An Overlay is pairs that are to replace some of an image's. The zero Overlay is empty.
//
// Invariant: each packed run has more than twice the pairs of the next newer one. So they take less than twice the
// memory that one run of all the names would, however often a name has been put.
type Overlay struct {
	loose  [trees]memtable
	packed [trees][]layer // in memory, from the newest to the oldest
}

// Put sets a name's value, and copies both. An empty value deletes the name.
func (o *Overlay) Put(t Tree, name, value []byte) { o.loose[t].put(name, value, sortedrun.Hash(name)) }

// Pack shrinks the pairs that have been put since the last call to the size that they have in a file.
func (o *Overlay) Pack() {
	for _, t := range imageTrees {
		runs := slices.Concat(o.loose[t].asLayer(t, Bounds{}), o.packed[t])
		for len(runs) > 1 && 2*runs[0].Pairs >= runs[1].Pairs {
			runs = slices.Concat(mergeInMemory(t, runs[:2]), runs[2:])
		}
		o.loose[t], o.packed[t] = memtable{}, runs
	}
}

// mergeInMemory keeps deletions. Its runs must be ones that this process has made in memory, which cannot fail.
func mergeInMemory(t Tree, runs []layer) []layer {
	out := newOutput(t, false, runs[0].Pairs+runs[1].Pairs)
	m := sortedrun.NewMerge(runsOf(runs), nil, nil)
	for m.Next() {
		out.add(m.Key, m.Value)
	}
	if err := m.Err(); err != nil {
		panic(err)
	}
	made, _ := out.finish()
	return made
}

// Each passes visit the last value that has been put for each name of a tree, in order.
func (o *Overlay) Each(t Tree, visit func(name, value []byte)) error {
	o.Pack()
	m := sortedrun.NewMerge(runsOf(o.packed[t]), nil, nil)
	for m.Next() {
		visit(m.Key, m.Value)
	}
	return m.Err()
}
