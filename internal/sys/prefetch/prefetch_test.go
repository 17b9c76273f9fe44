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
		prefetch.Read[[1000]byte](nil)
		if local != [1000]byte{999: 1} {
			t.Error("the memory has changed")
		}
	})
	if allocations != 0 {
		t.Errorf("it made %v allocations", allocations)
	}
}
