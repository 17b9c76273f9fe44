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
	b = wire.Int(append(b, byte(Stock)), row.Count)
	if row.Embedded > 0 && row == embeddedRow(row.Count, row.Embedded) {
		return append(wire.Int(b, -row.Held), embeddedEnd)
	}
	if b = wire.Int(b, row.Held); row.Held != 0 {
		b = wire.Bool(wire.Uint(b, uint64(row.Due.Milliseconds())), row.Indexed)
	}
	if row.Pinned != 0 || row.Incoming != 0 || row.Listed { // few rows have these
		b = wire.Bool(wire.Bool(wire.Int(wire.Int(b, row.Pinned), row.Incoming), row.Provisional), row.Listed)
	}
	if row.Embedded != 0 {
		b = wire.Int(b, row.Embedded)
	}
	return b
}

// embeddedRow returns one that is held only by embedded lines, as most are that are held at all. Only format 11 has
// such rows. Their encoding gives Held as a negative number, and then embeddedEnd.
func embeddedRow(count, held int64) Row {
	return Row{Kind: Stock, Count: count, Held: held, Pinned: held, Embedded: held}
}

// embeddedEnd is the last byte of a row that is not held, too. A page packs rows best if they begin and end alike.
const embeddedEnd = 0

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
	if row.Held < 0 {
		if row = embeddedRow(row.Count, -row.Held); r.Byte() != embeddedEnd || r.More() {
			r.Fail()
		}
	} else if row.Held != 0 {
		row.Due, row.Indexed = time.Duration(r.Uint())*time.Millisecond, r.Bool()
	}
	if r.More() {
		row.Pinned, row.Incoming, row.Provisional, row.Listed = r.Int(), r.Int(), r.Bool(), r.Bool()
	}
	if r.More() {
		row.Embedded = r.Int()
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

// An Outcome has a long form, which begins with its Op, and a short one for the commands that are nearly all of a
// day's ids: adds and reserves that succeeded, and had no condition.
const (
	// The long form's second byte has the condition in its high four bits, then forcedBit, then the Fate.
	forcedBit = 1 << 3

	// The short form's first byte has these bits, then forcedBit, then the Fate. N follows, then a reserve's ttl, and
	// then the Answer. No Op has shortBit.
	shortBit, reserveBit, minutesBit = 1 << 7, 1 << 6, 1 << 5

	minuteMillis = 60_000 // the unit of the ttl, if minutesBit is set
)

// Append encodes r.
func (r Outcome) Append(b []byte) []byte {
	isCommon := r.Op == command.Reserve || r.Op == command.StockAdd && r.M == 0
	if !isCommon || r.Code != command.OK || r.If != command.Always {
		return r.AppendLong(b)
	}
	head := len(b)
	if b = wire.Int(append(b, shortBit|byte(r.Fate)), r.N); r.Force {
		b[head] |= forcedBit
	}
	if r.Op == command.Reserve {
		if b[head] |= reserveBit; r.M%minuteMillis == 0 {
			b[head], r.M = b[head]|minutesBit, r.M/minuteMillis
		}
		b = wire.Int(b, r.M)
	}
	return wire.Int(b, r.Answer)
}

// AppendLong encodes r in the form that suits any Outcome. Disk format 8 has no other.
func (r Outcome) AppendLong(b []byte) []byte {
	packed := byte(r.If)<<4 | byte(r.Fate)
	if r.Force {
		packed |= forcedBit
	}
	b = append(b, byte(r.Op), packed, byte(r.Code))
	return wire.Int(wire.Int(wire.Int(b, r.N), r.M), r.Answer)
}

// ReadOutcome decodes an Outcome.
func ReadOutcome(in *wire.Reader) Outcome {
	var r Outcome
	packed := in.Byte()
	if packed&shortBit != 0 {
		r = readShortOutcome(in, packed)
	} else {
		r.Op, packed, r.Code = command.Op(packed), in.Byte(), command.Code(in.Byte())
		r.If, r.N, r.M, r.Answer = command.Condition(packed>>4), in.Int(), in.Int(), in.Int()
	}
	r.Force, r.Fate = packed&forcedBit != 0, Fate(packed&(forcedBit-1))
	if r.Fate > Expired {
		in.Fail()
		return Outcome{}
	}
	return r
}

func readShortOutcome(in *wire.Reader, head byte) Outcome {
	r := Outcome{Op: command.StockAdd, N: in.Int()}
	if head&reserveBit != 0 {
		r.Op, r.M = command.Reserve, in.Int()
	}
	if head&minutesBit != 0 {
		r.M *= minuteMillis
	}
	r.Answer = in.Int()
	return r
}
