package datadir

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// ballastFile holds space and nothing else. No threshold keeps another program from
	// filling the disk; the ballast is then deleted, to leave the node something to work with.
	ballastFile = "ballast"

	// The reserve is a tenth of the disk, within these bounds; but never more than a fifth.
	minReserveBytes, maxReserveBytes = 256 << 20, 1 << 30
	// ballastSegments bounds the ballast, in segments of the log.
	ballastSegments = 4
	// maxFloorBytes has room for a few of the files that a pass rewrites, and leaves much of the ballast for deletes.
	maxFloorBytes = 12 << 20
)

// Space is the free space on a store's disk. As it runs out, a node passes these thresholds in turn:
//
//	3 × Reserve   the files that compactions have replaced are deleted promptly
//	2 × Reserve   the log keeps only what the node itself needs
//	Reserve       the disk counts as full, and the log makes no new spare
//	Reserve / 2   followers take no entries that their ranges can commit without them
//	Low           leaders count on the node for no delete of a stock record
//	Exhaustion    the reserve is exhausted: leaders count on the node for no write, and compactions must give their room back
//	2 × Floor     there are no compactions but Pebble's
//	Floor         followers take no entries at all
type Space struct {
	Free, Total    int64
	Reserve, Floor int64
	Promised       int64 // of Free, to what the state has yet to flush
	Journal        int64 // what the state needs to drop its journal's garbage
	// Kept is as much of that as is beyond what half of the reserve allows.
	// It raises every threshold that names the Reserve, so that a node's own data never take that room. The host adds what it keeps for rebuilds.
	Kept int64
}

// ReserveExhausted reports whether the reserve is used up. A delete takes room too, until it is compacted and its id forgotten.
// So room remains for that, and for the entries that are under way: no time passes until they have been taken.
func (s Space) ReserveExhausted() bool { return s.Free-s.Promised < s.Exhaustion() }

// Exhaustion is the free space below which it is. A delete must not take the room to copy the journal, which would then keep its garbage for good.
// If that room has gone already, deletes are all that can bring it back.
func (s Space) Exhaustion() int64 {
	if !s.journalFits() {
		return 3 * s.Floor
	}
	return 2*s.Floor + max(s.Floor, s.Journal)
}

// Low is the free space that is kept for the ends of holds and the deletes of values, which soon give their room back.
// The delete of a stock record leaves an id that is larger than the record, and keeps that for the id window.
// Low is less than the ballast, which is four floors or more, so such deletes work after another program has filled the disk.
func (s Space) Low() int64 { return s.Exhaustion() + s.Floor/2 }

// journalFits reports whether the disk has room for a copy of the journal.
func (s Space) journalFits() bool { return s.Journal <= s.Free-s.Floor/4 }

// CheckSpace measures the disk, and lets the ballast go or makes it again.
// It waits for the disk, and calls must not overlap.
func (s *Store) CheckSpace() (Space, error) {
	space, err := s.adjustBallast()
	space.Promised, space.Journal = s.State.Unflushed(), s.State.RoomNeeded()
	space.Kept = max(0, space.Journal+2*space.Floor-space.Reserve/2)
	return space, err
}

func (s *Store) adjustBallast() (Space, error) {
	usage, err := s.FS.GetDiskUsage(s.Dir)
	if err != nil {
		return Space{}, err
	}
	space := Space{Free: int64(usage.AvailBytes), Total: int64(usage.TotalBytes)}
	space.Reserve = min(max(space.Total/10, minReserveBytes), maxReserveBytes, space.Total/5)
	size := min(space.Reserve/2, ballastSegments*s.cfg.SegmentBytes)
	space.Floor = min(size/4, maxFloorBytes)
	switch {
	case space.Free < size && s.mayExist(ballastFile):
		s.ballasted = false
		if s.FS.Remove(s.path(ballastFile)) == nil {
			return s.adjustBallast()
		}
	case space.Free > 2*space.Reserve && !s.ballasted:
		s.ballasted = true // a file system that cannot allocate ahead is not asked again
		if err := s.makeBallast(size); err != nil {
			s.Logger.Warn("cannot set space aside for when the disk is full", "error", err)
		}
	}
	return space, nil
}

// makeBallast allocates blocks beyond the end of an empty file, so that a copy of the folder is no larger for it.
func (s *Store) makeBallast(size int64) error {
	f, err := s.FS.OpenReadWrite(s.path(ballastFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Preallocate(0, size), f.Close())
}
