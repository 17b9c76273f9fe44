package directory

import (
	"slices"
	"testing"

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
