package carts_test

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

var large = flag.Bool("large", false, "explore larger instances, which takes a minute and a few gigabytes")

func TestEveryStateIsSafeAndCanBeFinished(t *testing.T) {
	some := []quantities{{1, 1}, {2, 0}, {1, 2}}
	instances := []instance{
		{name: "changes", versions: 3, menu: some, until: 5, sees: "step is refused"},
		{name: "floors", versions: 1, menu: some[:2], until: 1, floors: true, adjusts: true, sees: "step is too old"},
		{name: "full disks", versions: 2, menu: some[:2], until: 3, fullDisks: true, adjusts: true, sees: "no space"},
		{name: "sales and changes", versions: 3, menu: some, until: 5, sells: true, sees: "SELL version 3 [1 1]"},
		{name: "sales and floors", versions: 3, menu: some[2:], until: 1, sells: true, floors: true},
		{name: "sold out, added again", versions: 3, menu: []quantities{{1, 0}}, until: 4, sells: true, floors: true},
		{name: "name reused", versions: 1, menu: some[1:2], until: 5, reuse: true, floors: true, sees: "is forgotten"},
		{name: "mended", versions: 2, menu: some[1:2], until: 1, sells: true, floors: true, mends: true, sees: "mend"},
		{name: "backed up", versions: 2, menu: some[2:], until: 1, backups: true, sells: true, adjusts: true},
	}
	both, first := [keys]bool{true, true}, [keys]bool{true, false}
	eitherKey := []command.SourceLine{
		{Quantity: 2, Min: 2, Keys: []string{"a", "b"}}, {Quantity: 2, Min: 1, Keys: []string{"b", "a"}},
	}
	instances = append(instances, []instance{
		{name: "one range", together: both, versions: 3, menu: some, until: 9, sells: true, adjusts: true},
		{name: "one local key", together: first, versions: 3, menu: some, until: 5, sells: true, adjusts: true},
		{name: "split", together: both, regroupings: 2, versions: 2, menu: some, until: 5, sells: true, sees: "is split off"},
		{name: "split and floors", together: both, regroupings: 2, versions: 2, menu: some[2:], until: 1, sells: true, floors: true, sees: "step is too old"},
		{name: "split and full disks", together: both, regroupings: 1, versions: 2, menu: some[:2], until: 4, fullDisks: true},
		{name: "merged", regroupings: 2, versions: 2, menu: some[:2], until: 4, adjusts: true, sees: "merged in"},
		{name: "regrouped, name reused", together: first, regroupings: 2, versions: 1, menu: some[1:2], until: 5, reuse: true, floors: true},
		{name: "split and mended", together: both, regroupings: 1, versions: 2, menu: some[1:2], until: 1, sells: true, floors: true, mends: true, sees: "mend"},
		{name: "regrouped and backed up", together: first, regroupings: 2, versions: 2, menu: some[2:], until: 1, backups: true, sells: true, adjusts: true},
		{name: "sourced", sources: eitherKey, versions: 2, until: 4, sees: "has given a part"},
		{name: "sourced, floors and full disks", sources: eitherKey[:1], versions: 1, until: 1, floors: true, fullDisks: true},
		{name: "sourced at home", sources: eitherKey, together: both, versions: 3, menu: some[:1], until: 9, sells: true},
		{name: "sourced and regrouped", sources: eitherKey, together: first, regroupings: 2, versions: 2, until: 3},
		{name: "sourced and backed up", sources: eitherKey[:1], versions: 1, until: 1, backups: true},
	}...)
	if *large {
		instances = []instance{
			{name: "changes and floors", versions: 2, menu: some, until: 3, floors: true, adjusts: true},
			{name: "sales, changes and floors", versions: 3, menu: some[1:], until: 4, sells: true, floors: true},
			{name: "full disks", versions: 3, menu: some[:2], until: 5, fullDisks: true, sells: true, adjusts: true},
			{name: "name reused", versions: 1, menu: some[:2], until: 4, reuse: true, floors: true},
			{name: "changes backed up", versions: 3, menu: some[1:], until: 4, backups: true, sells: true},
			{name: "floor backed up", versions: 2, menu: some[1:2], until: 1, backups: true, sells: true, floors: true},
		}
	}
	for _, in := range instances {
		t.Run(in.name, func(t *testing.T) {
			if !*large {
				t.Parallel()
			}
			for _, in.format = range []formats.Version{formats.V9, formats.V10, formats.V11, formats.V12} {
				isOfFormat11 := in.together != [keys]bool{} || in.regroupings > 0 || in.sources != nil
				if in.format >= formats.V11 || !isOfFormat11 {
					explore(t, newModel(in))
				}
			}
		})
	}
}

// explore searches breadth first, so that a violation comes with a shortest trace. It compares whole states.
func explore(t *testing.T, m *model) {
	first := world{ranges: ranges{local: m.together}}
	states, parents, seen := []world{first}, []int32{0}, map[world]struct{}{first: {}}
	saw := m.sees == ""
	for i := 0; i < len(states); i++ {
		if violation := m.check(states[i]); violation != "" {
			t.Fatalf("%s:\n%s", violation, strings.Join(trace(m, states, parents, i), "\n"))
		}
		m.next(states[i], func(step string, to world) {
			if _, known := seen[to]; !known {
				seen[to], saw = struct{}{}, saw || strings.Contains(step, m.sees)
				states, parents = append(states, to), append(parents, int32(i))
			}
		})
	}
	t.Logf("%d states", len(states))
	if !saw {
		t.Errorf("%q never happened", m.sees)
	}
}

func trace(m *model, states []world, parents []int32, i int) (steps []string) {
	for ; i != 0; i = int(parents[i]) {
		var name string
		m.next(states[parents[i]], func(step string, to world) {
			if to == states[i] && name == "" {
				name = step
			}
		})
		steps = append(steps, name)
	}
	slices.Reverse(steps)
	return steps
}
