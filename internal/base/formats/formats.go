// Package formats numbers the versions of all that Larch stores and sends, and of its rules for applying entries.
//
// A build reads every version up to its own, so it opens whatever any earlier release stored. It speaks, which is to
// say talks with nodes and Go clients of, only its own version and the one before. What it writes never depends on
// which build it is:
//
//	a range's entries, state and rules   go by the version in the range's Meta, which only an entry of its log raises
//	messages between nodes, and records  go by the cluster's active version, which the directory holds
//	a node's own files, Pebble's too     go by the version in its folder's label
//	a Go client's stream                 goes by the version that its two ends agreed on
//
// Whatever is new in a version must say so itself, by a tag, a flag or a kind of its own. Nodes hear of a version at
// different times, so a reader takes any of its versions at any time. Package upgrade raises the first three.
package formats

import (
	"errors"
	"fmt"
	"strconv"
)

// A Version counts from V9, the first from which a cluster can be upgraded while it serves.
// So whatever has no version in it is of that one.
type Version uint32

// The versions. CONTRIBUTING.md says how to add one.
const (
	V9 Version = iota

	// V10 mends rules that gave wrong answers, and adds the records and messages that keep recoveries and restores from
	// losing data. CHANGELOG.md says which fixes wait for it.
	V10

	// V11 changes how carts are applied and stored, and what a range records for recoveries and restores.
	V11

	// V12 mends rules of format 11 that gave wrong answers or unbounded changes. CHANGELOG.md says which fixes wait for it.
	V12

	// Latest is the version of the release that this source is, or will be.
	Latest = V12
)

const firstNumber = 9

// Number is what operators, and a folder's label, call v.
func (v Version) Number() int { return int(v) + firstNumber }

// String shows v's Number.
func (v Version) String() string { return strconv.Itoa(v.Number()) }

// Numbered undoes Number. It reports false for a format from before V9.
func Numbered(number int) (Version, bool) {
	return Version(number - firstNumber), number >= firstNumber
}

// A Build is known to others only by the newest version that it speaks.
type Build Version

// Newest returns the version that b brings.
func (b Build) Newest() Version { return Version(b) }

// Oldest returns the version of the oldest build with which b talks.
func (b Build) Oldest() Version { return max(b.Newest(), V9+1) - 1 }

// Speaks reports whether b talks with nodes and clients in a version.
func (b Build) Speaks(v Version) bool { return b.Oldest() <= v && v <= b.Newest() }

// Reads reports whether b can open, apply and go on writing stored data of a version.
func (b Build) Reads(v Version) bool { return v <= b.Newest() }

// Agree returns the newest version that two builds both speak, and reports whether there is one.
func (b Build) Agree(other Build) (Version, bool) {
	v := min(b, other).Newest()
	return v, max(b, other).Speaks(v)
}

// String shows b as, for example, "formats 9 and 10".
func (b Build) String() string {
	if b.Oldest() == b.Newest() {
		return fmt.Sprint("format ", b.Newest())
	}
	return fmt.Sprintf("formats %v and %v", b.Oldest(), b.Newest())
}

// ErrWrongBuild refuses a build that is older than a folder, a range or a cluster, or too far from another build.
var ErrWrongBuild = errors.New("wrong build of Larch")

// Check returns nil if b reads a version. Otherwise it says, in words for an operator, why b cannot use the subject.
func (b Build) Check(subject string, v Version) error {
	if b.Reads(v) {
		return nil
	}
	return fmt.Errorf("%w: %s has been upgraded to format %v, and this build speaks only %v; "+
		"run the newer build, since there is no way back from larch upgrade finalize", ErrWrongBuild, subject, v, b)
}
