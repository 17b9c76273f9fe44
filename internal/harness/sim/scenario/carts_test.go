package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/routing/cartaudit"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

func init() {
	verbs["cart"], verbs["stock"], verbs["gauges"] = (*story).cart, (*story).stock, (*story).gauges
	verbs["mark-step"] = (*story).markStep
	verbs["late-write"], verbs["late-note"] = (*story).lateWrite, (*story).lateNote
	verbs["delay-mend"] = func(s *story, _ line) string { s.DelaysMend = true; return "" }
	verbs["await-mend"] = (*story).awaitMend
	verbs["audit-carts"], verbs["many-carts"] = (*story).auditCarts, (*story).manyCarts
}

var cartOps = map[string]command.Op{
	"reserve": command.CartReserve, "extend": command.CartExtend, "commit": command.CartCommit, "get": command.CartGet,
	"sell": command.CartSell, "release": command.CartRelease, "adjust": command.StockAdjust,
}

func (l line) cartName() string { return arg(l, "name", "m") }

// cartCommand takes each argument of one letter, such as a=2, for a line.
func (l line) cartCommand(op command.Op) command.Command {
	c := command.Command{Op: op}
	for _, a := range l.CmdArgs {
		if len(a.Key) == 1 && len(a.Vals) == 1 {
			quantity, _ := strconv.ParseInt(a.Vals[0], 10, 64)
			c.Value += string(command.AppendLines(nil, command.Line{Key: a.Key, Quantity: quantity}))
		}
	}
	if op.HasLines() && op != command.StockAdjust {
		c.N = arg[int64](l, "version", 1)
	}
	if op == command.CartReserve || op == command.CartExtend {
		c.M = l.duration("ttl", time.Hour).Milliseconds()
	}
	return c
}

func (s *story) submit(key string, c command.Command, done func(*command.Call)) {
	q := command.Request{Key: key, Commands: []command.Command{c}}
	s.client.Submit([]*command.Call{{Request: q, Caller: command.CallerFunc(done)}})
}

// ask returns as soon as the answer has come, so that the story's next line can still meet what is under way.
func (s *story) ask(key string, c command.Command) (answered *command.Call) {
	s.submit(key, c, func(call *command.Call) { answered = call })
	if !s.Await(100*time.Microsecond, limit, func() bool { return answered != nil }) {
		s.Failf("no answer came")
		return &command.Call{Reply: command.Reply{Status: command.Unknown}}
	}
	return answered
}

func (s *story) cart(l line) string {
	c := l.cartCommand(cartOps[l.word(0)])
	if !l.HasArg("background") {
		return describeCart(s.ask(l.cartName(), c))
	}
	answer := new(string)
	s.submit(l.cartName(), c, func(call *command.Call) { *answer = describeCart(call) })
	s.background = append(s.background, answer)
	s.Run(50 * time.Millisecond)
	return ""
}

func describeCart(call *command.Call) string {
	if call.Status != command.Done {
		return describe(call)
	}
	c, result := &call.Commands[0], &call.Results[0]
	text := result.Code.String()
	for _, short := range result.Shortages(c) {
		text += fmt.Sprintf(", line %d has %d", short.Line, short.Available)
	}
	if cart := result.Cart(); c.Op == command.CartGet && result.Found {
		left := (time.Duration(cart.MillisLeft) * time.Millisecond).Round(time.Minute)
		return fmt.Sprintf("%v version=%d tried=%d left=%v %v",
			cart.State, cart.Version, cart.LastTried, left, cart.Lines)
	} else if c.Op == command.CartGet && result.Code == command.OK {
		return "none"
	}
	return text
}

func (s *story) stock(l line) string {
	var counts []string
	for _, key := range l.CmdArgs {
		counts = append(counts, key.Key+": "+describe(s.ask(key.Key, command.Command{Op: command.StockGet})))
	}
	return strings.Join(counts, ", ")
}

// manyCarts reserves that many carts with the same lines, a hundred at a time, and counts the answers.
func (s *story) manyCarts(l line) string {
	count, open, answers := arg(l, "count", 1), 0, map[string]int{}
	for i := range count {
		s.ids++
		open++
		s.submit(fmt.Sprint("m", s.ids), l.cartCommand(command.CartReserve), func(call *command.Call) {
			answers[describeCart(call)]++
			open--
		})
		if i%100 == 99 || i == count-1 {
			s.Require("every answer comes", limit, func() bool { return open == 0 })
		}
	}
	return fmt.Sprint(answers)
}

