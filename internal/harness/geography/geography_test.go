package geography

import (
	"strings"
	"testing"
	"time"
)

func TestAPairsOwnRoundTripOverrulesTheCommonOne(t *testing.T) {
	regions := []string{"us-east", "central", "west"}
	for _, c := range []struct {
		roundTrips   string
		named, other time.Duration
	}{
		{"", DefaultRoundTrip, DefaultRoundTrip},
		{"0", 0, 0},
		{"west:us-east=70ms 20ms", 70 * time.Millisecond, 20 * time.Millisecond},
		{"us-east:west=70ms", 70 * time.Millisecond, DefaultRoundTrip},
	} {
		g, err := Parse(regions, strings.Fields(c.roundTrips))
		named, other := 2*g.OneWay("us-east", "west"), 2*g.OneWay("west", "central")
		if err != nil || named != c.named || other != c.other || g.OneWay("west", "west") != 0 {
			t.Errorf("%q gave %+v, %v", c.roundTrips, g, err)
		}
	}
}

func TestMistakesAreRefused(t *testing.T) {
	for _, c := range [][3]string{
		{"", "60ms", "needs --regions"},
		{"a a", "", "twice"},
		{"a b", "60", "give a time"},
		{"a b", "-1ms", "give a time"},
		{"a b", "60s", "give a time"},
		{"a b", "a:c=1ms", "two different"},
		{"a b", "a:a=1ms", "two different"},
		{"a b", "a:b=1ms b:a=2ms", "already"},
	} {
		if _, err := Parse(strings.Fields(c[0]), strings.Fields(c[1])); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q gave %v", c, err)
		}
	}
}
