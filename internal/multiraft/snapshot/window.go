package snapshot

import "time"

const (
	// The chunks that a node has in flight may take one part in windowShare of its memory.
	windowShare = 256
	// A window's limit is between leastWindowChunks and maxWindowBytes, which is half of what a link will queue.
	leastWindowChunks, maxWindowBytes = 8, 16 << 20
	// maxChunksAhead bounds the chunks of one transfer that are unanswered, and so those that its receiver keeps.
	maxChunksAhead = 256
	// queueTime is for how long chunks may wait, on their link or at their receiver, before fewer are sent.
	// Old entries and the directory's news share that link.
	queueTime = 50 * time.Millisecond
)

// window bounds the bytes that are in flight to one node. It doubles in each round trip until chunks begin to queue,
// and shrinks while they do. So distance costs no speed, and a narrow link or a busy receiver gets no long queue.
type window struct {
	bytes, inFlight int
	roundTrip       time.Duration // the shortest so far, or zero
}

func (w *window) noteRoundTrip(took time.Duration) {
	if w.roundTrip == 0 || took < w.roundTrip {
		w.roundTrip = took
	}
}

// noteAnswered takes a chunk out of flight, so long after it was first sent.
func (w *window) noteAnswered(bytes int, took time.Duration, limit int) {
	w.noteRoundTrip(took)
	w.inFlight -= bytes
	if took > w.roundTrip+queueTime {
		bytes = -bytes / 2
	}
	w.bytes = min(max(w.bytes+bytes, 0), limit)
}

// windowLimit returns the most that each window may have.
func (s *sender) windowLimit() int {
	share := int(s.cfg.MemoryBytes/windowShare) / max(1, len(s.lines))
	return min(max(share, leastWindowChunks*s.cfg.ChunkBytes), maxWindowBytes)
}
