package sortedrun

import (
	"math"
	"sync/atomic"
	"unsafe"

	"github.com/larchkv/larch/internal/sys/prefetch"
)

// Serial numbers the sets of keys that are added to a tree, from one. A run has the Serial of the earliest set that has
// gone into it, or zero if it has any key that RecentKeys were not told of.
type Serial uint64

// RecentKeys says, in one access to memory, when a key was last added to a tree. A search then passes over all the
// runs that are newer than that, where it would have had to test the filter of each. Merges change no key's Serial, so
// they leave the table alone.
//
// It is a hash table of tags. A full bucket forgets its earliest entry, and keeps only a floor: the latest Serial that
// it has forgotten. So a table of any size is right, and a larger one only reaches further back.
//
// Invariant: no key has been added later than the entry with its tag says or, if there is none, than its bucket's floor.
//
// One goroutine at a time may change it, while any others read it.
type RecentKeys struct {
	buckets []bucket
	base    Serial // the last before the table was made. Entries and floors count from it.
}

// bucket fills a cache line. An entry has a tag above a Serial, or is zero.
type bucket struct {
	entries [bucketEntries]atomic.Uint32
	floor   atomic.Uint32
}

const (
	bucketEntries = 15
	// The other 14 bits are the tag, by which one key in a thousand is mistaken for another.
	serialBits = 18
	serialMask = 1<<serialBits - 1
	// A ShortHash has no more bits than these and a tag's.
	maxBuckets = 1 << serialBits

	// RecentBucketBytes is the unit in which RecentKeys take memory, and RecentKeyBytes about what one key takes.
	RecentBucketBytes, RecentKeyBytes = int64(unsafe.Sizeof(bucket{})), 4
	// MaxRecentBytes is the size of the largest table.
	MaxRecentBytes = maxBuckets * RecentBucketBytes
)

// ShortHash is the lowest bits of a Hash.
type ShortHash = uint32

// NewRecentKeys returns a table of up to so many bytes, for the keys that are added after some Serial.
func NewRecentKeys(bytes int64, after Serial) *RecentKeys {
	return &RecentKeys{buckets: make([]bucket, max(min(bytes, MaxRecentBytes)/RecentBucketBytes, 1)), base: after}
}

// Bytes is the table's memory. It may be called on nil.
func (k *RecentKeys) Bytes() int64 {
	if k == nil {
		return 0
	}
	return int64(len(k.buckets)) * RecentBucketBytes
}

// Grown returns a copy that is so many times as large. A bucket is chosen by the highest bits of a hash, so each
// becomes several neighbours. The entries that are of no use in those are forgotten in their turn.
func (k *RecentKeys) Grown(factor int) *RecentKeys {
	grown := &RecentKeys{buckets: make([]bucket, len(k.buckets)*factor), base: k.base}
	for i := range k.buckets {
		for copied := range factor {
			copy(grown.buckets[i*factor+copied:], k.buckets[i:i+1])
		}
	}
	return grown
}

func (k *RecentKeys) bucket(hash ShortHash) *bucket {
	return &k.buckets[uint64(hash)*uint64(len(k.buckets))>>32]
}

// tagOf returns an entry that lacks only its Serial. It is never zero.
func tagOf(hash ShortHash) uint32 { return max(hash<<serialBits, 1<<serialBits) }

// HasRoomFor reports whether an entry can hold a Serial. A busy tree needs a new table about once a day.
func (k *RecentKeys) HasRoomFor(serial Serial) bool { return serial-k.base <= serialMask }

// Add notes some keys under a Serial that is later than all before. It must come before any Stack has their run.
func (k *RecentKeys) Add(hashes []ShortHash, serial Serial) {
	const ahead = 16 // each bucket is a cache miss
	for i, hash := range hashes {
		if i+ahead < len(hashes) {
			prefetch.Write(k.bucket(hashes[i+ahead]))
		}
		k.bucket(hash).add(tagOf(hash), uint32(serial-k.base))
	}
}

func (b *bucket) add(tag, serial uint32) {
	const placeBits = 4
	earliest := uint32(math.MaxUint32) // its Serial, above its place
	for i := range b.entries {
		entry := b.entries[i].Load()
		if entry&^serialMask == tag {
			b.entries[i].Store(tag | serial)
			return
		}
		earliest = min(earliest, entry&serialMask<<placeBits|uint32(i))
	}
	b.floor.Store(earliest >> placeBits) // first, so that a reader who misses the entry sees the floor
	b.entries[earliest%(1<<placeBits)].Store(tag | serial)
}

// latest returns a Serial after which a key has not been added, and reports whether it most likely was added then.
func (b *bucket) latest(tag uint32) (serial uint32, isLikely bool) {
	nearest := uint32(math.MaxUint32)
	for i := range b.entries {
		nearest = min(nearest, b.entries[i].Load()^tag) // no branch to mispredict
	}
	if nearest <= serialMask {
		return nearest, true
	}
	return b.floor.Load(), false
}

// Floor returns a Serial after which about four buckets in five have forgotten nothing.
func (k *RecentKeys) Floor() Serial {
	const samples = 4
	var floor uint32
	for i := range min(samples, len(k.buckets)) {
		floor = max(floor, k.buckets[i].floor.Load())
	}
	return k.base + Serial(floor)
}

// Recency is what a tree knows of when its keys were added. The zero Recency knows nothing.
type Recency struct {
	// Keys must have been told of every set of keys that has gone into the runs since it was made.
	Keys *RecentKeys
	// SerialOf returns that of the run at a place.
	SerialOf func(place int) Serial
}

// addSerials completes a Stack whose levels have been made.
func (s *Stack) addSerials(recency Recency) {
	if s.recent = recency.Keys; s.recent == nil {
		return
	}
	s.serials = make([]uint32, 0, len(s.levels)+1)
	earliest := Serial(math.MaxUint64)
	for _, l := range s.levels {
		for place := l.from; place < l.to; place++ {
			earliest = min(earliest, recency.SerialOf(int(place)))
		}
		if earliest <= s.recent.base {
			break
		}
		s.serials = append(s.serials, uint32(earliest-s.recent.base))
	}
	s.serials = append(s.serials, 0)
}

// levelsAfter counts the newest levels, as far as all their keys were added after a Serial of the Stack's table.
func (s *Stack) levelsAfter(serial uint32) int {
	place := 0
	for count := len(s.serials); count > 1; count -= count / 2 {
		isLater := int(int32(serial-s.serials[place+count/2-1]) >> 31) // no branch to mispredict
		place += count / 2 & isLater
	}
	return place
}
