package carts

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// maxTime is a century. No range gets so far, and sums of such times do not overflow.
var maxTime = command.LogicalTimeOf(100 * 365 * 24 * time.Hour)

func readTime(in *wire.Reader) command.LogicalTime {
	t := command.LogicalTime(in.Int())
	if t < 0 || t > maxTime {
		in.Fail()
	}
	return t
}

func readMillis(in *wire.Reader) time.Duration { return time.Duration(in.Int()) * time.Millisecond }

func readCode(in *wire.Reader) command.Code {
	code := command.Code(in.Byte())
	if code > command.NoSpace && code != command.Lost {
		in.Fail()
	}
	return code
}

// DecodeCode decodes the one byte of a refusal.
func DecodeCode(data []byte) (command.Code, error) {
	in := wire.Read(data)
	code := readCode(&in)
	return code, in.Err()
}

// readQuantity reads a number that can be negated.
func readQuantity(in *wire.Reader) int64 {
	n := in.Int()
	if n < 0 && -n < 0 {
		in.Fail()
	}
	return n
}

// Append encodes l.
func (l Line) Append(b []byte) []byte {
	if b = wire.Int(wire.Int(b, l.Time), l.Held); l.Code != command.OK || l.Change != 0 {
		b = wire.Int(append(b, byte(l.Code)), l.Available)
	}
	if l.Change != 0 {
		b = wire.Int(wire.Int(b, l.Change), l.Before)
	}
	return b
}

// DecodeLine decodes a Line.
func DecodeLine(data []byte) (Line, error) {
	in := wire.Read(data)
	l := Line{Time: readTime(&in), Held: readQuantity(&in)}
	if in.More() {
		l.Code, l.Available = readCode(&in), in.Int()
	}
	if in.More() {
		l.Change, l.Before = in.Int(), readQuantity(&in)
	}
	return l, in.Err()
}

// These are flags in the byte of a write's Cause.
const isFirstSale, asksUpTo = 0x80, 0x40

// Append encodes w, as the Value of a CartLine.
func (w Write) Append(b []byte) []byte {
	isOfFormat11 := w.Doubt != Doubt{} || w.Adopts
	hasOrder := w.Order != Order{} || w.LostAfter != 0 || isOfFormat11
	isOfFormat10 := w.Asked != 0 || w.Withdraws || hasOrder
	cause := byte(w.Cause) | flagIf(w.IsFirstSale, isFirstSale) | flagIf(w.UpTo, asksUpTo)
	if b = append(wire.Int(wire.Int(b, w.Step), w.Hold), cause); w.UpTo {
		b = wire.Int(b, w.Keep)
	}
	if w.Sell != 0 || isOfFormat10 {
		b = wire.Int(wire.Int(b, w.Sell), w.Step-w.SoldAt)
	}
	if isOfFormat10 {
		b = wire.Bool(wire.Int(b, w.Asked), w.Withdraws)
	}
	if hasOrder {
		b = wire.Int(w.Order.append(b), w.LostAfter)
	}
	if w.Want != 0 || isOfFormat11 {
		b = wire.Int(b, w.Want)
	}
	if isOfFormat11 {
		b = wire.Bool(wire.Bool(wire.Uint(wire.Int(b, w.Doubt.After), w.Doubt.Recovery), w.Checks), w.Adopts)
		b = w.Doubt.appendFirst(b)
	}
	if w.Doubt.Own != "" {
		b = wire.Bytes(b, w.Doubt.Own)
	}
	return b
}

// DecodeWrite decodes a Write.
func DecodeWrite(data string) (Write, error) {
	in := wire.ReadString(data)
	w := Write{Step: readTime(&in), Hold: readQuantity(&in)}
	cause := in.Byte()
	w.Cause, w.IsFirstSale = command.EventKind(cause&^(isFirstSale|asksUpTo)), cause&isFirstSale != 0
	if w.UpTo = cause&asksUpTo != 0; w.UpTo {
		w.Keep = max(in.Int(), 0)
	}
	if in.More() {
		w.Sell = readQuantity(&in)
		w.SoldAt = w.Step - readTime(&in)
	}
	if in.More() {
		w.Asked, w.Withdraws = readQuantity(&in), in.Bool()
	}
	if in.More() {
		w.Order, w.LostAfter = readOrder(&in), readTime(&in)
	}
	if in.More() {
		w.Want = readQuantity(&in)
	}
	if in.More() {
		w.Doubt = Doubt{After: readTime(&in), Recovery: keyspace.Generation(in.Uint())}
		w.Checks, w.Adopts = in.Bool(), in.Bool()
		w.Doubt.readFirst(&in)
	}
	if in.More() {
		w.Doubt.Own = OwnSales(in.Text())
	}
	return w, in.Err()
}

