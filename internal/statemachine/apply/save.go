package apply

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A Save is the effect of the entries after From, up to and including To, as one replica has written it to its store.
// A machine is a function of its log, so any other replica that is at From must make the same Save of those entries.
type Save struct {
	From uint64
	To   raftlog.EntryID
	// Basis is the digest of the Meta at From. That has the RowSum, so it differs between replicas that have ever
	// changed a row differently.
	Basis uint64
	Load  Load // of those entries

	meta, delta []byte // encoded
}

// Load is an amount of applying.
type Load struct {
	Writes     int64 // requests
	EntryBytes int64
}

// Minus returns what has been added to a running Load since an earlier reading of it.
func (l Load) Minus(earlier Load) Load {
	return Load{Writes: l.Writes - earlier.Writes, EntryBytes: l.EntryBytes - earlier.EntryBytes}
}

// Bytes is about the size of the encoded Save.
func (s *Save) Bytes() int64 { return int64(len(s.meta) + len(s.delta)) }

// Append encodes s.
func (s *Save) Append(b []byte) []byte {
	b = wire.Fixed(wire.Uint(wire.Uint(wire.Uint(b, s.From), s.To.Index), s.To.Term), s.Basis)
	b = wire.Int(wire.Int(b, s.Load.Writes), s.Load.EntryBytes)
	return wire.Bytes(wire.Bytes(b, s.meta), s.delta)
}

// ReadSave decodes a Save, which shares the memory of the input.
func ReadSave(r *wire.Reader) *Save {
	return &Save{
		From: r.Uint(), To: raftlog.EntryID{Index: r.Uint(), Term: r.Uint()}, Basis: r.Fixed(),
		Load: Load{Writes: r.Int(), EntryBytes: r.Int()}, meta: r.Bytes(), delta: r.Bytes(),
	}
}

// Keep moves a Save that has been read out of its input, and into memory of its own.
func (s *Save) Keep() { s.meta, s.delta = buffers.Clone(s.meta), buffers.Clone(s.delta) }

// Discard lets others have the memory of a Save that has been kept. It need not be called.
func (s *Save) Discard() {
	buffers.Put(s.meta)
	buffers.Put(s.delta)
	s.meta, s.delta = nil, nil
}

// savePoint is where a machine stood when it was last saved.
type savePoint struct {
	index  uint64
	digest uint64 // of the Meta
	load   Load
}

func (m *Machine) savePointAt(meta *statedb.Meta) savePoint {
	var buffer [1024]byte
	return savePoint{index: meta.Applied.Index, digest: xxh3.Hash(meta.Append(buffer[:0])), load: m.load}
}

// Load returns all that the machine has executed since it was opened.
func (m *Machine) Load() Load { return m.load }

// Saved is the applied index that the store has.
func (m *Machine) Saved() uint64 { return m.saved.index }

// UnsavedBytes is roughly the memory that Save would free.
func (m *Machine) UnsavedBytes() int { return m.trees.UnsavedBytes() }

// OnSave has the machine pass each Save that it makes to observer, which must not keep it. Nil ends that.
// A split is no Save: every replica must carry it out.
func (m *Machine) OnSave(observer func(*Save)) { m.onSave = observer }

// Save writes everything back to the store.
func (m *Machine) Save() error {
	if err := m.endSave(); err != nil || m.saved.index == m.meta.Applied.Index {
		return err
	}
	return m.save(m.onSave)
}

func (m *Machine) save(observer func(*Save)) error {
	delta := m.pack(observer)
	return m.saveDelta(&delta)
}

// pack empties the memtables, and shows observer, unless it is nil, the Save that they make.
func (m *Machine) pack(observer func(*Save)) statedb.Delta {
	delta := m.trees.Pack()
	if observer == nil {
		return delta
	}
	save := m.nextSave()
	defer spareSaveBuffers.Put(save.encode(&m.meta, &delta))
	observer(&save)
	return delta
}

// nextSave returns the Save of all that is unsaved, which has yet to be encoded.
func (m *Machine) nextSave() Save {
	return Save{From: m.saved.index, To: m.meta.Applied, Basis: m.saved.digest, Load: m.load.Minus(m.saved.load)}
}

// encode gives s its contents. They lie in the buffer that it returns, which is one of the spareSaveBuffers.
func (s *Save) encode(meta *statedb.Meta, delta *statedb.Delta) *[]byte {
	buffer := spareSaveBuffers.Get().(*[]byte)
	encodedMeta := meta.Append((*buffer)[:0])
	*buffer = delta.Append(encodedMeta, meta.Format)
	s.meta, s.delta = (*buffer)[:len(encodedMeta)], (*buffer)[len(encodedMeta):]
	return buffer
}

var spareSaveBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (m *Machine) saveDelta(delta *statedb.Delta) error {
	err := m.trees.SaveDelta(&m.meta, delta)
	if err == nil {
		m.noteSaved(&m.meta)
	}
	return err
}

// ErrDiverged says that this replica and the one that made a Save differ. It does not say which of them is wrong.
var ErrDiverged = errors.New("the replicas differ")

// Compare saves a machine that has executed the entries up to s.To, and returns ErrDiverged unless it agrees with s.
func (m *Machine) Compare(s *Save) error {
	if err := m.endSave(); err != nil {
		return err
	}
	var difference error
	err := m.save(func(own *Save) { difference = own.compare(s) })
	return cmp.Or(err, difference)
}

// compare checks two Saves that end at one entry. Their runs can be compared only if they also begin at one.
func (s *Save) compare(other *Save) error {
	sameStart := s.From == other.From
	switch {
	case sameStart && s.Basis != other.Basis:
		return fmt.Errorf("%w at entry %d", ErrDiverged, s.From)
	case !bytes.Equal(s.meta, other.meta):
		return fmt.Errorf("%w at entry %d", ErrDiverged, s.To.Index)
	case sameStart && !bytes.Equal(s.delta, other.delta):
		return fmt.Errorf("%w in what the entries after %d, up to %d, have stored", ErrDiverged, s.From, s.To.Index)
	}
	return nil
}
