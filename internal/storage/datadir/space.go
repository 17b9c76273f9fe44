package datadir

const (
	// The reserve is a tenth of the disk, within these bounds; but never more than a fifth.
	minReserveBytes, maxReserveBytes = 256 << 20, 1 << 30
	// maxFloorBytes has room for a few of the files that a pass rewrites, and leaves much of the ballast for deletes.
	maxFloorBytes = 12 << 20
)

// Use is something that a node does with its disk. There is one rule for all of them: a use may take only the room
// that lies beyond its Headroom, which is what the uses before it in this list need. So as a disk fills they stop from
// the last to the first, and whatever has stopped cannot keep the disk from recovering.
type Use int

const (
	// CopyingJournal drops the garbage of the state's journal, and gives back at once all that it takes.
	CopyingJournal Use = iota
	// Logging takes the entries that are already under way. No time passes in a range until it has committed them.
	Logging
	// Reclaiming is compactions and snapshots that are about to give back at least what they take.
	Reclaiming
	// Freeing is writes that soon give their room back: the ends of holds, and the deletes of values.
	// Without room for these, the node's reserve is exhausted.
	Freeing
	// Recording is writes that leave a small record for a while, such as the id of a stock record's delete.
	// Without room for these, the node's reserve is low.
	Recording
	// Following keeps up with ranges that could commit without this node.
	Following
	// Growing is all other writes. Without room for these, the disk counts as full.
	Growing
	// Tidying is merges of runs that free little, and copies that are kept for people to study.
	// A full disk counts as such until it has room for these, or leaderships would come and go with every flush.
	Tidying
	// Keeping is what is only good to have: the history, the log for followers that are behind, and the ballast.
	Keeping
)

// Space is the free space on a store's disk.
type Space struct {
	Free, Total int64
	// Reserve and Floor are the units of Headroom. Both shrink with a small disk.
	Reserve, Floor int64
	Promised       int64 // of Free, to what the state has yet to flush
	Journal        int64 // what the state needs to drop its journal's garbage
	// Kept is the part of that for which half of the reserve has no room.
	// The host adds the snapshot that a replica awaits in place of its state.
	Kept int64
	// Lent is the part of the Reserve that the host has lent to its log, for followers that are catching up.
	Lent int64
}

// Headroom returns the free space that a use must leave.
func (s Space) Headroom(use Use) int64 {
	switch use {
	case CopyingJournal:
		return s.Floor / 4
	case Logging:
		return s.Floor
	case Reclaiming:
		return s.Headroom(Logging) + s.Floor
	case Freeing:
		return s.Headroom(Reclaiming) + s.ToReclaim()
	case Recording:
		return s.Headroom(Freeing) + s.Floor/2
	case Following:
		return s.Kept + s.Reserve/2
	case Growing:
		return s.Kept + s.Reserve - s.Lent
	case Tidying:
		return s.Kept + s.Reserve + s.Reserve/4
	case Keeping:
		return s.Kept + 2*s.Reserve
	}
	panic("unknown use of the disk")
}

// RoomFor returns how many bytes a use may take. It is negative if the disk lacks that use's Headroom.
func (s Space) RoomFor(use Use) int64 { return s.Free - s.Promised - s.Headroom(use) }

// ToReclaim returns the room without which what has been deleted would never be given back: that for a few files, or
// for a copy of the journal. If the room for that copy has gone already, deletes are all that can bring it back, and
// so it is not kept from them.
func (s Space) ToReclaim() int64 {
	if journalFits := s.Journal <= s.Free-s.Headroom(CopyingJournal); journalFits {
		return max(s.Floor, s.Journal)
	}
	return s.Floor
}

// CheckSpace measures the disk, and lets the ballast go or makes it again.
// It waits for the disk, and calls must not overlap.
func (s *Store) CheckSpace() (Space, error) {
	journal := s.State.RoomNeeded()
	space, err := s.measureOrShedBallast(journal)
	space.Promised, space.Journal = s.State.Unflushed(), journal
	space.Kept = max(0, space.Journal+space.Headroom(Reclaiming)-space.Reserve/2)
	if err == nil {
		s.trimBallast(space)
	}
	return space, err
}

func (s *Store) measure() (Space, error) {
	usage, err := s.FS.GetDiskUsage(s.Dir)
	if err != nil {
		return Space{}, err
	}
	space := Space{Free: int64(usage.AvailBytes), Total: int64(usage.TotalBytes)}
	space.Reserve = min(max(space.Total/10, minReserveBytes), maxReserveBytes, space.Total/5)
	space.Floor = min(s.leastBallast(space)/4, maxFloorBytes)
	space.Free = min(space.Free, s.roomInInodes(space))
	return space, nil
}
