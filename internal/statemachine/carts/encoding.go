package carts

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
)

// The flags in a record's second byte. Format 9 has only the first.
const (
	isAdjustment = 1 << iota
	hasReceipts
	hasAsker
	isErasing
	hasClaims
	hasLeftovers
	hasReserve
	hasDoubt
)

// The flags in a record's first byte, above its state, and those in the last byte of an item.
const (
	stateBits, isEmbedded, isAdopting = 0x07, 0x08, 0x10

	isOwed, isHeard = 1, 2
)

// The flags that follow the time of a doubt. Format 10 has only the first.
const (
	hasLostSale = 1 << iota
	hasRecovery
	isChecking
	isLost
	mayLackVersion
	lacksVersion
	hasFirstDoubt
)

func flagIf(condition bool, flag byte) byte {
	if condition {
		return flag
	}
	return 0
}

func (r *Record) appendDoubt(b []byte) []byte {
	if r.Doubt == (Doubt{}) {
		return append(wire.Int(b, r.LostAfter), flagIf(r.HasLostSale, hasLostSale))
	}
	d := r.Doubt
	flags := hasRecovery | flagIf(r.Checking, isChecking) | flagIf(r.Lost, isLost) | flagIf(d.FirstAfter != 0, hasFirstDoubt) |
		flagIf(r.MayLackVersion, mayLackVersion) | flagIf(r.LacksVersion, lacksVersion)
	if b = wire.Uint(append(wire.Int(b, d.After), flags), d.Recovery); d.FirstAfter != 0 {
		b = d.appendFirst(b)
	}
	return b
}

func (d *Doubt) appendFirst(b []byte) []byte {
	return wire.Uint(wire.Int(b, d.FirstAfter), d.FirstRecovery)
}

func (d *Doubt) readFirst(in *wire.Reader) {
	d.FirstAfter, d.FirstRecovery = readTime(in), keyspace.Generation(in.Uint())
}

func (r *Record) readDoubt(in *wire.Reader) {
	after, flags := readTime(in), in.Byte()
	if flags&hasRecovery == 0 {
		r.LostAfter, r.HasLostSale = after, flags&hasLostSale != 0
		return
	}
	if r.Doubt = (Doubt{After: after, Recovery: keyspace.Generation(in.Uint())}); flags&hasFirstDoubt != 0 {
		r.Doubt.readFirst(in)
	}
	r.MayLackVersion, r.LacksVersion = flags&mayLackVersion != 0, flags&lacksVersion != 0
	r.Checking, r.Lost = flags&isChecking != 0, flags&isLost != 0
}

func (r *Record) flags() (flags byte) {
	if r.Adjustment {
		flags |= isAdjustment
	}
	if r.HasReceipts {
		flags |= hasReceipts
	}
	if r.State == command.CartOpen && r.Asker != (Asker{}) {
		flags |= hasAsker
	}
	if r.Erasing {
		flags |= isErasing
	}
	if r.Claims[0] != 0 {
		flags |= hasClaims
	}
	if r.Leftovers != "" {
		flags |= hasLeftovers
	}
	if r.Reserve != (Version{}) {
		flags |= hasReserve
	}
	if r.Doubt != (Doubt{}) || r.LostAfter != 0 {
		flags |= hasDoubt
	}
	return flags
}

// Append encodes r. An ended record is kept for the id window, so it leaves out what only an open one has.
func (r *Record) Append(b []byte) []byte {
	flags := r.flags()
	head := byte(r.State) | flagIf(r.Embedded, isEmbedded) | flagIf(r.Adopting, isAdopting)
	if b = append(b, head, flags); flags&hasAsker != 0 {
		b = wire.Uint(wire.Uint(wire.Fixed(b, r.Asker.Token.Sender), r.Asker.Token.Serial), r.Asker.Stamp)
	}
	if flags&hasClaims != 0 {
		b = r.Claims.append(b)
	}
	if flags&hasLeftovers != 0 {
		b = wire.Bytes(b, r.Leftovers)
	}
	if flags&hasReserve != 0 {
		b = r.Reserve.append(b)
	}
	if flags&hasDoubt != 0 {
		b = r.appendDoubt(b)
	}
	b = wire.Int(wire.Int(b, r.Step), r.Step-r.SoldAt)
	b = r.Tried.append(r.InForce.append(b))
	b = wire.Bytes(append(b, byte(r.Refusal)), r.Shortages)
	if r.State == command.CartOpen {
		b = wire.Int(wire.Int(b, r.Deadline.Milliseconds()), r.ChangeDeadline.Milliseconds())
		b = wire.Bool(r.Change.append(b), r.Withdrawn)
	}
	for _, it := range r.Items {
		b = wire.Int(wire.Int(wire.Int(wire.Bytes(b, it.Key), it.Held), it.Want), it.Sell)
		b = append(b, flagIf(it.Owed, isOwed)|flagIf(it.Heard, isHeard))
	}
	return b
}

