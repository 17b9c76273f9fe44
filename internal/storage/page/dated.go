package page

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/larchkv/larch/internal/base/wire"
)

// A dated pair is one change of a history. Its key is a stem and then a big-endian time of eight bytes, of which the
// first is zero. Its value is a label after its length, and then a body.
//
// The label is the id of a command. It is random, but the changes of one hold are often neighbours, and share it.
// Bodies come in a few shapes, which are told apart by their length and their first byte. Two of one shape differ in
// about a fifth of their bytes. So a page keeps the last body of each shape as a template, and writes only the bytes
// that differ from it.
//
//	01 n ll ttt   n: the template takes a new shape; ll: how the label is written; t: the bytes of time that follow
//	dddd ssss     d digits replace the end of the stem, or else d is anyStem; s: the number of the template
//	stem          the digits, two to a byte; or the number of bytes that are kept, and the rest
//	time          its lowest t bytes, the lowest first; the others are those of the last time
//	label         see ll
//	body          its length, if n is set; then for each 64 bytes, a bit for each, and the bytes whose bits are set

const (
	timeBytes = 8
	anyStem   = 15

	newShape = 1 << 5

	labelForms       = 3 << 3
	sameLabel        = 0 << 3 // nothing follows
	packedLabel      = 1 << 3 // it is as long as the last one that was packed
	sizedPackedLabel = 2 << 3 // its length comes first
	sizedLabel       = 3 << 3 // likewise, and it is not packed

	templates                   = 16
	maxLabelBytes, maxBodyBytes = 127, 128
	groupBytes                  = 64 // of a body, whose bits are one word
)

// past is what a dated pair takes from the earlier ones of its page. A Builder and a Cursor keep it alike.
type past struct {
	used         bool
	time         uint64
	packedLength int // of the last label that was packed
	latest       int // the template that was used last. One that takes a new shape begins as a copy of it.
	lengths      [templates]uint8
	bodies       [templates][maxBodyBytes + groupBytes]byte // a group may begin anywhere in a body
	// value begins with the last label, after its length. A Cursor puts the body behind that.
	value [1 + maxLabelBytes + maxBodyBytes]byte

	// prefaced is the value of the last pair that had a preface, and spare is memory for the next.
	prefaced, spare []byte

	// Only a Builder uses these.
	shapes   [templates]uint32
	reshaped int // counts the new shapes, which take the templates in turn
}

func (p *past) forget() {
	if p != nil && p.used {
		*p = past{prefaced: p.prefaced[:0], spare: p.spare}
	}
}

// use returns p, or a new past if p is nil.
func (p *past) use() *past {
	if p == nil {
		p = new(past)
	}
	p.used = true
	return p
}

func (p *past) label() []byte { return p.value[1 : 1+p.value[0]] }

func (p *past) reshape(template int, length uint8) {
	p.bodies[template], p.lengths[template] = p.bodies[p.latest], length
}

