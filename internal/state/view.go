package state

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/wire"
)

// View is one range as it stood at one applied index. Its Meta and its rows
// come from the same Pebble snapshot, so the label cannot disagree with the
// contents. One goroutine at a time may use it, and must close it.
type View struct {
	Meta     Meta
	store    *Store
	snapshot *pebble.Snapshot
	unread   []Bounds // what Next has yet to return
}

// View captures a range as last saved.
func (s *Store) View(id keyspace.RangeID) (*View, error) {
	v := &View{store: s, snapshot: s.db.NewSnapshot()}
	s.views.add(v, unlimited)

	value, closer, err := v.snapshot.Get(rangeKey(metaPrefix, id))
	if err == nil {
		r := wire.Read(value)
		v.Meta = ReadMeta(&r)
		err = errors.Join(r.Err(), closer.Close())
	}
	if err != nil {
		v.Close()
		return nil, fmt.Errorf("reading r%d: %w", id, err)
	}
	v.unread = contents(v.Meta.Range, v.Meta.Range.Span)
	return v, nil
}

// Close releases the view.
func (v *View) Close() {
	v.store.views.remove(v)
	_ = v.snapshot.Close() // it cannot fail
}

// Next appends about maxBytes of the view's pairs to b, going on from the last
// call, and reports whether they were the last.
func (v *View) Next(b []byte, maxBytes int) (chunk []byte, last bool, err error) {
	limit := len(b) + maxBytes
	for len(v.unread) > 0 {
		full := false
		err := scan(v.snapshot, v.unread[0], func(key, value []byte) bool {
			if full = len(b) >= limit; full {
				v.unread[0].Lower = append([]byte(nil), key...)
			} else {
				b = wire.Bytes(wire.Bytes(b, key), value)
			}
			return !full
		})
		if full || err != nil {
			return b, false, err
		}
		v.unread = v.unread[1:]
	}
	return b, true, nil
}

// Dump writes the Meta and then every pair, using up the view.
func (v *View) Dump(w io.Writer) error {
	const chunkBytes = 128 << 10
	chunk := v.Meta.Append(nil)
	for last := false; !last; chunk = chunk[:0] {
		var err error
		if chunk, last, err = v.Next(chunk, chunkBytes); err != nil {
			return err
		}
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// Checksum hashes all of the range's replicated state, using up the view. It calls giveWay every so often.
func (v *View) Checksum(giveWay func()) (uint64, error) {
	h := xxh3.New()
	err := v.Dump(politeWriter{h, giveWay})
	return h.Sum64(), err
}

type politeWriter struct {
	io.Writer
	giveWay func()
}

func (w politeWriter) Write(p []byte) (int, error) {
	w.giveWay()
	return w.Writer.Write(p)
}
