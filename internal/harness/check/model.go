package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// model says what may follow from a state. Holds expire and ids are forgotten
// unseen, so it follows several states at once; but it lets either happen only
// when an event could tell, since a state in which it has not can still get there.
type model struct {
	window  time.Duration
	horizon time.Duration // of the key's last answer
	budget  int           // steps left; below zero, every step fails

	waiveOrder, waiveTTL bool
	// shortestFirst tries only one of the ways in which overdue holds can expire. That
	// can find an order where there are too many to try, but never shows that there is none.
	shortestFirst bool
}

type kind uint8

const (
	absent kind = iota
	plain
	stock
)

// state is one key. Its slices are shared between states, and so never changed in place.
type state struct {
	kind        kind
	value       string
	count, held int64         // count is what is on hand, less the shortfall
	now         time.Duration // the true time is at least this
	ids         []memory      // by number; only live holds, and ids with events to come
	pipelines   []progress    // by number; only those with events to come
}

// phase is what an id stands for.
type phase uint8

const (
	unused  phase = iota
	counted       // an ADD, a SET or a DEL
	refused       // a RESERVE that held nothing
	live
	committed
	released
	expired
)

// memory is what a key knows of an id.
type memory struct {
	number, left int // left counts the events to come
	phase        phase
	first        *event // nil if that was a RELEASE
	code         command.Code
	n            int64
	settled      time.Duration // at the earliest; for a live hold, when it may expire
	longestTTL   int64         // of a hold and its extensions
}

// progress is how far a pipeline has come.
type progress struct{ number, left, place int }

func (s *state) onHand() int64    { return max(s.count, s.held) }
func (s *state) shortfall() int64 { return s.onHand() - s.count }

func (s *state) equal(o *state) bool {
	return s.kind == o.kind && s.value == o.value && s.count == o.count && s.held == o.held && s.now == o.now &&
		slices.Equal(s.ids, o.ids) && slices.Equal(s.pipelines, o.pipelines)
}

func (s *state) recall(id slot) memory {
	for _, m := range s.ids {
		if m.number == id.number {
			return m
		}
	}
	return memory{number: id.number, left: id.events}
}

func (s *state) remember(m memory) {
	s.ids = replace(s.ids, m, m.left > 0 || m.phase == live, func(m memory) int { return m.number })
}

// replace returns a copy of a sorted list with item put in or, unless keep, taken out.
func replace[T any](list []T, item T, keep bool, number func(T) int) []T {
	i, found := slices.BinarySearchFunc(list, number(item), func(t T, n int) int { return number(t) - n })
	if !found && !keep {
		return list
	}
	out := append(make([]T, 0, len(list)+1), list[:i]...)
	if keep {
		out = append(out, item)
	}
	if found {
		i++
	}
	return append(out, list[i:]...)
}

// step yields each state that can follow from e's taking effect in s with the answer that it got.
func (m *model) step(s state, e *event, yield func(state)) {
	m.budget--
	if m.budget < 0 || e.Return < s.now {
		return
	}
	s.now = max(s.now, e.Call)
	finish := func(s state) {
		if e.hasID() {
			id := s.recall(e.id)
			id.left--
			s.remember(id)
		}
		yield(s)
	}
	if e.pipeline.events > 1 && !m.waiveOrder {
		switch reached := s.advance(e); {
		case reached < e.after:
			return
		case reached > e.place:
			finish(s) // overtaken, which only an unsure event can be: it was never applied
			return
		}
	}
	m.lapse(s, e, func(s state) {
		apply(s, e, func(s state, res command.Result) {
			if e.unsure || sameAnswer(e.Command.Op, &res, &e.Result) {
				finish(s)
			}
		})
	})
}

// advance counts e into its pipeline, and returns the place that had been reached before.
func (s *state) advance(e *event) int {
	p := progress{number: e.pipeline.number, left: e.pipeline.events}
	if i := slices.IndexFunc(s.pipelines, func(q progress) bool { return q.number == p.number }); i >= 0 {
		p = s.pipelines[i]
	}
	reached := p.place
	p.left, p.place = p.left-1, max(p.place, e.place)
	s.pipelines = replace(s.pipelines, p, p.left > 0, func(p progress) int { return p.number })
	return reached
}

