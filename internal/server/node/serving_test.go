package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

func TestAProbeReadsARangeThatIsConfinedToTheNodesRegion(t *testing.T) {
	inEast := keyrules.Placement{Home: []string{"east"}, Survive: keyrules.SurviveZone}
	rule := keyrules.Rule{Prefix: "007", Placement: inEast}
	fleet := &directory.Fleet{Nodes: []directory.Node{{ID: 1, Region: "east"}}, Rules: keyrules.NewSet(rule)}
	var ranges []*keyspace.Descriptor
	for i := range 900 {
		span := keyspace.Span{Start: fmt.Sprintf("%03d", i), End: fmt.Sprintf("%03d", i+1)}
		ranges = append(ranges, &keyspace.Descriptor{ID: keyspace.FirstRange + keyspace.RangeID(i), Span: span})
	}
	if confined := ranges[7]; !slices.Contains(sampleOf(fleet, ranges, 1), confined) {
		t.Error("the one range that outlasts a partition is not read")
	}
}

func TestAZoneThatIsNotUTF8IsRefused(t *testing.T) {
	if err := (&Config{Zone: "z\xfcrich"}).validate(); !strings.Contains(fmt.Sprint(err), "--zone") {
		t.Errorf("got %v", err)
	}
}
