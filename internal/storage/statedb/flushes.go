package statedb

import (
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// flushes follows Pebble's, of which one runs at a time. It tries one that fails again for ever.
type flushes struct {
	unflushed atomic.Int64
	ends      atomic.Pointer[chan struct{}] // closed when the latest has ended
	progress  atomic.Uint64
	pending   atomic.Bool // one has begun, and has yet to succeed
	failing   atomic.Bool // the latest to end has failed

	bytes int64 // that the running one will make durable
}

func (f *flushes) begin(pebble.FlushInfo) {
	f.bytes = f.unflushed.Load()
	f.ends.Store(new(make(chan struct{})))
	f.pending.Store(true)
	f.advance()
}

func (f *flushes) end(info pebble.FlushInfo) {
	failed := errors.As(info.Err, new(syscall.Errno)) // Pebble also calls it an error to have had nothing to write
	if !failed {
		f.unflushed.Add(-f.bytes)
	}
	f.failing.Store(failed)
	f.pending.Store(failed)
	close(*f.ends.Load())
}

func (f *flushes) advance() {
	if !f.failing.Load() {
		f.progress.Add(1)
	}
}

// Flushing reports whether a flush is under way, with a number that changes as long as it gets
// anywhere. One that hangs, or fails again and again, soon makes every save wait.
func (s *Store) Flushing() (progress uint64, pending bool) {
	return s.flushes.progress.Load(), s.flushes.pending.Load()
}

// Unflushed is about how many bytes have been committed and are not yet on disk.
func (s *Store) Unflushed() int64 { return s.flushes.unflushed.Load() }
