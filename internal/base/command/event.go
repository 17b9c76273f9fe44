package command

import (
	"fmt"

	"github.com/larchkv/larch/internal/base/wire"
)

// EventKind says what changed a count. The numbers are part of the disk and wire formats.
type EventKind uint8

// The kinds of event. What a cart does to one of its lines is a reserve, a commit, a release or an expiry.
const (
	NoEvent EventKind = iota
	EventAdd
	EventSet
	EventDel
	EventImport
	EventReserve
	EventCommit
	EventRelease
	EventExpire
	EventAdjust
)

var eventNames = [...]string{"none", "add", "set", "del", "import", "reserve", "commit", "release", "expire", "adjust"}

// String returns the word by which callers know k.
func (k EventKind) String() string {
	if int(k) >= len(eventNames) { // it is from a newer node
		return fmt.Sprintf("kind%d", uint8(k))
	}
	return eventNames[k]
}

// Recounts reports whether such an event replaces the count, whatever that was.
func (k EventKind) Recounts() bool { return k == EventSet || k == EventDel || k == EventImport }

// Event is one change of a stock record. No two events of a key have the same Time.
type Event struct {
	Key  string
	Time LogicalTime
	// WallMillis is what the wall clock of the range's leader read, since 1970. It is only a label.
	WallMillis int64
	Kind       EventKind
	// ID is the command's id or hold, or the name of a cart.
	// Single holds that expire together share an event, which has none.
	ID string

	OnHandDelta, HeldDelta, ShortfallDelta int64
	// These are the counts after the change.
	OnHand, Held, Shortfall int64
}

// Item returns e as an item of a FeedSweep or a StockHistory.
func (e *Event) Item() Item {
	var scratch [64]byte
	b := wire.Bytes(wire.Int(append(scratch[:0], byte(e.Kind)), e.WallMillis), e.ID)
	b = wire.Int(wire.Int(wire.Int(wire.Int(b, e.OnHandDelta), e.HeldDelta), e.ShortfallDelta), e.OnHand)
	return Item{Key: e.Key, Value: string(b), N: int64(e.Time), M: e.Held, Shortfall: e.Shortfall}
}

// Event undoes Event.Item. The event's strings lie in the item's.
func (it *Item) Event() Event {
	r := wire.ReadString(it.Value)
	return Event{
		Key: it.Key, Time: LogicalTime(it.N), Kind: EventKind(r.Byte()), WallMillis: r.Int(), ID: r.Text(),
		OnHandDelta: r.Int(), HeldDelta: r.Int(), ShortfallDelta: r.Int(),
		OnHand: r.Int(), Held: it.M, Shortfall: it.Shortfall,
	}
}
