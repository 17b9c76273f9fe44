package datadir

import (
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Predecessor is how to read the format before formats.V9. Open converts such a folder by writing its label, once it
// has read all of it and before it writes anything else. What the older build wrote stays until it is replaced.
type Predecessor struct {
	Format int
	// Heirs returns those of a folder.
	Heirs         func([]statedb.Meta, []*raftlog.Range) Heirs
	IDWindow      func(founded time.Duration) time.Duration // converts the label's
	ReadMeta      func(*wire.Reader) statedb.Meta
	ReadLogHeader func(kind byte, r *wire.Reader) raftlog.Header
}

// Heirs are replicas that have yet to take over their ranges' logs from earlier ones in the same folder.
type Heirs map[keyspace.RangeID]keyspace.ReplicaID

// convertLabel converts the label in memory, if it is of the predecessor's format.
func (s *Store) convertLabel() {
	if older := s.cfg.Predecessor; older.Format != 0 && s.label.Format == older.Format {
		s.label.Format, s.label.IDWindow, s.converting = formats.V9.Number(), older.IDWindow(s.label.IDWindow), true
	}
}

// finishConversion makes the older build refuse the folder from now on.
func (s *Store) finishConversion() error {
	s.cfg.Logger.Info("converting the data folder; older builds will refuse it",
		"from", s.cfg.Predecessor.Format, "to", s.label.Format)
	return s.writeLabel(s.label)
}

// handOverLogs gives each of the label's Heirs its log, unless that has been done.
func (s *Store) handOverLogs() {
	for _, log := range s.Logs {
		if heir := s.label.Heirs[log.ID()]; log.Replica < heir {
			log.Replica, log.Vote, log.Recovery = heir, 0, raftlog.Normal // the operator has chosen this log
			log.Append(nil, nil)
		}
	}
}
