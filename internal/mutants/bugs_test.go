package main

import "testing"

func TestEveryBugStillApplies(t *testing.T) {
	for _, b := range bugs {
		if _, err := b.apply(".."); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
