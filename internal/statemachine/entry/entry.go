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
	// It stood for the sake of Late, each of which is listed once, and lasts that much longer.
	Regained time.Duration
	Late     []Name
	// Unseen is how far back from the new reading of the clock there may be expiries that reads have missed.
	// It is zero if the range has kept up with its clock, and covers any time that is regained.
	Unseen time.Duration
}

// Name is an id of a key's or, without one, a token.
type Name struct {
	Key, ID string
	Token   command.Token
}

// maxNamesBytes bounds a Stamp's Late.
const maxNamesBytes = 256 << 10

// Regain adds lost time to the stamp, unless the entries that waited meanwhile have too many names.
func (s *Stamp) Regain(lost time.Duration, entries []*pb.Entry) {
	var names []Name
	var unsettled time.Duration
	seen, size := map[Name]bool{}, 0
	add := func(n Name) {
		if !seen[n] {
			seen[n], names, size = true, append(names, n), size+len(n.Key)+len(n.ID)+24
		}
	}
	for _, raw := range entries {
		if len(raw.Data) == 0 {
			continue
		}
		e, err := Decode(raw)
		unsettled += e.Elapsed
		for err == nil && e.Requests.More() && size <= maxNamesBytes {
			var q command.Request
			q.Read(&e.Requests)
			add(Name{Key: q.Key, Token: q.Token})
			for _, c := range q.Commands {
				if c.Op.Writes() && !c.Op.Plain() {
					add(Name{Key: q.Key, ID: c.ID})
				}
			}
			err = e.Requests.Err()
		}
		if err != nil || size > maxNamesBytes {
			return
		}
	}
	s.Elapsed, s.Regained, s.Late = s.Elapsed+lost, lost, names
	s.Unseen = s.Elapsed + unsettled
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

	refundsAndWrites // decodes as Writes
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
	Refunds  []Refund    // for Writes, which they precede
	Requests wire.Reader // for Writes: encoded requests, to the end
}

// Refund takes back from a hold the part of a long margin that its entry did not use. That entry had taken effect when this one was stamped.
type Refund struct {
	Key, ID string
	Index   uint64        // of the entry that made or extended the hold
	Clock   time.Duration // the range's, as of that entry
	Wait    time.Duration // no less than it took to take effect
	Floor   time.Duration // how far the hold's expiry before it lay beyond the deadline that it set
}

// Size is no less than the length of the encoding.
func (f *Refund) Size() int { return len(f.Key) + len(f.ID) + 48 }

func header(b []byte, kind Kind, s Stamp) []byte {
	b = wire.Int(wire.Int(append(b, byte(kind)), s.Elapsed), s.Margin.Milliseconds())
	b = wire.Bool(wire.Int(wire.Int(b, s.Now), s.Window.Milliseconds()), s.Full)
	if b = wire.Int(b, s.Unseen); s.Unseen == 0 {
		return b
	}
	b = wire.Len(wire.Int(b, s.Regained.Milliseconds()), len(s.Late))
	for _, n := range s.Late {
		b = wire.Uint(wire.Fixed(wire.Bytes(wire.Bytes(b, n.Key), n.ID), n.Token.Sender), n.Token.Serial)
	}
	return b
}

// AppendWrites encodes an entry of write requests.
func AppendWrites(b []byte, s Stamp, calls []*command.Call, refunds ...Refund) []byte {
	if len(refunds) == 0 {
		b = header(b, Writes, s)
	} else {
		b = wire.Len(header(b, refundsAndWrites, s), len(refunds))
	}
	for _, f := range refunds {
		b = wire.Int(wire.Int(wire.Int(wire.Uint(wire.Bytes(wire.Bytes(b, f.Key), f.ID), f.Index), f.Clock), f.Wait), f.Floor)
	}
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

// TellsOnlyTime reports whether e has no request or admin command in it. It may still move some holds and ids, which earlier entries made.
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
	if out.Unseen = time.Duration(r.Int()); out.Unseen != 0 {
		out.Regained = time.Duration(r.Int()) * time.Millisecond
		for n := r.Len(); n > 0 && r.Err() == nil; n-- {
			out.Late = append(out.Late, Name{r.Text(), r.Text(), command.Token{Sender: r.Fixed(), Serial: r.Uint()}})
		}
	}
	switch out.Kind {
	case Writes:
		out.Requests = r
	case refundsAndWrites:
		for n := r.Len(); n > 0 && r.Err() == nil; n-- {
			out.Refunds = append(out.Refunds, Refund{r.Text(), r.Text(), r.Uint(), time.Duration(r.Int()), time.Duration(r.Int()), time.Duration(r.Int())})
		}
		out.Kind, out.Requests = Writes, r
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
