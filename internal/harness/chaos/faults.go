package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/chaos/traffic"
	"github.com/larchkv/larch/internal/harness/faults"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// fault is a way to harm a cluster: one from the catalogue, with a choice of victims, or one that is made of this
// runner's own traffic and commands. The nodes that inject has claimed are resumed and started when it returns.
type fault struct {
	name   string
	inject func(*injection)
}

// briefFaults may overlap in any way.
var briefFaults = []fault{
	{"kill", func(s *injection) { s.onOne(s.shuffled(), stage.Kill) }},
	{"kill-leader", onLeader(stage.Kill)},
	{"pause", func(s *injection) { s.onOne(s.shuffled(), stage.Pause) }},
	{"pause-leader", onLeader(stage.Pause)},
	{"stutter", onLeader(lasting(maxLength, stage.Stutter))}, // long enough to be found slow
	{"starve", onLeader(lasting(maxLength, stage.Starve))},
	{"flicker", onLeader(lasting(maxLength, stage.Flicker))},
	{"restart", func(s *injection) { s.onOne(s.aimed(), lasting(0, pick(s.random, stage.Kill, stage.Stop))) }},
	{"false-starts", onLeader(stage.FalseStarts)},
	{"kill-all", func(s *injection) { s.onAll(s.all(), stage.Kill) }},
	{"directory-majority", (*injection).directoryMajority},
	{"isolate-leader", func(s *injection) { s.stage(s.aimed()[0]).Partition() }},
	{"wake-deposed", onLeader(lasting(1500*time.Millisecond, stage.WakeDeposed))},
	{"partition", (*injection).partition},
	{"one-way-partition", func(s *injection) { pick(s.random, stage.Deafen, stage.Mute)(s.stage(s.aimed()[0])) }},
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
	{"wipe-disk", onLeader(stage.EmptyDisk)},
	{"old-disk", func(s *injection) { s.onOne(s.aimed(), pick(s.random, stage.OldDisk, stage.OlderDisk)) }},
	{"move-folder", (*injection).moveFolder},
	{"fall-back", (*injection).fallBack},
	{"staging-copy", (*injection).stagingCopy},
	{"forgotten-mount", (*injection).forgottenMount},
	{"recover", (*injection).recover},
	{"flip-log", func(s *injection) { s.flipBits("log") }},
	{"flip-state", func(s *injection) { s.flipBits("state") }},
	{"reboot", onLeader(stage.Reboot)},
	{"reboot-all", func(s *injection) { s.onAll(s.all(), stage.Reboot) }},
	{"rolling-reboot", func(s *injection) { s.roll(controls{s}.Kill, s.fewestReplicas() == 5) }},
	{"planned-reboots", func(s *injection) { s.roll(controls{s}.StopForReboot, s.random.IntN(2) == 0) }},
	{"new-addresses", (*injection).newAddresses},
	{"full-disk", (*injection).fillDisks},
	{"long-pause", (*injection).longPause},
	{"add-node", (*injection).addNode},
	{"remove-node", (*injection).removeNode},
}

// FaultNames lists the faults that a run can inject.
func FaultNames() (names []string) {
	for _, f := range slices.Concat(briefFaults, graveFaults, regionFaults) {
		names = append(names, f.name)
	}
	return names
}

func chooseFaults(names []string, hasRegions bool) (brief, grave deck, err error) {
	for _, name := range names {
		if !slices.Contains(FaultNames(), name) {
			return brief, grave, fmt.Errorf("there is no fault %q: choose from %s", name, strings.Join(FaultNames(), ", "))
		}
		if !hasRegions && slices.ContainsFunc(regionFaults, func(f fault) bool { return f.name == name }) {
			return brief, grave, fmt.Errorf("the fault %s needs --regions", name)
		}
	}
	unwanted := func(f fault) bool { return len(names) > 0 && !slices.Contains(names, f.name) }
	brief.faults = slices.Clone(briefFaults)
	if hasRegions {
		brief.faults = append(brief.faults, regionFaults...)
	}
	brief.faults = slices.DeleteFunc(brief.faults, unwanted)
	grave.faults = slices.DeleteFunc(slices.Clone(graveFaults), unwanted)
	return brief, grave, nil
}

// onLeader aims a fault at the leader of a busy range, or at another node if some fault is holding that one.
func onLeader(inject func(stage)) func(*injection) {
	return func(s *injection) { s.onOne(s.aimed(), inject) }
}

// lasting gives a fault a fixed length.
func lasting(length time.Duration, inject func(stage)) func(stage) {
	return func(g stage) {
		g.Meanwhile = func() { sleep(g.Ctx, length) }
		inject(g)
	}
}

func (s *injection) killOrPause() func(stage) { return pick(s.random, stage.Kill, stage.Pause) }

func (s *injection) onOne(candidates []*member, inject func(stage)) {
	if m := s.claimOne(candidates); m != nil {
		inject(s.stage(m))
	}
}

func (s *injection) onAll(victims []*member, inject func(stage)) {
	if s.claim(victims...) {
		inject(s.stage(victims...))
	}
}

func (s *injection) directoryMajority() {
	holders := s.watcher.directoryHolders()
	members := s.putFirst(holders)
	s.onAll(members[:min(len(holders)/2+1, len(members))], s.killOrPause())
}

// longPause outlasts the id window far enough for ids to have been forgotten.
// Commands wait in the node's sockets meanwhile, and their callers retry elsewhere.
func (s *injection) longPause() {
	s.onOne(s.aimed(), lasting(ticks.Founding(s.IDWindow).Retention()+s.IDWindow/4, stage.Pause))
}

