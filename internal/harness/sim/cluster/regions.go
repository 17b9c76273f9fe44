package cluster

import (
	"time"

	"github.com/larchkv/larch/internal/harness/geography"
)

// ThreeRegions is a continent: 25 ms from east to central, 45 from central to west, and 70 from east to west.
func ThreeRegions() geography.Geography {
	g := geography.Geography{Regions: []string{"east", "central", "west"}}
	g.SetRoundTrip("east", "central", 25*time.Millisecond)
	g.SetRoundTrip("central", "west", 45*time.Millisecond)
	g.SetRoundTrip("east", "west", 70*time.Millisecond)
	return g
}

// Region returns the region that the machine is in, or "" in a cluster without regions.
func (m *Machine) Region() string { return m.region }

// Zone names the machine's zone within the whole cluster.
func (m *Machine) Zone() string { return m.region + "/" + m.zone }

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
