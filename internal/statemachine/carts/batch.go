package carts

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file lets one CartLine carry a step's writes to several keys of one range.
//
// The request's key and the command's Value are the first write. Its Expect has the further ones, in key order. The range
// takes them until it comes to a key that is not its own, and the result's Value has its replies to those that it took.
// Each stands by itself, just as if it had come alone, so the sender need only send the rest again.

// MaxFurtherWrites bounds those of one command.
const MaxFurtherWrites = 63

// AppendFurtherWrite encodes one for the Expect of a CartLine.
func AppendFurtherWrite(b []byte, key string, w Write) []byte {
	var encoded [64]byte
	return wire.Bytes(wire.Bytes(b, key), w.Append(encoded[:0]))
}

// EachWrite passes visit the keys of a CartLine with their encoded writes, until it returns false.
func EachWrite(firstKey string, c *command.Command, visit func(key, write string) bool) {
	rest := wire.ReadString(c.Expect)
	for key, write := firstKey, c.Value; rest.Err() == nil && visit(key, write) && rest.More(); {
		key, write = rest.Text(), rest.Text()
	}
}

// AppendFurther encodes r for the Value of a CartLine's result.
func (r Reply) AppendFurther(b []byte) []byte {
	b = wire.Bool(append(wire.Int(b, r.Time), byte(r.Code)), r.TooOld)
	return wire.Int(wire.Int(b, r.Available), r.SoldUpTo)
}

// NextFurtherReply reads what AppendFurther wrote, and reports whether there was any.
func NextFurtherReply(in *wire.Reader) (_ Reply, ok bool) {
	r := Reply{Time: readTime(in), Code: readCode(in), TooOld: in.Bool(), Available: in.Int(), SoldUpTo: in.Int()}
	return r, in.Err() == nil
}
