package apply

import (
	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/statemachine/rules"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// This file keeps statedb.Meta.RowSum, and audits it against the rows.
//
// A wrong row cannot be outvoted if its replica is the only one, or has given the others their snapshots.
// All replicas then have one wrong result, and their checksums agree. But the RowSum has lost the
// fingerprint of a row that it never gained, so it no longer adds up, on any replica, however the row changes later.

// fingerprint is a row's term in statedb.Meta.RowSum, given the hash of its key. That of a missing row is zero.
func fingerprint(keyHash uint64, row *rules.Row) uint64 {
	switch row.Kind {
	case rules.Missing:
		return 0
	case rules.Plain:
		return mix(keyHash ^ xxh3.HashString(row.Value))
	}
	return mix(mix(mix(keyHash^uint64(row.Count))^uint64(row.Held)) ^ uint64(row.Pinned))
}

// mix is a permutation of the 64-bit numbers, in which each bit of the result depends on every bit of x.
func mix(x uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * odd
	x = (x ^ x>>29) * odd
	return x ^ x>>32
}

// sumRow brings the RowSum into line with a row that replaces the stored row old.
// The directory keeps none: it ships no saves, and its entries of disk format 8 come this way on only some replicas.
func (m *Machine) sumRow(key string, old, row *rules.Row) {
	if m.meta.Range.IsDirectory() {
		return
	}
	keyHash := xxh3.HashString(key)
	m.meta.RowSum += fingerprint(keyHash, row) - fingerprint(keyHash, old)
}

// RowTotals adds up all the rows of a view.
type RowTotals struct {
	bytes        int64
	fingerprints uint64
	// unexplained gains each row's embedded units, and loses each embedded line's, both times the hash of the key.
	unexplained uint64
	record      carts.Scanner
}

// Add counts a stored row, and returns its RowSize.
func (t *RowTotals) Add(key, stored []byte) int64 {
	row := rules.Row{Kind: rules.Plain}
	if len(stored) > 0 && rules.Kind(stored[0]) == rules.Plain {
		row.Value = wire.View(stored[1:]) // DecodeRow would copy it
	} else {
		row, _ = rules.DecodeRow(stored) // a malformed row shows as a sum that does not add up
	}
	size := row.Size(wire.View(key))
	t.bytes += size
	keyHash := xxh3.Hash(key)
	t.fingerprints += fingerprint(keyHash, &row)
	t.unexplained += (keyHash | 1) * uint64(row.Embedded)
	return size
}

// AddPair counts a pair of any tree.
func (t *RowTotals) AddPair(tree statedb.Tree, name, value []byte) {
	if tree == statedb.Rows {
		t.Add(name, value)
		return
	}
	if _, encoded := statedb.SplitTimestamp(value); tree == statedb.Carts && carts.IsEmbedded(encoded) && statedb.IsCartName(name) {
		cart, _ := statedb.SplitName(name)
		_ = t.record.Next(cart, wire.View(encoded)) // a malformed record shows as units that nothing explains
		for _, it := range t.record.Items {
			t.unexplained -= (xxh3.HashString(it.Key) | 1) * uint64(it.Held)
		}
	}
}

// LackExplanation reports, once AddPair has had all the pairs, whether the rows' embedded units differ from what the
// range's records hold. That is in order only for a short while after a restore.
func (t *RowTotals) LackExplanation() bool { return t.unexplained != 0 }

// Contradict reports whether the totals show that a row has changed otherwise than by a write, or that a write has
// built on a row that was not stored. meta must be the view's.
func (t *RowTotals) Contradict(meta *statedb.Meta) bool {
	return meta.RowOffsetKnown && t.fingerprints != meta.RowSum+meta.RowOffset
}

// Correction returns the admin command that makes a range's estimated size and its RowOffset right. meta must be the
// view's. Writes change the totals and the Meta alike, so the command is still right after any number of them.
func (t *RowTotals) Correction(meta *statedb.Meta) entry.AdminCommand {
	cmd := entry.AdminCommand{Kind: entry.Resize, Epoch: meta.Range.Epoch, Bytes: t.bytes - meta.Bytes}
	// Until logical time has begun, entries of disk format 8 may follow the view, and those do not keep the RowSum.
	if meta.Logical != 0 && !meta.Range.IsDirectory() {
		cmd.Key = string(wire.Fixed(nil, t.fingerprints-meta.RowSum))
	}
	return cmd
}

// correct carries out a Correction, and reports whether there was anything to do.
func (m *Machine) correct(cmd *entry.AdminCommand) (corrected bool) {
	if m.meta.Estimated {
		m.meta.Bytes, m.meta.Estimated, corrected = m.meta.Bytes+cmd.Bytes, false, true
	}
	if offset := wire.ReadString(cmd.Key); offset.More() { // disk format 8 had none
		m.meta.RowOffset, m.meta.RowOffsetKnown, corrected = offset.Fixed(), true, true
	}
	return corrected
}
