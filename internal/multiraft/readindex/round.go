package readindex

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// round is one batch of reads. Once the Service lists it, only Service.mu guards it.
type round struct {
	started time.Duration
	reads   []pending
	polls   []poll
	asked   []nodeQuery
	open    int // reads not yet decided

	// latestPoll is the position in polls of the last one for a range, by the low bits of the range's id.
	// It is only a hint, and is never cleared.
	latestPoll [1024]int32

	// A round's memory is used again when nobody holds it. The list is one holder,
	// and so is whoever is sending its questions or finishing its reads.
	holders atomic.Int32
}

// pending is a read, and the position of the poll that decides it. Its call is nil once that has happened.
type pending struct {
	call *command.Call
	poll int32
}

// poll is one term check to each of a range's other voters. The reads of a round that have the same leader's state
// and the same credential share it, since all of them were made before it was sent.
type poll struct {
	state      *replica.ReadState
	credential command.Credential
	need       keyspace.Quorum // beyond the voters that have confirmed
	needAtBest keyspace.Quorum // if all that have yet to answer confirm too
	decided    bool
	verdict    command.Status
}

// ballot is the position of a poll, and what one node's answer counts for in it.
type ballot struct {
	poll int32
	vote keyspace.Vote
}

// nodeQuery is a round's term checks for one node, and what its answer decided.
type nodeQuery struct {
	node    keyspace.NodeID
	polls   []ballot // in the order of the checks
	message []byte

	// These are set once, by the node's answer.
	answered bool
	decided  []*command.Call // with their Status set
	denied   []keyspace.RangeID
}

var spareRounds = sync.Pool{New: func() any { return new(round) }}

// newRound returns an empty round, held.
func newRound(now time.Duration) *round {
	r := spareRounds.Get().(*round)
	r.started, r.reads, r.polls, r.asked = now, r.reads[:0], r.polls[:0], r.asked[:0]
	return r.hold()
}

func (r *round) hold() *round {
	r.holders.Add(1)
	return r
}

func (r *round) release() {
	if r.holders.Add(-1) > 0 {
		return
	}
	clear(r.polls)
	for i := range r.asked {
		clear(r.asked[i].decided)
	}
	spareRounds.Put(r)
}

func (r *round) add(read Read) {
	latest := &r.latestPoll[read.State.Range.ID%keyspace.RangeID(len(r.latestPoll))]
	if int(*latest) >= len(r.polls) || !r.polls[*latest].covers(read) {
		*latest = r.addPoll(read.State, read.Call.Credential)
	}
	r.reads = append(r.reads, pending{read.Call, *latest})
}

// covers reports whether the poll asks all that a read needs to know.
func (p *poll) covers(read Read) bool {
	return p.state == read.State && p.credential == read.Call.Credential
}

func (r *round) addPoll(state *replica.ReadState, credential command.Credential) (position int32) {
	position, needAtBest := int32(len(r.polls)), state.Need
	for i := range state.Voters {
		voter := &state.Voters[i]
		a := r.queryOf(voter.Node)
		if a == nil {
			a = r.begin(voter.Node)
		}
		a.polls, needAtBest = append(a.polls, ballot{position, voter.Vote()}), needAtBest.With(voter.Vote())
		a.message = wire.Uint(wire.Uint(wire.Uint(a.message, state.Range.ID), voter.Replica), state.Term)
		a.message = credential.Append(a.message)
	}
	r.polls = append(r.polls, poll{state: state, credential: credential, need: state.Need, needAtBest: needAtBest})
	return position
}

// begin adds a node to ask, in whatever memory an earlier round has left.
func (r *round) begin(node keyspace.NodeID) *nodeQuery {
	var header [headerBytes]byte
	r.asked = slices.Grow(r.asked, 1)[:len(r.asked)+1]
	a := &r.asked[len(r.asked)-1]
	*a = nodeQuery{node: node, polls: a.polls[:0], message: append(a.message[:0], header[:]...), decided: a.decided[:0]}
	return a
}

func (r *round) queryOf(node keyspace.NodeID) *nodeQuery {
	for i := range r.asked {
		if r.asked[i].node == node {
			return &r.asked[i]
		}
	}
	return nil
}

// count takes one voter's result, and reports whether that has decided the poll.
func (p *poll) count(vote keyspace.Vote, result Result) (decides bool) {
	if p.decided {
		return false
	}
	if result == Confirmed {
		p.need = p.need.With(vote)
	} else {
		p.needAtBest = p.needAtBest.Without(vote)
	}
	switch {
	case p.need.Reached():
		p.verdict = command.Done
	case result == Revoked:
		p.verdict = command.Unauthenticated
	case !p.needAtBest.Reached() || result == Superseded:
		p.verdict = command.Unavailable
	default:
		return false
	}
	p.decided = true
	return true
}

// decide counts a node's results, and moves the reads that they decide to a. It returns how many those are.
func (r *round) decide(a *nodeQuery, results []byte) (decided int) {
	for i, b := range a.polls {
		if p := &r.polls[b.poll]; p.count(b.vote, Result(results[i])) && p.verdict == command.Unavailable {
			a.denied = append(a.denied, p.state.Range.ID)
		}
	}
	for i := range r.reads {
		read := &r.reads[i]
		if p := &r.polls[read.poll]; read.call != nil && p.decided {
			if read.call.Status = p.verdict; p.verdict == command.Unauthenticated {
				read.call.Reason = command.Revoked
			}
			a.decided, read.call = append(a.decided, read.call), nil
		}
	}
	a.answered, r.open = true, r.open-len(a.decided)
	return len(a.decided)
}

// refuse finishes the open reads of a round that is not listed.
func (r *round) refuse(why command.Status) {
	for _, read := range r.reads {
		if read.call != nil {
			read.call.Finish(why)
		}
	}
	clear(r.reads)
}
