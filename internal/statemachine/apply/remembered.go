package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
)

// remembered returns what the dedup table has under a name, until that is next asked.
func (m *Machine) remembered(name []byte) ([]byte, error) {
	r, err := m.dedup.Find(name)
	return r.Payload, err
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
