package statedb

import (
	"cmp"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// A KeySeeker finds the keys at which a range had a row or an unfinished cart at one moment. Like an Excerpt, it may
// be used by any one goroutine while the range goes on applying, and must be closed.
type KeySeeker struct {
	span        keyspace.Span
	rows, carts Excerpt
	// nextRow and nextCart are the last keys that were found. A tree is asked again only once a seek has passed its key.
	nextRow, nextCart string
	begun             bool
	err               error
}

// KeySeeker captures the keys of the range's span.
func (r *Range) KeySeeker(span keyspace.Span) *KeySeeker {
	return &KeySeeker{span: span, rows: r.Excerpt(Rows, Rows.Bounds(span)), carts: r.Excerpt(Carts, Carts.Bounds(span))}
}

// Seek returns the first key from a given one on, or "" if there is none. Its arguments must ascend within the span.
func (s *KeySeeker) Seek(from string) string {
	if !s.begun || s.nextRow != "" && s.nextRow < from {
		s.nextRow = s.first(s.rows, Rows, from, wire.View)
	}
	if !s.begun || s.nextCart != "" && s.nextCart < from {
		s.nextCart = s.first(s.carts, Carts, from, keyOfName)
	}
	s.begun = true
	if s.nextRow == "" || s.nextCart == "" {
		return cmp.Or(s.nextRow, s.nextCart)
	}
	return min(s.nextRow, s.nextCart)
}

func (s *KeySeeker) first(e Excerpt, t Tree, from string, keyOf func([]byte) string) (key string) {
	err := e.Scan(t.Bounds(keyspace.Span{Start: from, End: s.span.End}), func(stored, _ []byte) bool {
		key = strings.Clone(keyOf(stored))
		return false
	})
	s.err = cmp.Or(s.err, err)
	return key
}

// Close returns the first error of any seek. The keys that were found are then not to be trusted.
func (s *KeySeeker) Close() error {
	s.rows.Close()
	s.carts.Close()
	return s.err
}
