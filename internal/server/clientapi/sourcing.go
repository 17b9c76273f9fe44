package clientapi

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/server/rpc"
	larchpb "github.com/larchkv/larch/proto"
)

func decodeCartSource(encoded []byte) (cart []byte, cmd command.Command, _ error) {
	if namesTooManyKeys(encoded) {
		return nil, cmd, failure(command.Invalid, command.ErrTooManySources.Error())
	}
	in := new(larchpb.CartSourceRequest)
	if err := decoder.Unmarshal(encoded, in); err != nil {
		return nil, cmd, rpc.Malformed(err)
	}
	lines, keys := make([]byte, 0, command.UsualSourceBytes), make([]string, 0, 16) // on the stack
	for _, given := range in.Lines {
		keys = keys[:0]
		for _, key := range given.Keys {
			keys = append(keys, wire.View(key))
		}
		l := command.SourceLine{Quantity: given.Quantity, Min: given.Quantity, Keep: given.Keep, Keys: keys}
		if given.Min != nil {
			l.Min = *given.Min
		}
		lines = command.AppendSourceLines(lines, l)
	}
	return in.Cart, command.Command{Op: command.CartSource, N: in.Version, M: in.TtlMs, Value: string(lines)}, nil
}

// These are the numbers of two fields in larch.proto: the lines of a CartSourceRequest, and the keys of a SourceLine.
const sourceLinesField, sourceKeysField protowire.Number = 4, 4

// namesTooManyKeys counts the keys of a CartSourceRequest before it is decoded, since each two bytes of it could become
// a hundred in memory. A line without keys counts as one.
func namesTooManyKeys(request []byte) bool {
	total := 0
	for line := range listItems(request, sourceLinesField) {
		keys := 0
		for range listItems(line, sourceKeysField) {
			keys++
		}
		if total += max(keys, 1); total > command.MaxCartLines {
			return true
		}
	}
	return false
}

// listItems yields the encoded items of one of a message's lists, as far as the message is well formed.
func listItems(message []byte, list protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := message; len(rest) > 0; {
			field, kind, length := protowire.ConsumeField(rest)
			if length < 0 {
				return
			}
			if field == list && kind == protowire.BytesType {
				_, _, tagLength := protowire.ConsumeTag(rest)
				if item, _ := protowire.ConsumeBytes(rest[tagLength:]); !yield(item) {
					return
				}
			}
			rest = rest[length:]
		}
	}
}

func allocationReply(res *command.Result) proto.Message {
	return &larchpb.CartSourceResponse{Lines: linesOf(res.Allocation())}
}
