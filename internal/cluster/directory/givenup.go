package directory

import (
	"strconv"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// A node that is drained or replaced leaves each of its ranges with that range's consent, and can then serve nothing.
// Nodes that larch recover gives up may still be a majority of their old ranges, and their removal does not change that.
// Nor does an empty folder in their place, which may be on another machine. So the directory remembers them,
// until an operator says that their folders are gone.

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
