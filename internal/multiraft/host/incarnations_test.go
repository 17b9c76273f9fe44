package host

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

type withoutPools struct{ sched.Runtime }

func (withoutPools) Pool(string, int) sched.Pool { return nil }

// A member that catches up only as far as an old change could otherwise make a majority with an old copy of a node that
// has left since.
func TestAChangeOfMembersTellsOfFormerMembersIncarnations(t *testing.T) {
	const former = keyspace.NodeID(2)
	h, g := &Host{}, &group{}
	h.cfg.Fence = fence.New(fence.Config{Runtime: withoutPools{}, Node: 3, Known: fence.Incarnations{former: 5}})
	g.desc.Store(&keyspace.Descriptor{ID: 7, Members: []keyspace.Member{{Node: 1}, {Node: 3}}})
	h.ranges = &registry{groups: map[keyspace.RangeID]*group{7: g}}
	change := &pb.Message{Type: pb.MsgApp.Enum(), Entries: []*pb.Entry{{Type: pb.EntryConfChange.Enum()}}}
	m := &replica.Message{Node: 1, Range: 7, Raft: change}
	h.encode(nil, m)
	if m.Incarnations[former] != 5 {
		t.Errorf("the message tells of %v", m.Incarnations)
	}
}
