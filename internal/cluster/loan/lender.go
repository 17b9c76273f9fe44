package loan

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/storage/datadir"
)

const (
	// maxKeepers lets a loan outlast the loss of two keepers, as a range of five replicas outlasts that of two members.
	maxKeepers = 5
	// placeTimeout is the most by which silent candidates hold up a stop.
	placeTimeout = time.Second

	// isolationTimeout is how long a start waits while no node answers. The machine's network may not be up yet, and
	// until it is, the node could serve nothing anyway.
	isolationTimeout = 30 * time.Second
	// stragglerTimeout is how long a start waits for the keepers that it still needs, once any node has answered.
	// It is well within the silence after which larch recover gives a node up.
	stragglerTimeout = 10 * time.Second
	retryDelay       = 100 * time.Millisecond
)

// ErrUnclaimed says that a majority of the keepers may still have the ticket.
var ErrUnclaimed = errors.New("the ticket stays unclaimed")

// CallTimeout is the longest that a Lender's Call may take.
const CallTimeout = time.Second

// A Lender is the side of the protocol that stops and starts.
type Lender struct {
	Runtime sched.Runtime
	// Call takes a request to the Keeper of a node in a cluster, at most once. It does not block, and calls done later.
	Call func(cluster uint64, to datadir.Keeper, q Request, done func(error))
}

// Place offers a new ticket to the first few candidates, and calls done once, with a loan that names an odd number of
// those who took it. If none did, the loan is nil, and the node should keep its mark.
func (l Lender) Place(self datadir.Identity, candidates []datadir.Keeper, done func(*datadir.Loan)) {
	candidates = candidates[:min(len(candidates), maxKeepers)]
	if len(candidates) == 0 {
		done(nil)
		return
	}
	loan := &datadir.Loan{Lender: self, Ticket: l.Runtime.Random() | 1}
	var mu sync.Mutex
	took, unanswered := make([]bool, len(candidates)), len(candidates)
	finish := sync.OnceFunc(func() {
		mu.Lock()
		loan.Keepers = oddNumberOf(candidates, took)
		mu.Unlock()
		if len(loan.Keepers) == 0 {
			done(nil)
			return
		}
		done(loan)
	})
	for i, candidate := range candidates {
		l.Call(self.Cluster, candidate, Request{Lender: self.Node, Ticket: loan.Ticket}, func(err error) {
			mu.Lock()
			took[i] = err == nil
			unanswered--
			last := unanswered == 0
			mu.Unlock()
			if last {
				finish()
			}
		})
	}
	l.Runtime.After(placeTimeout, finish)
}

// oddNumberOf returns the candidates that took a ticket, less the last if they are even.
// That one would raise the majority, and allow no more of them to fail.
func oddNumberOf(candidates []datadir.Keeper, took []bool) (keepers []datadir.Keeper) {
	for i, candidate := range candidates {
		if took[i] {
			keepers = append(keepers, candidate)
		}
	}
	if len(keepers) > 0 && len(keepers)%2 == 0 {
		return keepers[:len(keepers)-1]
	}
	return keepers
}

// Reclaim asks a loan's keepers for its ticket, and calls done once: with nil if a majority have returned it to this
// process, and otherwise with the reason. done must not block.
func (l Lender) Reclaim(loan datadir.Loan, done func(error)) {
	c := &claim{
		Lender: l, loan: loan, done: done,
		request: Request{Lender: loan.Lender.Node, Ticket: loan.Ticket, Claimant: l.Runtime.Random() | 1},
	}
	for _, keeper := range loan.Keepers {
		c.ask(keeper)
	}
	for _, bystander := range loan.Bystanders {
		c.hail(bystander)
	}
	l.Runtime.After(isolationTimeout, c.giveUp)
}

// Conclude records in a folder what Reclaim has come to. It returns nil if the folder has its mark again.
func Conclude(folder datadir.Folder, marks datadir.Marks, loan datadir.Loan, outcome error) error {
	switch {
	case outcome == nil:
		return folder.RestoreMark(marks, loan)
	case errors.Is(outcome, ErrUnclaimed):
		return outcome
	}
	return errors.Join(outcome, folder.ForfeitLoan())
}

// claim is one process's attempt to get a ticket back.
type claim struct {
	Lender
	loan    datadir.Loan
	request Request

	mu sync.Mutex
	// A keeper is counted once at most, since it is asked again only after a call without an answer.
	returned, refused int
	unheard           int         // of the refusals, those that are ErrNotListening
	done              func(error) // nil once it has been called
}

func (c *claim) ask(keeper datadir.Keeper) {
	c.Call(c.loan.Lender.Cluster, keeper, c.request, func(err error) { c.hear(keeper, err) })
}

// hail asks a bystander for a ticket that nobody has, until it answers or the claim ends.
func (c *claim) hail(bystander datadir.Keeper) {
	c.Call(c.loan.Lender.Cluster, bystander, Request{Claimant: c.request.Claimant}, func(answer error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if errors.Is(answer, ErrRefused) {
			c.Runtime.After(stragglerTimeout, c.giveUp)
		} else if c.done != nil {
			c.Runtime.After(retryDelay, func() { c.hail(bystander) })
		}
	})
}

func (c *claim) hear(keeper datadir.Keeper, answer error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.done == nil:
		return
	case answer == nil:
		c.returned++
	case errors.Is(answer, ErrRefused):
		c.refused++
		if errors.Is(answer, ErrNotListening) {
			c.unheard++
		}
	default:
		c.Runtime.After(retryDelay, func() { c.ask(keeper) })
		return
	}
	keepers := len(c.loan.Keepers)
	switch majority := keyspace.MajorityOf(keepers).Lacks(); {
	case c.returned >= majority:
		c.finish(nil)
	case keepers-c.refused < majority:
		c.finish(fmt.Errorf("%d of %d keepers have restarted, or have returned the ticket already", c.refused, keepers))
	case c.returned+c.refused == 1:
		c.Runtime.After(stragglerTimeout, c.giveUp)
	}
}

func (c *claim) giveUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done != nil {
		keepers := len(c.loan.Keepers)
		c.finish(fmt.Errorf("%d of %d keepers do not answer", keepers-c.returned-c.refused, keepers))
	}
}

func (c *claim) finish(err error) {
	keepers := len(c.loan.Keepers)
	if mayKeep := keepers - c.returned - c.refused + c.unheard; mayKeep >= keyspace.MajorityOf(keepers).Lacks() {
		err = fmt.Errorf("%w; %w", err, ErrUnclaimed)
	}
	c.done(err)
	c.done = nil
}
