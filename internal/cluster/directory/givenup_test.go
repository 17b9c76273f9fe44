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
	givenUp.Store.Disk++
	c.applyUnversioned(givenUp.record(9))
	if got := c.Strays(); len(got) > 0 {
		t.Errorf("%v has been rebuilt, and is a stray for being away again", got)
	}
}
