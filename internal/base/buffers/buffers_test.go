package buffers

import "testing"

func TestABufferHasRoomAndWastesAtMostAnEighth(t *testing.T) {
	for bytes := 0; bytes < 2*maxBytes; bytes += 1 + bytes/50 {
		if b := Get(bytes); len(b) != 0 || cap(b) < bytes || cap(b) > bytes+bytes/8 {
			t.Fatalf("a buffer for %d bytes has %d, and room for %d", bytes, len(b), cap(b))
		}
	}
}

func TestSizesThatAreNoLongerWantedGiveWay(t *testing.T) {
	const limitBytes, oldBytes, newBytes = 1 << 20, 64 << 10, 600 << 10
	SetLimit(limitBytes)
	for range 100 {
		Put(make([]byte, oldBytes))
	}
	if spares.bytes != limitBytes {
		t.Errorf("%d bytes are kept, with a limit of %d", spares.bytes, limitBytes)
	}
	if allocations := testing.AllocsPerRun(100, func() { Put(Get(newBytes)) }); allocations != 0 {
		t.Errorf("each buffer of another size takes %v allocations", allocations)
	}
}
