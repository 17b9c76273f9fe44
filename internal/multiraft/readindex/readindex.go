// Package readindex is a batched form of Raft's ReadIndex. It makes reads linearizable without trusting any clock.
//
// A leader reads its applied state first, and then sends its range's voters a term check, which asks
// whether they have moved to a later term. If enough say no to make a majority with the leader, nobody
// else had been elected when the read was made, so it was current. Raft's own ReadIndex asks first and
// reads afterwards. This order is as safe, because a write is answered only once the leader has applied it,
// and a new leader serves no read until it has applied all that earlier leaders committed.
//
// An answer proves this only if the voter gave it after the read was made. So a read never joins a round
// that has been sent, no round's number is used twice, and a node's answer to a round counts once.
// (A row that must come from the disk is read while its check is out. Package host's coldRead says why that is safe.)
//
// A round has one term check for each range and voter, however many reads that range has. They travel in one message
// to each node, and are answered there by the network reader: no replica is stepped.
//
// A check also names its call's command.Credential, so a voter that confirms it has vouched for that too.
package readindex

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
)

const (
	// timeout is for a question that was lost. It allows for the longest round trip to a node that still counts as live.
	timeout      = 1300 * time.Millisecond
	expiryPeriod = 100 * time.Millisecond
	// maxWaiting bounds the reads that wait for answers. More are refused as Overloaded.
	maxWaiting = 1 << 17

	question, answer = 1, 2
)

// Read is a call that has its results, and the state of the leader that read them.
type Read struct {
	Call  *command.Call
	State *replica.ReadState
}

// TermCheck is a leader's question to one voter. One without a Replica asks any node, and only about the Credential.
type TermCheck struct {
	Range      keyspace.RangeID
	Replica    keyspace.ReplicaID
	Term       uint64
	Credential command.Credential
}

// Result is a voter's answer to a TermCheck. The numbers are part of the wire format.
type Result byte

const (
	// Abstained is the answer of a replica that is missing, does not trust its disk, or cannot vouch for the Credential.
	Abstained Result = iota
	// Confirmed means that the voter is in no later term.
	Confirmed
	// Superseded means that the voter is in a later term. The read is then refused, without waiting for the others.
	Superseded
	// Revoked means that the voter knows the Credential to be so. That too refuses the call at once.
	Revoked
)

// Judge returns the answer of a replica that is in a term. Zero stands for a replica that cannot answer.
func (c TermCheck) Judge(term uint64) Result {
	switch {
	case term == 0:
		return Abstained
	case term <= c.Term:
		return Confirmed
	}
	return Superseded
}

// Config is what a Service needs.
type Config struct {
	Runtime  sched.Runtime
	Network  peer.Network
	Mux      *peer.Mux
	Fence    *fence.Fence
	Observer observe.Observer
	// Check appends to b the local replica's Result for each of a node's checks.
	Check func(b []byte, from keyspace.NodeID, checks []TermCheck) []byte
	// Denied is told of a range that may have another leader.
	Denied func(keyspace.RangeID)
	// Live reports whether a node can be expected to answer.
	Live func(keyspace.NodeID) bool
	// Vouchers stands in for the State of a call that has a Credential, and no other voter to vouch for it.
	Vouchers func() *replica.ReadState
}

// Service asks and answers the questions.
type Service struct {
	cfg Config

	mu           sync.Mutex
	rounds       map[uint64]*round
	oldest, next uint64       // round numbers
	waiting      atomic.Int64 // reads; changed under the lock
}

// New starts a Service.
func New(cfg Config) *Service {
	// Starting at random keeps an answer meant for an earlier process from matching a round of ours.
	first := cfg.Runtime.Random() >> 1
	s := &Service{cfg: cfg, rounds: map[uint64]*round{}, oldest: first, next: first}
	cfg.Mux.Handle(peer.ReadIndex, s.receive)
	sched.Every(cfg.Runtime, expiryPeriod, s.expire)
	return s
}

// Waiting counts the reads that wait for answers.
func (s *Service) Waiting() int64 { return s.waiting.Load() }

// Confirm finishes each read: Done if its leader still led, and with a refusal otherwise.
func (s *Service) Confirm(reads []Read) {
	if len(reads) == 0 {
		return
	}
	r := newRound(s.cfg.Runtime.Now())
	defer r.release()
	var vouchers *replica.ReadState
	for _, read := range reads {
		if len(read.State.Voters) == 0 && read.Call.Credential.Given() {
			if vouchers == nil {
				vouchers = s.cfg.Vouchers()
			}
			read.State = vouchers
		}
		if read.State.Need.Reached() {
			read.Call.Finish(command.Done)
		} else {
			r.add(read)
		}
	}
	r.open = len(r.reads)
	if r.open == 0 {
		return
	}
	s.mu.Lock()
	number, admitted := s.next, s.waiting.Load() < maxWaiting
	if admitted {
		s.rounds[number] = r.hold()
		s.next++
		s.waiting.Add(int64(r.open))
	}
	s.mu.Unlock()
	if !admitted {
		r.refuse(command.Overloaded)
		return
	}
	for i := range r.asked {
		a := &r.asked[i]
		s.header(a.message[:0], question, number)
		s.cfg.Network.Send(a.node, peer.ReadIndex, a.message)
	}
}

