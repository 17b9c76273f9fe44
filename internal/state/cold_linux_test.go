package state

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestAReadIsWholeHoweverLittleOfItIsInMemory(t *testing.T) {
	const page = 4096
	want, path := make([]byte, 8*page), filepath.Join(t.TempDir(), "table")
	rand.NewChaCha8([32]byte{}).Read(want)
	must(t, os.WriteFile(path, want, 0o600))
	f, err := gentleFS{FS: vfs.Default}.Open(path, vfs.RandomReadsOption)
	must(t, err)
	defer f.Close()
	must(t, errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)))
	for _, size := range []int{10, 10, 3 * page, len(want)} {
		got := make([]byte, size)
		n, err := f.ReadAt(got, 100)
		if end := min(100+size, len(want)); !bytes.Equal(got[:n], want[100:end]) || (err == io.EOF) != (n < size) {
			t.Errorf("read %d of %d bytes: %v", n, size, err)
		}
	}
}
