package datadir

import "testing"

// After another program has filled the disk, the ballast is all the room that there is.
func TestTheBallastHasRoomForDeletesOfStock(t *testing.T) {
	m := newMachine(t)
	space, err := m.CheckSpace()
	must(t, err)
	space.Journal = 0 // which is large beside the tiny segments of a test
	if ballast := ballastSegments * m.cfg.SegmentBytes; space.Headroom(Recording) >= ballast {
		t.Errorf("deletes are refused below %d bytes, and the ballast frees only %d", space.Headroom(Recording), ballast)
	}
}
