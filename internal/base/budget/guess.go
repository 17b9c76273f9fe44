package budget

import "sync/atomic"

// MinReplyBytes is the reply size that any read is allowed. It is counted with the read itself.
const MinReplyBytes = 256

// Guess is how large a connection's next value may be, going by its latest.
// A wrong guess costs only time. Any goroutine may use it.
type Guess struct{ bytes atomic.Int64 }

// Saw takes the size of a value.
func (g *Guess) Saw(bytes int) { g.bytes.Store(max(int64(bytes), g.bytes.Load()*7/8)) }

// ReplyBytes returns the memory to claim for a value.
func (g *Guess) ReplyBytes() int { return max(int(g.bytes.Load()), MinReplyBytes) }
