package directory

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// fleetIn has a node for each word, which is like "east/a".
func fleetIn(replicas int, places string) *Fleet {
	f := &Fleet{Settings: Settings{Replicas: replicas}}
	for i, place := range strings.Fields(places) {
		region, zone, _ := strings.Cut(place, "/")
		f.Nodes = append(f.Nodes, Node{ID: keyspace.NodeID(i + 1), Region: region, Zone: zone})
	}
	return f
}

func TestARuleThatCannotBeMetIsRefusedWithTheReason(t *testing.T) {
	region := keyrules.Placement{Survive: keyrules.SurviveRegion}
	zone := keyrules.Placement{Home: []string{"e"}, Survive: keyrules.SurviveZone}
	for _, c := range []struct {
		replicas  int
		places    string
		placement keyrules.Placement
		why       string
	}{
		{3, "e c w", region, ""},
		{5, "e e c c w", region, ""},
		{3, "e/a e/b e/c", zone, ""},
		{5, "e/a e/a e/b e/b e/c w", zone, ""},
		{1, "e w", keyrules.Placement{Home: []string{"w"}}, ""},
		{3, "e c /", region, "every node to have been started with --region"},
		{3, "e e c c", region, "three regions"},
		{5, "e e e c w", region, "at most 2 are in any one region"},
		{1, "e c w", region, "one replica"},
		{3, "e/a e/a e/b c/c", zone, "at most 1 can be in any one --zone"},
		{3, "e c w", keyrules.Placement{Home: []string{"e", "x"}}, `no node is in the region "x"`},
	} {
		next := keyrules.NewSet(keyrules.Rule{Prefix: "shop/*/", Placement: c.placement})
		err := fleetIn(c.replicas, c.places).CheckRuleChange(next, "shop/*/")
		if (err == nil) != (c.why == "") || err != nil && !strings.Contains(err.Error(), c.why) {
			t.Errorf("%+v with %d replicas on %s: got %v, want %q", c.placement, c.replicas, c.places, err, c.why)
		}
	}
}

func TestARuleThatCanNoLongerBeMetIsAShortfallAndBarsNoOtherChange(t *testing.T) {
	f := fleetIn(3, "e c w w")
	f.Rules = keyrules.NewSet(keyrules.Rule{Prefix: "a/", Placement: keyrules.Placement{Home: []string{"e"}}})
	if f.Nodes[0].Gone = true; len(f.Shortfalls()) > 0 {
		t.Errorf("an outage is a shortfall: %v", f.Shortfalls())
	}
	if f.Nodes[0].State = Removed; len(f.Shortfalls()) != 1 {
		t.Errorf("the shortfalls are %v", f.Shortfalls())
	}
	next, _ := f.Rules.With(keyrules.Rule{Prefix: "a/b/", Together: true})
	if err := f.CheckRuleChange(next, "a/b/"); err != nil {
		t.Error(err)
	}
}

func TestMoreReplicasAreRefusedIfARegionWouldHaveMostOfThem(t *testing.T) {
	if err := fleetIn(3, "e/a e/b e/c c w").CheckReplicas(5); err == nil {
		t.Error("three of five may be in one region")
	}
	if err := fleetIn(3, "e e c c w").CheckReplicas(5); err != nil {
		t.Error(err)
	}
}

func TestTwoRulesAreRefusedIfTheKeysThatBothMatchCouldNotBePlaced(t *testing.T) {
	f := fleetIn(3, "e/a e/b e/c c w")
	set := func(prefix string, p keyrules.Placement) error {
		next, _ := f.Rules.With(keyrules.Rule{Prefix: prefix, Placement: p})
		err := f.CheckRuleChange(next, prefix)
		if err == nil {
			f.Rules = next
		}
		return err
	}
	east, west := keyrules.Placement{Home: []string{"e"}}, keyrules.Placement{Home: []string{"w"}}
	if err := set("d/", keyrules.Placement{Home: east.Home, Survive: keyrules.SurviveZone}); err != nil {
		t.Fatal(err)
	}
	if err := set("*/q/", west); err == nil || !strings.Contains(err.Error(), `under "d/q/"`) {
		t.Errorf("a home in the west for some keys that must stay in three zones: %v", err)
	}
	if err := errors.Join(set("e/*/", west), set("d/q/", east), set("*/q/", west)); err != nil || len(f.Shortfalls()) > 0 {
		t.Errorf("once those keys have a rule of their own: %v, with the shortfalls %v", err, f.Shortfalls())
	}
	if f.CheckRuleChange(f.Rules.Without("d/q/"), "d/q/") == nil {
		t.Error("that rule can be removed")
	}
	if f.Rules = f.Rules.Without("d/q/"); len(f.Shortfalls()) != 1 || set("z/", west) != nil {
		t.Errorf("without that rule, the shortfalls are %v, or another rule is barred", f.Shortfalls())
	}
}

