package keyrules

import (
	"iter"
	"strings"
)

// A Crossing is where two rules both match. Each may give a key one setting, so that it has a placement which neither
// asks for by itself.
type Crossing struct {
	A, B Rule
	// Prefix matches just the keys that both match. As a key, it is matched by no rule that does not match them all.
	Prefix string
}

// Crossings yields the crossings of the rules that isA chooses with those that isB chooses.
func (s Set) Crossings(isA, isB func(Rule) bool) iter.Seq[Crossing] {
	return func(yield func(Crossing) bool) {
		var bs []Rule
		for _, r := range s.rules {
			if isB(r) {
				bs = append(bs, r)
			}
		}
		for _, a := range s.rules {
			if !isA(a) {
				continue
			}
			for _, b := range bs {
				if prefix, cross := crossPrefixes(a.Prefix, b.Prefix); cross && !yield(Crossing{a, b, prefix}) {
					return
				}
			}
		}
	}
}

// crossPrefixes returns the prefix that matches just the keys that two others both match, if there are such keys.
func crossPrefixes(a, b string) (both string, cross bool) {
	for a != "" && b != "" {
		var short, long segment
		short, a = cutSegment(a)
		if long, b = cutSegment(b); len(long.literal) < len(short.literal) {
			short, long = long, short
		}
		if !strings.HasPrefix(long.literal, short.literal) || !short.isOpen && long.literal != short.literal {
			return "", false
		}
		switch both += long.literal; {
		case !short.isOpen || !long.isOpen:
			both += "/"
		case short.hasSlash || long.hasSlash:
			both += "*/"
		}
	}
	return both + a + b, true
}

// A segment is a part of a prefix, up to and including a slash if one follows.
type segment struct {
	literal  string
	isOpen   bool // a key may have more bytes after the literal, and before its next slash
	hasSlash bool
}

func cutSegment(prefix string) (s segment, rest string) {
	s.literal, rest, s.hasSlash = strings.Cut(prefix, "/")
	s.literal, s.isOpen = strings.CutSuffix(s.literal, "*")
	s.isOpen = s.isOpen || !s.hasSlash
	return s, rest
}
