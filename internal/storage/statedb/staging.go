package statedb

import (
	"bytes"
	"errors"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/storage/room"
)

// Staging is a snapshot on its way in. Each tree becomes one run, which goes to
// files as it comes unless it is small. Nothing in the store changes until Install.
type Staging struct {
	Meta Meta
	Room *room.Claim // if set before the first chunk, the files draw on it

	store   *Store
	outputs [trees]*output
	made    [trees][]layer
	last    [trees][]byte // key
	garbage [trees]int64  // other ranges' pairs, which only the files of an Intake have

	subsumed []subsumed
}

// Stage prepares to receive a range.
func (s *Store) Stage(meta Meta) *Staging { return &Staging{Meta: meta, store: s} }

// ErrBadSnapshot reports pairs that are out of order, or are not the range's own.
var ErrBadSnapshot = errors.New("malformed snapshot")

// Add takes the next chunk that View.Next made. After the last, the files are durable.
func (st *Staging) Add(chunk []byte, last bool) (err error) {
	r := wire.Read(chunk)
	for t := range trees {
		pairs, data := r.Int(), r.Bytes()
		if r.Err() != nil {
			return ErrBadSnapshot
		}
		if err := st.add(t, pairs, data); err != nil {
			return err
		}
	}
	for t := Rows; t < trees && last && err == nil; t++ {
		st.made[t], err = st.outputs[t].finish()
	}
	return err
}

// begin makes a tree's output, for about so many pairs, unless it has one.
func (st *Staging) begin(t Tree, oldest bool, pairs int64) {
	const pairBytes = 32 // about; each file has a filter of its own, and ends sooner if that is full
	if st.outputs[t] == nil {
		st.outputs[t] = newOutput(t, oldest, max(min(pairs, st.store.fileBytes()/pairBytes), 1))
		st.outputs[t].claim, st.outputs[t].fileBytes = st.Room, st.store.fileBytes()
	}
}

func (st *Staging) add(t Tree, pairs int64, data []byte) error {
	st.begin(t, true, pairs)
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
		r.trees[t].garbage, r.trees[t].splits = st.garbage[t], min(st.garbage[t], 1)
		st.made[t] = nil
	}
	r.stage(b, &st.Meta)
	r.stageFiles(b)
	defer s.add(r)
	return st.commit(b)
}

// Discard gives up the staging's files, unless they have been installed.
func (st *Staging) Discard() {
	for t := range trees {
		if st.outputs[t] != nil {
			st.outputs[t].abandon()
		}
		unref(runsOf(st.made[t]))
		st.made[t] = nil
	}
}
