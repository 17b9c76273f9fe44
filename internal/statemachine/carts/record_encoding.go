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
	hasUndated                                  = 0x40 // from format 12

	isOwed, isHeard, hasHeld, hasWant, hasSell, hasDigits, isUpTo, hasSibling = 1, 2, 4, 8, 16, 32, 64, 128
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
	mayBeginAgain // from format 12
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
	hasOwnSales // from format 12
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
		flagIf(r.MayLackVersion, mayLackVersion) | flagIf(r.LacksVersion, lacksVersion) |
		flagIf(d.Own != "", hasOwnSales)
	if b = wire.Uint(append(wire.Int(b, d.After), flags), d.Recovery); d.FirstAfter != 0 {
		b = d.appendFirst(b)
	}
	if d.Own != "" {
		b = wire.Bytes(b, d.Own)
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
	if flags&hasOwnSales != 0 {
		r.Doubt.Own = OwnSales(in.Text())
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
	if b = append(b, head|flagIf(r.UndatedFrom != "", hasUndated), flags); r.UndatedFrom != "" {
		b = wire.Bytes(b, r.UndatedFrom)
	}
	if flags&hasAsker != 0 {
		b = wire.Uint(wire.Uint(wire.Fixed(b, r.Asker.Nonce.Sender), r.Asker.Nonce.Serial), r.Asker.Stamp)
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
		flagIf(r.Plan != "", hasPlan) | flagIf(isOpen && r.Asker.Sources, askerSources) |
		flagIf(r.Sourcing != "" || r.IsYielding(), mayBeginAgain)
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
	if parts&mayBeginAgain != 0 {
		b = wire.Bytes(wire.Bytes(b, r.Sourcing), r.Yield)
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
	if parts&mayBeginAgain != 0 {
		r.Sourcing, r.Yield = in.Text(), in.Text()
	}
}

// appendPackedItems gives of each key only what follows the prefix that it shares with the key before, or for the first
// with the cart's name. It gives a product's number at the end of a key in binary, and no quantity that is zero.
//
// A key's sibling is the next key, if that differs only by a higher number. Its item begins with its flags, and has only
// the difference of the numbers.
func (r *Record) appendPackedItems(b []byte, name string) []byte {
	previous, flagsAt := name, 0
	var last numberedKey
	for i := range r.Items {
		it := &r.Items[i]
		key := cutNumber(it.Key)
		flags := flagIf(it.Owed, isOwed) | flagIf(it.Heard, isHeard) | flagIf(it.UpTo, isUpTo) |
			flagIf(it.Held != 0, hasHeld) | flagIf(it.Want != 0, hasWant) | flagIf(it.Sell != 0, hasSell)
		if key.number > last.number && key.digits == last.digits && key.text == last.text {
			b[flagsAt] |= hasSibling
			b, flagsAt = wire.Uint(append(b, flags), key.number-last.number), len(b)
		} else {
			b, flagsAt = appendKey(b, it.Key, previous, flags)
		}
		previous, last = it.Key, key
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

// appendKey begins the item of a key that is no sibling.
func appendKey(b []byte, key, previous string, flags byte) (_ []byte, flagsAt int) {
	shared := 0
	for shared < min(len(previous), len(key)) && previous[shared] == key[shared] {
		shared++
	}
	rest := cutNumber(key[shared:])
	b = wire.Bytes(wire.Len(b, shared), rest.text)
	if rest.digits == 0 {
		return append(b, flags), len(b)
	}
	return wire.Uint(append(b, flags|hasDigits, byte(rest.digits)), rest.number), len(b)
}

// numberedKey is some text, and then a decimal number of so many digits, which may be none.
type numberedKey struct {
	text   string
	digits int
	number uint64
}

// cutNumber takes the decimal digits off the end of a string, if they are enough to be shorter in binary.
func cutNumber(s string) numberedKey {
	const fewest, most = 4, 19
	digits, number := 0, uint64(0)
	for scale := uint64(1); digits < min(len(s), most) && s[len(s)-1-digits]-'0' < 10; digits, scale = digits+1, 10*scale {
		number += scale * uint64(s[len(s)-1-digits]-'0')
	}
	if digits < fewest {
		return numberedKey{text: s}
	}
	return numberedKey{s[:len(s)-digits], digits, number}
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
	var flags byte
	for previous := name; in.More() || flags&hasSibling != 0 && in.Err() == nil; {
		start := len(keys)
		if flags&hasSibling != 0 {
			last := cutNumber(previous)
			flags = in.Byte()
			keys = appendNumber(append(keys, last.text...), last.digits, last.number+in.Uint())
		} else {
			keys, flags = readKey(in, keys, previous)
		}
		it := Item{Key: wire.View(keys[start:]), Owed: flags&isOwed != 0, Heard: flags&isHeard != 0}
		if len(it.Key) > command.MaxKeyBytes {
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

// readKey undoes appendKey, and appends the key to some others.
func readKey(in *wire.Reader, keys []byte, previous string) (_ []byte, flags byte) {
	shared, text, flags := in.Uint(), in.Text(), in.Byte()
	if shared > uint64(len(previous)) {
		in.Fail()
		return keys, 0
	}
	if keys = append(append(keys, previous[:shared]...), text...); flags&hasDigits != 0 {
		keys = appendNumber(keys, int(in.Byte()), in.Uint())
	}
	return keys, flags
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
	in := r.readFields(data)
	if r.WasPacked {
		keys = r.readPackedItems(&in, name, keys)
	}
	if in.Err() != nil {
		return keys, in.Err()
	}
	return keys, r.Check()
}

// Skim is Decode for one who needs no Items, which are most of the work.
func (r *Record) Skim(data string) error {
	in := r.readFields(data)
	return in.Err()
}

// readFields reads all of a record but the items of the packed form, which it returns.
func (r *Record) readFields(data string) wire.Reader {
	*r = Record{Items: r.Items[:0]}
	in := wire.ReadString(data)
	if data == "" {
		return in
	}
	head, flags := in.Byte(), in.Byte()
	r.State, r.Embedded, r.Adopting = command.CartState(head&stateBits), head&isEmbedded != 0, head&isAdopting != 0
	r.Adjustment, r.HasReceipts, r.Erasing = flags&isAdjustment != 0, flags&hasReceipts != 0, flags&isErasing != 0
	if r.State > command.CartExpired {
		in.Fail()
	}
	if head&hasUndated != 0 {
		r.UndatedFrom = in.Text()
	}
	if flags&hasAsker != 0 {
		r.Asker = Asker{Nonce: command.Nonce{Sender: in.Fixed(), Serial: in.Uint()}, Stamp: ticks.Tick(in.Uint())}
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
	if r.WasPacked = head&isPacked != 0; !r.WasPacked {
		r.readPlain(&in)
	} else {
		r.readPackedFields(&in)
	}
	return in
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
