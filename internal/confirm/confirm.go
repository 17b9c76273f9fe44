// Package confirm makes reads linearizable without trusting any clock.
//
// A leader reads its applied state first, and then asks its range's voters
// whether they have moved to a later term. If enough say no, nobody else had
// been elected when the read was made, so it was current. The questions of a
// whole batch of reads, whatever their ranges, travel in one message to each
// node, and are answered there by the network reader: no replica is stepped.
package confirm

import (
	"sync"
	"time"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/peer"
	"github.com/larchkv/larch/internal/replica"
	"github.com/larchkv/larch/internal/sched"
	"github.com/larchkv/larch/internal/wire"
)

const (
	timeout = 750 * time.Millisecond
	// maxWaiting bounds the reads that wait for answers. More are refused as Overloaded.
	maxWaiting = 1 << 17

	question, answer = 1, 2
)

// Read is a call that has its results, taken during a reign.
type Read struct {
	Call  *command.Call
	Reign *replica.Reign
}

// Claim is a leader's question to one voter.
type Claim struct {
	Range   keyspace.RangeID
	Replica keyspace.ReplicaID
	Term    uint64
}

// Verdict is a voter's answer to a Claim. The numbers are part of the wire format.
type Verdict byte

const (
	// CannotSay is the answer of a replica that is missing, or does not trust its disk.
	CannotSay Verdict = iota
	// Stands means that the voter is in no later term.
	Stands
	// Overtaken means that it is. The leader's time is up, so its read need not wait for the others.
	Overtaken
)

// Judge returns the verdict of a replica in a term, or of none if that is zero.
func (c Claim) Judge(term uint64) Verdict {
	switch {
	case term == 0:
		return CannotSay
	case term <= c.Term:
		return Stands
	}
	return Overtaken
}

// Config is what a Service needs.
type Config struct {
	Runtime  sched.Runtime
	Network  peer.Network
	Mux      *peer.Mux
	Observer observe.Observer
	// Check appends to b, the local replica's Verdict on each claim.
	Check func(b []byte, claims []Claim) []byte
	// Denied is told of a range that may have another leader.
	Denied func(keyspace.RangeID)
}

// Service asks and answers the questions.
type Service struct {
	cfg Config

	mu           sync.Mutex
	rounds       map[uint64]*round
	oldest, next uint64 // round numbers
	waiting      int
}

// round is one batch of reads. Only Service.mu guards it.
type round struct {
	started time.Duration
	reads   []pending
	asked   []asking
	open    int // reads not yet finished
}

type pending struct {
	Read
	need, unheard int32
}

type asking struct {
	node    keyspace.NodeID
	reads   []int32 // in the order of the claims; nil once answered
	message []byte
}

// New starts a Service.
func New(cfg Config) *Service {
	// Starting at random keeps an answer meant for an earlier process from matching a round of ours.
	first := cfg.Runtime.Random() >> 1
	s := &Service{cfg: cfg, rounds: map[uint64]*round{}, oldest: first, next: first}
	cfg.Mux.Handle(peer.Confirm, s.receive)
	sched.Every(cfg.Runtime, timeout/3, s.expire)
	return s
}

// Confirm finishes each read: Done if its reign still stood, and with a refusal otherwise.
func (s *Service) Confirm(reads []Read) {
	if len(reads) == 0 {
		return
	}
	r := &round{started: s.cfg.Runtime.Now(), reads: make([]pending, 0, len(reads))}
	for _, read := range reads {
		if read.Reign.Need == 0 {
			read.Call.Finish(command.Done)
		} else {
			r.add(read, len(reads))
		}
	}
	if r.open = len(r.reads); r.open == 0 {
		return
	}
	s.mu.Lock()
	number, admitted := s.next, s.waiting < maxWaiting
	if admitted {
		s.rounds[number] = r
		s.next++
		s.waiting += r.open
	}
	s.mu.Unlock()
	if !admitted {
		r.refuse(command.Overloaded)
		return
	}
	for i := range r.asked {
		a := &r.asked[i]
		wire.Fixed(append(a.message[:0], question), number)
		s.cfg.Network.Send(a.node, peer.Confirm, a.message)
	}
}

