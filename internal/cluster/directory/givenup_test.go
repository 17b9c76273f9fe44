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

func TestARecoveryThatRecordedNoStraysIsNotTakenToHaveNone(t *testing.T) {
	nodes := []Node{{ID: 1}}
	inGeneration := func(g keyspace.Generation, records []command.Record) *Cache {
		c, content := NewCache(), FirstContent(g, records, nil)
		c.Apply(content, content[len(content)-1].Version)
		return c
	}
	recovered := func(c *Cache) *Cache {
		records, _ := c.Refound(nodes, 0, 0)
		before := keyspace.Lineage(c.Version())
		return inGeneration(before.Generation()+1, append(records, AllStraysKnown(before)...))
	}
	if got := recovered(recovered(NewCache())).Strays(); len(got) > 0 {
		t.Errorf("after two recoveries by this release, the strays are %v", got)
	}
	byEarlierRelease := inGeneration(1, []command.Record{nodes[0].record(1)})
	for _, c := range []*Cache{byEarlierRelease, recovered(byEarlierRelease)} {
		if got := c.Strays(); !slices.Equal(got, []keyspace.NodeID{UnknownStrays}) {
			t.Errorf("after a recovery by an earlier release, the strays are %v", got)
		}
	}
}
