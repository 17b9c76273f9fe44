package apply

import (
	"unsafe"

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

// scratch is memory in which a write puts its names and values together. No write leaves anything in it for the next.
type scratch struct {
	name, lineName, payload, found, value [1 << 10]byte
}

// borrow has the machine use its worker's scratch, which is in the processor's cache, until giveBack.
func (m *Machine) borrow(s *scratch) {
	m.name, m.lineName, m.payload = s.name[:0], s.lineName[:0], s.payload[:0]
	m.dedup.UseScratch(s.found[:0], s.value[:0])
}

func (m *Machine) giveBack() {
	m.name, m.lineName, m.payload = nil, nil, nil
	m.dedup.UseScratch(nil, nil)
}
