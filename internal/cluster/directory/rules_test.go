package directory

import (
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyrules"
)

func TestARestoreInheritsTheRulesThatItsClusterCanMeet(t *testing.T) {
	elsewhere := keyrules.Placement{Home: []string{"mars"}}
	own := keyrules.Rule{Prefix: "own/", Together: true}
	fleet := &Fleet{Settings: Settings{Replicas: 3}, Rules: keyrules.NewSet(own)}
	rules, notes := fleet.InheritRules(keyrules.NewSet(
		keyrules.Rule{Prefix: "far/", Placement: elsewhere},
		keyrules.Rule{Prefix: "own/", Placement: elsewhere},
		keyrules.Rule{Prefix: "shop/*/", Together: true, Placement: elsewhere},
		keyrules.Rule{Prefix: "user/*/", Together: true},
	))
	want := []keyrules.Rule{own, {Prefix: "shop/*/", Together: true}, {Prefix: "user/*/", Together: true}}
	if !slices.EqualFunc(rules.Rules(), want, keyrules.Rule.Equal) || len(notes) != 2 {
		t.Errorf("the rules are %+v, with the notes %q", rules.Rules(), notes)
	}
}

func TestARestoreInheritsARuleThatIsValidOnlyBesideALaterOne(t *testing.T) {
	backedUp := keyrules.NewSet(
		keyrules.Rule{Prefix: "*/q/", Placement: keyrules.Placement{Home: []string{"w"}}},
		keyrules.Rule{Prefix: "d/", Placement: keyrules.Placement{Home: []string{"e"}, Survive: keyrules.SurviveZone}},
		keyrules.Rule{Prefix: "d/q/", Placement: keyrules.Placement{Home: []string{"e"}}},
	)
	if rules, notes := fleetIn(3, "e/a e/b e/c c w").InheritRules(backedUp); rules.Encode() != backedUp.Encode() {
		t.Errorf("the rules are %+v, with the notes %q", rules.Rules(), notes)
	}
}

func TestRulesThatCannotBeReadAreAShortfall(t *testing.T) {
	f := fleetIn(3, "e c w").with([]command.Record{{Name: rulesName, Epoch: 1, Value: "\x01\xff"}})
	if all := f.Shortfalls(); len(all) != 1 || !strings.Contains(all[0].Why, "cannot be read") {
		t.Errorf("the shortfalls are %v", all)
	}
}
