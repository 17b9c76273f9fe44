package datadir

import (
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// Marks is the machine's memory of its stores: kept outside the data folder, and lost at reboot.
type Marks interface {
	// Open returns the mark for a disk id, blank if there is none.
	Open(disk uint64) (Mark, error)
}

// Mark remembers one store's Progress. A blank one has incarnation zero.
type Mark interface {
	Get() Progress
	Set(Progress)
	// Now reads the machine's clock. That runs on between processes, never too fast, for as long as the mark lasts.
	Now() time.Duration
	Close() error
}

// Progress is how far a store has come.
type Progress struct {
	Incarnation keyspace.Incarnation
	Syncs       uint64 // of the log
	Tail        uint32 // the log has kept every segment from this one on
	Erasures    uint64 // see statedb.Store.Erasures
}

// lacks reports whether a store at p has lost something that it had when it was marked.
// The mark of an earlier incarnation shows nothing: the folder has been elsewhere since.
func (p Progress) lacks(marked Progress) bool {
	return p.Incarnation < marked.Incarnation || p.Incarnation == marked.Incarnation && (p.Syncs < marked.Syncs || p.Tail > marked.Tail || p.Erasures < marked.Erasures)
}
