package scenario

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/server/core"
)

func init() {
	verbs["enter-joint"] = (*story).enterJoint
	verbs["leave-joint"] = (*story).leaveJoint
	verbs["set-replicas"] = (*story).setReplicas
	verbs["members"] = (*story).members
}

// singleSteps are those that name one node. Two are found only in logs of disk format 8.
var singleSteps = map[string]keyspace.Step{
	"add": keyspace.AddLearner, "format8-promote": 2, "format8-demote": 3, "remove": keyspace.RemoveLearner,
}

func (s *story) change(l line) string {
	node, name := s.machine(l, 0), arg(l, "step", "")
	if step, ok := singleSteps[name]; ok {
		change := keyspace.Change{Step: step, Node: node.ID}
		if node.Member() != nil {
			change.Store = node.Member().Store
		}
		return s.propose(l, change)
	}
	voters := slices.DeleteFunc(s.newest(l).StayingVoters(), func(id keyspace.NodeID) bool { return id == node.ID })
	switch {
	case l.HasArg("background"), name != "promote" && name != "demote":
		l.Fatalf(l.t, "step=%s is no single entry; see enter-joint", name)
	case name == "promote":
		voters = append(voters, node.ID)
	}
	s.propose(l, keyspace.Change{Step: keyspace.EnterJoint, Voters: voters})
	return s.leaveJoint(l)
}

func (s *story) enterJoint(l line) string {
	change := keyspace.Change{Step: keyspace.EnterJoint}
	for i := range l.CmdArgs {
		if m := s.machine(l, i); m != nil {
			change.Voters = append(change.Voters, m.ID)
		}
	}
	return s.propose(l, change)
}

func (s *story) leaveJoint(l line) string {
	return s.propose(l, keyspace.Change{Step: keyspace.LeaveJoint})
}

func (s *story) propose(l line, change keyspace.Change) (refusal string) {
	give := func(m *core.Member, d *keyspace.Descriptor, done func(error)) {
		if change.Step == keyspace.LeaveJoint && !d.IsJoint() {
			done(nil) // the rebalancer was quicker
		} else {
			m.Host.Change(d.ID, d.Epoch, change, done)
		}
	}
	if !l.HasArg("background") {
		s.insist(func() keyspace.RangeID { return s.rangeID(l) }, give)
		return ""
	}
	leader, status := s.Leader(s.rangeID(l))
	leader.Do(func(m *core.Member) {
		give(m, status.Range, func(err error) {
			if err != nil {
				refusal = err.Error()
			}
		})
	})
	s.Run(10 * time.Millisecond)
	return refusal
}

func (s *story) setReplicas(l line) string {
	replicas, _ := strconv.Atoi(l.word(0))
	s.insist(func() keyspace.RangeID { return keyspace.DirectoryRange },
		func(m *core.Member, _ *keyspace.Descriptor, done func(error)) {
			_, version := m.Directory.Replicas()
			m.Directory.SetReplicas(version, replicas, done)
		})
	return ""
}

// newest returns the latest descriptor that any replica of a line's range has had.
func (s *story) newest(l line) *keyspace.Descriptor {
	ranges, id := s.Ranges(), s.rangeID(l)
	return ranges[slices.IndexFunc(ranges, func(d *keyspace.Descriptor) bool { return d.ID == id })]
}

func (s *story) members(l line) string {
	text := s.newest(l).String()
	return text[strings.LastIndex(text, "{"):]
}
