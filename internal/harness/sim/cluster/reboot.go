package cluster

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/loan"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// These are counted beside a node's own events.
const (
	MarkLent      observe.Event = "mark-lent"
	MarkReclaimed observe.Event = "mark-reclaimed"
	MarkForfeited observe.Event = "mark-forfeited" // too few of the keepers returned it
)

var errNoAnswer = errors.New("the call timed out")

// ShutDownLending stops the process in good order, and lends its mark as package node does when the machine is going
// down. Then it calls stopped, unless the process has died meanwhile. It does nothing if the machine runs no member.
func (m *Machine) ShutDownLending(stopped func()) {
	l := m.instance
	m.Do(func(member *core.Member) {
		member.Leave(func() {
			member.PlaceTicket(l.lender(), func(placed *datadir.Loan) {
				if !l.process.Alive() {
					return
				}
				m.Kill()
				if placed == nil {
					stopped()
					return
				}
				m.lendMark(*placed, stopped)
			})
		})
	})
}

// lendMark stands for the end of a process whose store is closed. It runs as a process of its own, so that a crash
// or a power cut can strike at any of its steps.
func (m *Machine) lendMark(placed datadir.Loan, stopped func()) {
	m.instance = spawn(m, func(l *instance) {
		err := l.folder().LendMark(l, placed)
		if !l.process.Alive() {
			return
		}
		if err != nil {
			m.cluster.Failf("%v could not lend its mark: %w", m, err)
		}
		m.cluster.Logf("%v has lent its mark to %v", m, placed.Keepers)
		m.Events[MarkLent]++
		m.Kill()
		stopped()
	})
}

// reclaimMark is a process's first step. It gets back a mark that was lent, if it can, and then opens the node.
// Like a real node, it first refuses a folder that its build does not read, and so waits for no keeper in vain.
func (l *instance) reclaimMark() {
	if err := l.folder().CheckFormat(l.machine.Build); err != nil {
		l.fatal(err)
		return
	}
	lent, err := l.folder().OutstandingLoan(l, l.fs.Anchor)
	if err != nil {
		l.fatal(err)
		return
	}
	if lent == nil {
		l.open()
		return
	}
	l.lender().Reclaim(*lent, func(err error) {
		l.main.Submit(sched.Func(func() {
			if err = loan.Conclude(l.folder(), l, *lent, err); err == nil {
				l.cluster.Logf("%v has its mark back", l.machine)
				l.machine.Events[MarkReclaimed]++
			} else {
				l.cluster.Logf("%v starts without its mark: %v", l.machine, err)
				l.machine.Events[MarkForfeited]++
			}
			if errors.Is(err, loan.ErrUnclaimed) {
				left := unclaimedTicket{lent.Keepers, lent.Lender.Store.Disk, l.cluster.Now()}
				l.machine.unclaimed = append(l.machine.unclaimed, left)
			}
			l.open()
		}))
	})
}

func (l *instance) folder() datadir.Folder {
	return datadir.Folder{FS: l.fs, Dir: dataDir, Logger: l.logger()}
}

func (l *instance) lender() loan.Lender { return loan.Lender{Runtime: l.process, Call: l.callKeeper} }

// callKeeper stands for a call by gRPC, of which the request or the answer may be late or lost.
func (l *instance) callKeeper(_ uint64, to datadir.Keeper, q loan.Request, done func(error)) {
	c, keeper := l.cluster, l.cluster.Machine(to.Node)
	var once sync.Once
	finish := func(err error) { once.Do(func() { done(err) }) }
	l.process.After(loan.CallTimeout, func() { finish(errNoAnswer) })
	travel := func(arrive func()) {
		if !c.Net.Parted(l.machine.ID, keeper.ID) && !c.Chance(c.Net.Loss) {
			c.After(c.Net.Transit()+c.Net.Lag(), arrive)
		}
	}
	answer := func(err error) { travel(func() { l.process.Post(0, func() { finish(err) }) }) }
	if !l.process.Alive() {
		return
	}
	travel(func() {
		switch {
		case keeper.Addr != to.Addr || keeper.poweredOff:
		case keeper.Process() == nil:
			answer(loan.ErrNotListening)
		case keeper.Member() == nil:
			answer(loan.ErrRefused)
		default:
			keeper.Do(func(member *core.Member) { answer(member.Keeper.Serve(q)) })
		}
	})
}

// HasLoan reports whether the machine's folder has lent its mark, and has not been opened since.
func (m *Machine) HasLoan() bool { return slices.Contains(m.Disk.Files(), dataDir+"/LOAN") }

// An unclaimedTicket is one that a store has started without, at some time.
type unclaimedTicket struct {
	keepers []datadir.Keeper
	store   uint64
	at      time.Duration
}

// LeftTicketWith reports whether the machine's store has lately started without a ticket that another machine could
// return by itself.
func (m *Machine) LeftTicketWith(keeper *Machine) bool {
	return slices.ContainsFunc(m.unclaimed, func(t unclaimedTicket) bool {
		mayBeGood := t.store == m.store && m.cluster.Now() < t.at+loan.LapsedAfter
		return mayBeGood && len(t.keepers) == 1 && t.keepers[0].Node == keeper.ID
	})
}
