package readindex

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// round is one batch of reads. Once the Service lists it, only Service.mu guards it.
type round struct {
	started time.Duration
	reads   []pending
	asked   []nodeQuery
	open    int // reads not yet decided

	// A round's memory is used again when nobody holds it. The list is one holder,
	// and so is whoever is sending its questions or finishing its reads.
	holders atomic.Int32
}

type pending struct {
	Read
	need, unheard int32
}

// nodeQuery is a round's term checks for one node, and what its answer decided.
type nodeQuery struct {
	node    keyspace.NodeID
	reads   []int32 // in the order of the checks
	message []byte

	// These are set once, by the node's answer.
	answered  bool
	confirmed []*command.Call
	denied    []Read
	revoked   []*command.Call
}

var spareRounds = sync.Pool{New: func() any { return new(round) }}

// newRound returns an empty round, held.
func newRound(now time.Duration) *round {
	r := spareRounds.Get().(*round)
	r.started, r.reads, r.asked = now, r.reads[:0], r.asked[:0]
	return r.hold()
}

func (r *round) hold() *round {
	r.holders.Add(1)
	return r
}

func (r *round) release() {
	if r.holders.Add(-1) == 0 {
		spareRounds.Put(r)
	}
}

func (r *round) add(read Read) {
	state := read.State
	for i := range state.Voters {
		voter := &state.Voters[i]
		a := r.queryOf(voter.Node)
		if a == nil {
			a = r.begin(voter.Node)
		}
		a.reads = append(a.reads, int32(len(r.reads)))
		a.message = read.Call.Credential.Append(wire.Uint(wire.Uint(wire.Uint(a.message, state.Range.ID), voter.Replica), state.Term))
	}
	r.reads = append(r.reads, pending{Read: read, need: int32(state.Need), unheard: int32(len(state.Voters))})
}

// begin adds a node to ask, in whatever memory an earlier round has left.
func (r *round) begin(node keyspace.NodeID) *nodeQuery {
	var header [headerBytes]byte
	r.asked = slices.Grow(r.asked, 1)[:len(r.asked)+1]
	a := &r.asked[len(r.asked)-1]
	*a = nodeQuery{node: node, reads: a.reads[:0], message: append(a.message[:0], header[:]...), confirmed: a.confirmed[:0]}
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

// decide counts a node's results, and moves the reads that they decide to a. It returns how many those are.
func (r *round) decide(a *nodeQuery, results []byte) (decided int) {
	for i, read := range a.reads {
		p := &r.reads[read]
		result := Result(results[i])
		p.unheard--
		if result == Confirmed {
			p.need--
		}
		if p.Call != nil && p.need == 0 {
			a.confirmed, p.Call = append(a.confirmed, p.Call), nil
		} else if p.Call != nil && result == Revoked {
			a.revoked, p.Call = append(a.revoked, p.Call), nil
		} else if p.Call != nil && (p.need > p.unheard || result == Superseded) {
			a.denied, p.Call = append(a.denied, p.Read), nil
		}
	}
	a.answered, decided = true, len(a.confirmed)+len(a.denied)+len(a.revoked)
	r.open -= decided
	return decided
}

// refuse finishes the open reads of a round that is not listed.
func (r *round) refuse(why command.Status) {
	for _, p := range r.reads {
		if p.Call != nil {
			p.Call.Finish(why)
		}
	}
}
