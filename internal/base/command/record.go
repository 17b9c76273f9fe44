package command

import (
	"strings"

	"github.com/larchkv/larch/internal/base/wire"
)

// Record is a row of the directory, as Publish leaves it. Only those of ended ranges are deleted.
type Record struct {
	Name  string
	Epoch int64 // chosen by the publisher; a later epoch replaces an earlier one
	// Version is the place of the record's last change among all the directory's
	// changes, from 1. It lets any copy of the directory say what is new.
	Version uint64
	Value   string
}

// Append encodes rec.
func (rec Record) Append(b []byte) []byte {
	return wire.Bytes(wire.Uint(wire.Int(wire.Bytes(b, rec.Name), rec.Epoch), rec.Version), rec.Value)
}

// ReadRecord decodes a record, which shares no memory with the input.
func ReadRecord(r *wire.Reader) Record {
	return Record{Name: strings.Clone(r.Text()), Epoch: r.Int(), Version: r.Uint(), Value: strings.Clone(r.Text())}
}
