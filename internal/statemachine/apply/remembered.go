package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
)

// remembered returns what the dedup table has under a name, until that is next asked.
func (m *Machine) remembered(name []byte) ([]byte, error) {
	r, err := m.dedup.Find(name)
	return r.Payload, err
}

// noteToken follows the storing of a token with that stamp.
func (m *Machine) noteToken(stamp ticks.Tick) {
	m.meta.LastToken = max(m.meta.LastToken, stamp)
	if last := uint64(m.meta.LastToken); m.shared.lastToken.Load() != last {
		m.shared.lastToken.Store(last)
	}
}

// repeatIfAnswered gives a call the answers of another copy of it, if those have been stored.
func (m *Machine) repeatIfAnswered(call *command.Call) (repeated bool, err error) {
	if call.Stamp > m.meta.LastToken { // few requests store a token, and most ranges have none
		return false, nil
	}
	answers, err := m.remembered(m.nameToken(call))
	if isBar(answers) {
		call.Status = command.Stale
	} else if answers != nil {
		m.event(observe.RepeatAnswered)
		repeatAnswers(call, answers)
	}
	return answers != nil, err
}
