package keyspace

import (
	"math"
	"strings"
	"testing"
)

func TestACutPrefersTheShallowestSlashThatDividesWell(t *testing.T) {
	for list, want := range map[string]string{
		"a/x/1 a/x/2 a/x/3 a/x/4 a/y/1 a/y/2 b/x/1 b/x/2 b/x/3 b/x/4": "b/",
		"a/x/1 a/x/2 a/x/3 a/x/4 a/y/1 a/y/2 a/y/3 a/y/4 a/y/5 b/x/1": "a/y/",
		"a/1 a/2 a/3 a/4 a/5 a/6 a/7 a/8 a/9 b/1":                     "a/6",
		"a a a": "",
	} {
		keys := strings.Fields(list)
		miss := func(i int) float64 { return math.Abs(float64(i)/float64(len(keys)) - 0.5) }
		if got := ChooseCut(len(keys), func(i int) string { return keys[i] }, miss, HalvingTolerance); got != want {
			t.Errorf("%s is cut at %q, want %q", list, got, want)
		}
	}
}
