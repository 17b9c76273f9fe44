// Package pread reads from files without letting a slow disk idle a processor.
//
// Go leaves a goroutine its processor through a system call until a monitor notices,
// which can take milliseconds. A few reads that wait for the disk then stop a whole node,
// with its cores idle. So a read first takes only what the page cache has. If that is not
// all, it gives its processor up before it waits.
package pread

import (
	"io"
	"sync/atomic"
)

// At is like f.ReadAt, given f's descriptor. It counts in waits the reads that reach the disk, where it can tell.
func At(fd uintptr, f io.ReaderAt, p []byte, offset int64, waits *atomic.Uint64) (int, error) {
	n, missed := cached(fd, p, offset)
	if missed {
		waits.Add(1)
		n += waiting(fd, p[n:], offset+int64(n))
	}
	if n == len(p) {
		return n, nil
	}
	// Errors and the end of the file are for the ordinary way to report.
	rest, err := f.ReadAt(p[n:], offset+int64(n))
	return n + rest, err
}
