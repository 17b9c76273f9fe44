package placement

import (
	"math"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// hotShare is the part of an average node's traffic that makes a range hot. Smaller
	// ranges can be spread evenly as they are, however busy the whole cluster is.
	hotShare = 1.0 / 16
	// leastSide is the part of a range's traffic that each half must get for a split to be of use.
	leastSide = 0.2
	// leastSample is the fewest keys from which anything is concluded.
	leastSample = 16

	// A very hot range is cut into pieces that each have pieceShare of an average node's
	// traffic, which is fine enough to spread it. Twelve divide evenly among 2, 3, 4 or 6 nodes.
	pieceShare = 1.0 / 4
	maxPieces  = 12
	// maxDrift is how much the part of the traffic that lies below a cut may differ between two samples.
	maxDrift = 0.2
)

// Hot reports whether a range's rate, which must reach least, stands out enough for a split.
func (b *Balancer) Hot(rate, least float64) bool {
	return rate >= max(least, hotShare*b.meanRate)
}

// Halve returns a key that divides a sample about evenly, or "" if none
// Divides it. That is so when most of the traffic is for one key.
func Halve(span keyspace.Span, sample []string) string {
	keys := within(span, sample)
	slices.Sort(keys)
	key := cutNear(keys, 0.5, keyspace.HalvingTolerance)
	if !Divides(span, key, keys) {
		return ""
	}
	return key
}

// cutNear returns a key that has about a share of some sorted keys before it. See keyspace.ChooseCut.
func cutNear(keys []string, share, tolerance float64) string {
	miss := func(i int) float64 { return math.Abs(float64(i)/float64(len(keys)) - share) }
	return keyspace.ChooseCut(len(keys), func(i int) string { return keys[i] }, miss, tolerance)
}

// Divides reports whether a fair part of a sample lies on each side of a key.
// A key from Halve should be tried on a later sample: if keys arrive in order,
// all the traffic will have passed it by then.
func Divides(span keyspace.Span, key string, sample []string) bool {
	keys := within(span, sample)
	left := below(key, keys)
	return len(keys) >= leastSample && left >= leastSide && left <= 1-leastSide
}

// Drifts reports whether the part of the traffic that lies below a key differs much between some samples.
func Drifts(span keyspace.Span, key string, samples [][]string) bool {
	least, most := 1.0, 0.0
	for _, sample := range samples {
		left := below(key, within(span, sample))
		least, most = min(least, left), max(most, left)
	}
	return most-least > maxDrift
}

// Piece is the keys from Start to the next Piece, and their part of a range's traffic.
type Piece struct {
	Start string
	Share float64
}

// Pieces says into how many pieces a hot range is best cut at once. None would have less than the least rate.
func (b *Balancer) Pieces(rate, least float64) int {
	return min(max(int(math.Round(rate/max(least, pieceShare*b.meanRate))), 2), maxPieces)
}

// Cut divides a range into at most n pieces of equal traffic, given samples in order of time that
// middle Divides. If the traffic has shifted meanwhile, as a slow sweep's does, it cuts only there.
func Cut(span keyspace.Span, samples [][]string, middle string, n int) []Piece {
	keys := within(span, slices.Concat(samples...))
	slices.Sort(keys)
	ends := [][]string{samples[0], samples[len(samples)-1]}
	var cuts []string
	for i := 1; i < n; i++ {
		cuts = append(cuts, cutNear(keys, float64(i)/float64(n), 2*keyspace.HalvingTolerance/float64(n)))
	}
	drifts := func(key string) bool { return Drifts(span, key, ends) }
	cuts = slices.Compact(slices.Sorted(slices.Values(cuts)))
	if len(cuts) < 2 || slices.ContainsFunc(cuts, drifts) {
		cuts = []string{middle}
	}
	pieces := []Piece{{Start: span.Start, Share: 1}}
	for i, key := range cuts {
		pieces = append(pieces, Piece{Start: key, Share: 1 - below(key, keys)})
		pieces[i].Share -= pieces[i+1].Share
	}
	return pieces
}

// below returns the part of some keys that come before one.
func below(key string, keys []string) float64 {
	n := 0
	for _, k := range keys {
		if k < key {
			n++
		}
	}
	return float64(n) / float64(max(len(keys), 1))
}

// within drops the keys that an earlier split has taken away.
func within(span keyspace.Span, sample []string) []string {
	return slices.DeleteFunc(slices.Clone(sample), func(key string) bool { return !span.Contains(key) })
}
