package statedb

import (
	"errors"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

// This file divides a change that is too large for one item of a sweep. The ending of a long order in formats 10 and 11
// may have stored hundreds of megabytes as one.
//
// Invariant: each part is a change in its own right, of the same key and time, and the parts together put the same pairs.
// So whoever reads changes needs to know nothing of parts.

// MaxChangeBytes bounds a change from format 12 on. No change is ever divided in storage, or in a snapshot.
const MaxChangeBytes = 2 * command.MaxItemBytes

var errIndivisible = errors.New("a change of the history is too large to send, and cannot be divided")

// PartOfChange returns a copy of as many of a stored change's pairs as fit in an item, from the one with a number on.
// It also returns the number of the pair with which the next part begins, or zero if this is the last.
func PartOfChange(stored command.Item, firstPair int64) (part command.Item, nextPair int64, _ error) {
	c, err := DecodeChange(stored)
	if err != nil {
		return part, 0, err
	}
	part = command.Item{Key: strings.Clone(stored.Key), N: stored.N}
	b, room := c.appendFields(nil, c.label), command.MaxItemBytes-part.Size()
	var pairs, taken int64
	err = c.eachPair(func(p encodedPair) {
		if isNext := pairs == firstPair+taken; isNext {
			if longer := c.appendSizedPair(b, p); len(longer) <= room {
				b, taken = longer, taken+1
			}
		}
		pairs++
	})
	// An event has a row, an id and at most a cart's record, which fit together. So does any one pair.
	if c.Kind != command.NoEvent || taken == 0 {
		err = errors.Join(err, errIndivisible)
	}
	if firstPair+taken < pairs {
		nextPair = firstPair + taken
	}
	part.Value = wire.View(b)
	return part, nextPair, err
}

// appendSizedPair undoes readPair, in the form of the formats before 11.
func (c *Change) appendSizedPair(b []byte, p encodedPair) []byte {
	b = append(b, p.head)
	if p.head != 0 && p.head&namedByID == 0 {
		b = wire.Bytes(b, p.name)
	}
	if p.head&datingBits == datedApart {
		b = wire.Int(b, (p.timestamp - c.Clock).Milliseconds())
	}
	if p.head == 0 || p.head&datingBits != deletedPair {
		b = wire.Bytes(b, p.value)
	}
	return b
}
