package core_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/network/peer"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/storage/datadir"
	"github.com/larchkv/larch/internal/storage/statedb"
)

type nowhere struct{}

func (nowhere) Send(keyspace.NodeID, peer.Topic, []byte) bool { return true }

// FuzzPeerMessages gives a running node any message on any topic. None may crash it.
//
// Messages between replicas are left to package replica's fuzzer: Raft trusts its
// peers, and stops on purpose if a well-formed one contradicts its log.
func FuzzPeerMessages(f *testing.F) {
	const memoryBytes = 64 << 20
	rt, mux := sched.NewSystem(), new(peer.Mux)
	e, err := core.Open(core.Config{
		Config: datadir.Config{
			FS: vfs.NewMem(), Dir: "data", Addr: "a:1", Marks: datadir.MachineMarks(f.TempDir()), Runtime: rt,
			Fatal: func(err error) { panic(err) }, MemoryBytes: memoryBytes, SegmentBytes: 1 << 20,
		},
		Host: host.DefaultTuning(1, memoryBytes), Rebalancer: rebalancer.DefaultTuning(), Mux: mux,
		Connect:  func(datadir.Identity, peer.Registry) peer.Network { return nowhere{} },
		OnMember: func(*core.Member) {},
	})
	if err == nil {
		_, err = directory.Init([]directory.Bootstrapper{e}, directory.Settings{Replicas: 1}, 1)
	}
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() {
		rt.Stop()
		e.Close()
	})

	const headerAndTagBytes = 13
	request := command.Request{Key: "k", Commands: []command.Command{{Op: command.Incr, N: 1}}}
	meta := statedb.Meta{Range: keyspace.Initial(9, []keyspace.Member{{Node: 1, Store: e.Member().Store}})}
	for topic := peer.Heartbeat; topic <= peer.Reply; topic++ {
		f.Add(byte(topic), make([]byte, 64))
		f.Add(byte(topic), request.Append(make([]byte, headerAndTagBytes)))
		f.Add(byte(topic), meta.Append([]byte{1, 0, 0, 0, 0, 0, 0, 0, 0, 1}))
		f.Add(byte(topic), e.Member().Directory.Records("")[0].Append([]byte{2, 0, 99, 99, 1}))
	}
	f.Fuzz(func(_ *testing.T, topic byte, message []byte) {
		if t := peer.Topic(topic); t != peer.Replica && t != peer.CatchUp && t != peer.Round && t != peer.RoundSynced {
			mux.Deliver(2, t, append([]byte(nil), message...)) // a handler may keep it
		}
	})
}
