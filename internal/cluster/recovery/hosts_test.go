package recovery

import (
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/cluster/directory"
)

func TestANewRangeHasAMemberInEachZone(t *testing.T) {
	threeReplicas := command.Record{Name: "settings", Epoch: 1, Value: string(wire.Int(wire.Int(nil, 3), 0))}
	c := &census{directory: directory.Merge([]command.Record{threeReplicas})}
	for i := range 6 {
		n := directory.Node{ID: keyspace.NodeID(i + 1), Zone: fmt.Sprint(i / 2)}
		c.reports = append(c.reports, &Report{Node: n})
	}
	for n := range 20 {
		zones := map[string]bool{}
		for _, host := range c.hosts(0, keyspace.Span{}, n) {
			zones[host.Zone] = true
		}
		if len(zones) != 3 {
			t.Errorf("range %d is in the zones %v", n, zones)
		}
	}
}
