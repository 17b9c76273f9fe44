package directory

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// Cache is one node's copy of the directory.
//
// It has every record whose last change has a version up to its own. It may also hold unversioned records, whose
// version is zero: those learned from a bootstrap plan or from the answer to a Publish. They are used here but not
// passed on, since the same record will arrive in due course with its version.
type Cache struct {
	fleet   atomic.Pointer[Fleet]
	version atomic.Uint64

	mu         sync.RWMutex
	essentials btree.Map[string, command.Record]
	ranges     map[string]command.Record
	bounds     bounds
	byVersion  btree.Map[uint64, string]
	// early names the user ranges whose records have no version yet, and so are not in byVersion.
	early     btree.Set[string]
	listeners []func([]command.Record)
}

// NewCache returns an empty Cache.
func NewCache() *Cache {
	c := &Cache{ranges: map[string]command.Record{}}
	c.fleet.Store(&Fleet{})
	return c
}

// Version returns how far c has followed the directory's changes.
func (c *Cache) Version() uint64 { return c.version.Load() }

// Fleet returns the settings, nodes, copysets and rules. The pointer changes when they do.
func (c *Cache) Fleet() *Fleet { return c.fleet.Load() }

// OnChange registers f to be told of records that are new or replaced. f must
// not block. Calls may overlap, so f goes by epochs or asks the cache again.
func (c *Cache) OnChange(f func([]command.Record)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.listeners = append(c.listeners, f)
}

// Record returns the record of that name. If there is none, its epoch is zero.
func (c *Cache) Record(name string) command.Record {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.get(name)
}

func (c *Cache) get(name string) command.Record {
	if !essential(name) {
		return c.ranges[name]
	}
	rec, _ := c.essentials.Get(name)
	return rec
}

// Records returns the records whose names start with prefix, in order of name, user ranges aside.
func (c *Cache) Records(prefix string) (records []command.Record) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	c.essentials.Ascend(prefix, func(name string, rec command.Record) bool {
		within := strings.HasPrefix(name, prefix)
		if within {
			records = append(records, rec)
		}
		return within
	})
	return records
}

// NodeVersion returns the version at which a node's entry last changed.
func (c *Cache) NodeVersion(id keyspace.NodeID) uint64 { return c.Record(nodeName(id)).Version }

// Range returns a range's published descriptor, or nil.
func (c *Cache) Range(id keyspace.RangeID) *keyspace.Descriptor {
	d, _ := ParseRange(c.Record(rangeName(id)))
	return d
}

// RangeCount returns the number of user ranges.
func (c *Cache) RangeCount() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.ranges)
}

// Ranges returns every published descriptor, the directory's own included, in
// order of id, but for those that have been reclaimed. Leaders publish each by itself, so after a split they may overlap for a moment.
func (c *Cache) Ranges() []*keyspace.Descriptor {
	var all []*keyspace.Descriptor
	records, _ := c.everything()
	for _, rec := range records {
		if d, ok := ParseRange(rec); ok {
			all = append(all, d)
		}
	}
	slices.SortFunc(all, func(a, b *keyspace.Descriptor) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(b.Epoch, a.Epoch))
	})
	all = keyspace.WithoutReclaimed(all, func(d *keyspace.Descriptor) *keyspace.Descriptor { return d })
	slices.SortFunc(all, func(a, b *keyspace.Descriptor) int { return cmp.Compare(a.ID, b.ID) })
	return all
}

// AnyRange reports whether the descriptor of any user range is wanted. That function must not use the Cache.
func (c *Cache) AnyRange(wanted func(*keyspace.Descriptor) bool) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, rec := range c.ranges {
		if d, ok := ParseRange(rec); ok && wanted(d) {
			return true
		}
	}
	return false
}

// everything returns all records in no order, and the version that they cover.
func (c *Cache) everything() ([]command.Record, uint64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	records := slices.Grow(c.essentials.Values(), len(c.ranges))
	for _, rec := range c.ranges {
		records = append(records, rec)
	}
	return records, c.Version()
}

