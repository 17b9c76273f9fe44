package apply

import (
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/statemachine/entry"
)

// upgrade switches the range to the next version of the formats, and refuses any other: a leader may propose it twice.
//
// This is the only place at which a machine looks at its node's build, and then only to stop. Every rule goes by
// meta.Format, so that all replicas, and all replays, change their behaviour at the same entry.
func (m *Machine) upgrade(to formats.Version) (Effect, error) {
	if to != m.meta.Format+1 {
		return Effect{Refused: true}, nil
	}
	if err := m.env.Build.Check(fmt.Sprint("r", m.meta.Range.ID), to); err != nil {
		return Effect{}, err
	}
	m.meta.Format = to
	// Each version's migration of the range's state goes here. A range that is several versions behind comes here once
	// for each of them, so a migration may rely on all those before it.
	if to == formats.V10 {
		m.meta.Floor = max(m.meta.Floor, m.meta.Logical) // so that keys list every sale from the floor on
		if err := m.adoptReceipts(); err != nil {
			return Effect{}, err
		}
	}
	if to == formats.V11 && m.meta.LostIn == 0 { // format 10 notes a gap even at a recovery that loses nothing
		m.meta.Gaps = nil
	}
	if formats.Rehearsing && to == formats.Rehearsal {
		m.meta.Rehearsed += m.meta.Applied.Index
	}
	m.recordSettings()
	m.event(observe.RangeUpgraded)
	return Effect{}, nil
}

// rehearse is the rule that formats.Rehearsal adds: the range counts its entries, and those of the new format twice.
// An entry of the old format may follow the switch, since it was made before its leader had applied that.
func (m *Machine) rehearse(h *entry.Header) error {
	switch hasSwitched := m.meta.Format >= formats.Rehearsal; {
	case hasSwitched && h.Rehearsed:
		m.meta.Rehearsed += 2
	case hasSwitched:
		m.meta.Rehearsed++
	case h.Rehearsed:
		return m.unreadable(errors.New("the entry is of a later format than its range"))
	}
	return nil
}
