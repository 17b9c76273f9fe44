package main

import (
	"fmt"
	"slices"
	"strconv"
)

type kind uint8

const (
	missing kind = iota
	stock
	plain
	// A row is lost to the books when a command that cannot be repeated is in doubt, or once it has differed.
	lost
)

type hold struct {
	name     string
	quantity int64
}

// A row is what the documents say that a key holds.
type row struct {
	key   string
	kind  kind
	count int64 // on hand, or the plain value
	holds []hold
	// An earlier command with a name, and its first answer.
	named *command
}

type command struct {
	row    *row
	verb   string
	name   string
	n      int64
	repeat bool
	answer string
	// Whether some attempt was answered UNKNOWN.
	inDoubt bool
}

func (c *command) String() string {
	return fmt.Sprintf("%s %.40q %s %d (repeat %t, in doubt %t)", c.verb, c.row.key, c.name, c.n, c.repeat, c.inDoubt)
}

func (c *command) reads() bool { return c.verb == "STOCK.GET" || c.verb == "EXISTS" }

func (c *command) plain() bool { return c.verb == "INCRBY" || c.verb == "DEL" }

func number(n int64) string { return strconv.FormatInt(n, 10) }

func counts(onHand, held int64) string { return "[" + number(onHand) + " " + number(held) + "]" }

func truth(b bool) string {
	if b {
		return "1"
	}
	return "0"
}

func (r *row) held() (sum int64) {
	for _, h := range r.holds {
		sum += h.quantity
	}
	return sum
}

// listing is how a scan shows the row.
func (r *row) listing() string {
	switch r.kind {
	case stock:
		return counts(r.count, r.held())
	case plain:
		return number(r.count)
	default:
		return ""
	}
}

// apply enters a new command in the books, and returns its answer.
func (r *row) apply(c *command) string {
	switch {
	case c.verb == "EXISTS":
		return truth(r.kind != missing)
	case c.plain() && r.kind == stock, !c.plain() && r.kind == plain:
		return "WRONGTYPE"
	}
	switch c.verb {
	case "INCRBY":
		r.kind, r.count = plain, r.count+c.n
		return number(r.count)
	case "DEL":
		found := r.kind == plain
		r.kind, r.count = missing, 0
		return truth(found)
	case "STOCK.GET":
		return counts(r.count, r.held())
	case "STOCK.ADD":
		return r.set(stock, r.count+c.n, number(r.count+c.n))
	case "STOCK.SET":
		return r.set(stock, c.n, "OK")
	case "STOCK.DEL":
		return r.set(missing, 0, "OK")
	case "STOCK.RESERVE":
		if c.n > r.count-r.held() {
			return "INSUFFICIENT"
		}
		r.holds = append(r.holds, hold{c.name, c.n})
		return number(r.count - r.held())
	case "STOCK.COMMIT":
		r.count -= c.n
		fallthrough
	case "STOCK.RELEASE":
		r.holds = slices.DeleteFunc(r.holds, func(h hold) bool { return h.name == c.name })
	}
	return "OK"
}

func (r *row) set(k kind, count int64, answer string) string {
	if count < r.held() {
		return "INSUFFICIENT"
	}
	r.kind, r.count = k, count
	return answer
}
