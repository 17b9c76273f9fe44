package page

import "bytes"

// Find returns the value of a key in a page that a Builder wrote. It may use scratch for it.
//
// It rebuilds no key, and only counts how much of the one sought the last pair matched. A pair
// that keeps more than that of its predecessor is still too low, and one that keeps less is too high.
func Find(data, key, scratch []byte) (value []byte, found bool) {
	var matched, length int
	var before ends
	var unpacked [maxSuffixBytes]byte
	for at := 0; at < len(data); {
		head := int(data[at])
		if isNamed(data[at]) {
			pair := data[at:]
			h := readNamed(pair)
			if at += h.size(); h.keep() > matched {
				continue
			}
			suffix := h.appendSuffix(unpacked[:0], pair)
			if order := bytes.Compare(suffix, key[h.keep():]); order >= 0 {
				return h.value(pair), order == 0
			}
			matched = h.keep() + Shared(suffix, key[h.keep():])
			continue
		}
		if head < brief {
			if head >= dated {
				return findByReading(data, key)
			}
			shared, tail, value, rest, _ := readInFull(data[at:])
			at, length, before = len(data)-len(rest), shared+len(tail), endsOf(value)
			if shared > matched {
				continue
			}
			if order := bytes.Compare(tail, key[shared:]); order >= 0 {
				return value, order == 0
			}
			matched = shared + Shared(tail, key[shared:])
			continue
		}
		digits, packed := head&maxDigits, at+1
		middle := packed + (digits+1)>>1
		at = middle + head>>4&maxMiddle
		shared := length - digits
		if shared > matched {
			continue
		} else if shared < matched {
			break
		}
		for matched < min(length, len(key)) && digitAt(data[packed:], matched-shared) == key[matched] {
			matched++
		}
		switch {
		case matched == len(key):
			return append(append(append(scratch[:0], before.first), data[middle:at]...), before.last), matched == length
		case matched < length && digitAt(data[packed:], matched-shared) > key[matched]:
			return nil, false
		}
	}
	return nil, false
}
