package replica

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// FuzzMessage covers the messages between replicas, and the entries that they carry.
func FuzzMessage(f *testing.F) {
	split := entry.AdminCommand{Kind: entry.Split, Epoch: 1, Key: "m", Child: 3}
	for _, seed := range []Message{
		{Kind: Raft, Range: 2, From: 1, To: 2, Raft: &pb.Message{Type: new(pb.MsgApp), Term: new(uint64(6)), Entries: []*pb.Entry{
			raftlog.NewEntry(raftlog.EntryID{Index: 1, Term: 6}, false, split.Append(nil, entry.Header{})),
			raftlog.NewEntry(raftlog.EntryID{Index: 2, Term: 6}, true, []byte{8, 1}),
		}}},
		{Kind: RecoveryResponse, Descriptor: keyspace.Initial(2, []keyspace.Member{{Node: 1}})},
		{Kind: Checksum, Number: 7},
	} {
		f.Add(seed.Append(nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		m, err := Decode(1, input)
		if err != nil {
			return
		}
		for _, e := range m.Raft.GetEntries() {
			entry.Decode(e)
		}
		encoded := m.Append(nil)
		if again, err := Decode(1, encoded); err != nil || !bytes.Equal(again.Append(nil), encoded) {
			t.Errorf("%+v came back as %+v: %v", m, again, err)
		}
	})
}