func (o Order) append(b []byte) []byte {
	return wire.Bool(o.Sale.append(o.Reserve.append(b)), o.Commits)
}

func readOrder(in *wire.Reader) Order { return Order{readVersion(in), readVersion(in), in.Bool()} }

// AppendTimes encodes s as format 11 does, with only the time of each sale.
func (s Sales) AppendTimes(b []byte) []byte {
	var last command.LogicalTime
	for _, sale := range s {
		b, last = wire.Int(b, sale.At-last), sale.At
	}
	return b
}

// ReadTimesOfSales undoes AppendTimes, with the rest of its input. A recovery can take a record back to format 10,
// which must then sell nothing more on this key. So each sale counts as a commit for that format.
func ReadTimesOfSales(in *wire.Reader) (s Sales) {
	for in.More() && in.Err() == nil {
		s = append(s, Sale{At: s.Latest() + readTime(in), Order: Order{Commits: true}})
	}
	return s
}

// Append encodes s as format 10 does.
func (s Sales) Append(b []byte) []byte {
	for _, sale := range s {
		b = wire.Int(wire.Int(sale.Order.append(b), sale.At), sale.Left)
	}
	return b
}

// ReadSales decodes the rest of its input.
func ReadSales(in *wire.Reader) (s Sales) {
	for in.More() && in.Err() == nil {
		s = append(s, Sale{Order: readOrder(in), At: readTime(in), Left: readQuantity(in)})
	}
	return s
}

// Result returns r as the answer to a CartLine.
func (r Reply) Result() command.Result {
	return command.Result{Code: r.Code, Found: r.TooOld, N: r.Available, Held: int64(r.Time), Shortfall: r.SoldUpTo}
}

// ReplyOf undoes Reply.Result.
func ReplyOf(res *command.Result) Reply {
	return Reply{Code: res.Code, TooOld: res.Found, Available: res.N, Time: command.LogicalTime(res.Held), SoldUpTo: res.Shortfall}
}

// soldUpToPlace is the place under which a note has its SoldUpTo, after its refusals. Format 9 has none.
const soldUpToPlace = -1

// emptyPlace is the place under which a note has its Empty. It is new in format 11.
const emptyPlace = -2

// mayFitPlace, with nothing after it, says that a note has MayFit. It is new in format 12.
const mayFitPlace = -3

// Append encodes n, as the Value of a CartNote.
func (n *Note) Append(b []byte) []byte {
	b = wire.Bool(wire.Int(wire.Int(b, n.Step), n.Latest), n.TooOld)
	for _, r := range n.Refusals {
		b = wire.Int(append(wire.Int(b, r.Place), byte(r.Code)), r.Available)
	}
	if n.SoldUpTo != 0 {
		b = wire.Int(wire.Int(b, soldUpToPlace), n.SoldUpTo)
	}
	if n.MayFit {
		b = wire.Int(b, mayFitPlace)
	}
	if n.Empty != (KeySet{}) {
		b = wire.Int(b, emptyPlace)
		for _, word := range n.Empty {
			b = wire.Uint(b, word)
		}
	}
	return b
}

// DecodeNote decodes a Note.
func DecodeNote(data string) (Note, error) {
	in := wire.ReadString(data)
	n := Note{Step: readTime(&in), Latest: readTime(&in), TooOld: in.Bool()}
	for in.More() {
		switch place := int(in.Int()); place {
		case soldUpToPlace:
			n.SoldUpTo = in.Int()
		case mayFitPlace:
			n.MayFit = true
		case emptyPlace:
			for i := range n.Empty {
				n.Empty[i] = in.Uint()
			}
		default:
			n.Refusals = append(n.Refusals, Refusal{place, readCode(&in), in.Int()})
		}
	}
	return n, in.Err()
}
