package statedb

import (
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
)

// A Notice tells the history what a restore needs of a range's Meta. It is a Change that puts nothing.
type Notice struct {
	Format   formats.Version
	IDWindow time.Duration
	// Split says that the range splits at the change's key. The keys from there on then have a clock of their own,
	// so a restore must not put them in one range with the keys before.
	Split bool
	// Forgotten, unless it is zero, is the range's new Meta.Forgotten. It holds for the keys from the change's up to End.
	// Only format 11 and later record it.
	Forgotten time.Duration
	End       string
	// TellsOfSkip says that Skipping is the new Meta.Skipping of those keys, which is zero if the skip is about to be
	// made. Only format 12 and later record that.
	TellsOfSkip bool
	Skipping    Skipping
}

// IsOfSpan reports whether the notice concerns all the keys of its Span, though it is stored under the first.
func (n Notice) IsOfSpan() bool { return n.Forgotten != 0 || n.TellsOfSkip }

// noticeName is the kind of a name that no tree has. A Notice is encoded as the deletion of one, whose rest it is.
const noticeName = 14

// RecordNotice adds a Change to the history that has only a notice. It must be no event.
func (r *Range) RecordNotice(c *Change, n Notice) {
	history := &r.trees[History].memtable
	b := changeName(history.tail(), c.Key, c.Time)
	valueAt := len(b)
	b = append(c.appendFields(b, ""), noticeName|deletedPair)
	fields := wire.Bool(wire.Int(wire.Uint(nil, n.Format), n.IDWindow), n.Split)
	if n.IsOfSpan() {
		fields = wire.Bytes(wire.Int(fields, n.Forgotten), n.End)
	}
	if n.TellsOfSkip {
		fields = wire.Bool(fields, n.Skipping.IsPending())
	}
	if n.Skipping.IsPending() {
		fields = n.Skipping.append(fields)
	}
	history.extend(wire.Bytes(b, fields), valueAt)
	r.lastChange = c.Time
}

func (c *Change) isNotice() bool {
	return c.pairsBeforeLast < 0 && c.puts != "" && c.puts[0] == noticeName|deletedPair
}

// Notice returns the change's notice, which is zero unless RecordNotice made it.
func (c *Change) Notice() (Notice, error) {
	if !c.isNotice() {
		return Notice{}, nil
	}
	pair := wire.ReadString(c.puts[1:])
	r := wire.Read(pair.Bytes())
	n := Notice{Format: formats.Version(r.Uint()), IDWindow: time.Duration(r.Int()), Split: r.Bool()}
	if r.More() {
		n.Forgotten, n.End = time.Duration(r.Int()), r.Text()
	}
	if n.TellsOfSkip = r.More(); n.TellsOfSkip && r.Bool() {
		n.Skipping = readSkipping(&r)
	}
	return n, r.Err()
}

// Span returns the keys of a notice that IsOfSpan, given the key of its change.
func (n Notice) Span(key string) keyspace.Span {
	if key == FirstKey(keyspace.Span{}) {
		key = ""
	}
	return keyspace.Span{Start: key, End: n.End}
}
