package host

import (
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func describe(id keyspace.RangeID, start, end string) *keyspace.Descriptor {
	return &keyspace.Descriptor{ID: id, Span: keyspace.Span{Start: start, End: end}}
}

// addGroup registers replica 5 of a range.
func addGroup(r *registry, d *keyspace.Descriptor, from *split) *group {
	g := &group{id: d.ID, self: 5}
	r.add(g, d, from, func(*raftlog.Range) *raftlog.Range { return &raftlog.Range{State: raftlog.State{Replica: g.self}} })
	return g
}

func offer(r *registry, d *keyspace.Descriptor, id keyspace.ReplicaID) reservation {
	return r.reserve(&incomingSnapshot{desc: d, self: keyspace.Member{Replica: id}}, func() bool { return true })
}

func TestASplitLeavesNoKeyFree(t *testing.T) {
	r := newRegistry(nil, statedb.Tombstones{})
	parent := addGroup(r, describe(10, "a", "z"), nil)
	child := addGroup(r, describe(11, "m", "z"), &split{parent, describe(10, "a", "m")})
	for key, want := range map[string]*group{"": nil, "a": parent, "l": parent, "m": child, "y": child, "z": nil} {
		if r.groupAt(key) != want {
			t.Errorf("%q is with the wrong group", key)
		}
	}
}

func TestASnapshotIsAcceptedOnlyForKeysAndAReplicaThatAreFree(t *testing.T) {
	var tombstones statedb.Tombstones
	tombstones.Raise(12, 3)
	r := newRegistry(nil, tombstones)
	parent := addGroup(r, describe(10, "a", "m"), nil)
	for _, c := range []struct {
		what    string
		desc    *keyspace.Descriptor
		replica keyspace.ReplicaID
		want    reservation
	}{
		{"of a child whose parent has yet to split", describe(11, "g", "m"), 5, overlapping},
		{"for an earlier replica", describe(10, "a", "m"), 4, tooOld},
		{"for a later replica", describe(10, "a", "m"), 6, supersedes},
		{"for a replica with a tombstone", describe(12, "m", "z"), 3, tooOld},
		{"for that replica's successor", describe(12, "m", "t"), 4, reserved},
		{"for some of those keys", describe(13, "p", "z"), 1, overlapping},
		{"that narrows the parent", describe(10, "a", "g"), 5, reserved},
		{"of the child, before that is installed", describe(11, "g", "m"), 5, overlapping},
	} {
		if got := offer(r, c.desc, c.replica); got != c.want {
			t.Errorf("a snapshot %s is answered %d, not %d", c.what, got, c.want)
		}
	}
	r.resize(parent, describe(10, "a", "g"))
	if offer(r, describe(11, "g", "m"), 5) != reserved {
		t.Error("the keys that the parent gave up are not free")
	}
}

func TestALogOutlivesAStateThatWasErasedWithoutATombstone(t *testing.T) {
	r := newRegistry(nil, statedb.Tombstones{})
	g := addGroup(r, describe(10, "a", "z"), nil)
	r.remove(g, 0)
	if present, orphan, _ := r.lookUp(10); present != nil || orphan != g.log || r.groupAt("k") != nil {
		t.Fatal("the group should have left its log, and nothing else")
	}
	if offer(r, describe(10, "a", "z"), 4) != tooOld {
		t.Error("an earlier replica could take over the log's votes")
	}
}
