package gate

import (
	"maps"
	"net/netip"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
)

// A Redis library keeps the commands that a broken connection left unanswered, and sends them when it next gets in.
// A node that keeps it out for the id window has thus held those up, as surely as if they had lain in its socket.
// So the host's next connections begin with frozen gates, which refuse them. Other hosts are not affected.

// maxKeptOut bounds the hosts that a listener remembers keeping out. Any more are not remembered.
const maxKeptOut = 4096

// spell is a time throughout which a host was kept out.
type spell struct{ first, last time.Duration }

// keptOut has each host's latest spell. The zero keptOut has none.
type keptOut struct{ spells map[netip.Addr]spell }

// overBy reports whether a library that was kept out would have tried again by now.
func (s spell) overBy(now time.Duration, heard ticks.Reading) bool {
	const leastPatience = 3 * time.Second // ioredis tries every two; at the default window a period is a minute
	return now-s.last > max(heard.Period(), leastPatience)
}

func (k *keptOut) note(host netip.Addr, now time.Duration) {
	if k.spells == nil {
		k.spells = map[netip.Addr]spell{}
	}
	if s, known := k.spells[host]; known {
		k.spells[host] = spell{s.first, now}
	} else if len(k.spells) < maxKeptOut {
		k.spells[host] = spell{now, now}
	}
}

func (k *keptOut) forgetEnded(now time.Duration, heard ticks.Reading) {
	maps.DeleteFunc(k.spells, func(_ netip.Addr, s spell) bool { return s.overBy(now, heard) })
}

// outlastedWindow reports whether a host has just been kept out for the id window.
func (k *keptOut) outlastedWindow(host netip.Addr, heard ticks.Reading) bool {
	s := k.spells[host]
	return heard.Window > 0 && s.last-s.first >= heard.Window
}

// NoteKeptOut says that the node is closing the connection before its first command, through no fault of the client's.
func (g *Gate) NoteKeptOut() {
	if g == nil {
		return
	}
	l := g.from
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keptOut.note(g.host, l.now())
}

// noteLetIn ends the spell of a host that has got a new connection in, and has written on it.
func (g *Gate) noteLetIn() {
	if !g.cameInSpell.Load() {
		return
	}
	g.cameInSpell.Store(false)
	g.from.mu.Lock()
	defer g.from.mu.Unlock()
	delete(g.from.keptOut.spells, g.host)
}
