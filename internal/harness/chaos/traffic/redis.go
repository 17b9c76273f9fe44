package traffic

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/redisconn"
	"github.com/larchkv/larch/internal/harness/translate"
)

// redisAPI is one connection to the Redis port. It retries nothing, so the history shows every attempt.
type redisAPI struct {
	cfg    *Config
	choose func() string // an address for the next connection
	conn   net.Conn
	unread []byte
}

func (d *redisAPI) pipelines() bool { return true }

func (d *redisAPI) close() {
	if d.conn != nil {
		d.conn.Close()
	}
	d.conn, d.unread = nil, nil
}

func (d *redisAPI) send(ctx context.Context, ops []check.Op, answered func(*check.Op)) {
	var request []byte
	for i := range ops {
		request = appendWords(request, words(&ops[i]))
	}
	sent := d.write(ctx, request)
	for i := range ops {
		if reply, ok := d.read(); ok {
			interpret(&ops[i], reply)
		} else if !sent {
			ops[i].Status = command.Unavailable
		}
		answered(&ops[i])
	}
}

func (d *redisAPI) getMany(ctx context.Context, ops []check.Op) {
	request := []string{"MGET"}
	for _, o := range ops {
		request = append(request, o.Key)
	}
	d.write(ctx, appendWords(nil, request))
	reply, ok := d.read()
	values := elements(reply)
	for i := 0; ok && i < len(ops); i++ {
		if len(values) == len(ops) {
			interpret(&ops[i], values[i])
		} else {
			interpret(&ops[i], reply)
		}
	}
}

// write reports whether any of the request may have left.
func (d *redisAPI) write(ctx context.Context, request []byte) bool {
	if d.conn == nil {
		dialling, cancel := context.WithTimeout(ctx, shortTimeout)
		defer cancel()
		conn, err := redisconn.Dial(dialling, d.choose(), d.cfg.TLS, d.cfg.Token)
		if err != nil {
			return false
		}
		d.conn = conn
	}
	deadline, _ := ctx.Deadline()
	d.conn.SetDeadline(deadline)
	if _, err := d.conn.Write(request); err != nil {
		d.close()
	}
	return true
}

func (d *redisAPI) read() (redcon.RESP, bool) {
	for d.conn != nil {
		if n, reply := redcon.ReadNextRESP(d.unread); n > 0 {
			d.unread = d.unread[n:]
			return reply, true
		}
		d.unread = slices.Grow(d.unread, 4<<10)
		n, err := d.conn.Read(d.unread[len(d.unread):cap(d.unread)])
		d.unread = d.unread[:len(d.unread)+n]
		if err != nil {
			d.close()
		}
	}
	return redcon.RESP{}, false
}

func appendWords(b []byte, words []string) []byte {
	b = redcon.AppendArray(b, len(words))
	for _, w := range words {
		b = redcon.AppendBulkString(b, w)
	}
	return b
}

func words(o *check.Op) []string {
	if o.Command.Op.Cart() {
		return translate.CartWords(o.Key, &o.Command)
	}
	if o.Command.Force {
		return append(unforcedWords(o), "FORCE")
	}
	return unforcedWords(o)
}

func unforcedWords(o *check.Op) []string {
	c := &o.Command
	n, m := strconv.FormatInt(c.N, 10), strconv.FormatInt(c.M, 10)
	switch c.Op {
	case command.Get:
		return []string{"GET", o.Key}
	case command.Exists:
		return []string{"EXISTS", o.Key}
	case command.Scan:
		return []string{"RANGE", o.Key, c.End, "LIMIT", n}
	case command.CartScan:
		return []string{"CART.LIST", o.Key, c.End, "LIMIT", n}
	case command.StockGet:
		return []string{"STOCK.GET", o.Key, "SHORT"}
	case command.StockStatus:
		return []string{"STOCK.STATUS", o.Key, c.ID}
	case command.Holds:
		return []string{"STOCK.HOLDS", o.Key, "LIMIT", n}
	case command.Set:
		return append([]string{"SET", o.Key, c.Value}, condition(c.If, c.Expect)...)
	case command.Del:
		return []string{"DEL", o.Key}
	case command.Incr:
		return []string{"INCRBY", o.Key, n}
	case command.StockAdd:
		return []string{"STOCK.ADD", o.Key, n, c.ID}
	case command.StockSet:
		return append([]string{"STOCK.SET", o.Key, n, c.ID}, condition(c.If, m)...)
	case command.Reserve:
		return []string{"STOCK.RESERVE", o.Key, c.ID, n, m}
	case command.StockDel:
		return []string{"STOCK.DEL", o.Key, c.ID}
	case command.Extend:
		return []string{"STOCK.EXTEND", o.Key, c.ID, m}
	case command.Commit:
		return []string{"STOCK.COMMIT", o.Key, c.ID}
	case command.Release:
		return []string{"STOCK.RELEASE", o.Key, c.ID}
	}
	panic(fmt.Sprintf("operation %d has no Redis command", c.Op))
}

