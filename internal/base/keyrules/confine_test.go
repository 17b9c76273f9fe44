package keyrules

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
)

func confinedTo(region string) Placement {
	return Placement{Home: []string{region}, Survive: SurviveZone}
}

// surveyOf surveys a span that has those of some ascending keys which lie in it.
func surveyOf(s Set, span keyspace.Span, keys []string) Survey {
	return s.Survey(span, func(from string) string {
		if i, _ := slices.BinarySearch(keys, from); i < len(keys) && span.Contains(keys[i]) {
			return keys[i]
		}
		return ""
	})
}

func TestConfinedKeysAreCutFromAllOthersThatCouldBeWritten(t *testing.T) {
	east, region := confinedTo("east"), Placement{Survive: SurviveRegion}
	keys := strings.Fields("s/1/a s/2/a s/2/z s/index")
	for want, s := range map[string]Set{
		"s/1/ s/10 s/2/ s/20": NewSet(Rule{Prefix: "s/*/", Placement: east}),
		"s0": NewSet(
			Rule{Prefix: "s/", Placement: east}, Rule{Prefix: "s/*/", Placement: home("east")}),
		"s/1/ s/1/log/ s/2/ s/2/log/ s/2/log0 s/20": NewSet(
			Rule{Prefix: "s/", Placement: east}, Rule{Prefix: "s/*/log/", Placement: region}),
	} {
		if got := strings.Join(surveyOf(s, keyspace.Span{Start: "s/"}, keys).Needed.First, " "); got != want {
			t.Errorf("%+v needs the edges %q, want %q", s.Rules(), got, want)
		}
	}
}

// Under random rules, ranges are cut as their surveys ask. Every key of up to five bytes from a small alphabet is then
// compared with the placement of its range.
func TestNoRangeIsConfinedUnlessEveryKeyThatItCouldHoldIs(t *testing.T) {
	possible := []string{""}
	for i := 0; len(possible[i]) < 5; i++ {
		for _, b := range []string{"/", "0", "a", "\xff"} {
			possible = append(possible, possible[i]+b)
		}
	}
	slices.Sort(possible)
	random, confinedRanges := rand.New(rand.NewPCG(3, 4)), 0
	placements := []Placement{
		confinedTo("east"), confinedTo("east"), confinedTo("west"), home("east"), home("west"),
		{Survive: SurviveRegion}, {Survive: SurviveZone}, {},
	}
	for range 1000 {
		var s Set
		for range 1 + random.IntN(4) {
			r := Rule{Together: random.IntN(2) == 0, Placement: placements[random.IntN(len(placements))]}
			for range 1 + random.IntN(3) {
				r.Prefix += []string{"/", "0", "a", "\xff", "*/", "*/"}[random.IntN(6)]
			}
			s, _ = s.With(r) // a rule without a setting is refused
		}
		written := slices.DeleteFunc(slices.Clone(possible[1:]), func(string) bool { return random.IntN(50) > 0 })
		listed := map[string]bool{"": true}
		for _, p := range s.Placements() {
			listed[p.ConfinedTo()] = true
		}
		for spans := []keyspace.Span{{}}; len(spans) > 0; spans = spans[1:] {
			span := spans[0]
			region, needed := s.Of(span).ConfinedTo(), surveyOf(s, span, written).Needed
			first, _ := slices.BinarySearch(possible, span.Start)
			for _, key := range possible[first:] {
				if !span.Contains(key) {
					break
				}
				if own := s.At(key).ConfinedTo(); region != "" && own != region || !listed[own] {
					t.Fatalf("%+v: %q is confined to %q, and %q to %q; listed are %v",
						s.Rules(), span, region, key, own, listed)
				}
				if needed.Count == 0 && slices.Contains(written, key) && s.RangeAt(key).ConfinedTo() != region {
					t.Fatalf("%+v: %q needs no cut, and keeps %q from its region", s.Rules(), span, key)
				}
			}
			if needed.Count > 0 {
				edge := needed.Middle()
				if edge <= span.Start || !span.Contains(edge) || len(spans) > 1000 {
					t.Fatalf("%+v: %q would be cut at %q", s.Rules(), span, edge)
				}
				spans = append(spans,
					keyspace.Span{Start: span.Start, End: edge}, keyspace.Span{Start: edge, End: span.End})
			} else if region != "" {
				confinedRanges++
			}
		}
	}
	if confinedRanges < 1000 {
		t.Errorf("only %d ranges were confined", confinedRanges)
	}
}
