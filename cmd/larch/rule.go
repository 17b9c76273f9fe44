package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
)

func init() {
	register(operating, "rule", "Say which keys stay together, and where they live.", &ruleCmd{})
}

type ruleCmd struct {
	Set    ruleSetCmd    `cmd:"" help:"Add a rule, or replace all the settings of the one that has this prefix."`
	List   ruleListCmd   `cmd:"" help:"Show the rules."`
	Remove ruleRemoveCmd `cmd:"" help:"Remove a rule."`
}

const howRangesFollow = "The ranges follow while they serve; larch status --wait 10m returns once they have."

// ruleView is a rule for programs.
type ruleView struct {
	Prefix      string   `json:"prefix"`
	PrefixBytes []byte   `json:"prefix_bytes,omitempty"` // only if the prefix is not UTF-8
	Together    bool     `json:"together"`
	Home        []string `json:"home"`
	Survive     string   `json:"survive"`
	// MatchesNoKey is set only if that is known.
	MatchesNoKey bool `json:"matches_no_key,omitempty"`
}

func viewOfRule(r keyrules.Rule) ruleView {
	v := ruleView{Prefix: r.Prefix, Together: r.Together, Home: append([]string{}, r.Home...), Survive: r.Survive.String()}
	if !utf8.ValidString(r.Prefix) {
		v.PrefixBytes = []byte(r.Prefix)
	}
	return v
}

// flagsOfRule writes a rule's settings as larch rule set takes them.
func flagsOfRule(r keyrules.Rule) string {
	var flags []string
	if r.Together {
		flags = append(flags, "--together")
	}
	if len(r.Home) > 0 {
		flags = append(flags, "--home", legible(strings.Join(r.Home, ",")))
	}
	if r.Survive != keyrules.SurviveDefault {
		flags = append(flags, "--survive", r.Survive.String())
	}
	return strings.Join(flags, " ")
}

type ruleSetCmd struct {
	clusterFlags
	survivalFlags
	Prefix string `arg:"" help:"The keys' prefix, in quotes. A * stands for one segment, as in 'shop/store/*/'."`
	// Together makes most carts one entry. It is not a default since only the operator knows which keys a cart joins.
	// journal/rules.md has its gain.
	Together bool     `help:"Keep the keys of each match in as few ranges as their size and traffic allow." env:"-"`
	Home     []string `help:"Lead these keys from the first of those regions that can." placeholder:"REGION,..." sep:"none" env:"-"`
	Survive  *string  `help:"Survive the loss of a region, or only of a zone in the first home region." enum:"region,zone" placeholder:"region|zone" env:"-"`
}

func (c *ruleSetCmd) rule() (r keyrules.Rule, err error) {
	r.Together = c.Together
	if r.Prefix, err = keyrules.ParsePrefix(c.Prefix); err != nil {
		return r, err
	}
	for _, regions := range c.Home { // kong would take an empty --home for none
		r.Home = append(r.Home, strings.Split(regions, ",")...)
	}
	if c.Survive != nil {
		r.Survive, err = keyrules.ParseSurvival(*c.Survive)
	}
	return r, cmp.Or(err, r.Validate())
}

// Validate is called by kong.
func (c *ruleSetCmd) Validate() error {
	_, err := c.rule()
	return err
}

func (c *ruleSetCmd) Run(ctx context.Context) error {
	r, _ := c.rule() // Validate has accepted it
	cluster := c.admin()
	defer cluster.Close()
	cluster.MayLessenSurvival = c.SurviveLess
	before, err := cluster.SetRule(ctx, r)
	if err != nil {
		return err
	}
	view := viewOfRule(r)
	view.MatchesNoKey = c.findUnmatched(ctx, r)[r.Prefix]
	return c.print(view, func() {
		switch was, found := before.Find(r.Prefix); {
		case !found:
			fmt.Fprintf(stdout, "%s now has %s.\n%s\n", legible(r.Prefix), flagsOfRule(r), howRangesFollow)
		case was.Equal(r):
			fmt.Fprintf(stdout, "%s has %s already.\n", legible(r.Prefix), flagsOfRule(r))
		default:
			fmt.Fprintf(stdout, "%s now has %s, in place of %s.\n%s\n",
				legible(r.Prefix), flagsOfRule(r), flagsOfRule(was), howRangesFollow)
		}
		if after, err := before.With(r); err == nil {
			fmt.Fprint(stdout, noteOnSecondHome(after.At(r.Prefix).Placement))
		}
		if view.MatchesNoKey {
			fmt.Fprintf(stdout, "No key matches %s yet, so the rule does nothing for now.\n", legible(r.Prefix))
		}
	})
}

