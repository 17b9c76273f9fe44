package rules

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

// Append encodes row. A missing one takes no bytes.
func (row Row) Append(b []byte) []byte {
	switch row.Kind {
	case Missing:
		return b
	case Plain:
		return append(append(b, byte(Plain)), row.Value...)
	}
	b = wire.Int(wire.Int(append(b, byte(Stock)), row.Count), row.Held)
	if row.Held != 0 {
		b = wire.Bool(wire.Uint(b, uint64(row.Due.Milliseconds())), row.Indexed)
	}
	if row.Pinned != 0 || row.Incoming != 0 || row.Listed { // few rows have these
		b = wire.Bool(wire.Bool(wire.Int(wire.Int(b, row.Pinned), row.Incoming), row.Provisional), row.Listed)
	}
	return b
}

// DecodeRow decodes a row, which shares no memory with the input.
func DecodeRow(data []byte) (row Row, err error) {
	if len(data) == 0 {
		return row, nil
	}
	r := wire.Read(data)
	row.Kind = Kind(r.Byte())
	if row.Kind == Plain {
		row.Value = string(r.Rest())
		return row, nil
	}
	row.Count, row.Held = r.Int(), r.Int()
	if row.Held != 0 {
		row.Due, row.Indexed = time.Duration(r.Uint())*time.Millisecond, r.Bool()
	}
	if r.More() {
		row.Pinned, row.Incoming, row.Provisional, row.Listed = r.Int(), r.Int(), r.Bool(), r.Bool()
	}
	lacksDue := row.Expiring() > 0 && row.Due <= 0
	if row.Kind != Stock || !row.CountsValid() || lacksDue {
		r.Fail()
	}
	return row, r.Err()
}

// Size is what a row counts towards its range's size. It does not vary with the counts.
func (row Row) Size(key string) int64 {
	const countsBytes = 16
	switch row.Kind {
	case Stock:
		return int64(len(key)) + countsBytes
	case Plain:
		return int64(len(key) + len(row.Value))
	}
	return 0
}

// An Outcome's second byte has its condition in the high four bits, then forcedBit, then its Fate.
const forcedBit = 1 << 3

// Append encodes r.
func (r Outcome) Append(b []byte) []byte {
	packed := byte(r.If)<<4 | byte(r.Fate)
	if r.Force {
		packed |= forcedBit
	}
	b = append(b, byte(r.Op), packed, byte(r.Code))
	return wire.Int(wire.Int(wire.Int(b, r.N), r.M), r.Answer)
}

// ReadOutcome decodes an Outcome.
func ReadOutcome(in *wire.Reader) Outcome {
	op, packed, code := in.Byte(), in.Byte(), in.Byte()
	r := Outcome{Op: command.Op(op), If: command.Condition(packed >> 4), Code: command.Code(code)}
	r.Force, r.Fate = packed&forcedBit != 0, Fate(packed&(forcedBit-1))
	r.N, r.M, r.Answer = in.Int(), in.Int(), in.Int()
	if r.Fate > Expired {
		in.Fail()
		return Outcome{}
	}
	return r
}
