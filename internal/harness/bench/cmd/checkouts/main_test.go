package main

import "testing"

func TestCartsOfTheWarmUpCountAsSold(t *testing.T) {
	var s shop
	for _, c := range []checkout{{granted: true}, {granted: true, timed: true}, {}} {
		s.record(c)
	}
	if s.soldCarts != 2 || s.turnedAway != 1 || len(s.commits) != 1 {
		t.Errorf("%d carts are sold, %d turned away and %d timed", s.soldCarts, s.turnedAway, len(s.commits))
	}
}
