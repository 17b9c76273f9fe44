package adminclient

import (
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestStatusNamesTheNodesThatAnUpgradeFromFormat8HasLeftOut(t *testing.T) {
	r := rosterOf(3)
	r.present[1].Build = &adminpb.Build{Name: "v0.1.0"}
	s := r.status(nil, nil)
	if s.Nodes[0].Format != 9 || s.Nodes[1].Format != 8 {
		t.Errorf("the nodes are %+v", s.Nodes)
	}
	if len(s.Problems) != 1 || !strings.Contains(s.Problems[0], "n2 and n3") {
		t.Errorf("the problems are %q", s.Problems)
	}
}
