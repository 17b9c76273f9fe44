package statedb

import (
	"io"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/wire"
)

// dumpBytes is the size of one piece of a dump, which takes under a millisecond to make.
const dumpBytes = 256 << 10

// Dump writes the Meta and then every pair, using up the view.
func (v *View) Dump(w io.Writer) error {
	for piece, last := v.Meta.Append(nil), false; !last; piece = piece[:0] {
		var err error
		if piece, last, err = v.dumpMore(piece); err != nil {
			return err
		}
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// dumpMore appends the next pairs to a piece of a dump, and reports whether they were the last.
func (v *View) dumpMore(piece []byte) (_ []byte, last bool, err error) {
	last, err = v.read(func(t Tree, key, value []byte) bool {
		if v.OnPair != nil {
			v.OnPair(t, key, value)
		}
		piece = wire.Bytes(wire.Bytes(append(piece, byte(t)), key), value)
		return len(piece) < dumpBytes
	})
	return piece, last, err
}

// A Checksummer hashes what Dump would write, which is all of a range's replicated state, a piece at a time.
type Checksummer struct {
	view  *View
	hash  *xxh3.Hasher
	piece []byte
}

// Checksummer returns one that uses up the view.
func (v *View) Checksummer() *Checksummer { return &Checksummer{v, xxh3.New(), v.Meta.Append(nil)} }

// Step hashes the next piece, and reports whether it was the last.
func (c *Checksummer) Step() (last bool, err error) {
	c.piece, last, err = c.view.dumpMore(c.piece)
	_, _ = c.hash.Write(c.piece) // it never fails
	c.piece = c.piece[:0]
	return last, err
}

// Sum returns the checksum, after the last Step.
func (c *Checksummer) Sum() uint64 { return c.hash.Sum64() }

// Checksum takes all the steps of a Checksummer, and calls yield before each.
func (v *View) Checksum(yield func()) (_ uint64, err error) {
	c := v.Checksummer()
	for last := false; !last && err == nil; last, err = c.Step() {
		yield()
	}
	return c.Sum(), err
}
