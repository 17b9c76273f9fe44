package main

import (
	"fmt"
	"testing"
)

func TestTheSharesHaveEachSteadyBugOnceAndNoOther(t *testing.T) {
	const shares, anyCommit = 16, 0xfffffff
	defer func(all string) { *share, *steady = all, false }(*share)
	tries := map[string]int{}
	for k := range shares {
		*share, *steady = fmt.Sprintf("%d/%d", anyCommit+k, shares), true
		chosen, err := choose(nil)
		if err != nil || len(chosen) > len(bugs)/shares+1 {
			t.Fatalf("share %s has %d bugs: %v", *share, len(chosen), err)
		}
		for _, b := range chosen {
			tries[b.name]++
		}
	}
	for _, b := range bugs {
		if tried := tries[b.name]; tried > 1 || (tried == 1) != b.isSteady() {
			t.Errorf("%s is in %d shares", b.name, tried)
		}
	}
}
