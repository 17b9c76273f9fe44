package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// judgeLedger does by addition what the search does by trial, so that a lost or
// doubled count is named as such, and is found even where the search gives up.
func (k *keyHistory) judgeLedger(v *Verdict) {
	var last *event
	for _, e := range k.events {
		onHand, held, ok := e.counts()
		if !ok {
			continue
		}
		if held < 0 || held > onHand {
			v.Failf("%q: %s breaks 0 <= held <= on hand", k.key, e)
		}
		if last == nil || e.Call > last.Call {
			last = e
		}
	}
	if last == nil {
		return
	}
	least, most, ok := k.balance(last.Call)
	if !ok {
		return
	}
	v.Cases++
	onHand, held, _ := last.counts()
	if last.Command.Op == command.Scan && onHand == held && slices.ContainsFunc(k.events, isForced) {
		most = max(most, held) // a scan shows no shortfall
	}
	if onHand -= last.Result.Shortfall; onHand < least || onHand > most {
		v.Failf("%q: %d on hand at the end, but deliveries less sales come to between %d and %d", k.key, onHand, least, most)
	}
}

func isForced(e *event) bool { return e.Command.Force }

// counts returns the stock record that e read, if it read one.
func (e *event) counts() (onHand, held int64, ok bool) {
	switch res := &e.Result; {
	case e.Command.Op == command.StockGet && res.Code == command.OK:
		return res.N, res.Held, true
	case e.Command.Op == command.Scan && len(res.Items) == 1 && res.Items[0].Stock:
		return res.Items[0].N, res.Items[0].M, true
	}
	return 0, 0, false
}

// balance bounds the count that a read sent at the given time may find. A
// stock-take, a delete, or an id that may have been forgotten leaves no sum to make.
func (k *keyHistory) balance(at time.Duration) (least, most int64, ok bool) {
	for _, e := range k.events {
		if !e.mayHaveSucceeded() {
			continue
		}
		if e.repeat || e.Command.Op == command.StockSet || e.Command.Op == command.StockDel {
			return 0, 0, false
		}
		var low, high int64
		switch e.Command.Op {
		case command.StockAdd:
			low, high = e.Command.N, e.Command.N
		case command.Commit:
			smallest, largest := k.quantity(e.Command.ID)
			low, high = -largest, -smallest
		}
		if e.Return >= at {
			low, high = min(low, 0), max(high, 0)
		}
		least, most = least+low, most+high
	}
	return least, most, true
}

// quantity bounds what a hold is for. Several commands may have laid claim to
// its id: the one that was granted decides, and failing that any unanswered one may.
func (k *keyHistory) quantity(hold string) (smallest, largest int64) {
	for _, e := range k.events {
		switch c := &e.Command; {
		case c.Op != command.Reserve || c.ID != hold || !e.mayHaveSucceeded():
		case !e.unsure:
			return c.N, c.N
		default:
			smallest, largest = min(cmp.Or(smallest, c.N), c.N), max(largest, c.N)
		}
	}
	return smallest, largest
}

func (e *event) mayHaveSucceeded() bool { return e.unsure || e.Result.Code == command.OK }
