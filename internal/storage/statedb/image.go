package statedb

import (
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// imageTrees are the trees that say what a range holds. The history is archived apart from them.
var imageTrees = [...]Tree{Rows, IDs, Carts}

// An Image is a range at one applied index, as the very runs in which one replica has it. A backup copies those
// without decoding a pair, and a restore sends them to an Intake.
//
// An image is stored as an outline and some parts. The outline has the Meta and lists the runs. Part zero has the
// runs that were in memory, and each other part is one file. So a file that has not changed is the same part again.
type Image struct {
	Meta Meta
	runs []imageRun // each tree's, from the newest to the oldest
}

type imageRun struct {
	layer
	tree Tree
	part int
}

// Image captures a range that has just been saved with that Meta, which it keeps. The caller must close it.
func (r *Range) Image(meta Meta) *Image {
	r.mu.Lock()
	defer r.mu.Unlock()
	im, files := &Image{Meta: meta}, 0
	for _, t := range imageTrees {
		for _, l := range r.trees[t].current() {
			run := imageRun{layer: l, tree: t}
			if l.InFile() {
				files++
				run.part = files
			}
			l.Ref()
			im.runs = append(im.runs, run)
		}
	}
	return im
}

// Close releases the image's files. It may be called on nil.
func (im *Image) Close() {
	if im == nil {
		return
	}
	for _, run := range im.runs {
		run.Unref()
	}
	im.runs = nil
}

// Outline encodes all of the image but its parts, and says how many of those there are.
func (im *Image) Outline() (outline []byte, parts int) {
	outline, parts = wire.Len(im.Meta.Append(nil), len(im.runs)), 1
	for _, run := range im.runs {
		outline, parts = run.append(wire.Int(append(outline, byte(run.tree)), run.part)), max(parts, run.part+1)
	}
	return outline, parts
}

// Part reads one of the image's parts. The caller must not change it.
func (im *Image) Part(part int) (data []byte, _ error) {
	for _, run := range im.runs {
		switch {
		case run.part != part:
		case part > 0:
			return run.ReadAll()
		default:
			data = append(data, run.Data()...)
		}
	}
	return data, nil
}

// ReadThrough reads the pages that the range needs. Its files may have others too, as after a split.
func (im *Image) ReadThrough() error {
	for _, t := range imageTrees {
		if err := im.Each(t, 0, func(_, _ []byte) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}

// MetaOfOutline decodes only the Meta of an image. It refuses one of a later version than this build's.
func MetaOfOutline(outline []byte) (Meta, error) {
	in := wire.Read(outline)
	meta := ReadMeta(&in)
	if meta.Format > formats.ThisBuild.Newest() {
		return meta, formats.ThisBuild.Check("a range", meta.Format)
	}
	return meta, in.Err()
}

// BytesOfOutline returns the size of an image's parts, as far as its outline can be read.
func BytesOfOutline(outline []byte) (bytes int64) {
	in := wire.Read(outline)
	ReadMeta(&in)
	for runs := in.Len(); runs > 0 && in.Err() == nil; runs-- {
		_, _ = in.Byte(), in.Int() // its tree and its part
		summary, _ := readLayer(&in)
		bytes += max(summary.Bytes, 0)
	}
	return bytes
}

// LoadImage puts an image together again, in memory, and verifies its runs. It need not be closed.
func LoadImage(outline []byte, parts [][]byte) (*Image, error) {
	in, unread := wire.Read(outline), slices.Clone(parts)
	im := &Image{Meta: ReadMeta(&in)}
	for range in.Len() {
		t, part := Tree(in.Byte()), int(in.Int())
		summary, l := readLayer(&in)
		known := slices.Contains(imageTrees[:], t) && 0 <= part && part < len(unread)
		if !known || summary.Bytes < 0 || summary.Bytes > int64(len(unread[part])) {
			return nil, fmt.Errorf("%w: an image's parts do not fit its outline", wire.ErrMalformed)
		}
		var err error
		if l.Run, err = sortedrun.Parse(summary, unread[part][:summary.Bytes]); err != nil {
			return nil, err
		}
		unread[part] = unread[part][summary.Bytes:]
		im.runs = append(im.runs, imageRun{l, t, part})
	}
	return im, in.Err()
}

// With returns the part of a loaded image that lies in a span, with an overlay as its newest runs.
func (im *Image) With(span keyspace.Span, o *Overlay) *Image {
	narrowed := *im.Meta.Range
	narrowed.Span, narrowed.Automatic = span, narrowed.Automatic || span.Start != narrowed.Start
	changed := &Image{Meta: im.Meta}
	changed.Meta.Range = &narrowed
	o.Pack()
	for _, t := range imageTrees {
		for _, l := range o.packed[t] {
			changed.runs = append(changed.runs, imageRun{layer: l, tree: t})
		}
	}
	changed.runs = append(changed.runs, im.runs...)
	return changed
}

func (im *Image) runsOf(t Tree) []imageRun {
	return slices.DeleteFunc(slices.Clone(im.runs), func(run imageRun) bool { return run.tree != t })
}

func sortedRunsOf(runs []imageRun) (sorted []*sortedrun.Run) {
	for _, run := range runs {
		sorted = append(sorted, run.Run)
	}
	return sorted
}

// Each passes the pairs of a tree to visit, in order, but for those that the Meta has forgotten. If since is not zero,
// it may also leave out any pair of the IDs that has an earlier timestamp, and does not read old pages.
func (im *Image) Each(t Tree, since time.Duration, visit func(name, value []byte) error) error {
	runs, b, forgotten := sortedRunsOf(im.runsOf(t)), t.Bounds(im.Meta.Range.Span), im.Meta.forgotten()[t]
	m := sortedrun.NewMergeSince(runs, b.Lower, b.Upper, since)
	for m.Next() {
		if !t.counts(m.Key, m.Value, max(forgotten, since), im.Meta.horizon()) || im.Meta.sectorHides(t, m.Key, m.Value) {
			continue
		}
		var hidden bool // by a pair in a page that the merge has passed over
		var err error
		if since > 0 {
			hidden, err = anyHas(runs[:m.Source()], m.Key)
		}
		if err == nil && !hidden {
			err = visit(m.Key, m.Value)
		}
		if err != nil {
			return err
		}
	}
	return m.Err()
}

// IsIDName reports whether Name made a name.
func IsIDName(name []byte) bool { return kindOfName(name) == idName }

// IsNonceName reports whether NonceName made a name.
func IsNonceName(name []byte) bool { return kindOfName(name) == nonceName }
