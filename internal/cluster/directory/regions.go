package directory

import (
	"fmt"
	"regexp"

	"github.com/larchkv/larch/internal/base/formats"
)

// regionName leaves out commas and equals signs, which separate the regions in a flag's value.
var regionName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckRegion says why a region cannot have that name, if it cannot.
func CheckRegion(name string) error {
	if regionName.MatchString(name) {
		return nil
	}
	return fmt.Errorf("%q cannot be the name of a region: use 1 to 63 letters, digits, dots, dashes and underscores, "+
		"and begin with a letter or a digit", name)
}

// FailureZone names the node's zone within the whole cluster. Zones are within regions, so two regions may each have
// a zone of the same name. Compare these, and not the nodes' Zones.
func (n Node) FailureZone() string {
	if n.Region == "" {
		return n.Zone
	}
	return n.Region + "/" + n.Zone
}

// SharesRegion reports whether two nodes have regions, and the same one.
func (n Node) SharesRegion(other Node) bool { return n.Region != "" && n.Region == other.Region }

// recordsRegions reports whether a cluster with that active version does. A build of V10 cannot read an entry that
// has a region, so a node's region is left out until the upgrade is finalized. The node then announces it.
func recordsRegions(active formats.Version) bool { return active >= formats.V11 }

// in returns n as a cluster whose active version is v records it.
func (n Node) in(v formats.Version) Node {
	if !recordsRegions(v) {
		n.Region = ""
	}
	return n
}
