package keyrules

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
)

func home(regions ...string) Placement { return Placement{Home: regions} }

func TestTheLongestPrefixDecidesEachSetting(t *testing.T) {
	s := NewSet(
		Rule{Prefix: "shop/", Placement: Placement{Home: []string{"east"}, Survive: SurviveRegion}},
		Rule{Prefix: "shop/*/", Together: true, Placement: home("central")},
		Rule{Prefix: "shop/7/", Placement: home("west", "east")},
		Rule{Prefix: "shop/*/log/", Placement: Placement{Survive: SurviveZone}},
		Rule{Prefix: "user-*/", Together: true},
	)
	for key, want := range map[string]Settings{
		"other":        {},
		"shop/7":       {"", Placement{[]string{"east"}, SurviveRegion}},
		"shop/12/a/b":  {"shop/12/", Placement{[]string{"central"}, SurviveRegion}},
		"shop/7/a":     {"shop/7/", Placement{[]string{"west", "east"}, SurviveRegion}},
		"shop/7/log/1": {"shop/7/", Placement{[]string{"west", "east"}, SurviveZone}},
		"user-ann/x":   {Group: "user-ann/"},
	} {
		if got := s.At(key); !got.Equal(want) {
			t.Errorf("%s has %+v, want %+v", key, got, want)
		}
	}
	if got := s.FixedEdges(keyspace.Span{Start: "shop/", End: "shop0"}); !slices.Equal(got, []string{"shop/7/", "shop/70"}) {
		t.Errorf("the fixed edges are %q", got)
	}
	if got := s.Edge("shop/12/z", "shop/13/gtin/1"); got != "shop/13/" {
		t.Errorf("two stores are cut at %q", got)
	}
	if back, err := Decode(s.Encode()); err != nil || !slices.EqualFunc(back.Rules(), s.Rules(), Rule.Equal) {
		t.Errorf("decoded %+v, %v", back.Rules(), err)
	}
}

func TestBadRulesAreRefused(t *testing.T) {
	for want, r := range map[string]Rule{
		"cannot be empty":     {Together: true},
		"a slash must follow": {Prefix: "a/*b/", Together: true},
		"at most 512 bytes":   {Prefix: strings.Repeat("a", 513), Together: true},
		"at least one of":     {Prefix: "a/"},
		"needs a name":        {Prefix: "a/", Placement: home("east", "")},
		"twice":               {Prefix: "a/", Placement: home("east", "east")},
	} {
		if _, err := (Set{}).With(r); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", r, err, want)
		}
	}
}

// Every key of up to five bytes from a small alphabet is compared with its successors, under random rules.
func TestEdgesAndSkipsAgreeWithTheSettingsOfEveryKey(t *testing.T) {
	keys := []string{""}
	for i := 0; len(keys[i]) < 5; i++ {
		for _, b := range []string{"/", "0", "a", "\xff"} {
			keys = append(keys, keys[i]+b)
		}
	}
	slices.Sort(keys)
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var s Set
		for range 1 + random.IntN(4) {
			r := Rule{Together: random.IntN(2) == 0, Placement: Placement{Survive: Survival(random.IntN(3))}}
			for range 1 + random.IntN(3) {
				r.Prefix += []string{"/", "0", "a", "\xff", "*/", "*/"}[random.IntN(6)]
			}
			s, _ = s.With(r) // a rule without a setting is refused
		}
		for range 50 {
			i := random.IntN(len(keys))
			before, until := keys[i], s.SameUntil(keys[i])
			for _, key := range keys[i+1 : min(i+100, len(keys))] {
				if s.At(key).Equal(s.At(before)) {
					continue
				}
				if until == "" || key < until {
					t.Fatalf("%+v: a skip from %q to %q misses %q", s.Rules(), before, until, key)
				}
				if edge := s.Edge(before, key); edge <= before || edge > key || !s.At(edge).Equal(s.At(key)) {
					t.Fatalf("%+v: %q and %q are cut at %q", s.Rules(), before, key, edge)
				}
			}
		}
	}
}

func TestASurveyNeedsTheEdgesOfPartedGroupsAndSkipsWithinGroups(t *testing.T) {
	s := NewSet(Rule{Prefix: "s/*/", Together: true})
	keys := strings.Fields("s/1/b s/1/c s/2/a s/2/b s/2/c s/3/a s/3/b s/4/gtin/1")
	for span, want := range map[keyspace.Span][2]string{
		{}:                                 {"", "s/1/ s/2/ s/3/ s/4/"},
		{Start: "s/2/", End: "s/3/"}:       {"", ""},
		{Start: "s/1/c", End: "s/4/"}:      {"s/2/", "s/3/"},
		{Start: "s/2/", End: "s/4/gtin/1"}: {"s/4/", "s/3/"},
		{Start: "s/2/b", End: "s/2/b\x00"}: {"", ""},
	} {
		v := s.Survey(span, func(from string) string {
			if i, _ := slices.BinarySearch(keys, from); i < len(keys) && span.Contains(keys[i]) {
				return keys[i]
			}
			return ""
		})
		got := [2]string{strings.Join(v.Needed.First, " "), strings.Join(v.Optional.First, " ")}
		if got != want || v.Seeks > 5 {
			t.Errorf("%v has the edges %q after %d seeks, want %q", span, got, v.Seeks, want)
		}
	}
}

func TestACrossingMatchesJustTheKeysThatBothPrefixesMatch(t *testing.T) {
	words := func(most int, parts ...string) []string {
		all := []string{""}
		for from := 0; most > 0; most-- {
			shorter := all[from:]
			from = len(all)
			for _, word := range shorter {
				for _, part := range parts {
					all = append(all, word+part)
				}
			}
		}
		return all[1:]
	}
	matches := func(prefix, key string) bool { match, _ := Rule{Prefix: prefix}.match(key); return match != "" }
	prefixes, keys := words(3, "a", "b", "/", "*/"), words(5, "a", "b", "/")
	for _, a := range prefixes {
		for _, b := range prefixes {
			both, cross := crossPrefixes(a, b)
			for _, key := range append(keys, both) {
				if got := cross && matches(both, key); got != (matches(a, key) && matches(b, key)) {
					t.Fatalf("%q and %q cross at %q (%v), which is wrong for %q", a, b, both, cross, key)
				}
			}
		}
	}
}
