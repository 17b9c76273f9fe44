package page

import "bytes"

// SkipBelow follows Open. In a page of names, it passes over the pairs whose keys are below one, for a fifth of what
// Next would take. In any other page it does nothing. Key and Value are void until Next.
//
// Like Block.Find, it only counts how much of the key the last pair matched. The first pair that is not below the key
// keeps no more than that of its predecessor, so the key itself can stand in for the predecessor.
func (c *Cursor) SkipBelow(key []byte) {
	var unpacked [maxSuffixBytes]byte
	data, matched := c.data, 0
	for len(data) > 0 {
		var keep int
		var suffix, rest []byte
		ok := false
		if data[0] == 0 {
			keep, suffix, _, rest, ok = readInFull(data)
		} else if isNamed(data[0]) && len(data) >= namedHeaderBytes && readNamed(data).size() <= len(data) {
			h := readNamed(data)
			if keep, rest, ok = h.keep(), data[h.size():], true; keep <= matched {
				suffix = h.appendSuffix(unpacked[:0], data)
			}
		}
		if !ok || keep < 0 {
			return
		}
		if keep <= matched {
			if bytes.Compare(suffix, key[keep:]) >= 0 {
				break
			}
			matched = keep + Shared(suffix, key[keep:])
		}
		data = rest
	}
	c.Key, c.at = append(c.Key[:0], key[:matched]...), len(c.data)-len(data)
}
