package bulk

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/base/command"
)

// maxKeyStarts bounds what keyStarts add to an import's record, which is kept for good, at 4 KiB before JSON.
const maxKeyStarts = 1024

// keyStarts tells an undo which keys an import cannot have had, since most rows that an import only confirms have no
// event. It has the different starts of the keys, each as long as their number allows. So it has the whole keys of a
// small file, and the stores of a large one.
//
// It may admit a key that the file lacked, and never denies one that it had. The zero value, as in the record of an
// earlier release, admits all.
type keyStarts struct {
	StartBytes int    `json:"length"`
	Hashes     []byte `json:"hashes"` // of the starts, in four bytes each
}

// startsOfKeys reads only the blocks in which a start changes, which are few however large the file is.
func startsOfKeys(source *Source) (keyStarts, error) {
	k := keyStarts{StartBytes: command.MaxKeyBytes}
	var starts []string // in order
	add := func(key string) {
		if start := k.startOf(key); len(starts) == 0 || start != starts[len(starts)-1] {
			starts = append(starts, start)
		}
		for len(starts) > maxKeyStarts {
			longest := slices.MaxFunc(starts, func(a, b string) int { return len(a) - len(b) })
			k.StartBytes = len(longest) - 1
			for i := range starts {
				starts[i] = k.startOf(starts[i])
			}
			starts = slices.Compact(starts)
		}
	}
	for _, b := range source.blocks {
		if k.startOf(b.first) == k.startOf(b.last) {
			add(b.first)
			continue
		}
		rows, err := source.spool.read(b)
		if err != nil {
			return keyStarts{}, err
		}
		for _, r := range rows {
			add(strings.Clone(r.Key)) // or each start would keep its block in memory
		}
	}
	for _, start := range starts {
		k.Hashes = binary.BigEndian.AppendUint32(k.Hashes, hashOfStart(start))
	}
	return k, nil
}

func (k keyStarts) startOf(key string) string { return key[:min(len(key), k.StartBytes)] }

// hashOfStart must never change, since records have its results.
func hashOfStart(start string) uint32 { return uint32(xxh3.HashString(start)) }

// admitter returns a function that reports whether the import may have had a key.
func (k keyStarts) admitter() func(key string) bool {
	const hashBytes = 4
	if k.StartBytes <= 0 || len(k.Hashes) == 0 || len(k.Hashes)%hashBytes != 0 {
		return func(string) bool { return true }
	}
	hashes := map[uint32]bool{}
	for hash := range slices.Chunk(k.Hashes, hashBytes) {
		hashes[binary.BigEndian.Uint32(hash)] = true
	}
	return func(key string) bool { return hashes[hashOfStart(k.startOf(key))] }
}
