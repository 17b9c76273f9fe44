package statedb

import (
	"errors"
	"sync"

	"github.com/larchkv/larch/internal/storage/room"
)

// errPutOff fails a compaction of Pebble's for which the quota has no room. Pebble will try again.
var errPutOff = errors.New("the journal's compaction is put off until there is room for a copy")

// pebbleClaim is the room on which Pebble's compactions draw, from the beginning of the first to the end of the last.
//
// Pebble is told to run one at a time, but its scheduler can admit a second while it is granting the first. They then
// copy different tables, so the room for one copy of the journal does for both.
type pebbleClaim struct {
	mu      sync.Mutex
	running int
	claim   *room.Claim // nil if none is running, or if there was no room
}

func (p *pebbleClaim) begin(newClaim func() *room.Claim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running++; p.claim == nil {
		p.claim = newClaim()
	}
}

func (p *pebbleClaim) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running--; p.running == 0 {
		p.claim.Release()
		p.claim = nil
	}
}

// Load returns the claim, or nil.
func (p *pebbleClaim) Load() *room.Claim {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.claim
}
