//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	pb "github.com/larchkv/larch/proto"
)

// This file sends CART.LIST in the three ways, and turns each listing into a read of every cart that it passed.

// A Listing is one answer to "CART.LIST start end LIMIT n". Its Reply is OK, or an error's code.
type Listing struct {
	*Op
	carts []ListedCart
	next  string // where to go on, or "" if it reached its end
}

// A ListedCart is one row of a Listing.
type ListedCart struct {
	name            string
	version, msLeft int64
}

func (l *Listing) start() string { return l.Words[1] }
func (l *Listing) end() string   { return l.Words[2] }
func (l *Listing) limit() int    { return int(num(l.Words[4])) }

// lastName is beyond every cart's.
const lastName = "~"

// list makes one attempt, in any way, and records it. It returns nil if nothing was sent.
func (s *Shop) list(r *rand.Rand, start, end string, limit int) *Listing {
	l := &Listing{Op: &Op{Words: []string{"CART.LIST", start, end, "LIMIT", fmt.Sprint(limit)}, Call: now(), Reply: "OK"}}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	n, way := pick(r, s.all()...), r.IntN(3)
	switch way {
	case 0:
		for c, err := range s.client.CartList(ctx, start, end, limit) {
			if err != nil {
				l.Reply = goError(err)
				break
			}
			l.carts = append(l.carts, ListedCart{c.Name, c.Version, c.Left.Milliseconds()})
		}
		l.Via, l.Ret = "go", now()
	case 1:
		page, err := n.grpc.CartList(ctx, &pb.ScanRequest{Start: []byte(start), End: []byte(end), Limit: int64(limit)})
		for _, c := range page.GetCarts() {
			l.carts = append(l.carts, ListedCart{string(c.Name), c.Version, c.MsLeft})
		}
		l.Reply, l.next, l.Via, l.Ret = grpcReply("OK", err), string(page.GetNext()), "grpc-"+n.name, now()
	default:
		ops, replies := n.redis(never, l.Words)
		if ops == nil {
			return nil
		}
		l.Op = ops[0]
		l.excuseIdleConnection()
		if rows, answered := replies[0].([]any); answered {
			l.Reply = "OK"
			for _, row := range rows {
				words := strings.Fields(strings.Trim(flat(row), "[]"))
				l.carts = append(l.carts, ListedCart{words[0], num(words[1]), num(words[2])})
			}
		}
	}
	if saysWhere := way == 1; !saysWhere && len(l.carts) == limit {
		l.next = l.carts[limit-1].name + "\x00"
	}
	s.recording.Lock()
	defer s.recording.Unlock()
	s.Listings = append(s.Listings, l)
	return l
}

// browse pages through the newest carts of a store, or now and then through all that there are.
func (s *Shop) browse(r *rand.Rand) {
	lane, newest := r.IntN(lanes), int(s.serial.Load())
	start, end, limit := keyName(lane, max(0, newest-r.IntN(400))), keyName(lane, newest+50), pick(r, 1, 3, 1000, 1000)
	if r.IntN(30) == 0 {
		start, end, limit = "", "", pick(r, 100, 100000)
	}
	for range 20 {
		l := s.list(r, start, end, limit)
		if l == nil || l.Reply != "OK" || l.next == "" {
			return
		}
		start = l.next
	}
}

// listsNothing requires that no cart is listed once every ttl has passed, though nobody has asked for one since.
func (s *Shop) listsNothing() {
	var l *Listing
	s.need("unlistable", soon(20*time.Second, func() bool {
		l = s.list(s.r, "", "", 10)
		return l != nil && l.Reply == "OK"
	}))
	s.judge("P74", "listing/open-for-ever", l.carts == nil, "%v: %v", l, l.carts)
}

func (s *Shop) keepListings() {
	var text []byte
	for _, l := range s.Listings {
		text = fmt.Appendln(text, l, l.carts)
	}
	os.WriteFile(s.dir+"/listings.txt", text, 0o644)
}

// checkListings judges the form of each listing. For each cart it returns what the listings said of it, as commands
// "LISTED cart ms_left" whose reply is the version, or nil.
func (r *Record) checkListings(t *Takings) map[string][]*Op {
	busy := map[string]Span{} // from each cart's first command to the last answer to a write
	for name, ops := range t.Ops {
		if ops[0].onCart() {
			span := Span{From: never}
			for _, o := range ops {
				if span.From = min(span.From, o.Call); !o.is("CART.GET") {
					span.To = max(span.To, o.Ret)
				}
			}
			busy[name] = span
		}
	}
	carts, reads := slices.Sorted(maps.Keys(busy)), map[string][]*Op{}
	for _, l := range t.Listings {
		r.checkCalm(t, l.Op)
		if !l.answered() || !r.judge("P74", "listing/refused", l.Reply == "OK", "%v", l) {
			continue
		}
		var names []string
		rows := map[string]ListedCart{}
		for _, c := range l.carts {
			_, isCart := busy[c.name]
			r.judge("P74", "listing/not-a-cart", isCart, "%v: %s", l, c.name)
			names, rows[c.name] = append(names, c.name), c
		}
		end := cmp.Or(l.end(), lastName)
		reached := min(cmp.Or(l.next, end), end)
		r.judge("P74", "listing/form", listed(names, l.start(), reached, l.limit()), "%v: %q, and next %q", l, names, l.next)
		first, _ := slices.BinarySearch(carts, l.start())
		last, _ := slices.BinarySearch(carts, reached)
		for _, cart := range carts[first:max(first, last)] {
			row, isListed := rows[cart]
			earlier := reads[cart]
			// An absence says nothing before the cart's first command, nor once it has been seen after its last write.
			wasGone := slices.ContainsFunc(earlier, func(o *Op) bool { return o.Reply == "nil" && o.Call > busy[cart].To })
			if isListed || l.Ret >= busy[cart].From && !wasGone {
				read := l.part("LISTED", cart, found(isListed, integer(row.version)))
				read.Words = append(read.Words, fmt.Sprint(row.msLeft))
				reads[cart] = append(earlier, read)
			}
		}
	}
	return reads
}
