package command

import (
	"encoding/base64"
	"errors"
	"hash/crc32"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// The reads of a range's history. Each travels alone, and uses N as its limit on items and M as a Scan does.
const (
	// StockHistory lists the events of one key that are still kept. Value (a Sweep with only After) → Items, More.
	StockHistory Op = 8
	// FeedSweep lists events from the key up to End. Value (a Sweep), ID (a FeedFilter) → Items, More,
	// Value (the Sweep to go on with).
	FeedSweep Op = 9
	// ArchiveSweep is a FeedSweep of every change, whether or not it is an event. Package statedb decodes its items.
	// Its result also has, in Held, the newest logical time of the ranges that have answered.
	// With TakesParts in Expect, a change that is larger than MaxItemBytes comes as several items, of one key and time.
	ArchiveSweep Op = 10

	// ScanAt is a Scan of the stock records as they were at a logical time, which is both the From and the To of the
	// Sweep in its Value. It goes on as a FeedSweep does. It is new in format 11.
	ScanAt Op = 11
	// CartsUnderWay is a reader's first sweep that also lists the records which owe their lines a write. Each item has a
	// cart's name and its encoded record. Two items of each page may have Stock set instead, and name the lowest and the
	// highest of the carts that have lines on the page's keys. Held is the time of the range's latest change.
	// A page has Found if it has stopped at a key whose hold had run out by the sweep's time, and still lacks its event.
	// A refusal with Trimmed has Found if the range keeps no history at all. It is new in format 11.
	CartsUnderWay Op = 96
)

// TakesParts is how the asker of an ArchiveSweep says that it passes on Sweep.Pairs. A node of format 11 does not,
// and would be given a change's first part for ever.
const TakesParts = "parts"

// Sweeps reports whether the op reads the history of a span of keys.
func (o Op) Sweeps() bool { return o == FeedSweep || o == ArchiveSweep || o.ReadsState() }

// ReadsState reports whether the op is a sweep that reads the range's present state, and relies on the history to say
// what has changed since the sweep's time.
func (o Op) ReadsState() bool { return o == ScanAt || o == CartsUnderWay }

// ReadsHistory reports whether the op is one of those above.
func (o Op) ReadsHistory() bool { return o == StockHistory || o.Sweeps() }

// Spans reports whether the op reads from its key up to End, and so may need many ranges.
func (o Op) Spans() bool { return o == Scan || o == CartScan || o.Sweeps() }

// Lists reports whether the op is answered in pages of Items, which a router.Listing joins.
func (o Op) Lists() bool { return o == Scan || o == CartScan || o == Holds || o.ReadsHistory() }

// Sweep is one pass over a span of keys, for the changes after the logical time From and up to To. It gives them in
// order of key and then of time. The next sweep begins where this one ends, and so each change is given once:
//
//  1. A range answers only when its logical time has reached To. Every later change then lies beyond To.
//  2. A range that has trimmed its history past From refuses with Trimmed.
//  3. A reader's first sweep is empty. Otherwise a range that lags could later write at a time before From.
//
// A sweep names no range, so a split or a change of leader cannot spoil it. The zero Sweep asks for the first.
type Sweep struct {
	// Lineage stands for the cluster and its keyspace.Lineage. Logical times mean nothing in any other.
	Lineage uint64
	// To is zero between two sweeps. The range of the span's first key then chooses it, if it is time for another.
	From, To LogicalTime
	// The sweep has passed the keys before Key, and the changes of Key up to After.
	Key   string
	After LogicalTime
	// Pairs is how many pairs of Key's change at After+1 the sweep has passed. It is zero but within a change that
	// comes in parts, so no cursor of the feed has it.
	Pairs int64
}

const pairsTag = 1

// maxLogicalTime is about 140 years, and fits a time.Duration.
const maxLogicalTime = 1 << 52

// Append encodes s.
func (s Sweep) Append(b []byte) []byte {
	b = wire.Int(wire.Int(wire.Fixed(b, s.Lineage), s.From), s.To)
	b, start := wire.BeginOptional(wire.Int(wire.Bytes(b, s.Key), s.After))
	return wire.EndOptional(wire.OptionalUint(b, pairsTag, s.Pairs), start)
}

// Encode returns s as the Value of a command or a result.
func (s Sweep) Encode() string { return wire.View(s.Append(nil)) }

func readSweep(r *wire.Reader) Sweep {
	readTime := func() LogicalTime {
		t := LogicalTime(r.Int())
		if t < 0 || t > maxLogicalTime {
			r.Fail()
		}
		return t
	}
	s := Sweep{Lineage: r.Fixed(), From: readTime(), To: readTime(), Key: r.Text(), After: readTime()}
	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
		if s.Pairs = int64(r.Uint()); tag != pairsTag {
			r.Fail()
		}
	}
	if s.To != 0 && s.To < s.From || s.Pairs < 0 {
		r.Fail()
	}
	return s
}

