package cpuload

import "testing"

func TestOnlyTheAllowedProcessorsCount(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9 9 9\ncpu1 1 2 4 8 16 32 64 128 256 512\nintr 1 2\n"
	if got, want := parseStat(stat, func(cpu int) bool { return cpu == 1 }), (usage{231, 255}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
