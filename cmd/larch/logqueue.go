package main

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLines is how many may wait for standard error. More are dropped, and counted.
	maxQueuedLines = 4096
	// logFlushLimit is how long a node that is ending waits for its last lines.
	logFlushLimit = time.Second
)

// logQueue is a node's standard error, which must not hold up whoever logs: it may be a pipe that
// nobody reads, or a file on the very disk that has stalled.
type logQueue struct {
	lines           chan []byte
	queued, dropped atomic.Int64
}

func newLogQueue() *logQueue { return &logQueue{lines: make(chan []byte, maxQueuedLines)} }

// Write never waits.
func (q *logQueue) Write(line []byte) (int, error) {
	q.queued.Add(1)
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.dropped.Add(1)
		q.queued.Add(-1)
	}
	return len(line), nil
}

// copyTo writes the lines out, for ever. Whenever it has caught up, it tells of those that were dropped.
func (q *logQueue) copyTo(w io.Writer, dropped func(lines int64)) {
	for line := range q.lines {
		_, _ = w.Write(line) // there is nowhere to report it
		if len(q.lines) == 0 && q.dropped.Load() > 0 {
			dropped(q.dropped.Swap(0))
		}
		q.queued.Add(-1)
	}
}

// flush waits until all has been written, or for logFlushLimit.
func (q *logQueue) flush() {
	const pause = time.Millisecond
	for tries := logFlushLimit / pause; tries > 0 && q.queued.Load() > 0; tries-- {
		time.Sleep(pause)
	}
}