func (s *injection) partition() {
	members := s.shuffled()
	s.stage(members[:len(members)/2]...).Partition()
}

// partialPartition parts a leader from one follower.
func (s *injection) partialPartition() {
	pair := s.aimed()[:2]
	g := s.stage(pair...)
	g.Victims, g.Others = pair[:1], pair[1:]
	g.CutOneLink()
}

func (s *injection) slowLinks() {
	s.stage(s.aimed()[s.random.IntN(2)]).SlowLinks(between(s.random, 10*time.Millisecond, 600*time.Millisecond))
}

// newAddresses moves a majority of the nodes, or all, beginning with those that hold the directory.
func (s *injection) newAddresses() {
	victims := s.putFirst(s.watcher.directoryHolders())
	s.onAll(victims[:pick(s.random, len(victims)/2+1, len(victims))], stage.NewAddresses)
}

// roll reboots every machine in turn. If oneAway, one of the nodes is instead down throughout.
func (s *injection) roll(end func(...*member), oneAway bool) {
	s.onAll(s.shuffled(), func(g stage) {
		if oneAway {
			g.Victims[0].Kill()
			g.Victims = g.Victims[1:]
		}
		g.Meanwhile = nil
		g.RebootInTurn(end)
	})
}

// fillDisks has one disk, or every disk, claim to be down to its reserve or beyond.
func (s *injection) fillDisks() {
	victims := s.aimed()
	g := s.stage(victims[:pick(s.random, 1, len(victims))]...)
	g.Meanwhile = func() { s.linger(); s.linger() }
	g.FillDisks(8_000_000, 0)
}

func (s *injection) flipBits(part string) {
	s.onOne(s.aimed(), func(g stage) {
		s.flipped.Store(true)
		g.Victims[0].flipped.Store(true)
		g.FlipBits(part)
	})
}

func (s *injection) moveFolder() {
	s.onOne(s.aimed(), func(g stage) {
		g.Copy = faults.CloneVolume
		lasting(between(s.random, time.Second, 6*time.Second), stage.MoveFolder)(g)
	})
}

// fallBack strikes a follower of a busy range.
func (s *injection) fallBack() {
	members := s.aimed()
	s.onAll(members[1:2], func(g stage) {
		g.Others, g.Copy = []*member{members[0], members[2%len(members)]}, faults.CloneVolume
		g.FallBack()
	})
}

// forgottenMount harms no disk, so no node is excused anything afterwards.
func (s *injection) forgottenMount() {
	length := maxLength + between(s.random, minLength, maxLength)
	s.onAll(s.shuffled()[s.fewestReplicas()/2:], lasting(length, stage.ForgottenMount))
}

// sale floods a narrow span with reads of absent keys, until its range has been cut up and spread over the nodes under the other traffic.
func (s *injection) sale() {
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
}

// surge offers far more than the cluster can do, beside the traffic that is judged.
func (s *injection) surge() {
	s.begin()
	ctx, cancel := context.WithTimeout(s.ctx, between(s.random, minLength, maxLength))
	defer cancel()
	s.load.Flood(ctx)
}

// duringSplit asks for several splits of one range, and strikes one of its replicas as the first is acknowledged.
func (s *injection) duringSplit() {
	const burst = 4
	slot := s.random.IntN(traffic.Slots - burst*100)
	m := s.claimOne(s.around(s.load.SplitKey(slot))[s.random.IntN(2):])
	if m == nil {
		return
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
	s.killOrPause()(s.stage(m))
}

// duringSnapshot cuts a node off until logs are trimmed past it, and lets it
// back over slow links. When its first snapshot is in, others are on their way:
// it then strikes the node, or a leader that may be sending them.
func (s *injection) duringSnapshot() {
	const absence, slowness, snapshotTimeout = 4 * time.Second, 15 * time.Millisecond, 3 * time.Second
	members := s.aimed()
	receiver, victim := members[1], members[s.random.IntN(2)]
	s.begin(receiver, victim)
	defer s.slowDown(receiver, slowness)()
	heal := controls{s}.Impair(faults.Impairment[*member]{From: []*member{receiver}, BothWays: true})
	sleep(s.ctx, absence)
	before := s.watcher.scrape(s.ctx, receiver.HTTP)[observe.SnapshotInstalled]
	heal()

	ctx, cancel := context.WithTimeout(s.ctx, snapshotTimeout)
	defer cancel()
	for s.watcher.scrape(ctx, receiver.HTTP)[observe.SnapshotInstalled] <= before {
		if !sleep(ctx, slowness) {
			return
		}
	}
	if !victim.tryClaim() {
		return
	}
	s.claimed = append(s.claimed, victim)
	s.ledger.count(func(c *Counts) { c.SnapshotsStruck++ })
	s.killOrPause()(s.unrecordedStage(victim))
}

// slowDown delays a node's links, so that a step lasts long enough to be struck.
func (s *injection) slowDown(m *member, delay time.Duration) (heal func()) {
	return controls{s}.Impair(faults.Impairment[*member]{From: []*member{m}, BothWays: true, Delay: delay})
}

// addNode and removeNode each do the other's work rather than let the cluster stray far from its size.
func (s *injection) addNode() {
	if len(s.all()) > s.Nodes {
		s.removeNode()
		return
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
}

func (s *injection) removeNode() {
	if len(s.all()) < max(s.Nodes, 4, s.mostReplicas()+1) {
		s.addNode()
		return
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
}
