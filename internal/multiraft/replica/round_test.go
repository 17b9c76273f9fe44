package replica

import (
	"bytes"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

func TestAnEntryOnTheFastPathsAllocatesNothing(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	leader, from := g.nodes[0], Envelope{Boot: 1}
	calls := []*command.Call{{Request: command.Request{Key: "k", Commands: []command.Command{{Op: command.Del}}}}}
	var next NextEntry
	allocations := testing.AllocsPerRun(100, func() {
		leader.beginRound()
		leader.Propose(&leader.round, calls)
		leader.disk.AppendRound(leader.round.Entries, nil)
		for i, follower := range g.nodes[1:] {
			in := wire.Read(leader.round.Outboxes[i].Items)
			next.Read(&in)
			follower.round.BeginFollowing(leader.now)
			follower.Follow(&follower.round, &from, &next)
			follower.disk.AppendRound(follower.round.Entries, nil)
			leader.Acknowledge(&leader.round, &follower.round.Promises[0])
		}
		leader.work[0].Recycle()
		leader.work = leader.work[:0]
	})
	if allocations > 0 {
		t.Errorf("an entry takes %v allocations", allocations)
	}
}

func TestAnAcknowledgementOfAnotherTermCommitsNothing(t *testing.T) {
	g := newGroup(t, Settings{}, 3, 0)
	leader := g.nodes[0]
	g.nodes[1].syncsHeld, g.nodes[2].syncsHeld = true, true
	w := leader.submitWrite()
	g.expect(w, "on one disk")
	stale := raftlog.EntryID{Index: leader.log.Last().Index, Term: leader.log.Term - 1}
	if !leader.leaderFast.active() || leader.acknowledge(g.nodes[1].self, stale) {
		t.Error("the fast path is not in use, or has taken it")
	}
	g.expect(w, "after an acknowledgement from an earlier term")
}

func FuzzNextEntry(f *testing.F) {
	item := Item{Range: 2, From: 1, To: 2, EntryID: raftlog.EntryID{Index: 12, Term: 6}}
	for _, e := range []NextEntry{
		{item, 11, 10, entry.AppendWrites(nil, entry.Header{}, nil)},
		{item, 12, 10, entry.AppendWrites(nil, entry.Header{}, nil)},
		{item, 11, 10, (&entry.AdminCommand{Kind: entry.Split}).Append(nil, entry.Header{})},
	} {
		f.Add(e.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var e, again NextEntry
		in := wire.Read(data)
		if e.Read(&in); in.Err() != nil {
			return
		}
		m := e.Message(Envelope{}).Raft
		if m.GetCommit() > m.GetIndex() || entry.IsAdmin(m.Entries[0]) {
			t.Errorf("a fast path would be offered %v", m)
		}
		in = wire.Read(e.Append(nil))
		if again.Read(&in); again.Item != e.Item || !bytes.Equal(again.Append(nil), e.Append(nil)) {
			t.Errorf("%+v came back as %+v", e, again)
		}
	})
}
