package command

import (
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
)

// A command, like a result, is two bytes followed by its non-zero fields. The
// second byte has a bit for each field that is present.
const (
	hasIf = 1 << iota
	hasN
	hasM
	hasID
	hasValue
	hasExpect
	hasEnd
	isForced
)

const (
	isFound = 1 << iota
	isMore
	hasNumber
	hasHeld
	hasText
	hasItems
	hasShortfall
)

// A write ends with a byte of flags. A field that is added gets one, and follows only if that is set.
const (
	isResent = 1 << iota
	unknownRequestFlags
)

func bit(present bool, b byte) byte {
	if present {
		return b
	}
	return 0
}

// hasWriteFields reports whether q's encoding ends with a nonce, a stamp and flags. That of a later read has them too,
// since the last release takes every op from Set on for a write. A node of that release can then refuse the read as
// unknown. Otherwise it would drop the whole message as malformed, with all the other calls in it.
func (q *Request) hasWriteFields() bool {
	for i := range q.Commands {
		if q.Commands[i].Op >= Set {
			return true
		}
	}
	return false
}

// Append encodes q.
func (q *Request) Append(b []byte) []byte {
	b = wire.Len(wire.Bytes(b, q.Key), len(q.Commands))
	for i := range q.Commands {
		b = q.Commands[i].Append(b)
	}
	if q.hasWriteFields() {
		b = wire.Uint(wire.Fixed(b, q.Nonce.Sender), q.Nonce.Serial)
		b = append(wire.Uint(b, q.Stamp), bit(q.Resent, isResent))
	}
	return b
}

// Read decodes into q, reusing the capacity of q.Commands. The result is not yet validated.
func (q *Request) Read(r *wire.Reader) {
	*q = Request{Key: r.Text(), Commands: q.Commands[:0]}
	n := r.Len()
	if n == 0 || n > MaxCommands {
		r.Fail()
		return
	}
	q.Commands = slices.Grow(q.Commands, n)[:n]
	for i := range q.Commands {
		q.Commands[i].read(r)
	}
	if q.hasWriteFields() {
		q.Nonce = Nonce{Sender: r.Fixed(), Serial: r.Uint()}
		q.Stamp = ticks.Tick(r.Uint())
		flags := r.Byte()
		if q.Resent = flags&isResent != 0; flags >= unknownRequestFlags {
			r.Fail()
		}
	}
}

// Append encodes c.
func (c *Command) Append(b []byte) []byte {
	has := bit(c.If != Always, hasIf) | bit(c.N != 0, hasN) | bit(c.M != 0, hasM) | bit(c.ID != "", hasID) |
		bit(c.Value != "", hasValue) | bit(c.Expect != "", hasExpect) | bit(c.End != "", hasEnd) | bit(c.Force, isForced)
	b = append(b, byte(c.Op), has)
	if has&hasIf != 0 {
		b = append(b, byte(c.If))
	}
	b = appendNumber(appendNumber(b, c.N), c.M)
	return appendText(appendText(appendText(appendText(b, c.ID), c.Value), c.Expect), c.End)
}

func (c *Command) read(r *wire.Reader) {
	*c = Command{Op: Op(r.Byte())}
	has := r.Byte()
	c.Force = has&isForced != 0
	if has&hasIf != 0 {
		c.If = Condition(r.Byte())
	}
	c.N, c.M = readNumber(r, has&hasN), readNumber(r, has&hasM)
	c.ID, c.Value = readText(r, has&hasID), readText(r, has&hasValue)
	c.Expect, c.End = readText(r, has&hasExpect), readText(r, has&hasEnd)
}

// Append encodes res.
func (res *Result) Append(b []byte) []byte {
	has := bit(res.Found, isFound) | bit(res.More, isMore) | bit(res.N != 0, hasNumber) |
		bit(res.Held != 0, hasHeld) | bit(res.Value != "", hasText) | bit(len(res.Items) > 0, hasItems) |
		bit(res.Shortfall != 0, hasShortfall)
	b = append(b, byte(res.Code), has)
	b = appendText(appendNumber(appendNumber(b, res.N), res.Held), res.Value)
	b = appendNumber(b, res.Shortfall)
	if has&hasItems != 0 {
		b = wire.Len(b, len(res.Items))
		for _, it := range res.Items {
			b = wire.Bytes(wire.Bool(wire.Bytes(b, it.Key), it.Stock), it.Value)
			b = wire.Int(wire.Int(wire.Int(b, it.N), it.M), it.Shortfall)
		}
	}
	return b
}

// Read decodes into res.
func (res *Result) Read(r *wire.Reader) {
	code, has := Code(r.Byte()), r.Byte()
	if int(code) >= len(codeTexts) {
		r.Fail()
		return
	}
	*res = Result{Code: code, Found: has&isFound != 0, More: has&isMore != 0}
	res.N, res.Held, res.Value = readNumber(r, has&hasNumber), readNumber(r, has&hasHeld), readText(r, has&hasText)
	res.Shortfall = readNumber(r, has&hasShortfall)
	if has&hasItems != 0 {
		for n := r.Len(); n > 0 && r.Err() == nil; n-- {
			res.Items = append(res.Items, Item{
				Key: r.Text(), Stock: r.Bool(), Value: r.Text(), N: r.Int(), M: r.Int(), Shortfall: r.Int(),
			})
		}
	}
}

// Append encodes p.
func (p *Reply) Append(b []byte) []byte {
	b = append(b, byte(p.Status))
	if p.Status == Done {
		b = wire.Len(b, len(p.Results))
		for i := range p.Results {
			b = p.Results[i].Append(b)
		}
		return b
	}
	b = wire.Bool(wire.Uint(wire.Bytes(append(b, byte(p.Cause)), p.Reason), p.Leader), p.Range != nil)
	if p.Range != nil {
		b = p.Range.Append(b)
	}
	return b
}

// Read decodes into p, reusing the capacity of p.Results.
func (p *Reply) Read(r *wire.Reader) {
	*p = Reply{Status: Status(r.Byte()), Results: p.Results[:0]}
	switch {
	case int(p.Status) >= len(statusNames):
		p.Status = Unknown
		r.Fail()
	case p.Status == Done:
		n := r.Len()
		if n > MaxCommands {
			r.Fail()
			return
		}
		p.Results = slices.Grow(p.Results, n)[:n]
		for i := range p.Results {
			p.Results[i].Read(r)
		}
	default:
		p.Cause, p.Reason, p.Leader = Cause(r.Byte()), r.Text(), keyspace.NodeID(r.Uint())
		if int(p.Cause) >= len(causeTexts) {
			p.Cause = NoCause // it is from a newer node
		}
		if r.Bool() {
			p.Range = keyspace.ReadDescriptor(r)
		}
	}
}

func appendNumber(b []byte, n int64) []byte {
	if n == 0 {
		return b
	}
	return wire.Int(b, n)
}

func appendText(b []byte, s string) []byte {
	if s == "" {
		return b
	}
	return wire.Bytes(b, s)
}

func readNumber(r *wire.Reader, present byte) int64 {
	if present == 0 {
		return 0
	}
	return r.Int()
}

func readText(r *wire.Reader, present byte) string {
	if present == 0 {
		return ""
	}
	return r.Text()
}
