package adminpb

import (
	"errors"
	"math/rand/v2"
)

const (
	// MaxPartBytes is well within the limit on a request, and the memory that the smallest node has for one.
	MaxPartBytes = 1 << 20
	// maxWholeBytes bounds an Assembly. A plan for 100,000 ranges with the longest keys has a tenth of that.
	maxWholeBytes = 2 << 30
)

// ErrStrayPart reports a part that does not follow the one before it.
var ErrStrayPart = errors.New("a part of a message is out of turn: is another larch recover or larch restore running?")

// Parts is a report or an order that is being sent.
type Parts struct {
	ID    uint64
	Whole []byte
}

// InParts gives some bytes an id, by which their parts are told from others.
func InParts(whole []byte) Parts { return Parts{ID: rand.Uint64(), Whole: whole} }

// At returns the part that begins at an offset, which must be within the whole.
func (p Parts) At(offset uint64) ([]byte, *Part) {
	total := uint64(len(p.Whole))
	return p.Whole[offset:min(offset+MaxPartBytes, total)], &Part{Whole: p.ID, Offset: offset, Total: total}
}

// An Assembly puts one whole together at a time. The first part of another displaces it.
type Assembly struct {
	id    uint64
	bytes []byte
}

// Add takes the next part, and returns the whole if it is then complete.
func (a *Assembly) Add(bytes []byte, p *Part) (whole []byte, complete bool, _ error) {
	if p == nil {
		return bytes, true, nil
	}
	if p.Total > maxWholeBytes {
		return nil, false, errors.New("a report or an order may be at most 2 GiB long")
	}
	if p.Offset == 0 {
		*a = Assembly{id: p.Whole}
	}
	end := p.Offset + uint64(len(bytes))
	if p.Whole != a.id || p.Offset != uint64(len(a.bytes)) || end > p.Total {
		return nil, false, ErrStrayPart
	}
	if a.bytes = append(a.bytes, bytes...); end < p.Total {
		return nil, false, nil
	}
	whole, *a = a.bytes, Assembly{}
	return whole, true, nil
}

// Next names the part that Add expects.
func (a *Assembly) Next() *Part { return &Part{Whole: a.id, Offset: uint64(len(a.bytes))} }
