package apply

import (
	"errors"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/format8"
)

// replayFormat8 is advanceTime and writeAll, for an entry of disk format 8.
func (m *Machine) replayFormat8(e *entry.Entry) error {
	err := format8.Replay(format8.Range{
		Meta: &m.meta, Trees: m.trees, ShowClock: m.showClock, Row: m.row, PutRow: m.putRow, Publish: m.publish,
	}, *e.Format8, e.Requests)
	if errors.Is(err, wire.ErrMalformed) {
		return m.unreadable(err)
	}
	return err
}
