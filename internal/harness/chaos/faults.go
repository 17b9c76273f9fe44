package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/chaos/links"
	"github.com/larchkv/larch/internal/harness/chaos/traffic"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// fault is a way to harm a cluster. What inject does to nodes and links is undone when it returns.
type fault struct {
	name   string
	inject func(*injection) error
}

// briefFaults may overlap in any way.
var briefFaults = []fault{
	{"kill", func(s *injection) error { return s.onOne(s.shuffled(), kill) }},
	{"kill-leader", func(s *injection) error { return s.onOne(s.aimed(), kill) }},
	{"pause", func(s *injection) error { return s.onOne(s.shuffled(), pause) }},
	{"pause-leader", func(s *injection) error { return s.onOne(s.aimed(), pause) }},
	{"stutter", (*injection).stutter},
	{"restart", (*injection).restart},
	{"kill-all", func(s *injection) error { return s.onAll(s.all(), kill) }},
	{"directory-majority", (*injection).directoryMajority},
	{"isolate-leader", (*injection).isolateLeader},
	{"wake-deposed", (*injection).wakeDeposed},
	{"partition", (*injection).partition},
	{"one-way-partition", (*injection).oneWayPartition},
	{"partial-partition", (*injection).partialPartition},
	{"slow-links", (*injection).slowLinks},
	{"sale", (*injection).sale},
	{"surge", (*injection).surge},
	{"during-split", (*injection).duringSplit},
	{"change-replicas", (*injection).changeReplicas},
	{"during-merge", (*injection).duringMerge},
	{"during-snapshot", (*injection).duringSnapshot},
	{"flood", (*injection).flood},
}

// graveFaults come one to a round: two of them could go beyond what is promised.
var graveFaults = []fault{
	{"wipe-disk", func(s *injection) error { return s.onDisk(wipe) }},
	{"old-disk", (*injection).oldDisk},
	{"move-folder", (*injection).moveFolder},
	{"fall-back", (*injection).fallBack},
	{"staging-copy", (*injection).stagingCopy},
	{"forgotten-mount", (*injection).forgottenMount},
	{"recover", (*injection).recover},
	{"flip-log", func(s *injection) error { return s.onDisk(s.flipIn("log")) }},
	{"flip-state", func(s *injection) error { return s.onDisk(s.flipIn("state")) }},
	{"reboot", func(s *injection) error { return s.onOne(s.aimed(), reboot) }},
	{"reboot-all", func(s *injection) error { return s.onAll(s.all(), reboot) }},
	{"rolling-reboot", (*injection).rollingReboot},
	{"planned-reboots", (*injection).plannedReboots},
	{"new-addresses", (*injection).newAddresses},
	{"full-disk", (*injection).fillDisks},
	{"long-pause", (*injection).longPause},
	{"add-node", (*injection).addNode},
	{"remove-node", (*injection).removeNode},
}

// FaultNames lists the faults that a run can inject.
func FaultNames() (names []string) {
	for _, f := range slices.Concat(briefFaults, graveFaults) {
		names = append(names, f.name)
	}
	return names
}

func chooseFaults(names []string) (brief, grave deck, err error) {
	for _, name := range names {
		if !slices.Contains(FaultNames(), name) {
			return brief, grave, fmt.Errorf("there is no fault %q: choose from %s", name, strings.Join(FaultNames(), ", "))
		}
	}
	unwanted := func(f fault) bool { return len(names) > 0 && !slices.Contains(names, f.name) }
	brief.faults = slices.DeleteFunc(slices.Clone(briefFaults), unwanted)
	grave.faults = slices.DeleteFunc(slices.Clone(graveFaults), unwanted)
	return brief, grave, nil
}

// action is done to a claimed node.
type action func(*member) error

func kill(m *member) error  { m.Kill(); return nil }
func pause(m *member) error { m.Pause(); return nil }

func (s *injection) killOrPause() action { return []action{kill, pause}[s.random.IntN(2)] }

func (s *injection) onOne(candidates []*member, b action) error {
	if m := s.claimOne(candidates); m != nil {
		return s.deal(b, m)
	}
	return nil
}

func (s *injection) onAll(victims []*member, b action) error {
	if s.claim(victims...) {
		return s.deal(b, victims...)
	}
	return nil
}

