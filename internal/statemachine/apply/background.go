package apply

import (
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/storage/statedb"
)

// BackgroundSave is a save that another worker writes, while the machine goes on to later entries.
//
// Invariant: a machine has at most one, and ends it before it changes the store in any other way. So batches reach the
// store in the order of their applied indexes, and each is what Machine.Save would have written in its place.
type BackgroundSave struct {
	sealed   *statedb.Sealed
	meta     statedb.Meta
	load     Load // the machine's
	observed bool // so the Save must be encoded

	once    sync.Once
	written atomic.Bool
	save    Save
	buffer  *[]byte // that has the encoding, or nil
	err     error
}

// BeginSave sets aside all that is unsaved, after ending any earlier BackgroundSave. It must come between two entries.
func (m *Machine) BeginSave() (*BackgroundSave, error) {
	if err := m.endSave(); err != nil {
		return nil, err
	}
	m.background = &BackgroundSave{
		sealed: m.trees.Seal(), meta: m.meta.Clone(), load: m.load, observed: m.onSave != nil, save: m.nextSave(),
	}
	return m.background, nil
}

// Write stores the save, unless that has been done. Any goroutine may call it. The machine reports any error.
func (s *BackgroundSave) Write() {
	s.once.Do(func() {
		delta := s.sealed.Pack()
		if s.observed {
			s.buffer = s.save.encode(&s.meta, &delta)
		}
		s.err = s.sealed.Store(&s.meta, &delta)
		s.written.Store(true)
	})
}

// AwaitsSave reports whether the machine has a BackgroundSave that has yet to be written.
func (m *Machine) AwaitsSave() bool { return m.background != nil && !m.background.written.Load() }

// EndWrittenSave has the machine count its BackgroundSave as saved, if there is one that has been written.
func (m *Machine) EndWrittenSave() error {
	if m.AwaitsSave() {
		return nil
	}
	return m.endSave()
}

// endSave ends the BackgroundSave, if there is one. It writes one that no worker has begun, and so waits for no task.
func (m *Machine) endSave() error {
	s := m.background
	if s == nil {
		return nil
	}
	if s.Write(); s.err != nil {
		return s.err
	}
	m.background = nil
	m.trees.Unseal()
	if s.buffer != nil {
		if m.onSave != nil {
			m.onSave(&s.save)
		}
		spareSaveBuffers.Put(s.buffer)
	}
	m.noteSaved(&s.meta)
	m.saved.load = s.load
	return nil
}
