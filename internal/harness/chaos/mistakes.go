package chaos

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// These are an operator's mistakes. They harm no disk, so no node is excused anything afterwards.

// stagingCopy starts a second cluster from copies of all the folders, with addresses, marks and seeds of its own.
// Half the time it starts first, and so cannot find the originals running.
func (s *injection) stagingCopy() {
	members, dir := s.all(), filepath.Join(s.cluster.Dir(), "staging")
	if !s.claim(members...) {
		return
	}
	s.begin(members...)
	defer os.RemoveAll(dir)
	copyOf := func(m *member) string { return filepath.Join(dir, m.String()) }
	duplicate := s.copyOrClone()
	for _, m := range members {
		m.Kill()
		if err := duplicate(copyOf(m), m.Data); err != nil {
			controls{s}.Abort(err)
			return
		}
	}
	if s.random.IntN(2) == 0 {
		s.startAndAwait(members...)
	}
	staging, err := devcluster.Launch(devcluster.Config{
		Dir: dir, Binary: s.binary(), Nodes: len(members), MemoryBytes: nodeMemoryBytes, Cores: nodeCores,
		Flags:     []string{"--id-window", s.IDWindow.String(), "--marks", filepath.Join(dir, "marks")},
		Customize: func(i int, spec *devcluster.Spec) { spec.Data = copyOf(members[i]) },
	})
	if err != nil {
		controls{s}.Abort(err)
		return
	}
	defer staging.Close()
	s.linger()
	s.startAndAwait(members...)
	sleep(s.ctx, maxLength)
}

// startAndAwait starts claimed nodes, and gives them time to be ready. Other faults may keep one from ever catching up.
func (s *injection) startAndAwait(members ...*member) {
	const timeout = 10 * time.Second
	for _, m := range members {
		s.start(m)
	}
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	for _, m := range members {
		_ = m.AwaitReady(ctx)
	}
}

// recover has a minority of the nodes away, and often reboots another, so that ranges wait. It then runs larch recover, whether
// or not any does, and again when the others are back. A majority of intact disks is heard throughout, so nothing may be lost. Or see loseMajority.
func (s *injection) recover() {
	members := s.aimed()
	if !s.claim(members...) {
		return
	}
	minority := s.fewestReplicas() / 2
	absent, rebooted := members[:minority], members[minority]
	s.begin(members[:len(absent)+1]...)
	for _, m := range absent {
		m.Kill()
	}
	if s.random.IntN(2) == 0 {
		s.loseMajority(absent, rebooted)
		return
	}
	if s.random.IntN(4) > 0 {
		rebooted.CutPower()
		s.start(rebooted)
	}
	s.linger()
	s.runRecover()
	s.linger()
	s.startAndAwait(absent...)
	s.runRecover() // other faults may have cut the first short
}

// loseMajority destroys one more disk, once every node that is left has all that the absent ones helped to commit.
// So larch recover is needed, and still may lose nothing. The absent ones then return on their old folders,
// freeze, and are emptied.
func (s *injection) loseMajority(absent []*member, last *member) {
	if !s.awaitLevel(absent) {
		return
	}
	destroy := func(members ...*member) {
		controls{s}.Kill(members...)
		s.unrecordedStage().EraseFolders(members...)
	}
	destroy(last)
	s.linger()
	lost := append(slices.Clone(absent), last)
	if s.runRecover(lost...) {
		for _, m := range absent {
			s.start(m)
		}
		s.linger()
		destroy(absent...)
	}
	s.startAndAwait(lost...)
	s.runRecover()
}

// awaitLevel reports whether, in good time, every range had a leader and all its replicas but the absent had applied what that had committed.
func (s *injection) awaitLevel(absent []*member) bool {
	ctx, cancel := context.WithTimeout(s.ctx, 2*maxLength)
	defer cancel()
	committed := map[keyspace.RangeID]uint64{}
	return nil == insist(ctx, func() error {
		ranges, err := s.admin.AllRanges(ctx)
		for _, r := range ranges {
			if i := slices.IndexFunc(r.Replicas, func(x adminclient.Replica) bool { return x.Node == r.Leader }); i >= 0 && committed[r.ID] == 0 {
				committed[r.ID] = r.Replicas[i].Commit
			}
			for _, x := range r.Replicas {
				away := slices.ContainsFunc(absent, func(m *member) bool { return m.ID() == x.Node })
				if r.Leader == 0 || !away && x.Applied < committed[r.ID] {
					err = errors.New("a replica is behind")
				}
			}
		}
		return err
	})
}

// runRecover confirms every proposal that gives up no other nodes than those that are lost, and reports whether it gave
// up any. If none is lost, it only excuses.
func (s *injection) runRecover(lost ...*member) (gaveUp bool) {
	// A run that is cut short leaves nodes frozen.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), catchUpLimit)
	defer cancel()
	isAway := func(n directory.Node) bool {
		return !slices.ContainsFunc(lost, func(m *member) bool { return m.ID() == n.ID })
	}
	run := recovery.Run{
		Cluster: s.admin.Everyone(ctx, false), Options: recovery.Options{OnlyExcuse: len(lost) == 0, Silence: time.Second},
		Say: func(string) {},
		Confirm: func(p *recovery.Proposal) bool {
			confirmed := !slices.ContainsFunc(p.GivenUp, isAway)
			gaveUp = gaveUp || confirmed && p.Plan != nil
			if confirmed && p.AdmitsLoss() {
				s.noteLossyRecovery()
			}
			return confirmed
		},
	}
	if insist(ctx, run.Recover) == nil { // what is left undone, the round's judges will find
		s.noteRecovered()
	}
	return gaveUp
}
