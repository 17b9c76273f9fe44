package statedb

import (
	"errors"
	"fmt"
	"math"
	"path"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// reuseCounter counts the files that are reused, by the ends of their names.
type reuseCounter struct {
	*disk.FS
	mu     *sync.Mutex
	counts map[string]int
}

func (c reuseCounter) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.mu.Lock()
	c.counts[path.Ext(name)]++
	c.mu.Unlock()
	return c.FS.ReuseForWrite(old, name, category)
}

func TestAPowerCutAtAnyUseOfTheDiskLosesNothingWhileFilesAreReused(t *testing.T) {
	type crash struct {
		disk    *disk.Disk
		flushed int // rounds
	}
	var mu sync.Mutex
	var crashes []crash
	d, flushed, reused := disk.New(), 0, map[string]int{}
	cfg := config(reuseCounter{d.Mount(func(op disk.Op, _ string) error {
		mu.Lock()
		defer mu.Unlock()
		if op != disk.Read && flushed > 0 {
			crashes = append(crashes, crash{d.Copy(), flushed})
		}
		return nil
	}), &mu, reused})
	cfg.FileBytes = 16 << 10
	s := openWith(t, cfg)
	policy := Policy{QuotaBytes: math.MaxInt64, TreeBytes: 16 << 10, SpareBytes: 1 << 20}
	roundOf := map[string]int{} // by the checksums of the states that the store has had
	for round := 1; round <= 24; round++ {
		saveNoise(t, s, fmt.Sprint(round%5), 6<<10+round*37%200)
		roundOf[checksums(t, s)] = round
		compactAll(t, s, policy)
		must(t, errors.Join(s.Flush(), s.Sweep()))
		mu.Lock()
		flushed = round
		mu.Unlock()
	}
	policy.SpareBytes = 0
	s.SetPolicy(policy)
	requireNoLeaks(t, s)

	mu.Lock()
	defer mu.Unlock()
	if reused[".run"] < 3 || reused[SegmentSuffix] < 3 {
		t.Fatalf("too few files were reused: %v", reused)
	}
	for i, c := range crashes {
		c.disk.LosePower(uint64(i % 2 * i))
		restarted, err := Open(config(c.disk.Mount(nil)))
		if err != nil {
			t.Fatalf("after a crash at use %d of %d: %v", i, len(crashes), err)
		}
		if round := roundOf[checksums(t, restarted)]; round < c.flushed {
			t.Fatalf("a crash at use %d leaves the state of round %d, and round %d was flushed", i, round, c.flushed)
		}
		requireNoLeaks(t, restarted)
		must(t, restarted.Close())
	}
}
