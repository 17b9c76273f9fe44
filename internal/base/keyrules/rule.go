// Package keyrules holds the rules that an operator sets with larch rule, and says what they mean for a key or a range.
//
// A rule has a prefix, in which a * stands for the rest of a segment, up to the next slash. The bytes of a key that the
// prefix matches are the rule's match on that key: larchmont/store/*/ has the match larchmont/store/0412/ on every key
// of that store. A match of a rule that keeps keys together is a group.
//
// Rules decide where ranges begin and where they live. No answer depends on them, so nodes may hear of a change at
// different times. Everything here is a pure function, and a Set is immutable.
package keyrules

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// MaxPrefixBytes leaves room in a key for what a prefix's stars stand for.
	MaxPrefixBytes = 512
	// maxHomes bounds the regions that one rule lists, and maxRegionBytes the name of each.
	maxHomes, maxRegionBytes = 16, 128
)

// Survival is the loss that a range must survive. The numbers are stored in the directory.
type Survival uint8

const (
	// SurviveDefault leaves the choice to a shorter prefix, and in the end to the cluster's shape.
	SurviveDefault Survival = iota
	// SurviveRegion means that no region holds a majority of a range's voters.
	SurviveRegion
	// SurviveZone means that all voters are in the first home region, in different zones.
	SurviveZone
)

var survivalNames = []string{SurviveDefault: "", SurviveRegion: "region", SurviveZone: "zone"}

// String returns the word that --survive takes, which is empty for SurviveDefault.
func (s Survival) String() string { return survivalNames[s] }

// ParseSurvival undoes String.
func ParseSurvival(word string) (Survival, error) {
	if i := slices.Index(survivalNames, word); i >= 0 {
		return Survival(i), nil
	}
	return SurviveDefault, fmt.Errorf("--survive takes region or zone, not %.40q", word)
}

// Placement says where a range's replicas and its leader belong. A field with its zero value is not given.
type Placement struct {
	Home    []string // the regions from which to lead, the most preferred first; not to be changed
	Survive Survival
}

// Equal reports whether p and other ask for the same.
func (p Placement) Equal(other Placement) bool {
	return p.Survive == other.Survive && slices.Equal(p.Home, other.Home)
}

// IsZero reports whether p asks for nothing.
func (p Placement) IsZero() bool { return p.Equal(Placement{}) }

// A Rule gives some settings to the keys that its prefix matches.
type Rule struct {
	Prefix   string
	Together bool // each match is a group, which is kept in as few ranges as its size and traffic allow
	Placement
}

// ParsePrefix returns a prefix as a Rule holds it, or says what is wrong with it. A last * gets its slash.
func ParsePrefix(prefix string) (string, error) {
	if strings.HasSuffix(prefix, "*") {
		prefix += "/"
	}
	switch {
	case prefix == "":
		return "", errors.New("a rule's prefix cannot be empty; */ matches every key that has a slash")
	case len(prefix) > MaxPrefixBytes:
		return "", fmt.Errorf("a rule's prefix can have at most %d bytes, not %d", MaxPrefixBytes, len(prefix))
	case strings.Count(prefix, "*") != strings.Count(prefix, "*/"):
		return "", fmt.Errorf("a * stands for all of a key up to the next slash, so a slash must follow each * in %q",
			prefix)
	}
	return prefix, nil
}

// Validate says what is wrong with r in any cluster, in words for an operator.
func (r Rule) Validate() error {
	switch prefix, err := ParsePrefix(r.Prefix); {
	case err != nil:
		return err
	case prefix != r.Prefix:
		return fmt.Errorf("the prefix %q must be written as %q", r.Prefix, prefix)
	case !r.Together && r.Placement.IsZero():
		return errors.New("a rule needs at least one of --together, --home and --survive")
	case r.Survive > SurviveZone:
		return fmt.Errorf("there is no kind of survival numbered %d", r.Survive)
	case len(r.Home) > maxHomes:
		return fmt.Errorf("--home takes at most %d regions, not %d", maxHomes, len(r.Home))
	}
	for i, region := range r.Home {
		if region == "" || len(region) > maxRegionBytes {
			return fmt.Errorf("each region in --home needs a name of 1 to %d bytes", maxRegionBytes)
		}
		if slices.Contains(r.Home[:i], region) {
			return fmt.Errorf("--home names the region %q twice", region)
		}
	}
	return nil
}

// Equal reports whether r and other are the same rule.
func (r Rule) Equal(other Rule) bool {
	return r.Prefix == other.Prefix && r.Together == other.Together && r.Placement.Equal(other.Placement)
}

// head returns the part of r's prefix before its first star. Every key that r matches begins with it.
func (r Rule) head() string {
	head, _, _ := strings.Cut(r.Prefix, "*")
	return head
}

// A fit is how a rule fits one key, and the keys around it that the rule fits alike.
type fit struct {
	match string // empty if the rule does not match
	// The keys from since up to, but not including, until have the same fit. An empty until means no bound.
	since, until string
	// isOpen says that the key ends within a star's segment. Some keys between since and until then have a slash there,
	// and may match after all. The very next key may be one.
	isOpen bool
}

func (r Rule) fit(key string) fit {
	matched := 0
	for rest, hasStar := r.Prefix, true; hasStar; {
		var literal string
		literal, rest, hasStar = strings.Cut(rest, "*/")
		switch {
		case strings.HasPrefix(key[matched:], literal):
			matched += len(literal)
		case key[matched:] < literal:
			return fit{since: key[:matched], until: key[:matched] + literal}
		default:
			return fit{since: PrefixEnd(key[:matched] + literal), until: PrefixEnd(key[:matched])}
		}
		if hasStar {
			slash := strings.IndexByte(key[matched:], '/')
			if slash < 0 {
				return fit{since: key[:matched], until: PrefixEnd(key[:matched]), isOpen: true}
			}
			matched += slash + 1
		}
	}
	return fit{match: key[:matched], since: key[:matched], until: PrefixEnd(key[:matched])}
}

// match returns r's match on a key, which is empty if there is none. The result is the same for all keys from this one
// up to, but not including, until. An empty until means no bound.
func (r Rule) match(key string) (match, until string) {
	fit := r.fit(key)
	if fit.isOpen {
		return "", key + "\x00"
	}
	return fit.match, fit.until
}

// FirstMatch returns the first key that r matches, or "" if there is none. seek returns a span's first key, or "".
func (r Rule) FirstMatch(seek func(keyspace.Span) (string, error)) (string, error) {
	span := keyspace.Span{Start: r.head(), End: PrefixEnd(r.head())}
	for {
		key, err := seek(span)
		if key == "" || err != nil {
			return "", err
		}
		match, until := r.match(key)
		if match != "" {
			return key, nil
		}
		if span.Start = until; until == "" || !span.Contains(until) {
			return "", nil
		}
	}
}

// PrefixEnd returns the first key after all those that begin with prefix. It is empty if there is none.
func PrefixEnd(prefix string) string {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return prefix[:i] + string([]byte{prefix[i] + 1})
		}
	}
	return ""
}
