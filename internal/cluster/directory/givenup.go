package directory

import (
	"slices"
	"strconv"
	"strings"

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

// unnamedMachine stands in a stray's record for a machine that has no known name. It is all that formats before 11 store.
const unnamedMachine = "yes"

// StrayRecords returns the record that a refounded directory needs, to remember that a node's folder on some machine is
// given up, or none if it has that already. The record has a line for each such machine.
func (c *Cache) StrayRecords(id keyspace.NodeID, machine string) []command.Record {
	if machine == "" || c.Formats().Active < formats.V11 {
		machine = unnamedMachine
	}
	old := c.Record(givenUpName(id))
	if slices.Contains(strings.Split(old.Value, "\n"), machine) {
		return nil
	}
	value := strings.TrimPrefix(old.Value+"\n"+machine, "\n")
	return []command.Record{{Name: givenUpName(id), Epoch: old.Epoch + 1, Value: value}}
}

// StrayMachines names the machines with a stray's given-up folders, or returns "" unless all their names are known.
// The node's present address is no guide, since a copy of the folder or an empty one may have taken its place.
func (c *Cache) StrayMachines(id keyspace.NodeID) string {
	machines := strings.Split(c.Record(givenUpName(id)).Value, "\n")
	if slices.Contains(machines, unnamedMachine) {
		return ""
	}
	return strings.Join(machines, " and ")
}

// UnknownStrays stands for any nodes that a recovery of format 9 or earlier gave up, since that recorded none.
const UnknownStrays keyspace.NodeID = 0

// allStraysKnownName names the record which says that no recovery has given up a node without recording that. No
// earlier release wrote it, and nothing else tells which release has recovered or restored a cluster.
const allStraysKnownName = "all-strays-known"

// AllStraysKnown returns that record for the directory that follows a lineage, if it is the cluster's first recovery or
// restore. Later ones keep the record, or its absence.
func AllStraysKnown(before keyspace.Lineage) []command.Record {
	if before.Generation() > 0 {
		return nil
	}
	return []command.Record{{Name: allStraysKnownName, Epoch: 1, Value: "yes"}}
}

// Strays returns the nodes that larch recover had given up, and that may still be serving their old ranges.
func (c *Cache) Strays() (nodes []keyspace.NodeID) {
	if keyspace.GenerationOf(c.Version()) > 0 && c.Record(allStraysKnownName).Value == "" {
		nodes = append(nodes, UnknownStrays)
	}
	for _, n := range c.Fleet().Nodes {
		if c.Record(givenUpName(n.ID)).Value != "" {
			nodes = append(nodes, n.ID)
		}
	}
	return nodes
}

// ForgetStray takes an operator's word that a node's folder has been wiped.
func (d *Directory) ForgetStray(id keyspace.NodeID, done func(error)) {
	if id == UnknownStrays {
		d.Update(allStraysKnownName, func(string) (string, error) { return "yes", nil }, done)
		return
	}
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
