package host

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/diskspace"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

type countingNetwork struct{ sentBytes int }

func (n *countingNetwork) Send(_ keyspace.NodeID, _ peer.Topic, message []byte) bool {
	n.sentBytes += len(message)
	return true
}

func TestALeaderKeepsNoEntriesThatItHasSentToCatchUp(t *testing.T) {
	const entryBytes = 1 << 20
	w, network := world.New(1, nil), new(countingNetwork)
	rt := w.Spawn(0)
	log, _, err := raftlog.Open(raftlog.Config{FS: vfs.NewMem(), Dir: "log", SegmentBytes: 64 << 10, Runtime: rt, Observer: observe.Nobody{}})
	if err != nil || log.Start(func(uint64) {}) != nil {
		t.Fatal("cannot start a log:", err)
	}
	h := &Host{cfg: Config{Runtime: rt, Network: network, Fence: fence.New(fence.Config{Runtime: rt})}, disk: new(diskspace.Budget)}
	h.cfg.ChoreBytesPerSec, h.cfg.CPUTime = 64<<20, func() time.Duration { return 0 }
	h.chores, h.catchUp = h.newChores(), catchUp{host: h, line: sched.NewQueue(rt.Pool("catch-up", 1))}
	neverStepped := &group{host: h, stepper: sched.NewSerial(rt.Pool("step", 1), func() {})}

	entry := &pb.Entry{Index: new(uint64(2)), Term: new(uint64(1)), Data: make([]byte, entryBytes)}
	data := weak.Make(&entry.Data[0])
	fetch := log.NewRange(2, 1, raftlog.EntryID{Index: 1, Term: 1}, raftlog.Normal).Fetch([]*pb.Entry{entry})
	neverStepped.CatchUp(replica.Message{Kind: replica.Raft, Raft: &pb.Message{Type: pb.MsgApp.Enum()}}, fetch, entryBytes)
	if w.Run(time.Second); network.sentBytes < entryBytes {
		t.Fatalf("only %d bytes were sent (%v)", network.sentBytes, w.Failure())
	}
	if runtime.GC(); data.Value() != nil {
		t.Error("the entry is kept until the group's next step")
	}
	runtime.KeepAlive(neverStepped)
}
