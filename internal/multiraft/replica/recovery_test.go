package replica

import (
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// The model in package keyspace found this history.
func TestARecoveryHoldsOutForALeaderThatHasYetToApplyItsDemotion(t *testing.T) {
	asker := newGroup(t, Settings{}, 3, 1).nodes[2]
	joint, _ := asker.desc.With(keyspace.Change{Step: keyspace.EnterJoint, Voters: []keyspace.NodeID{2, 3, 4}})
	left, _ := joint.With(keyspace.Change{Step: keyspace.LeaveJoint})
	shared := raftlog.EntryID{Index: asker.log.Last().Index + 2, Term: asker.log.Term}
	forgotten := raftlog.EntryID{Index: shared.Index + 1, Term: shared.Term}

	c := &asker.recovery
	c.beginSurvey()
	c.takeResponse(&Message{From: 1, Number: c.survey.nonce, Descriptor: joint, End: forgotten})
	c.takeResponse(&Message{From: 4, Number: c.survey.nonce, Descriptor: joint, End: shared})
	c.takeResponse(&Message{From: 2, Number: c.survey.nonce, Descriptor: left, End: shared})
	if bound := c.survey.conclude(); bound.end != forgotten {
		t.Errorf("it would vote for a log that ends at %v, though n1 and n4 may yet commit %v", bound.end, forgotten)
	}
}
