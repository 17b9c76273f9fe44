package directory

import (
	"strings"

	"github.com/tidwall/btree"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file lets go of the records of ranges that have ended.
//
// No record says so. A range has ended once another's record reclaims its first key, which every cache can see for
// itself, however much it has missed. So a deletion needs no tombstone and is no news to pass on.

// maxEnded bounds the ended ranges whose records a cache knows the directory to have. A restart finds any others.
const maxEnded = 1024

// bounds is a cache's user ranges in order of key. The cache's lock guards it.
type bounds struct {
	byStart btree.Map[string, *keyspace.Descriptor]
	ended   []string // the names of their records
}

// before returns the last other range that begins no later than d, or nil.
func (b *bounds) before(d *keyspace.Descriptor) (found *keyspace.Descriptor) {
	b.byStart.Descend(d.Start, func(_ string, other *keyspace.Descriptor) bool {
		if other.ID != d.ID {
			found = other
		}
		return found == nil
	})
	return found
}

func (b *bounds) hasEnded(d *keyspace.Descriptor) bool {
	before := b.before(d)
	return before != nil && before.Reclaims(d)
}

func (b *bounds) noteEnded(name string) {
	b.ended = append(b.ended[max(0, len(b.ended)+1-maxEnded):], strings.Clone(name))
}

// place drops the records of the ranges that a user range's new record reclaims. It reports false, and drops none, if
// that range has itself ended. The cache must be locked.
func (c *Cache) place(rec command.Record) bool {
	d, ok := ParseRange(rec)
	if !ok {
		return true
	}
	if c.bounds.hasEnded(d) {
		c.bounds.noteEnded(rec.Name)
		return false
	}
	var reclaimed []*keyspace.Descriptor
	c.bounds.byStart.Ascend(d.Start, func(start string, other *keyspace.Descriptor) bool {
		if d.Reclaims(other) {
			reclaimed = append(reclaimed, other)
		}
		return d.Contains(start)
	})
	for _, other := range reclaimed {
		old := c.ranges[rangeName(other.ID)]
		c.bounds.byStart.Delete(other.Start)
		c.bounds.noteEnded(old.Name)
		c.byVersion.Delete(old.Version)
		c.early.Delete(old.Name)
		delete(c.ranges, old.Name)
	}
	c.bounds.byStart.Set(d.Start, d)
	return true
}

// RangeBefore returns the last published range, other than d's own, that begins no later than d, or nil.
// That is d's left neighbour, or whichever range has taken d's first key.
func (c *Cache) RangeBefore(d *keyspace.Descriptor) *keyspace.Descriptor {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.bounds.before(d)
}

// RangeFrom returns the published range that begins at a key, or nil.
func (c *Cache) RangeFrom(key string) *keyspace.Descriptor {
	c.mu.RLock()
	defer c.mu.RUnlock()
	d, _ := c.bounds.byStart.Get(key)
	return d
}

// MayHaveGaps reports whether the published ranges fail to follow each other from the first key to the last.
// That is so for a moment during a split.
func (c *Cache) MayHaveGaps() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.bounds.mayHaveGaps()
}

func (b *bounds) mayHaveGaps() bool {
	d, _ := b.byStart.Get("")
	for d != nil && d.End > d.Start {
		d, _ = b.byStart.Get(d.End)
	}
	return d == nil || d.End != ""
}

// hasEnded reports whether a published range has reclaimed d's first key.
func (c *Cache) hasEnded(d *keyspace.Descriptor) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.bounds.hasEnded(d)
}

// DeleteEnded has the directory range delete the records of some ranges that have ended. Its leader should call this
// now and then. Those that fail are left for a later call.
func (d *Directory) DeleteEnded() {
	const batch = 64
	d.mu.Lock()
	n := min(len(d.bounds.ended), batch)
	ended := d.bounds.ended[:n]
	d.bounds.ended = d.bounds.ended[n:]
	d.mu.Unlock()
	for _, name := range ended {
		deletion := command.Request{Key: name, Commands: []command.Command{{Op: command.Publish, Force: true}}}
		d.writer.router.Submit([]*command.Call{{Request: deletion, Caller: command.CallerFunc(func(c *command.Call) {
			if c.Status != command.Done {
				d.mu.Lock()
				defer d.mu.Unlock()
				d.bounds.noteEnded(name)
			}
		})}})
	}
}
