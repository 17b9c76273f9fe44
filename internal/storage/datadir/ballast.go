package datadir

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Headroom binds only the node itself, and another program can take all of it at once. So a file, the ballast, holds
// as much room as the node would need to recover, and is deleted when less than that is free. That room includes a copy
// of the journal, which can give back none of its garbage without one. So the ballast grows with the journal.
const (
	ballastFile = "ballast"
	// ballastSegments bounds the ballast beside a small journal, in segments of the log.
	ballastSegments = 4
)

// leastBallast is at least four floors, and so more than the Headroom for Recording beside a journal of one floor.
func (s *Store) leastBallast(space Space) int64 {
	return min(space.Reserve/2, ballastSegments*s.cfg.SegmentBytes)
}

// ballastFor returns the ballast that a journal of so many bytes needs. It grows in whole floors.
func (s *Store) ballastFor(space Space, journalBytes int64) int64 {
	return s.leastBallast(space) + journalBytes - journalBytes%max(space.Floor, 1)
}

// measureOrShedBallast measures the disk, after deleting the ballast if the node needs its room.
func (s *Store) measureOrShedBallast(journalBytes int64) (Space, error) {
	space, err := s.measure()
	if err != nil || space.Free >= s.ballastFor(space, journalBytes) || !s.mayExist(ballastFile) {
		return space, err
	}
	s.removeBallast()
	return s.measure()
}

func (s *Store) removeBallast() {
	s.ballastBytes = 0
	s.releaseInodes()
	_ = s.FS.Remove(s.path(ballastFile)) // if it stays, the next check tries again
}

// trimBallast brings the ballast to the size that the journal needs, as far as the disk has room.
// While that has plenty, the ballast does not shrink, since the journal will soon have grown again.
func (s *Store) trimBallast(space Space) {
	held, wanted := s.ballastBytes, s.ballastFor(space, s.State.JournalBytes())
	hasPlenty := space.RoomFor(Keeping) > 0
	switch {
	case held == 0 && hasPlenty:
		s.allocateBallast(s.leastBallast(space))
	case held > 0 && held < wanted && wanted-held <= space.RoomFor(Tidying):
		s.allocateBallast(wanted)
	case held > wanted+space.Floor && !hasPlenty:
		s.removeBallast()
		s.allocateBallast(wanted)
	}
}

// allocateBallast allocates blocks beyond the end of an empty file, so that a copy of the folder is no larger for it.
func (s *Store) allocateBallast(bytes int64) {
	s.holdInodes()
	isNew := s.ballastBytes == 0
	s.ballastBytes = bytes // a file system that cannot allocate ahead is not asked for as much again
	f, err := s.FS.OpenReadWrite(s.path(ballastFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(f.Preallocate(0, bytes), f.Close())
	}
	if err != nil && isNew {
		s.Logger.Warn("cannot set space aside for when the disk is full", "error", err)
	}
}
