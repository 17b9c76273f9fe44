package directory

import (
	"fmt"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// formatsName is that of the record which holds the cluster's Formats. While there is none, they are zero.
const formatsName = "formats"

// Formats says which version a cluster is at. Neither field ever goes back. Package upgrade raises them.
type Formats struct {
	// Active is the version in which nodes write to each other, and to which ranges switch.
	Active formats.Version
	// Target is the version that a node must read to join. It is ahead of Active while an upgrade is being finalized.
	Target formats.Version
}

// Finalizing reports whether the finalizing of an upgrade has begun, and its version is not active yet.
func (f Formats) Finalizing() bool { return f.Target > f.Active }

// Admit says why a build may not join the cluster, or returns nil.
func (f Formats) Admit(build formats.Build) error { return build.Check("the cluster", f.Target) }

func (f Formats) encode() string { return string(wire.Uint(wire.Uint(nil, f.Active), f.Target)) }

func parseFormats(value string) Formats {
	r := wire.ReadString(value)
	return Formats{Active: formats.Version(r.Uint()), Target: formats.Version(r.Uint())}
}

// Formats returns the cluster's, as far as c has heard.
func (c *Cache) Formats() Formats { return parseFormats(c.Record(formatsName).Value) }

// ConcernsFormats reports whether rec is the record of the cluster's Formats.
func ConcernsFormats(rec command.Record) bool { return rec.Name == formatsName }

// CatchUpOnFormats is a CatchUp that reads the Formats from the directory range itself.
func (d *Directory) CatchUpOnFormats(done func(error)) { d.catchUp(formatsName, done) }

// RaiseFormats makes each of the cluster's Formats at least what is given. It is safe to repeat, and to race.
func (d *Directory) RaiseFormats(to Formats, done func(error)) {
	d.Update(formatsName, func(value string) (string, error) {
		was := parseFormats(value)
		return Formats{Active: max(was.Active, to.Active), Target: max(was.Target, to.Target)}.encode(), nil
	}, done)
}

// admissionGuard returns the guard under which a build may claim a node's id. It orders joins with finalizing: a
// claim either comes before the Target is raised, and is then waited for, or is judged by that Target.
func (c *Cache) admissionGuard(build formats.Build) (Guard, error) {
	value := c.Record(formatsName).Value
	return Guard{formatsName, value}, parseFormats(value).Admit(build)
}

// checkNewcomer says why the build of a node that asks to join could not talk with this one, or returns nil.
func (d *Directory) checkNewcomer(p Profile) error {
	if _, adjacent := d.cfg.Self.Build.Agree(p.Build); adjacent {
		return nil
	}
	return fmt.Errorf("%w: %s speaks %v, and %s %v; %s",
		formats.ErrWrongBuild, p.Addr, p.Build, d.cfg.Self.Addr, d.cfg.Self.Build, runOneBuild)
}

// runOneBuild is the advice for two builds that cannot talk.
const runOneBuild = "stop the nodes that run the older build, and start them with the newer one"

// negotiate is the part of a handshake that compares builds. Each node must be able to read what the other writes.
//
// A link has no version of its own. A message may be queued before its link exists, or be relayed, and the node at the
// other end may have gone back to an older build meanwhile. So every message is written in the active version.
func (d *Directory) negotiate(node keyspace.NodeID, theirs Past) error {
	active := max(d.Formats().Active, theirs.Active)
	if common, adjacent := d.cfg.Self.Build.Agree(theirs.Build); adjacent && common >= active {
		return nil
	}
	return fmt.Errorf("%w: n%d speaks %v and n%d %v, in a cluster of format %v; %s",
		formats.ErrWrongBuild, node, theirs.Build, d.cfg.Self.ID, d.cfg.Self.Build, active, runOneBuild)
}

// Formats returns those with which the cluster begins: the newest version that all its first nodes speak.
func (c BootstrapPlan) Formats() (f Formats) {
	for i, n := range c.Nodes {
		if i == 0 || n.Build.Newest() < f.Active {
			f = Formats{Active: n.Build.Newest(), Target: n.Build.Newest()}
		}
	}
	return f
}

// FoundingFormat returns the version of the InitialRanges.
func (d *Directory) FoundingFormat() formats.Version { return d.plan.Formats().Active }
