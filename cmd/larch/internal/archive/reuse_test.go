package archive

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	logentry "github.com/larchkv/larch/internal/statemachine/entry"
)

// A cart ends, before the base or after it. Its name is tried again, while it is remembered or once it is not.
func TestARestoreForgetsACartWhoseNameWasUsedAgain(t *testing.T) {
	for _, format := range []formats.Version{formats.V9, formats.V10} {
		for _, c := range []struct{ inBase, forgets bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
			s := newSourceOf(t, 0, format)
			send := func(c command.Command) {
				call := &command.Call{Request: command.Request{Key: "cart", Commands: []command.Command{c}}}
				s.commit(s.owner("cart"), logentry.AppendWrites(nil, s.header(), []*command.Call{call}))
			}
			if s.pass(); !c.inBase {
				s.takeBase(s.pass)
			}
			s.pass()
			send(command.Command{Op: command.CartRelease})
			meta := s.owner("cart").Meta()
			ended := meta.Clock
			if s.pass(); c.inBase {
				s.takeBase(s.pass)
			}
			if s.pass(); c.forgets {
				meta.Forgotten = meta.Clock
			}
			s.pass()
			lines := command.AppendLines(nil, command.Line{Key: "a", Quantity: 1})
			send(command.Command{Op: command.CartReserve, N: 1, M: time.Hour.Milliseconds(), Value: string(lines)})
			s.seal()
			if got := s.restore(time.Time{}).owner("cart").Meta().Forgotten; got > meta.Forgotten || (got > ended) != c.forgets {
				t.Errorf("%v, %+v: the cart ended at %v, and the restore forgets up to %v of %v", format, c, ended, got, meta.Forgotten)
			}
		}
	}
}
