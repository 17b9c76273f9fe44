package wire

// Optional fields are how a structure grows. A field is a tag, which is one byte and never zero, and then its value.
// It is left out while it has its zero value, so a new field changes no bytes, and no checksum, until it is used.
//
//	b, start := wire.BeginOptional(b)
//	b = wire.OptionalUint(b, weightTag, n.Weight)
//	b = wire.EndOptional(b, start)
//
//	for tag := r.FirstOptional(); tag != wire.EndTag; tag = r.Byte() {
//		switch tag {
//		case weightTag:
//			n.Weight = r.Uint()
//		default:
//			r.Fail() // a later build wrote it, and to pass over it would lose state
//		}
//	}
//
// A group of such fields begins with a marker and ends with EndTag, and an empty group takes no bytes. The marker
// is the number zero spelt in two bytes, with which nothing that Uint, Int, Len or Bytes writes can begin. So a group
// must come directly before one of those, or at the very end of its input.
const optionalMarker = "\x80\x00"

// EndTag follows the last optional field.
const EndTag byte = 0

// BeginOptional begins a group of optional fields. EndOptional takes the position that it returns.
func BeginOptional(b []byte) (_ []byte, start int) { return append(b, optionalMarker...), len(b) }

// EndOptional ends the group that began at start, or removes it if it has no field.
func EndOptional(b []byte, start int) []byte {
	if len(b) == start+len(optionalMarker) {
		return b[:start]
	}
	return append(b, EndTag)
}

// OptionalUint appends a field that Reader.Uint reads, unless v is zero.
func OptionalUint[T unsigned | ~int | ~int64](b []byte, tag byte, v T) []byte {
	if v == 0 {
		return b
	}
	return Uint(append(b, tag), uint64(v))
}

// OptionalBytes appends a field that Reader.Bytes reads, unless s is empty.
func OptionalBytes[T ~string | ~[]byte](b []byte, tag byte, s T) []byte {
	if len(s) == 0 {
		return b
	}
	return Bytes(append(b, tag), s)
}

// OptionalFlag appends a field that is only its tag, if set.
func OptionalFlag(b []byte, tag byte, set bool) []byte {
	if !set {
		return b
	}
	return append(b, tag)
}

// FirstOptional returns the first tag of a group of optional fields, or EndTag if the group was left out.
// Byte reads each later tag.
func (r *Reader) FirstOptional() byte {
	if len(r.rest) < len(optionalMarker) || string(r.rest[:len(optionalMarker)]) != optionalMarker {
		return EndTag
	}
	r.rest = r.rest[len(optionalMarker):]
	return r.Byte()
}
