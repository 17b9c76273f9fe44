package keyspace

// A Quorum is the votes that a decision still needs, of a range's old voters and of its new ones. Unless the range is
// joint, those are the same voters. Every majority in Larch is counted with this type. The zero Quorum is reached.
type Quorum struct{ old, new int16 }

// A Vote is what one member adds to a Quorum. The zero Vote is a learner's.
type Vote struct{ old, new int16 }

// FullVote is that of a voter that is neither joining nor leaving.
var FullVote = Vote{1, 1}

// Vote returns the member's.
func (m Member) Vote() Vote {
	switch {
	case m.Learner:
		return Vote{}
	case m.Joining:
		return Vote{new: 1}
	case m.Leaving:
		return Vote{old: 1}
	}
	return FullVote
}

// MajorityOf returns the Quorum of so many voters, each with a FullVote.
func MajorityOf(voters int) Quorum { return majorityOf(Vote{int16(voters), int16(voters)}) }

func majorityOf(all Vote) Quorum { return Quorum{all.old/2 + 1, all.new/2 + 1} }

// With returns what q needs once a vote has been given.
func (q Quorum) With(v Vote) Quorum { return Quorum{q.old - v.old, q.new - v.new} }

// Without takes back a vote that With has counted.
func (q Quorum) Without(v Vote) Quorum { return Quorum{q.old + v.old, q.new + v.new} }

// Lacks returns the fewest further votes by which q could be reached.
func (q Quorum) Lacks() int { return int(max(q.old, q.new, 0)) }

// Reached reports whether the votes so far decide.
func (q Quorum) Reached() bool { return q.old <= 0 && q.new <= 0 }

// Quorum returns what a decision of the range needs.
func (d *Descriptor) Quorum() Quorum {
	var all Vote
	for _, m := range d.Members {
		v := m.Vote()
		all = Vote{all.old + v.old, all.new + v.new}
	}
	return majorityOf(all)
}

// Tally returns what a decision needs beyond the voters that count. It does not ask about learners.
func (d *Descriptor) Tally(counts func(Member) bool) Quorum {
	q := d.Quorum()
	for _, m := range d.Members {
		if !m.Learner && counts(m) {
			q = q.With(m.Vote())
		}
	}
	return q
}

// HasQuorum reports whether the voters that count can decide for the range.
func (d *Descriptor) HasQuorum(counts func(Member) bool) bool { return d.Tally(counts).Reached() }

// IsSoleVoter reports whether a replica is the only old voter or the only new one. It may then have decided alone, just
// before d or just after, so no other member can say what it has acknowledged.
func (d *Descriptor) IsSoleVoter(id ReplicaID) bool {
	q := d.Tally(func(m Member) bool { return m.Replica == id })
	return q.old == 0 || q.new == 0
}