// Changes returns about maxBytes of the records that changed after a version,
// oldest first, and the version to ask from next. They may include secrets: a
// client is shown only what ParseNode and ParseRange accept.
func (c *Cache) Changes(since uint64, maxBytes int) (records []command.Record, through uint64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.changes(since, maxBytes)
}

// A ClientPage is some of the directory's changes, as of one moment of the cache.
type ClientPage struct {
	Records []command.Record
	Through uint64 // the version to ask from next
	More    bool   // there are later changes
	// LacksEarly says that this is the last page, and that some ranges without a version did not fit.
	LacksEarly bool
	// HasGaps says that this is the last page, and that with all before it some key may be in no range. The halves of
	// a split are two records, so that is so from when the left is published until the right is.
	HasGaps bool
}

// ChangesAndEarly is Changes for a client. A range's record that has no version yet has displaced those which Changes
// would have shown for its keys. So the last page also has such records, up to a quarter of maxBytes more.
// Only seekGaps sets HasGaps, since that takes a pass over all ranges.
func (c *Cache) ChangesAndEarly(since uint64, maxBytes int, seekGaps bool) (p ClientPage) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	p.Records, p.Through = c.changes(since, maxBytes)
	p.More = p.Through < c.Version()
	if p.More || since > p.Through { // a caller that is ahead may be of a later lineage
		return p
	}
	maxBytes /= 4
	c.early.Scan(func(name string) bool {
		if p.LacksEarly = maxBytes <= 0; !p.LacksEarly {
			rec := c.ranges[name]
			p.Records, maxBytes = append(p.Records, rec), maxBytes-len(rec.Name)-len(rec.Value)
		}
		return !p.LacksEarly
	})
	p.HasGaps = seekGaps && (p.LacksEarly || c.bounds.mayHaveGaps())
	return p
}

func (c *Cache) changes(since uint64, maxBytes int) (records []command.Record, through uint64) {
	through = c.Version()
	c.byVersion.Ascend(since+1, func(version uint64, name string) bool {
		if version > through {
			return false
		}
		rec := c.get(name)
		records = append(records, rec)
		maxBytes -= len(rec.Name) + len(rec.Value)
		if maxBytes <= 0 {
			through = version
		}
		return true
	})
	return records, through
}

// Apply takes records that, with what c has already, hold every change up to a version.
func (c *Cache) Apply(records []command.Record, through uint64) {
	var changed []command.Record
	c.mu.Lock()
	for _, rec := range records {
		if c.put(rec) {
			changed = append(changed, rec)
		}
	}
	c.fleet.Store(c.Fleet().with(changed))
	c.version.Store(max(c.Version(), through))
	listeners := c.listeners
	c.mu.Unlock()
	if len(changed) > 0 {
		for _, f := range listeners {
			f(changed)
		}
	}
}

// applyUnversioned takes records that did not come in the order of the directory's changes, and so drops their versions.
func (c *Cache) applyUnversioned(records ...command.Record) {
	records = slices.Clone(records)
	for i := range records {
		records[i].Version = 0
	}
	c.Apply(records, 0)
}

// put keeps rec unless it is no news.
func (c *Cache) put(rec command.Record) bool {
	old := c.get(rec.Name)
	order := cmp.Or(cmp.Compare(rec.Epoch, old.Epoch), cmp.Compare(rec.Version, old.Version))
	if order <= 0 || !essential(rec.Name) && !c.place(rec) {
		return false
	}
	c.byVersion.Delete(old.Version)
	if rec.Version != 0 {
		c.byVersion.Set(rec.Version, rec.Name)
	}
	if essential(rec.Name) {
		c.essentials.Set(rec.Name, rec)
	} else {
		c.ranges[rec.Name] = rec
		if c.early.Delete(rec.Name); rec.Version == 0 {
			c.early.Insert(rec.Name)
		}
	}
	return true
}
