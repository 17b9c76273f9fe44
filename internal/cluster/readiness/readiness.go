// Package readiness tells when a node that has just started can stand in for any other.
//
// That is so once each of its replicas may vote, has the log that its leader has, has applied it, and has its files in
// memory as far as that allows. Only a leader knows whether a follower is current, or even that it should exist, so the
// node asks its neighbours. Whoever restarts nodes in turn waits for this.
//
// A node that has heard from none of its neighbours is not ready, so a whole cluster must be started in parallel.
// Otherwise the answer does not wait for ever on other nodes' troubles, and it never turns back to no.
// It is advice to operators, and nothing in the node depends on it.
package readiness

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/liveness"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	askPeriod = 200 * time.Millisecond
	// answerLasts is for how long a neighbour's word on what it leads is believed.
	answerLasts = 2 * time.Second
	// absenceTimeout is how long a range is waited for, if it is stuck for want of a silent node.
	absenceTimeout = 5 * time.Second
	// leaderlessTimeout is how long a range is waited for that lacks a leader though its nodes are there, or that lacks a member.
	leaderlessTimeout = 30 * time.Second
)

var errHeardNobody = errors.New("this node has heard from no other since it started")

// The kinds of message on peer.Readiness. Each begins with its kind and the asker's boot.
const (
	question byte = iota + 1
	answer        // for each range led here that needs the asker: its id, and the asker's standing
)

// Config is what a Probe needs.
type Config struct {
	Node     keyspace.NodeID
	Runtime  sched.Runtime
	Network  peer.Network
	Mux      *peer.Mux
	Liveness *liveness.Tracker
	Replicas func() []host.Status
	Wanted   func() int // the voters that a range should have
	// Warm begins to read a range's files into memory, and reports whether the node could now lead it without waiting
	// for the disk. It must not block.
	Warm func(keyspace.RangeID) bool
}

// Probe follows one node's catching up, and answers its neighbours' questions about theirs.
type Probe struct {
	cfg               Config
	asking, answering *sched.Serial

	mu       sync.Mutex
	obstacle error                      // nil once the node is ready
	askers   map[keyspace.NodeID]uint64 // their boots
	answers  map[keyspace.NodeID]report

	// These belong to the round.
	ranges      map[keyspace.RangeID]*progress
	hasCaughtUp bool
	cold        []keyspace.RangeID // once it has caught up, the ranges in which it votes and that it has yet to warm
}

// A standing is what a range's leader says of the asker. The numbers are part of the wire format.
type standing struct {
	state
	committed uint64 // by the leader
}

type state byte

const (
	behind  state = iota + 1
	current       // it is a voter, and is keeping up
	vacancy       // it is no member, but the range lacks one, and may be about to add it again
)

type report struct {
	at     time.Duration
	ranges map[keyspace.RangeID]standing
}

type progress struct {
	ledAt   time.Duration // when its leader last counted this node in, or it was first seen
	current bool          // it has been; under load, not all ranges are at the same moment
	target  uint64        // what its leader had committed by then
}

// Start registers with Mux, and begins to ask.
func Start(cfg Config) *Probe {
	p := &Probe{
		cfg: cfg, obstacle: errors.New("this node has only just started"),
		askers: map[keyspace.NodeID]uint64{}, answers: map[keyspace.NodeID]report{}, ranges: map[keyspace.RangeID]*progress{},
	}
	pool := cfg.Runtime.Pool("readiness", 1)
	p.asking, p.answering = sched.NewSerial(pool, p.round), sched.NewSerial(pool, p.answer)
	cfg.Mux.Handle(peer.Readiness, p.receive)
	cfg.Runtime.After(askPeriod, p.asking.Wake)
	return p
}

// Obstacle says why the node is not ready, or returns nil.
func (p *Probe) Obstacle() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.obstacle
}