// appendDated appends a pair whose key begins with so many bytes of the one before, unless it is not dated.
func (b *Builder) appendDated(
	data []byte, keep int, key []byte, sameLength bool, value []byte, id packedID,
) (_ []byte, fits bool) {
	stemEnd := len(key) - timeBytes
	if stemEnd < 0 || key[stemEnd] != 0 || len(value) == 0 {
		return data, false
	}
	bodyAt := 1 + int(value[0])
	if value[0] > maxLabelBytes || bodyAt >= len(value) {
		return data, false
	}
	label, body := value[1:bodyAt], value[bodyAt:]
	isNew := body[0]&NewForms != 0 && len(body) > 1
	if len(body) > maxBodyBytes && (!isNew || len(body) > maxPrefacedBytes) {
		return data, false
	}
	b.past = b.past.use()
	p, keep := b.past, min(keep, stemEnd)

	digits, n := packDigits(key[keep:stemEnd])
	hasDigits, preface := sameLength && keep+n == stemEnd && n != anyStem, byte(0)
	if isNew && (len(label) == 0 || len(body) > maxBodyBytes) {
		var stem []byte
		if sameLength && !hasDigits {
			stem = key[keep:stemEnd]
		}
		data, body, preface = p.appendPreface(data, stem, body, sameLength && keep == stemEnd)
	}
	start := len(data)
	switch data = append(data, 0, 0); {
	case hasDigits:
		data = appendWord(data, digits, (n+1)/2)
	case preface&packsStem != 0:
		data, _ = appendPackedID(wire.Len(data, keep), key[keep:stemEnd])
		n = anyStem
	default:
		data, n = wire.Bytes(wire.Len(data, keep), key[keep:stemEnd]), anyStem
	}

	time := binary.BigEndian.Uint64(key[stemEnd:])
	changed := (bits.Len64(time^p.time) + 7) / 8
	data, p.time = appendWord(data, time, changed), time

	data, labelForm := p.appendLabel(data, label, id)
	head := dated | labelForm | byte(changed)

	shape := uint32(len(body))<<8 | uint32(body[0])
	if isNew {
		shape |= uint32(body[1]) << 16
	}
	template, from := slices.Index(p.shapes[:], shape), 0
	if template < 0 {
		template, p.reshaped = p.reshaped%templates, p.reshaped+1
		p.shapes[template] = shape
		p.reshape(template, uint8(len(body)))
		data, head = append(data, byte(len(body))), head|newShape
	} else if isNew {
		head, from = shorten(head, body, p.bodies[template][:])
	}
	p.latest = template
	data[start], data[start+1] = head, byte(n<<4|template)
	for at := from; at < len(body); at += groupBytes {
		data = appendDifferences(data, (*[groupBytes]byte)(p.bodies[template][at:]), body[at:min(at+groupBytes, len(body))])
	}
	return data, true
}

func (p *past) appendLabel(data, label []byte, id packedID) (_ []byte, form byte) {
	if bytes.Equal(label, p.label()) {
		return data, sameLabel
	}
	p.value[0] = byte(copy(p.value[1:], label))
	start, form := len(data), byte(packedLabel)
	if len(label) != p.packedLength {
		data, form = append(data, byte(len(label))), sizedPackedLabel
	}
	packed := id.length == len(label) && id.isLabel
	if packed {
		data = append(data, id.data[:packedIDBytes(id.length)]...)
	} else {
		data, packed = appendPackedID(data, label)
	}
	if !packed || len(label) == 0 {
		return append(append(data[:start], byte(len(label))), label...), sizedLabel
	}
	p.packedLength = len(label)
	return data, form
}

// appendDifferences appends a bit for each byte of a group, and the bytes that the template lacks, which it then takes.
func appendDifferences(data []byte, template *[groupBytes]byte, group []byte) []byte {
	var mask uint64
	for at := 0; at < len(group); at += wordBytes {
		const low, gather = 0x7f * eachByte, 0x0002040810204081
		diff := word(group[at:]) ^ binary.LittleEndian.Uint64(template[at:])
		differs := (diff&low + low | diff) &^ low // the top bit of each byte
		mask |= differs * gather >> 56 << (at & 63)
	}
	mask &= ^uint64(0) >> (groupBytes - len(group))
	copy(template[:], group)
	data = appendWord(data, mask, (len(group)+7)/8)
	for ; mask != 0; mask &= mask - 1 {
		data = append(data, group[bits.TrailingZeros64(mask)])
	}
	return data
}

// readDifferences undoes appendDifferences, for a group of so many bytes.
func readDifferences(in []byte, template *[groupBytes]byte, size int) (rest []byte, ok bool) {
	mask, at := word(in)&(^uint64(0)>>(groupBytes-size)), (size+7)/8
	if at+bits.OnesCount64(mask) > len(in) {
		return nil, false
	}
	for ; mask != 0; mask, at = mask&(mask-1), at+1 {
		template[bits.TrailingZeros64(mask)%groupBytes] = in[at]
	}
	return in[at:], true
}

