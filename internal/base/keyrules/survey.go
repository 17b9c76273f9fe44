package keyrules

import (
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// maxListedEdges bounds each list of a Survey. Further edges are only counted.
const maxListedEdges = 1024

// A Survey lists the edges that some rules have between the keys of one range.
type Survey struct {
	// Needed are the edges at which the range must be split. Either the placement changes there, or the edge is that
	// of a group which goes on in a neighbouring range, and so could not otherwise come together.
	Needed Edges
	// Optional are the other edges of groups. The groups on both sides lie wholly in the range.
	Optional Edges
	// Seeks is how often the range was asked for a key, as a measure of the survey's cost.
	Seeks int
}

// Edges are some places at which a range could be split.
type Edges struct {
	First []string // ascending
	Count int      // including those that are not listed
}

// Middle returns an edge that divides the listed ones evenly. There must be one.
func (e Edges) Middle() string { return e.First[len(e.First)/2] }

// IsUniform reports whether all of the range's keys have the settings of its Start.
func (v Survey) IsUniform() bool { return v.Needed.Count+v.Optional.Count == 0 }

// Survey finds the edges within a range. seek returns the range's first key from a given one on, or "" if it has none.
// Its arguments ascend, and it is called about once for each group, however many keys those have.
func (s Set) Survey(span keyspace.Span, seek func(from string) string) (v Survey) {
	last, settings := span.Start, s.RangeAt(span.Start)
	// Whether an edge is needed may depend on its being the last, so each is added only when the next has been found.
	edge, isNeeded := "", false
	step := func(key string, findEdge func(before, key string) string) {
		next := s.RangeAt(key)
		if !next.Equal(settings) {
			v.add(edge, isNeeded)
			endsPartedGroup := edge == "" && s.PartsGroup(span.Start)
			edge, isNeeded = findEdge(last, key), endsPartedGroup || !next.Placement.Equal(settings.Placement)
		}
		last, settings = key, next
	}
	// Confined keys need an edge where their confinement ends, whether or not any key has been written there.
	passConfinements := func(end string) {
		for settings.ConfinedTo() != "" {
			gap := s.endOfConfinement(keyspace.Span{Start: last, End: end})
			if gap == end {
				return
			}
			step(gap, func(_, gap string) string { return gap })
		}
	}
	pass := func(key string) {
		if passConfinements(key + "\x00"); s.RangeAt(key).ConfinedTo() != "" {
			step(key, s.confinementEdge)
		} else {
			step(key, s.Edge)
		}
	}
	for from := s.SameUntil(last); from != "" && span.Contains(from); from = s.SameUntil(last) {
		v.Seeks++
		key := seek(from)
		if key == "" {
			break
		}
		pass(key)
	}
	// A parted group needs its edge even if its first keys have yet to come, as the names of a store's carts do.
	if s.PartsGroup(span.End) {
		pass(max(last, justBefore(span.End)))
		isNeeded = true
	}
	passConfinements(span.End)
	v.add(edge, isNeeded)
	return v
}

// add takes an edge, unless it is empty.
func (v *Survey) add(edge string, isNeeded bool) {
	edges := &v.Optional
	if edge == "" {
		return
	} else if isNeeded {
		edges = &v.Needed
	}
	if edges.Count++; len(edges.First) < maxListedEdges {
		edges.First = append(edges.First, edge)
	}
}

// PartsGroup reports whether a boundary between two ranges lies inside a group, with the same settings on both sides.
func (s Set) PartsGroup(boundary string) bool {
	if boundary == "" {
		return false
	}
	after := s.RangeAt(boundary)
	return after.Group != "" && !s.IsFixedEdge(boundary) && after.Equal(s.RangeAt(justBefore(boundary)))
}

// highBytes sorts after the rest of any prefix that it is compared with.
var highBytes = strings.Repeat("\xff", MaxPrefixBytes)

// justBefore returns a string that no prefix can tell from the last keys before a boundary.
func justBefore(boundary string) string {
	head, last := boundary[:len(boundary)-1], boundary[len(boundary)-1]
	if last == 0 {
		return head
	}
	return head + string([]byte{last - 1}) + highBytes
}

// OutsideGroups returns a key, or the start of its group if it has one. A range may be cut there without parting a group.
func (s Set) OutsideGroups(key string) string {
	if group := s.At(key).Group; group != "" {
		return group
	}
	return key
}
