package prefetch_test

import (
	"testing"

	"github.com/larchkv/larch/internal/sys/prefetch"
)

func TestAPrefetchNeitherFaultsNorAllocatesNorWrites(t *testing.T) {
	allocations := testing.AllocsPerRun(10, func() {
		local := [1000]byte{999: 1}
		prefetch.Write(&local)
		prefetch.Bytes(local[1:])
		prefetch.Bytes(nil)
		prefetch.Pointees(&[3]uint64{0, 1 << 20, 1 << 63})
		self := prefetch.Self(1<<30, 1<<30) // which the bounds of the stack must cut short
		self.Descriptor()
		self.Stack()
		prefetch.Read[[1000]byte](nil)
		if local != [1000]byte{999: 1} {
			t.Error("the memory has changed")
		}
	})
	if allocations != 0 {
		t.Errorf("it made %v allocations", allocations)
	}
}
