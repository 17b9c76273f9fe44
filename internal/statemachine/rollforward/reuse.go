package rollforward

import (
	"time"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// reuses finds how much a range must have forgotten, which no change says. To remember more is harmless unless a
// cart's name has been used again: the new cart would inherit the old one's receipts. But an ending is final,
// so a record that follows an ended one, and has not ended, proves that the range had forgotten that far.
type reuses struct {
	names     map[string]nameUse // of the carts that have changed
	forgotten time.Duration
	record    carts.Record
}

type nameUse struct {
	beganUnended bool // in its first change
	hasEnded     bool // by its last change
	endedAt      time.Duration
}

// note takes a pair that a change has put.
func (u *reuses) note(t statedb.Tree, name, value []byte) error {
	if t == statedb.Rows || len(value) == 0 || !statedb.IsCartName(name) {
		return nil
	}
	timestamp, encoded := statedb.SplitTimestamp(value)
	if err := u.record.Decode(wire.View(encoded)); err != nil {
		return err
	}
	use, seen := u.names[string(name)]
	if !u.record.State.Ended() {
		if use.hasEnded {
			u.forget(use.endedAt)
		}
		use = nameUse{beganUnended: use.beganUnended || !seen}
	} else if t == statedb.IDs {
		use.hasEnded, use.endedAt = true, timestamp
	}
	u.names[string(name)] = use
	return nil
}

func (u *reuses) forget(timestamp time.Duration) { u.forgotten = max(u.forgotten, timestamp+1) }

// forgottenSince returns the least that the range's Forgotten can have been after the changes to a base.
func (u *reuses) forgottenSince(base *statedb.Image) (time.Duration, error) {
	var err error
	if len(u.names) > 0 {
		err = base.Each(statedb.IDs, 0, func(name, value []byte) error {
			if !u.names[string(name)].beganUnended {
				return nil
			}
			timestamp, encoded := statedb.SplitTimestamp(value)
			err := u.record.Decode(wire.View(encoded))
			if u.record.State.Ended() {
				u.forget(timestamp)
			}
			return err
		})
	}
	return max(base.Meta.Forgotten, u.forgotten), err
}
