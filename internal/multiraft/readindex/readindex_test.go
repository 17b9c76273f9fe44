package readindex

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
	"github.com/larchkv/larch/internal/network/peer"
)

// still is a runtime whose clock moves only when set, and a network that loses everything.
type still struct {
	sched.Runtime
	now    time.Duration
	silent keyspace.NodeID
}

func (s *still) start() *Service {
	return New(Config{
		Runtime: s, Network: s, Mux: &peer.Mux{}, Fence: fence.New(fence.Config{Runtime: s}), Observer: observe.Nobody{},
		Denied: func(keyspace.RangeID) {}, Live: func(node keyspace.NodeID) bool { return node != s.silent },
	})
}

func (s *still) Now() time.Duration                          { return s.now }
func (*still) After(time.Duration, func())                   {}
func (*still) Pool(string, int) sched.Pool                   { return nil }
func (*still) Random() uint64                                { return 0 }
func (*still) Send(keyspace.NodeID, peer.Topic, []byte) bool { return true }

func TestAReadEndsAsSoonAsItsVotersHaveDecided(t *testing.T) {
	type answer struct {
		from   keyspace.NodeID
		result Result
	}
	// The range has five voters, so the leader needs two of the others.
	for name, test := range map[string]struct {
		answers []answer
		timeout bool
		want    command.Status
	}{
		"two stand by it":            {answers: []answer{{2, Confirmed}, {3, Abstained}, {4, Confirmed}}, want: command.Done},
		"one is in a later term":     {answers: []answer{{2, Confirmed}, {3, Superseded}}, want: command.Unavailable},
		"too few can say":            {answers: []answer{{2, Abstained}, {3, Abstained}, {4, Abstained}}, want: command.Unavailable},
		"a repeat counts once":       {answers: []answer{{2, Confirmed}, {2, Confirmed}}, timeout: true, want: command.Unavailable},
		"a stranger counts for none": {answers: []answer{{2, Confirmed}, {9, Confirmed}}, timeout: true, want: command.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			world := &still{}
			s := world.start()
			finished := 0
			call := &command.Call{Caller: command.CallerFunc(func(*command.Call) { finished++ })}
			voters := []keyspace.Member{{Node: 2}, {Node: 3}, {Node: 4}, {Node: 5}}
			s.Confirm([]Read{{call, &replica.ReadState{Range: &keyspace.Descriptor{}, Voters: voters, Need: keyspace.MajorityOf(3)}}})

			for _, a := range test.answers {
				if finished > 0 {
					t.Fatalf("finished before n%d had answered", a.from)
				}
				s.handleAnswer(a.from, 0, []byte{byte(a.result)})
			}
			if waiting := finished == 0; waiting != test.timeout {
				t.Fatalf("still waiting: %v, want %v", waiting, test.timeout)
			}
			world.now = timeout
			s.expire()
			if finished != 1 || call.Status != test.want {
				t.Fatalf("finished %d times, as %v; want once, as %v", finished, call.Status, test.want)
			}
		})
	}
}

func TestAReadWaitsForASlowVoterButNotForOneThatWasSilentAlready(t *testing.T) {
	for silent, want := range map[keyspace.NodeID]command.Status{0: command.Done, 2: command.Unavailable} {
		world := &still{silent: silent}
		s := world.start()
		s.GiveUpOnSilent()
		var finishedAt time.Duration
		call := &command.Call{Caller: command.CallerFunc(func(*command.Call) { finishedAt = world.now })}
		s.Confirm([]Read{{call, &replica.ReadState{Range: &keyspace.Descriptor{}, Voters: []keyspace.Member{{Node: 2}}, Need: keyspace.MajorityOf(1)}}})
		for world.now < 800*time.Millisecond {
			world.now += expiryPeriod
			s.expire()
		}
		s.handleAnswer(2, 0, []byte{byte(Confirmed)})
		if call.Status != want || silent != 0 && finishedAt > expiryPeriod {
			t.Errorf("with n%d silent, the read ended %v after %v", silent, call.Status, finishedAt)
		}
	}
}

// A handshake refuses an old copy too, but not on a connection from before the later one was heard of.
func TestAnOldCopyOfAVoterConfirmsNoRead(t *testing.T) {
	for incarnation, counts := range map[keyspace.Incarnation]bool{4: false, 5: true} {
		world := &still{}
		leader, voter := world.start(), world.start()
		leader.cfg.Fence = fence.New(fence.Config{Runtime: world, Known: fence.Incarnations{2: 5}})
		voter.cfg.Fence = fence.New(fence.Config{Runtime: world, Incarnation: incarnation})
		confirmed := false
		call := &command.Call{Caller: command.CallerFunc(func(*command.Call) { confirmed = true })}
		state := &replica.ReadState{Range: &keyspace.Descriptor{}, Voters: []keyspace.Member{{Node: 2}}, Need: keyspace.MajorityOf(1)}
		leader.Confirm([]Read{{call, state}})
		err := leader.receive(2, append(voter.header(nil, answer, 0), byte(Confirmed)))
		if err != nil || confirmed != counts {
			t.Errorf("after an answer from incarnation %d, the read is confirmed: %v (%v)", incarnation, confirmed, err)
		}
	}
}

func TestReadsShareACheckOnlyWithTheSameStateAndCredential(t *testing.T) {
	s := new(still).start()
	voters := []keyspace.Member{{Node: 2}}
	earlier := &replica.ReadState{Range: &keyspace.Descriptor{ID: 5}, Term: 1, Voters: voters, Need: keyspace.MajorityOf(1)}
	later := &replica.ReadState{Range: earlier.Range, Term: 2, Voters: voters, Need: keyspace.MajorityOf(1)}
	var reads []Read
	for _, state := range []*replica.ReadState{earlier, earlier, later, later} {
		reads = append(reads, Read{&command.Call{Caller: command.CallerFunc(func(*command.Call) {})}, state})
	}
	reads[3].Call.Credential.Record = "token"
	s.Confirm(reads)
	s.handleAnswer(2, 0, []byte{byte(Superseded), byte(Confirmed), byte(Revoked)})
	statuses := []command.Status{command.Unavailable, command.Unavailable, command.Done, command.Unauthenticated}
	for i, want := range statuses {
		if got := reads[i].Call.Status; got != want || s.Waiting() != 0 {
			t.Errorf("read %d is %v, not %v, and %d still wait", i, got, want, s.Waiting())
		}
	}
}
