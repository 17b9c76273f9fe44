package bench

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BareSync times the overwriting and syncing of 4 KiB in a folder. The disk should have nothing else to do.
func BareSync(dir string) (Latency, error) {
	const tries, limit = 500, time.Second
	path := filepath.Join(dir, "larch-sync-"+rand.Text())
	f, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return Latency{}, err
	}
	defer os.Remove(path)
	defer f.Close()
	page, times := make([]byte, 4096), NewHistogram()
	for end := clock() + limit; times.TotalCount() < tries && clock() < end; {
		began := clock()
		_, err := f.WriteAt(page, 0)
		if err := errors.Join(err, f.SyncData()); err != nil {
			return Latency{}, err
		}
		times.Record(clock() - began)
	}
	return times.latency(), nil
}
