package chaos

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"

	"github.com/larchkv/larch/internal/harness/chaos/links"
	"github.com/larchkv/larch/internal/harness/faults"
)

// This file connects the catalogue of package faults to the lab.

type stage = faults.Stage[*member]

// stage puts a fault on record, and returns its stage. The harm lasts for a few seconds, unless Meanwhile is replaced.
// A fault that starts, stops or pauses its victims must have claimed them.
func (s *injection) stage(victims ...*member) stage {
	s.begin(victims...)
	return s.unrecordedStage(victims...)
}

func (s *injection) unrecordedStage(victims ...*member) stage {
	return stage{
		Lab: controls{s}, Ctx: s.ctx, Random: s.random, Victims: victims, Meanwhile: s.linger, Copy: s.copyOrClone(),
	}
}

func (s *injection) copyOrClone() func(to, from string) error {
	return pick(s.random, faults.CopyFiles, faults.CloneVolume)
}

// controls is the lab, as the catalogue reaches it during one injection.
type controls struct{ s *injection }

// atOnce does something to all the nodes side by side.
func atOnce(members []*member, do func(*member)) {
	var all sync.WaitGroup
	for _, m := range members {
		all.Go(func() { do(m) })
	}
	all.Wait()
}

func (controls) Kill(members ...*member)          { atOnce(members, (*member).Kill) }
func (controls) Stop(members ...*member)          { atOnce(members, (*member).Stop) }
func (controls) StopForReboot(members ...*member) { atOnce(members, (*member).StopForReboot) }
func (controls) Pause(members ...*member)         { atOnce(members, (*member).Pause) }
func (controls) Resume(members ...*member)        { atOnce(members, (*member).Resume) }
func (controls) ResetMachines(members ...*member) { atOnce(members, (*member).CutPower) }
func (c controls) Start(members ...*member)       { atOnce(members, c.s.start) }
func (c controls) AwaitReady(m *member)           { c.s.startAndAwait(m) }

func (controls) Folders(m *member) (data, marks string) { return m.Data, m.Marks() }
func (controls) NoteHarmedDisk(m *member)               { m.harmed.Store(true) }

func (c controls) Abort(err error) { c.s.abort(fmt.Errorf("injecting %s: %w", c.s.name, err)) }

func (c controls) ChangeAddresses(members ...*member) {
	for _, m := range members {
		c.s.cluster.Links().Withdraw(m.Advertise)
		var err error
		if m.Advertise, err = c.s.cluster.Links().Proxy(links.AnyPort, m.Target()); err != nil {
			c.Abort(err)
		}
	}
}

// freeBytesFile tells a node how little free space its disk is to claim.
func freeBytesFile(data string) string { return data + ".free" }

func (c controls) LimitFreeSpace(m *member, bytes int64) (lift func()) {
	if err := os.WriteFile(freeBytesFile(m.Data), strconv.AppendInt(nil, bytes, 10), 0o644); err != nil {
		c.Abort(err)
	}
	return func() {
		if err := os.Remove(freeBytesFile(m.Data)); err != nil && !errors.Is(err, os.ErrNotExist) {
			c.Abort(err)
		}
	}
}

func (c controls) Impair(i faults.Impairment[*member]) (heal func()) {
	return c.s.cluster.Links().Impair(links.Impairment{Affects: i.Affects((*member).ID), Delay: i.Delay})
}
