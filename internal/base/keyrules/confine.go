package keyrules

import (
	"iter"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file says what a span of keys must survive: the strictest demand of any key that could lie in it, written yet or
// not. Only --survive zone asks for less than the default, by confining keys to one region. So a range is confined to a
// region only if every key that it could hold is.

// ConfinedTo returns the one region that is to have all replicas, or "" if they are to be spread.
func (p Placement) ConfinedTo() string {
	if p.Survive != SurviveZone || len(p.Home) == 0 {
		return ""
	}
	return p.Home[0]
}

// Of returns the placement of a user range. It is that of the range's Start, but without --survive zone unless every
// possible key of the range is confined to the same region. The range's leader splits it until all the keys that it
// holds have their own placement: see Survey and FixedEdges.
func (s Set) Of(span keyspace.Span) Placement {
	p := s.At(span.Start).Placement
	if p.ConfinedTo() != "" && s.endOfConfinement(span) != span.End {
		p.Survive = SurviveDefault
	}
	return p
}

// RangeAt returns the settings of a short range that begins at a key. They are the key's own, except that the key is
// not confined if a star could give the keys just after it another placement. Such keys differ only in whether a slash
// follows, so no range could part them.
func (s Set) RangeAt(key string) Settings {
	settings := s.At(key)
	if settings.ConfinedTo() != "" {
		if _, isConfined := s.confinedUntil(key, settings.ConfinedTo()); !isConfined {
			settings.Survive = SurviveDefault
		}
	}
	return settings
}

// endOfConfinement returns the first place in a span from which keys may not be confined to the same region as its
// Start, or else the span's End. The Start must be confined.
func (s Set) endOfConfinement(span keyspace.Span) string {
	region := s.At(span.Start).ConfinedTo()
	for key := span.Start; ; {
		until, isConfined := s.confinedUntil(key, region)
		if !isConfined {
			return key
		}
		if until == "" || !span.Contains(until) {
			return span.End
		}
		key = until
	}
}

// confinedUntil reports whether a key is confined to a region, together with all keys up to a later one, which it
// returns. An empty until means no bound.
func (s Set) confinedUntil(key, region string) (until string, isConfined bool) {
	settings, homeBy, surviveBy := s.decide(key)
	if settings.ConfinedTo() != region {
		return "", false
	}
	until = s.nextHead(key)
	for r := range s.candidates(key) {
		fit := r.fit(key)
		movesHome := len(r.Home) > 0 && r.Home[0] != region && outranks(r.Prefix, homeBy)
		raisesSurvival := r.Survive == SurviveRegion && outranks(r.Prefix, surviveBy)
		if fit.isOpen && (movesHome || raisesSurvival) {
			return "", false
		}
		until = earlierBound(until, fit.until)
	}
	return until, true
}

// confinementEdge returns where to cut between two ascending keys, so that a range from there up to and including the
// second is confined. RangeAt must say that the second is confined, and that the first has other settings.
func (s Set) confinementEdge(before, key string) string {
	edge, upToKey := s.Edge(before, key), key+"\x00"
	if edge > before && s.Of(keyspace.Span{Start: edge, End: upToKey}).Equal(s.At(key).Placement) {
		return edge
	}
	// Some star's matches may lie in between, so cut where the last rule begins to fit as it does the key.
	for _, r := range s.rules {
		if head := r.head(); strings.HasPrefix(key, head) {
			edge = max(edge, r.fit(key).since)
		} else if head < key {
			edge = max(edge, PrefixEnd(head))
		}
	}
	return edge
}

// Placements yields every placement that the rules give to some key, with a prefix of such keys. One may come twice.
// Only --survive zone is combined with the home of another rule, since no other setting depends on the home.
func (s Set) Placements() iter.Seq2[string, Placement] {
	survivesZone := func(r Rule) bool { return r.Survive == SurviveZone }
	hasHome := func(r Rule) bool { return len(r.Home) > 0 }
	starred := func(is func(Rule) bool) func(Rule) bool {
		return func(r Rule) bool { return is(r) && r.Prefix != r.head() }
	}
	return func(yield func(string, Placement) bool) {
		var prefixes []string
		for _, r := range s.rules {
			prefixes = append(prefixes, r.Prefix) // a star matches itself, as it does any segment
		}
		// Two prefixes without a star cross only at the longer of them.
		crossings := slices.Collect(s.Crossings(starred(survivesZone), hasHome))
		for _, c := range slices.AppendSeq(crossings, s.Crossings(survivesZone, starred(hasHome))) {
			prefixes = append(prefixes, c.Prefix)
		}
		for _, prefix := range prefixes {
			if !yield(prefix, s.At(prefix).Placement) {
				return
			}
		}
	}
}
