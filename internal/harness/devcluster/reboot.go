package devcluster

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// KeepMarksApart gives a node a folder of marks of its own, so that it can be rebooted alone.
func (s *Spec) KeepMarksApart() { s.Flags = append(s.Flags, "--marks", s.Marks()) }

// Marks returns that folder.
func (s *Spec) Marks() string { return s.Data + ".marks" }

// CutPower is a power cut as far as a node whose marks are kept apart can tell: the machine forgets how far its disk
// was synced. Unsynced writes survive it, as they would not a real one.
func (n *Node) CutPower() {
	n.Kill()
	if err := os.RemoveAll(n.Marks()); err != nil {
		n.badStop.Store(&err)
	}
}

// StopForReboot is Stop as deploy/larch.service does it when the machine is going down, so the node lends its mark.
func (n *Node) StopForReboot() {
	if n.end(syscall.SIGUSR1) {
		n.Stop()
	}
}

// EvictFiles takes the files of a node that is not running out of the kernel's page cache, as a reboot would.
func (n *Node) EvictFiles() error {
	return filepath.WalkDir(n.Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		return evict(f)
	})
}
