// Package entry is the format of what a range writes in its log.
//
// An entry is a Stamp and either a run of write requests or one AdminCommand.
// Raft's own empty entries have neither.
package entry

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// Stamp is how time gets into the log, where every replica reads it alike.
type Stamp struct {
	// Elapsed is the time since the previous stamp in the log, as the leader saw
	// it: from when it made or received that entry. It can only be too short.
	Elapsed time.Duration
	// Margin is how far the range's clock may run past this entry before it takes effect, in whole milliseconds.
	Margin time.Duration
	Now    time.Duration // cluster time
	Window time.Duration // the id window
	// Full says that no majority of the range has free disk space. Writes that would only leave a dedup record are then refused.
	Full bool
	// Regained is the part of Elapsed for which the clock had stood still, in whole milliseconds.
	// It stood for the sake of the entries after Settled, whose holds and ids last that much longer.
	Regained time.Duration
	Settled  uint64
	// The entries up to Effective had taken effect, at least Ago before this stamp. No later one regains time for which they waited.
	Effective uint64
	Ago       time.Duration // in whole milliseconds
	// Unseen says that the range has not kept up with its clock, so that reads may have missed expiries since the previous stamp.
	Unseen bool
}

// MaxMargin bounds a Stamp's Margin.
const MaxMargin = 10 * time.Second

// Kind says what an entry does. The numbers are part of the disk format.
type Kind uint8

// Each kind lists the fields of AdminCommand that it uses.
const (
	Writes   Kind = iota + 1 // none; with no requests, it only tells the time
	Split                    // Epoch, Key, Child, Stores
	Change                   // Epoch, Change
	Checksum                 // Asker, Awaited
	Resize                   // Epoch, Bytes
)

// AdminCommand is an entry about the range itself. One made for another Epoch is refused.
type AdminCommand struct {
	Kind    Kind
	Epoch   uint64
	Key     string
	Child   keyspace.RangeID
	Stores  []keyspace.StoreID // the members' stores, as the leader last heard of them
	Change  keyspace.Change
	Asker   keyspace.ReplicaID
	Bytes   int64 // what to add to the estimated size of the range's rows
	Awaited bool  // by an operator, and so not to be left until the node has time
}

// ChangesDescriptor reports whether the command changes the range's descriptor.
func (c *AdminCommand) ChangesDescriptor() bool { return c.Kind == Split || c.Kind == Change }

// Entry is a decoded entry.
type Entry struct {
	Stamp
	AdminCommand
	Requests wire.Reader // for Writes: encoded requests, to the end
}

func header(b []byte, kind Kind, s Stamp) []byte {
	b = wire.Int(wire.Int(append(b, byte(kind)), s.Elapsed), s.Margin.Milliseconds())
	b = wire.Bool(wire.Bool(wire.Int(wire.Int(b, s.Now), s.Window.Milliseconds()), s.Full), s.Unseen)
	b = wire.Int(wire.Int(wire.Uint(b, s.Effective), s.Ago.Milliseconds()), s.Regained.Milliseconds())
	if s.Regained.Milliseconds() != 0 {
		b = wire.Uint(b, s.Settled)
	}
	return b
}

// AppendWrites encodes an entry of write requests.
func AppendWrites(b []byte, s Stamp, calls []*command.Call) []byte {
	b = header(b, Writes, s)
	for _, c := range calls {
		b = c.Request.Append(b)
	}
	return b
}

// Append encodes an entry that holds c. A Change is then to be wrapped in raft's ConfChange, as its context.
func (c *AdminCommand) Append(b []byte, s Stamp) []byte {
	b = wire.Uint(wire.Bytes(wire.Uint(header(b, c.Kind, s), c.Epoch), c.Key), c.Child)
	b = c.Change.Store.Append(wire.Uint(wire.Uint(b, c.Change.Step), c.Change.Node))
	b = wire.Bool(wire.Int(wire.Uint(b, c.Asker), c.Bytes), c.Awaited)
	for _, store := range c.Stores {
		b = store.Append(b)
	}
	return b
}

// MayChangeDescriptor reports, without decoding, whether e is a split or a change of members.
func MayChangeDescriptor(e *pb.Entry) bool {
	return e.GetType() == pb.EntryConfChange || len(e.Data) > 0 && Kind(e.Data[0]) == Split
}

// TellsOnlyTime reports whether e has no request or admin command in it. It may still move some holds, which earlier entries made.
func TellsOnlyTime(e *pb.Entry) bool {
	if len(e.Data) == 0 {
		return true
	}
	decoded, err := Decode(e)
	return err == nil && decoded.Kind == Writes && !decoded.Requests.More()
}

// CreatesChild reports whether e is the split that makes child.
func CreatesChild(e *pb.Entry, child keyspace.RangeID) bool {
	if !MayChangeDescriptor(e) {
		return false
	}
	decoded, err := Decode(e)
	return err == nil && decoded.Kind == Split && decoded.Child == child
}

// IsAwaited reports whether e is an admin command that an operator waits for.
func IsAwaited(e *pb.Entry) bool {
	decoded, err := Decode(e)
	return err == nil && decoded.Awaited
}

// Decode reads an entry that is not empty.
func Decode(e *pb.Entry) (Entry, error) {
	data := e.Data
	if e.GetType() == pb.EntryConfChange {
		var wrapper pb.ConfChange
		if proto.Unmarshal(data, &wrapper) != nil {
			return Entry{}, wire.ErrMalformed
		}
		data = wrapper.Context
	}
	r := wire.Read(data)
	var out Entry
	out.Kind = Kind(r.Byte())
	out.Elapsed, out.Margin = time.Duration(r.Int()), time.Duration(r.Int())*time.Millisecond
	out.Now, out.Window, out.Full = time.Duration(r.Int()), time.Duration(r.Int())*time.Millisecond, r.Bool()
	out.Unseen, out.Effective, out.Ago = r.Bool(), r.Uint(), time.Duration(r.Int())*time.Millisecond
	if out.Regained = time.Duration(r.Int()) * time.Millisecond; out.Regained != 0 {
		out.Settled = r.Uint()
	}
	switch out.Kind {
	case Writes:
		out.Requests = r
	case Split, Change, Checksum, Resize:
		out.Epoch, out.Key, out.Child = r.Uint(), r.Text(), keyspace.RangeID(r.Uint())
		out.Change = keyspace.Change{Step: keyspace.Step(r.Uint()), Node: keyspace.NodeID(r.Uint()), Store: keyspace.ReadStoreID(&r)}
		out.Asker, out.Bytes, out.Awaited = keyspace.ReplicaID(r.Uint()), r.Int(), r.Bool()
		for r.More() && r.Err() == nil {
			out.Stores = append(out.Stores, keyspace.ReadStoreID(&r))
		}
	default:
		r.Fail()
	}
	return out, r.Err()
}
