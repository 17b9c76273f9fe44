package apply

import (
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// RowRead is a call of reads OfOneRow, and the range that has its key.
type RowRead struct {
	Rows    *Shared
	Call    *command.Call
	Outcome Outcome
}

// Reader looks up many rows together. One goroutine at a time may use it.
type Reader struct{}

// ReadAll sets each read's Outcome, and the results of those that are Found. It never waits for the disk.
// now is a local time after the reads arrived.
func (*Reader) ReadAll(reads []RowRead, now time.Duration) {
	for i := range reads {
		// An error is met again by whoever looks next, and may wait for the disk to report it.
		reads[i].Outcome, _ = reads[i].Rows.Read(reads[i].Call, false)
	}
}
