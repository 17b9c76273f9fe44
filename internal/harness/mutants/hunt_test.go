package main

import (
	"errors"
	"slices"
	"testing"
)

func TestASeedThatFailsWithoutTheBugFailsTheRun(t *testing.T) {
	for _, failsAnyway := range []bool{false, true} {
		run := func(program string, args ...string) ([]byte, error) {
			if program == "mutant" && slices.Contains(args, "--from=1") || program == "go" && failsAnyway {
				return []byte("seed 7 failed\n"), errors.New("exit status 1")
			}
			return nil, nil
		}
		if by, err := lowestFailingSeed(run, "mutant", 1, 300); (err != nil) != failsAnyway || (by == "seed 7") == failsAnyway {
			t.Errorf("the seed fails without the bug: %v; the catcher is %q, and the error %v", failsAnyway, by, err)
		}
	}
}
