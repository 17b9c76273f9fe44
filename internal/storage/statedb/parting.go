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
	Until time.Duration // by the range's clock; it is given up unless another step comes by then
	Stage PartingStage
	From  string // the name in that stage's tree from which to go on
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
	return wire.Bytes(wire.Uint(wire.Int(wire.Bytes(b, p.Key), p.Until), p.Stage), p.From)
}

func readParting(r *wire.Reader) Parting {
	p := Parting{Key: string(r.Bytes()), Until: time.Duration(r.Int())}
	p.Stage, p.From = PartingStage(r.Uint()), string(r.Bytes())
	if p.Stage > PartingDone {
		r.Fail()
	}
	return p
}
