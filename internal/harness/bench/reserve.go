package bench

import (
	"unsafe"

	"github.com/larchkv/larch/internal/sys/hugepages"
)

// chunkBytes lasts a lane for about a second, and takes some 15 ms to make ready on a virtual machine.
const chunkBytes = 2 * hugepages.Bytes

// reserve has the memory in which a lane's records grow, by gigabytes in a long run. None of it is freed before all is.
//
// The memory lies outside Go's heap, so the collector neither runs because of it nor lets as much garbage gather.
// The first touch of a page can take milliseconds, if the kernel must compact or a hypervisor must find it.
// So another goroutine always has the next chunk ready. One goroutine at a time may use a reserve.
type reserve struct {
	free []byte
	next chan []byte
}

func newReserve() *reserve {
	r := &reserve{next: make(chan []byte, 1)}
	r.prepare()
	return r
}

func (r *reserve) prepare() {
	chunk := hugepages.Reserve(r, chunkBytes, true)
	hugepages.Populate(chunk)
	r.next <- chunk
}

// allot returns a zero T that is valid for as long as r is reachable. T must hold no pointer, unless r is nil.
func allot[T any](r *reserve) (item *T) {
	if r == nil {
		return new(T)
	}
	const lineBytes = 64
	bytes := (int(unsafe.Sizeof(*item)) + lineBytes - 1) / lineBytes * lineBytes
	if len(r.free) < bytes {
		r.free = <-r.next
		go r.prepare()
	}
	item, r.free = (*T)(unsafe.Pointer(&r.free[0])), r.free[bytes:]
	return item
}
