package cartaudit

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// This file is the mend that follows a recovery which may have lost writes. It is the cluster's own work.
//
// The recovery's plan leaves a record in the directory, and whoever leads the directory mends for as long as that
// stands. A mend is safe to repeat, so a new leader simply begins again. Meanwhile no tick is added, so no range
// forgets a record or a sale, and leaders refuse the commands for which command.Op.AwaitsMend holds.
//
// Invariant: when the record is cleared, every key has made each sale that a record has kept, every record that lacks
// a sale is lost, and no record has such a sale or a check still on its way.

const (
	// mendWalkers is how many ranges are mended at a time. Each has up to a page of reads on its way, which go before
	// callers'.
	mendWalkers = 4
	// mendPause lets a mend's writes arrive before its page is audited again.
	mendPause = 50 * time.Millisecond
	// leadPollPeriod is the longest that a node takes to notice that it leads the directory.
	leadPollPeriod = 250 * time.Millisecond
	// sightingsToBelieve is how many audits in a row must find a line unclear, before it is taken to differ.
	sightingsToBelieve = 3
	// A line that only lacks units is left to `larch verify` once it has had so many mends: its key may have no stock.
	// A busy cart may ignore most mends, so its lines get more. So does a line that lacks a sale, which needs no stock.
	mendsAtRest, mendsWhileBusy = 3, 200
)

// MenderConfig is what a Mender needs.
type MenderConfig struct {
	Runtime sched.Runtime
	Router  command.Submitter
	// IsUnfinished reports whether the directory still has the record of a recovery, and Leads whether this node leads it.
	IsUnfinished, Leads func() bool
	// Boundaries returns the keys at which ranges begin, in any order. They only divide the work.
	Boundaries func() []string
	// Report records some differences durably before they are mended, for the operator. It may be told of one twice.
	Report func(differences []Difference, done func(error))
	// Finish clears the record.
	Finish func(done func(error))
}

// A Mender is a node's part in the mend. Any goroutine may call Wake, which never blocks.
type Mender struct {
	cfg MenderConfig

	mu      sync.Mutex
	isAwake bool
}

// NewMender returns a Mender that does nothing until Wake.
func NewMender(cfg MenderConfig) *Mender { return &Mender{cfg: cfg} }

// Wake must follow the node's start, and each change of its copy of the directory.
func (m *Mender) Wake() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.isAwake && m.cfg.IsUnfinished() {
		m.isAwake = true
		m.pollSoon()
	}
}

func (m *Mender) pollSoon() { m.cfg.Runtime.After(leadPollPeriod, m.poll) }

func (m *Mender) poll() {
	m.mu.Lock()
	m.isAwake = m.cfg.IsUnfinished()
	isAwake := m.isAwake
	m.mu.Unlock()
	switch {
	case !isAwake:
	case !m.cfg.Leads():
		m.pollSoon()
	default:
		(&mending{Mender: m}).run()
	}
}

// mending is one leader's attempt.
type mending struct {
	*Mender

	mu          sync.Mutex
	left        []keyspace.Span // that no walker has taken in the present pass
	walkers     int
	isAbandoned bool
	salesSince  command.LogicalTime // the earliest MayLackSalesSince so far
	short       []Difference        // the lines that were left lacking units
}

// run compares the lines of all ranges, and then their sales. The first pass also awaits the records that are at work.
func (a *mending) run() {
	a.pass(0, func() {
		if a.salesSince == 0 {
			a.finish()
			return
		}
		a.pass(a.salesSince, a.finish)
	})
}

// finish gives the short lines another mend, since stray lines have been freed meanwhile, and clears the record.
func (a *mending) finish() {
	if len(a.short) == 0 {
		a.cfg.Finish(func(error) { a.pollSoon() })
		return
	}
	const linesAtATime = 1024
	some := a.short[:min(len(a.short), linesAtATime)]
	a.short = a.short[len(some):]
	Mend(a.cfg.Router, some, func(error) { a.finish() })
}

// pass mends every key once, and then goes on, unless the attempt has been abandoned.
func (a *mending) pass(salesSince command.LogicalTime, then func()) {
	starts := slices.Compact(slices.Sorted(slices.Values(append(a.cfg.Boundaries(), ""))))
	for i, start := range starts {
		a.left = append(a.left, keyspace.Span{Start: start})
		if i > 0 {
			a.left[i-1].End = start
		}
	}
	a.walkers = mendWalkers
	for range mendWalkers {
		(&walker{mending: a, salesSince: salesSince, then: then}).takeSpan()
	}
}

