package adminclient

import (
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/formats"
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

// A cluster is of format 9 after an upgrade from 950f4fe too, and that release refuses its folders from then on.
func TestStatusSaysWhichBuildCanBePutBack(t *testing.T) {
	r := rosterOf(3)
	for _, node := range r.present {
		node.Build = &adminpb.Build{Newest: uint32(formats.V11)}
	}
	if w := r.upgrade().warnings(); len(w) != 1 || !strings.Contains(w[0], "a build of format 10 can still be put back") {
		t.Errorf("the warnings are %q", w)
	}
}

func TestAWaitLastsWhileRestoredRangesHaveYetToSwitch(t *testing.T) {
	r := rosterOf(3)
	for _, node := range r.present {
		node.Build = &adminpb.Build{Newest: uint32(formats.V12), Target: uint32(formats.V12), Active: uint32(formats.V12)}
	}
	if err := r.status(nil, nil).switching; err != nil {
		t.Errorf("with no range to switch: %v", err)
	}
	r.present[2].Build.ReplicasToSwitch = 1
	if err := r.status(nil, nil).switching; err == nil || !strings.Contains(err.Error(), "n2") {
		t.Errorf("with a range to switch on n2: %v", err)
	}
}
