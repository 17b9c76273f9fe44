package datadir

import (
	"io"
	"math"
)

// A disk that can name no more files is full, however many bytes it has free. So each free inode counts for a fixed
// number of bytes, the scarcer of the two is the free space, and the ballast holds some of both.

// BallastInodes is how many inodes the ballast holds, each as an open file. They count for at least eight floors.
const BallastInodes = 32

// Inodes is a disk's stock of files.
type Inodes interface {
	// Free returns how many more files the disk of a folder can have, if that has a limit.
	Free(dir string) (n uint64, limited bool)
	// Hold takes one of them until it is closed, or the process ends.
	Hold(dir string) (io.Closer, error)
}

func (s *Store) roomInInodes(space Space) int64 {
	if s.cfg.Inodes != nil {
		if n, limited := s.cfg.Inodes.Free(s.Dir); limited && n <= math.MaxUint32 {
			return int64(n) * max(space.Floor/4, space.Reserve/512)
		}
	}
	return math.MaxInt64
}

// holdInodes takes as many of the ballast's inodes as the disk gives.
func (s *Store) holdInodes() {
	for s.cfg.Inodes != nil && len(s.heldInodes) < BallastInodes {
		held, err := s.cfg.Inodes.Hold(s.Dir)
		if err != nil {
			return
		}
		s.heldInodes = append(s.heldInodes, held)
	}
}

func (s *Store) releaseInodes() {
	for _, held := range s.heldInodes {
		_ = held.Close() // nothing was written
	}
	s.heldInodes = nil
}
