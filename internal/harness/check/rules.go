package check

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// outcome receives a state and an answer that a command may lead to.
type outcome func(state, command.Result)

func coded(code command.Code) command.Result { return command.Result{Code: code} }

// apply is what the documents say of each command.
func apply(s state, e *event, may outcome) {
	c := &e.Command
	switch {
	case c.Op == command.Scan:
		may(s, command.Result{Items: s.rows()})
	case c.Op == command.StockStatus:
		may(s, command.Result{N: int64(s.recall(e.id).status())})
	case e.hasID():
		applyStockWrite(s, e, may)
	case c.Op == command.StockGet || c.Op == command.Holds:
		applyStockRead(s, e, may)
	case s.kind == stock:
		may(s, coded(command.WrongType))
		if c.Op == command.Exists {
			may(s, command.Result{Found: true}) // as in Redis, where it takes any type
		}
	default:
		res := s.applyPlain(c)
		may(s, res)
	}
}

func (s *state) rows() []command.Item {
	if s.kind == absent {
		return nil
	}
	return []command.Item{{Stock: s.kind == stock, Value: s.value, N: s.onHand(), M: s.held}}
}

func (s *state) applyPlain(c *command.Command) command.Result {
	found := s.kind == plain
	switch c.Op {
	case command.Set:
		if c.If == command.IfAbsent && found || c.If == command.IfPresent && !found ||
			c.If == command.IfEqual && (!found || s.value != c.Expect) {
			return command.Result{}
		}
		s.kind, s.value = plain, c.Value
		return command.Result{Found: true}
	case command.Del:
		s.kind, s.value = absent, ""
	case command.Incr:
		n, _ := strconv.ParseInt(s.value, 10, 64)
		if found && strconv.FormatInt(n, 10) != s.value {
			return coded(command.NotInteger)
		}
		if overflows(n, c.N) {
			return coded(command.Overflow)
		}
		s.kind, s.value = plain, strconv.FormatInt(n+c.N, 10)
		return command.Result{N: n + c.N}
	}
	return command.Result{Found: found, Value: s.value}
}

func overflows(n, delta int64) bool {
	return delta > 0 && n > math.MaxInt64-delta || delta < 0 && n < math.MinInt64-delta
}

func applyStockRead(s state, e *event, may outcome) {
	if s.kind == plain {
		may(s, coded(command.WrongType))
		return
	}
	res := command.Result{N: s.onHand(), Held: s.held, Shortfall: s.shortfall()}
	if e.Command.Op == command.Holds {
		for _, id := range s.ids {
			if id.phase == live && id.first.Command.ID > e.Command.ID {
				res.Items = append(res.Items, command.Item{Key: id.first.Command.ID, N: id.first.Command.N})
			}
		}
		slices.SortFunc(res.Items, func(a, b command.Item) int { return cmp.Compare(a.Key, b.Key) })
		res.Items = res.Items[:min(int64(len(res.Items)), e.Command.N)]
		if e.Result.More {
			res.Items = res.Items[:min(len(res.Items), len(e.Result.Items))]
		}
	}
	may(s, res)
}

func applyStockWrite(s state, e *event, may outcome) {
	id := s.recall(e.id)
	if s.kind == absent && id.phase == unused {
		// Whether a new command that changes no count leaves an empty record is not promised.
		created := s
		created.kind = stock
		applyStockWrite(created, e, may)
	}
	switch c := &e.Command; {
	case s.kind == plain && id.phase == unused && c.Op.OnHold():
		may(s, coded(command.WrongType))
	case c.Op == command.Extend:
		applyExtend(s, e, id, may)
	case c.Op == command.Commit:
		applyCommit(s, e, id, may)
	case c.Op == command.Release:
		applyRelease(s, e, id, may)
	case id.phase == unused:
		applyFirst(s, e, id, s.count, may)
		if e.mayGuardOnHand() && s.shortfall() > 0 {
			applyFirst(s, e, id, s.onHand(), may)
		}
	default:
		may(s, id.answer(c)) // whatever the key holds by now
	}
}

// answer is what an ADD, SET, DEL or RESERVE is told when its id is remembered.
func (id memory) answer(c *command.Command) command.Result {
	switch {
	case id.first == nil && c.Op == command.Reserve:
		return coded(command.Released)
	case id.first == nil || id.first.Command != *c:
		return coded(command.Conflict)
	case id.status() == command.IDReleased:
		return coded(command.Released)
	case id.phase == expired:
		return coded(command.Expired)
	}
	return command.Result{Code: id.code, N: id.n}
}

// status is what STOCK.STATUS says of an id.
func (id memory) status() command.IDStatus {
	if id.code != command.OK {
		return command.IDRefused
	}
	return [...]command.IDStatus{
		unused: command.IDUnknown, counted: command.IDApplied, live: command.IDHeld,
		committed: command.IDCommitted, released: command.IDReleased, expired: command.IDExpired,
	}[id.phase]
}

