package sortedrun

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// prefetchedFile tells of each prefetch, and does not return until it has been heard.
type prefetchedFile struct {
	vfs.File
	bytes chan int64
}

func (f prefetchedFile) Prefetch(_, bytes int64) error {
	f.bytes <- bytes
	return nil
}

func TestALookUpThatMayNotWaitHasItsPageFetched(t *testing.T) {
	r := write(t, newFolder(t, Limits{Files: 1, Bytes: 1 << 30}), numbered(999))
	_, _, err := get(r, "00007", true)
	must(t, err)
	d := r.descriptor.Load()
	file := prefetchedFile{d.file, make(chan int64)}
	d.file, d.fd = file, math.MaxInt32 // by which the page cache has nothing, and begins no read
	if _, _, err := get(r, "00007", false); !errors.Is(err, ErrWouldWait) {
		t.Fatalf("the look-up ended with %v", err)
	}
	select {
	case bytes := <-file.bytes:
		if bytes == 0 || bytes >= r.Bytes {
			t.Errorf("%d of the run's %d bytes were fetched", bytes, r.Bytes)
		}
	case <-time.After(20 * time.Second):
		t.Error("the disk was not asked for the page")
	}
}
