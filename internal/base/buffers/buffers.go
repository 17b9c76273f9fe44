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
	byClass           [sizeClasses][][]byte
	bytesByClass      [sizeClasses]int64
	bytes, limitBytes int64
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
		spare := spares.take(class)
		if spares.mu.Unlock(); spare != nil {
			return spare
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

// Put takes a buffer, up to its capacity, that nobody will use again. Beyond the limit, the class with the most bytes
// gives way, so that sizes which are no longer wanted do not stay for good.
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
	l.byClass[class] = append(l.byClass[class], buffer[:0])
	for l.count(class, cap(buffer)); l.bytes > l.limitBytes; l.take(class) {
		for other, bytes := range &l.bytesByClass {
			if bytes > l.bytesByClass[class] {
				class = other
			}
		}
	}
}

// take returns a buffer of a class, or nil. The lists must be locked.
func (l *lists) take(class int) (buffer []byte) {
	if list := l.byClass[class]; len(list) > 0 {
		last := len(list) - 1
		buffer, list[last], l.byClass[class] = list[last], nil, list[:last]
		l.count(class, -cap(buffer))
	}
	return buffer
}

func (l *lists) count(class, bytes int) {
	l.bytesByClass[class] += int64(bytes)
	l.bytes += int64(bytes)
}
