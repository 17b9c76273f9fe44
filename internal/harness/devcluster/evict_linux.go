package devcluster

import (
	"os"

	"golang.org/x/sys/unix"
)

// evict leaves the pages that have yet to be written.
func evict(f *os.File) error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }
