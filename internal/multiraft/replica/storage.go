package replica

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/storage/raftlog"
)

// storage shows raft a range's log. It keeps nothing of its own, so there is
// no second copy of a term or a bound to go stale.
type storage struct {
	log     *raftlog.Range
	members *keyspace.Descriptor // as of the applied index at which raft was started
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := &pb.HardState{Term: new(s.log.Term), Vote: new(s.log.Vote), Commit: new(s.log.Commit)}
	return hard, confState(s.members), nil
}

// Entries returns just one, if that is only on disk. When a node returns, raft asks at once for all that it has missed,
// in every range and again at each heartbeat. To make so many stand-ins would stop the leaders for seconds.
func (s storage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if lo <= s.log.Base().Index {
		return nil, raft.ErrCompacted
	}
	return s.log.Entries(lo, s.log.CutAtDisk(lo, hi), maxBytes), nil
}

func (s storage) Term(index uint64) (uint64, error) {
	if term, ok := s.log.TermAt(index); ok {
		return term, nil
	}
	if index < s.log.Base().Index {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (s storage) FirstIndex() (uint64, error) { return s.log.Base().Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.log.Last().Index, nil }

// Snapshot only lets raft say that a follower needs one. The real one is made
// later, at whatever index has then been applied, and never passes through raft.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	base := s.log.Base()
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}, nil
}

// beforeElection is the log that restoreLeader first shows raft. It ends with a committed entry, and keeps none.
type beforeElection struct {
	members *pb.ConfState
	end     raftlog.EntryID // whose term is the one to be won
}

func (s beforeElection) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.end.Term - 1), Commit: new(s.end.Index)}, s.members, nil
}

func (s beforeElection) Entries(_, _, _ uint64) ([]*pb.Entry, error) { return nil, raft.ErrCompacted }
func (s beforeElection) Term(uint64) (uint64, error)                 { return s.end.Term, nil }
func (s beforeElection) FirstIndex() (uint64, error)                 { return s.end.Index + 1, nil }
func (s beforeElection) LastIndex() (uint64, error)                  { return s.end.Index, nil }

func (s beforeElection) Snapshot() (*pb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// quiet silences raft's narration, and keeps its panics.
type quiet struct{ raft.Logger }

var quietLogger = quiet{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

func (quiet) Infof(string, ...any)    {}
func (quiet) Warningf(string, ...any) {}
