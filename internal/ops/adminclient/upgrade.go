package adminclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// upgrade is how far a cluster has come with one. Each version is the highest that any node reports.
type upgrade struct {
	*roster
	newest, target, active formats.Version
}

func (r *roster) upgrade() upgrade {
	u := upgrade{roster: r}
	for _, summary := range r.present {
		build := summary.GetBuild()
		u.newest = max(u.newest, formats.Version(build.GetNewest()))
		u.target = max(u.target, formats.Version(build.GetTarget()))
		u.active = max(u.active, formats.Version(build.GetActive()))
	}
	return u
}

// nodesWhose returns the present nodes whose builds match, in order.
func (u upgrade) nodesWhose(matches func(*adminpb.Build) bool) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(u.present)), func(node uint32) bool {
		return !matches(u.present[node].GetBuild())
	})
}

// obstacle says what an operator must do before the cluster can reach a version, or returns nil.
func (u upgrade) obstacle(to formats.Version) error {
	if older := u.nodesWhose(func(b *adminpb.Build) bool { return b.GetNewest() < uint32(to) }); len(older) > 0 {
		return fmt.Errorf("format %v is not spoken by the build on %s: restart each with the new one",
			to, someNames(older))
	}
	if absent := slices.Sorted(maps.Keys(u.absent)); len(absent) > 0 {
		return fmt.Errorf("there is no answer from %s: start each with the new build, or use larch node remove",
			someNames(absent))
	}
	return nil
}

// remaining says what is left of finalizing a version, or returns nil once every replica has switched to it.
func (u upgrade) remaining(to formats.Version) error {
	if err := u.obstacle(to); err != nil {
		return err
	}
	if open := u.nodesWhose(func(b *adminpb.Build) bool { return b.GetFolder() < uint32(to) }); len(open) > 0 {
		return fmt.Errorf("the data folder has yet to be upgraded on %s", someNames(open))
	}
	return u.switching(to)
}

// switching names the nodes that have ranges of an earlier version, or returns nil if there is none.
func (u upgrade) switching(to formats.Version) error {
	isBehind := func(b *adminpb.Build) bool { return b.GetActive() < uint32(to) || b.GetReplicasToSwitch() > 0 }
	if behind := u.nodesWhose(isBehind); len(behind) > 0 {
		return fmt.Errorf("ranges have yet to switch on %s", someNames(behind))
	}
	return nil
}

// formatWithoutBuild is that of a node which describes no build. It answers verbs, but no node of a later format.
const formatWithoutBuild = 8

// formatOf returns the number of the newest format that a node speaks.
func formatOf(build *adminpb.Build) int {
	if build == nil {
		return formatWithoutBuild
	}
	return formats.Version(build.Newest).Number()
}

// problems has a sentence if some nodes run a build that is too old to talk with the newest. To the nodes themselves
// that looks like a partition.
func (u upgrade) problems() []string {
	oldest := formats.Build(u.newest).Oldest().Number()
	leftOut := u.nodesWhose(func(b *adminpb.Build) bool { return formatOf(b) < oldest })
	if len(leftOut) == 0 || len(leftOut) == len(u.present) {
		return nil
	}
	return []string{fmt.Sprintf("On %s, the build is from before format %d, and cannot talk to the other nodes: "+
		"restart each with the new build.", someNames(leftOut), oldest)}
}

// warnings has a sentence if an upgrade has been begun and not finished.
func (u upgrade) warnings() []string {
	if err := u.remaining(u.target); u.target > u.active && err != nil {
		return []string{fmt.Sprintf("The upgrade to format %v is being finalized, but %v.", u.target, err)}
	}
	if u.newest > u.target {
		return []string{fmt.Sprintf("The upgrade to format %v is not finalized, so a build of format %v can still be "+
			"put back. Once every node runs the new one, run `larch upgrade finalize`.", u.newest, formats.Build(u.newest).Oldest())}
	}
	return nil
}

// FinalizeUpgrade takes the cluster to the newest version that its nodes speak, and waits until every replica has
// switched. It refuses unless every node answers and runs that build. It is safe to repeat.
func (c *Client) FinalizeUpgrade(ctx context.Context) (from, to formats.Version, _ error) {
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return 0, 0, err
	}
	u := r.upgrade()
	from, to = u.active, max(u.newest, u.target)
	if err := u.obstacle(to); err != nil && to > u.target {
		return from, to, fmt.Errorf("%w. Nothing was changed", err)
	}
	var objection error
	for {
		err := c.pressUpgrade(ctx, to)
		if err == nil || errors.Is(err, ErrRefused) {
			return from, to, err
		}
		if objection == nil || hasTimeLeft(ctx) {
			objection = err
		}
		if pause(ctx) != nil {
			return from, to, fmt.Errorf("%w: %w", context.Cause(ctx), objection)
		}
	}
}

// pressUpgrade has finalizing begin, unless it has, and says what is left of it.
func (c *Client) pressUpgrade(ctx context.Context, to formats.Version) error {
	request := &adminpb.FinalizeRequest{Version: uint32(to)}
	if _, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.FinalizeUpgrade, request); err != nil {
		return err
	}
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return err
	}
	return r.upgrade().remaining(to)
}
