package bulk

import (
	"cmp"
	"context"
	"strings"

	"github.com/larchkv/larch/client"
)

// maxUntidy bounds how many tidied keys are looked up as they were written.
const maxUntidy = 1000

// Notes count the rows of a file that were not taken as they stand, so that the user can be told.
type Notes struct {
	// Titles are the lines above the header. They are left out.
	Titles []Title `json:"titles,omitempty"`
	// Uncounted rows list a product without a count. They are left out.
	Uncounted Tally `json:"uncounted"`
	// Keyless rows have a count, but an empty cell where a part of the key should be. They are left out.
	Keyless Tally `json:"keyless"`
	// Negative rows have a count below zero, which becomes a shortfall.
	Negative Tally `json:"negative"`
	// Tidied rows had space or a spreadsheet's guard around their keys.
	Tidied Tally `json:"tidied"`

	untidy []row // the first tidied rows, with their keys as they were written
	// guardedCodes says that a guard was taken off a mixed code, which earlier builds left on and so sorted elsewhere.
	guardedCodes bool

	// These are of the keys when tidied and of the keys as written, whichever of the two are imported.
	tidyStart, exactStart sharedStart
}

// A Title is a line above a file's header, or the start of a long one.
type Title struct {
	Line int    `json:"line"`
	Text string `json:"text"`
}

// sharedStart is what some keys all begin with.
type sharedStart struct {
	text    string
	hasKeys bool
}

func (s *sharedStart) add(key string) {
	if !s.hasKeys {
		*s = sharedStart{strings.Clone(key), true}
	}
	for !strings.HasPrefix(key, s.text) {
		s.text = s.text[:len(s.text)-1]
	}
}

func (s *sharedStart) extend(others sharedStart) {
	if others.hasKeys {
		s.add(others.text)
	}
}

// Tally counts rows of one kind.
type Tally struct {
	Rows      int64 `json:"rows"`
	FirstLine int   `json:"first_line,omitempty"`
	Lines     []int `json:"lines,omitempty"` // of the first maxNamed
}

func (t *Tally) add(line int) { t.extend(Tally{1, line, []int{line}}) }

func (t *Tally) extend(later Tally) {
	t.Rows, t.FirstLine = t.Rows+later.Rows, cmp.Or(t.FirstLine, later.FirstLine)
	t.Lines = append(t.Lines, later.Lines[:min(len(later.Lines), maxNamed-len(t.Lines))]...)
}

// extend adds the notes on the next piece of the file.
func (n *Notes) extend(later Notes) {
	n.Uncounted.extend(later.Uncounted)
	n.Keyless.extend(later.Keyless)
	n.Negative.extend(later.Negative)
	n.Tidied.extend(later.Tidied)
	n.guardedCodes = n.guardedCodes || later.guardedCodes
	n.tidyStart.extend(later.tidyStart)
	n.exactStart.extend(later.exactStart)
	n.untidy = append(n.untidy, later.untidy[:min(len(later.untidy), maxUntidy-len(n.untidy))]...)
}

// CheckKeys refuses a file in which a key was tidied although the cluster has stock under it as it was written.
// Such a row may mean either key.
func (n *Notes) CheckKeys(ctx context.Context, cluster *client.Client) error {
	var bad BadRows
	for i, found := range lookUp(ctx, cluster, n.untidy) {
		if found.unknown() {
			return found.err
		}
		const why = "the key %.100q would be tidied, but the cluster has it just so: delete that key, or " + exactAdvice
		if r := n.untidy[i]; found.exists {
			if err := bad.add(r.line, faultf(why, r.Key)); err != nil {
				return err
			}
		}
	}
	return bad.orNil()
}