func condition(c command.Condition, expected string) []string {
	switch c {
	case command.IfAbsent:
		return []string{"NX"}
	case command.IfPresent:
		return []string{"XX"}
	case command.IfEqual:
		return []string{"IFEQ", expected}
	}
	return nil
}

// interpret turns a reply into an answer. One of the wrong shape becomes Invalid, which fails the run.
func interpret(o *check.Op, reply redcon.RESP) {
	if reply.Type == redcon.Error {
		status, code := translate.ErrorText(reply.Data)
		setError(o, status, code, reply.String())
		return
	}
	res, shaped := &o.Result, false
	null := reply.Type == redcon.Bulk && reply.Data == nil
	ok := reply.Type == redcon.String && reply.String() == "OK"
	switch o.Command.Op {
	case command.Get:
		res.Found, res.Value, shaped = !null, reply.String(), reply.Type == redcon.Bulk
	case command.Set:
		res.Found, shaped = ok, ok || null
	case command.Exists, command.Del:
		res.Found, shaped = reply.Int() == 1, reply.Type == redcon.Integer
	case command.Incr, command.StockAdd, command.Reserve:
		res.N, shaped = reply.Int(), reply.Type == redcon.Integer
	case command.StockGet:
		if counts := elements(reply); len(counts) == 3 && counts[2].Type == redcon.Integer {
			res.N, res.Held, shaped = pair(counts[:2])
			res.Shortfall = counts[2].Int()
		}
	case command.StockStatus:
		shaped = null
		for status := command.IDApplied; status <= command.IDExpired; status++ {
			if reply.String() == status.String() {
				res.N, shaped = int64(status), true
			}
		}
	case command.CartGet:
		if shaped = null; !null {
			*res, shaped = cartReply(reply)
		}
	case command.CartSource:
		var lines []client.Line
		lines, shaped = linesReply(reply)
		*res = allocationResult(lines)
	case command.Scan, command.Holds, command.CartScan:
		res.Items, shaped = items(reply)
	default:
		shaped = ok
	}
	o.Status = command.Done
	if !shaped {
		o.Status, o.Result = command.Invalid, command.Result{Value: string(reply.Raw)}
	}
}

func elements(array redcon.RESP) (all []redcon.RESP) {
	array.ForEach(func(e redcon.RESP) bool {
		all = append(all, e)
		return true
	})
	return all
}

func pair(e []redcon.RESP) (a, b int64, ok bool) {
	if len(e) != 2 || e[0].Type != redcon.Integer || e[1].Type != redcon.Integer {
		return 0, 0, false
	}
	return e[0].Int(), e[1].Int(), true
}

// items reads rows of the forms [key, value], [key, [on hand, held]] and [hold, quantity, ms left].
func items(reply redcon.RESP) (all []command.Item, ok bool) {
	for _, row := range elements(reply) {
		e := elements(row)
		if len(e) < 2 {
			return nil, false
		}
		item := command.Item{Key: e[0].String()}
		switch e[1].Type {
		case redcon.Bulk:
			item.Value, ok = e[1].String(), len(e) == 2
		case redcon.Array:
			item.Stock = true
			item.N, item.M, ok = pair(elements(e[1]))
		default:
			item.N, item.M, ok = pair(e[1:])
		}
		if !ok {
			return nil, false
		}
		all = append(all, item)
	}
	return all, reply.Type == redcon.Array
}
