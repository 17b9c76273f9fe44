package directory

import (
	"slices"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestADiskThatWasGivenUpIsAStrayInAnyFormat(t *testing.T) {
	givenUp := Node{ID: 2, Store: keyspace.StoreID{Disk: 7}, Gone: true}
	records, _ := NewCache().Refound([]Node{{ID: 1}, givenUp}, 0, 0)
	c := Merge(records)
	if got := c.Strays(); !slices.Equal(got, []keyspace.NodeID{2}) {
		t.Errorf("after the recovery, the strays are %v", got)
	}
	givenUp.Store.Disk, givenUp.Gone = 8, false
	c.applyUnversioned(givenUp.record(9))
	if got := c.Strays(); !slices.Equal(got, []keyspace.NodeID{2}) {
		t.Errorf("once another disk has taken its place, the strays are %v", got)
	}
}

func TestAStrayKeepsTheNamesOfItsMachinesFromFormat11(t *testing.T) {
	for format, want := range map[formats.Version]string{formats.V10: "", formats.V11: "a:7400 and b:7400"} {
		c := Merge([]command.Record{{Name: formatsName, Epoch: 1, Value: Formats{Active: format}.encode()}})
		for _, machine := range []string{"a:7400", "b:7400", "a:7400"} {
			c = Merge(c.Records(""), c.StrayRecords(2, machine))
		}
		if got := c.StrayMachines(2); got != want {
			t.Errorf("format %v names %q", format, got)
		}
		if stored := c.Record(givenUpName(2)).Value; format == formats.V10 && stored != "yes" {
			t.Errorf("format 10 stores %q", stored)
		}
	}
}
