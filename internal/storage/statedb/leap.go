package statedb

import (
	"cmp"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// leapName is the kind of a name that no tree ever has a value for. Its deletion tells the history that the clock of
// some keys has leapt. The name's key is the first of those, and its rest is where they end.
const leapName = 15

// NoteLeap has the next Record say that the clock of a span has leapt. That must be of the key which it returns.
func (r *Range) NoteLeap(span keyspace.Span) (key string) {
	key = FirstKey(span)
	r.Put(Carts, append(beginName(nil, key, leapName), span.End...), nil)
	return key
}

// FirstKey returns the lowest key that a span can have. No key is empty.
func FirstKey(span keyspace.Span) string { return cmp.Or(span.Start, "\x00") }

// Leap returns the keys whose clock leapt with the change, if any did. From then on their dates cannot be compared with
// those of the keys around them, so a restore must not put both in one range.
func (c *Change) Leap() (span keyspace.Span, leapt bool, err error) {
	err = c.eachPair(func(p encodedPair) {
		if p.head&nameKindBits == leapName {
			span, leapt = keyspace.Span{Start: strings.Clone(c.Key), End: strings.Clone(p.name)}, true
		}
	})
	if span.Start == "\x00" {
		span.Start = ""
	}
	return span, leapt, err
}

// IsExpiryName reports whether ExpiryName made a name.
func IsExpiryName(name []byte) bool { return kindOfName(name) == expiryName }
