package adminpb

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
)

// AppendChange encodes an item of an ArchiveSweep, as a SweepReply and an archive have it.
func AppendChange(b []byte, item command.Item) []byte {
	return wire.Bytes(wire.Int(wire.Bytes(b, item.Key), item.N), item.Value)
}

// EachChange passes visit the items that AppendChange has encoded. They share the input's memory.
func EachChange(encoded []byte, visit func(command.Item) error) error {
	for in := wire.Read(encoded); in.More(); {
		item := command.Item{Key: in.Text(), N: in.Int(), Value: in.Text()}
		if err := in.Err(); err != nil {
			return err
		}
		if err := visit(item); err != nil {
			return err
		}
	}
	return nil
}
