package cluster

import (
	"fmt"
	"time"
)

// Geography spreads a cluster over regions. The zero value is one room, whose nodes have no region.
type Geography struct {
	// Regions are taken by the machines in turn.
	Regions []string
	// RoundTrips has the round trip between some pairs of regions, in either order. Any other pair is near.
	RoundTrips map[[2]string]time.Duration
}

// ThreeRegions is a continent: 25 ms from east to central, 45 from central to west, and 70 from east to west.
func ThreeRegions() Geography {
	return Geography{
		Regions: []string{"east", "central", "west"},
		RoundTrips: map[[2]string]time.Duration{
			{"east", "central"}: 25 * time.Millisecond,
			{"central", "west"}: 45 * time.Millisecond,
			{"east", "west"}:    70 * time.Millisecond,
		},
	}
}

// site returns the region and the zone of the machine with an index. Each region's machines take the zones in turn.
func (cfg Config) site(index int) (region, zone string) {
	if regions := len(cfg.Regions); regions > 0 {
		region, index = cfg.Regions[index%regions], index/regions
	}
	return region, fmt.Sprint("zone", index%cfg.Zones)
}

// Region returns the region that the machine is in, or "" in a cluster without regions.
func (m *Machine) Region() string { return m.region }

// PlaceIn puts the machine in a region. Its delays change at once, and its process is given the name at its next start.
func (m *Machine) PlaceIn(region string) {
	m.region = region
	m.cluster.Net.Place(m.ID, region)
}

// InRegion returns the machines of a region.
func (c *Cluster) InRegion(region string) (machines []*Machine) {
	for _, m := range c.Machines {
		if m.region == region {
			machines = append(machines, m)
		}
	}
	return machines
}

// Locate puts the client in a region. Until then it is near every machine.
func (c *Client) Locate(region string) { c.streams.region = region }

// transit draws the time that a message takes between the client and a machine, if nothing holds it up.
func (s *streams) transit(m *Machine) time.Duration {
	return s.cluster.Net.Transit() + s.cluster.Net.OneWay(s.region, m.region)
}
