package host

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

func TestANewCommandIsInvalidOnlyIfItMustWaitForAnOperator(t *testing.T) {
	for _, c := range []struct {
		name           string
		ofRange, final formats.Version
		want           command.Status
	}{
		{"the upgrade is not finalized", formats.V10, formats.V10, command.Invalid},
		{"the range is about to switch", formats.V10, formats.V11, command.Unavailable},
		{"a new range has yet to read its format", 0, formats.V11, command.Unavailable},
		{"a node that has just started knows neither", 0, 0, command.Unavailable},
	} {
		b, g := batch{host: new(Host)}, new(group)
		b.host.wantedFormat.Store(uint32(c.final))
		g.applier.format.applied.Store(uint32(c.ofRange))
		call := &command.Call{Caller: command.CallerFunc(func(*command.Call) {})}
		call.Commands = []command.Command{{Op: command.CartSource}}
		if !b.refusesNewCommand(g, call) || call.Status != c.want {
			t.Errorf("%s, and sourcing is %v", c.name, call.Status)
		}
	}
}
