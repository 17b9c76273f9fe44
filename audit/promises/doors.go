//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/sha3"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/client"
	pb "github.com/larchkv/larch/proto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// This file sends commands in the three ways, and puts their replies into one form.

// expand turns a tag such as B7:4096 into a value of that size, and shrink turns it back if every byte is right.
// With R in place of B, the value cannot be compressed.
func expand(tag string) string {
	_, size, large := strings.Cut(tag, ":")
	switch {
	case large && tag[0] == 'B':
		return strings.Repeat(tag+"|", int(num(size))/len(tag)+1)[:num(size)]
	case large && tag[0] == 'R':
		return tag + "|" + string(sha3.SumSHAKE128([]byte(tag), int(num(size))-len(tag)-1))
	}
	return tag
}

func shrink(value string) string {
	if tag, _, large := strings.Cut(value, "|"); large && expand(tag) == value {
		return tag
	}
	return value[:min(len(value), 40)]
}

type redisConn struct {
	net.Conn
	in           *bufio.Reader
	backlog      Span // see Op.Backlog
	sentSegments bool // some pipeline has been too long for one TCP segment
}

// errTurnedAway is what a connection gets beyond a node's limit, as when many have waited through its pause.
// Its commands count as never sent, so any effect of theirs is an alarm.
var errTurnedAway = errors.New("the node has too many connections")

// read returns a reply, or a list of them.
func (c redisConn) read() (any, error) {
	line, err := c.in.ReadString('\n')
	if err != nil {
		return nil, err
	}
	switch rest := strings.TrimSpace(line[1:]); {
	case line[0] == ':':
		return ":" + rest, nil
	case strings.HasPrefix(line, "-ERR max number of clients"):
		return nil, errTurnedAway
	case rest == "-1", line[0] == '_':
		return "nil", nil
	case line[0] == '$':
		value := make([]byte, num(rest)+2)
		_, err := io.ReadFull(c.in, value)
		return "$" + shrink(string(value[:len(value)-2])), err
	case line[0] == '*', line[0] == '%':
		list := make([]any, num(rest)*map[byte]int64{'*': 1, '%': 2}[line[0]])
		for i := 0; i < len(list) && err == nil; i++ {
			list[i], err = c.read()
		}
		return list, err
	default:
		return strings.Fields(rest)[0], nil
	}
}

// flat gives a reply the form of Op.Reply.
func flat(reply any) string {
	list, ok := reply.([]any)
	if !ok {
		return reply.(string)
	}
	var parts []string
	for _, item := range list {
		if hold, ok := item.([]any); ok {
			parts = append(parts, flat(hold[0])[1:]+"="+flat(hold[1])[1:])
		} else {
			parts = append(parts, flat(item)[1:])
		}
	}
	return fmt.Sprint(parts)
}

func encode(commands ...[]string) (out []byte) {
	for _, words := range commands {
		out = fmt.Appendf(out, "*%d\r\n", len(words))
		for _, w := range words {
			w = expand(w)
			out = fmt.Appendf(out, "$%d\r\n%s\r\n", len(w), w)
		}
	}
	return out
}

func (n *Node) dial() (redisConn, error) { return n.dialAs(n.cluster.token) }

// dialAs opens a connection to the Redis port. If the token is refused, it returns both that and an error.
func (n *Node) dialAs(token string) (redisConn, error) {
	conn, err := net.DialTimeout("tcp", n.addr(1), time.Second)
	if err != nil {
		return redisConn{}, err
	}
	if n.cluster.certs != "" {
		conn = tls.Client(conn, n.cluster.trust())
	}
	c := redisConn{Conn: conn, in: bufio.NewReader(conn)}
	if token != "" && c.ask("AUTH", token) != "OK" {
		return c, errors.New("the token was refused")
	}
	return c, nil
}

func (c redisConn) close() {
	if c.Conn != nil {
		c.Close()
	}
}

// ask gives the reply to one command, which is not recorded.
func (c redisConn) ask(words ...string) string {
	if c.Conn == nil {
		return "BROKEN"
	}
	c.SetDeadline(time.Now().Add(time.Minute))
	c.Write(encode(words))
	reply, err := c.read()
	if err != nil {
		return "BROKEN"
	}
	return flat(reply)
}

func (n *Node) ask(words ...string) string {
	if ops, _ := n.redis(never, words); ops != nil {
		return ops[0].Reply
	}
	return "BROKEN"
}

// answerWithin is "about 5 s".
const answerWithin = 7 * time.Second

// progressAfter returns when a pipeline last made progress, given its next reply. Only a definite answer that came in
// time is progress. So every reply behind a late one is late too, and a caller that judges only some misses nothing.
func progressAfter(o *Op, progressAt time.Duration) time.Duration {
	if o.answered() && o.Ret <= progressAt+answerWithin {
		return o.Ret
	}
	return progressAt
}