func (r *round) add(read Read, batch int) {
	const headerBytes, claimBytes = 9, 6
	reign := read.Reign
	for i := range reign.Voters {
		voter := &reign.Voters[i]
		a := r.asking(voter.Node)
		if a == nil {
			r.asked = append(r.asked, asking{voter.Node, make([]int32, 0, batch), make([]byte, headerBytes, headerBytes+claimBytes*batch)})
			a = &r.asked[len(r.asked)-1]
		}
		a.reads = append(a.reads, int32(len(r.reads)))
		a.message = wire.Uint(wire.Uint(wire.Uint(a.message, reign.Range.ID), voter.Replica), reign.Term)
	}
	r.reads = append(r.reads, pending{Read: read, need: int32(reign.Need), unheard: int32(len(reign.Voters))})
}

func (r *round) asking(node keyspace.NodeID) *asking {
	for i := range r.asked {
		if r.asked[i].node == node {
			return &r.asked[i]
		}
	}
	return nil
}

// refuse finishes the open reads of a round that nobody else can reach any more.
func (r *round) refuse(why command.Status) {
	for _, p := range r.reads {
		if p.Call != nil {
			p.Call.Finish(why)
		}
	}
}

func (s *Service) receive(from keyspace.NodeID, message []byte) error {
	in := wire.Read(message)
	kind, number := in.Byte(), in.Fixed()
	if kind == answer {
		s.hear(from, number, in.Rest())
		return in.Err()
	}
	claims := make([]Claim, 0, len(in.Rest())/3)
	for in.More() {
		claims = append(claims, Claim{keyspace.RangeID(in.Uint()), keyspace.ReplicaID(in.Uint()), in.Uint()})
	}
	if in.Err() == nil {
		reply := wire.Fixed(append(make([]byte, 0, 9+len(claims)), answer), number)
		s.cfg.Network.Send(from, peer.Confirm, s.cfg.Check(reply, claims))
	}
	return in.Err()
}

func (s *Service) hear(from keyspace.NodeID, number uint64, verdicts []byte) {
	confirmed, denied, took := s.count(from, number, verdicts)
	for _, call := range confirmed {
		call.Finish(command.Done)
	}
	for _, read := range denied {
		s.cfg.Denied(read.Reign.Range.ID)
		read.Call.Finish(command.Unavailable)
	}
	if number%16 == 0 && took > 0 {
		s.cfg.Observer.Took(observe.Confirm, took)
	}
}

// count takes one node's answers, and returns the reads that they decide.
func (s *Service) count(from keyspace.NodeID, number uint64, verdicts []byte) (confirmed []*command.Call, denied []Read, took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.rounds[number]
	if r == nil {
		return nil, nil, 0
	}
	a := r.asking(from)
	if a == nil || len(a.reads) != len(verdicts) {
		return nil, nil, 0 // a repeat must not count twice
	}
	confirmed = make([]*command.Call, 0, min(r.open, len(verdicts)))
	for i, read := range a.reads {
		p := &r.reads[read]
		verdict := Verdict(verdicts[i])
		if p.unheard--; verdict == Stands {
			p.need--
		}
		if p.Call != nil && p.need == 0 {
			confirmed, p.Call = append(confirmed, p.Call), nil
		} else if p.Call != nil && (p.need > p.unheard || verdict == Overtaken) {
			denied, p.Call = append(denied, p.Read), nil
		}
	}
	a.reads = nil
	s.waiting -= len(confirmed) + len(denied)
	if r.open -= len(confirmed) + len(denied); r.open == 0 {
		delete(s.rounds, number)
		took = s.cfg.Runtime.Now() - r.started
	}
	return confirmed, denied, took
}

func (s *Service) expire() {
	var expired []*round
	s.mu.Lock()
	for now := s.cfg.Runtime.Now(); s.oldest < s.next; s.oldest++ {
		if r := s.rounds[s.oldest]; r != nil {
			if now < r.started+timeout {
				break
			}
			delete(s.rounds, s.oldest)
			s.waiting -= r.open
			expired = append(expired, r)
		}
	}
	s.mu.Unlock()
	for _, r := range expired {
		r.refuse(command.Unavailable)
	}
}
