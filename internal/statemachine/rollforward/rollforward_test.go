package rollforward

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func TestWhichDeadlinesOutlastARestore(t *testing.T) {
	const day = 24 * time.Hour
	before, deadline := ticks.Founding(day), ticks.First.Add(day)
	restore := func(format formats.Version, founded keyspace.Generation, since time.Duration) ticks.Reprieve {
		d := &keyspace.Descriptor{Epoch: founded.First()}
		return reprieveOf(&statedb.Meta{Range: d, Format: format, Ticks: before, Horizon: before.Now}, since)
	}
	after, granted := before.NextGeneration(), restore(formats.V10, 0, time.Hour)
	if !granted.At(after.Now).Meet(granted).Covers(deadline) {
		t.Error("a restore has ended the deadline")
	}
	for why, r := range map[string]ticks.Reprieve{
		"had passed since the base":        restore(formats.V10, 0, 2*day),
		"is of format 9":                   restore(formats.V9, 0, 0),
		"is of a recovered range":          restore(formats.V10, 1, 0),
		"has met a further generation":     granted.At(after.NextGeneration().Now),
		"had passed in a merged neighbour": granted.Meet(ticks.Reprieve{}),
	} {
		if r.Covers(deadline) {
			t.Errorf("a deadline lasts that %s", why)
		}
	}
}