// applyFirst runs an ADD, SET, DEL or RESERVE with a new id, and remembers its answer. An IFEQ compares guardedCount.
func applyFirst(s state, e *event, id memory, guardedCount int64, may outcome) {
	c := &e.Command
	id.first, id.settled, id.phase = e, e.Call, counted
	if c.Op == command.Reserve {
		id.phase = refused
	}
	refusals := s.refusals(c, guardedCount)
	for _, code := range refusals {
		next := s
		id.code = code
		next.remember(id)
		may(next, coded(code))
	}
	if len(refusals) > 0 {
		return
	}
	s.kind = stock
	switch c.Op {
	case command.StockAdd:
		s.count += c.N
		id.n = s.onHand()
	case command.StockSet:
		s.count = c.N
	case command.StockDel:
		s.kind, s.count = absent, 0
	case command.Reserve:
		s.held += c.N
		id.n, id.phase = s.count-s.held, live
		id.prolong(e)
	}
	s.remember(id)
	may(s, command.Result{N: id.n})
}

// mayGuardOnHand reports whether e is a stock-take whose IFEQ may have ignored the shortfall, as before format 12.
func (e *event) mayGuardOnHand() bool {
	return e.BeforeFormat12 && e.Command.Op == command.StockSet && e.Command.If == command.IfEqual
}

// refusals lists the reasons to refuse an ADD, SET, DEL or RESERVE. Any one of them may be given.
func (s *state) refusals(c *command.Command, guardedCount int64) (codes []command.Code) {
	switch {
	case s.kind == plain:
		return []command.Code{command.WrongType}
	case c.Op == command.StockAdd && !c.Force && c.N < s.held-s.onHand():
		return []command.Code{command.Insufficient}
	case c.Op == command.StockAdd && (overflows(s.count, c.N) || s.count+c.N < s.held-math.MaxInt64):
		return []command.Code{command.Overflow}
	case c.Force:
	case c.Op == command.StockSet && c.N < s.held,
		c.Op == command.StockDel && s.held > 0,
		c.Op == command.Reserve && c.N > s.count-s.held:
		codes = append(codes, command.Insufficient)
	}
	if c.Op == command.StockSet && c.If == command.IfEqual && c.M != guardedCount {
		codes = append(codes, command.Mismatch)
	}
	return codes
}

// prolong makes a live hold last for the ttl of e, a RESERVE or an EXTEND.
func (id *memory) prolong(e *event) {
	id.settled = max(id.settled, e.Call+time.Duration(e.Command.M)*time.Millisecond)
	id.longestTTL = max(id.longestTTL, e.Command.M)
}

func applyExtend(s state, e *event, id memory, may outcome) {
	switch id.phase {
	case live:
		id.prolong(e)
		s.remember(id)
		may(s, coded(command.OK))
	case committed:
		may(s, coded(command.Committed))
	default:
		refuseUnheld(s, id, may)
	}
}

func applyCommit(s state, e *event, id memory, may outcome) {
	switch id.phase {
	case live:
		s.count -= id.first.Command.N
		s.end(id, committed, e)
		may(s, coded(command.OK))
	case committed:
		may(s, coded(command.OK))
	default:
		refuseUnheld(s, id, may)
	}
}

// refuseUnheld answers a COMMIT or an EXTEND of what is neither live nor sold.
func refuseUnheld(s state, id memory, may outcome) {
	switch id.phase {
	case released:
		may(s, coded(command.Released))
		if id.code != command.OK {
			may(s, coded(command.NoHold)) // it is a refused hold as well
		}
	case expired:
		may(s, coded(command.Expired))
	case counted:
		may(s, coded(command.Conflict))
		fallthrough
	default:
		may(s, coded(command.NoHold))
	}
}

func applyRelease(s state, e *event, id memory, may outcome) {
	switch id.phase {
	case committed:
		may(s, coded(command.Committed))
		return
	case counted:
		may(s, coded(command.Conflict))
	case live:
		s.end(id, released, e)
	case unused:
		id.settled = e.Call
		fallthrough
	case refused:
		id.phase = released
		s.remember(id)
	}
	may(s, coded(command.OK))
}

func (s *state) end(hold memory, how phase, e *event) {
	s.held -= hold.first.Command.N
	hold.phase, hold.settled = how, e.Call
	s.remember(hold)
}

// sameAnswer compares the parts of two results that mean something for op.
func sameAnswer(op command.Op, a, b *command.Result) bool {
	if a.Code != command.OK || b.Code != command.OK {
		return a.Code == b.Code
	}
	switch op {
	case command.Get:
		return a.Found == b.Found && a.Value == b.Value
	case command.Exists, command.Set, command.Del:
		return a.Found == b.Found
	case command.Incr, command.StockAdd, command.Reserve, command.StockStatus:
		return a.N == b.N
	case command.StockGet:
		return a.N == b.N && a.Held == b.Held && a.Shortfall == b.Shortfall
	case command.Holds:
		return slices.EqualFunc(a.Items, b.Items, func(x, y command.Item) bool { return x.Key == y.Key && x.N == y.N })
	case command.Scan:
		return slices.EqualFunc(a.Items, b.Items, func(x, y command.Item) bool {
			x.Key, x.Shortfall = y.Key, y.Shortfall // RANGE shows no shortfall
			return x == y
		})
	}
	return true
}
