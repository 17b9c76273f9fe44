package main

import (
	"slices"
	"strings"
	"testing"
)

func TestEveryHomeThatIsGivenCounts(t *testing.T) {
	for _, homes := range []string{"--home east,central,west", "--home east --home central,west"} {
		chosen, err := newParser().Parse(strings.Fields("rule set a/ " + homes))
		if err != nil {
			t.Fatal(err)
		}
		r, err := chosen.Selected().Target.Addr().Interface().(*ruleSetCmd).rule()
		if err != nil || !slices.Equal(r.Home, []string{"east", "central", "west"}) {
			t.Errorf("%s gives the homes %v, and the error %v", homes, r.Home, err)
		}
	}
}
