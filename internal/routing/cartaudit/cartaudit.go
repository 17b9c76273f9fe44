// Package cartaudit compares the records of carts with their lines, for `larch verify` and for the mend that follows
// `larch recover`.
//
// The two lie in different ranges, and cannot be read at one moment. But while a record is settled and stays at one
// step, none of its lines may change. So a difference counts only if the line was read between two reads of the record
// that both found it so. Traffic can thus never make one. It can keep one from being confirmed, for as long as it lasts,
// so a busy cart's line that was seen neither to agree nor to change is reported apart, as unclear.
//
// A name that has no record at both reads may have had one between them, since a first change that is withdrawn leaves
// none. Its line is therefore read once more, and counts only if it has taken no write since before the second read.
//
// Records and lines differ only after `larch recover` has lost writes, or if Larch has a bug.
package cartaudit

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// Difference is a line that does not hold what its record says, or has not made its record's sale.
type Difference struct {
	Cart, Key        string
	InRecord, InLine int64
	Unsold           bool
	// LostSale says that the key has made a sale which the record has lost. A mend ends the cart as lost.
	LostSale bool
	// Ahead says the same of a record of format 10. Its line rightly holds less, and is not mended.
	Ahead bool
	// WasBusy says that the record was at work, so that the line may only have awaited a write.
	WasBusy bool
	// WrittenAt is the time of a line that holds units for a record at rest, or zero.
	WrittenAt command.LogicalTime
}

// Loss is a cart that a person must look at, since no mend can make its record and its keys agree on what was sold.
type Loss struct {
	Cart string
	Key  string // one that has made a sale for the cart, or empty
}

// Request is one page of an audit.
type Request struct {
	From carts.Cursor
	End  string // the key before which the audit ends, or empty
	// SalesSince, unless it is zero, has the page compare sales instead: those that records and keys have made since then.
	SalesSince command.LogicalTime
	// ListsAwaited asks for Findings.Awaited.
	ListsAwaited bool
}

// Findings is what one page has shown.
type Findings struct {
	Lines       int // that the page's keys have
	Differences []Difference
	// Unclear lines seemed to differ while their records were at work. Most only await a write, or its note.
	Unclear []Difference
	Losses  []Loss
	Awaited []string      // the carts for which carts.Record.IsAwaitedByMend holds
	Next    *carts.Cursor // nil at the end
	// MayLackSalesSince is not zero if the page's range has lately been recovered. All keys should then be audited again,
	// with the earliest such time for SalesSince.
	MayLackSalesSince command.LogicalTime
}

// Run audits one page through a node's router. It never blocks, and calls done once, on any goroutine.
func Run(via command.Submitter, request Request, done func(Findings, error)) {
	p := &page{Request: request, via: via, done: done}
	list := command.Command{
		Op: command.CartList, Value: p.From.Name, End: p.End, N: int64(p.SalesSince), M: carts.MaxListBytes,
	}
	if p.ListsAwaited {
		list.ID = carts.ListsAwaited
	}
	p.send([]command.Request{one(cmp.Or(p.From.Key, "\x00"), list)}, func(results []command.Result) {
		p.compare(&results[0])
	})
}

// Mend has the record of each line that differs write to it again. That frees what the record does not know of, makes
// a sale that the line has lost, and reserves what it lacks if there is stock. It does not wait for those writes.
// A record in the midst of a change does nothing, so only another audit shows that a line has been mended.
//
// While a record is at work on a mend, its other lines are at most unclear.
func Mend(via command.Submitter, differences []Difference, done func(error)) {
	differences = slices.DeleteFunc(slices.Clone(differences), func(d Difference) bool { return d.Ahead })
	failures := make([]error, len(differences))
	var begun, open atomic.Int64
	open.Store(linesAtOnce)
	var mendNext func()
	mendNext = func() {
		i := int(begun.Add(1)) - 1
		if i < len(differences) {
			p := &page{via: via, done: func(_ Findings, err error) {
				failures[i] = err
				mendNext()
			}}
			p.listSales(differences[i], "", nil)
		} else if open.Add(-1) == 0 {
			done(cmp.Or(failures...))
		}
	}
	for range linesAtOnce {
		mendNext()
	}
}

// linesAtOnce bounds a Mend's memory, since each line has all the part sales of its cart on its key.
const linesAtOnce = 256

