package statedb

import (
	"bytes"

	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// A key's stem is its bytes up to and including the first zero, so all the names of one row have the same stem.
//
// Settling a row scans its names, and a busy range settles a dozen rows between two saves. With the hashes of the
// stems, those scans read each of a memtable's keys once between them, and not once each.

// stemOf returns a key's stem, which is empty if the key has no zero.
func stemOf(key []byte) []byte { return key[:bytes.IndexByte(key, 0)+1] }

func hashOfStem(key []byte) uint16 { return uint16(sortedrun.Hash(stemOf(key))) }

// stemHash reports whether all the keys within b have the same stem, and if so returns its hash.
func (b Bounds) stemHash() (hash uint16, ofOneStem bool) {
	if stem := stemOf(b.Lower); len(stem) == 0 || !bytes.HasPrefix(b.Upper, stem) {
		return 0, false
	}
	return hashOfStem(b.Lower), true
}

// hashStems brings stemHashes up to date.
func (m *memtable) hashStems() {
	for _, p := range m.pairs[len(m.stemHashes):] {
		m.stemHashes = append(m.stemHashes, hashOfStem(m.key(p)))
	}
}