func (p *Probe) round() {
	obstacle := p.catchUp()
	if obstacle == nil {
		obstacle = p.warmUp()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.obstacle = obstacle
	if obstacle == nil {
		p.answers, p.ranges = nil, nil
		return
	}
	p.cfg.Runtime.After(askPeriod, p.asking.Wake)
}

// catchUp says what the node has yet to catch up with.
func (p *Probe) catchUp() error {
	if p.hasCaughtUp {
		return nil
	}
	reported, obstacle := p.poll()
	if obstacle == nil {
		obstacle = p.review(reported)
	}
	if obstacle != nil {
		return obstacle
	}
	p.hasCaughtUp = true
	for _, s := range p.cfg.Replicas() {
		if self, isMember := s.Range.On(p.cfg.Node); isMember && !self.Learner {
			p.cold = append(p.cold, s.Range.ID)
		}
	}
	return nil
}

// warmUp says which files the node has yet to read. The next node to stop may hand it any range in which it votes, and
// waits only seconds. The files are read after the catch-up, which would otherwise replace them, and is more urgent.
func (p *Probe) warmUp() error {
	if p.cold = slices.DeleteFunc(p.cold, p.cfg.Warm); len(p.cold) == 0 {
		return nil
	}
	return fmt.Errorf("this node is still reading the files of %d ranges, such as r%d", len(p.cold), p.cold[0])
}

// poll asks every live neighbour again, and puts together what they last said.
func (p *Probe) poll() (reported map[keyspace.RangeID]standing, unheard error) {
	p.mu.Lock()
	answers := maps.Clone(p.answers)
	p.mu.Unlock()
	reported = map[keyspace.RangeID]standing{}
	neighbours := p.cfg.Liveness.All()
	for _, id := range slices.Sorted(maps.Keys(neighbours)) {
		if !neighbours[id].Live {
			continue
		}
		p.cfg.Network.Send(id, peer.Readiness, wire.Uint([]byte{question}, p.cfg.Liveness.Boot()))
		said, ok := answers[id]
		if !ok || p.cfg.Runtime.Now() > said.at+answerLasts {
			unheard = fmt.Errorf("n%d has yet to say whether this node has caught up", id)
		}
		maps.Copy(reported, said.ranges)
	}
	if len(neighbours) > 0 && len(answers) == 0 {
		unheard = cmp.Or(unheard, errHeardNobody)
	}
	return reported, unheard
}

func (p *Probe) review(reported map[keyspace.RangeID]standing) error {
	var awaited []keyspace.RangeID
	for _, s := range p.cfg.Replicas() {
		said, needed := reported[s.Range.ID]
		delete(reported, s.Range.ID)
		if s.Leading {
			said = standing{current, s.Committed}
		}
		if self, _ := s.Range.On(p.cfg.Node); (needed || !self.Learner) && !p.caughtUp(s, said) {
			awaited = append(awaited, s.Range.ID)
		}
	}
	for id, said := range reported { // these have yet to come, by a split or a snapshot
		if r := p.progress(id, said); p.cfg.Runtime.Now()-r.ledAt < leaderlessTimeout {
			awaited = append(awaited, id)
		}
	}
	if len(awaited) > 0 {
		return fmt.Errorf("this node is still catching up in %d ranges, such as r%d", len(awaited), slices.Min(awaited))
	}
	return nil
}

func (p *Probe) progress(id keyspace.RangeID, said standing) *progress {
	r := p.ranges[id]
	if r == nil {
		r = &progress{ledAt: p.cfg.Runtime.Now()}
		p.ranges[id] = r
	}
	if said.state == behind || said.state == current {
		r.ledAt = p.cfg.Runtime.Now()
	}
	return r
}

// caughtUp reports whether there is no more to wait for in one range.
func (p *Probe) caughtUp(s host.Status, said standing) bool {
	now, r := p.cfg.Runtime.Now(), p.progress(s.Range.ID, said)
	if said.state == current && !s.Recovering && !r.current {
		r.current, r.target = true, said.committed
	}
	switch {
	case r.current && s.Applied >= r.target:
		return true
	case slices.ContainsFunc(s.Waiting, p.absent):
		return true
	case slices.ContainsFunc(s.Range.Members, func(m keyspace.Member) bool { return p.absent(m.Node) }):
		return now-r.ledAt > absenceTimeout/2 // an election takes less
	}
	return now-r.ledAt > leaderlessTimeout
}

func (p *Probe) absent(id keyspace.NodeID) bool {
	n, watched := p.cfg.Liveness.All()[id]
	return watched && !n.Live && p.cfg.Runtime.Now()-n.Since > absenceTimeout
}

func (p *Probe) receive(from keyspace.NodeID, message []byte) error {
	r := wire.Read(message)
	kind, boot := r.Byte(), r.Uint()
	said := report{at: p.cfg.Runtime.Now(), ranges: map[keyspace.RangeID]standing{}}
	if kind == answer {
		for n := r.Len(); n > 0 && r.Err() == nil; n-- {
			id := keyspace.RangeID(r.Uint())
			said.ranges[id] = standing{state(r.Byte()), r.Uint()}
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case r.Err() != nil:
	case kind == question:
		p.askers[from] = boot
		p.answering.Wake()
	case kind == answer && boot == p.cfg.Liveness.Boot() && p.obstacle != nil:
		p.answers[from] = said
	}
	return r.Err()
}

// answer serves all who have asked with one look at the replicas.
func (p *Probe) answer() {
	p.mu.Lock()
	askers := p.askers
	p.askers = map[keyspace.NodeID]uint64{}
	p.mu.Unlock()
	replicas, wanted := p.cfg.Replicas(), p.cfg.Wanted()
	for _, asker := range slices.Sorted(maps.Keys(askers)) {
		var list []byte
		count := 0
		for i := range replicas {
			s := &replicas[i]
			if state := stateOf(asker, s, wanted); state != 0 {
				list, count = wire.Uint(append(wire.Uint(list, s.Range.ID), byte(state)), s.Committed), count+1
			}
		}
		head := wire.Len(wire.Uint([]byte{answer}, askers[asker]), count)
		p.cfg.Network.Send(asker, peer.Readiness, append(head, list...))
	}
}

// stateOf returns zero unless the replica leads a range that needs the node.
func stateOf(node keyspace.NodeID, s *host.Status, wanted int) state {
	m, member := s.Range.On(node)
	switch {
	case !s.Leading:
		return 0
	case !member && len(s.Range.Members) < wanted:
		return vacancy
	case !member || m.Learner && s.Range.Voters() >= wanted:
		return 0
	case !m.Learner && slices.ContainsFunc(s.Followers, func(f replica.Follower) bool { return f.Node == node && f.Current }):
		return current
	}
	return behind
}