// deal strikes claimed nodes, all at once.
func (s *injection) deal(b action, victims ...*member) error {
	s.begin(victims...)
	var actions errgroup.Group
	for _, m := range victims {
		actions.Go(func() error { return b(m) })
	}
	defer s.linger()
	return actions.Wait()
}

// stutter stops a leader for half of the time, in spells too short for it to be taken
// for dead, and for long enough to be found slow and transfer its leaderships.
func (s *injection) stutter() error {
	m := s.claimOne(s.aimed())
	if m == nil {
		return nil
	}
	s.begin(m)
	spell := between(s.random, 20*time.Millisecond, 400*time.Millisecond)
	ctx, cancel := context.WithTimeout(s.ctx, maxLength)
	defer cancel()
	for m.Pause(); sleep(ctx, spell); m.Pause() {
		m.Resume()
		sleep(ctx, spell)
	}
	return nil
}

// restart brings a node back at once, while its peers may not have noticed that it went.
func (s *injection) restart() error {
	if m := s.claimOne(s.aimed()); m != nil {
		s.begin(m)
		[]func(){m.Kill, m.Stop}[s.random.IntN(2)]()
	}
	return nil
}

func (s *injection) directoryMajority() error {
	holders := s.watcher.directoryHolders()
	members := s.putFirst(holders)
	return s.onAll(members[:min(len(holders)/2+1, len(members))], s.killOrPause())
}

// longPause outlasts the id window far enough for ids to have been forgotten.
// Commands wait in the node's sockets meanwhile, and their callers retry elsewhere.
func (s *injection) longPause() error {
	if m := s.claimOne(s.aimed()); m != nil {
		s.begin(m)
		m.Pause()
		sleep(s.ctx, ticks.Founding(s.IDWindow).Retention()+s.IDWindow/4)
	}
	return nil
}

func has(members []*member, id keyspace.NodeID) bool {
	return slices.ContainsFunc(members, func(m *member) bool { return m.ID() == id })
}

// across affects the links between some nodes and the rest, both ways.
func across(side ...*member) func(from, to keyspace.NodeID) bool {
	return func(from, to keyspace.NodeID) bool { return has(side, from) != has(side, to) }
}

func (s *injection) impair(i links.Impairment, victims ...*member) error {
	s.begin(victims...)
	defer s.network.Impair(i)()
	s.linger()
	return nil
}

func (s *injection) isolateLeader() error {
	leader := s.aimed()[0]
	return s.impair(links.Impairment{Affects: across(leader)}, leader)
}

// wakeDeposed freezes a leader until others have taken over, and wakes it where
// only clients can reach it. For a moment it has every reason to think that it leads.
func (s *injection) wakeDeposed() error {
	const takeover, staleFor = 2500 * time.Millisecond, 1500 * time.Millisecond
	m := s.claimOne(s.aimed())
	if m == nil {
		return nil
	}
	s.begin(m)
	m.Pause()
	defer s.network.Impair(links.Impairment{Affects: across(m)})()
	sleep(s.ctx, takeover)
	m.Resume()
	sleep(s.ctx, staleFor)
	return nil
}

func (s *injection) partition() error {
	members := s.shuffled()
	side := members[:len(members)/2]
	return s.impair(links.Impairment{Affects: across(side...)}, side...)
}

// oneWayPartition leaves a leader deaf, or mute.
func (s *injection) oneWayPartition() error {
	leader, deaf := s.aimed()[0], s.random.IntN(2) == 0
	return s.impair(links.Impairment{Affects: func(from, to keyspace.NodeID) bool {
		return deaf && to == leader.ID() || !deaf && from == leader.ID()
	}}, leader)
}

// partialPartition parts a leader from one follower. The other still reaches both.
func (s *injection) partialPartition() error {
	pair := s.aimed()[:2]
	return s.impair(links.Impairment{Affects: func(from, to keyspace.NodeID) bool {
		return has(pair, from) && has(pair, to)
	}}, pair...)
}

func (s *injection) slowLinks() error {
	m := s.aimed()[s.random.IntN(2)]
	return s.impair(links.Impairment{Affects: across(m), Delay: between(s.random, 10*time.Millisecond, 600*time.Millisecond)}, m)
}

