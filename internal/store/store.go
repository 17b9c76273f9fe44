// Package store opens a node's data folder and decides how far to trust it.
package store

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/observe"
	"github.com/larchkv/larch/internal/sched"
)

// Config is what Open needs. Zero sizes take their defaults.
type Config struct {
	FS       vfs.FS
	Dir      string
	Marks    Marks
	Runtime  sched.Runtime
	Observer observe.Observer
	Logger   *slog.Logger
	// Fatal stops the node after a storage failure. It need not return.
	Fatal func(error)

	MemoryBytes  int64 // the node's whole budget
	SegmentBytes int64
	TunePebble   func(*pebble.Options)
}

// Marks is the machine's memory of its stores: kept outside the data folder, and lost at reboot.
type Marks interface {
	// Open returns the mark for a disk id, blank if there is none.
	Open(disk uint64) (Mark, error)
}

// Mark remembers how far one store's log has been synced.
type Mark interface {
	Get() (era, syncs uint64)
	Set(era, syncs uint64)
	Close() error
}

// MachineMarks keeps marks in dir, which must not outlive a reboot. Empty means the default.
func MachineMarks(dir string) Marks { return nil }

// Identity is who a store belongs to. Cluster and Node are zero until it has joined.
type Identity struct {
	Cluster uint64
	Node    keyspace.NodeID
	Store   keyspace.StoreID
}

// Store is an open data folder.
type Store struct{}

var errUnbuilt = errors.New("the store is not built yet")

// Open locks and recovers a data folder, creating it if need be.
func Open(Config) (*Store, error) { return nil, errUnbuilt }

// Identity returns who the store belongs to.
func (s *Store) Identity() Identity { return Identity{} }

// Adopt durably records the cluster and node that the store has joined as.
func (s *Store) Adopt(cluster uint64, node keyspace.NodeID) error { return errUnbuilt }

// WriteFile durably and atomically replaces a small file of the node's own.
func (s *Store) WriteFile(name string, data []byte) error { return errUnbuilt }

// ReadFile returns what WriteFile wrote, or nil if it never did.
func (s *Store) ReadFile(name string) ([]byte, error) { return nil, errUnbuilt }

// Close releases the folder. The runtime must have stopped.
func (s *Store) Close() error { return nil }
