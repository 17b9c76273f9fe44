package resp

import (
	"strings"

	"github.com/larchkv/larch/internal/base/wire"
)

// A slab has slabBytes, and takes no string that is longer than maxSlabString.
const slabBytes, maxSlabString = 1 << 10, 128

// slab holds the keys and ids of one connection's commands, so that about twenty commands share an allocation.
//
// It is never written twice, since a router may still have a copy of a call that it has answered. Commands leave a
// pipeline in the order in which they came, so those that wait keep hardly more memory alive than their own strings.
type slab []byte

// own is like the function of that name.
func (s *slab) own(argument string) string {
	if argument == "" {
		return ""
	}
	if len(argument) > maxSlabString {
		return own(argument)
	}
	if cap(*s)-len(*s) < len(argument) {
		*s = make(slab, 0, slabBytes)
	}
	start := len(*s)
	*s = append(*s, argument...)
	return wire.View((*s)[start:])
}

// own returns a string that outlasts the parser's next command, and keeps no more memory alive than about its length.
// A large argument has a buffer to itself already.
func own(argument string) string {
	if len(argument) >= chunkBytes {
		return argument
	}
	return strings.Clone(argument)
}