var pipelines, connections atomic.Int64

// redis sends the commands as one pipeline, unless it is too late by then, and waits up to a minute for each reply. Every other connection speaks RESP3.
func (n *Node) redis(sendBy time.Duration, commands ...[]string) (ops []*Op, replies []any) {
	var c redisConn
	var err error
	var hello []byte
	select {
	case c = <-n.idle:
	default:
		if c, err = n.dial(); err != nil {
			c.close()
			return nil, nil
		}
		if connections.Add(1)%2 == 0 {
			hello = encode([]string{"HELLO", "3"})
		}
	}
	out, harms := append(hello, encode(commands...)...), n.harmed()
	call, pipe := now(), int(pipelines.Add(1))
	if call > sendBy {
		c.Close()
		return nil, nil
	}
	c.SetDeadline(time.Now().Add(time.Minute))
	if _, err = c.Write(out); err == nil && hello != nil {
		_, err = c.read()
	}
	c.sentSegments = c.sentSegments || len(out) > segmentBytes
	progressAt := call // a pipeline is slowed, and not refused, for as long as its commands succeed
	for i, words := range commands {
		var reply any
		if err == nil {
			c.SetDeadline(time.Now().Add(time.Minute))
			reply, err = c.read()
		}
		if errors.Is(err, errTurnedAway) && i == 0 {
			c.Close()
			return nil, nil
		} else if errors.Is(err, os.ErrDeadlineExceeded) {
			reply = "SILENT"
		} else if err != nil {
			reply = "BROKEN"
		}
		o := &Op{Words: words, Call: call, Ret: now(), Via: "redis-" + n.name, Backlog: c.backlog}
		o.Dated = (i == len(commands)-1 || !c.sentSegments) && n.cluster.certs == ""
		if len(commands) > 1 {
			o.Pipe, o.Seq = pipe, i+1
		}
		if n.undisturbed(harms) {
			o.Due = progressAt + answerWithin
		}
		if _, list := reply.([]any); !list || !o.is("RANGE", "MGET", "CART.GET", "CART.SOURCE", "CART.LIST") {
			o.Reply = flat(reply)
		}
		progressAt = progressAfter(o, progressAt)
		ops, replies = append(ops, o), append(replies, reply)
	}
	if len(out) > backlogBytes {
		c.backlog = Span{call, now()}
	}
	if err == nil {
		select {
		case n.idle <- c:
			return ops, replies
		default:
		}
	}
	c.Close()
	return ops, replies
}

func found(is bool, reply string) string { return map[bool]string{true: reply, false: "nil"}[is] }

func goError(err error) string {
	if errors.Is(err, client.ErrOverflow) {
		return "ERR"
	}
	for code, kind := range map[string]error{
		"TRYAGAIN": client.ErrTryAgain, "UNKNOWN": client.ErrUnknown, "STALE": client.ErrStale, "INSUFFICIENT": client.ErrInsufficient,
		"MISMATCH": client.ErrMismatch, "CONFLICT": client.ErrConflict, "EXPIRED": client.ErrExpired, "RELEASED": client.ErrReleased,
		"COMMITTED": client.ErrCommitted, "NOHOLD": client.ErrNoHold, "WRONGTYPE": client.ErrWrongType, "ERR": client.ErrNotInteger,
		"NOAUTH": client.ErrUnauthenticated, "NOPERM": client.ErrForbidden,
	} {
		if errors.Is(err, kind) {
			return code
		}
	}
	return err.Error()
}

func viaGo(ctx context.Context, c *client.Client, o *Op) string {
	w, key := o.Words, o.Words[1]
	var op client.Op
	switch w[0] {
	case "GET":
		op = client.Get(key)
	case "EXISTS":
		op = client.Exists(key)
	case "DEL":
		op = client.Delete(key)
	case "INCRBY":
		op = client.Increment(key, num(w[2]))
	case "SET":
		var cond client.Condition
		if len(w) > 3 {
			cond = map[string]client.Condition{"NX": client.IfAbsent(), "XX": client.IfPresent(), "IFEQ": client.IfEqual([]byte(expand(w[len(w)-1])))}[w[3]]
		}
		op = client.SetIf(key, []byte(expand(w[2])), cond)
	case "STOCK.GET":
		op = client.StockGet(key)
	case "STOCK.ADD":
		op = client.StockAdd(key, num(w[2]), w[3])
	case "STOCK.SET":
		if op = client.StockSet(key, num(w[2]), w[3]); len(w) > 4 {
			op = client.StockSetIf(key, num(w[2]), w[3], num(w[5]))
		}
	case "STOCK.DEL":
		op = client.StockDelete(key, w[2])
	case "STOCK.RESERVE":
		op = client.Reserve(key, w[2], num(w[3]), o.ttl())
	case "STOCK.EXTEND":
		op = client.Extend(key, w[2], o.ttl())
	case "STOCK.COMMIT":
		op = client.Commit(key, w[2])
	case "STOCK.RELEASE":
		op = client.Release(key, w[2])
	case "STOCK.HOLDS":
		var live []string
		for h, err := range c.Holds(ctx, key, "", 0) {
			if err != nil {
				return goError(err)
			}
			live = append(live, fmt.Sprint(h.Hold, "=", h.Quantity))
		}
		return fmt.Sprint(live)
	}
	switch res, err := c.Do(ctx, op); {
	case err != nil:
		return goError(err)
	case o.is("GET"):
		return found(res.Found, "$"+shrink(string(res.Value)))
	case o.is("SET"):
		return found(res.Found, "OK")
	case o.is("EXISTS", "DEL"):
		return flag01(res.Found)
	case o.is("INCRBY", "STOCK.ADD", "STOCK.RESERVE"):
		return integer(res.N)
	case o.is("STOCK.GET"):
		return fmt.Sprintf("[%d %d]", res.Stock.OnHand, res.Stock.Held)
	}
	return "OK"
}

