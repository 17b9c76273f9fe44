package apply

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// A provisional row is a missing key to callers, but no plain value may take its place: its credit has been granted.
// Whether the key becomes a stock record is not known until the adjustment is decided, so such a write is told to try
// again. Format 10 answers it with WrongType, and format 9 answers every plain write so.

// createsValue reports whether c would store a plain value at a missing key.
func createsValue(c *command.Command) bool {
	setsMissing := c.If == command.Always || c.If == command.IfAbsent
	return c.Op == command.Incr || c.Op == command.Set && setsMissing
}

// writePlain runs a Set, Del or Incr.
func (m *Machine) writePlain(c *command.Command, row *rules.Row) command.Result {
	switch {
	case !row.Provisional:
	case !createsValue(c) && m.meta.Format >= formats.V10:
		return command.Result{}
	case m.meta.Format >= formats.V11:
		return command.Result{Code: command.Undecided}
	}
	return rules.WritePlain(c, row)
}
