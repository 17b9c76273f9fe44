package placement

import (
	"slices"

	"github.com/larchkv/larch/internal/keyspace"
)

const (
	// hotShare is the part of an average node's traffic that makes a range hot. Smaller
	// ranges can be spread evenly as they are, however busy the whole cluster is.
	hotShare = 1.0 / 16
	// leastSide is the part of a range's traffic that each half must get for a split to be of use.
	leastSide = 0.2
	// leastSample is the fewest keys from which anything is concluded.
	leastSample = 16
)

// Hot reports whether a range's rate, which must reach least, stands out enough for a split.
func (b *Balancer) Hot(rate, least float64) bool {
	return rate >= max(least, hotShare*b.meanRate)
}

// Halve returns the key of a sample that divides it most evenly, or "" if none
// Divides it. That is so when most of the traffic is for one key.
func Halve(span keyspace.Span, sample []string) (key string) {
	keys := within(span, sample)
	slices.Sort(keys)
	best := 0
	for i := 1; i < len(keys); i++ {
		if lesser := min(i, len(keys)-i); keys[i] != keys[i-1] && lesser > best {
			key, best = keys[i], lesser
		}
	}
	if !Divides(span, key, keys) {
		return ""
	}
	return key
}

// Divides reports whether a fair part of a sample lies on each side of a key.
// A key from Halve should be tried on a later sample: if keys arrive in order,
// all the traffic will have passed it by then.
func Divides(span keyspace.Span, key string, sample []string) bool {
	keys, left := within(span, sample), 0
	for _, k := range keys {
		if k < key {
			left++
		}
	}
	return len(keys) >= leastSample && float64(min(left, len(keys)-left)) >= leastSide*float64(len(keys))
}

// within drops the keys that an earlier split has taken away.
func within(span keyspace.Span, sample []string) []string {
	return slices.DeleteFunc(slices.Clone(sample), func(key string) bool { return !span.Contains(key) })
}
