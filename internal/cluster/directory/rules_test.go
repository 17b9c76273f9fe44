package directory

import (
	"slices"
	"testing"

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