// viaGRPC returns "" for a command that it does not send.
func viaGRPC(ctx context.Context, c pb.LarchClient, o *Op) string {
	w, key, name := o.Words, []byte(o.Words[1]), []byte(o.name())
	or := func(reply string, err error) string {
		switch s := status.Convert(err); s.Code() {
		case codes.OK:
			return reply
		case codes.FailedPrecondition, codes.Aborted, codes.OutOfRange, codes.InvalidArgument:
			return strings.Fields(s.Message())[0]
		}
		return "UNKNOWN"
	}
	done := func(_ *pb.Done, err error) string { return or("OK", err) }
	switch w[0] {
	case "GET":
		r, err := c.Get(ctx, &pb.KeyRequest{Key: key})
		return or(found(r.GetFound(), "$"+shrink(string(r.GetValue()))), err)
	case "EXISTS":
		r, err := c.Exists(ctx, &pb.KeyRequest{Key: key})
		return or(flag01(r.GetFound()), err)
	case "SET":
		request := &pb.SetRequest{Key: key, Value: []byte(expand(w[2]))}
		if len(w) > 4 {
			request.Condition = &pb.SetRequest_IfEqual{IfEqual: []byte(w[4])}
		} else if len(w) > 3 {
			request.Condition = &pb.SetRequest_IfExists{IfExists: w[3] == "XX"}
		}
		r, err := c.Set(ctx, request)
		return or(found(r.GetStored(), "OK"), err)
	case "STOCK.SET":
		request := &pb.StockSetRequest{Key: key, Count: new(num(w[2])), Id: name}
		if len(w) > 4 {
			onHand := num(w[5])
			request.IfOnHand = &onHand
		}
		return done(c.StockSet(ctx, request))
	case "STOCK.HOLDS":
		r, err := c.Holds(ctx, &pb.HoldsRequest{Key: key})
		var live []string
		for _, h := range r.GetHolds() {
			live = append(live, fmt.Sprint(string(h.Hold), "=", h.Quantity))
		}
		return or(fmt.Sprint(live), err)
	case "DEL":
		r, err := c.Delete(ctx, &pb.KeyRequest{Key: key})
		return or(flag01(r.GetFound()), err)
	case "INCRBY":
		r, err := c.Increment(ctx, &pb.IncrementRequest{Key: key, Delta: num(w[2])})
		return or(integer(r.GetValue()), err)
	case "STOCK.GET":
		r, err := c.StockGet(ctx, &pb.KeyRequest{Key: key})
		return or(fmt.Sprintf("[%d %d]", r.GetOnHand(), r.GetHeld()), err)
	case "STOCK.ADD":
		r, err := c.StockAdd(ctx, &pb.StockAddRequest{Key: key, Delta: num(w[2]), Id: name})
		return or(integer(r.GetOnHand()), err)
	case "STOCK.RESERVE":
		r, err := c.Reserve(ctx, &pb.ReserveRequest{Key: key, Hold: name, Quantity: num(w[3]), TtlMs: num(w[4])})
		return or(integer(r.GetAvailable()), err)
	case "STOCK.DEL":
		return done(c.StockDelete(ctx, &pb.StockDeleteRequest{Key: key, Id: name}))
	case "STOCK.EXTEND":
		return done(c.Extend(ctx, &pb.ExtendRequest{Key: key, Hold: name, TtlMs: num(w[3])}))
	case "STOCK.COMMIT":
		return done(c.Commit(ctx, &pb.HoldRequest{Key: key, Hold: name}))
	case "STOCK.RELEASE":
		return done(c.Release(ctx, &pb.HoldRequest{Key: key, Hold: name}))
	}
	return ""
}
