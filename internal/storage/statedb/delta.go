package statedb

import (
	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// A Delta is what has been put in a range's trees between two saves, packed as one run for each tree that has changed.
//
// Its encoding depends only on what was put, and not on the runs that the range already has. So two replicas that
// apply the same entries to the same state pack the same bytes.
type Delta struct {
	layers [trees][]layer                // at most one each, in memory
	hashes [trees]*[]sortedrun.ShortHash // of their keys; see recency.noteSaved

	freed, newIDBytes int64 // see Range
}

// Pack empties the memtables into a Delta. The trees are as they were last saved until SaveDelta is given it.
func (r *Range) Pack() (d Delta) {
	r.assertUnsealed()
	mayKeepBytes := r.store.mayKeepBytes()
	for t := range trees {
		d.pack(r, t, &r.trees[t].memtable)
		mayKeepBytes -= r.trees[t].memtable.reset(mayKeepBytes)
	}
	d.freed, d.newIDBytes, r.freed, r.newIDBytes = r.freed, r.newIDBytes, 0, 0
	r.lastChange = 0
	r.SkipRecord()
	return d
}

func (d *Delta) pack(r *Range, t Tree, m *memtable) {
	if d.layers[t] = m.asLayer(t, Bounds{}); len(d.layers[t]) > 0 {
		d.hashes[t] = r.trees[t].recency.hashesOf(m)
	}
}

// Append encodes a Delta that has yet to be saved, for replicas of a range in some format to compare. Nobody decodes
// it, so from format 11 on a hash of 128 bits stands for each run.
func (d *Delta) Append(b []byte, format formats.Version) []byte {
	b = wire.Int(wire.Int(b, d.freed), d.newIDBytes)
	for t := range trees {
		b = wire.Bool(b, len(d.layers[t]) > 0)
		for _, l := range d.layers[t] {
			if b = l.append(b); format < formats.V11 {
				b = wire.Bytes(b, l.Data())
				continue
			}
			hash := xxh3.Hash128(l.Data())
			b = wire.Fixed(wire.Fixed(b, hash.Hi), hash.Lo)
		}
	}
	return b
}
