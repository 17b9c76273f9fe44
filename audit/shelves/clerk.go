package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/larchkv/larch/client"
)

const batch = 1000

type clerk struct {
	*apis
	dice   *rand.Rand
	rows   []*row // in key order
	serial int64
}

func (c *clerk) newName() string {
	c.serial++
	return strconv.FormatInt(c.serial, 36)
}

// newCount is often small, and sometimes zero or huge.
func (c *clerk) newCount() int64 {
	return c.dice.Int64N([]int64{1, 200, 200, 200, 1 << 20, 1 << 61}[c.dice.IntN(6)])
}

// stockUp leaves gaps, for rows that are made later.
func (c *clerk) stockUp() {
	for rows := range slices.Chunk(c.rows, batch) {
		c.load(c.most(rows))
	}
}

func (c *clerk) most(rows []*row) []*row {
	return slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return r.kind == lost || c.dice.IntN(8) == 0 })
}

func (c *clerk) work() {
	first := c.dice.IntN(len(c.rows))
	near := c.rows[first:min(first+1+c.dice.IntN(batch), len(c.rows))]
	switch roll := c.dice.IntN(20); {
	case roll < 2:
		c.scan(near)
	case roll < 4:
		c.load(c.most(near))
	case roll < 5:
		c.send(near, func(r *row) *command { return &command{row: r, verb: "STOCK.DEL", name: c.newName()} })
	case roll < 9:
		c.send(near, c.choose)
	case roll < 12:
		c.send(c.scattered(c.rows[:len(c.rows)/100]), c.choose)
	default:
		c.send(c.scattered(c.rows), c.choose)
	}
}

func (c *clerk) scattered(among []*row) (rows []*row) {
	for i := range among {
		if c.dice.IntN(len(among)+batch) < batch {
			rows = append(rows, among[i])
		}
	}
	return rows
}

func (c *clerk) choose(r *row) *command {
	roll := c.dice.IntN(100)
	switch {
	case roll < 10 && r.named != nil:
		repeat := *r.named
		repeat.repeat, repeat.inDoubt = true, false
		return &repeat
	case roll < 20:
		return &command{row: r, verb: "STOCK.GET"}
	case roll < 25:
		return &command{row: r, verb: "EXISTS"}
	case roll < 28 && r.kind != stock, roll < 50 && r.kind == plain:
		return &command{row: r, verb: "INCRBY", n: 1 + c.dice.Int64N(99)}
	case roll < 29, roll < 90 && r.kind == plain:
		return &command{row: r, verb: "DEL"}
	case roll < 45 && len(r.holds) > 0:
		h := r.holds[c.dice.IntN(len(r.holds))]
		verb := []string{"STOCK.COMMIT", "STOCK.RELEASE", "STOCK.EXTEND"}[roll%3]
		return &command{row: r, verb: verb, name: h.name, n: h.quantity}
	case roll < 55:
		return &command{row: r, verb: "STOCK.RESERVE", name: c.newName(), n: 1 + c.dice.Int64N(9)}
	case roll < 65:
		return &command{row: r, verb: "STOCK.DEL", name: c.newName()}
	case roll < 72:
		return &command{row: r, verb: "STOCK.SET", name: c.newName(), n: c.newCount()}
	default:
		return &command{row: r, verb: "STOCK.ADD", name: c.newName(), n: (1 + c.dice.Int64N(20)) * int64(roll%2*2-1)}
	}
}

// send gives each row a command. A write that is refused at once is never sent again, and stays out of the books.
func (c *clerk) send(rows []*row, choose func(*row) *command) {
	var open []*command
	for _, r := range rows {
		if r.kind != lost {
			open = append(open, choose(r))
		}
	}
	judged, refused := 0, 0
	for api := c.any(c.dice); len(open) > 0; api = c.patiently {
		answers, again := api(open), []*command(nil)
		for i, cmd := range open {
			switch answer := answers[i]; {
			case answer == "TRYAGAIN" && !cmd.inDoubt && !cmd.reads():
				refused++
			case answer == "UNKNOWN" && cmd.plain():
				cmd.row.kind = lost
			case answer == "UNKNOWN" || answer == "TRYAGAIN":
				cmd.inDoubt = true
				again = append(again, cmd)
			default:
				judged++
				judge(cmd, answer)
			}
		}
		open = again
	}
	report("shelves", judged)
	report("shelves-refused", refused)
}

func judge(c *command, answer string) {
	r, before := c.row, c.row.listing()
	if !c.repeat {
		c.answer = r.apply(c)
	}
	switch {
	case answer != c.answer:
		report("shelves", 0, c, "on", strconv.Quote(before), "gave", answer, "and not", c.answer)
		r.kind = lost
	case c.name != "" && c.verb != "STOCK.EXTEND" && c.verb != "STOCK.COMMIT" && c.verb != "STOCK.RELEASE":
		r.named = c
	case answer == "WRONGTYPE" && c.inDoubt && !c.reads(): // It has no name of its own, so the other copy may yet apply.
		r.kind = lost
	}
}

// load sets rows in bulk, as an import does.
func (c *clerk) load(rows []*row) {
	for len(rows) > 0 {
		block := make([]client.Count, len(rows))
		for i, r := range rows {
			block[i] = client.Count{Key: r.key, OnHand: c.newCount()}
		}
		op := client.StockLoad(block, c.newName())
		res, err := c.patient.Do(context.Background(), op)
		for unsettled(err) {
			res, err = c.patient.Do(context.Background(), op)
		}
		must(err)
		for i, r := range rows[:res.N] {
			judge(&command{row: r, verb: "STOCK.SET", n: block[i].OnHand}, outcome("OK", res.Refusal(i)))
		}
		report("shelves", int(res.N))
		rows = rows[res.N:]
	}
}

func unsettled(err error) bool {
	return errors.Is(err, client.ErrTryAgain) || errors.Is(err, client.ErrUnknown)
}

// scan compares the clerk's rows, which must be neighbours, with a listing of their span.
func (c *clerk) scan(rows []*row) {
	listed, previous := map[string]string{}, ""
	for found, err := range c.patient.Scan(context.Background(), rows[0].key, rows[len(rows)-1].key+"\x00", 0) {
		if unsettled(err) {
			time.Sleep(time.Second)
			c.scan(rows)
			return
		}
		must(err)
		if found.Key <= previous {
			report("shelves-listed", 0, fmt.Sprintf("%.40q follows %.40q", found.Key, previous))
		}
		previous, listed[found.Key] = found.Key, string(found.Value)
		if found.Stock != nil {
			listed[found.Key] = counts(found.Stock.OnHand, found.Stock.Held)
		}
	}
	judged := 0
	for _, r := range rows {
		if r.kind == lost {
			continue
		}
		judged++
		if listed[r.key] != r.listing() {
			report("shelves-listed", 0, fmt.Sprintf("%.40q is listed as %q and not %q", r.key, listed[r.key], r.listing()))
			r.kind = lost
		}
	}
	report("shelves-listed", judged)
}

func (c *clerk) takeStock() {
	for rows := range slices.Chunk(c.rows, batch) {
		c.scan(rows)
		c.send(rows, func(r *row) *command { return &command{row: r, verb: "STOCK.GET"} })
	}
}
