package check

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/larchkv/larch/internal/base/command"
)

// judgeOrder searches for an order of the key's events that explains every
// answer. If there is none, it waives one promise at a time to learn which broke.
func (k *keyHistory) judgeOrder(r *Report, opts Options) {
	k.number()
	strict := model{window: opts.IDWindow, budget: opts.Budget}
	for _, e := range k.events {
		if e.unsure {
			continue
		}
		strict.horizon = max(strict.horizon, e.Return)
		r.Of(Linearizable).Cases++
		if e.place > 1 {
			r.Of(PipelineOrder).Cases++
		}
		if (e.Command.Op == command.Reserve || e.Command.Op == command.Extend) && e.Result.Code == command.OK {
			r.Of(HoldsLast).Cases++
		}
	}
	k = k.withoutEchoes()
	switch k.search(strict) {
	case porcupine.Ok:
		return
	case porcupine.Unknown:
		// While a range's clock stands still, holds pile up, and then they go in the order of their ttls.
		guess := strict
		guess.shortestFirst = true
		if k.search(guess) == porcupine.Ok {
			return
		}
		r.Of(Linearizable).fail(Failure{Key: k.key, Text: fmt.Sprintf(
			"%q: gave up the search through %d events after %d steps", k.key, len(k.events), opts.Budget)})
		return
	}
	anyOrder, anyTTL := strict, strict
	anyOrder.waiveOrder, anyTTL.waiveTTL = true, true
	broken := Linearizable
	if k.search(anyOrder) == porcupine.Ok {
		broken = PipelineOrder
	} else if k.search(anyTTL) == porcupine.Ok {
		broken = HoldsLast
	}
	if v := r.Of(broken); len(v.Examples) < maxExamples {
		v.fail(k.explain(strict))
	} else {
		v.Failures++
	}
}

// withoutEchoes leaves out each read that began no later and ended no sooner than
// another with the same answer. Any order that explains the other explains it too,
// right beside it; and each read that waited out an outage would double the search.
func (k *keyHistory) withoutEchoes() *keyHistory {
	free := func(e *event) bool {
		return !e.unsure && e.pipeline.events <= 1 && (e.Command.Op == command.Get || e.Command.Op == command.StockGet)
	}
	reads := slices.DeleteFunc(slices.Clone(k.events), func(e *event) bool { return !free(e) })
	slices.SortStableFunc(reads, func(a, b *event) int { return cmp.Or(cmp.Compare(a.Call, b.Call), cmp.Compare(b.Return, a.Return)) })
	echo := map[*event]bool{}
	for i, outer := range reads {
		for _, inner := range reads[i+1:] {
			if inner.Call > outer.Return {
				break
			}
			if inner.Return <= outer.Return && inner.Command.Op == outer.Command.Op && sameAnswer(inner.Command.Op, &inner.Result, &outer.Result) {
				echo[outer] = true
				break
			}
		}
	}
	rest := *k
	rest.events = slices.DeleteFunc(slices.Clone(k.events), func(e *event) bool { return echo[e] })
	return &rest
}

func (k *keyHistory) search(m model) porcupine.CheckResult {
	switch {
	case porcupine.CheckOperations(m.porcupine(), k.operations(m.horizon)):
		return porcupine.Ok
	case m.budget < 0:
		return porcupine.Unknown
	}
	return porcupine.Illegal
}

// operations ends unknown outcomes just after the horizon, which is as good as never and can be drawn.
func (k *keyHistory) operations(horizon time.Duration) []porcupine.Operation {
	ops := make([]porcupine.Operation, len(k.events))
	for i, e := range k.events {
		ops[i] = porcupine.Operation{Input: e, Call: int64(e.Call), Return: int64(min(e.Return, max(horizon+1, e.Call)))}
	}
	return ops
}

// stack packs ops into as few rows as it can. With a row for each client, a picture is mostly empty.
func stack(ops []porcupine.Operation) []porcupine.Operation {
	byCall := make([]*porcupine.Operation, len(ops))
	for i := range ops {
		byCall[i] = &ops[i]
	}
	slices.SortStableFunc(byCall, func(a, b *porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	var busyUntil []int64
	for _, o := range byCall {
		o.ClientId = slices.IndexFunc(busyUntil, func(t int64) bool { return t < o.Call })
		if o.ClientId < 0 {
			o.ClientId, busyUntil = len(busyUntil), append(busyUntil, 0)
		}
		busyUntil[o.ClientId], o.Metadata = o.Return, fmt.Sprint("client ", o.Input.(*event).Client)
	}
	return ops
}

// explain draws a failed search, and names the first answer that its longest order could not reach.
func (k *keyHistory) explain(m model) Failure {
	rules := m.porcupine()
	_, info := porcupine.CheckOperationsVerbose(rules, stack(k.operations(m.horizon)), 0)
	var stuck *event
	longest := -1
	for _, order := range append(info.PartialLinearizations()[0], nil) {
		// Porcupine lists them in no fixed order, so ties need a rule.
		e := k.firstLeftOut(order)
		if len(order) > longest || len(order) == longest && e.Return > stuck.Return {
			stuck, longest = e, len(order)
		}
	}
	f := Failure{Key: k.key, Text: fmt.Sprintf("%q: no order explains %s, sent by client %d at %v and answered at %v",
		k.key, stuck, stuck.Client, stuck.Call, stuck.Return)}
	var page bytes.Buffer
	if porcupine.Visualize(rules, info, &page) == nil {
		f.Picture = page.Bytes()
	}
	return f
}

func (k *keyHistory) firstLeftOut(order []int) (first *event) {
	placed := make([]bool, len(k.events))
	for _, i := range order {
		placed[i] = true
	}
	for i, e := range k.events {
		if !placed[i] && (first == nil || e.Return < first.Return) {
			first = e
		}
	}
	return first
}

func (m *model) porcupine() porcupine.Model {
	rules := porcupine.NondeterministicModel{
		Init: func() []any { return []any{&state{}} },
		Step: func(s, e, _ any) (next []any) {
			m.step(*s.(*state), e.(*event), func(s state) { next = append(next, &s) })
			return next
		},
		Equal:             func(a, b any) bool { return a.(*state).equal(b.(*state)) },
		DescribeOperation: func(e, _ any) string { return e.(*event).String() },
		DescribeState:     func(s any) string { return s.(*state).String() },
	}
	return rules.ToModel()
}
