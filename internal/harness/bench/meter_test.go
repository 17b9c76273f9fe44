package bench

import (
	"os"
	"runtime"
	"testing"
	"time"
)

func TestAProcessIsMeteredAsTheKernelCountsIt(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("there is no /proc")
	}
	const rounding = 20 * time.Millisecond // of user and system time, to ticks
	for ownCPU() < 10*rounding {
	}
	before := ownCPU()
	all := Processes(func() []int { return []int{os.Getpid(), -1} })(t.Context())
	u, after := all["0"], ownCPU()
	if len(all) != 1 || u.CPU < before-rounding || u.CPU > after+rounding || u.MemoryBytes < 1<<20 || u.PeakBytes < u.MemoryBytes {
		t.Errorf("got %+v, between %v and %v of CPU", all, before, after)
	}
}
