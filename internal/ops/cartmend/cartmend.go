// Package cartmend is the operator's mend of carts: it brings their lines back to what their records say, and names
// them.
//
// A cluster mends by itself after a recovery (see cartaudit.Mender). This package then says what was done, and tries
// again the lines that lacked stock. It does the whole work only beside nodes of an earlier release.
package cartmend

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/larchkv/larch/internal/ops/adminclient"
)

const (
	// mendPause lets a mend's writes arrive before the next audit.
	mendPause = 100 * time.Millisecond
	// sightingsToBelieve is how many audits in a row must find an unclear line alike, before it is taken to differ.
	sightingsToBelieve = 3
	// A mending gives up once minIdleAudits in a row have settled no line, and have taken mendPatience. It waits only for
	// stockPatience if all that is left needs stock, since there may be none.
	minIdleAudits = sightingsToBelieve + 2
	mendPatience  = 30 * time.Second
	stockPatience = 2 * time.Second
)

// A Cluster is an adminclient.Client, or a test's stand-in for one.
type Cluster interface {
	AuditCarts(context.Context) (*adminclient.CartAudit, error)
	MendCarts(context.Context, []adminclient.CartDifference) error
}

type cartLine struct{ cart, key string }

// sighting is what the latest audit found of a line.
type sighting struct {
	adminclient.CartDifference
	alike    int  // how many audits in a row have found just that
	believed bool // the line differs, and does not only await a write
	atRest   bool // the audit found its cart so, and is sure
	proven   bool // some audit has been sure
}

// lacksStock reports whether the line can be mended only if its key has units to spare. A busy cart may rather have ignored its mends.
func (s sighting) lacksStock() bool {
	return s.atRest && !s.Unsold && s.InLine < s.InRecord && !s.Stray()
}

// cartMending is a Run under way.
type cartMending struct {
	out     io.Writer
	pending map[cartLine]sighting // nil before the first audit
	// reported has the lines that the cluster had mended before the first audit.
	reported map[cartLine]sighting
	named    map[cartLine]bool
	lost     map[string][]string // as the audits have found them; see adminclient.CartAudit
}

// Run brings the lines of carts back to what their records say, after a recovery that may have lost either.
// It names every one that differed, since whoever owns those orders should look at them.
//
// A cart that is in use can ignore a mend, and keep an audit from being sure. So a line is done with only when an audit
// no longer finds it, even as unclear.
func Run(ctx context.Context, cluster Cluster, out io.Writer) error {
	return RunAfter(ctx, cluster, adminclient.MendReport{}, out)
}

// RunAfter is Run, for a cluster that has made its own mend. It names the lines of that mend's report too.
func RunAfter(ctx context.Context, cluster Cluster, report adminclient.MendReport, out io.Writer) error {
	m := &cartMending{out: out, named: map[cartLine]bool{}, lost: map[string][]string{}}
	m.reported = map[cartLine]sighting{}
	for i, d := range slices.Concat(report.Differences, report.Unclear) {
		m.reported[cartLine{d.Cart, d.Key}] = sighting{CartDifference: d, believed: true, proven: i < len(report.Differences)}
	}
	err := m.run(ctx, cluster)
	if report.IsCutShort {
		fmt.Fprintln(out, "More lines have been mended than are named here. The log of the directory's leader has them all.")
	}
	for _, s := range inCartOrder(m.pending) {
		switch {
		case !s.believed:
		case s.lacksStock() && err == nil:
			fmt.Fprintf(out, "%v. It stays so: run larch verify --mend-carts once the key has stock.\n", s)
		default:
			fmt.Fprintf(out, "%v. It may not have been mended.\n", s)
		}
	}
	m.listLost()
	return err
}

// listLost names the carts that a person must look at.
func (m *cartMending) listLost() {
	if len(m.lost) == 0 {
		return
	}
	fmt.Fprintln(m.out, "The recovery has lost writes of these carts and adjustments, so each may be sold only in part. "+
		"Compare its order with larch stock history of its keys.")
	for _, cart := range slices.Sorted(maps.Keys(m.lost)) {
		if keys := m.lost[cart]; len(keys) > 0 {
			fmt.Fprintf(m.out, "  cart %q has sold on %q\n", cart, keys)
		} else {
			fmt.Fprintf(m.out, "  cart %q has no recent sale that a key remembers\n", cart)
		}
	}
}

