package apply

import (
	"github.com/larchkv/larch/internal/raftlog"
	"github.com/larchkv/larch/internal/rules"
	"github.com/larchkv/larch/internal/wire"
)

// A leader applies an entry before its followers do. So it tells them, outside the log, what row each
// of the entry's requests found, and they need not look those up. A report is a run of these:
//
//	index term {row}
//
// A row is empty if it is too large, or was not needed. Whatever is lost or late is looked up as usual.

const maxFoundValueBytes = 64

// found is what a machine has to report, and what has been reported to it.
type found struct {
	entry  []byte // the rows of the entry being applied
	report []byte

	told    map[raftlog.EntryID][]byte
	current wire.Reader // of the entry being applied
	row     []byte      // of the request being applied
}

func (f *found) note(row *rules.Row) {
	var buffer [maxFoundValueBytes + 24]byte
	encoded := buffer[:0]
	if row != nil && len(row.Value) <= maxFoundValueBytes {
		encoded = row.Append(encoded)
	}
	f.entry = wire.Bytes(f.entry, encoded)
}

func (f *found) endEntry(id raftlog.EntryID) {
	if len(f.entry) > 0 {
		f.report = wire.Bytes(wire.Uint(wire.Uint(f.report, id.Index), id.Term), f.entry)
		f.entry = f.entry[:0]
	}
	delete(f.told, id)
	f.row = nil
}

func nextRow(rows *wire.Reader) []byte {
	if !rows.More() {
		return nil
	}
	return rows.Bytes()
}

// Reporting reports whether Report has anything to say.
func (m *Machine) Reporting() bool { return len(m.found.report) > 0 }

// Report appends what the entries that were proposed here have found since the last call.
func (m *Machine) Report(b []byte) []byte {
	b, m.found.report = append(b, m.found.report...), m.found.report[:0]
	return b
}

// Hear takes another replica's Report.
func (m *Machine) Hear(report []byte) {
	const maxEntries = 4096
	if m.found.told == nil || len(m.found.told) > maxEntries {
		m.found.told = map[raftlog.EntryID][]byte{}
	}
	for r := wire.Read(report); r.More(); {
		id, rows := raftlog.EntryID{Index: r.Uint(), Term: r.Uint()}, r.Bytes()
		if r.Err() != nil {
			return
		}
		if id.Index > m.meta.Applied.Index {
			m.found.told[id] = rows
		}
	}
}
