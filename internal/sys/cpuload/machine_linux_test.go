package cpuload

import "testing"

func TestOnlyTheAllowedProcessorsCount(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9 9 9\ncpu1 1 2 4 8 16 32 64 128 256 512\nintr 1 2\n"
	if got, want := parseStat(stat, func(cpu int) bool { return cpu == 1 }), (usage{231, 128, 255}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestOtherProgramsCountOnlyWhileTheProcessDoesMostOfTheWork(t *testing.T) {
	for name, c := range map[string]struct {
		process         float64
		machine         shares
		coreRatio, want float64
	}{
		"beside a tunnel":           {0.45, shares{0.8, 0.05}, 1, 0.8},
		"starved by its host":       {0.25, shares{0.9, 0.6}, 1, 0.9},
		"beside a batch job":        {0.3, shares{1, 0}, 1, 0.3},
		"on a few cores among many": {0.6, shares{0.9, 0}, 0.25, 0.6},
	} {
		if got := withoutTenants(shares{busy: c.process}, c.machine, c.coreRatio); got != c.want {
			t.Errorf("%s, the share is %v", name, got)
		}
	}
}