// listSales adds to some sales of a line those from a place among its cart's receipts on, and then mends it.
func (p *page) listSales(d Difference, from string, sales []command.Item) {
	list := command.Command{
		Op: command.CartList, Expect: d.Key, Value: from, End: d.Cart + "\x00", N: 1, M: carts.MaxListBytes,
	}
	p.send([]command.Request{one(d.Cart, list)}, func(results []command.Result) {
		sales = append(sales, results[0].Items...)
		if next, err := carts.DecodeCursor(results[0].Value); results[0].More && err == nil && next.Key == d.Cart {
			p.listSales(d, next.Name, sales)
			return
		}
		slices.SortFunc(sales, func(a, b command.Item) int { return cmp.Compare(a.M, b.M) })
		p.mend(d, sales)
	})
}

// mend sends a line a late copy of each sale's write, in order, which sells only if the line has missed the first.
// The record's own write comes last, and leaves the line holding what it should.
func (p *page) mend(d Difference, sales []command.Item) {
	if len(sales) == 0 {
		mend := one(d.Cart, command.Command{Op: command.CartMend, Value: d.Key, N: int64(d.WrittenAt)})
		p.send([]command.Request{mend}, func([]command.Result) { p.done(Findings{}, nil) })
		return
	}
	again := one(d.Key, command.Command{Op: command.CartLine, ID: d.Cart, Value: sales[0].Value, N: sales[0].N})
	p.send([]command.Request{again}, func([]command.Result) { p.mend(d, sales[1:]) })
}

type page struct {
	Request
	via      command.Submitter
	done     func(Findings, error)
	found    Findings
	suspects []suspect
}

// suspect is a cart and a key that have yet to be seen to agree.
type suspect struct {
	cart, key    string
	listedAsLine bool
	record, line carts.Glimpse
	soldAt       int64 // as the record was listed
	lineChanged  bool  // between two reads
	busy         bool  // the record was at work while the line was read
}

func (s *suspect) agrees() bool {
	if s.soldAt != 0 {
		return !s.line.Unsold
	}
	return s.record.Held == s.line.Held
}

func (s *suspect) isAhead() bool {
	// If the record's last step was a sale, a line that has taken it holds less only for an earlier one that was lost.
	knowsMore := s.line.SoldAt > s.record.SoldAt || s.line.SoldAt == s.record.Step
	return s.soldAt == 0 && s.record.SoldAt != 0 && knowsMore && s.line.Held < s.record.Held
}

func (s *suspect) peekRecord() command.Request {
	return one(s.cart, command.Command{Op: command.CartPeek, Value: s.key, N: s.soldAt})
}

func (s *suspect) peekLine() command.Request {
	return one(s.key, command.Command{Op: command.CartPeek, ID: s.cart, N: s.soldAt})
}

// peekUnlisted asks the side that the page did not list.
func (s *suspect) peekUnlisted() command.Request {
	if s.listedAsLine {
		return s.peekRecord()
	}
	return s.peekLine()
}

func one(key string, c command.Command) command.Request {
	return command.Request{Key: key, Commands: []command.Command{c}}
}

// compare looks up the other side of all that a page has listed. Nearly all agree at once.
func (p *page) compare(list *command.Result) {
	if next, err := carts.DecodeCursor(list.Value); list.More && err == nil {
		p.found.Next = &next
	}
	p.found.MayLackSalesSince = command.LogicalTime(list.N)
	var salesOfKeys []command.Item
	for _, it := range list.Items {
		switch listed := (carts.Glimpse{Held: it.N}); {
		case carts.IsLostItem(&it):
			p.found.Losses = append(p.found.Losses, Loss{Cart: it.Value})
		case carts.IsAwaitedItem(&it):
			p.found.Awaited = append(p.found.Awaited, it.Value)
		case it.Stock && p.SalesSince != 0:
			salesOfKeys = append(salesOfKeys, it)
		default:
			p.suspects = append(p.suspects, suspect{
				cart: it.Value, key: it.Key, listedAsLine: it.Stock, record: listed, line: listed, soldAt: it.M,
			})
			if it.Stock {
				p.found.Lines++
			}
		}
	}
	p.findLostSales(salesOfKeys, p.compareSuspects)
}

