package recovery

import (
	"slices"
	"sort"
)

// This file has what a census makes of merges. The survivors may hold both ranges from before one, and the whole.

// rankByMerges gives each holding the last merge that it is known to have in its state or in its log.
// A merge that one replica has applied is committed, and so is in every log that is no worse than that one's.
func (v *rangeView) rankByMerges() {
	for i := range v.holdings {
		h := &v.holdings[i]
		for _, other := range v.holdings {
			if !h.End.Before(other.End) {
				h.mergedAt = max(h.mergedAt, other.Range.MergedAt)
			}
		}
	}
}

// absorbed reports whether some survivor has applied a merge that ended the range.
func (v *rangeView) absorbed(tiles []tile) bool {
	first := tiles[sort.Search(len(tiles), func(i int) bool { return tiles[i].Start > v.desc.Start })-1]
	return first.Holding != nil && first.Range.Absorbs(v.desc)
}

// mayYetMerge reports whether the range is frozen, or some log of it ends with a merge that no survivor has applied.
// Such a range is founded anew, which aborts the merge.
//
// The left range cannot go on as it is, since its neighbour may not, and the merge could then never be applied. Nor can
// the right one, since clients may have heard of the merged range, and would ignore any earlier epoch of its keys.
func (v *rangeView) mayYetMerge() bool {
	endsWithMerge := func(h held) bool { return h.Latest.MergedAt > v.desc.MergedAt }
	return v.desc.IsFrozen() || slices.ContainsFunc(v.holdings, endsWithMerge)
}
