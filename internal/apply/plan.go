package apply

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/entry"
	"github.com/larchkv/larch/internal/state"
	"github.com/larchkv/larch/internal/wire"
)

// Plan is the look-ups that some entries would wait for, one after another, as they were applied.
//
// It is only a forecast. What it leaves out is looked up when it is needed, so no answer depends on it.
type Plan struct {
	Lookups  int
	prefetch *state.Prefetch
	source   state.Source
}

// Fetch makes the look-ups from one number up to another. Several goroutines may each make some.
func (p Plan) Fetch(from, to int) error { return p.prefetch.Fetch(p.source, from, to) }

// Plan finds what the next entries need that is not in memory. The machine
// must not be used again until all of that has been fetched.
func (m *Machine) Plan(entries []*pb.Entry) Plan {
	m.source.forget()
	if m.meta.Range.IsDirectory() {
		return Plan{}
	}
	p, clock, requests := state.NewPrefetch(), m.meta.Clock, uint64(0)
	for _, raw := range entries {
		if len(raw.Data) == 0 {
			continue
		}
		e, _ := entry.Decode(raw) // Apply will say what is wrong
		if e.Kind != entry.Writes {
			break // most orders save the range, which ends the plan
		}
		clock += e.Elapsed
		for q := &m.replayed; e.Requests.More(); requests++ {
			if q.Request.Read(&e.Requests); e.Requests.Err() != nil {
				break
			}
			m.planRequest(p, q, clock-(e.Now-q.Born), e.Window)
		}
	}
	m.env.Requests.Add(requests)
	m.planExpiries(p, clock)
	lookups := p.Seal()
	if lookups == 0 {
		p.Discard()
		return Plan{}
	}
	m.source.prefetch = p
	return Plan{Lookups: lookups, prefetch: p, source: m.source.reader}
}

func (m *Machine) planRequest(p *state.Prefetch, call *command.Call, sent, window time.Duration) {
	if !m.owns(call) || !OfOneRow(call) {
		return
	}
	m.rows.plan(p, call.Key)
	m.receipts.Plan(p, m.nameToken(call), sent, window)
	for i := range call.Commands {
		if c := &call.Commands[i]; c.Op.Stock() {
			m.name = state.Name(m.name[:0], call.Key, c.ID)
			m.holds.Plan(p, wire.View(m.name))
			m.receipts.Plan(p, m.name, sent, window)
		}
	}
}

func (m *Machine) planExpiries(p *state.Prefetch, clock time.Duration) {
	n := 0
	for name := range m.holds.Expiring(clock) {
		key, _ := state.SplitName(name)
		m.rows.plan(p, key)
		if n++; n == maxExpiries {
			return
		}
	}
}

// source is the range as it was last saved, with what has been fetched of that.
type source struct {
	env      *Env
	reader   *state.Reader
	prefetch *state.Prefetch // or nil
}

// Get implements state.Source.
func (s *source) Get(key []byte, use func(value []byte) error) error {
	if s.prefetch != nil {
		value, known := s.prefetch.Find(key)
		if value != nil {
			return use(value)
		} else if known {
			return nil
		}
	}
	s.env.Unplanned.Add(1)
	return s.reader.Get(key, use)
}

func (s *source) forget() {
	if s.prefetch != nil {
		s.prefetch.Discard()
		s.prefetch = nil
	}
}
