package dedup

import (
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
)

// stampSlotBits gives NonceStamps 256 KiB. A node that stores a thousand nonces in one tick then looks up one in thirty
// of those that it has not stored.
const stampSlotBits = 15

// NonceStamps spares a node most look-ups of nonces. Few requests store their nonce, but every write must ask whether
// another copy of it has.
//
// Each nonce has a slot, which it shares with others. Invariant: no nonce that has been noted had a later stamp than its
// slot has. So sharing costs only a needless look-up, and a slot needs no clearing, since later requests have later stamps.
//
// Any goroutine may use it. The zero NonceStamps is ready for use.
type NonceStamps struct {
	slots [1 << stampSlotBits]atomic.Uint64
}

func (s *NonceStamps) slot(nonce command.Nonce) *atomic.Uint64 {
	const odd = 0x9e3779b97f4a7c15
	return &s.slots[(nonce.Sender*odd+nonce.Serial)*odd>>(64-stampSlotBits)]
}

// Note is told that a nonce has been stored with a stamp.
func (s *NonceStamps) Note(nonce command.Nonce, stamp ticks.Tick) {
	slot := s.slot(nonce)
	for latest := slot.Load(); latest < uint64(stamp) && !slot.CompareAndSwap(latest, uint64(stamp)); {
		latest = slot.Load()
	}
}

// MayHave reports whether a nonce may have been noted with that stamp, or with a later one.
func (s *NonceStamps) MayHave(nonce command.Nonce, stamp ticks.Tick) bool {
	return uint64(stamp) <= s.slot(nonce).Load()
}
