package main

import (
	"strings"
	"testing"
)

func TestAPlanSaysThatStuckRangesWereLeftOut(t *testing.T) {
	var out strings.Builder
	if printPlan(&out, nil, 3); !strings.Contains(out.String(), "leaves out 3 ranges") || strings.Contains(out.String(), "nothing") {
		t.Error(out.String())
	}
}
