package statedb

import (
	"time"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// View is one range as it stood at one applied index. Runs never change, so it is only a Meta and
// references to them. One goroutine at a time may use it, and must close it.
type View struct {
	Meta Meta
	// OnPair, unless it is nil, is shown each pair that Dump or Checksum reads. It must not keep it.
	OnPair func(t Tree, key, value []byte)

	runs [trees][]*sortedrun.Run
	// files says which of the runs may be copied as they are; see CopyFiles.
	files [trees]ownFiles

	tree   Tree             // that is being read
	reader *sortedrun.Merge // of that tree, once it has been begun

	idsSince time.Duration // pages of the IDs that have only earlier timestamps are not read; for estimates alone
}

// View captures a range that has just been saved with that Meta.
func (r *Range) View(meta *Meta) *View {
	v := &View{Meta: meta.Clone()}
	for t := range trees {
		v.runs[t], v.files[t] = r.holdWithFiles(t)
	}
	return v
}

// Close releases the view.
func (v *View) Close() {
	for t := range trees {
		v.without(t)
	}
}

// without leaves a tree out of whatever is then read from the view.
func (v *View) without(t Tree) *View {
	unref(v.runs[t])
	v.files[t].release()
	v.runs[t], v.files[t] = nil, ownFiles{}
	return v
}

// read passes pairs to visit, tree by tree, until it returns false. The next call
// goes on from there. It reports whether it has reached the end.
func (v *View) read(visit func(t Tree, key, value []byte) bool) (ended bool, err error) {
	for ; v.tree < trees; v.tree, v.reader = v.tree+1, nil {
		if v.reader == nil {
			b := v.tree.Bounds(v.Meta.Range.Span)
			v.reader = sortedrun.NewMergeSince(v.runs[v.tree], b.Lower, b.Upper, v.idsSince)
		}
		forgotten := v.Meta.forgotten()[v.tree]
		for in := v.reader; in.Next(); {
			// A pair that does not count must still hide an older one in a file that is copied.
			isWanted := v.files[v.tree].areCopied ||
				!v.Meta.sectorHides(v.tree, in.Key, in.Value) && v.tree.counts(in.Key, in.Value, forgotten, v.Meta.horizon())
			if isWanted && !visit(v.tree, in.Key, in.Value) {
				return false, nil
			}
		}
		if err := v.reader.Err(); err != nil {
			return false, err
		}
		_ = v.reader.Close() // it has no error
	}
	return true, nil
}

// Each passes the pairs of one tree to visit, in order, using up the view. It must not keep them.
func (v *View) Each(t Tree, visit func(key, value []byte)) error {
	for later := t + 1; later < trees; later++ {
		v.without(later)
	}
	v.tree, v.reader = t, nil
	_, err := v.read(func(_ Tree, key, value []byte) bool {
		visit(key, value)
		return true
	})
	return err
}

// Next appends about maxBytes of the view's pairs to b, going on from the last call, and reports whether
// they were the last. For each tree, a chunk has a bound on how many pairs it holds in all, and one page.
// After CopyFiles, the chunks of those files come first.
func (v *View) Next(b []byte, maxBytes int) (chunk []byte, last bool, err error) {
	for t := range trees {
		if files := &v.files[t]; files.areCopied && len(files.layers) > 0 {
			chunk, err = files.appendChunk(b, t, maxBytes)
			return chunk, false, err
		}
	}
	var pages [trees][]byte
	var builders [trees]page.Builder
	for t := range trees {
		builders[t].Layout = t.layout()
	}
	last, err = v.read(func(t Tree, key, value []byte) bool {
		pages[t] = builders[t].Append(pages[t], key, value)
		return len(pages[Rows])+len(pages[IDs])+len(pages[Carts])+len(pages[History]) < maxBytes
	})
	for t := range trees {
		var pairs int64
		for _, r := range v.runs[t] {
			pairs += r.Pairs
		}
		b = wire.Bytes(wire.Int(b, pairs), pages[t])
	}
	return b, last, err
}
