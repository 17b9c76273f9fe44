package prefetch

import "unsafe"

// descriptorBytes covers the fields of a goroutine's descriptor that the scheduler touches to wake it and to run it.
const descriptorBytes = 448

// Goroutine says where a goroutine's memory was at some moment. It keeps nothing alive. If the stack has moved
// since, or the goroutine has ended, prefetching it is merely wasted. The zero Goroutine is nowhere.
type Goroutine struct {
	descriptor, stack uintptr
	stackBytes        uintptr
}

// Self returns the calling goroutine, with so much of its stack: of the frames of its callers, and beneath those.
func Self(callersBytes, beneathBytes uintptr) Goroutine {
	descriptor, low, pointer, high := whereabouts()
	low, high = max(low, pointer-min(pointer, beneathBytes)), min(high, pointer+callersBytes)
	return Goroutine{descriptor, low, high - min(low, high)}
}

// Descriptor asks for the memory that is touched to wake g.
func (g *Goroutine) Descriptor() {
	if g.descriptor != 0 {
		forWriting(g.descriptor, descriptorBytes)
	}
}

// Stack asks for the memory that g will run in.
func (g *Goroutine) Stack() {
	if g.stackBytes != 0 {
		forWriting(g.stack, g.stackBytes)
	}
}

// Pointees asks for the first two lines of whatever each word of *p may point to, which will be written. It is for
// a type whose fields are hidden. Others may be writing to *p.
func Pointees[T any](p *T) { pointees(unsafe.Pointer(p), unsafe.Sizeof(*p)) }
