package datadir

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// A folder that lacks its mark on the same machine has outlived that mark, since a reboot erases it. One that lacks it on
// another machine may have left it behind, and with it a folder that will pass for current there.

// MachineID is Config.Machine for a real machine.
func MachineID() uint64 { return machineID(os.DirFS("/")) }

// machineID combines the id of the installed system with the addresses of the network cards. Neither suffices, since
// machines that are made from one image may share the first, and a card may follow its node. Where either is hidden, as
// in most containers, the boot's id takes its place. Every reboot then counts as a move, which is the safe mistake.
func machineID(root fs.FS) uint64 {
	read := func(name string) string {
		data, _ := fs.ReadFile(root, name)
		return strings.TrimSpace(string(data))
	}
	var cards []string
	devices, _ := fs.Glob(root, "sys/class/net/*/device") // virtual interfaces have none
	for _, device := range devices {
		cards = append(cards, read(path.Join(path.Dir(device), "address")))
	}
	slices.Sort(cards)
	system := read("etc/machine-id")
	if system == "" || len(cards) == 0 {
		system = read("proc/sys/kernel/random/boot_id")
	}
	return xxh3.HashString(system+strings.Join(cards, "")) | 1
}

// LeftMachine reports whether the folder has come from another machine without its mark, and has yet to catch up.
func (s *Store) LeftMachine() bool { return s.currentLabel().LeftMachine }

// checkMachine notes in the label on which machine the folder now runs. A label of an older build names none.
func (s *Store) checkMachine(found condition) {
	l, here := &s.label, s.cfg.Machine
	if hasMoved := l.Machine != 0 && l.Machine != here; hasMoved && found == unverified && l.adopted() {
		l.LeftMachine = true
	}
	l.Machine = here
}
