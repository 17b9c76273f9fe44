package target

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/redisconn"
	"github.com/larchkv/larch/internal/harness/translate"
	"github.com/larchkv/larch/internal/sys/rawconn"
)

const (
	// PipelineDepth is the most commands that a pipelining connection sends at once.
	PipelineDepth = 512
	// PipelinesPerNode is enough connections that one is nearly always free to send.
	PipelinesPerNode = 16
	replyTimeout     = 10 * time.Second
	redialDelay      = 100 * time.Millisecond
)

// RESP is a server that speaks the Redis protocol and answers as Larch's Redis port does.
type RESP struct {
	Addr  string
	TLS   *tls.Config // nil for plain TCP
	Token string      // sent with AUTH, over TLS only
	// Append encodes a call. The default is Larch's STOCK commands.
	Append func([]byte, *command.Call) []byte
	// Barrier, if set, is an encoded command that follows each batch. Unless it
	// answers with a number above zero, the batch's outcome is unknown.
	Barrier []byte
	// Streamed has connections send without waiting for replies. It takes no Barrier.
	Streamed bool
}

// DialAll returns a target with that many connections, spread over servers that are like s
// but for their addresses. Each sends up to depth commands, and waits for their answers.
func (s RESP) DialAll(addrs []string, connections, depth int) *Queue {
	q := NewQueue()
	for i := range connections {
		s.Addr = addrs[i%len(addrs)]
		s.Serve(q, depth)
	}
	return q
}

// Serve adds one connection to a queue's workers. It connects when first used.
func (s RESP) Serve(q *Queue, depth int) {
	if s.Append == nil {
		s.Append = appendStock
	}
	if s.Streamed {
		c := &streamed{connection: connection{RESP: s}}
		q.Work(depth, c.serve, c.close)
		return
	}
	c := &connection{RESP: s}
	q.Work(depth, c.serve, c.close)
}

type connection struct {
	RESP
	conn net.Conn
	in   *bufio.Reader
	out  []byte
	// renewAt is when to move the deadline on. To do that for each command would cost as much as encoding it.
	renewAt time.Time
}

func (c *connection) close() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

func (c *connection) connect() error {
	ctx, cancel := context.WithTimeout(context.Background(), replyTimeout)
	defer cancel()
	conn, err := redisconn.Dial(ctx, c.Addr, c.TLS, c.Token)
	if err == nil {
		c.conn, c.renewAt = rawconn.Wrap(conn), time.Time{}
		c.in = bufio.NewReader(c.conn)
	}
	return err
}

// isConnectedFor connects if need be. If it cannot, it refuses the batch.
func (c *connection) isConnectedFor(batch []*command.Call) bool {
	if c.conn == nil {
		if err := c.connect(); err != nil {
			Fail(batch, command.Unavailable, err.Error())
			time.Sleep(redialDelay) // and leave the work to connections that have a server
		}
	}
	return c.conn != nil
}

func (c *connection) serve(batch []*command.Call) {
	if !c.isConnectedFor(batch) {
		return
	}
	if finished, err := c.exchange(batch); err != nil {
		c.close()
		Fail(batch[finished:], command.Unknown, err.Error())
	}
}

// encode puts a batch in out, and allows the time for its replies.
func (c *connection) encode(batch []*command.Call) {
	c.out = c.out[:0]
	for _, call := range batch {
		c.out = c.Append(c.out, call)
	}
	c.out = append(c.out, c.Barrier...)
	if now := time.Now(); now.After(c.renewAt) {
		c.renewAt = now.Add(replyTimeout / 10)
		_ = c.conn.SetDeadline(c.renewAt.Add(replyTimeout)) // if it is closed, Write says so
	}
}

// exchange sends a batch and finishes its calls in order, as far as it gets.
func (c *connection) exchange(batch []*command.Call) (finished int, err error) {
	c.encode(batch)
	if _, err := c.conn.Write(c.out); err != nil {
		return 0, err
	}
	for _, call := range batch {
		if err := c.readReply(call); err != nil {
			return finished, err
		}
		if c.Barrier == nil {
			call.Finish(call.Status)
			finished++
		}
	}
	if c.Barrier != nil {
		if n, err := c.readNumber(); err != nil || n < 1 {
			return 0, fmt.Errorf("the barrier answered %d (%v)", n, err)
		}
		for _, call := range batch {
			call.Finish(call.Status)
		}
	}
	return len(batch), nil
}

func (c *connection) readLine() ([]byte, error) {
	line, err := c.in.ReadSlice('\n')
	if err == nil && len(line) < len("+\r\n") {
		err = fmt.Errorf("unexpected reply %q", line)
	}
	return bytes.TrimSuffix(line, []byte("\r\n")), err
}

func (c *connection) readReply(call *command.Call) error {
	line, err := c.readLine()
	if err != nil {
		return err
	}
	var res command.Result
	call.Status = command.Done
	switch {
	case line[0] == '+':
	case line[0] == ':':
		res.N, err = strconv.ParseInt(string(line[1:]), 10, 64)
	case line[0] == '-':
		call.Status, res.Code = translate.ErrorText(line[1:])
		if call.Status != command.Done {
			call.Reason = string(line[1:])
		} else if c := &call.Commands[0]; c.Op.Cart() {
			res = translate.Refusal(c, res.Code, string(line[1:]))
		}
	case string(line) == "*2":
		res.N, err = c.readNumber()
		if err == nil {
			res.Held, err = c.readNumber()
		}
	default:
		err = fmt.Errorf("unexpected reply %q", line)
	}
	call.Results = append(call.Results[:0], res)
	return err
}

// readNumber reads an integer, a string of digits, or nil for zero.
func (c *connection) readNumber() (int64, error) {
	line, err := c.readLine()
	switch {
	case err != nil || string(line) == "$-1":
		return 0, err
	case line[0] == '$':
		line, err = c.readLine()
		if err != nil {
			return 0, err
		}
	default:
		line = line[1:]
	}
	return strconv.ParseInt(string(line), 10, 64)
}

func appendStock(b []byte, call *command.Call) []byte {
	c := &call.Commands[0]
	if c.Op.Cart() {
		words := translate.CartWords(call.Key, c)
		return Begin(b, len(words), words...)
	}
	switch c.Op {
	case command.StockAdd:
		return redcon.AppendBulkString(AppendNumber(Begin(b, 4, "STOCK.ADD", call.Key), c.N), c.ID)
	case command.StockSet:
		return redcon.AppendBulkString(AppendNumber(Begin(b, 4, "STOCK.SET", call.Key), c.N), c.ID)
	case command.Reserve:
		return AppendNumber(AppendNumber(Begin(b, 5, "STOCK.RESERVE", call.Key, c.ID), c.N), c.M)
	case command.Extend:
		return AppendNumber(Begin(b, 4, "STOCK.EXTEND", call.Key, c.ID), c.M)
	case command.Commit:
		return Begin(b, 3, "STOCK.COMMIT", call.Key, c.ID)
	case command.Release:
		return Begin(b, 3, "STOCK.RELEASE", call.Key, c.ID)
	default:
		return Begin(b, 2, "STOCK.GET", call.Key)
	}
}

// Begin encodes the first words of a command that has length words in all.
func Begin(b []byte, length int, words ...string) []byte {
	b = redcon.AppendArray(b, length)
	for _, word := range words {
		b = redcon.AppendBulkString(b, word)
	}
	return b
}

// AppendNumber encodes a number as one word of a command.
func AppendNumber(b []byte, n int64) []byte {
	var digits [20]byte
	return redcon.AppendBulk(b, strconv.AppendInt(digits[:0], n, 10))
}
