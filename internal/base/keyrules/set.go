package keyrules

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// MaxRules and maxEncodedBytes bound a Set, all of which is one record of the directory.
const MaxRules, maxEncodedBytes = 4096, 512 << 10

// Set is all of a cluster's rules. The zero Set has none.
type Set struct {
	rules []Rule // in order of prefix

	// A key is compared only with the rules whose heads it begins with.
	byHead      map[string][]Rule
	heads       []string // ascending
	headLengths []int    // ascending
	fixedEdges  []string // ascending
}

// Settings are what the rules say about one key.
type Settings struct {
	Group string // the prefix of the keys that this one is kept together with; empty if there is none
	Placement
}

// Equal reports whether s and other are the same.
func (s Settings) Equal(other Settings) bool {
	return s.Group == other.Group && s.Placement.Equal(other.Placement)
}

// NewSet returns the Set of some valid rules, whose prefixes differ.
func NewSet(rules ...Rule) Set {
	s := Set{rules: slices.Clone(rules), byHead: map[string][]Rule{}}
	slices.SortFunc(s.rules, func(a, b Rule) int { return cmp.Compare(a.Prefix, b.Prefix) })
	for _, r := range s.rules {
		head := r.head()
		s.byHead[head], s.headLengths = append(s.byHead[head], r), append(s.headLengths, len(head))
	}
	s.heads = slices.Sorted(maps.Keys(s.byHead))
	s.headLengths = slices.Compact(slices.Sorted(slices.Values(s.headLengths)))
	for _, r := range s.rules {
		if r.Prefix == r.head() && !r.Placement.IsZero() {
			s.fixedEdges = append(s.fixedEdges, r.Prefix, PrefixEnd(r.Prefix))
		}
	}
	s.fixedEdges = slices.Compact(slices.Sorted(slices.Values(s.fixedEdges)))
	return s
}

// Rules returns the rules in order of prefix. The caller must not change them.
func (s Set) Rules() []Rule { return s.rules }

// IsEmpty reports whether there is no rule.
func (s Set) IsEmpty() bool { return len(s.rules) == 0 }

// Find returns the rule that has just this prefix.
func (s Set) Find(prefix string) (Rule, bool) {
	if i := slices.IndexFunc(s.rules, func(r Rule) bool { return r.Prefix == prefix }); i >= 0 {
		return s.rules[i], true
	}
	return Rule{}, false
}

// With returns s with a rule, which replaces any of the same prefix. It refuses an invalid rule, or one too many.
func (s Set) With(r Rule) (Set, error) {
	if err := r.Validate(); err != nil {
		return s, err
	}
	next := NewSet(append(s.allBut(r.Prefix), r)...)
	if len(next.rules) > MaxRules || len(next.Encode()) > maxEncodedBytes {
		return s, fmt.Errorf("a cluster can have at most %d rules, of %d KiB in all; one with a * can stand for many",
			MaxRules, maxEncodedBytes>>10)
	}
	return next, nil
}

// Without returns s without the rule that has just this prefix.
func (s Set) Without(prefix string) Set { return NewSet(s.allBut(prefix)...) }

func (s Set) allBut(prefix string) []Rule {
	return slices.DeleteFunc(slices.Clone(s.rules), func(r Rule) bool { return r.Prefix == prefix })
}

