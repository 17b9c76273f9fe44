package apply

import (
	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/statemachine/rules"
)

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
func (m *Machine) sumRow(key string, old, row *rules.Row) {
	keyHash := xxh3.HashString(key)
	m.meta.RowSum += fingerprint(keyHash, row) - fingerprint(keyHash, old)
}
