package diskturns

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// device is a disk that serves one sync at a time. As with a real one, a sync pays for all that has been handed over
// before it. It must be used in a synctest bubble.
type device struct {
	vfs.FS
	fixed          time.Duration // of each sync
	bytesPerSecond int64
	failNextSync   error

	mu        sync.Mutex
	busyUntil time.Time
}

type deviceFile struct {
	vfs.File
	device *device
	dirty  int64
}

func (d *device) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, c)
	return &deviceFile{File: f, device: d}, err
}

func (d *device) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.Create(name, c)
}

func (f *deviceFile) Write(p []byte) (int, error) {
	f.dirty += int64(len(p))
	return len(p), nil
}

func (f *deviceFile) SyncData() error {
	d := f.device
	d.mu.Lock()
	if now := time.Now(); d.busyUntil.Before(now) {
		d.busyUntil = now
	}
	d.busyUntil = d.busyUntil.Add(d.fixed + time.Duration(f.dirty*int64(time.Second)/d.bytesPerSecond))
	until, err := d.busyUntil, d.failNextSync
	f.dirty, d.failNextSync = 0, nil
	d.mu.Unlock()
	time.Sleep(time.Until(until))
	return err
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// race has four writers make files of 4 MiB, beside a log that syncs all the while. It returns the log's times in order.
func race(fs vfs.FS, dir string, filesEach int) (syncs []time.Duration, bytesPerSecond float64) {
	const writers, writesEach = 4, 64
	data, log := make([]byte, 64<<10), must(fs.OpenReadWrite(filepath.Join(dir, "log"), vfs.WriteCategoryUnspecified))
	defer log.Close()
	var writing atomic.Int64
	writing.Store(writers)
	began := time.Now()
	for w := range writers {
		go func() {
			defer writing.Add(-1)
			for i := range filesEach {
				f := must(fs.Create(filepath.Join(dir, fmt.Sprint(w, "-", i)), vfs.WriteCategoryUnspecified))
				for range writesEach {
					must(f.Write(data))
				}
				must(0, errors.Join(f.SyncData(), f.Close()))
			}
		}()
	}
	for page := make([]byte, 4<<10); writing.Load() > 0; time.Sleep(time.Millisecond) {
		from := time.Now()
		must(0, errors.Join(second(log.WriteAt(page, 0)), log.SyncData()))
		syncs = append(syncs, time.Since(from))
	}
	slices.Sort(syncs)
	return syncs, float64(writers*filesEach*writesEach*len(data)) / time.Since(began).Seconds()
}

func second(_ int, err error) error { return err }

func TestTheLogWaitsForOnePieceAndBulkWorkGetsTheRest(t *testing.T) {
	for name, c := range map[string]struct {
		fixed, slowest time.Duration
		bytesPerSecond int64
	}{
		"quick syncs": {200 * time.Microsecond, 5 * time.Millisecond, 200 << 20},
		"slow syncs":  {3 * time.Millisecond, 40 * time.Millisecond, 200 << 20},
		"a wide disk": {100 * time.Microsecond, 5 * time.Millisecond, 2 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				syncs, rate := race(New(&device{FS: vfs.NewMem(), fixed: c.fixed, bytesPerSecond: c.bytesPerSecond}), "", 20)
				if slowest := syncs[len(syncs)-1]; slowest > c.slowest {
					t.Errorf("a sync of the log took %v", slowest)
				}
				left := time.Since(began) - time.Duration(len(syncs))*c.fixed
				if share := rate * time.Since(began).Seconds() / left.Seconds() / float64(c.bytesPerSecond); share < 0.7 {
					t.Errorf("bulk work got %.0f%% of what the log left of the disk", 100*share)
				}
			})
		})
	}
}

func TestBulkWorkGoesOnWhileEverySyncIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual, spell = 200 * time.Microsecond, 30 * time.Millisecond
		d := &device{FS: vfs.NewMem(), fixed: usual, bytesPerSecond: 200 << 20}
		fs := New(d)
		race(fs, "", 5)
		d.fixed = spell
		// A turn and a sync of the log alternate, so the smallest pieces give 4 MiB a second, and the largest 50.
		if _, rate := race(fs, "", 20); rate < 16<<20 {
			t.Errorf("while every sync took %v, bulk work wrote %.0f bytes a second", spell, rate)
		}
		d.fixed = usual
		race(fs, "", 20) // in which the pieces shrink again
		if syncs, _ := race(fs, "", 5); syncs[len(syncs)-1] > 5*time.Millisecond {
			t.Errorf("afterwards, a sync of the log took %v", syncs[len(syncs)-1])
		}
	})
}

