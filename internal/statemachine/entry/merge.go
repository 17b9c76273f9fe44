package entry

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
)

// The kinds of entry by which ranges merge; package keyspace explains them. The numbers are part of the disk format.
const (
	Freeze     Kind = iota + 20 // in the right range: Epoch, Freeze
	Thaw                        // in the right range: Epoch
	Merge                       // in the left range: Epoch, Merge
	AbortMerge                  // in the left range: Epoch, which is all that it changes
)

// changesDescriptor reports whether an entry of that kind raises its range's epoch, unless it is refused.
func (k Kind) changesDescriptor() bool {
	return k == Split || k == Change || Freeze <= k && k <= AbortMerge
}

// MergeTerms are what the proposer of a merge knows, and the replicas do not. It leads both ranges.
type MergeTerms struct {
	Right *keyspace.Descriptor // as its freeze left it
	// FrozenFor is no more than the real time since the right range's freeze was proposed.
	FrozenFor time.Duration
	// Each range takes one of these pegs first, unless it is zero; see dedup.Table.StretchedPeg.
	LeftPeg, RightPeg ticks.Peg
	// These say that a leap of that range would be quick. They are optional fields of the entry, from format 12.
	LeftCanLeap, RightCanLeap bool
}

func (t *MergeTerms) append(b []byte) []byte {
	return t.RightPeg.Append(t.LeftPeg.Append(wire.Int(t.Right.Append(b), t.FrozenFor)))
}

func readMergeTerms(r *wire.Reader) *MergeTerms {
	return &MergeTerms{
		Right: keyspace.ReadDescriptor(r), FrozenFor: time.Duration(r.Int()),
		LeftPeg: ticks.ReadPeg(r), RightPeg: ticks.ReadPeg(r),
	}
}

// IsMerge reports, without decoding, whether e is of the kind Merge.
func IsMerge(e *pb.Entry) bool {
	return len(e.Data) > 0 && Kind(e.Data[0]) == Merge && e.GetType() == pb.EntryNormal
}
