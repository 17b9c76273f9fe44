package node

import (
	"log/slog"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"

	"github.com/larchkv/larch/internal/storage/bufferpool"
)

func TestANodeUsesOnlyTheCoresThatItsMemoryAllows(t *testing.T) {
	t.Setenv("GOGC", "100") // these two keep FitProcess from tuning the test's own collector
	t.Setenv("GOMEMLIMIT", "off")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, c := range []struct{ machine, asked, memoryMiB, want int }{
		{machine: 32, memoryMiB: 128, want: 2},
		{machine: 32, memoryMiB: 512, want: 4},
		{machine: 3, memoryMiB: 512, want: 3},
		{machine: 32, asked: 8, memoryMiB: 256, want: 2},
		{machine: 4, asked: 8, memoryMiB: 2048, want: 8},
	} {
		runtime.GOMAXPROCS(c.machine)
		tuning, _ := FitProcess(c.asked, int64(c.memoryMiB)<<20, slog.Default())
		if got := tuning.Cores; got != c.want {
			t.Errorf("%+v: the node uses %d cores", c, got)
		}
	}
}

// With cgo, as from go install, Pebble's memtables come from malloc. If each thread kept the ones that it had freed,
// a node's memory would grow with its threads, whatever its budget.
func TestThreadsDoNotKeepFreedMemtables(t *testing.T) {
	if testing.Short() {
		t.Skip("short tests run under the race detector, which keeps memory of its own")
	}
	const threads, memtableBytes = 32, 4 << 20
	before := residentBytes(t)
	for range threads {
		done := make(chan error)
		go func() {
			runtime.LockOSThread()
			done <- fillMemtable(memtableBytes)
			<-t.Context().Done() // the next goroutine must get another thread
		}()
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
	kept := residentBytes(t) - before
	t.Logf("%d threads kept %d MiB", threads, kept>>20)
	if kept > 6*memtableBytes {
		t.Error("that is more than six memtables")
	}
}

// fillMemtable opens a store, writes one memtable's worth to it, and closes it.
func fillMemtable(memtableBytes uint64) error {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: memtableBytes})
	if err != nil {
		return err
	}
	defer db.Close()
	value := make([]byte, memtableBytes/128)
	for range 128 {
		if err := db.Set([]byte("key"), value, pebble.NoSync); err != nil {
			return err
		}
	}
	return nil
}

// residentBytes returns the process's anonymous memory, once Go has given back all that it can.
func residentBytes(t *testing.T) int64 {
	debug.FreeOSMemory()
	debug.FreeOSMemory() // pools are emptied by the second collection
	self, err := procfs.Self()
	if err != nil {
		t.Skip("this system has no /proc")
	}
	status, err := self.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return int64(status.RssAnon)
}

// FitProcess leaves half of the tenth that a node may go over for that overshoot.
func TestTheSmallestNodeHasRoomForItsCollectorsOvershoot(t *testing.T) {
	for _, m := range []memoryBudget{MinMemoryBytes, 2 * MinMemoryBytes} {
		d := newMemoryDivider(m)
		pages := int(m.leastPool() / 1024)
		table := d.pool.NewTable(bufferpool.Lasting, pages, 0)
		for page := 0; page < pages && table.Load(page, nil, make([]byte, 2048)); page++ {
		}
		fullBytes, othersBytes := d.pool.ResidentBytes(), m.mostHeap()+binaryBytes
		if fullBytes < m.leastPool()/2 {
			t.Fatalf("the pool took only %d bytes", fullBytes)
		}
		d.adjust(0, othersBytes+fullBytes)
		if poolBytes := d.pool.ResidentBytes(); othersBytes+poolBytes > int64(m)/100*105 {
			t.Errorf("of %d bytes, the heap, the binary and a pool of %d leave none", m, poolBytes)
		}
	}
}
