package statedb

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/harness/sim/disk"
)

// rowHashes stands for a range's rows, by key.
type rowHashes map[string]uint64

func hashRows(t *testing.T, r *Range, b Bounds) rowHashes {
	rows := rowHashes{}
	must(t, r.Scan(Rows, b, func(key, value []byte) bool {
		rows[string(key)] = xxh3.Hash(value)
		return true
	}))
	return rows
}

// A save takes one number in the journal if it goes to a segment, and one for each piece if it stays in Pebble. So the
// numbers of merged runs must add up however the two kinds alternate.
func TestLargeSavesSurvivePowerCutsWhileRoomComesAndGoes(t *testing.T) {
	scarce := roomy
	scarce.Scarce = true
	policies := []Policy{roomy, roomy, roomy, withoutSegments, scarce}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice, noise := rand.New(rand.NewPCG(seed, 1)), rand.NewChaCha8([32]byte{byte(seed)})
			key := func() []byte { return fmt.Appendf(nil, "%02d", dice.IntN(40)) }
			d, meta := disk.New(), &Meta{Range: describe(2, "", "")}
			s := openSegmented(t, d, nil)
			treesOf(t, s, meta.Range)
			must(t, s.Flush())
			states, flushed := []rowHashes{{}}, uint64(0) // by applied index
			for range 150 {
				r, rows := s.Range(2), maps.Clone(states[len(states)-1])
				switch dice.IntN(12) {
				case 0:
					compactAll(t, s, policies[dice.IntN(len(policies))])
				case 1:
					requireNoLeaks(t, s) // which flushes
					flushed = meta.Applied.Index
				case 2:
					d = d.Copy()
					d.LosePower(dice.Uint64())
					s = openSegmented(t, d, nil)
					if meta.Applied.Index = s.Range(2).applied; meta.Applied.Index < flushed {
						t.Fatalf("save %d was flushed, but the store has only %d", flushed, meta.Applied.Index)
					}
					states = states[:meta.Applied.Index+1]
				default:
					for range 1 + dice.IntN(3) {
						key, value := key(), make([]byte, dice.IntN([]int{1, 2000, pieceBytes, 4 * pieceBytes}[dice.IntN(4)]))
						_, _ = noise.Read(value) // it cannot fail
						r.Put(Rows, key, value)
						if rows[string(key)] = xxh3.Hash(value); len(value) == 0 {
							delete(rows, string(key))
						}
					}
					meta.Applied.Index++
					must(t, r.Save(meta))
					states = append(states, rows)
				}
				// The look-up makes a Stack, by which the scan chooses its files.
				must(t, s.Range(2).Get(Rows, key(), func([]byte) error { return nil }))
				for _, b := range []Bounds{{}, {key(), key()}} {
					want := maps.Clone(states[len(states)-1])
					maps.DeleteFunc(want, func(key string, _ uint64) bool { return !b.contain([]byte(key)) })
					if got := hashRows(t, s.Range(2), b); !maps.Equal(got, want) {
						t.Fatalf("after save %d, the rows within %q are %v, not %v", meta.Applied.Index, b, got, want)
					}
				}
			}
		})
	}
}
