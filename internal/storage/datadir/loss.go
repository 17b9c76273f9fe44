package datadir

import (
	"slices"

	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// A folder that has lost something must never pass for one that has not. The evidence of a loss does not last: a
// damaged log is set aside, and a mark goes with the next reboot. The lasting record is in each range's log, which is
// written last. So lossFile is made durable before any evidence is touched, and removed once every log has its record.

// lossFile exists while a loss is known that the ranges' logs may not yet record.
const lossFile = "LOSS"

// noteLoss makes the folder amnesiac at every start, until one of them calls forgetLoss.
func (s *Store) noteLoss() error {
	return s.writeFile(lossFile, []byte("This folder has lost writes. Larch removes this file by itself.\n"))
}

// forgetLoss removes the note of a loss, if there is one. Every range's log must have recorded that loss durably.
func (s *Store) forgetLoss() error {
	if noted, err := s.exists(lossFile); !noted {
		return err
	}
	if err := s.FS.Remove(s.path(lossFile)); err != nil {
		return err
	}
	return s.syncDir(s.Dir)
}

// logIsMissing reports whether the folder has replicas, and yet no batch in its log. Every start leaves a batch there
// before any replica can come, and the newest batch is never released. So the log's files have been deleted or wiped.
func (s *Store) logIsMissing() bool { return s.Log.Serial() == 0 && len(s.Metas) > 0 }

// beginLog gives the log a batch, which makes and drops the log of an id that no range has.
func (s *Store) beginLog() { s.Log.NewRange(0, 0, statedb.InitialApplied, raftlog.Normal).Drop() }

// hasAmnesiacLog reports whether some replica has yet to make good a loss.
func (s *Store) hasAmnesiacLog() bool {
	return slices.ContainsFunc(s.Logs, func(log *raftlog.Range) bool { return log.Recovery == raftlog.Amnesiac })
}
