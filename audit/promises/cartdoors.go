//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/client"
	pb "github.com/larchkv/larch/proto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// This file sends commands on carts in the three ways. The reply to a CART.GET takes the form
// "state version last_tried key qty ...", or "nil".

// A Basket is a quantity of each of some keys.
type Basket map[string]int64

// basketOf adds up pairs of a key and a quantity.
func basketOf(pairs []string) Basket {
	b := Basket{}
	for pair := range slices.Chunk(pairs, 2) {
		b[pair[0]] += num(pair[1])
	}
	return b
}

// pairs undoes basketOf, in key order and without the keys that have nothing.
func (b Basket) pairs() (words []string) {
	for _, key := range slices.Sorted(maps.Keys(b)) {
		if b[key] != 0 {
			words = append(words, key, fmt.Sprint(b[key]))
		}
	}
	return words
}

func (b Basket) String() string { return strings.Join(b.pairs(), " ") }

func (b Basket) add(other Basket, times int64) {
	for key, quantity := range other {
		b[key] += times * quantity
	}
}

// plus returns a new basket with the sum.
func (b Basket) plus(other Basket) Basket {
	sum := Basket{}
	sum.add(b, 1)
	sum.add(other, 1)
	return sum
}

func (b Basket) covers(other Basket) bool {
	for key, quantity := range other {
		if b[key] < quantity {
			return false
		}
	}
	return true
}

func (o *Op) onCart() bool { return strings.HasPrefix(o.Words[0], "CART.") }

func (o *Op) reserves() bool { return o.is("CART.RESERVE", "CART.SOURCE") }

func (o *Op) takesVersion() bool { return o.reserves() || o.is("CART.SELL") }

// granted reports whether a write to a cart has succeeded.
func (o *Op) granted() bool { return isGrant(o.Reply) }

func isGrant(reply string) bool { return reply == "OK" || strings.HasPrefix(reply, "[") }

// linePairs returns the command's lines as it gave them.
func (o *Op) linePairs() []string {
	switch o.Words[0] {
	case "CART.RESERVE":
		return o.Words[4:]
	case "CART.COMMIT", "CART.SELL":
		return o.Words[3:]
	case "STOCK.ADJUST":
		return o.Words[2:]
	}
	return nil
}

func (o *Op) basket() Basket { return basketOf(o.linePairs()) }

// summed returns the command with its lines added up and in order. Two commands that agree in that are repeats.
func (o *Op) summed() string {
	return strings.Join(slices.Concat(o.Words[:len(o.Words)-len(o.linePairs())], o.basket().pairs()), " ")
}

func millis(word string) time.Duration { return time.Duration(num(word)) * time.Millisecond }

// A CartView is what a CART.GET showed.
type CartView struct {
	state          string
	version, tried int64
	lines          Basket
}

func (v CartView) String() string {
	if v.state == "UNKNOWN" {
		return "nil"
	}
	return strings.TrimSpace(fmt.Sprintln(v.state, v.version, v.tried, v.lines))
}

func viewOf(reply string) CartView {
	words := strings.Fields(reply)
	if len(words) < 3 || len(words)%2 == 0 {
		return CartView{state: reply}
	}
	return CartView{words[0], num(words[1]), num(words[2]), basketOf(words[3:])}
}

// redisCarts is redis for commands among which may be a CART.GET or a CART.SOURCE.
func (n *Node) redisCarts(commands ...[]string) []*Op {
	ops, replies := n.redis(never, commands...)
	for i, o := range ops {
		if list, ok := replies[i].([]any); ok && o.is("CART.GET") {
			view := CartView{flat(list[0]), num(flat(list[1])[1:]), num(flat(list[2])[1:]), Basket{}}
			for _, line := range list[4].([]any) {
				view.lines.add(basketOf(strings.Fields(strings.Trim(flat(line), "[]"))), 1)
			}
			o.Reply = view.String()
		} else if ok && o.is("CART.SOURCE") {
			var pairs []string
			for _, line := range list {
				pairs = append(pairs, strings.Trim(flat(line), "[]"))
			}
			o.Reply = fmt.Sprint(pairs)
		}
	}
	return ops
}

