package call

import (
	"sync"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/invariants"
)

const (
	// maxSpareCommands is the longest call whose memory is used again. A short one that took it over would weigh more
	// than it says.
	maxSpareCommands = 2
	// bundleCalls bounds a bundle, and so what a Server holds besides its Usage.
	bundleCalls = 32
)

// bundle is some empty calls. They pass from those who answer to those who decode a bundle at a time.
type bundle struct {
	calls      []*command.Call
	prefetched bool // since the last was added
}

var stockedBundles, emptyBundles sync.Pool

// spares takes calls from the stocked bundles, or gives them calls. The zero value holds none.
type spares struct{ bundle *bundle }

// take returns an empty call.
func (s *spares) take() *command.Call {
	if s.bundle == nil || len(s.bundle.calls) == 0 {
		s.close()
		if s.bundle, _ = stockedBundles.Get().(*bundle); s.bundle == nil {
			return newCall()
		}
	}
	calls, last := s.bundle.calls, len(s.bundle.calls)-1
	if !s.bundle.prefetched {
		s.bundle.prefetched = true
		command.Prefetch(calls)
	}
	c := calls[last]
	calls[last], s.bundle.calls = nil, calls[:last]
	return c
}

func newCall() *command.Call {
	c := new(struct {
		command.Call
		oneCommand [1]command.Command
		oneResult  [1]command.Result
		keyRoom    [command.KeyRoomBytes]byte
	})
	c.Commands, c.Results, c.KeyRoom = c.oneCommand[:0], c.oneResult[:0], &c.keyRoom
	return &c.Call
}

// give takes a call that nobody will use again.
func (s *spares) give(c *command.Call) {
	if cap(c.Commands) > maxSpareCommands {
		return
	}
	commands, results, keyRoom := c.Commands, c.Results, c.KeyRoom
	if invariants.Enabled {
		clear(keyRoom[:]) // so that whoever has kept the key goes wrong at once
	}
	clear(commands)
	clear(results)
	*c = command.Call{}
	c.Commands, c.Results, c.KeyRoom = commands[:0], results[:0], keyRoom
	if s.bundle == nil {
		if s.bundle, _ = emptyBundles.Get().(*bundle); s.bundle == nil {
			s.bundle = &bundle{calls: make([]*command.Call, 0, bundleCalls)}
		}
	}
	s.bundle.prefetched = false
	if s.bundle.calls = append(s.bundle.calls, c); len(s.bundle.calls) == bundleCalls {
		s.close()
	}
}

// close leaves what s holds to others.
func (s *spares) close() {
	switch {
	case s.bundle == nil:
	case len(s.bundle.calls) == 0:
		emptyBundles.Put(s.bundle)
	default:
		stockedBundles.Put(s.bundle)
	}
	s.bundle = nil
}

var spareLists = sync.Pool{New: func() any { return new([]*command.Call) }}
