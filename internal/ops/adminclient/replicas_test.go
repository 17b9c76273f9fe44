package adminclient

import (
	"errors"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

func fiveNodes(wanted int, stateBytes int64, freeBytes ...int64) *roster {
	r := &roster{wanted: wanted, nodes: map[uint32]*adminpb.Node{}, present: map[uint32]*adminpb.Summary{}}
	for i, free := range freeBytes {
		r.nodes[uint32(i+1)] = &adminpb.Node{State: "active"}
		r.present[uint32(i+1)] = &adminpb.Summary{StateBytes: stateBytes, DiskFreeBytes: free}
	}
	return r
}

func TestGrowthIsRefusedIfTheDisksLackRoomForTwoMoreCopies(t *testing.T) {
	// One copy of everything is 100 bytes.
	for fits, r := range map[bool]*roster{
		true: fiveNodes(3, 60, 50, 50, 50, 50, 50), false: fiveNodes(3, 60, 1000, 20, 20, 20, 20),
	} {
		if err := r.checkGrowth(5); errors.Is(err, ErrRefused) == fits {
			t.Errorf("it fits: %v; but got %v", fits, err)
		}
	}
}

func TestStatusCountsTheRangesThatHaveYetToChangeTheirReplicas(t *testing.T) {
	rangeOf := func(id uint64, voters uint32) *view {
		v := &view{Range: &adminpb.Range{Id: id}, leader: &adminpb.Replica{Node: 1}}
		for node := uint32(1); node <= voters; node++ {
			v.Members, v.replicas = append(v.Members, &adminpb.Member{Node: node}), append(v.replicas, &adminpb.Replica{Node: node})
		}
		return v
	}
	for wanted, why := range map[int]string{3: "still has 5 voters", 5: "has 3 of the 5 voters"} {
		s := fiveNodes(wanted, 0, 1, 1, 1, 1, 1).status(map[uint64]uint32{}, []*view{rangeOf(2, 3), rangeOf(3, 5)})
		if s.Ranges != 2 || s.Resizing != 1 || len(s.Troubled) != 1 || !strings.Contains(s.Troubled[0].Why, why) {
			t.Errorf("on the way to %d replicas: %+v", wanted, s)
		}
	}
}