// DecodeSweep undoes Encode.
func DecodeSweep(value string) (Sweep, error) {
	r := wire.ReadString(value)
	return readSweep(&r), r.Err()
}

// HistoryAfter returns the StockHistory that lists up to limit of a key's events after a time.
func HistoryAfter(after LogicalTime, limit int64) Command {
	return Command{Op: StockHistory, N: limit, Value: Sweep{After: min(after, maxLogicalTime)}.Encode()}
}

func (c *Command) validateSweep(key string) error {
	_, err := DecodeSweep(c.Value)
	switch {
	case c.N < 1:
		return errors.New("the limit must be at least 1")
	case err != nil && c.Op == StockHistory:
		return errors.New("the time must not be negative")
	case err != nil:
		return ErrBadCursor
	case c.End != "" && c.End <= key:
		return errors.New("the end must come after the start, or be empty for no bound")
	}
	_, err = c.FeedFilter()
	return err
}

// DefaultFeedLimit is the most events that a read of the feed gives, unless its caller says otherwise.
const DefaultFeedLimit = 1000

// FeedWait returns for how long a node lets a read of the feed wait, if its caller asks for so many milliseconds.
func FeedWait(millis int64) (time.Duration, error) {
	const maxMillis = 60_000
	if millis < 0 {
		return 0, errors.New("the wait must not be negative")
	}
	return time.Duration(min(millis, maxMillis)) * time.Millisecond, nil
}

// Cursor is a reader's place in the feed of a span of keys. One that has only its Span has yet to be started.
type Cursor struct {
	keyspace.Span
	Sweep
}

// Request returns the sweep, of the given op, that goes on from c.
func (c Cursor) Request(op Op, limit int64) Request {
	sweep := Command{Op: op, N: limit, End: c.End, Value: c.Encode()}
	if op == ArchiveSweep {
		sweep.Expect = TakesParts
	}
	return Request{Key: max(c.Start, c.Key), Commands: []Command{sweep}}
}

// Next returns the cursor that follows the answer to c's Request, which must not have been refused.
func (c Cursor) Next(res *Result) (_ Cursor, err error) {
	if c.Sweep, err = DecodeSweep(res.Value); !res.More && c.To != 0 {
		c.Sweep = Sweep{Lineage: c.Lineage, From: c.To}
	}
	return c, err
}

// ErrBadCursor refuses text that Cursor.String did not make.
var ErrBadCursor = errors.New("this is not a cursor of the feed; pass on unchanged the one that was last returned")

// cursorVersion begins a cursor. Callers store cursors, so a later build must go on reading this version.
const cursorVersion = 1

// String returns c as callers know it. It has a checksum, since one that had been cut or altered would skip events.
func (c Cursor) String() string {
	b := c.Sweep.Append(wire.Bytes(wire.Bytes([]byte{cursorVersion}, c.Start), c.End))
	return base64.RawURLEncoding.EncodeToString(wire.Uint(b, crc32.ChecksumIEEE(b)))
}

// ParseCursor undoes Cursor.String.
func ParseCursor(text string) (c Cursor, _ error) {
	const maxCursorBytes = 5 * MaxKeyBytes // it has three keys
	b, err := base64.RawURLEncoding.Strict().DecodeString(text[:min(len(text), maxCursorBytes)])
	r := wire.Read(b)
	version := r.Byte()
	c.Start, c.End, c.Sweep = r.Text(), r.Text(), readSweep(&r)
	checksum := crc32.ChecksumIEEE(b[:len(b)-len(r.Rest())])
	isWhole := r.Uint() == uint64(checksum) && r.Err() == nil && !r.More()
	if err != nil || version != cursorVersion || !isWhole {
		return Cursor{}, ErrBadCursor
	}
	return c, nil
}