// nextDated reads a dated pair, given the first byte of its preface or zero.
func (c *Cursor) nextDated(pair []byte, preface byte) bool {
	if len(pair) < 2 {
		return c.fail()
	}
	c.past = c.past.use()
	head, digits, template := pair[0], int(pair[1]>>4), int(pair[1]%templates)
	from := 0
	if head < dated {
		head, from = lengthen(head, int(c.past.lengths[template]))
	}
	in, ok := c.readDatedKey(pair[2:], digits, int(head%timeBytes), preface)
	if ok {
		in, ok = c.readLabel(in, head&labelForms)
	}
	if ok {
		in, ok = c.readBody(in, template, from, head&newShape != 0)
	}
	c.at += len(pair) - len(in)
	return ok || c.fail()
}

func (c *Cursor) readDatedKey(in []byte, digits, changed int, preface byte) (rest []byte, ok bool) {
	if preface&packsStem != 0 {
		if in, ok = c.readPackedStem(in); !ok {
			return nil, false
		}
	} else if digits == anyStem {
		r := wire.Read(in)
		keep, stem := r.Uint(), r.Bytes()
		if r.Err() != nil || keep > uint64(len(c.Key)) {
			return nil, false
		}
		c.Key, in = append(c.Key[:keep], stem...), r.Rest()
	} else {
		keep, size := len(c.Key)-timeBytes-digits, (digits+1)/2
		if keep < 0 || size > len(in) {
			return nil, false
		}
		c.Key, in = appendUnpackedDigits(c.Key[:keep], word(in), digits), in[size:]
	}
	if changed > len(in) {
		return nil, false
	}
	p, low := c.past, uint64(1)<<(8*changed&63)-1
	p.time = p.time&^low | word(in)&low
	c.Key = binary.BigEndian.AppendUint64(c.Key, p.time)
	return in[changed:], true
}

func (c *Cursor) readLabel(in []byte, form byte) (rest []byte, ok bool) {
	p := c.past
	length := p.packedLength
	switch {
	case form == sameLabel:
		return in, true
	case form == packedLabel:
	case len(in) == 0 || in[0] > maxLabelBytes:
		return nil, false
	default:
		length, in = int(in[0]), in[1:]
	}
	p.value[0] = byte(length)
	if form == sizedLabel {
		n := copy(p.label(), in)
		return in[n:], n == length
	}
	size := packedIDBytes(length)
	if size > len(in) {
		return nil, false
	}
	appendUnpackedID(p.value[:1], in, length) // in place
	p.packedLength, c.id = length, packedID{in, length, true}
	return in[size:], true
}

// readBody is for one that has its template's bytes up to a place.
func (c *Cursor) readBody(in []byte, template, from int, reshaped bool) (rest []byte, ok bool) {
	p := c.past
	if reshaped {
		if len(in) == 0 || in[0] > maxBodyBytes {
			return nil, false
		}
		p.reshape(template, in[0])
		in = in[1:]
	}
	p.latest = template
	body, size := &p.bodies[template], int(p.lengths[template])
	for at := from; at < size; at += groupBytes {
		if in, ok = readDifferences(in, (*[groupBytes]byte)(body[at:]), min(size-at, groupBytes)); !ok {
			return nil, false
		}
	}
	c.Value = append(p.value[:1+p.value[0]], body[:size]...)
	return in, true
}

// findByReading is Find for a page that has dated pairs, none of which can be read without those before it.
func findByReading(data, key []byte) (value []byte, found bool) {
	c := new(Cursor)
	for c.Open(data); c.Next(); {
		if order := bytes.Compare(c.Key, key); order >= 0 {
			return c.Value, order == 0
		}
	}
	return nil, false
}
