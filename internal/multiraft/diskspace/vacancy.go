package diskspace

import (
	"math"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/room"
)

// vacancyTime is for how long room is kept for a snapshot that does not come. Its range may have outgrown that room.
const vacancyTime = time.Minute

// Vacancy is the one replica of a node that has erased its state, and awaits its snapshot. Until that has come, the
// disk is as full to all other ranges as if it had, or they would catch up into the room. A restart forgets it.
type Vacancy struct {
	mu    sync.Mutex       // no other lock is taken under it
	id    keyspace.RangeID // zero if there is none
	bytes int64            // of the snapshot
	until time.Duration    // or for ever, while the snapshot is on its way
	// probing says that some replica is finding out whether it may take the vacancy.
	probing bool
}

// BeginProbe reports whether the vacancy is free, and no other replica is after it. If so, EndProbe must follow.
func (v *Vacancy) BeginProbe() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.id != 0 || v.probing {
		return false
	}
	v.probing = true
	return true
}

// EndProbe lets another replica try.
func (v *Vacancy) EndProbe() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.probing = false
}

// Open makes the vacancy a range's, unless it is another's.
func (v *Vacancy) Open(id keyspace.RangeID, bytes int64, now time.Duration) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.id != 0 {
		return false
	}
	v.id, v.bytes, v.until = id, bytes, now+vacancyTime
	return true
}

// IsFor reports whether the vacancy is a range's.
func (v *Vacancy) IsFor(id keyspace.RangeID) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.id == id
}

// Hold keeps a range's vacancy, if it has one, for as long as its snapshot is on its way.
func (v *Vacancy) Hold(id keyspace.RangeID) { v.keepUntil(id, math.MaxInt64) }

// Renew keeps it for another vacancyTime, once that snapshot is no longer on its way.
func (v *Vacancy) Renew(id keyspace.RangeID, now time.Duration) { v.keepUntil(id, now+vacancyTime) }

// End gives it up, since the snapshot has been installed.
func (v *Vacancy) End(id keyspace.RangeID) { v.keepUntil(id, 0) }

// keepUntil sets the time after which the next check of the disk ends a range's vacancy, if it has one.
func (v *Vacancy) keepUntil(id keyspace.RangeID, until time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.id == id {
		v.until = until
	}
}

// keptForVacancy returns the room that other ranges may not take, and ends a vacancy whose time is up.
func (s *Budget) keptForVacancy() int64 {
	v := &s.Vacancy
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.id != 0 && s.cfg.Runtime.Now() > v.until {
		v.id, v.bytes = 0, 0
	}
	return v.bytes + v.bytes/8 // the range may grow meanwhile, and the others stop only after their next message
}

// ClaimForOrphan is Claim, for a member that has its log here and has lost its state. Until it has that again it cannot
// even vote or confirm a read, so it may take all of the reserve.
func (s *Budget) ClaimForOrphan(bytes int64) *room.Claim {
	if bytes > s.unclaimedFor(datadir.Freeing) {
		return nil
	}
	return s.cfg.Store.State.Quota().Claim(bytes)
}

// FitsOnlyInstead reports whether a snapshot has no room beside a state of the old size, but in its place would leave
// the node able to keep up. If it could not, it would fall behind again at once, and be sent snapshots for ever.
func FitsOnlyInstead(s datadir.Space, bytes, oldBytes int64) bool {
	return bytes > s.RoomFor(datadir.Reclaiming) && bytes-oldBytes <= s.RoomFor(datadir.Following)
}
