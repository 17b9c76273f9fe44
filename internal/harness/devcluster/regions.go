package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/larchkv/larch/internal/harness/chaos/links"
	"github.com/larchkv/larch/internal/harness/geography"
)

const (
	geographyFile = "regions.json"
	// zonesInRegion is the default of Config.Zones in a cluster with regions. With so many, a region that has three
	// nodes can hold a range by itself and survive the loss of a zone.
	zonesInRegion = 3
)

// mapRegions saves the geography that was given, or else takes up that of the folder's last run.
func (c *Cluster) mapRegions(nodes int) error {
	g := &c.cfg.Geography
	if len(g.Regions) > nodes {
		return fmt.Errorf("%d regions need at least as many nodes, and there are %d", len(g.Regions), nodes)
	}
	if len(g.Regions) > 0 {
		return c.writeJSON(geographyFile, g)
	}
	text, err := os.ReadFile(filepath.Join(c.cfg.Dir, geographyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := cmp.Or(err, json.Unmarshal(text, g)); err != nil {
		return fmt.Errorf("cannot read %s in %s, so give the regions again: %w", geographyFile, c.cfg.Dir, err)
	}
	return nil
}

// place gives a node its region and its zone.
func (c *Cluster) place(n *Node) {
	zones := c.cfg.Zones
	if n.Region = c.cfg.Geography.Region(n.Index); n.Region != "" {
		zones = cmp.Or(zones, zonesInRegion)
	}
	if zones > 0 {
		n.Zone = fmt.Sprint("zone", c.cfg.Geography.Zone(n.Index, zones)+1)
	}
}

// relay puts a node behind a proxy. The proxy takes the node's usual address, and the node listens at a spare one.
// So a cluster keeps its addresses when it is resumed with proxies or without.
func (c *Cluster) relay(n *Node) (err error) {
	if n.Addr, err = c.freePort(); err != nil {
		return err
	}
	n.Advertise, err = c.links.Proxy(n.ports.Addr, n.Target())
	return err
}

// Target describes the node to a proxy.
func (n *Node) Target() links.Target { return links.Target{Addr: n.Addr, Region: n.Region, ID: n.ID} }

// Links returns the proxies between the nodes, or nil if the cluster has neither regions nor Config.Relayed.
func (c *Cluster) Links() *links.Network { return c.links }

// Geography returns the cluster's regions.
func (c *Cluster) Geography() geography.Geography { return c.cfg.Geography }

// ReachFrom returns the addresses by which a client in a region reaches the present nodes, for client.WithAddressMap.
// Any other client is near every node.
func (c *Cluster) ReachFrom(region string) (func(addr string) string, error) {
	ways := map[string]string{}
	for _, n := range c.Nodes() {
		way, err := c.links.WayFrom(region, n.Target())
		if err != nil {
			return nil, err
		}
		ways[n.Addr], ways[n.Advertise] = way, way
	}
	return func(addr string) string { return cmp.Or(ways[addr], addr) }, nil
}
