package raftlog

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/sys/prefetch"
)

// recent is a ring of the newest bytes that the log has written. It is the only memory in which the entries of a
// round are kept, and holds no pointer for the garbage collector to follow. What it has lost is read from the disk.
type recent struct {
	// oldest is a position before which the ring has nothing. All from there on is in the ring, or has yet to
	// be put there by the writer.
	oldest atomic.Uint64

	mu    sync.Mutex
	ring  []byte
	added int64     // bytes, ever
	runs  []stretch // in order, one for each segment of which the ring has any part
}

// stretch says that the bytes of a segment from start to end were added to the ring when it had had so many others.
type stretch struct {
	start, end position
	after      int64
}

// add copies a batch into a ring of the given size. A batch that would displace most of the ring only empties it.
func (c *recent) add(start position, data []byte, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	end := start + position(len(data))
	if len(data) > size/2 {
		c.runs = c.runs[:0]
		c.oldest.Store(uint64(end))
		return
	}
	if c.ring == nil {
		c.ring = make([]byte, size)
	}
	if n := len(c.runs); n > 0 && c.runs[n-1].end == start {
		c.runs[n-1].end = end
	} else {
		c.runs = append(c.runs, stretch{start, end, c.added})
	}
	copy(c.ring, data[copy(c.ring[c.added%int64(size):], data):])
	c.added += int64(len(data))

	overwritten := c.added - int64(size)
	c.runs = slices.DeleteFunc(c.runs, func(s stretch) bool { return s.after+int64(s.end-s.start) <= overwritten })
	if first := &c.runs[0]; first.after < overwritten {
		first.start, first.after = first.start+position(overwritten-first.after), overwritten
	}
	c.oldest.Store(uint64(c.runs[0].start))
}

// read fills data with the bytes at a position, and reports whether the ring had them.
func (c *recent) read(data []byte, from position) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	offset, has := c.offsetOf(from)
	if has {
		c.copyOut(data, offset)
	}
	return has
}

// readAll fills data with that of some entries, end to end, and reports whether the ring had them all. The entries
// of one range lie far apart, so it takes them in batches whose cache misses overlap. The writer waits for one at most.
func (c *recent) readAll(data []byte, slots []slot) bool {
	for batch := range slices.Chunk(slots, readTogether) {
		if !c.readBatch(data, batch) {
			return false
		}
		data = data[dataBytes(batch):]
	}
	return true
}

const readTogether, maxPrefetchBytes = 16, 512

func (c *recent) readBatch(data []byte, slots []slot) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var offsets [readTogether]int
	for i, s := range slots {
		var has bool
		if offsets[i], has = c.offsetOf(s.at); !has && s.length() > 0 {
			return false
		}
		rest := c.ring[offsets[i]:]
		prefetch.Bytes(rest[:min(len(rest), s.length(), maxPrefetchBytes)])
	}
	for i, s := range slots {
		c.copyOut(data[:s.length()], offsets[i])
		data = data[s.length():]
	}
	return true
}

// offsetOf returns where the ring has the byte at a position, if it has. It needs the lock.
func (c *recent) offsetOf(p position) (offset int, has bool) {
	for _, s := range c.runs {
		if s.start <= p && p < s.end {
			return int((s.after + int64(p-s.start)) % int64(len(c.ring))), true
		}
	}
	return 0, false
}

// copyOut fills data from an offset on, and goes round the ring's end. It needs the lock.
func (c *recent) copyOut(data []byte, offset int) { copy(data[copy(data, c.ring[offset:]):], c.ring) }

// inMemory reports whether an entry can be had without the disk. That may cease to be so at any moment.
func (l *Log) inMemory(s slot) bool {
	return s.length() == 0 || s.at >= position(l.recent.oldest.Load())
}

// readMemory fills data with the bytes at a position. If it reports false, they are on the disk.
func (l *Log) readMemory(data []byte, from position) bool {
	// The writer adds a batch to the ring before it lets go of the batch, so one of the three must find it.
	return l.recent.read(data, from) || l.readBatches(data, from) || l.recent.read(data, from)
}

func (l *Log) readBatches(data []byte, from position) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	read := func(b *batch) bool {
		has := b.start <= from && from < b.end()
		if has {
			copy(data, b.data[from-b.start:])
		}
		return has
	}
	return read(l.open) || slices.ContainsFunc(l.sealed, read)
}
