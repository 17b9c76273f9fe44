package directory

import (
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

const (
	staysPrefix = "stays/"
	// maxStays bounds the stays on record for a node. Of earlier ones the directory says nothing.
	maxStays = 32
)

// A Stay is a node's time in one incarnation at one address, as a directory has recorded it.
//
// A backup has only stays that its cluster recorded. A folder that has run in a cluster of copies has one that only the copies'
// directory did, even if they all had their originals' addresses. That still gives it away when it is back at its original's.
type Stay struct {
	ID      uint64 // the later of that incarnation and that address's epoch, both of which are partly random; zero if there is none
	Version uint64 // of a record that has it
}

func staysName(id keyspace.NodeID) string { return staysPrefix + strconv.FormatUint(uint64(id), 10) }

// parseStays returns the ids in a record's value, oldest first.
func parseStays(value string) (ids []uint64) {
	r := wire.ReadString(value)
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		ids = append(ids, r.Uint())
	}
	return ids
}

func withStay(value string, id uint64) string {
	ids := parseStays(value)
	if slices.Contains(ids, id) {
		return value
	}
	ids = append(ids[max(0, len(ids)+1-maxStays):], id)
	b := wire.Len(nil, len(ids))
	for _, id := range ids {
		b = wire.Uint(b, id)
	}
	return string(b)
}

// stays has the node's present stay recorded, and then keeps it in the folder.
// It has a file of its own, since a copy's cache may take the true record from the cluster that refuses it.
type stays struct {
	d *Directory

	opened    Stay // the folder's latest when it was opened; the present one would often be news to a listener
	kept      Stay // the latest to be given to the saver
	recording singleFlight
}

// Stay returns the one that the node shows to others.
func (d *Directory) Stay() Stay { return d.stays.opened }

func (s *stays) tick() {
	d, self := s.d, s.d.cfg.Self
	// Only a cache that has had our entry from the directory is surely of its generation, and so cannot overwrite a later list.
	if n, _ := d.Fleet().Node(self.ID); n.Store != self.Store || n.Addr != self.Addr || d.NodeVersion(self.ID) == 0 {
		return
	}
	_, move := d.Address(self.ID)
	id, rec := max(uint64(self.Store.Incarnation), uint64(move)), d.Record(staysName(self.ID))
	switch stay := (Stay{id, rec.Version}); {
	case !slices.Contains(parseStays(rec.Value), id):
		s.recording.run(func(done func()) {
			d.Update(staysName(self.ID), func(value string) (string, error) { return withStay(value, id), nil }, func(error) { done() })
		})
	case rec.Version != 0 && stay != s.kept:
		s.kept = stay
		d.saver.keepStay(stay)
	}
}

// lackedStay names a node's stay if c has no record of it, and would have if it were current and the stay were its cluster's.
func (c *Cache) lackedStay(node keyspace.NodeID, s Stay) string {
	if s.ID == 0 || c.givenUp(s.Version) || !s.missingFrom(c.staysOf(node)) { // larch recover may have lost one that is given up
		return ""
	}
	return stayTrace(node, s)
}

// missingFrom reports whether a list lacks s, and is not too short to have it.
func (s Stay) missingFrom(ids []uint64) bool {
	return !slices.Contains(ids, s.ID) && (len(ids) < maxStays || s.ID >= ids[0])
}

func (c *Cache) staysOf(node keyspace.NodeID) []uint64 {
	return parseStays(c.Record(staysName(node)).Value)
}

func stayTrace(node keyspace.NodeID, s Stay) string {
	return fmt.Sprintf("%s/%d", staysName(node), s.ID)
}

// doubtedStay is lackedStay, but for a later generation's stay when we have only just come back and know nothing against it.
// We may then have been given up, and must hear of that before we serve: see absence.
//
// Nor is a folder doubted that the cluster has taken in since that stay, which a directory that was put back may never list.
func (d *Directory) doubtedStay(node keyspace.NodeID, p Past) string {
	n, _ := d.Fleet().Node(node)
	onRecord := func(end fence.Position) bool { return end.Incarnation == n.Store.Incarnation }
	if uint64(n.Store.Incarnation) >= p.Stay.ID && slices.ContainsFunc(p.History, onRecord) {
		return ""
	}
	trace := d.lackedStay(node, p.Stay)
	if d.laterThanOurs(p.Stay.Version) && !d.Abreast(false) && !d.outran(node, p) && d.Record(forkPrefix+trace).Epoch == 0 {
		return ""
	}
	return trace
}

// disowns reports whether c has a node at an address, and has proof against the stay that it shows there.
func (c *Cache) disowns(node keyspace.NodeID, addr string, s Stay) bool {
	known, _ := c.Address(node)
	return known == addr && c.Record(forkPrefix+stayTrace(node, s)).Epoch != 0 && !slices.Contains(c.staysOf(node), s.ID)
}

// A hearing is one vetting of a node that has dialled with a stay which the cache lacks.
type hearing struct {
	vetting singleFlight
	passed  atomic.Bool
}