// marked is fleetIn, where a place may end in - if its node is draining, or in ! if it is gone.
func marked(replicas int, places string) *Fleet {
	f := fleetIn(replicas, strings.NewReplacer("-", "", "!", "").Replace(places))
	for i, place := range strings.Fields(places) {
		if f.Nodes[i].Gone = strings.HasSuffix(place, "!"); strings.HasSuffix(place, "-") {
			f.Nodes[i].State = Draining
		}
	}
	return f
}

func TestAChangeThatWouldEndASurvivalIsRefused(t *testing.T) {
	inEast := keyrules.Rule{Prefix: "a/", Placement: keyrules.Placement{Home: []string{"e"}}}
	confined := inEast
	confined.Survive = keyrules.SurviveZone
	inWest := keyrules.Rule{Prefix: "b/", Placement: keyrules.Placement{Home: []string{"w"}}}
	leave := func(f *Fleet) error { return f.CheckLeaving(1) }
	grow := func(f *Fleet) error { return f.CheckReplicas(5) }
	removeEast := func(f *Fleet) error { return f.CheckRuleChange(keyrules.NewSet(), inEast.Prefix) }
	setWest := func(f *Fleet) error { return f.CheckRuleChange(keyrules.NewSet(inWest), inWest.Prefix) }
	for _, c := range []struct {
		replicas int
		places   string
		rules    []keyrules.Rule
		change   func(*Fleet) error
		why      string
	}{
		{3, "/c /a /a /b", nil, leave, "one zone would have most"},
		{3, "/a /a /b /c", nil, leave, ""},
		{3, "/c /c- /a /a /b", nil, leave, "one zone would have most"},
		{3, "/c /c! /a /a /b", nil, leave, "one zone would have most"},
		{3, "/a /a /b /b /c!", nil, leave, ""},
		{3, "/a /a /b /b", nil, leave, ""},
		{5, "c- e/a e/b e/c c w", nil, leave, "one region would have most"},
		{3, "w e e e", nil, leave, "one region would have all"},
		{3, "w/a w/b w/c e/a e/b e/c c", []keyrules.Rule{confined, inWest}, leave, ""},
		{3, "e/a e/b e/c w c", []keyrules.Rule{confined}, leave, "as --survive zone asks"},
		{3, "e e w w", []keyrules.Rule{inEast}, leave, "could no longer have most"},
		{3, "e/a e/b e/c e/d c/a c/b- w", nil, grow, "one region would have most"},
		{3, "e/a e/b w/a w/b w/c", []keyrules.Rule{inEast}, grow, "could no longer have most"},
		{3, "e/a e/b e/c w/a w/b", []keyrules.Rule{inEast}, grow, ""},
		{3, "e/b e/a e/a w/a w/a", []keyrules.Rule{inEast}, leave, `some keys under "a/"`},
		{3, "e/a e/a e/b w/a w/a", []keyrules.Rule{inEast}, leave, ""},
		{3, "e/b e/a e/a w/a w/a", []keyrules.Rule{inWest}, leave, ""},
		{3, "e/a e/b w/a w/a", []keyrules.Rule{inEast}, removeEast, `some keys under "a/"`},
		{3, "e/a e/b w/a w/a", []keyrules.Rule{{Prefix: "b/", Placement: inEast.Placement}}, setWest, `some keys under "b/"`},
		{3, "e/a e/b w/a w/a", nil, setWest, ""},
		{3, "e e w", nil, setWest, "needs 2 active nodes"},
	} {
		f := marked(c.replicas, c.places)
		f.Rules = keyrules.NewSet(c.rules...)
		err := c.change(f)
		if (err == nil) != (c.why == "") || err != nil && !errors.Is(err, ErrSurvivesLess) ||
			!strings.Contains(fmt.Sprint(err), c.why) {
			t.Errorf("%d replicas on %s: got %v, want %q", c.replicas, c.places, err, c.why)
		}
	}
	if err := marked(3, "e/a e/b e/c- c w").CheckRuleChange(keyrules.NewSet(confined), "a/"); err == nil {
		t.Error("a rule may count on a node that is draining")
	}
}

func TestVotersAreJudgedByZonesAsByRegions(t *testing.T) {
	for places, why := range map[string]string{
		"/a /a /b /c":     `the zone "a"`,
		"/a /a /b /c!":    `the zone "a"`,
		"/a /a /b /c-":    "<nil>",
		"/a /b /c /a":     "<nil>",
		"e/a e/b c w":     `the region "e"`,
		"e/a w/a w/b e/b": `outside its home "e"`,
	} {
		demand := marked(3, places).Survivability().Demand(keyrules.Placement{Home: []string{"e"}})
		if got := fmt.Sprint(demand.Check(Copyset{1, 2, 3})); !strings.Contains(got, why) {
			t.Errorf("the first three of %s: got %s, want %s", places, got, why)
		}
	}
}