// sale floods a narrow span with reads of absent keys, until its range has been cut up and spread over the nodes under the other traffic.
func (s *injection) sale() error {
	const shoppers, width = 16, traffic.Slots / 100
	first := s.random.IntN(traffic.Slots - width)
	s.begin()
	ctx, cancel := context.WithTimeout(s.ctx, maxLength)
	defer cancel()
	var reading sync.WaitGroup
	for i := range shoppers {
		reading.Go(func() {
			for sleep(ctx, 2*time.Millisecond) {
				traffic.Once(ctx, s.clients[i%len(s.clients)], s.load.SplitKey(first+rand.IntN(width)), command.Command{Op: command.Exists})
			}
		})
	}
	reading.Wait()
	return nil
}

// surge offers far more than the cluster can do, beside the traffic that is judged.
func (s *injection) surge() error {
	s.begin()
	ctx, cancel := context.WithTimeout(s.ctx, between(s.random, minLength, maxLength))
	defer cancel()
	s.load.Flood(ctx)
	return nil
}

// duringSplit asks for several splits of one range, and strikes one of its replicas as the first is acknowledged.
func (s *injection) duringSplit() error {
	const burst = 4
	slot := s.random.IntN(traffic.Slots - burst*100)
	m := s.claimOne(s.around(s.load.SplitKey(slot))[s.random.IntN(2):])
	if m == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, 2*maxLength)
	var splits sync.WaitGroup
	s.undo = append(s.undo, cancel, splits.Wait)
	ended := make(chan struct{}, burst)
	for i := range burst {
		splits.Go(func() {
			s.splitAt(ctx, s.load.SplitKey(slot+i*100))
			ended <- struct{}{}
		})
	}
	<-ended
	return s.deal(s.killOrPause(), m)
}

// duringSnapshot cuts a node off until logs are trimmed past it, and lets it
// back over slow links. When its first snapshot is in, others are on their way:
// it then strikes the node, or a leader that may be sending them.
func (s *injection) duringSnapshot() error {
	const absence, slowness, snapshotTimeout = 4 * time.Second, 15 * time.Millisecond, 3 * time.Second
	members := s.aimed()
	receiver, victim := members[1], members[s.random.IntN(2)]
	s.begin(receiver, victim)
	defer s.network.Impair(links.Impairment{Affects: across(receiver), Delay: slowness})()
	heal := s.network.Impair(links.Impairment{Affects: across(receiver)})
	sleep(s.ctx, absence)
	before := s.watcher.scrape(s.ctx, receiver.HTTP)[observe.SnapshotInstalled]
	heal()

	ctx, cancel := context.WithTimeout(s.ctx, snapshotTimeout)
	defer cancel()
	for s.watcher.scrape(ctx, receiver.HTTP)[observe.SnapshotInstalled] <= before {
		if !sleep(ctx, slowness) {
			return nil
		}
	}
	if !victim.tryClaim() {
		return nil
	}
	s.claimed = append(s.claimed, victim)
	s.ledger.count(func(c *Counts) { c.SnapshotsStruck++ })
	defer s.linger()
	return s.killOrPause()(victim)
}

// addNode and removeNode each do the other's work rather than let the cluster stray far from its size.
func (s *injection) addNode() error {
	if len(s.all()) > s.Nodes {
		return s.removeNode()
	}
	s.name = "add-node"
	s.begin()
	s.resizes.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, rebuildTimeout)
		defer cancel()
		n, err := s.cluster.Add(ctx)
		if s.ledger.judge(Rebuilt, err) {
			s.addMember(n).release()
		}
	})
	return nil
}

func (s *injection) removeNode() error {
	if len(s.all()) < max(s.Nodes, 4, s.mostReplicas()+1) {
		return s.addNode()
	}
	m := s.aimed()[0]
	s.name = "remove-node"
	s.begin(m)
	m.leaving.Store(true)
	s.resizes.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, rebuildTimeout)
		defer cancel()
		err := insist(ctx, func() error { return s.admin.Drain(ctx, m.ID(), func(adminclient.DrainProgress) {}) })
		if err == nil {
			err = insist(ctx, func() error { return s.admin.Remove(ctx, m.ID()) })
		}
		if s.ledger.judge(Rebuilt, err) {
			s.retire(m)
		}
	})
	return nil
}
