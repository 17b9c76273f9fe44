package apply

import "github.com/larchkv/larch/internal/base/command"

// Lookahead makes the look-ups of many writes together, before any is executed. No answer depends on it.
type Lookahead struct{}

// Add notes what a write will look up. It keeps nothing of the call.
func (*Lookahead) Add(*Machine, *command.Call) {}

// Run makes the look-ups. It never waits for the disk.
func (*Lookahead) Run() {}

// NeedsDisk reports whether a machine's writes would wait for the disk.
func (*Lookahead) NeedsDisk(*Machine) bool { return false }

// Reset forgets what has been found. The caller must still own the machines.
func (*Lookahead) Reset() {}
