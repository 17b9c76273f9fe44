package chaos

import (
	"errors"
	"os"
	"time"

	"github.com/larchkv/larch/internal/harness/chaos/links"
)

// To a node, a machine is a data folder and the marks beside it. The one that
// it has left is kept under these names, and never reboots.
func (m *member) leftData() string  { return m.Data + ".left" }
func (m *member) leftMarks() string { return m.Marks() + ".left" }

// leaveMachine kills a node, and gives it a clone of its folder on a machine with no marks.
func leaveMachine(m *member) error {
	m.Kill()
	return errors.Join(cloneFolder(m.leftData(), m.Data), replace(m.leftMarks(), m.Marks()))
}

// returnToMachine kills a node, and gives it back the marks that it left, with that folder or its present one.
func returnToMachine(m *member, oldFolder bool) error {
	m.Kill()
	m.harmed.Store(true)
	err := replace(m.Marks(), m.leftMarks())
	if oldFolder {
		return errors.Join(err, replace(m.Data, m.leftData()))
	}
	return errors.Join(err, os.RemoveAll(m.leftData()))
}

func replace(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.Rename(from, to)
}

// runElsewhere moves a claimed node to another machine, and lets it run there for a while.
func (s *injection) runElsewhere(m *member) error {
	if err := leaveMachine(m); err != nil {
		return err
	}
	s.start(m)
	sleep(s.ctx, between(s.random, time.Second, 6*time.Second))
	return nil
}

// moveFolder copies a node's folder to another machine, and later back over the one that it left.
func (s *injection) moveFolder() error {
	m := s.claimOne(s.aimed())
	if m == nil {
		return nil
	}
	s.begin(m)
	if err := s.runElsewhere(m); err != nil {
		return err
	}
	return returnToMachine(m, false)
}

// fallBack moves a follower to another machine, and then starts it on the old one, whose mark still matches
// the folder there. Just before, it and its leader take writes without another node. Just after, the leader is cut off.
func (s *injection) fallBack() error {
	const absence = 2 * time.Second
	members := s.aimed()
	leader, m, absentee := members[0], members[1], members[2%len(members)]
	if !s.claim(m) {
		return nil
	}
	s.begin(m)
	if err := s.runElsewhere(m); err != nil {
		return err
	}
	heal := s.network.Impair(links.Impairment{Affects: across(absentee)})
	sleep(s.ctx, absence)
	err := returnToMachine(m, true)
	defer s.network.Impair(links.Impairment{Affects: across(leader)})()
	heal()
	if err == nil {
		s.start(m)
		s.linger()
	}
	return err
}
