package datadir

import (
	"io"
	"syscall"
	"testing"
)

type freeInodes uint64

func (n *freeInodes) Free(string) (uint64, bool) { return uint64(*n), true }
func (n *freeInodes) Close() error               { *n++; return nil }

func (n *freeInodes) Hold(string) (io.Closer, error) {
	if *n == 0 {
		return nil, syscall.ENOSPC
	}
	*n--
	return n, nil
}

func TestADiskWithoutInodesIsFullAndStillTakesDeletes(t *testing.T) {
	m, free := newMachine(t), freeInodes(10_000)
	m.cfg.Inodes, m.cfg.SegmentBytes = &free, defaultSegmentBytes
	space, err := m.CheckSpace()
	if must(t, err); space.RoomFor(Keeping) <= 0 {
		t.Fatalf("with %d inodes, the space is %+v", free, space)
	}
	free = 0
	space, err = m.CheckSpace()
	if must(t, err); space.RoomFor(Growing) > 0 || space.RoomFor(Recording) <= 0 || free == 0 {
		t.Errorf("after another program took every inode, %d are free and the space is %+v", free, space)
	}
}
