// Package pread reads from files without letting a slow disk idle a processor.
//
// A read first takes only what the page cache has. If that is not all, it gives its processor up before it waits.
package pread

import (
	"io"
	"sync/atomic"
	"time"
)

// Waits counts reads that reached the disk, and the time that they took.
type Waits struct{ count, nanos atomic.Uint64 }

// Total returns both, since the process started.
func (w *Waits) Total() (count uint64, took time.Duration) {
	return w.count.Load(), time.Duration(w.nanos.Load())
}

// At is like f.ReadAt, given f's descriptor. It counts in waits the reads that reach the disk, where it can tell.
func At(fd uintptr, f io.ReaderAt, p []byte, offset int64, waits *Waits) (int, error) {
	n, missed := cached(fd, p, offset)
	if missed {
		began := time.Now()
		n += waiting(fd, p[n:], offset+int64(n))
		waits.count.Add(1)
		waits.nanos.Add(uint64(time.Since(began)))
	}
	if n == len(p) {
		return n, nil
	}
	// Errors and the end of the file are for the ordinary way to report.
	rest, err := f.ReadAt(p[n:], offset+int64(n))
	return n + rest, err
}

// Cached fills p if the page cache has all of it, and reports whether it did. It never waits.
// Only some kernels then begin to read what was missing, so a caller that wants that must ask for it.
func Cached(fd uintptr, p []byte, offset int64) bool {
	n, _ := cached(fd, p, offset)
	return n == len(p)
}
