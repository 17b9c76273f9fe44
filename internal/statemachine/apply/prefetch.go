package apply

import (
	"unsafe"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/sys/prefetch"
)

// A busy range gets about one write in a round, and between rounds the node's other work pushes its machine out of the
// processor's cache. So a worker asks for the memory of all its machines, one level of pointers at a time.

// Prefetch asks for one of three levels of the memory that any write uses. Each step reads what the last asked for.
func (m *Machine) Prefetch(step int) {
	switch step {
	case 0:
		prefetch.WriteFrom(m, unsafe.Offsetof(m.carts))
	case 1:
		m.trees.Prefetch()
		prefetch.Write(m.shared)
		prefetch.Read(m.meta.Range)
		m.meta.Expiries.Prefetch()
	case 2:
		m.trees.PrefetchTails()
		prefetch.Bytes(wire.ViewBytes(m.meta.Range.Start))
		prefetch.Bytes(wire.ViewBytes(m.meta.Range.End))
	}
}

// prefetchLaterCalls asks for the calls that come some way behind the first, one level of pointers at a time.
// An entry of a hot key has thousands, far more than stay in the processor's cache.
func prefetchLaterCalls(calls []*command.Call) {
	const distance = 3
	if len(calls) <= 3*distance {
		return
	}
	near, middle, far := calls[distance], calls[2*distance], calls[3*distance]
	prefetch.Write(far)
	prefetch.Read(unsafe.SliceData(middle.Commands))
	prefetch.Write(unsafe.SliceData(middle.Results))
	prefetch.Bytes(wire.ViewBytes(middle.Key))
	prefetch.Bytes(wire.ViewBytes(near.Commands[0].ID))
}

// scratch is memory in which a write puts its names and values together. No entry leaves anything in it for the next.
type scratch struct {
	name, lineName, payload, found, value [1 << 10]byte

	lastStored lastStored
}

// borrow has the machine use its worker's scratch, which is in the processor's cache, until giveBack.
func (m *Machine) borrow(s *scratch) {
	m.name, m.lineName, m.payload, m.lastStored = s.name[:0], s.lineName[:0], s.payload[:0], &s.lastStored
	m.dedup.UseScratch(s.found[:0], s.value[:0])
}

func (m *Machine) giveBack() {
	m.name, m.lineName, m.payload, m.lastStored = nil, nil, nil, nil
	m.dedup.UseScratch(nil, nil)
}
