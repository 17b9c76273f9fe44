package clientapi

import (
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Ranges are split at keys, so their bounds are data. A caller is shown only the parts that its token's prefix covers.

// shownPart returns the part of a range that lies in a span, or nil if none does.
func shownPart(d *keyspace.Descriptor, visible keyspace.Span) *keyspace.Descriptor {
	if visible == (keyspace.Span{}) {
		return d
	}
	part := *d
	part.Start = max(d.Start, visible.Start)
	if visible.End != "" && (d.End == "" || d.End > visible.End) {
		part.End = visible.End
	}
	if part.End != "" && part.End <= part.Start {
		return nil
	}
	return &part
}

// redirectsWithin returns a call.ServerConfig's Confine. A key outside the prefix is the record of an import.
func redirectsWithin(visible keyspace.Span) func(string, *keyspace.Descriptor) *keyspace.Descriptor {
	return func(key string, d *keyspace.Descriptor) *keyspace.Descriptor {
		if visible.Contains(key) {
			return shownPart(d, visible)
		}
		return shownPart(d, keyspace.Span{Start: strings.Clone(key), End: key + "\x00"})
	}
}
