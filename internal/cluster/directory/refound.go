package directory

import (
	"crypto/sha256"
	"errors"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// This file founds a directory anew, from what is left of an old one. It changes no running node.

// Merge returns a cache with the latest of each record among some copies of one lineage's directory.
// Of two records with the same epoch, the one from the earlier copy is kept.
func Merge(copies ...[]command.Record) *Cache {
	c := NewCache()
	for _, records := range copies {
		c.applyUnversioned(records...)
	}
	return c
}

// Membership returns the records that say who the nodes are, and where. None of them is a secret.
func (c *Cache) Membership() []command.Record {
	return slices.Concat(c.Records(settingsName), c.Records(nodePrefix),
		c.Records(addressPrefix), c.Records(disownedPrefix), c.Records(separationName))
}

// separationName names the record that the last recovery left, if it made a separate cluster of copies.
const separationName = "separation"

// Separation returns that record, for copies at some addresses.
func Separation(addrs []string) command.Record {
	digest := sha256.Sum256([]byte(strings.Join(addrs, ",")))
	return command.Record{Name: separationName, Epoch: 1, Value: string(digest[:])}
}

// WasSeparatedAt reports whether the last recovery made a separate cluster of copies at just those addresses.
func (c *Cache) WasSeparatedAt(addrs []string) bool {
	return c.Record(separationName).Value == Separation(addrs).Value
}

// Refound returns the records, other than those of ranges, with which a directory goes on from c. It has the given
// nodes in place of c's. It sets aside ids for so many new ranges, and returns the first. random keeps apart the ids of
// two directories that go on from the same one.
func (c *Cache) Refound(nodes []Node, newRanges int, random uint64) (records []command.Record, first keyspace.RangeID) {
	// What c says of addresses and incarnations is spent, since the nodes' new records have the present ones.
	spent := []string{nodePrefix, addressPrefix, incarnationPrefix, disownedPrefix, rangePrefix, blocksName, separationName}
	for _, rec := range c.Records("") {
		if !slices.ContainsFunc(spent, func(prefix string) bool { return strings.HasPrefix(rec.Name, prefix) }) {
			records = append(records, rec)
		}
	}
	for _, n := range nodes {
		records = append(records, n.record(c.Record(nodeName(n.ID)).Epoch+1))
		if n.Gone && n.State != Removed {
			records = append(records, c.StrayRecords(n.ID, n.Addr)...)
		}
	}

	const lostBlocks = 1 << 12 // more than the directory can have given out since c last heard from it
	block := c.Record(blocksName).Epoch + lostBlocks + int64(random%lostBlocks)
	records = append(records, command.Record{Name: blocksName, Epoch: block + int64(newRanges/blockSize)})
	return records, firstOfBlock(block)
}

// FirstContent returns all the records of a directory that is founded in a generation, with their versions.
func FirstContent(g keyspace.Generation, records []command.Record, ranges []*keyspace.Descriptor) []command.Record {
	content := slices.Clone(records)
	for _, d := range ranges {
		content = append(content, rangeRecord(d))
	}
	for i := range content {
		content[i].Version = g.First() + uint64(i) + 1
	}
	return content
}

// Reset replaces all that a folder has of the directory by a FirstContent. The node must not be running.
func Reset(files Files, cluster uint64, content []command.Record) error {
	c := NewCache()
	c.Apply(content, content[len(content)-1].Version)
	return errors.Join(
		files.WriteFile(wholeFile, encodeFile(cluster, c.Version(), content)),
		files.WriteFile(essentialsFile, encodeFile(cluster, 0, c.Records(""))),
		files.WriteFile(informedFile, encodeFile(cluster, 0, nil)),
		files.WriteFile(planFile, nil),
	)
}
