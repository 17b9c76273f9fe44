// Package buffers recycles byte slices that live for seconds: runs in memory, indexes of files, and saves on their way.
//
// Left to the garbage collector, their bytes would bring on a collection every few seconds, and each takes one of a
// node's processors for a tenth of a second. The buffers stay in Go's heap, so one that is never Put is only garbage.
// Unlike a sync.Pool, the spare ones have a bound. A process has one set of them.
package buffers

import (
	"math/bits"
	"sync"

	"github.com/larchkv/larch/internal/base/invariants"
)

const (
	// Buffers above minBytes and up to maxBytes have a size class, of which a doubling has eight.
	minShift, maxShift, classShift = 6, 20, 3

	minBytes, maxBytes = 1 << minShift, 1 << maxShift
	sizeClasses        = (maxShift - minShift) << classShift
)

// classOf returns the size class for so many bytes, and the size of its buffers, or reports that there is none.
func classOf(bytes int) (class, bufferBytes int, ok bool) {
	if bytes <= minBytes || bytes > maxBytes {
		return 0, bytes, false
	}
	doublings := bits.Len(uint(bytes-1)) - 1
	steps := (bytes - 1) >> (doublings - classShift) // from eight to fifteen
	return (doublings-minShift-1)<<classShift + steps, (steps + 1) << (doublings - classShift), true
}

// spares are the buffers that nobody has.
var spares lists

type lists struct {
	mu                sync.Mutex
	byClass           [sizeClasses][]spare // each with the oldest first
	puts              uint64
	bytes, limitBytes int64
}

type spare struct {
	buffer []byte
	put    uint64 // the number of the Put that brought it
}

// SetLimit bounds the memory of the spare buffers, from the next Put on. Until it is called, none is kept.
func SetLimit(bytes int64) {
	spares.mu.Lock()
	defer spares.mu.Unlock()
	spares.limitBytes = bytes
}

// Get returns an empty buffer with room for so many bytes, and at most an eighth more.
func Get(bytes int) []byte {
	class, bufferBytes, hasClass := classOf(bytes)
	if hasClass {
		spares.mu.Lock()
		buffer := spares.take(class)
		if spares.mu.Unlock(); buffer != nil {
			return buffer
		}
	}
	return make([]byte, 0, bufferBytes)
}

// Clone returns a copy of some bytes, in a buffer from Get.
func Clone(data []byte) []byte { return append(Get(len(data)), data...) }

// Recyclable reports whether Put would keep a buffer.
func Recyclable(buffer []byte) bool {
	_, bufferBytes, hasClass := classOf(cap(buffer))
	return hasClass && bufferBytes == cap(buffer)
}

// Put takes a buffer, up to its capacity, that nobody will use again. Beyond the limit, the oldest spares give way, so
// that sizes which are no longer wanted do not stay for good.
func Put(buffer []byte) {
	if !Recyclable(buffer) {
		return
	}
	if invariants.Enabled {
		clear(buffer[:cap(buffer)]) // so that whoever still reads it goes wrong at once
	}
	l := &spares
	l.mu.Lock()
	defer l.mu.Unlock()
	class, _, _ := classOf(cap(buffer))
	l.puts, l.bytes = l.puts+1, l.bytes+int64(cap(buffer))
	l.byClass[class] = append(l.byClass[class], spare{buffer[:0], l.puts})
	for l.bytes > l.limitBytes {
		l.dropOldest()
	}
}

// take returns the newest buffer of a class, or nil. The lists must be locked.
func (l *lists) take(class int) (buffer []byte) {
	if list := l.byClass[class]; len(list) > 0 {
		last := len(list) - 1
		buffer, list[last], l.byClass[class] = list[last].buffer, spare{}, list[:last]
		l.bytes -= int64(cap(buffer))
	}
	return buffer
}

// dropOldest leaves one buffer to the garbage collector. The lists must be locked, and not empty.
func (l *lists) dropOldest() {
	var oldest *[]spare
	for class := range l.byClass {
		if list := &l.byClass[class]; len(*list) > 0 && (oldest == nil || (*list)[0].put < (*oldest)[0].put) {
			oldest = list
		}
	}
	l.bytes -= int64(cap((*oldest)[0].buffer))
	(*oldest)[0], *oldest = spare{}, (*oldest)[1:]
}
