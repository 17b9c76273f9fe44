package statedb

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// NoteVacated records that a range is about to be erased though its log stays. A restart would otherwise take the
// trimmed log for proof that the store has lost a state.
//
// The record is a few bytes, and is never deleted: the next snapshot may come from a member that is further behind
// than the log. It excuses nothing once the log has been trimmed further.
func (s *Store) NoteVacated(id keyspace.RangeID, trimmedTo uint64) error {
	b := s.newBatch()
	b.set(rangeKey(vacatedPrefix, id), wire.Uint(nil, trimmedTo))
	return b.commit()
}

// PeekVacated returns how far the log was trimmed, when each range was last vacated.
// Like Peek, it changes nothing.
func PeekVacated(cfg Config) (map[keyspace.RangeID]uint64, error) {
	options := newOptions(cfg, cfg.FS)
	options.ReadOnly = true
	db, err := pebble.Open(cfg.Dir, options)
	if err != nil {
		return nil, err
	}
	vacated := map[keyspace.RangeID]uint64{}
	err = (&Store{db: db}).each(vacatedPrefix, func(key, value []byte) error {
		r := wire.Read(value)
		vacated[rangeOfKey(key)] = r.Uint()
		return r.Err()
	})
	return vacated, errors.Join(err, db.Close())
}