// findLostSales asks the records whether they have the sales that the page's keys remember, and then goes on.
// One look is enough, since a record decides a sale before any key makes it.
func (p *page) findLostSales(sales []command.Item, then func()) {
	requests := make([]command.Request, len(sales))
	for i, it := range sales {
		sale := carts.LastSale{At: command.LogicalTime(it.M), Recovery: keyspace.Generation(it.N)}
		requests[i] = one(it.Value, command.Command{Op: command.CartPeek, Value: it.Key, Expect: string(sale.Append(nil))})
	}
	p.send(requests, func(results []command.Result) {
		for i, it := range sales {
			switch carts.GlimpseOf(&results[i]).Knowledge {
			case carts.LacksSale:
				p.found.Differences = append(p.found.Differences, Difference{Cart: it.Value, Key: it.Key, LostSale: true})
			case carts.CannotMend:
				p.found.Losses = append(p.found.Losses, Loss{it.Value, it.Key})
			}
		}
		then()
	})
}

func (p *page) compareSuspects() {
	p.sift((*suspect).peekUnlisted, func(s *suspect, other carts.Glimpse) (cleared bool) {
		if p.SalesSince != 0 {
			return !other.Unsold
		}
		if s.listedAsLine {
			s.record = other
		} else {
			s.line = other
		}
		return s.agrees()
	}, p.confirm)
}

// confirm reads the record, the line, the record again, and the line again.
func (p *page) confirm() {
	noteRecord := func(s *suspect, record carts.Glimpse) (cleared bool) {
		s.record = record
		return record.Unsettled && s.soldAt != 0
	}
	noteLine := func(s *suspect, line carts.Glimpse) (cleared bool) {
		s.line, s.lineChanged = line, line.Held != s.line.Held
		return s.agrees()
	}
	noteWork := func(s *suspect, record carts.Glimpse) (cleared bool) {
		// A sale that the record no longer owed must have been made, whatever the cart has done since.
		if s.busy = s.soldAt == 0 && (record.Unsettled || record != s.record); !s.busy {
			return false
		}
		s.record = record
		return s.agrees() || s.lineChanged // a write says all that a line must hold, so any write mends it
	}
	wasWritten := func(s *suspect, line carts.Glimpse) (cleared bool) {
		hasNoRecord := s.soldAt == 0 && s.record.Step == 0
		return hasNoRecord && (line.Held != s.line.Held || line.WrittenAt != s.line.WrittenAt)
	}
	p.sift((*suspect).peekRecord, noteRecord, func() {
		p.sift((*suspect).peekLine, noteLine, func() {
			p.sift((*suspect).peekRecord, noteWork, func() {
				p.sift((*suspect).peekLine, wasWritten, p.conclude)
			})
		})
	})
}

func (p *page) conclude() {
	for _, s := range p.suspects {
		// A line that holds anything is listed too, and is reported only there.
		if s.listedAsLine || s.line.Held == 0 || s.line.Unsold {
			found := Difference{
				Cart: s.cart, Key: s.key, InRecord: s.record.Held, InLine: s.line.Held,
				Unsold: s.line.Unsold, Ahead: s.isAhead(), WasBusy: s.busy,
			}
			if s.busy {
				p.found.Unclear = append(p.found.Unclear, found)
			} else {
				found.WrittenAt = s.line.WrittenAt
				p.found.Differences = append(p.found.Differences, found)
			}
		}
	}
	p.done(p.found, nil)
}

// sift sends a request for each suspect, drops those that the answers clear, and then goes on.
func (p *page) sift(ask func(*suspect) command.Request, clears func(*suspect, carts.Glimpse) bool, then func()) {
	requests := make([]command.Request, len(p.suspects))
	for i := range requests {
		requests[i] = ask(&p.suspects[i])
	}
	p.send(requests, func(results []command.Result) {
		var left []suspect
		for i, s := range p.suspects {
			if !clears(&s, carts.GlimpseOf(&results[i])) {
				left = append(left, s)
			}
		}
		p.suspects = left
		then()
	})
}

// send passes the answers of some requests to then, or fails the page.
func (p *page) send(requests []command.Request, then func([]command.Result)) {
	calls := make([]*command.Call, len(requests))
	var open atomic.Int64
	open.Store(int64(len(calls)) + 1)
	answered := func(*command.Call) {
		if open.Add(-1) > 0 {
			return
		}
		if i := slices.IndexFunc(calls, func(c *command.Call) bool { return c.Status != command.Done }); i >= 0 {
			p.done(Findings{}, fmt.Errorf("the range of %q did not answer: %v", calls[i].Key, calls[i].Status))
			return
		}
		results := make([]command.Result, len(calls))
		for i, c := range calls {
			results[i] = c.Results[0]
		}
		then(results)
	}
	for i, q := range requests {
		calls[i] = &command.Call{Request: q, Caller: command.CallerFunc(answered), WaitOnOverload: true}
	}
	p.via.Submit(calls)
	answered(nil)
}