// headerBytes is the size of what header appends.
const headerBytes = 17

func (s *Service) header(b []byte, kind byte, number uint64) []byte {
	return wire.Fixed(wire.Fixed(append(b, kind), number), uint64(s.cfg.Fence.Incarnation()))
}

func (s *Service) receive(from keyspace.NodeID, message []byte) error {
	in := wire.Read(message)
	kind, number, incarnation := in.Byte(), in.Fixed(), keyspace.Incarnation(in.Fixed())
	if in.Err() != nil || !s.cfg.Fence.Admit(from, fence.Stamp{From: incarnation}) {
		return in.Err() // an old copy of a node knows nothing of the elections that a later one took part in
	}
	if kind == answer {
		s.handleAnswer(from, number, in.Rest())
		return in.Err()
	}
	x := spareExchanges.Get().(*exchange)
	defer spareExchanges.Put(x)
	var kept string // a copy of the last credential's record, since the message is borrowed
	for x.checks = x.checks[:0]; in.More(); {
		x.checks = append(x.checks, TermCheck{keyspace.RangeID(in.Uint()), keyspace.ReplicaID(in.Uint()), in.Uint(), command.ReadCredential(&in)})
		record := &x.checks[len(x.checks)-1].Credential.Record
		if *record != kept {
			kept = strings.Clone(*record)
		}
		*record = kept
	}
	if in.Err() == nil {
		x.reply = s.cfg.Check(s.header(x.reply[:0], answer, number), from, x.checks)
		s.cfg.Network.Send(from, peer.ReadIndex, x.reply)
	}
	return in.Err()
}

// exchange is scratch memory for a voter to read questions and write answers.
type exchange struct {
	checks []TermCheck
	reply  []byte
}

var spareExchanges = sync.Pool{New: func() any { return new(exchange) }}

func (s *Service) handleAnswer(from keyspace.NodeID, number uint64, results []byte) {
	r, a := s.count(from, number, results)
	if r == nil {
		return
	}
	defer r.release()
	for _, id := range a.denied {
		s.cfg.Denied(id)
	}
	command.Prefetch(a.decided)
	command.FinishAll(a.decided)
}

// count takes one node's answers. If they were awaited, it returns their round, held, and what they decide.
func (s *Service) count(from keyspace.NodeID, number uint64, results []byte) (*round, *nodeQuery) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.rounds[number]
	if r == nil {
		return nil, nil
	}
	a := r.queryOf(from)
	if a == nil || a.answered || len(a.polls) != len(results) {
		return nil, nil // a repeat must not count twice
	}
	s.waiting.Add(-int64(r.hold().decide(a, results)))
	if r.open == 0 {
		delete(s.rounds, number)
		r.release()
		if number%16 == 0 {
			s.cfg.Observer.Took(observe.Confirm, s.cfg.Runtime.Now()-r.started)
		}
	}
	return r, a
}

// GiveUpOnSilent stops waiting for the nodes that are not live. It answers Abstained in their place.
func (s *Service) GiveUpOnSilent() {
	type owed struct {
		node   keyspace.NodeID
		number uint64
		checks int
	}
	var all []owed
	s.mu.Lock()
	for number := s.oldest; number < s.next; number++ {
		r := s.rounds[number]
		for i := 0; r != nil && i < len(r.asked); i++ {
			if a := &r.asked[i]; !a.answered && !s.cfg.Live(a.node) {
				all = append(all, owed{a.node, number, len(a.polls)})
			}
		}
	}
	s.mu.Unlock()
	for _, o := range all {
		s.handleAnswer(o.node, o.number, make([]byte, o.checks))
	}
}

func (s *Service) expire() {
	s.GiveUpOnSilent() // they may have been asked after they fell silent
	var expired []*round
	s.mu.Lock()
	for now := s.cfg.Runtime.Now(); s.oldest < s.next; s.oldest++ {
		if r := s.rounds[s.oldest]; r != nil {
			if now < r.started+timeout {
				break
			}
			delete(s.rounds, s.oldest)
			s.waiting.Add(-int64(r.open))
			expired = append(expired, r)
		}
	}
	s.mu.Unlock()
	for _, r := range expired {
		r.refuse(command.Unavailable)
		r.release()
	}
}
