package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// A provisional row is a missing key to callers, but no plain value may take its place: its credit has been granted.
// Before format 10, every plain write to one is WrongType.

// createsValue reports whether c would store a plain value at a missing key.
func createsValue(c *command.Command) bool {
	setsMissing := c.If == command.Always || c.If == command.IfAbsent
	return c.Op == command.Incr || c.Op == command.Set && setsMissing
}

// writePlain runs a Set, Del or Incr.
func (m *Machine) writePlain(c *command.Command, row *rules.Row) command.Result {
	if row.Provisional && !createsValue(c) && m.meta.Format >= formats.V10 {
		return command.Result{}
	}
	return rules.WritePlain(c, row)
}
