package directory

import (
	"strconv"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file records the nodes that have left the cluster, and that may yet accept a token which has been revoked.
//
// Nodes that larch recover gives up are strays. They may still be a majority of their old ranges, and their removal
// does not change that. Nor does an empty folder in their place, which may be on another machine. So the directory
// remembers them, until an operator says that their folders are gone.
//
// A node that is drained or replaced leaves each of its ranges with that range's consent, and can then serve no key.
// But two such nodes that have not heard of their removal can vouch for each other, and show their metrics and console
// to a token. So a removed node is retired only once it has saved the news, or an operator says that its folder is
// gone.

func retiredName(id keyspace.NodeID) string { return "retired/" + strconv.FormatUint(uint64(id), 10) }

func givenUpName(id keyspace.NodeID) string { return "given-up/" + strconv.FormatUint(uint64(id), 10) }

// StrayRecords returns the records that a refounded directory needs, to remember that some nodes' folders are given up.
func (c *Cache) StrayRecords(nodes []keyspace.NodeID) (records []command.Record) {
	for _, id := range nodes {
		if old := c.Record(givenUpName(id)); old.Value == "" {
			records = append(records, command.Record{Name: givenUpName(id), Epoch: old.Epoch + 1, Value: "yes"})
		}
	}
	return records
}

// Strays returns the nodes that larch recover had given up, and that may still be serving their old ranges.
func (c *Cache) Strays() (nodes []keyspace.NodeID) {
	for _, n := range c.Fleet().Nodes {
		if c.Record(givenUpName(n.ID)).Value != "" {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// ForgetStray takes an operator's word that a node's folder has been wiped.
func (d *Directory) ForgetStray(id keyspace.NodeID, done func(error)) {
	d.Update(givenUpName(id), func(string) (string, error) { return "", nil }, done)
}

// Retired reports whether a removed node is known to accept no token, and to vouch for none, for good.
func (c *Cache) Retired(id keyspace.NodeID) bool { return c.Record(retiredName(id)).Value != "" }

// Retire records that a removed node is Retired. It does nothing before formats.V11, which adds that record.
func (d *Directory) Retire(id keyspace.NodeID, done func(error)) {
	if d.Formats().Active < formats.V11 {
		done(nil)
		return
	}
	d.Update(retiredName(id), func(string) (string, error) { return "yes", nil }, done)
}
