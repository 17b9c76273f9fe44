package scenario

import (
	"fmt"
	"maps"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/server/core"
)

// timeVerbs are those for stories of stamps and gates.
var timeVerbs = map[string]func(*story, line) string{
	"incr":      func(s *story, l line) string { return s.send(l, command.Command{Op: command.Incr, N: 1}) },
	"late-copy": (*story).lateCopy, "set-window": (*story).setWindow, "connect": (*story).connect,

	"open-port": each(func(s *story, m *cluster.Machine) { s.port = m.OpenPort() }),
	"clog":      func(s *story, _ line) string { s.conn.Clogged = true; return "" },
	"withhold":  func(s *story, _ line) string { s.conn.Withheld = true; return "" },
	"unclog": func(s *story, _ line) string {
		s.port.Full, s.conn.Clogged, s.conn.Withheld = false, false, false
		return ""
	},
	"stop-accepting": func(s *story, _ line) string { s.port.Full = true; return "" },
	"pad":            func(s *story, l line) string { s.conn.Pad(l.parseDuration(l.word(0))); return "" },
	"frozen":         func(s *story, _ line) string { return fmt.Sprint(s.conn.Frozen()) },
}

func init() { maps.Copy(verbs, timeVerbs) }

// stamping is the part of a story that those verbs use.
type stamping struct {
	port *cluster.Port
	conn *cluster.Conn
	kept command.Request // of which late-copy sends another copy
}

func (s *story) connect(line) string {
	s.conn = s.port.Dial()
	s.Run(time.Millisecond)
	return ""
}

// keepCopy stamps a call as a node's router would, and keeps it for late-copy.
func (s *story) keepCopy(call *command.Call, stamper *cluster.Machine) {
	call.Nonce, call.Stamp = command.Nonce{Sender: 1, Serial: s.Uint64()}, stamper.Member().Ticks.Reading().Now
	s.kept = call.Request
}

func (s *story) lateCopy(l line) (answer string) {
	call := &command.Call{Request: s.kept, Caller: command.CallerFunc(func(c *command.Call) { answer = describe(c) })}
	leader, _ := s.Leader(s.rangeID(l))
	leader.Host().Submit([]*command.Call{call})
	s.Require("an answer comes", limit, func() bool { return answer != "" })
	return answer
}

func (s *story) setWindow(l line) string {
	ended := false
	var failure error
	s.Machines[0].Do(func(m *core.Member) {
		m.Ticker.SetWindow(l.parseDuration(l.word(0)), func(err error) { ended, failure = true, err })
	})
	if s.Require("the change ends", limit, func() bool { return ended }); failure != nil {
		return failure.Error()
	}
	return ""
}
