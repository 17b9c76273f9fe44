package holds

import "math/bits"

// A hash's low bits choose its bucket. If that bucket is still to be added, it is
// the one from which it will be divided: the same, less its top bit.

func parentBucket(i int) int { return i &^ (1 << bits.Len(uint(i)) >> 1) }

func (t *table) bucket(hash uint32) *ref {
	i := int(hash) & (1<<bits.Len(uint(len(t.buckets)-1)) - 1)
	if i >= len(t.buckets) {
		i = parentBucket(i)
	}
	return &t.buckets[i]
}

// linkTo returns the bucket or the slot that points to r.
func (t *table) linkTo(r ref) *ref {
	link := t.bucket(t.slot(r).hash)
	for *link != r {
		link = &t.slot(*link).next
	}
	return link
}

func (t *table) addBucket() {
	t.buckets = append(t.buckets, 0)
	parent := &t.buckets[parentBucket(len(t.buckets)-1)]
	chain := *parent
	*parent = 0
	t.rehash(chain)
}

func (t *table) dropBucket() {
	last := len(t.buckets) - 1
	chain := t.buckets[last]
	t.buckets = t.buckets[:last]
	t.rehash(chain)
}

func (t *table) rehash(chain ref) {
	for chain != 0 {
		r, s := chain, t.slot(chain)
		head := t.bucket(s.hash)
		chain, s.next, *head = s.next, *head, r
	}
}