func TestAFileWithAnotherNameIsNotOverwritten(t *testing.T) {
	t.Chdir(t.TempDir())
	must(0, errors.Join(os.WriteFile("spare", []byte("old"), 0o600), os.Link("spare", "copy")))
	f := must(New(vfs.Default).ReuseForWrite("spare", "run", vfs.WriteCategoryUnspecified))
	must(0, errors.Join(second(f.Write([]byte("new"))), f.Close()))
	run, copied := string(must(os.ReadFile("run"))), string(must(os.ReadFile("copy")))
	if names := must(os.ReadDir(".")); run != "new" || copied != "old" || len(names) != 2 {
		t.Errorf("the run has %q and the copy %q, among %v", run, copied, names)
	}
}

func TestWrittenBytesAreThoseThatTheDiskIsGiven(t *testing.T) {
	fs := New(vfs.NewMem())
	must(must(fs.Create("run", vfs.WriteCategoryUnspecified)).Write(make([]byte, 1<<20)))
	must(must(fs.OpenReadWrite("log", vfs.WriteCategoryUnspecified)).WriteAt(make([]byte, 96), 8<<10-96))
	if got := fs.WrittenBytes(); got != 1<<20+4<<10 {
		t.Errorf("a run of 1 MiB and the end of one block of the log count as %d bytes", got)
	}
}

func TestTheFailureOfAPieceIsReportedByTheWritersOwnSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &device{FS: vfs.NewMem(), bytesPerSecond: 1 << 30, failNextSync: syscall.ENOSPC}
		f := must(New(d).Create("run", vfs.WriteCategoryUnspecified))
		must(f.Write(make([]byte, minPieceBytes)))
		if err := f.SyncData(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("after a shortage the sync returned %v", err)
		}
		d.failNextSync = syscall.EIO
		must(f.Write(make([]byte, maxPieceBytes)))
		if err := f.SyncData(); !errors.Is(err, syscall.EIO) {
			t.Errorf("after a shortage and then a failure the sync returned %v", err)
		}
	})
}

func TestDeletionsAreSpacedOutOnlyBesideALogThatIsSyncing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := New(vfs.NewMem())
		timeDeletion := func() time.Duration {
			f := must(fs.Create("run", vfs.WriteCategoryUnspecified))
			must(f.Write(make([]byte, 4<<20)))
			began := time.Now()
			must(0, errors.Join(f.Close(), fs.Remove("run")))
			return time.Since(began)
		}
		if took := timeDeletion(); took != 0 {
			t.Errorf("with no log, a deletion took %v", took)
		}
		time.Sleep(time.Second)
		must(0, must(fs.OpenReadWrite("log", vfs.WriteCategoryUnspecified)).SyncData())
		if took := timeDeletion(); took != 10*time.Millisecond {
			t.Errorf("beside the log, a deletion took %v", took)
		}
	})
}

// writingBack begins to write each 512 KiB back at once, and waits for none of it.
type writingBack struct{ vfs.FS }

func (fs writingBack) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, c)
	return vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: 512 << 10}), err
}

// BenchmarkLogBesideBulkWork uses the real disk of the temporary folder, for three nodes at once.
func BenchmarkLogBesideBulkWork(b *testing.B) {
	for _, name := range []string{"writing-back", "turns"} {
		b.Run(name, func(b *testing.B) {
			const nodes, filesEach = 3, 12
			syncs, rates := make([][]time.Duration, nodes), make([]float64, nodes)
			for b.Loop() {
				var racing sync.WaitGroup
				for n := range nodes {
					fs, dir := vfs.FS(writingBack{vfs.Default}), b.TempDir()
					if name == "turns" {
						fs = New(vfs.Default)
					}
					racing.Go(func() { syncs[n], rates[n] = race(fs, dir, filesEach) })
				}
				racing.Wait()
			}
			all := slices.Sorted(slices.Values(slices.Concat(syncs...)))
			b.ReportMetric(all[len(all)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(all[len(all)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(all[len(all)-1].Seconds()*1000, "max-ms")
			b.ReportMetric(nodes*slices.Min(rates)/1e6, "MB/s")
		})
	}
}
