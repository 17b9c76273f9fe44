package datadir

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// A folder that lacks its mark on the same machine has outlived that mark, since a reboot erases it. One that lacks it on
// another machine may have left it behind, and with it a folder that will pass for current there.

// A Machine is the computer on which a folder runs. The zero Machine is not known.
type Machine struct {
	// ID tells the machine from others, and outlasts a reboot.
	ID uint64
	// Name is how an operator can find the machine.
	Name string
}

// ThisMachine is Config.Machine for a real machine.
func ThisMachine() Machine { return identifyMachine(os.DirFS("/")) }

// identifyMachine combines the id of the installed system with the addresses of the network cards. Neither suffices,
// since machines that are made from one image may share the first, and a card may follow its node. Where either is
// hidden, as in most containers, the boot's id takes its place. Every reboot then counts as a move, which is the safe
// mistake.
func identifyMachine(root fs.FS) Machine {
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
	kind, system := "machine id", read("etc/machine-id")
	if system == "" || len(cards) == 0 {
		kind, system = "boot id", read("proc/sys/kernel/random/boot_id")
	}
	return Machine{
		ID:   xxh3.HashString(system+strings.Join(cards, "")) | 1,
		Name: fmt.Sprintf("%s (%s %s)", read("proc/sys/kernel/hostname"), kind, system),
	}
}

// LeftMachine reports whether the folder has come from another machine without its mark, and has yet to catch up.
func (s *Store) LeftMachine() bool { return s.currentLabel().LeftMachine }

// CameFrom names the machines on which a copy's original ran, or which the folder has left, since it last caught up.
// It is empty if the folder last ran there before formats.V11, whose labels are the first to name a machine.
func (s *Store) CameFrom() string { return s.currentLabel().CameFrom }

// checkMachine notes in the label on which machine the folder now runs, and from which it has come. saved is the label
// as Open found it. A label of format 9 or earlier records no machine, so only a new address shows that it has moved.
func (s *Store) checkMachine(found condition, saved label) {
	l, here := &s.label, s.cfg.Machine.ID
	hasMoved := l.Machine != 0 && l.Machine != here || l.Machine == 0 && l.Provenance == Relocated
	hasLeft := hasMoved && found == unverified && l.adopted()
	if (hasLeft || s.justCopied) && saved.MachineName != "" {
		if l.CameFrom != "" {
			l.CameFrom += " and "
		}
		l.CameFrom += saved.MachineName + " at " + saved.Addr
	}
	l.Machine, l.LeftMachine = here, l.LeftMachine || hasLeft
}
