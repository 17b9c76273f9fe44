package sortedrun

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
)

func (k *RecentKeys) latest(hash ShortHash) (_ Serial, isLikely bool) {
	serial, isLikely := k.bucket(hash).latest(tagOf(hash))
	return k.base + Serial(serial), isLikely
}

func TestRecentKeysNeverDateAKeyTooEarlyAndDateTheLatestExactly(t *testing.T) {
	const base, keysPerSet = 1000, 20
	random := rand.New(rand.NewPCG(1, 2))
	keys, added := NewRecentKeys(32*RecentBucketBytes, base), map[ShortHash]Serial{}
	pool := make([]ShortHash, 5000)
	for i := range pool {
		pool[i] = random.Uint32() &^ uint32(i%2*0x3ffe) // half have one of the two lowest tags, which are alike
	}
	exact, asked := 0, 0
	for serial := Serial(base + 1); serial < base+600; serial++ {
		if serial%250 == 0 {
			keys = keys.Grown(3)
		}
		var set []ShortHash
		for range keysPerSet {
			set = append(set, pool[random.IntN(1+random.IntN(len(pool)))])
			added[set[len(set)-1]] = serial
		}
		keys.Add(set, serial)
		for hash, want := range added {
			got, isLikely := keys.latest(hash)
			if got < want {
				t.Fatalf("%#x was added at %d, and is dated %d", hash, want, got)
			}
			if hasOwnTag := hash&0x3ffe != 0; hasOwnTag && want > keys.Floor() {
				if asked++; got == want && isLikely {
					exact++
				}
			}
		}
	}
	if exact < asked*9/10 || keys.Floor() == base {
		t.Errorf("%d of %d keys above the floor were dated exactly, and that is now %d", exact, asked, keys.Floor())
	}
}

func TestAKeyIsNotDatedTooEarlyWhileItIsBeingForgotten(t *testing.T) {
	keys := NewRecentKeys(RecentBucketBytes, 0)
	hashOf := func(serial Serial) ShortHash { return ShortHash(serial%1000 + 2) }
	var added atomic.Uint64
	var readers sync.WaitGroup
	readers.Go(func() {
		for last := Serial(0); last < serialMask; last = Serial(added.Load()) {
			earliest := last - min(last, bucketEntries-1) // which the next Add forgets
			if got, _ := keys.latest(hashOf(earliest)); got < earliest {
				t.Errorf("the key that was added at %d is dated %d", earliest, got)
				return
			}
		}
	})
	for serial := Serial(1); keys.HasRoomFor(serial); serial++ {
		keys.Add([]ShortHash{hashOf(serial)}, serial)
		added.Store(uint64(serial))
	}
	readers.Wait()
}
