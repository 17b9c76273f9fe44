package snapshot

import (
	"time"

	"github.com/larchkv/larch/internal/base/sched"
)

const (
	// voterPatience is for how long the pace may hold back the snapshots of voters.
	voterPatience = 10 * time.Second
	// The chunks that a sender has in flight may take one part in windowShare of its memory.
	windowShare   = 256
	maxChunkBytes = 2 << 20
	// promptAnswer is the round trip within which a chunk must be answered, for the next to be larger.
	promptAnswer = resendPeriod / 2
)

// pace says how fast a node sends its snapshots.
//
// A learner's snapshot is part of a move or a repair. It has no deadline, and always keeps to Config.BytesPerSec.
// A voter that needs one has fallen behind, and must be current within a minute, however large its node is. So once
// such snapshots have been going for voterPatience, nothing of ours holds them back: the rate has no limit, and chunks
// grow until the round trips hardly count. The receiver still asks for each, so a slow disk or link slows the sender.
type pace struct {
	learners    sched.Pacer
	voters      sched.HurryingPacer
	leastBytes  int // of a chunk
	windowBytes int
}

func newPace(cfg *Config) pace {
	return pace{
		learners:   sched.Pacer{BytesPerSec: cfg.BytesPerSec},
		voters:     sched.HurryingPacer{BytesPerSec: cfg.BytesPerSec, Patience: voterPatience},
		leastBytes: cfg.ChunkBytes, windowBytes: int(cfg.MemoryBytes / windowShare),
	}
}

// nextChunkBytes returns the size of a transfer's next chunk, while so many transfers are active.
func (p *pace) nextChunkBytes(o *outgoing, active int, now time.Duration) int {
	bytes := o.chunkBytes / 2
	if !o.To.Learner && p.voters.Hurries(now) && now < o.sentAt+promptAnswer {
		bytes = min(2*o.chunkBytes, p.windowBytes/active, maxChunkBytes)
	}
	return max(bytes, p.leastBytes)
}

// delay returns how long a chunk of that size must wait.
func (p *pace) delay(o *outgoing, bytes int, now time.Duration) time.Duration {
	if o.To.Learner {
		return p.learners.Delay(now, bytes)
	}
	return p.voters.Delay(now, bytes)
}
