package sortedrun

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/base/epoch"
	"github.com/larchkv/larch/internal/base/invariants"
)

// Every save and every small merge makes a run in memory, which lives for seconds. Left to the garbage collector,
// their bytes would bring on a collection every few seconds, and each takes one of a node's processors for a tenth of
// a second. So new runs take the buffers of old ones. The buffers stay in Go's heap: one that is not recycled is only
// garbage.

const (
	// Runs from minBufferBytes up to maxBufferBytes have buffers of a size class, of which a doubling has eight.
	minBufferShift, maxBufferShift, classShift = 6, 19, 3

	minBufferBytes, maxBufferBytes = 1 << minBufferShift, 1 << maxBufferShift
	sizeClasses                    = (maxBufferShift - minBufferShift) << classShift
)

// classOf returns the size class for so many bytes, and the size of its buffers, or reports that there is none.
func classOf(bytes int) (class, bufferBytes int, ok bool) {
	if bytes <= minBufferBytes || bytes > maxBufferBytes {
		return 0, bytes, false
	}
	doublings := bits.Len(uint(bytes-1)) - 1
	steps := (bytes - 1) >> (doublings - classShift) // from eight to fifteen
	return (doublings-minBufferShift-1)<<classShift + steps, (steps + 1) << (doublings - classShift), true
}

// spareBuffers are those that no run has. A process has one set, since runs are made before they belong to any store.
var spareBuffers bufferLists

type bufferLists struct {
	mu      sync.Mutex
	byClass [sizeClasses][][]byte
	bytes   int64
}

// NewBuffer returns an empty buffer with room for a run of so many bytes.
func NewBuffer(bytes int) []byte {
	class, bufferBytes, hasClass := classOf(bytes)
	if hasClass {
		spareBuffers.mu.Lock()
		spare := spareBuffers.take(class)
		if spareBuffers.mu.Unlock(); spare != nil {
			return spare
		}
	}
	return make([]byte, 0, bufferBytes)
}

// take returns a buffer of a class, or nil. The lists must be locked.
func (l *bufferLists) take(class int) (buffer []byte) {
	if list := l.byClass[class]; len(list) > 0 {
		last := len(list) - 1
		buffer, list[last], l.byClass[class] = list[last], nil, list[:last]
		l.bytes -= int64(cap(buffer))
	}
	return buffer
}

// put keeps a buffer. Beyond a limit, the list with the most bytes gives way, so that sizes which are no longer wanted
// do not stay for good.
func (l *bufferLists) put(buffer []byte, limitBytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	class, _, _ := classOf(cap(buffer))
	l.byClass[class] = append(l.byClass[class], buffer[:0])
	for l.bytes += int64(cap(buffer)); l.bytes > limitBytes; l.take(class) {
		most := 0
		for other, list := range &l.byClass {
			if len(list) > 0 && len(list)*cap(list[0]) > most {
				class, most = other, len(list)*cap(list[0])
			}
		}
	}
}

// A Recycler takes the buffers of runs in memory that have been replaced, once nobody can be reading them.
//
// Invariant: whoever reads such a run either holds a reference that was taken before it was retired, or is in a Section
// that began before then. A run that still has a reference when its turn comes is left to the garbage collector, and so
// are those that wait behind a Section that lasts. So a slow reader never holds up more than limitBytes.
type Recycler struct {
	// Readers is the domain of those Sections. They may last as long as a read of the disk.
	Readers epoch.Domain

	limitBytes int64 // of the runs that wait, and again of the spare buffers

	mu           sync.Mutex
	waiting      []retiredRun // the oldest first
	waitingBytes int64
}

type retiredRun struct {
	*Run
	at epoch.Epoch
}

// NewRecycler returns a Recycler that keeps up to twice so many bytes, and mostly far less.
func NewRecycler(limitBytes int64) *Recycler { return &Recycler{limitBytes: limitBytes} }

// Retire takes a run that no new reader can find. It ignores one that is in a file, or whose buffer has no size class.
func (c *Recycler) Retire(r *Run) {
	if r.InFile() {
		return
	}
	if _, bufferBytes, hasClass := classOf(len(r.Data())); !hasClass || bufferBytes != cap(r.Data()) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waitingBytes+r.Bytes <= c.limitBytes {
		c.waiting, c.waitingBytes = append(c.waiting, retiredRun{r, c.Readers.Now()}), c.waitingBytes+r.Bytes
	}
}

// Recycle makes spares of the buffers that nobody can be reading any more. It does not wait.
func (c *Recycler) Recycle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	passed := 0
	for ; passed < len(c.waiting) && c.Readers.Passed(c.waiting[passed].at); passed++ {
		r := c.waiting[passed].Run
		if c.waitingBytes -= r.Bytes; r.refs.Load() != 0 {
			continue
		}
		buffer := r.reader.Swap(nil).data // so that a reader who breaks the invariant panics, if it has yet to begin
		if invariants.Enabled {
			clear(buffer)
		}
		spareBuffers.put(buffer, c.limitBytes)
	}
	c.waiting = slices.Delete(c.waiting, 0, passed)
}
