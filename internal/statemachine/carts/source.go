package carts

import (
	"cmp"
	"iter"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// This file has a change choose its keys, for a CartSource.
//
// Such a change may take several steps. In each, every line of the command that is not yet full asks one key for as much
// as that can give of what the line still needs. A key that gives less holds what it gave, and remembers that answer
// as it would a refusal. The write still says what the line must hold at most, and not by how much to grow, so no late
// or repeated copy takes twice. If every key gives all, the step is an ordinary one, and its note grants the change.
//
// The record's Plan is the command's lines. Each has become a count of the keys that it has left behind, which names them
// in a refusal, and those that remain. The first of those is being asked, and its item's Want is what the line needs.
//
// A line that has been short once may have a long way to go. So the driver then reads its later keys, all at once, and the
// note names those that had nothing to give. The line passes over them unasked. That can take nothing, however late it comes.
//
// Invariant: a line that has run out of keys has its minimum. So if all the keys of a step say yes, the change is granted.

// planLine is one line of a Plan.
type planLine struct {
	command.SourceLine     // with the keys that remain, or none if it is done
	first, passed      int // the index of its first key among the command's NamedKeys, and how many it has left behind
}

func (l *planLine) append(b []byte) []byte {
	line := command.AppendSourceLines(make([]byte, 0, 1024), l.SourceLine) // on the stack, and enough for most lines
	return wire.Bytes(wire.Len(wire.Len(b, l.first), l.passed), line)
}

// plan decodes the lines that are not done.
func (r *Record) plan() (lines []planLine) {
	for in := wire.ReadString(r.Plan); in.More(); {
		line := planLine{first: int(in.Uint()), passed: int(in.Uint())}
		for _, l := range command.SourceLines(in.Text()) {
			if l.Keys = slices.Clone(l.Keys); len(l.Keys) > 0 {
				line.SourceLine = l
				lines = append(lines, line)
			}
		}
	}
	return lines
}

// KeySet has some of a command's NamedKeys, by their indexes.
type KeySet [command.MaxCartLines / 64]uint64

// Add puts a key in the set.
func (s *KeySet) Add(index int) { s[index/64] |= 1 << (index % 64) }

// Has reports whether a key is in the set.
func (s *KeySet) Has(index int) bool { return s[index/64]>>(index%64)&1 != 0 }

// LaterKey is a key to which a line may yet turn.
type LaterKey struct {
	Key   string
	Index int   // among the command's NamedKeys
	Keep  int64 // the line's
}

// IsEmpty reports whether the answer to a StockGet of the key shows that it has nothing to give.
func (k LaterKey) IsEmpty(counts *command.Result) bool {
	return counts.Code == command.OK && counts.N-counts.Held <= k.Keep
}

// LaterKeys yields those that are worth reading for a Note's Empty.
func (r *Record) LaterKeys() iter.Seq[LaterKey] {
	return func(yield func(LaterKey) bool) {
		for _, l := range r.plan() {
			for i := 1; l.passed > 0 && i < len(l.Keys); i++ {
				if !yield(LaterKey{l.Keys[i], l.first + l.passed + i, l.Keep}) {
					return
				}
			}
		}
	}
}

// turn has a line leave its first key, and then any that are empty. A key of which the cart holds units still has those to
// give. A record in doubt passes over none, since a key may be empty by a sale that the record has lost.
func (r *Record) turn(l *planLine, empty *KeySet) {
	l.Keys, l.passed = l.Keys[1:], l.passed+1
	for len(l.Keys) > 0 && empty.Has(l.first+l.passed) && r.Held(l.Keys[0]) == 0 && r.Doubt == (Doubt{}) {
		l.Keys, l.passed = l.Keys[1:], l.passed+1
	}
}

// beginPlan has each of a command's lines turn to its first key.
func (r *Record) beginPlan(encoded string) {
	plan := make([]byte, 0, len(encoded)+len(encoded)/4) // which leaves room for the counts before each line
	named := 0
	for _, l := range command.SourceLines(encoded) {
		if line := (planLine{SourceLine: l, first: named}); r.ask(&line, l.Quantity) {
			plan = line.append(plan)
		}
		named += len(l.Keys)
	}
	r.Plan = wire.View(plan)
}

// ask has a line want some units of its first remaining key. It reports false if the cart holds those already.
func (r *Record) ask(l *planLine, need int64) (isAsked bool) {
	it := r.item(l.Keys[0])
	if it.Want = need; it.Held >= need {
		return false
	}
	it.UpTo, it.Keep, it.Owed = true, l.Keep, true
	return true
}

// takeShortfalls ends a step of a Plan in which some key has not given all. If the note is TooOld, the keys that have
// not refused are asked again.
func (r *Record) takeShortfalls(n *Note, at Moment) {
	lines := r.plan()
	refusals := make([]Refusal, len(lines)) // found first, since new items move the others
	for i, l := range lines {
		place, _ := r.find(l.Keys[0])
		refusals[i] = n.refusal(place)
	}
	for i := range r.Items { // a check after a recovery has asked other lines too
		r.Items[i].Owed = r.Items[i].Owed && n.TooOld
	}

	var plan, shortages []byte
	code := command.OK
	for i := range lines {
		l, refusal := &lines[i], refusals[i]
		it := r.item(l.Keys[0])
		if refusal.Code == command.OK && n.TooOld {
			plan = l.append(plan)
			continue
		}
		it.UpTo, it.Keep, it.Owed = false, 0, false
		switch refusal.Code {
		case command.OK:
		case command.Insufficient:
			need := it.Want - min(max(refusal.Available, 0), it.Want)
			it.Want -= need
			if r.turn(l, &n.Empty); len(l.Keys) > 0 && need > 0 && r.ask(l, need) {
				plan = l.append(plan)
			} else if got := l.Quantity - need; len(l.Keys) == 0 && got < l.Min && code != command.WrongType {
				code, shortages = command.Insufficient, command.AppendShortage(shortages, l.first, got)
			}
		case command.NoSpace:
			it.Want, code = 0, cmp.Or(code, command.NoSpace)
		default: // what the caller must mend comes before what may pass
			if it.Want = 0; code != command.WrongType {
				code, shortages = command.WrongType, nil
			}
			shortages = command.AppendShortage(shortages, l.first+l.passed, 0)
		}
	}
	r.Plan, r.Step = wire.View(plan), at.Time
	switch {
	case code != command.OK:
		r.refusePlan(code, shortages, n, at)
	case r.Settled():
		r.grant(at)
	}
}

// refusePlan has the keys go back that have given units. Those that the plan was about to ask have been sent nothing,
// unless they are being asked again.
func (r *Record) refusePlan(code command.Code, shortages []byte, n *Note, at Moment) {
	asksAgain := n.TooOld
	for i := range r.Items {
		it := &r.Items[i]
		it.Owed = grows(it.Held, it.Want) && (!it.UpTo || asksAgain)
		it.Want, it.UpTo, it.Keep = 0, false, 0
	}
	if holdsUnits := !r.Settled() && r.Sourcing != ""; r.mayYield(n, code, holdsUnits, at) {
		r.yield(shortages, at)
		return
	}
	r.giveUpChange(code, shortages, at)
}

// withAllocation gives the answer to a CartSource that was granted the lines that the cart holds.
func (r *Record) withAllocation(result command.Result) command.Result {
	if result.Code != command.OK {
		return result
	}
	var lines []byte
	for _, it := range r.Items {
		lines = command.AppendLines(lines, command.Line{Key: it.Key, Quantity: it.Held})
	}
	return command.Result{Value: wire.View(lines)}
}

// gives returns how much of what a write asks for the line is to hold. Units that it holds already are not taken anew.
func (s *Shelf) gives(w Write) int64 {
	if !w.UpTo || s.Row.Kind == rules.Plain {
		return w.Hold
	}
	return min(w.Hold, max(s.Line.Held, 0)+max(s.Row.Available()-w.Keep, 0))
}

// staysAtHome reports whether a CartSource will be decided without a key on which the record cannot embed a line.
func staysAtHome(r *Record, q *Request, home Range) bool {
	isAway := func(key string) bool { return !home.Embeds(key) }
	for _, l := range command.SourceLines(q.Value) {
		away, need := slices.IndexFunc(l.Keys, isAway), l.Quantity
		for i := 0; i < away && need > 0; i++ {
			shelf := home.Shelf(l.Keys[i], false, false)
			shelf.embed(r.Held(l.Keys[i]))
			need -= shelf.gives(Write{Hold: need, UpTo: true, Keep: l.Keep})
		}
		if away >= 0 && need > 0 {
			return false
		}
	}
	return true
}
