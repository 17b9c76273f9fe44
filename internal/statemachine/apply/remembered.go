package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
)

// remembered returns what the dedup table has under a name, until that is next asked.
func (m *Machine) remembered(name []byte) ([]byte, error) {
	r, err := m.dedup.Find(name)
	return r.Payload, err
}

// noteNonce follows the storing of a nonce with that stamp.
func (m *Machine) noteNonce(nonce command.Nonce, stamp ticks.Tick) {
	m.meta.LastNonce = max(m.meta.LastNonce, stamp)
	m.env.nonces.Note(nonce, stamp)
	if m.shared.lastNonce.Load() != uint64(m.meta.LastNonce) {
		m.shared.lastNonce.Store(uint64(m.meta.LastNonce))
		if m.meta.Format < formats.V11 {
			m.noteUnseenNonces()
		}
	}
}

// noteUnseenNonces has every nonce be looked up whose stamp is no later than one that the range has stored so far. That
// is needed if the node has not seen them all being stored. In format 10 it always is: see repeatIfAnswered.
func (m *Machine) noteUnseenNonces() {
	m.shared.lastNonce.Store(uint64(m.meta.LastNonce))
	m.shared.lastUnseenNonce.Store(uint64(m.meta.LastNonce))
}

// mayHaveNonce reports whether the range may have stored a call's nonce. It is exact on the machine's worker, in that it
// never says no if repeatIfAnswered would use a record. For a scout it is only a guess.
func (s *Shared) mayHaveNonce(call *command.Call) bool {
	if stamp := uint64(call.Stamp); stamp > s.lastNonce.Load() {
		return false
	} else if stamp <= s.lastUnseenNonce.Load() {
		return true
	}
	return s.env.nonces.MayHave(call.Nonce, call.Stamp)
}

// repeatIfAnswered gives a call the answers of another copy of it, if those have been stored.
//
// All copies of a request have one stamp. From format 11 on, a nonce that was stored with an earlier one is another
// request's, so that replicas agree about a faulty client too, whatever each of their nodes has noted.
func (m *Machine) repeatIfAnswered(call *command.Call) (repeated bool, err error) {
	if !m.shared.mayHaveNonce(call) {
		return false, nil
	}
	stored, err := m.dedup.Find(m.nameNonce(call))
	if m.meta.Format >= formats.V11 && stored.Tick < call.Stamp {
		return false, err
	}
	answers := stored.Payload
	if isBar(answers) {
		call.Status = command.Stale
	} else if answers != nil {
		m.event(observe.RepeatAnswered)
		repeatAnswers(call, answers)
	}
	return answers != nil, err
}
