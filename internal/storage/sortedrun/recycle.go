package sortedrun

import (
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/base/buffers"
	"github.com/larchkv/larch/internal/base/epoch"
)

// A Recycler gives package buffers the memory of replaced runs and of evicted indexes, once nobody can be reading it.
//
// Invariant: whoever reads such memory is in a Section that began before it was retired, or else has a reference to
// the run, or a pin on the index. What still has one of those when its turn comes is left to the garbage collector,
// and so is what waits behind a Section that lasts. So a slow reader never holds up more than limitBytes.
type Recycler struct {
	// Readers is the domain of those Sections. They may last as long as a read of the disk.
	Readers epoch.Domain

	limitBytes int64

	mu           sync.Mutex
	waiting      []retired // the oldest first
	waitingBytes int64
}

// retired is a run in memory or, if run is nil, the index of a file.
type retired struct {
	run    *Run
	index  *reader
	buffer []byte
	at     epoch.Epoch
}

// NewRecycler returns a Recycler in which up to so many bytes may wait.
func NewRecycler(limitBytes int64) *Recycler { return &Recycler{limitBytes: limitBytes} }

// Retire takes a run that no new reader can find. It ignores one that is in a file.
func (c *Recycler) Retire(r *Run) {
	if !r.InFile() {
		c.retire(retired{run: r, buffer: r.Data()})
	}
}

func (c *Recycler) retire(r retired) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if bytes := int64(cap(r.buffer)); buffers.Recyclable(r.buffer) && c.waitingBytes+bytes <= c.limitBytes {
		r.at = c.Readers.Now()
		c.waiting, c.waitingBytes = append(c.waiting, r), c.waitingBytes+bytes
	}
}

// Recycle makes spares of the buffers that nobody can be reading any more. It does not wait.
func (c *Recycler) Recycle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	passed := 0
	for ; passed < len(c.waiting) && c.Readers.Passed(c.waiting[passed].at); passed++ {
		r := c.waiting[passed]
		if c.waitingBytes -= int64(cap(r.buffer)); r.shutOutReaders() {
			buffers.Put(r.buffer)
		}
	}
	c.waiting = slices.Delete(c.waiting, 0, passed)
}

// shutOutReaders reports whether nobody has a reference or a pin, and if so keeps it that way.
func (r retired) shutOutReaders() bool {
	if r.run == nil {
		return r.index.pins.CompareAndSwap(0, recycled)
	}
	if r.run.refs.Load() != 0 {
		return false
	}
	r.run.reader.Store(nil) // so that a reader who breaks the invariant panics, if it has yet to begin
	return true
}

// recycled is the count of pins on an index whose memory is gone.
const recycled = -1

// pin keeps the index from being recycled until unpin. It reports false if it comes too late.
func (rd *reader) pin() bool {
	if rd.encoded == nil {
		return true
	}
	for pins := rd.pins.Load(); pins != recycled; pins = rd.pins.Load() {
		if rd.pins.CompareAndSwap(pins, pins+1) {
			return true
		}
	}
	return false
}

// unpin may be called on nil.
func (rd *reader) unpin() {
	if rd != nil && rd.encoded != nil && rd.pins.Add(-1) < 0 {
		panic("an index has been unpinned more often than it was pinned")
	}
}

// openPinned is open for a caller that is in no Section. The caller should unpin the reader.
func (r *Run) openPinned(wait bool) (*reader, error) {
	for {
		if rd, err := r.open(wait); err != nil || rd.pin() {
			return rd, err
		}
	}
}