// noteOnSecondHome returns a line for a placement that seems to name a region to fail over to, and has none.
func noteOnSecondHome(p keyrules.Placement) string {
	if p.Survive != keyrules.SurviveZone || len(p.Home) < 2 {
		return ""
	}
	return fmt.Sprintf("With --survive zone, every replica of these keys is in %s, so %s cannot take over from it.\n",
		legible(p.Home[0]), legible(p.Home[1]))
}

// findUnmatched returns the prefixes of the rules that are found to match no key. Rules must be set and listed while
// ranges are unavailable too, so a search that fails or takes long says nothing.
func (f clusterFlags) findUnmatched(ctx context.Context, rules ...keyrules.Rule) map[string]bool {
	const searchTime, searchesAtOnce = 2 * time.Second, 32
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	data, err := f.dial(ctx)
	if err != nil {
		return nil
	}
	defer data.Close()
	seek := func(span keyspace.Span) (string, error) {
		for row, err := range data.Scan(ctx, span.Start, span.End, 1) {
			return row.Key, err
		}
		return "", nil
	}
	var searches errgroup.Group
	searches.SetLimit(searchesAtOnce)
	isUnmatched := make([]bool, len(rules))
	for i, r := range rules {
		searches.Go(func() error {
			key, err := r.FirstMatch(seek)
			isUnmatched[i] = key == "" && err == nil
			return nil
		})
	}
	_ = searches.Wait() // no search returns an error
	unmatched := map[string]bool{}
	for i, r := range rules {
		unmatched[r.Prefix] = isUnmatched[i]
	}
	return unmatched
}

type ruleListCmd struct{ clusterFlags }

func (c *ruleListCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	rules, err := cluster.Rules(ctx)
	if err != nil {
		return err
	}
	views, unmatched := []ruleView{}, c.findUnmatched(ctx, rules.Rules()...)
	for _, r := range rules.Rules() {
		view := viewOfRule(r)
		view.MatchesNoKey = unmatched[r.Prefix]
		views = append(views, view)
	}
	return c.print(views, func() {
		if rules.IsEmpty() {
			fmt.Fprintln(stdout, "There are no rules.")
			return
		}
		t := newTable("PREFIX", "SETTINGS")
		for _, r := range rules.Rules() {
			t.row(legible(r.Prefix), flagsOfRule(r))
		}
		t.flush()
		for _, r := range rules.Rules() {
			if unmatched[r.Prefix] {
				fmt.Fprintf(stdout, "No key matches %s.\n", legible(r.Prefix))
			}
		}
	})
}

type ruleRemoveCmd struct {
	clusterFlags
	survivalFlags
	Prefix string `arg:"" help:"The rule's prefix, as larch rule list shows it."`
}

func (c *ruleRemoveCmd) Run(ctx context.Context) error {
	prefix, err := keyrules.ParsePrefix(c.Prefix)
	if err != nil {
		return err
	}
	cluster := c.admin()
	defer cluster.Close()
	cluster.MayLessenSurvival = c.SurviveLess
	removed, err := cluster.RemoveRule(ctx, prefix)
	if err != nil {
		return err
	}
	return c.print(viewOfRule(removed), func() {
		fmt.Fprintf(stdout, "Removed the rule for %s, which had %s.\n", legible(prefix), flagsOfRule(removed))
	})
}
