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

// match returns r's match on a key, which is empty if there is none. The result is the same for all keys from this one
// up to, but not including, until. An empty until means no bound.
func (r Rule) match(key string) (match, until string) {
	matched := 0
	for rest, hasStar := r.Prefix, true; hasStar; {
		var literal string
		literal, rest, hasStar = strings.Cut(rest, "*/")
		switch {
		case strings.HasPrefix(key[matched:], literal):
			matched += len(literal)
		case key[matched:] < literal:
			return "", key[:matched] + literal
		default:
			return "", PrefixEnd(key[:matched])
		}
		if hasStar {
			slash := strings.IndexByte(key[matched:], '/')
			if slash < 0 { // the very next key may have one
				return "", key + "\x00"
			}
			matched += slash + 1
		}
	}
	return key[:matched], PrefixEnd(key[:matched])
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