// Decode reads into r, and reuses the capacity of its Items. Its strings lie in data, which is empty for no record.
func (r *Record) Decode(data string) error {
	*r = Record{Items: r.Items[:0]}
	if data == "" {
		return nil
	}
	in := wire.ReadString(data)
	head, flags := in.Byte(), in.Byte()
	r.State, r.Embedded, r.Adopting = command.CartState(head&stateBits), head&isEmbedded != 0, head&isAdopting != 0
	if r.State > command.CartExpired {
		in.Fail()
	}
	if flags&hasAsker != 0 {
		r.Asker = Asker{command.Token{Sender: in.Fixed(), Serial: in.Uint()}, ticks.Tick(in.Uint())}
	}
	if flags&hasClaims != 0 {
		r.Claims.read(&in)
	}
	if flags&hasLeftovers != 0 {
		r.Leftovers = command.Leftovers(in.Text())
	}
	if flags&hasReserve != 0 {
		r.Reserve = readVersion(&in)
	}
	if flags&hasDoubt != 0 {
		r.readDoubt(&in)
	}
	r.Adjustment, r.HasReceipts, r.Step = flags&isAdjustment != 0, flags&hasReceipts != 0, readTime(&in)
	r.Erasing, r.SoldAt = flags&isErasing != 0, r.Step-readTime(&in)
	r.InForce, r.Tried, r.Refusal, r.Shortages = readVersion(&in), readVersion(&in), readCode(&in), in.Text()
	if r.State == command.CartOpen {
		r.Deadline, r.ChangeDeadline = readMillis(&in), readMillis(&in)
		r.Change, r.Withdrawn = readVersion(&in), in.Bool()
	}
	for in.More() {
		it := Item{Key: in.Text(), Held: in.Int(), Want: in.Int(), Sell: in.Int()}
		itemFlags := in.Byte()
		it.Owed, it.Heard = itemFlags&isOwed != 0, itemFlags&isHeard != 0
		r.Items = append(r.Items, it)
	}
	if in.Err() != nil {
		return in.Err()
	}
	return r.Check()
}

func (c *Claims) append(b []byte) []byte {
	b = append(b, byte(c.count()))
	for _, claim := range c[:c.count()] {
		b = wire.Fixed(b, claim)
	}
	return b
}

func (c *Claims) read(in *wire.Reader) {
	count := int(in.Byte())
	if count > len(c) {
		in.Fail()
		return
	}
	for i := range count {
		if c[i] = Digest(in.Fixed()); c[i] == 0 {
			in.Fail()
		}
	}
}

func (v Version) append(b []byte) []byte {
	if b = wire.Bool(wire.Int(b, v.Number), v.Digest != 0); v.Digest != 0 {
		b = wire.Fixed(b, v.Digest)
	}
	return b
}

func readVersion(in *wire.Reader) Version {
	v := Version{Number: in.Int()}
	if in.Bool() {
		v.Digest = Digest(in.Fixed())
	}
	return v
}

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

// Append encodes w, as the Value of a CartLine.
func (w Write) Append(b []byte) []byte {
	isOfFormat11 := w.Doubt != Doubt{} || w.Adopts
	hasOrder := w.Order != Order{} || w.LostAfter != 0 || isOfFormat11
	isOfFormat10 := w.Asked != 0 || w.Withdraws || hasOrder
	if b = append(wire.Int(wire.Int(b, w.Step), w.Hold), byte(w.Cause)); w.Sell != 0 || isOfFormat10 {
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
	return b
}

// DecodeWrite decodes a Write.
func DecodeWrite(data string) (Write, error) {
	in := wire.ReadString(data)
	w := Write{Step: readTime(&in), Hold: readQuantity(&in), Cause: command.EventKind(in.Byte())}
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

// Append encodes n, as the Value of a CartNote.
func (n *Note) Append(b []byte) []byte {
	b = wire.Bool(wire.Int(wire.Int(b, n.Step), n.Latest), n.TooOld)
	for _, r := range n.Refusals {
		b = wire.Int(append(wire.Int(b, r.Place), byte(r.Code)), r.Available)
	}
	if n.SoldUpTo != 0 {
		b = wire.Int(wire.Int(b, soldUpToPlace), n.SoldUpTo)
	}
	return b
}

// DecodeNote decodes a Note.
func DecodeNote(data string) (Note, error) {
	in := wire.ReadString(data)
	n := Note{Step: readTime(&in), Latest: readTime(&in), TooOld: in.Bool()}
	for in.More() {
		if place := int(in.Int()); place == soldUpToPlace {
			n.SoldUpTo = in.Int()
		} else {
			n.Refusals = append(n.Refusals, Refusal{place, readCode(&in), in.Int()})
		}
	}
	return n, in.Err()
}