// candidates yields the rules whose heads a key begins with.
func (s Set) candidates(key string) func(yield func(Rule) bool) {
	return func(yield func(Rule) bool) {
		for _, n := range s.headLengths {
			if n > len(key) {
				return
			}
			for _, r := range s.byHead[key[:n]] {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// outranks reports whether a rule's prefix decides in place of another's, or of none, where both match. The prefix that
// is longer as written wins, then the one with fewer stars, and then the later in byte order.
func outranks(prefix, other string) bool {
	return cmp.Or(cmp.Compare(len(prefix), len(other)),
		cmp.Compare(strings.Count(other, "*"), strings.Count(prefix, "*")), cmp.Compare(prefix, other)) > 0
}

// At returns a key's settings. Each comes from the longest matching prefix that gives it.
func (s Set) At(key string) Settings {
	settings, _, _ := s.decide(key)
	return settings
}

// decide is At, and also returns the prefixes that give the home and the survival.
func (s Set) decide(key string) (settings Settings, homeBy, surviveBy string) {
	var groupBy string
	for r := range s.candidates(key) {
		match, _ := r.match(key)
		if match == "" {
			continue
		}
		if r.Together && outranks(r.Prefix, groupBy) {
			settings.Group, groupBy = match, r.Prefix
		}
		if len(r.Home) > 0 && outranks(r.Prefix, homeBy) {
			settings.Home, homeBy = r.Home, r.Prefix
		}
		if r.Survive != SurviveDefault && outranks(r.Prefix, surviveBy) {
			settings.Survive, surviveBy = r.Survive, r.Prefix
		}
	}
	return settings, homeBy, surviveBy
}

// SameUntil returns a later key, before which all keys have the same settings as this one. It is empty if all later
// keys have. So a search for the keys with other settings can skip to there.
func (s Set) SameUntil(key string) string {
	until := s.nextHead(key)
	for r := range s.candidates(key) {
		_, end := r.match(key)
		until = earlierBound(until, end)
	}
	return until
}

// nextHead returns the first head of a rule that sorts after a key, or "" if there is none.
func (s Set) nextHead(key string) string {
	if i, _ := slices.BinarySearch(s.heads, key+"\x00"); i < len(s.heads) {
		return s.heads[i]
	}
	return ""
}

// earlierBound returns the earlier of two ends of spans, where "" means no bound.
func earlierBound(a, b string) string {
	if a == "" || b != "" && b < a {
		return b
	}
	return a
}

// Edge returns where to cut between two ascending keys whose settings differ. The result is after the first, is at most
// the second, and has the second's settings. It is the start or the end of a match, and never just a key that happens
// to be there, so a key that is added to the second one's group later falls on the same side.
func (s Set) Edge(before, key string) string {
	edge := before
	for r := range s.candidates(key) {
		match, _ := r.match(key)
		edge = max(edge, match)
	}
	// Every match on key now covers edge. It remains to get past the matches that cover edge but not key.
	for moved := true; moved; {
		moved = false
		for r := range s.candidates(edge) {
			if match, end := r.match(edge); match != "" && !strings.HasPrefix(key, match) {
				edge, moved = end, true
				break
			}
		}
	}
	return edge
}

// FixedEdges returns the boundaries inside a span that the rules need whether or not it holds any key, in ascending
// order. They are the edges of the prefixes that have no star and give a placement, so that the first key to be written
// there is already in the right place. The caller must not change them.
func (s Set) FixedEdges(span keyspace.Span) []string {
	from, _ := slices.BinarySearch(s.fixedEdges, span.Start+"\x00")
	to := len(s.fixedEdges)
	if span.End != "" {
		to, _ = slices.BinarySearch(s.fixedEdges, span.End)
	}
	return s.fixedEdges[from:max(from, to)]
}

// IsFixedEdge reports whether a key is among the FixedEdges of the spans that have it inside.
func (s Set) IsFixedEdge(key string) bool {
	_, found := slices.BinarySearch(s.fixedEdges, key)
	return found
}

// Encode returns s as the directory stores it, which is empty if there is no rule.
func (s Set) Encode() string {
	if s.IsEmpty() {
		return ""
	}
	return string(wire.List(nil, s.rules, Rule.append))
}

func (r Rule) append(b []byte) []byte {
	b = wire.Uint(wire.Bool(wire.Bytes(b, r.Prefix), r.Together), r.Survive)
	return wire.List(b, r.Home, func(region string, b []byte) []byte { return wire.Bytes(b, region) })
}

// Decode undoes Encode.
func Decode(encoded string) (Set, error) {
	if encoded == "" {
		return Set{}, nil
	}
	r := wire.ReadString(encoded)
	rules := wire.ReadList(&r, readRule)
	if err := r.Err(); err != nil {
		return Set{}, err
	}
	return NewSet(rules...), nil
}

func readRule(r *wire.Reader) Rule {
	rule := Rule{Prefix: r.Text(), Together: r.Bool()}
	rule.Survive, rule.Home = Survival(r.Uint()), wire.ReadList(r, (*wire.Reader).Text)
	if rule.Validate() != nil {
		r.Fail()
	}
	return rule
}
