package directory

import (
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestAClientIsShownRangesWhoseRecordsHaveNoVersionYet(t *testing.T) {
	record := func(id keyspace.RangeID, epoch uint64, start, end string, version uint64) command.Record {
		rec := rangeRecord(&keyspace.Descriptor{
			ID: id, Epoch: epoch, Span: keyspace.Span{Start: start, End: end}, Members: []keyspace.Member{{Node: 1, Replica: 1}},
		})
		rec.Version = version
		return rec
	}
	c := NewCache()
	shows := func(since uint64, want ...command.Record) {
		t.Helper()
		if shown := c.ChangesAndEarly(since, 1<<10, true); shown.More || shown.HasGaps || !slices.Equal(shown.Records, want) {
			t.Errorf("since %d, a client is shown %v, and not %v", since, shown, want)
		}
	}
	c.Apply([]command.Record{record(2, 1, "", "", 1)}, 1)
	halves := []command.Record{record(2, 2, "", "m", 0), record(3, 2, "m", "", 0)}
	c.applyUnversioned(halves...)
	shows(0, halves...)
	shows(1, halves...)
	shows(2)

	merged := record(2, 3, "", "", 0)
	c.applyUnversioned(merged)
	shows(0, merged)
	merged.Version = 4
	c.Apply([]command.Record{merged}, 4)
	shows(0, merged)
	shows(4)
}

func TestALastPageThatLacksRangesWithoutAVersionHasGaps(t *testing.T) {
	c := NewCache()
	bounds := []string{"", "g", "m", ""}
	for i := range 3 {
		c.applyUnversioned(rangeRecord(&keyspace.Descriptor{
			ID: keyspace.RangeID(i + 2), Epoch: 1, Span: keyspace.Span{Start: bounds[i], End: bounds[i+1]},
		}))
	}
	for _, maxBytes := range []int{4, 1 << 10} {
		page := c.ChangesAndEarly(0, maxBytes, true)
		if want := maxBytes == 4; page.More || page.HasGaps != want || Merge(page.Records).MayHaveGaps() != want {
			t.Errorf("a page of %d bytes is %+v", maxBytes, page)
		}
	}
}
