package loan

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/storage/datadir"
)

var lender = datadir.Identity{Cluster: 1, Node: 9}

// neighbourhood is a lender's candidates, which are nodes 0, 1 and so on.
type neighbourhood struct {
	*world.World
	candidates []datadir.Keeper
	keepers    []*Keeper
	clock      time.Duration // the keepers'
	silent     map[keyspace.NodeID]bool
	muted      map[keyspace.NodeID]bool // it serves its next request, and the answer is lost
}

func newNeighbourhood(size int) *neighbourhood {
	n := &neighbourhood{World: world.New(1, nil), silent: map[keyspace.NodeID]bool{}, muted: map[keyspace.NodeID]bool{}}
	for id := range keyspace.NodeID(size) {
		n.candidates, n.keepers = append(n.candidates, datadir.Keeper{Node: id}), append(n.keepers, nil)
		n.restart(id)
	}
	return n
}

func (n *neighbourhood) restart(id keyspace.NodeID) {
	n.keepers[id] = NewKeeper(func(keyspace.NodeID) bool { return true }, func() time.Duration { return n.clock })
}

func (n *neighbourhood) newProcess() Lender {
	return Lender{Runtime: n.Spawn(0), Call: func(_ uint64, to datadir.Keeper, q Request, done func(error)) {
		lost := n.silent[to.Node] || n.muted[to.Node]
		var answer error
		if !n.silent[to.Node] {
			answer, n.muted[to.Node] = n.keepers[to.Node].Serve(q), false
		}
		if lost {
			n.After(CallTimeout, func() { done(errors.New("timed out")) })
		} else {
			n.After(time.Millisecond, func() { done(answer) })
		}
	}}
}

func (n *neighbourhood) place() (placed *datadir.Loan) {
	n.newProcess().Place(lender, n.candidates, func(l *datadir.Loan) { placed = l })
	n.Run(time.Minute)
	return placed
}

// reclaim returns whether a new process gets the mark back, and after how many whole seconds it knows.
func (n *neighbourhood) reclaim(loan *datadir.Loan) (outcome string) {
	began := n.Now()
	n.newProcess().Reclaim(*loan, func(err error) {
		outcome += fmt.Sprint(err == nil, " after ", (n.Now() - began).Round(time.Second))
	})
	n.Run(time.Minute)
	return outcome
}

func TestALoanNamesAnOddNumberOfThoseWhoTookTheTicket(t *testing.T) {
	for size, want := range []int{0, 0, 1, 1, 3, 3, 3} {
		n := newNeighbourhood(size)
		n.silent[0] = true
		loan := n.place()
		if (loan == nil) != (want == 0) || loan != nil && (len(loan.Keepers) != want || loan.Keepers[0].Node != 1) {
			t.Errorf("among %d candidates, of which the first is silent, the loan is %+v", size, loan)
		}
	}
}

func TestReclaim(t *testing.T) {
	silence := func(count keyspace.NodeID) func(*neighbourhood, *datadir.Loan) {
		return func(n *neighbourhood, _ *datadir.Loan) {
			for id := range count {
				n.silent[id] = true
			}
		}
	}
	for name, c := range map[string]struct {
		event func(*neighbourhood, *datadir.Loan)
		want  string
	}{
		"two of five keepers are silent": {silence(2), "true after 0s"},
		"three are":                      {silence(3), "false after 10s"},
		"all are":                        {silence(5), "false after 30s"},
		"all are, but a bystander answers": {func(n *neighbourhood, l *datadir.Loan) {
			silence(5)(n, l)
			l.Bystanders = n.candidates[5:]
		}, "false after 10s"},
		"the network comes up late": {func(n *neighbourhood, l *datadir.Loan) {
			silence(5)(n, l)
			n.After(20*time.Second, func() { clear(n.silent) })
		}, "true after 21s"},
		"three answers are lost": {func(n *neighbourhood, _ *datadir.Loan) {
			n.muted[0], n.muted[1], n.muted[2] = true, true, true
		}, "true after 1s"},
		"three keepers restart": {func(n *neighbourhood, _ *datadir.Loan) {
			n.restart(0)
			n.restart(1)
			n.restart(2)
		}, "false after 0s"},
		"a clone has asked first":       {func(n *neighbourhood, l *datadir.Loan) { n.reclaim(l) }, "false after 0s"},
		"there has been a later ticket": {func(n *neighbourhood, _ *datadir.Loan) { n.place() }, "false after 0s"},
		"a used ticket is offered again": {func(n *neighbourhood, l *datadir.Loan) {
			n.reclaim(l)
			for _, keeper := range n.keepers {
				_ = keeper.Serve(Request{Lender: lender.Node, Ticket: l.Ticket})
			}
		}, "false after 0s"},
	} {
		n := newNeighbourhood(7)
		loan := n.place()
		c.event(n, loan)
		if got := n.reclaim(loan); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestATicketLapses(t *testing.T) {
	for age, want := range map[time.Duration]string{lifetime - 1: "true after 0s", lifetime: "false after 0s"} {
		n := newNeighbourhood(3)
		loan := n.place()
		n.clock += age
		if got := n.reclaim(loan); got != want {
			t.Errorf("after %v, a claim ends with %s", age, got)
		}
	}
}

func TestAKeeperThatHasHeardALaterRunReturnsNothing(t *testing.T) {
	n := newNeighbourhood(1)
	loan := n.place()
	n.keepers[0].Met = func(keyspace.NodeID) keyspace.Incarnation { return 1 }
	if got := n.reclaim(loan); got != "false after 0s" {
		t.Errorf("a claim ends with %s", got)
	}
}

func TestARefusedConnectionDoesNotProveThatATicketIsGone(t *testing.T) {
	for answer, unclaimed := range map[error]bool{ErrRefused: false, ErrNotListening: true} {
		n := newNeighbourhood(1)
		loan, process := n.place(), n.newProcess()
		process.Call = func(_ uint64, _ datadir.Keeper, _ Request, done func(error)) { n.After(0, func() { done(answer) }) }
		var outcome error
		process.Reclaim(*loan, func(err error) { outcome = err })
		if n.Run(time.Second); outcome == nil || errors.Is(outcome, ErrUnclaimed) != unclaimed {
			t.Errorf("after %q, a claim ends with %v", answer, outcome)
		}
	}
}
