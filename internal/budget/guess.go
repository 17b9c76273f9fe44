package budget

// LeastRoomBytes is the room that any read has for its answer. It is counted with the read itself.
const LeastRoomBytes = 256

// Guess is how large a connection's next value may be, going by its latest.
// A wrong guess costs only time. It has no lock of its own.
type Guess struct{ bytes int }

// Saw takes the size of a value.
func (g *Guess) Saw(bytes int) { g.bytes = max(bytes, g.bytes-g.bytes/8) }

// Room returns the room to claim for a value.
func (g *Guess) Room() int { return max(g.bytes, LeastRoomBytes) }
