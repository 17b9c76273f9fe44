package directory

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

const sightingsFile = "sightings"

// A sighting is how far a node's folder was last heard to have come. Any reform that is earlier than its date had been made by then.
type sighting struct {
	fence.Position
	date keyspace.Generation
}

// sightings keeps the latest of each neighbour, for later processes: see vetPast.
type sightings struct {
	d        *Directory
	lookedAt keyspace.Generation
	due      atomic.Bool

	mu     sync.Mutex
	latest map[keyspace.NodeID]sighting
}

// after returns where a node was heard to be after a reform had been made, or zero.
func (s *sightings) after(node keyspace.NodeID, reform keyspace.Generation) fence.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seen := s.latest[node]; seen.date > reform {
		return seen.Position
	}
	return fence.Position{}
}

// tick dates what is new by the tick before, since this process may have been paused in between.
func (s *sightings) tick() {
	cfg, changed := &s.d.cfg, false
	s.mu.Lock()
	for id := range cfg.Liveness.All() {
		if p := cfg.Liveness.Seen(id); p != (fence.Position{}) && p != s.latest[id].Position {
			s.latest[id], changed = sighting{p, s.lookedAt}, true
		}
	}
	s.mu.Unlock()
	if s.lookedAt = cfg.Date(); changed {
		s.d.saver.schedule(&s.due, wholeDelay, s.save)
	}
}

func (s *sightings) save() error {
	s.mu.Lock()
	b := wire.Len([]byte{fileFormat}, len(s.latest))
	for _, id := range slices.Sorted(maps.Keys(s.latest)) {
		seen := s.latest[id]
		b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, id), seen.Incarnation), seen.Syncs), seen.date)
	}
	s.mu.Unlock()
	return s.d.cfg.Files.WriteFile(sightingsFile, b)
}

func (s *sightings) load() error {
	s.latest = map[keyspace.NodeID]sighting{}
	data, err := s.d.cfg.Files.ReadFile(sightingsFile)
	if data == nil || err != nil {
		return err
	}
	r := wire.Read(data)
	format := r.Byte()
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		id := keyspace.NodeID(r.Uint())
		s.latest[id] = sighting{fence.Position{Incarnation: keyspace.Incarnation(r.Uint()), Syncs: r.Uint()}, keyspace.Generation(r.Uint())}
	}
	if r.Err() != nil || format != fileFormat {
		return unreadable(sightingsFile)
	}
	return nil
}
