package apply

import (
	"errors"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/holds"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// Read gives a call of reads its Status and Results from the applied state,
// checking the range's bounds as it does. Whether that state is recent enough
// to be shown is for the caller to establish.
//
// Only an entry can expire a hold, or a later leader might show it again. So a call that would show one which was
// overdue when it began, by local time, ends Unavailable. It may be tried again after the next entry.
func (m *Machine) Read(call *command.Call, began time.Duration) (err error) {
	call.Status, call.Results = command.Done, call.Results[:0]
	if !m.owns(call) {
		call.Status = command.Redirect
		return nil
	}
	var result command.Result
	switch c := &call.Commands[0]; c.Op {
	case command.Scan:
		result, err = m.scan(call.Key, c, began)
	case command.LoadCheck:
		result, err = m.checkLoad(c)
	case command.Holds:
		page, err := m.OpenHolds(call, began)
		if page == nil {
			return err
		}
		return page.Read(func() {})
	case command.CartScan:
		page, err := m.OpenCartsPage(call, began, new(command.Arrival))
		if page == nil {
			return err
		}
		return page.Read(func() {})
	case command.StockStatus:
		result, err = m.status(call.Key, c.ID, began)
		result.Value = nameToFollow(result.Value, c.Expect)
	case command.CartGet:
		result, err = m.readCart(call, began)
	case command.CartList:
		result, err = m.listCarts(call.Key, c)
	case command.CartPeek:
		result, err = m.peekCart(call.Key, c)
	case command.Lookup:
		result, err = m.lookUp(call.Key)
	default:
		var row rules.Row
		if row, err = m.shownRow(call.Key, began); err == nil {
			call.Results = readRow(call.Results, call.Commands, row)
			return nil
		}
	}
	if errors.Is(err, errOverdue) {
		call.Status = command.Unavailable
		return nil
	}
	call.Results = append(call.Results, result)
	return err
}

var errOverdue = errors.New("a hold should have expired")

// shownRow is row, for a read that began at a local time.
func (m *Machine) shownRow(key string, began time.Duration) (rules.Row, error) {
	row, err := m.row(key)
	if err != nil {
		return row, err
	}
	return row, m.checkOverdue(key, row, began)
}

func (m *Machine) checkOverdue(key string, row rules.Row, began time.Duration) error {
	overdue, err := m.holds.ExpiresBefore(key, row, m.shared.overdue(began))
	if overdue && err == nil {
		return errOverdue
	}
	return err
}

// page gathers items up to a command's limit, and within its reply size limit.
type page struct {
	command.Result
	asked *command.Command
	bytes int
}

func newPage(c *command.Command) page { return page{asked: c} }

// add takes an item, or notes that there are more than fit.
func (p *page) add(item command.Item) bool {
	switch {
	case int64(len(p.Items)) == min(p.asked.N, command.MaxPageItems), p.bytes >= command.MaxPageBytes:
		p.More = true
	case !p.asked.Fits(p.bytes + len(p.Items)*command.ItemBytes + item.Size()):
		p.More, p.N = true, int64(item.Size())
	default:
		p.Items = append(p.Items, item)
		p.bytes += len(item.Key) + len(item.Value)
	}
	return !p.More
}

// addBoth takes two items, or neither.
func (p *page) addBoth(first, second command.Item) bool {
	if !p.add(first) || p.add(second) {
		return !p.More
	}
	if p.Items = p.Items[:len(p.Items)-1]; p.Needs() > 0 {
		p.N += int64(first.Size())
	}
	return false
}

// clip returns the range's part of a span that begins in it, and whether the span goes on beyond that.
func (m *Machine) clip(span keyspace.Span) (_ keyspace.Span, beyond bool) {
	end := m.meta.Range.End
	if beyond = end != "" && (span.End == "" || span.End > end); beyond {
		span.End = end
	}
	return span, beyond
}

// maxSettled is how many rows one page of a scan settles from their indexes.
// Each takes a search of the ids, for which the range's writes must wait.
const maxSettled = 256

func (m *Machine) scan(start string, c *command.Command, began time.Duration) (command.Result, error) {
	due := max(m.meta.Clock, m.shared.overdue(began))
	return m.scanRows(start, c, due, func(key string, stored rules.Row) (rules.Row, error) {
		row, err := m.settle(key, stored)
		if err != nil {
			return row, err
		}
		return row, m.checkOverdue(key, row, began)
	})
}

// scanRows lists a page of rows. It has show turn each stored row into the one that is listed. That may take a search
// for a row that has holds which are due before a time of the range's clock.
func (m *Machine) scanRows(
	start string, c *command.Command, due time.Duration, show func(key string, stored rules.Row) (rules.Row, error),
) (command.Result, error) {
	span, beyond := m.clip(keyspace.Span{Start: start, End: c.End})
	p, searches := newPage(c), 0
	var failure error
	err := m.trees.Scan(statedb.Rows, statedb.Rows.Bounds(span), func(key, value []byte) bool {
		p.Value = string(key)
		row, err := rules.DecodeRow(value)
		if _, settled := holds.Settled(row, due); !settled {
			searches++
		}
		if searches > maxSettled {
			p.More = true
			return false
		}
		if err == nil {
			row, err = show(p.Value, row)
		}
		if failure = err; err == nil && !row.Exists() {
			return true
		}
		return err == nil && p.add(command.Item{
			Key: p.Value, Stock: row.Kind == rules.Stock, Value: row.Value,
			N: row.OnHand(), M: row.Held, Shortfall: row.Shortfall(),
		})
	})
	if !p.More {
		p.More, p.Value = beyond, ""
		if beyond {
			p.Value = span.End
		}
	}
	return p.Result, errors.Join(err, failure)
}
