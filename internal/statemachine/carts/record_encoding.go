package carts

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file encodes records. Format 11 packs them, since a node has millions that are open and a day's that have ended.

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

// The flags in a record's first byte, above its state, and those of an item.
const (
	stateBits, isEmbedded, isAdopting, isPacked = 0x07, 0x08, 0x10, 0x20

	isOwed, isHeard, hasHeld, hasWant, hasSell, hasDigits, isUpTo = 1, 2, 4, 8, 16, 32, 64
)

// The flags with which the packed form says which parts it has. Most records have few of them.
const (
	hasSoldAt = 1 << iota
	hasOtherTried
	hasRefusal
	hasChange
	isWithdrawn
	hasPlan
	askerSources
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

// Append encodes the record of a name, as a range of that format stores it. An ended record is kept for the id window,
// so it leaves out what only an open one has.
func (r *Record) Append(b []byte, name string, format formats.Version) []byte {
	flags := r.flags()
	packs := format >= formats.V11 || r.WasPacked // a restore can give a range later records than its format
	head := byte(r.State) | flagIf(r.Embedded, isEmbedded) | flagIf(r.Adopting, isAdopting) | flagIf(packs, isPacked)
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
	if packs {
		return r.appendPackedItems(r.appendPackedFields(b), name)
	}
	return r.appendPlain(b)
}

// appendPlain encodes the rest of a record for format 9 or 10.
func (r *Record) appendPlain(b []byte) []byte {
	b = wire.Int(wire.Int(b, r.Step), r.Step-r.SoldAt)
	b = r.Tried.append(r.InForce.append(b))
	b = wire.Bytes(append(b, byte(r.Refusal)), r.Shortages)
	if r.State == command.CartOpen {
		b = wire.Int(wire.Int(b, r.Deadline.Milliseconds()), r.ChangeDeadline.Milliseconds())
		b = wire.Bool(r.Change.append(b), r.Withdrawn)
	}
	for _, it := range r.Items {
		b = wire.Bool(wire.Int(wire.Int(wire.Int(wire.Bytes(b, it.Key), it.Held), it.Want), it.Sell), it.Owed)
	}
	return b
}

func (r *Record) readPlain(in *wire.Reader) {
	r.Step = readTime(in)
	r.SoldAt = r.Step - readTime(in)
	r.InForce, r.Tried, r.Refusal, r.Shortages = readVersion(in), readVersion(in), readCode(in), in.Text()
	if r.State == command.CartOpen {
		r.Deadline, r.ChangeDeadline = readMillis(in), readMillis(in)
		r.Change, r.Withdrawn = readVersion(in), in.Bool()
	}
	for in.More() {
		r.Items = append(r.Items, Item{Key: in.Text(), Held: in.Int(), Want: in.Int(), Sell: in.Int(), Owed: in.Bool()})
	}
}

func (r *Record) appendPackedFields(b []byte) []byte {
	isOpen := r.State == command.CartOpen
	parts := flagIf(r.SoldAt != 0, hasSoldAt) | flagIf(r.Tried != r.InForce, hasOtherTried) |
		flagIf(r.Refusal != command.OK || r.Shortages != "", hasRefusal) |
		flagIf(isOpen && (r.changing() || r.ChangeDeadline != 0), hasChange) | flagIf(isOpen && r.Withdrawn, isWithdrawn) |
		flagIf(r.Plan != "", hasPlan) | flagIf(isOpen && r.Asker.Sources, askerSources)
	if b = r.InForce.append(wire.Int(append(b, parts), r.Step)); isOpen {
		b = wire.Int(b, r.Deadline.Milliseconds())
	}
	if parts&hasSoldAt != 0 {
		b = wire.Int(b, r.Step-r.SoldAt)
	}
	if parts&hasOtherTried != 0 {
		b = r.Tried.append(b)
	}
	if parts&hasRefusal != 0 {
		b = wire.Bytes(append(b, byte(r.Refusal)), r.Shortages)
	}
	if parts&hasChange != 0 {
		b = wire.Int(r.Change.append(b), r.ChangeDeadline.Milliseconds())
	}
	if parts&hasPlan != 0 {
		b = wire.Bytes(b, r.Plan)
	}
	return b
}

func (r *Record) readPackedFields(in *wire.Reader) {
	parts := in.Byte()
	r.Step, r.InForce, r.Withdrawn = readTime(in), readVersion(in), parts&isWithdrawn != 0
	if r.Tried = r.InForce; r.State == command.CartOpen {
		r.Deadline = readMillis(in)
	}
	if parts&hasSoldAt != 0 {
		r.SoldAt = r.Step - readTime(in)
	}
	if parts&hasOtherTried != 0 {
		r.Tried = readVersion(in)
	}
	if parts&hasRefusal != 0 {
		r.Refusal, r.Shortages = readCode(in), in.Text()
	}
	if parts&hasChange != 0 {
		r.Change, r.ChangeDeadline = readVersion(in), readMillis(in)
	}
	if r.Asker.Sources = parts&askerSources != 0; parts&hasPlan != 0 {
		r.Plan = in.Text()
	}
}

// appendPackedItems gives of each key only what follows the prefix that it shares with the key before, or for the first
// with the cart's name. It gives a product's number at the end of a key in binary, and no quantity that is zero.
func (r *Record) appendPackedItems(b []byte, name string) []byte {
	previous := name
	for i := range r.Items {
		it, shared := &r.Items[i], 0
		for shared < min(len(previous), len(it.Key)) && previous[shared] == it.Key[shared] {
			shared++
		}
		text, digits, number := cutNumber(it.Key[shared:])
		b, previous = wire.Bytes(wire.Len(b, shared), text), it.Key
		b = append(b, flagIf(it.Owed, isOwed)|flagIf(it.Heard, isHeard)|flagIf(digits != 0, hasDigits)|flagIf(it.UpTo, isUpTo)|
			flagIf(it.Held != 0, hasHeld)|flagIf(it.Want != 0, hasWant)|flagIf(it.Sell != 0, hasSell))
		if digits != 0 {
			b = wire.Uint(append(b, byte(digits)), number)
		}
		for _, quantity := range [...]int64{it.Held, it.Want, it.Sell} {
			if quantity != 0 {
				b = wire.Int(b, quantity)
			}
		}
		if it.UpTo {
			b = wire.Int(b, it.Keep)
		}
	}
	return b
}

// cutNumber takes the decimal digits off the end of a string, if they are enough to be shorter in binary.
func cutNumber(s string) (text string, digits int, number uint64) {
	const fewest, most = 4, 19
	for scale := uint64(1); digits < min(len(s), most) && s[len(s)-1-digits]-'0' < 10; digits, scale = digits+1, 10*scale {
		number += scale * uint64(s[len(s)-1-digits]-'0')
	}
	if digits < fewest {
		return s, 0, 0
	}
	return s[:len(s)-digits], digits, number
}

// appendNumber undoes cutNumber.
func appendNumber(text []byte, digits int, number uint64) []byte {
	start := len(text)
	text = append(text, make([]byte, digits)...)
	for i := len(text) - 1; i >= start; i, number = i-1, number/10 {
		text[i] = '0' + byte(number%10)
	}
	return text
}

func (r *Record) readPackedItems(in *wire.Reader, name string, keys []byte) []byte {
	for previous := name; in.More(); {
		shared, text, flags := in.Uint(), in.Text(), in.Byte()
		start := len(keys)
		if keys = append(append(keys, previous[:min(shared, uint64(len(previous)))]...), text...); flags&hasDigits != 0 {
			keys = appendNumber(keys, int(in.Byte()), in.Uint())
		}
		it := Item{Key: wire.View(keys[start:]), Owed: flags&isOwed != 0, Heard: flags&isHeard != 0}
		if shared > uint64(len(previous)) || len(it.Key) > command.MaxKeyBytes {
			in.Fail()
		}
		if flags&hasHeld != 0 {
			it.Held = in.Int()
		}
		if flags&hasWant != 0 {
			it.Want = in.Int()
		}
		if flags&hasSell != 0 {
			it.Sell = in.Int()
		}
		if it.UpTo = flags&isUpTo != 0; it.UpTo {
			it.Keep = in.Int()
		}
		r.Items, previous = append(r.Items, it), it.Key
	}
	return keys
}

// Decode reads the record of a name into r, and reuses the capacity of its Items. Its strings may lie in data, which is
// empty for no record.
func (r *Record) Decode(name, data string) error {
	const usualExpansion = 2
	_, err := r.decode(make([]byte, 0, usualExpansion*len(data)), name, data)
	return err
}

// decode appends to keys those that do not lie whole in data.
func (r *Record) decode(keys []byte, name, data string) ([]byte, error) {
	if data == "" {
		*r = Record{Items: r.Items[:0]}
		return keys, nil
	}
	in := wire.ReadString(data)
	if r.readFields(&in); r.WasPacked {
		keys = r.readPackedItems(&in, name, keys)
	}
	if in.Err() != nil {
		return keys, in.Err()
	}
	return keys, r.Check()
}

// readFields reads all of a record but for packed items.
func (r *Record) readFields(in *wire.Reader) {
	*r = Record{Items: r.Items[:0]}
	head, flags := in.Byte(), in.Byte()
	r.State, r.Embedded, r.Adopting = command.CartState(head&stateBits), head&isEmbedded != 0, head&isAdopting != 0
	r.Adjustment, r.HasReceipts, r.Erasing = flags&isAdjustment != 0, flags&hasReceipts != 0, flags&isErasing != 0
	if r.State > command.CartExpired {
		in.Fail()
	}
	if flags&hasAsker != 0 {
		r.Asker = Asker{Token: command.Token{Sender: in.Fixed(), Serial: in.Uint()}, Stamp: ticks.Tick(in.Uint())}
	}
	if flags&hasClaims != 0 {
		r.Claims.read(in)
	}
	if flags&hasLeftovers != 0 {
		r.Leftovers = command.Leftovers(in.Text())
	}
	if flags&hasReserve != 0 {
		r.Reserve = readVersion(in)
	}
	if flags&hasDoubt != 0 {
		r.readDoubt(in)
	}
	if r.WasPacked = head&isPacked != 0; !r.WasPacked {
		r.readPlain(in)
	} else {
		r.readPackedFields(in)
	}
}

// IsEmbedded reports whether an encoded record is Embedded.
func IsEmbedded(encoded []byte) bool { return len(encoded) > 0 && encoded[0]&isEmbedded != 0 }

// Scanner decodes one record after another, and allocates nothing for most.
type Scanner struct {
	Record
	keys []byte
}

// Next is Decode. The record is valid until the next call.
func (s *Scanner) Next(name, data string) (err error) {
	s.keys, err = s.decode(s.keys[:0], name, data)
	return err
}

// Skim is Next for a caller who does not look at the Items, which are most of the work. The data must not be empty.
func (s *Scanner) Skim(data string) error {
	in := wire.ReadString(data)
	s.readFields(&in)
	return in.Err()
}

// UnpackedBytes is the size of the keys that the last record's encoding has in part.
func (s *Scanner) UnpackedBytes() int { return len(s.keys) }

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
