package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// Rules returns the cluster's rules as of some moment during the call. A cluster of an earlier format has none.
func (c *Client) Rules(ctx context.Context) (keyrules.Set, error) {
	rules, _, err := c.readRules(ctx, true)
	return rules, err
}

// CachedRules is Rules without the need for the directory's majority. It may lack a change that has just been made.
// The version grows with each change, and is zero if there has been none.
func (c *Client) CachedRules(ctx context.Context) (_ keyrules.Set, version int64, _ error) {
	return c.readRules(ctx, false)
}

var errUnreadableRules = errors.New("the rules cannot be read; use the larch command of the nodes' own release, " +
	"and see larch status")

func (c *Client) readRules(ctx context.Context, caughtUp bool) (_ keyrules.Set, version int64, _ error) {
	request := &adminpb.DirectoryRequest{WithRules: true, CaughtUp: caughtUp}
	reply, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.Directory, request)
	if err != nil {
		return keyrules.Set{}, 0, err
	}
	rules, err := keyrules.Decode(string(reply.Rules))
	if err != nil {
		err = fmt.Errorf("%w: %w", errUnreadableRules, err)
	}
	return rules, reply.RulesVersion, err
}

// SetRule adds a rule, or replaces the one that has its prefix. It returns the rules from before the change.
// In a cluster of an earlier format it fails with directory.ErrRulesNeedUpgrade.
func (c *Client) SetRule(ctx context.Context, r keyrules.Rule) (before keyrules.Set, _ error) {
	if err := r.Validate(); err != nil {
		return before, err
	}
	if roster, err := c.fetchRoster(ctx, rosterTimeout); err != nil {
		return before, err
	} else if roster.upgrade().active < formats.V11 { // its nodes might not even know the call
		return before, directory.ErrRulesNeedUpgrade
	}
	before, version, err := c.readRules(ctx, true)
	if err != nil && !(errors.Is(err, errUnreadableRules) && c.MayLessenSurvival) {
		return before, err
	}
	return before, c.changeRule(ctx, version, func(change *adminpb.RuleChange) {
		change.Prefix, change.Together, change.Survive = []byte(r.Prefix), r.Together, r.Survive.String()
		for _, region := range r.Home {
			change.Home = append(change.Home, []byte(region))
		}
	})
}

// ErrNoRule refuses to remove a rule that the cluster does not have.
var ErrNoRule = errors.New("there is no rule with that prefix; see larch rule list")

// RemoveRule removes the rule that has just this prefix, and returns it.
func (c *Client) RemoveRule(ctx context.Context, prefix string) (keyrules.Rule, error) {
	rules, version, err := c.readRules(ctx, true)
	removed, found := rules.Find(prefix)
	if err != nil || !found {
		return removed, cmp.Or(err, ErrNoRule)
	}
	return removed, c.changeRule(ctx, version, func(change *adminpb.RuleChange) {
		change.Prefix, change.Remove = []byte(prefix), true
	})
}

// changeRule names the version that it changes. Several seeds may be asked, and one that was slow could otherwise undo
// a change that has been made since. All rules share one version, so a change that was overtaken is made again.
func (c *Client) changeRule(ctx context.Context, version int64, describe func(*adminpb.RuleChange)) error {
	for {
		change := &adminpb.RuleChange{Version: version} // calls that have lost a race may still read the last one
		change.SurviveLess = c.MayLessenSurvival
		describe(change)
		reply, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.ChangeRule, change)
		if err == nil && reply.Overtaken {
			if _, version, err = c.readRules(ctx, true); err == nil {
				continue
			}
		}
		if err != nil && !errors.Is(err, ErrRefused) && !errors.Is(err, ErrForbidden) {
			err = fmt.Errorf("the rule may or may not have changed, so see larch rule list: %w", err)
		}
		return err
	}
}

// recheckRules has every node that answers judge its ranges afresh, by the latest rules.
func (c *Client) recheckRules(ctx context.Context) error {
	if _, version, err := c.readRules(ctx, true); err != nil || version == 0 {
		return err
	}
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return err
	}
	var all errgroup.Group
	for node := range r.present {
		all.Go(func() error {
			_, err := ask(ctx, r, node, callTimeout, adminpb.AdminClient.RecheckRules, &adminpb.Empty{})
			return err
		})
	}
	return all.Wait()
}

// addRuleProgress adds up what the leaders say. Nobody has spoken for the unled ranges, so those count as rearranging.
func (r *roster) addRuleProgress(s *Status, unled int) {
	hasRules := false
	for _, node := range slices.Sorted(maps.Keys(r.present)) {
		summary := r.present[node]
		hasRules, s.Rearranging = hasRules || summary.HasRules, s.Rearranging+int(summary.Rearranging)
		s.RuleObstacle = cmp.Or(s.RuleObstacle, summary.RuleObstacle)
		for _, d := range summary.RearrangingRanges {
			s.rearranging = append(s.rearranging, keyspace.Span{Start: string(d.Start), End: string(d.End)})
		}
	}
	if hasRules {
		s.Rearranging += unled
	}
	if len(s.rearranging) < s.Rearranging { // some are not listed, and may have any key
		s.rearranging = []keyspace.Span{{}}
	}
}

// intersect returns the keys that lie in both of two lists of spans. The spans of the first list, and of the result,
// ascend and do not overlap.
func intersect(ascending, others []keyspace.Span) (both []keyspace.Span) {
	byStart := func(a, b keyspace.Span) int { return cmp.Compare(a.Start, b.Start) }
	others = slices.SortedFunc(slices.Values(others), byStart)
	for len(ascending) > 0 && len(others) > 0 {
		a, b := ascending[0], others[0]
		common := keyspace.Span{Start: max(a.Start, b.Start), End: a.End}
		if b.End != "" && (a.End == "" || b.End < a.End) {
			common.End, others = b.End, others[1:]
		} else {
			ascending = ascending[1:]
		}
		if len(both) > 0 {
			common.Start = max(common.Start, both[len(both)-1].End)
		}
		if common.Contains(common.Start) {
			both = append(both, common)
		}
	}
	return both
}

func followsRules(s *Status) error {
	switch {
	case s.Rearranging == 0:
		return nil
	case s.RuleObstacle != "":
		return fmt.Errorf("%d ranges do not yet follow the rules; %s", s.Rearranging, s.RuleObstacle)
	}
	return fmt.Errorf("%d ranges do not yet follow the rules", s.Rearranging)
}
