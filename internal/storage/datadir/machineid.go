package datadir

import (
	"bytes"
	"os"

	"github.com/zeebo/xxh3"
)

// A folder that lacks its mark on the same machine has outlived that mark, since a reboot erases it. One that lacks it on
// another machine may have left it behind, and with it a folder that will pass for current there.

// MachineID is Config.Machine for a real machine.
func MachineID() uint64 {
	id, _ := os.ReadFile("/etc/machine-id") // many containers have none
	if id = bytes.TrimSpace(id); len(id) == 0 {
		return 0
	}
	return xxh3.Hash(id) | 1
}

// LeftMachine reports whether the folder has come from another machine without its mark, and has yet to catch up.
func (s *Store) LeftMachine() bool { return s.currentLabel().LeftMachine }

// checkMachine notes in the label on which machine the folder now runs.
func (s *Store) checkMachine(found condition) {
	l, here := &s.label, s.cfg.Machine
	if hasMoved := l.Machine != 0 && l.Machine != here; hasMoved && found == unverified && l.adopted() {
		l.LeftMachine = true
	}
	l.Machine = here
}
