package dedup

import (
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
)

// stampSlotBits gives TokenStamps 256 KiB. A node that stores a thousand tokens in one tick then looks up one in thirty
// of those that it has not stored.
const stampSlotBits = 15

// TokenStamps spares a node most look-ups of tokens. Few requests store their token, but every write must ask whether
// another copy of it has.
//
// Each token has a slot, which it shares with others. Invariant: no token that has been noted had a later stamp than its
// slot has. So sharing costs only a needless look-up, and a slot needs no clearing, since later requests have later stamps.
//
// Any goroutine may use it. The zero TokenStamps is ready for use.
type TokenStamps struct {
	slots [1 << stampSlotBits]atomic.Uint64
}

func (s *TokenStamps) slot(token command.Token) *atomic.Uint64 {
	const odd = 0x9e3779b97f4a7c15
	return &s.slots[(token.Sender*odd+token.Serial)*odd>>(64-stampSlotBits)]
}

// Note is told that a token has been stored with a stamp.
func (s *TokenStamps) Note(token command.Token, stamp ticks.Tick) {
	slot := s.slot(token)
	for latest := slot.Load(); latest < uint64(stamp) && !slot.CompareAndSwap(latest, uint64(stamp)); {
		latest = slot.Load()
	}
}

// MayHave reports whether a token may have been noted with that stamp, or with a later one.
func (s *TokenStamps) MayHave(token command.Token, stamp ticks.Tick) bool {
	return uint64(stamp) <= s.slot(token).Load()
}
