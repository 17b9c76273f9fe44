// Package upkeep has the workers that look after a node's state store in the background.
//
//   - Flusher makes saves durable.
//   - Compactor merges the trees' runs, and gives back the space that this frees.
//   - Warmer brings the files of the ranges that are led here into memory.
//
// The store decides what there is to do, and these decide when and on which worker. They know nothing of replicas.
// None of their methods waits for the disk, and any goroutine may call them. An error of the disk stops the node.
package upkeep

import (
	"log/slog"
	"time"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/multiraft/diskspace"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// Config is what the workers need.
type Config struct {
	Store    *datadir.Store
	Runtime  sched.Runtime
	Observer observe.Observer
	Logger   *slog.Logger
	Disk     *diskspace.Budget
	Cores    int
	// QueueDelay returns how long tasks wait for the node's workers. It must not block.
	QueueDelay func() time.Duration
}