func (m *cartMending) run(ctx context.Context, cluster Cluster) error {
	const advice = "%w; run larch verify --mend-carts once every range has a leader"
	for idleAudits, idleSince := 0, time.Now(); ; time.Sleep(mendPause) {
		audit, err := cluster.AuditCarts(ctx)
		if err != nil {
			return fmt.Errorf(advice, err)
		}
		if idleAudits++; m.note(audit) {
			idleAudits, idleSince = 0, time.Now()
		}
		var due []adminclient.CartDifference
		mendable := 0
		for _, s := range inCartOrder(m.pending) {
			if s.believed {
				due = append(due, s.CartDifference)
			}
			if !s.lacksStock() {
				mendable++
			}
		}
		hasWaited := func(d time.Duration) bool { return idleAudits >= minIdleAudits && time.Since(idleSince) >= d }
		switch {
		case len(m.pending) == 0, mendable == 0 && hasWaited(stockPatience):
			return nil
		case mendable > 0 && hasWaited(mendPatience):
			return fmt.Errorf("%s of carts could not be mended; run larch verify --mend-carts when those carts are at rest",
				english.Plural(mendable, "line", ""))
		}
		if err := cluster.MendCarts(ctx, due); err != nil {
			return fmt.Errorf(advice, err)
		}
	}
}

// note takes in an audit, and names the lines that are done with. It reports whether the mending has advanced.
func (m *cartMending) note(audit *adminclient.CartAudit) (advanced bool) {
	maps.Copy(m.lost, audit.Lost)
	isFirst, found := m.pending == nil, map[cartLine]sighting{}
	for _, d := range audit.Unclear {
		// Traffic makes new unclear lines for ever. One that a recovery has left is there from the first audit on.
		line := cartLine{d.Cart, d.Key}
		if s, isPending := m.pending[line]; isPending || isFirst {
			if s.InRecord != d.InRecord || s.InLine != d.InLine {
				s.alike = 0
			}
			found[line] = sighting{d, s.alike + 1, s.believed || s.alike+1 >= sightingsToBelieve, false, s.proven}
		}
	}
	for _, d := range audit.Differences {
		found[cartLine{d.Cart, d.Key}] = sighting{CartDifference: d, believed: true, atRest: true, proven: true}
	}
	if isFirst {
		m.pending = m.reported
	}
	for _, s := range inCartOrder(m.pending) {
		if _, remains := found[cartLine{s.Cart, s.Key}]; !remains {
			advanced = m.name(s) || advanced
		}
	}
	for _, s := range inCartOrder(found) {
		if s.Ahead && s.believed { // which is not to be mended
			m.name(s)
			delete(found, cartLine{s.Cart, s.Key})
		}
	}
	m.pending = found
	return advanced || isFirst
}

// name says what has become of a line that differed, and reports whether that is news.
func (m *cartMending) name(s sighting) bool {
	line := cartLine{s.Cart, s.Key}
	if !s.believed || m.named[line] {
		return false
	}
	_, isLost := m.lost[s.Cart]
	switch m.named[line] = true; {
	case isLost && !s.Ahead: // it is listed at the end
	case s.Ahead:
		fmt.Fprintf(m.out, "%v. Within the id window, that key will not sell twice.\n", s)
	case s.LostSale:
		fmt.Fprintf(m.out, "%v. The cart is ended.\n", s)
	case !s.proven: // traffic alone can look alike several times
		fmt.Fprintf(m.out, "cart %q was too busy to tell whether its line on %q was broken. That line is right now.\n", s.Cart, s.Key)
	case s.Unsold:
		fmt.Fprintf(m.out, "%v. It is applied again.\n", s)
	case s.Stray():
		fmt.Fprintf(m.out, "%v. It is released, or sold if the cart was committed.\n", s)
	default:
		fmt.Fprintf(m.out, "%v. It is made to hold that again, if there is stock.\n", s)
	}
	return true
}

func inCartOrder(lines map[cartLine]sighting) []sighting {
	return slices.SortedFunc(maps.Values(lines), func(a, b sighting) int {
		return cmp.Or(cmp.Compare(a.Cart, b.Cart), cmp.Compare(a.Key, b.Key))
	})
}
