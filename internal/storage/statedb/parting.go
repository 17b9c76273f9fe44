package statedb

import (
	"time"

	"github.com/larchkv/larch/internal/base/wire"
)

// Parting is the progress of readying a range's carts for a split at Key. The zero Parting is none.
//
// Invariant: no record that it has passed is embedded and has a key on the other side of Key.
type Parting struct {
	Key   string
	Since uint64        // the index of the entry that began it
	Until time.Duration // by the range's clock; it is given up unless another step comes by then
	Stage PartingStage
	From  string // the name in that stage's tree from which to go on
	Steps int    // that the stage has taken
}

// PartingStage says which records a Parting is going through. The numbers are part of the disk format.
type PartingStage uint8

const (
	// PartingOpen is of the records in the Carts.
	PartingOpen PartingStage = iota
	// PartingSold is of the finished records, in the IDs.
	PartingSold
	// PartingDone means that the split has nothing left to do.
	PartingDone
)

func (p *Parting) append(b []byte) []byte {
	b = wire.Int(wire.Uint(wire.Bytes(b, p.Key), p.Since), p.Until)
	return wire.Int(wire.Bytes(wire.Uint(b, p.Stage), p.From), p.Steps)
}

func readParting(r *wire.Reader) Parting {
	p := Parting{Key: string(r.Bytes()), Since: r.Uint(), Until: time.Duration(r.Int())}
	p.Stage, p.From, p.Steps = PartingStage(r.Uint()), string(r.Bytes()), int(r.Int())
	if p.Stage > PartingDone {
		r.Fail()
	}
	return p
}