func (s *story) gauges(l line) string {
	var tally carts.Tally
	var owed int64
	s.Run(100 * time.Millisecond)
	for _, m := range s.Machines {
		if m.Member() != nil {
			stats := m.Member().Carts.Stats()
			tally, owed = tally.Plus(stats.Tally), owed+stats.OwedLines
		}
	}
	if l.HasArg("owed-below") {
		return fmt.Sprint(owed < arg[int64](l, "owed-below", 0))
	}
	return fmt.Sprintf("open=%d owed=%d short=%d", tally.OpenCarts, owed, tally.ShortKeys)
}

func (s *story) markStep(l line) string {
	peek := s.ask(l.cartName(), command.Command{Op: command.CartPeek})
	s.markedStep = carts.GlimpseOf(&peek.Results[0]).Step
	return ""
}

func (s *story) timeAhead(l line, byDefault time.Duration) command.LogicalTime {
	return command.LogicalTimeOf(s.Machines[0].Member().Clock.Now() + l.duration("ahead", byDefault))
}

// lateWrite stands for a copy of the marked step's write to a line, which the network or a deposed leader has held up.
// With forged, it is dated after all that the line has taken, and so does what a recovery that lost writes would.
func (s *story) lateWrite(l line) string {
	write := carts.Write{Step: s.markedStep, Hold: arg[int64](l, "hold", 0)}
	if l.HasArg("forged") {
		write.Step = s.timeAhead(l, time.Second)
	}
	if write.Sell = arg[int64](l, "sell", 0); write.Sell != 0 {
		write.SoldAt = write.Step
	}
	call := s.ask(l.key(), command.Command{Op: command.CartLine, ID: l.cartName(), Value: string(write.Append(nil))})
	if call.Status == command.Done && carts.ReplyOf(&call.Results[0]).TooOld {
		return "too old"
	}
	return describe(call)
}

// lateNote likewise stands for a note which says that every line took the marked step.
func (s *story) lateNote(l line) string {
	note := carts.Note{Step: s.markedStep, Latest: s.timeAhead(l, 0)}
	return describe(s.ask(l.cartName(), command.Command{Op: command.CartNote, Value: string(note.Append(nil))}))
}

func describeDifference(d cartaudit.Difference) string {
	d.WrittenAt = 0
	unset := strings.NewReplacer(
		" Unsold:false", "", " LostSale:false", "", " Ahead:false", "", " WasBusy:false", "", " WrittenAt:0", "",
	)
	return unset.Replace(fmt.Sprintf("\n%+v", d))
}

// awaitMend waits until the cluster has mended its carts by itself, and shows the lines that it has found to differ.
func (s *story) awaitMend(line) (text string) {
	s.DelaysMend = false
	s.Require("the mend ends", limit, func() bool {
		leader, _ := s.Leader(keyspace.DirectoryRange)
		isMending := func(m *cluster.Machine) bool { return m.Member() != nil && m.Member().Directory.RecoveryIsUnfinished() }
		if leader == nil || slices.ContainsFunc(s.Machines, isMending) {
			return false
		}
		text = "mended"
		for _, d := range cartaudit.DecodeReport(leader.Member().Directory.MendReport()).Differences {
			text += describeDifference(d)
		}
		return true
	})
	return text
}

func (s *story) auditCarts(l line) string {
	var text string
	var differences []cartaudit.Difference
	lines, ended := 0, false
	var salesSince command.LogicalTime
	var mayLack []command.LogicalTime
	var page func(from carts.Cursor)
	page = func(from carts.Cursor) {
		cartaudit.Run(s.client, cartaudit.Request{From: from, SalesSince: salesSince}, func(f cartaudit.Findings, err error) {
			if f.MayLackSalesSince != 0 {
				mayLack = append(mayLack, f.MayLackSalesSince)
			}
			for _, d := range f.Differences {
				text, differences = text+describeDifference(d), append(differences, d)
			}
			for _, loss := range f.Losses {
				text += fmt.Sprintf("\nlost: %+v", loss)
			}
			if err != nil {
				text += "\n" + err.Error()
			}
			if lines, ended = lines+f.Lines, f.Next == nil; !ended {
				page(*f.Next)
			}
		})
	}
	page(carts.Cursor{})
	s.Require("the audit ends", limit, func() bool { return ended })
	if len(mayLack) > 0 {
		salesSince, ended = slices.Min(mayLack), false
		page(carts.Cursor{})
		s.Require("the audit of sales ends", limit, func() bool { return ended })
	}
	if l.HasArg("mend") {
		cartaudit.Mend(s.client, differences, func(error) {})
	}
	s.Run(100 * time.Millisecond)
	return fmt.Sprint(lines, " lines", text)
}
