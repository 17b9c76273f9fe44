package resp

import (
	"hash/maphash"
	"iter"
)

const (
	leastBuckets = 8
	// keptBuckets is the most that an empty table keeps, since no budget counts them then.
	keptBuckets = 2 * turnParts
)

// keySeed is secret, so that no client can choose keys that share a bucket.
var keySeed = maphash.MakeSeed()

// keyTable finds a connection's key queues by their keys. Nearly every command adds a queue and removes it again, for
// which a map would hash the key three times. Here it is hashed once, and the queues themselves form the chains.
type keyTable struct {
	buckets []*keyQueue // a power of two of them, at least twice count
	count   int
}

func hashKey(key string) uint64 { return maphash.String(keySeed, key) }

func (t *keyTable) bucket(hash uint64) **keyQueue { return &t.buckets[hash&uint64(len(t.buckets)-1)] }

// find returns the queue of the key with that hash, or nil.
func (t *keyTable) find(key string, hash uint64) *keyQueue {
	if t.count == 0 {
		return nil
	}
	q := *t.bucket(hash)
	for q != nil && (q.hash != hash || q.key != key) {
		q = q.sameBucket
	}
	return q
}

// add takes a queue whose key the table does not have.
func (t *keyTable) add(q *keyQueue) {
	if t.count++; 2*t.count > len(t.buckets) {
		smaller := *t
		t.buckets = make([]*keyQueue, max(4*len(t.buckets), leastBuckets))
		for moved := range smaller.all() {
			t.link(moved)
		}
	}
	t.link(q)
}

func (t *keyTable) link(q *keyQueue) {
	first := t.bucket(q.hash)
	q.sameBucket, *first = *first, q
}

// remove takes out a queue that the table has.
func (t *keyTable) remove(q *keyQueue) {
	link := t.bucket(q.hash)
	for *link != q {
		link = &(*link).sameBucket
	}
	*link = q.sameBucket
	if t.count--; t.count == 0 && len(t.buckets) > keptBuckets {
		t.buckets = nil
	}
}

// all yields each queue, which the caller may link elsewhere.
func (t *keyTable) all() iter.Seq[*keyQueue] {
	return func(yield func(*keyQueue) bool) {
		for _, q := range t.buckets {
			for q != nil {
				next := q.sameBucket
				if !yield(q) {
					return
				}
				q = next
			}
		}
	}
}