func cartViaGo(ctx context.Context, c *client.Client, o *Op) string {
	var lines []client.Line
	for pair := range slices.Chunk(o.linePairs(), 2) {
		lines = append(lines, client.Line{Key: pair[0], Quantity: num(pair[1])})
	}
	var err error
	w, name, reply := o.Words, o.Words[1], "OK"
	switch w[0] {
	case "CART.RESERVE":
		err = c.CartReserve(ctx, name, num(w[2]), millis(w[3]), lines...)
	case "CART.SOURCE":
		var asked []client.SourceLine
		for _, l := range o.sourceLines() {
			asked = append(asked, client.SourceLine{Quantity: l.quantity, Min: l.optionalMin(), Keep: l.keep, Keys: l.keys})
		}
		lines, err = c.CartSource(ctx, name, num(w[2]), millis(w[3]), asked...)
		var pairs []any
		for _, l := range lines {
			pairs = append(pairs, l.Key, l.Quantity)
		}
		reply = fmt.Sprint(pairs)
	case "CART.EXTEND":
		err = c.CartExtend(ctx, name, millis(w[2]))
	case "CART.COMMIT":
		err = c.CartCommit(ctx, name, num(w[2]), lines...)
	case "CART.SELL":
		err = c.CartSell(ctx, name, num(w[2]), lines...)
	case "CART.RELEASE":
		err = c.CartRelease(ctx, name)
	case "STOCK.ADJUST":
		err = c.StockAdjust(ctx, name, lines...)
	case "CART.GET":
		var cart client.CartRecord
		cart, err = c.CartGet(ctx, name)
		view := CartView{cart.State.String(), cart.Version, cart.LastTried, Basket{}}
		for _, l := range cart.Lines {
			view.lines[l.Key] += l.Quantity
		}
		reply = view.String()
	case "STOCK.ADD":
		var onHand int64
		onHand, err = c.StockAddForced(ctx, name, num(w[2]), w[3])
		reply = integer(onHand)
	case "STOCK.SET":
		err = c.StockSetForced(ctx, name, num(w[2]), w[3])
	case "STOCK.GET":
		var res client.Result
		res, err = c.Do(ctx, client.StockGet(name))
		reply = fmt.Sprint([]int64{res.Stock.OnHand, res.Stock.Held, res.Stock.Shortfall})
	}
	if err != nil {
		return goError(err)
	}
	return reply
}

func cartViaGRPC(ctx context.Context, c pb.LarchClient, o *Op) string {
	var lines []*pb.Line
	for pair := range slices.Chunk(o.linePairs(), 2) {
		lines = append(lines, &pb.Line{Key: []byte(pair[0]), Quantity: num(pair[1])})
	}
	var err error
	w, name, reply := o.Words, []byte(o.Words[1]), "OK"
	switch w[0] {
	case "CART.RESERVE":
		request := &pb.CartReserveRequest{Cart: name, Version: num(w[2]), TtlMs: num(w[3]), Lines: lines}
		_, err = c.CartReserve(ctx, request)
	case "CART.SOURCE":
		request := &pb.CartSourceRequest{Cart: name, Version: num(w[2]), TtlMs: num(w[3])}
		for _, l := range o.sourceLines() {
			line := &pb.SourceLine{Quantity: l.quantity, Min: l.optionalMin(), Keep: l.keep}
			for _, key := range l.keys {
				line.Keys = append(line.Keys, []byte(key))
			}
			request.Lines = append(request.Lines, line)
		}
		var allocation *pb.CartSourceResponse
		allocation, err = c.CartSource(ctx, request)
		var pairs []any
		for _, l := range allocation.GetLines() {
			pairs = append(pairs, string(l.Key), l.Quantity)
		}
		reply = fmt.Sprint(pairs)
	case "CART.EXTEND":
		_, err = c.CartExtend(ctx, &pb.CartExtendRequest{Cart: name, TtlMs: num(w[2])})
	case "CART.COMMIT":
		_, err = c.CartCommit(ctx, &pb.CartSaleRequest{Cart: name, Version: num(w[2]), Lines: lines})
	case "CART.SELL":
		_, err = c.CartSell(ctx, &pb.CartSaleRequest{Cart: name, Version: num(w[2]), Lines: lines})
	case "CART.RELEASE":
		_, err = c.CartRelease(ctx, &pb.CartRequest{Cart: name})
	case "STOCK.ADJUST":
		_, err = c.StockAdjust(ctx, &pb.StockAdjustRequest{Name: name, Lines: lines})
	case "CART.GET":
		var cart *pb.Cart
		cart, err = c.CartGet(ctx, &pb.CartRequest{Cart: name})
		view := CartView{cart.GetState().String(), cart.GetVersion(), cart.GetLastTried(), Basket{}}
		for _, l := range cart.GetLines() {
			view.lines[string(l.Key)] += l.Quantity
		}
		reply = view.String()
	case "STOCK.ADD":
		var added *pb.StockAddResponse
		added, err = c.StockAdd(ctx, &pb.StockAddRequest{Key: name, Delta: num(w[2]), Id: []byte(w[3]), Force: true})
		reply = integer(added.GetOnHand())
	case "STOCK.SET":
		_, err = c.StockSet(ctx, &pb.StockSetRequest{Key: name, Count: new(num(w[2])), Id: []byte(w[3]), Force: true})
	case "STOCK.GET":
		var stock *pb.Stock
		stock, err = c.StockGet(ctx, &pb.KeyRequest{Key: name})
		reply = fmt.Sprint([]int64{stock.GetOnHand(), stock.GetHeld(), stock.GetShortfall()})
	}
	return grpcReply(reply, err)
}

// grpcReply returns the reply to a call that has succeeded, or else the code of its error.
func grpcReply(reply string, err error) string {
	code, _, _ := strings.Cut(status.Convert(err).Message(), " ")
	switch status.Code(err) {
	case codes.OK:
		return reply
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Internal:
		if code != "TRYAGAIN" { // gRPC's own errors have no code of Larch's
			return "UNKNOWN"
		}
	}
	return code
}
