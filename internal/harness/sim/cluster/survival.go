package cluster

import (
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
)

// This file audits what ranges survive, by the machines' true regions and zones, and without package placement.

// noteRules remembers each version of the rules that a machine has had. A leader may go by any of them.
func (a *audit) noteRules(m *Machine) {
	if m.Member() == nil {
		return
	}
	fleet := m.Member().Directory.Fleet()
	if fleet.RulesVersion != 0 {
		a.rules[fleet.RulesVersion] = fleet.Rules
	}
	isOutOfService := func(n directory.Node) bool { return !n.InService() }
	a.hasLackedNodes = a.hasLackedNodes || slices.ContainsFunc(fleet.Nodes, isOutOfService)
	if _, knew := a.regionsKnownAt[m]; !knew && fleet.Regions() != nil {
		a.regionsKnownAt[m] = a.c.Now()
	}
}

// NoteChangeByHand tells the audit that a test, which heeds no region, proposes to change a descriptor's members.
func (c *Cluster) NoteChangeByHand(d *keyspace.Descriptor) {
	c.audit.unjudged[numberIn(d, d.Epoch)] = true
}

// checkSurvival is told of each new descriptor. If its range's last one survived what the range had to, so must this.
func (a *audit) checkSurvival(m *Machine, d *keyspace.Descriptor) {
	hasRegions := slices.ContainsFunc(a.c.Machines, func(m *Machine) bool { return m.region != "" })
	if hasRegions && a.mayOverlookRegions(d) {
		a.unjudged[numberIn(d, d.Epoch)] = true
	}
	before := a.newest[d.ID]
	if before == nil || before.Epoch > d.Epoch || keyspace.GenerationOf(before.Epoch) != keyspace.GenerationOf(d.Epoch) {
		return // larch recover keeps whatever replicas there are
	}
	if before.Epoch+1 < d.Epoch || a.unjudged[numberIn(before, before.Epoch)] {
		return // the step was not the cluster's own, or was not meant to heed regions
	}
	losesRegion := a.placesByRegion(m) && a.isSafe(before) && !a.isSafe(d)
	if (losesRegion || a.losesZoneByChoice(before, d)) && !a.onlyDropsExcused(d) {
		a.c.Failf("%v has %v, which the loss of one region or zone would stop; before that it was %v", m, d, before)
	}
}

// losesZoneByChoice reports whether a step gives some zone the majority of a range, though no node has been drained or
// given up, and the range has all its voters. Only a repair may do that.
func (a *audit) losesZoneByChoice(before, after *keyspace.Descriptor) bool {
	old, next := before.StayingVoters(), after.StayingVoters()
	isWhole := len(old) == a.c.Replicas() && len(next) == len(old)
	return !a.hasLackedNodes && isWhole && a.c.isSpread(old, (*Machine).Zone) && !a.c.isSpread(next, (*Machine).Zone)
}

// onlyDropsExcused reports whether a joint descriptor does nothing but remove members that an operator has excused.
// Those must leave before any other change, whatever the range then survives.
func (a *audit) onlyDropsExcused(d *keyspace.Descriptor) bool {
	var excuses []keyspace.Excuse
	for _, m := range a.c.Machines {
		for _, o := range m.orders {
			if excuses = append(excuses, o.Excuses...); o.Plan != nil {
				excuses = append(excuses, o.Plan.Excuses...)
			}
		}
	}
	return d.IsJoint() && !slices.ContainsFunc(d.Members, func(m keyspace.Member) bool {
		isExcused := slices.ContainsFunc(excuses, func(e keyspace.Excuse) bool { return e.Range == d.ID && e.Replica == m.Replica })
		return m.Joining || m.Leaving && !isExcused
	})
}

// mayOverlookRegions reports whether a member of d has yet to hear of the regions, or has only just. The next change may
// then have been decided without them.
func (a *audit) mayOverlookRegions(d *keyspace.Descriptor) bool {
	const roundTime = time.Second
	return slices.ContainsFunc(d.Members, func(member keyspace.Member) bool {
		at, knows := a.regionsKnownAt[a.c.Machine(member.Node)]
		return !knows || a.c.Now() < at+roundTime
	})
}

// placesByRegion reports whether a machine knows every node's region, and there are enough to survive one.
func (a *audit) placesByRegion(m *Machine) bool {
	return m.Member() != nil && m.Member().Directory.Fleet().Regions().CanSurviveRegion(a.c.Replicas())
}

// isSafe reports whether d survives a region, or else a zone where some version of the rules has asked only for that.
// It goes by the rules of single keys, and not by what package keyrules says of a span.
func (a *audit) isSafe(d *keyspace.Descriptor) bool {
	if a.c.Survives(d, keyrules.Placement{}) {
		return true
	}
	for _, rules := range a.rules {
		asksForMore := func(key string) bool { return d.Contains(key) && !a.c.Survives(d, rules.At(key).Placement) }
		if !d.IsDirectory() && !slices.ContainsFunc(keysAround(rules, d.Start), asksForMore) {
			return true
		}
	}
	return false
}

// keysAround returns a range's first key, and the later ones at which some rule may begin or cease to match.
func keysAround(rules keyrules.Set, start string) []string {
	keys := []string{start}
	for i := range start {
		if end := keyrules.PrefixEnd(start[:i+1]); end != "" {
			keys = append(keys, end)
		}
	}
	for _, r := range rules.Rules() {
		keys = append(keys, r.Prefix, keyrules.PrefixEnd(r.Prefix))
	}
	return keys
}

// Survives reports whether the voters that d is to have would keep a majority through the loss of any one region. With
// --survive zone, it reports whether they are all at home, and would keep one through the loss of any zone there.
func (c *Cluster) Survives(d *keyspace.Descriptor, p keyrules.Placement) bool {
	voters := d.StayingVoters()
	if p.Survive != keyrules.SurviveZone {
		return c.isSpread(voters, (*Machine).Region)
	}
	isAway := func(id keyspace.NodeID) bool { return len(p.Home) == 0 || c.Machine(id).region != p.Home[0] }
	return !slices.ContainsFunc(voters, isAway) && c.isSpread(voters, (*Machine).Zone)
}

// isSpread reports whether no region or zone has most of some voters.
func (c *Cluster) isSpread(voters []keyspace.NodeID, domainOf func(*Machine) string) bool {
	counts := map[string]int{}
	for _, id := range voters {
		domain := domainOf(c.Machine(id))
		if counts[domain]++; counts[domain] > len(voters)/2 {
			return false
		}
	}
	return true
}
