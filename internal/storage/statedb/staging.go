package statedb

import (
	"bytes"
	"errors"
	"slices"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/storage/room"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// Staging is a snapshot on its way in. Each tree has the files that come as they are, if any, and above those one run
// of the pairs that come. That goes to files as it comes, unless it is small. Nothing in the store changes until Install.
type Staging struct {
	Meta Meta
	Room *room.Claim // if set before the first chunk, the files draw on it

	store   *Store
	outputs [trees]*output
	last    [trees][]byte // key
	made    [trees][]layer
	copying *sortedrun.Copy // the file that is arriving, or nil
	// garbage is that of the trees from which files have come, and foreign what those files have of other ranges' keys.
	garbage, foreign [trees]int64

	subsumed []subsumed
}

// Stage prepares to receive a range.
func (s *Store) Stage(meta Meta) *Staging { return &Staging{Meta: meta, store: s} }

// ErrBadSnapshot reports pairs that are out of order, or are not the range's own.
var ErrBadSnapshot = errors.New("malformed snapshot")

// Add takes the next chunk that View.Next made. After the last, the files are durable.
func (st *Staging) Add(chunk []byte, last bool) error {
	r := wire.Read(chunk)
	if peeked := r; peeked.Int() == fileChunk {
		t, garbage := Tree(peeked.Byte()), peeked.Int()
		if t >= trees || garbage < 0 || last {
			return ErrBadSnapshot
		}
		st.garbage[t] = garbage
		return st.addToFile(t, &peeked)
	}
	for t := range trees {
		pairs, data := r.Int(), r.Bytes()
		if r.Err() != nil {
			return ErrBadSnapshot
		}
		if err := st.add(t, pairs, data); err != nil {
			return err
		}
	}
	if last {
		return st.finish()
	}
	return nil
}

// IsCopying reports whether all the chunks so far have been parts of files, which come before the pairs.
func (st *Staging) IsCopying() bool { return st.outputs == [trees]*output{} }

// addToFile takes a layer, and the next bytes of its file. A tree's files come from the newest to the oldest.
func (st *Staging) addToFile(t Tree, in *wire.Reader) (err error) {
	summary, l := readLayer(in)
	if in.Err() != nil {
		return ErrBadSnapshot
	}
	if st.Room != nil {
		err = st.Room.Spend(len(in.Rest()))
	}
	if err == nil && st.copying == nil {
		st.copying, err = st.store.folder.BeginCopy(summary)
	}
	if err != nil {
		return err
	}
	if isWhole, err := st.copying.Write(in.Rest()); !isWhole {
		return err
	}
	whole := st.copying
	st.copying = nil
	if l.Run, err = whole.Finish(); err != nil {
		return err
	}
	l.setSize(l.Summary)
	st.made[t], st.foreign[t] = append(st.made[t], l), st.foreign[t]+logicalBytesOutside(l, t.Bounds(st.Meta.Range.Span))
	return nil
}

// logicalBytesOutside estimates what a file has of other ranges' keys. It is zero only if the file has none.
func logicalBytesOutside(l layer, b Bounds) int64 {
	if e := l.Extent(); e != nil && b.contain([]byte(e.First)) && b.contain([]byte(e.Last)) {
		return 0
	}
	return max(1, int64(float64(l.Logical)*(1-float64(l.BytesWithin(b.Lower, b.Upper))/float64(l.Bytes))))
}

// finish puts the pairs that have come above the files that have.
func (st *Staging) finish() error {
	if st.copying != nil {
		return ErrBadSnapshot
	}
	for t, o := range st.outputs {
		if o == nil {
			continue
		}
		newer, err := o.finish()
		if err != nil {
			return err
		}
		st.made[t] = slices.Concat(newer, st.made[t])
	}
	return nil
}

// begin makes a tree's output, for about so many pairs, unless it has one.
func (st *Staging) begin(t Tree, oldest bool, pairs int64) {
	const pairBytes = 32 // about; each file has a filter of its own, and ends sooner if that is full
	if st.outputs[t] == nil {
		st.outputs[t] = newOutput(t, oldest, max(min(pairs, st.store.fileBytes()/pairBytes), 1))
		st.outputs[t].claim, st.outputs[t].fileBytes = st.Room, st.store.fileBytes()
		st.outputs[t].tagWith(st.store.cfg.NewTagger)
	}
}

func (st *Staging) add(t Tree, pairs int64, data []byte) error {
	st.begin(t, len(st.made[t]) == 0, pairs) // a snapshot's files come before its pairs
	o, bounds := st.outputs[t], t.Bounds(st.Meta.Range.Span)
	var c page.Cursor
	for c.Open(data); c.Next(); {
		if first := o.added+len(o.files) == 0; first && !bounds.contain(c.Key) || !first && bytes.Compare(c.Key, st.last[t]) <= 0 {
			return ErrBadSnapshot
		}
		o.add(c.Key, c.Value)
		st.last[t] = append(st.last[t][:0], c.Key...)
	}
	switch {
	case c.Err() != nil || len(data) > 0 && !bounds.contain(c.Key):
		return ErrBadSnapshot
	case int64(o.writer.Buffered()) >= min(int64(o.spillBytes()), st.store.policy.Load().TreeBytes):
		return o.spill(st.store.folder)
	}
	return nil
}

// Install atomically replaces the range's state, if it has one, with the snapshot. It is durable after the next Flush.
func (st *Staging) Install() error {
	s, id := st.store, st.Meta.Range.ID
	r, b := s.newRange(id), s.newBatch()
	if old := s.Range(id); old != nil {
		old.clear(b)
	}
	for t := range trees {
		r.push(b, t, st.made[t])
		r.trees[t].garbage, r.trees[t].splits = st.garbage[t]+st.foreign[t], min(st.foreign[t], 1)
		st.made[t] = nil
	}
	r.trees[IDs].markArchive(s.longMergeBytes())
	r.stage(b, &st.Meta)
	r.stageFiles(b)
	defer s.add(r)
	return st.commit(b)
}

// Discard gives up the staging's files, unless they have been installed.
func (st *Staging) Discard() {
	if st.copying != nil {
		st.copying.Abandon()
		st.copying = nil
	}
	for t := range trees {
		if st.outputs[t] != nil {
			st.outputs[t].abandon()
		}
		unref(runsOf(st.made[t]))
		st.made[t] = nil
	}
}
