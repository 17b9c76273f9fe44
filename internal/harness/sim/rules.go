package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// RulesChanged is counted beside the nodes' own events, when larch rule set or larch rule remove has succeeded.
const RulesChanged observe.Event = "rules-changed"

// setsRules reports whether a seed's operators set and remove rules. Most of those with regions do.
func setsRules(seed uint64) bool { return seed%11 < 4 || seed%13 == 0 }

// rulePrefixes make groups of the workload's keys, which are k00, k01 and so on. Some groups lie inside others.
var rulePrefixes = []string{"k", "k0", "k1", "k2", "k07", "k12", "*/"}

// planRules has the operators change a rule now and then throughout the fault phase.
func (r *run) planRules() {
	r.repeat(world.Pick(r.World, 500*time.Millisecond, 3*time.Second), r.changeRule)
}

func (r *run) changeRule() {
	via, prefix := r.Any(), world.Pick(r.World, rulePrefixes...)
	via.Do(func(m *core.Member) {
		fleet := m.Directory.Fleet()
		next, verb := fleet.Rules.Without(prefix), "remove"
		if _, found := fleet.Rules.Find(prefix); !found {
			next, _ = next.With(keyrules.Rule{Prefix: prefix, Together: true, Placement: r.drawPlacement()}) // it is valid
			verb = "set"
		}
		if fleet.CheckRuleChange(next, prefix) != nil {
			return
		}
		trace := r.traceOutcome("%s the rule for %s", verb, prefix)
		m.Directory.SetRules(fleet.RulesVersion, next, func(err error) {
			if trace(err); err == nil {
				via.Events[RulesChanged]++
			}
		})
	})
}

// drawPlacement draws nothing in a run without regions.
func (r *run) drawPlacement() (p keyrules.Placement) {
	if regions := r.Config.Regions; len(regions) > 0 {
		for _, i := range r.Perm(len(regions))[:r.IntN(len(regions))] {
			p.Home = append(p.Home, regions[i])
		}
		p.Survive = world.Pick(r.World, keyrules.SurviveDefault, keyrules.SurviveRegion)
	}
	return p
}

// requireRulesFollowed waits until every node has the same rules, every leader says that its ranges follow them, and no
// boundary lies inside a group. The groups of a run are too small and by now too idle to need more than one range.
func (r *run) requireRulesFollowed() {
	r.Settle(r.Now()+repairLimit, func() error {
		var version int64
		for _, m := range r.Machines {
			if m.Member() != nil {
				version = max(version, m.Member().Directory.Fleet().RulesVersion)
			}
		}
		for _, d := range r.Ranges()[1:] {
			if err := r.breaksRules(d, version); err != nil {
				return err
			}
		}
		return nil
	})
	r.Settle(r.Now()+repairLimit, r.NeedsRepair)
}

// awaitsMending reports whether a leader on either side of d's Start is being refused a merge because of a recent larch
// recover. That lasts a quarter of an hour, which is longer than a run.
func (r *run) awaitsMending(d *keyspace.Descriptor) bool {
	return slices.ContainsFunc(r.Ranges()[1:], func(other *keyspace.Descriptor) bool {
		leader, _ := r.Leader(other.ID)
		if leader == nil || other.ID != d.ID && !other.Borders(d) {
			return false
		}
		progress := leader.Member().RuleProgress()
		return !progress.Follows(other) && errors.Is(progress.Obstacle, host.ErrMending)
	})
}

// mayLead reports whether a range with some homes may be left with a leader in a region. The leader must be in the
// first home that has an active node. A home's nodes can all be draining, since an operator's undrain can be lost in a
// fault.
func mayLead(fleet *directory.Fleet, region string, homes []string) bool {
	for _, home := range homes {
		if slices.ContainsFunc(fleet.Nodes, func(n directory.Node) bool { return n.Region == home && n.State == directory.Active }) {
			return region == home
		}
	}
	return true
}

func (r *run) breaksRules(d *keyspace.Descriptor, version int64) error {
	leader, _ := r.Leader(d.ID)
	if leader == nil || leader.Member().Directory.Fleet().RulesVersion != version {
		return fmt.Errorf("r%d has no leader with the latest rules", d.ID)
	}
	// If a region has lost its last node for good, status says which rule cannot be met. Groups still stay together.
	fleet := leader.Member().Directory.Fleet()
	rules, canBeMet := fleet.Rules, len(fleet.Shortfalls()) == 0
	if homes := rules.Of(d.Span).Home; canBeMet && !mayLead(fleet, leader.Region(), homes) {
		return fmt.Errorf("%v is led by %v, and its homes are %v", d, leader, homes)
	}
	if r.awaitsMending(d) {
		return nil
	}
	if progress := leader.Member().RuleProgress(); canBeMet && !progress.Follows(d) {
		return fmt.Errorf("%v does not follow the rules: %v", d, progress.Obstacle)
	}
	// The rest does not rely on the leader's judgement. Where no rule's prefix begins or ends, a group goes on.
	group := rules.At(d.Start).Group
	endsAMatch := strings.HasSuffix(d.Start, "0") &&
		!rules.At(strings.TrimSuffix(d.Start, "0")+"/").Equal(rules.At(d.Start))
	if endsAMatch || slices.ContainsFunc(rules.Rules(), func(rule keyrules.Rule) bool {
		return d.Start == keyrules.PrefixEnd(rule.Prefix)
	}) {
		return nil
	}
	if group != "" && group != d.Start {
		return fmt.Errorf("%v begins inside the group %q", d, group)
	}
	return nil
}
