package rollforward

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func TestWhichDeadlinesOutlastARestore(t *testing.T) {
	const day = 24 * time.Hour
	before, deadline := ticks.Founding(day), ticks.First.Add(day)
	restore := func(format formats.Version, heard ticks.Reading, had ticks.Reprieve, since time.Duration) ticks.Reprieve {
		return (&statedb.Meta{Format: format, Ticks: heard, Horizon: before.Now, Reprieve: had}).ReprieveAfter(since)
	}
	after, granted := before.NextGeneration(), restore(formats.V10, before, nil, time.Hour)
	if !restore(formats.V10, after, granted, time.Hour).Meet(granted).Covers(deadline) {
		t.Error("two restores have ended the deadline")
	}
	for why, r := range map[string]ticks.Reprieve{
		"had passed since the base":           restore(formats.V10, before, nil, 2*day),
		"had passed since the second base":    restore(formats.V10, after, granted, day),
		"is of format 9":                      restore(formats.V9, before, nil, 0),
		"a recovery had ended under format 9": restore(formats.V10, after, nil, 0),
		"had passed in a merged neighbour":    granted.Meet(nil),
	} {
		if r.Covers(deadline) {
			t.Errorf("a deadline lasts that %s", why)
		}
	}
}
