package directory

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/knownissue"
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
		if shown, _, all := c.ChangesAndEarly(since, 1<<10); !all || !slices.Equal(shown, want) {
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

func TestASplitThatIsHalfPublishedLeavesNoGap(t *testing.T) {
	c := NewCache()
	for epoch, end := range []string{"", "m"} {
		c.applyUnversioned(rangeRecord(&keyspace.Descriptor{
			ID: 2, Epoch: uint64(epoch + 1), Span: keyspace.Span{End: end}, Members: []keyspace.Member{{Node: 1, Replica: 1}},
		}))
	}
	var gap error
	if shown, _, _ := c.ChangesAndEarly(0, 1<<10); Merge(shown).MayHaveGaps() {
		gap = errors.New(`no range that a client is shown has "m"`)
	}
	knownissue.Expect(t, "topology-has-holes", gap)
}