// walker mends one page after another.
type walker struct {
	*mending
	salesSince command.LogicalTime
	then       func()

	page Request
	// pending has what the page's audits have found, and have yet to see come right. It is nil before the first.
	pending map[cartLine]attempts
}

// cartLine names a line, or with no key a record that is awaited.
type cartLine struct{ cart, key string }

// attempts counts the audits in a row that have found a line, and the mends that it has had while its cart was at rest.
type attempts struct{ sightings, mendsAtRest int }

func (w *walker) takeSpan() {
	w.mu.Lock()
	if len(w.left) > 0 && !w.isAbandoned {
		span := w.left[0]
		w.left = w.left[1:]
		w.mu.Unlock()
		w.beginPage(carts.Cursor{Key: span.Start}, span.End)
		return
	}
	w.walkers--
	isLast := w.walkers == 0
	w.mu.Unlock()
	if isLast && w.isAbandoned {
		w.pollSoon()
	} else if isLast {
		w.then()
	}
}

func (w *walker) beginPage(from carts.Cursor, end string) {
	w.page, w.pending = Request{From: from, End: end, SalesSince: w.salesSince, ListsAwaited: true}, nil
	w.audit()
}

func (w *walker) auditSoon() { w.cfg.Runtime.After(mendPause, w.audit) }

func (w *walker) audit() {
	if !w.cfg.Leads() || !w.cfg.IsUnfinished() {
		w.mu.Lock()
		w.isAbandoned = true
		w.mu.Unlock()
		w.takeSpan()
		return
	}
	Run(w.cfg.Router, w.page, func(found Findings, err error) {
		if err != nil {
			w.auditSoon()
			return
		}
		w.take(found)
	})
}

// take mends what an audit has found, or goes on to the next page if nothing is left to wait for.
func (w *walker) take(found Findings) {
	pending, due, short, isDone := w.review(found)
	if isDone {
		w.endPage(found, short)
		return
	}
	w.cfg.Report(due, func(err error) {
		if err != nil {
			w.auditSoon()
			return
		}
		Mend(w.cfg.Router, due, func(err error) {
			if err == nil {
				w.pending = pending
			}
			w.auditSoon()
		})
	})
}

// review returns what is pending once the lines that are due have been mended, and the lines that are given up as
// short.
//
// Traffic makes new unclear lines and busy records for ever. What a recovery has left is there from the first audit on.
func (w *walker) review(found Findings) (pending map[cartLine]attempts, due, short []Difference, isDone bool) {
	pending, isDone = map[cartLine]attempts{}, true
	isLeftByRecovery := func(line cartLine) bool {
		_, wasPending := w.pending[line]
		return wasPending || w.pending == nil
	}
	for _, cart := range found.Awaited {
		if line := (cartLine{cart: cart}); isLeftByRecovery(line) {
			pending[line], isDone = attempts{}, false
		}
	}
	for _, d := range slices.Concat(found.Differences, found.Unclear) {
		line, isAtRest := cartLine{d.Cart, d.Key}, !d.WasBusy
		if d.Ahead || !isAtRest && !isLeftByRecovery(line) {
			continue
		}
		tried := w.pending[line]
		mayLackStock := !d.Unsold && tried.mendsAtRest >= mendsAtRest
		switch tried.sightings++; {
		case !d.LostSale && (mayLackStock || tried.sightings > mendsWhileBusy):
			short = append(short, d)
		case isAtRest:
			tried.mendsAtRest++
			due, isDone = append(due, d), false
		case tried.sightings >= sightingsToBelieve:
			due, isDone = append(due, d), false
		default:
			isDone = false
		}
		pending[line] = tried
	}
	return pending, due, short, isDone
}

func (w *walker) endPage(found Findings, short []Difference) {
	w.mu.Lock()
	if since := found.MayLackSalesSince; since != 0 {
		w.mending.salesSince = min(cmp.Or(w.mending.salesSince, since), since)
	}
	w.short = append(w.short, short...)
	w.mu.Unlock()
	if found.Next != nil {
		w.beginPage(*found.Next, w.page.End)
	} else {
		w.takeSpan()
	}
}
