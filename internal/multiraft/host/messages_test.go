package host

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

func TestAMessageForARangeThatIsNotHereIsKeptForAMoment(t *testing.T) {
	var early earlyMessages
	for range maxEarlyMessages + 1 {
		early.keep(&replica.Message{Range: 10})
	}
	early.keep(&replica.Message{Range: 11})
	early.age()
	if first, second := len(early.take(10)), len(early.take(10)); first != maxEarlyMessages || second != 0 {
		t.Errorf("%d were kept, and %d of them taken twice", first, second)
	}
	early.age()
	if len(early.take(11)) > 0 {
		t.Error("one was kept for good")
	}
}

func TestWhatWaitsForTheLogShrinksWithTheMemory(t *testing.T) {
	for memoryMiB, wantMiB := range map[int64]uint64{256: 8, 512: 16, 4096: 32} {
		neverRuns := world.New(1, nil).Spawn(0)
		log, _, err := raftlog.Open(raftlog.Config{FS: vfs.NewMem(), Dir: "log", SegmentBytes: 64 << 10, Runtime: neverRuns, Observer: observe.Nobody{}})
		if err != nil || log.Start(func(uint64) {}) != nil {
			t.Fatal("cannot start a log:", err)
		}
		h := &Host{cfg: Config{Store: &datadir.Store{Log: log}, Tuning: DefaultTuning(1, memoryMiB<<20)}}
		r, data := log.NewRange(2, 1, raftlog.EntryID{Index: 1, Term: 1}, raftlog.Normal), make([]byte, 1<<20)
		var taken uint64
		for ; !h.logBacklogged() && taken <= wantMiB; taken++ {
			r.Append([]*pb.Entry{{Index: new(2 + taken), Term: new(uint64(1)), Data: data}}, nil)
		}
		if taken != wantMiB {
			t.Errorf("a node of %d MiB took %d ahead of its disk, not %d", memoryMiB, taken, wantMiB)
		}
	}
}
