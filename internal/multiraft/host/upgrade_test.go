package host

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
)

func TestANewCommandIsInvalidOnlyIfItMustWaitForAnOperator(t *testing.T) {
	for _, c := range []struct {
		name           string
		isKnown        bool
		ofRange, final formats.Version
		want           command.Status
	}{
		{"the upgrade is not finalized", true, formats.V10, formats.V10, command.Invalid},
		{"the range is about to switch", true, formats.V10, formats.V11, command.Unavailable},
		{"a new range has yet to read its format", false, 0, formats.V11, command.Unavailable},
		{"a node that has just started knows neither", false, 0, 0, command.Unavailable},
		{"the cluster has format 9", true, formats.V9, formats.V9, command.Invalid},
	} {
		b, g := batch{host: new(Host)}, new(group)
		b.host.wantedFormat.Store(uint32(c.final))
		g.applier.format.applied.Store(uint32(c.ofRange))
		g.applier.format.isKnown.Store(c.isKnown)
		call := &command.Call{Caller: command.CallerFunc(func(*command.Call) {})}
		call.Commands = []command.Command{{Op: command.CartSource}}
		if !b.refusesNewCommand(g, call) || call.Status != c.want {
			t.Errorf("%s, and sourcing is %v", c.name, call.Status)
		}
	}
}