// lapse yields s, and whatever time may have made of s that could change e's answer.
func (m *model) lapse(s state, e *event, yield func(state)) {
	if e.Command.Op == command.Holds {
		for _, id := range s.ids {
			if m.due(id, e) && !listed(e, id) {
				m.expire(&s, id)
			}
		}
		yield(s)
		return
	}
	m.shed(s, e, yield)
	if !e.hasID() {
		return
	}
	if id := s.recall(e.id); m.due(id, e) {
		m.expire(&s, id)
		yield(s)
	}
	if id := s.recall(e.id); m.forgettable(id, e) {
		s.remember(memory{number: id.number, left: id.left})
		m.shed(s, e, yield)
	}
}

func (m *model) due(id memory, e *event) bool {
	return id.phase == live && (m.waiveTTL || id.settled <= min(e.Return, m.horizon))
}

func (m *model) expire(s *state, id memory) {
	if !m.waiveTTL {
		s.now = max(s.now, id.settled)
	}
	s.held -= id.first.Command.N
	id.phase = expired
	s.remember(id)
}

// forgettable reports whether e may find its id forgotten. A repeat that was
// sent within the window must be recognised, however long it was held up.
func (m *model) forgettable(id memory, e *event) bool {
	at := e.Call
	if !e.unsure && (e.Command.Op.OnHold() || e.Command.Op == command.StockStatus) {
		at = e.Return
	}
	return id.phase != unused && id.phase != live && at-id.settled >= m.window
}

// shed yields s, and s after each choice of expiries that frees as much as e needs.
func (m *model) shed(s state, e *event, yield func(state)) {
	yield(s)
	need := s.held - heldAtMost(&s, e)
	if need <= 0 {
		return
	}
	var due []memory
	var total int64
	for _, id := range s.ids {
		if m.due(id, e) {
			due, total = append(due, id), total+id.first.Command.N
		}
	}
	if m.shortestFirst {
		slices.SortStableFunc(due, func(a, b memory) int { return cmp.Compare(a.longestTTL, b.longestTTL) })
	}
	m.choose(s, due, need, total, yield)
}

func (m *model) choose(s state, due []memory, need, total int64, yield func(state)) {
	if need <= 0 {
		yield(s)
		return
	}
	for i := 0; i < len(due) && total >= need && m.budget >= 0; i++ {
		m.budget--
		quantity, next := due[i].first.Command.N, s
		total -= quantity
		m.expire(&next, due[i])
		m.choose(next, due[i+1:], need-quantity, total, yield)
		if m.shortestFirst {
			return
		}
	}
}

// heldAtMost is the most that can be held in s if e is to succeed with its answer.
func heldAtMost(s *state, e *event) int64 {
	if _, held, ok := e.counts(); ok {
		return held
	}
	return min(heldToBeGranted(s, e), heldToShow(s, e))
}

// heldToBeGranted is the most that can be held in s if e is not to be refused as insufficient.
func heldToBeGranted(s *state, e *event) int64 {
	switch c := &e.Command; {
	case !e.mayHaveSucceeded(), c.Force:
	case c.Op == command.StockAdd && c.N < 0:
		return s.count + c.N
	case c.Op == command.StockSet:
		return c.N
	case c.Op == command.StockDel:
		return 0
	case c.Op == command.Reserve && e.unsure:
		return s.count - c.N
	case c.Op == command.Reserve:
		return s.count - c.N - e.Result.N
	}
	return s.held
}

// heldToShow is the most that can be held in s if a write is to see the count on hand that it did.
// Under a shortfall that count falls with each expiry.
func heldToShow(s *state, e *event) int64 {
	conditional := e.mayGuardOnHand()
	switch {
	case e.Command.Op == command.StockAdd && !e.unsure && e.Result.Code == command.OK:
		return e.Result.N
	case conditional && e.mayHaveSucceeded() && e.Command.M != s.onHand():
		return e.Command.M
	case conditional && e.Command.M == s.onHand() && s.shortfall() > 0:
		return s.held - 1 // for a mismatch
	}
	return s.held
}

// listed reports whether a listing of holds shows id, or stops short of it.
func listed(e *event, id memory) bool {
	name, rows := id.first.Command.ID, e.Result.Items
	cut := e.Result.More || int64(len(rows)) == e.Command.N
	return name <= e.Command.ID || cut && (len(rows) == 0 || name > rows[len(rows)-1].Key) ||
		slices.ContainsFunc(rows, func(row command.Item) bool { return row.Key == name })
}
