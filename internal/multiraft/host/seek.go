package host

import (
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/replica"
)

// SeekKeys lets use look for keys in a range that has just that span, as it stands once all that is queued has been
// applied. See statedb.KeySeeker.Seek. Both use and done run on a background worker.
func (h *Host) SeekKeys(
	id keyspace.RangeID, span keyspace.Span, use func(seek func(from string) string), done func(error),
) {
	g := h.ranges.group(id)
	if g == nil {
		done(ErrNoReplica)
		return
	}
	g.applier.do(func() error {
		machine := g.applier.machine
		if machine == nil || machine.Meta().Range.Span != span {
			h.later(done)(replica.ErrChanged)
			return nil
		}
		seeker := machine.KeySeeker()
		h.pools.background.Submit(sched.Func(func() {
			yield := sched.YieldSparingly(h.cfg.Runtime)
			use(func(from string) string {
				yield()
				return seeker.Seek(from)
			})
			err := seeker.Close()
			h.failed(err)
			done(err)
		}))
		return nil
	})
}
