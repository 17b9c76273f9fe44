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

// noteToken follows the storing of a token with that stamp.
func (m *Machine) noteToken(token command.Token, stamp ticks.Tick) {
	m.meta.LastToken = max(m.meta.LastToken, stamp)
	m.env.tokens.Note(token, stamp)
	if m.shared.lastToken.Load() != uint64(m.meta.LastToken) {
		m.shared.lastToken.Store(uint64(m.meta.LastToken))
		if m.meta.Format < formats.V11 {
			m.noteUnseenTokens()
		}
	}
}

// noteUnseenTokens has every token be looked up whose stamp is no later than one that the range has stored so far. That
// is needed if the node has not seen them all being stored. In format 10 it always is: see repeatIfAnswered.
func (m *Machine) noteUnseenTokens() {
	m.shared.lastToken.Store(uint64(m.meta.LastToken))
	m.shared.lastUnseenToken.Store(uint64(m.meta.LastToken))
}

// mayHaveToken reports whether the range may have stored a call's token. It is exact on the machine's worker, in that it
// never says no if repeatIfAnswered would use a record. For a scout it is only a guess.
func (s *Shared) mayHaveToken(call *command.Call) bool {
	if stamp := uint64(call.Stamp); stamp > s.lastToken.Load() {
		return false
	} else if stamp <= s.lastUnseenToken.Load() {
		return true
	}
	return s.env.tokens.MayHave(call.Token, call.Stamp)
}

// repeatIfAnswered gives a call the answers of another copy of it, if those have been stored.
//
// All copies of a request have one stamp. From format 11 on, a token that was stored with an earlier one is another
// request's, so that replicas agree about a faulty client too, whatever each of their nodes has noted.
func (m *Machine) repeatIfAnswered(call *command.Call) (repeated bool, err error) {
	if !m.shared.mayHaveToken(call) {
		return false, nil
	}
	stored, err := m.dedup.Find(m.nameToken(call))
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
