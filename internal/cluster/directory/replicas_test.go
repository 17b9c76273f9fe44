package directory

import (
	"fmt"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestReplicasChangeOnlyToWhatTheNodesAndZonesCanHold(t *testing.T) {
	for _, c := range []struct {
		zones    string // a letter for each node; one that is draining has a -
		from, to int
		want     string
	}{
		{"aaaaa", 3, 5, "<nil>"}, {"aabbc", 3, 5, "<nil>"}, {"abcde", 3, 5, "<nil>"}, {"aaabb", 3, 5, "<nil>"},
		{"aaaabc", 3, 5, "add 1 more"}, {"aabb-", 3, 5, "only 4"}, {"abc--", 5, 3, "<nil>"},
		{"aabbc", 3, 4, "3 or 5"}, {"aabbc", 3, 1, "3 or 5"}, {"aabbc", 1, 3, "larch backup"}, {"a", 1, 1, "<nil>"},
	} {
		f := &Fleet{Settings: Settings{Replicas: c.from}}
		for i, zone := range c.zones {
			if f.Nodes = append(f.Nodes, Node{ID: keyspace.NodeID(i + 1), Zone: string(zone)}); zone == '-' {
				f.Nodes[i].State = Draining
			}
		}
		if got := fmt.Sprint(f.CheckReplicas(c.to)); !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
