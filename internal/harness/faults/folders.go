package faults

import (
	"errors"
	"io/fs"
	"os"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

// This file has the steps from which the faults of disks are made. To a node, a machine is a data folder and the
// marks beside it.

// left ends the names under which the folder and the marks of a machine that a node has left are kept.
const left = ".left"

// SavedFolder returns where SaveFolders keeps its copy of a data folder.
func SavedFolder(data string) string { return data + ".saved" }

// CopyFiles replaces a folder with a copy of another's files, which a node can tell from the original.
func CopyFiles(to, from string) error {
	// The copy is made first, so that it cannot get the inodes of what it replaces.
	fresh := to + ".copying"
	if err := os.RemoveAll(fresh); err != nil {
		return err
	}
	if err := os.CopyFS(fresh, os.DirFS(from)); err != nil {
		return err
	}
	return replace(to, fresh)
}

// CloneVolume stands for a clone or a rollback of a whole volume, which a node cannot tell from the original.
func CloneVolume(to, from string) error {
	if err := CopyFiles(to, from); err != nil {
		return err
	}
	return devcluster.PassAsClone(to)
}

func replace(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.Rename(from, to)
}

// SaveFolders copies the folders of running nodes, each of which is paused for that.
func (s Stage[N]) SaveFolders(nodes ...N) {
	const attempts = 10
	for _, n := range nodes {
		data, _ := s.Lab.Folders(n)
		s.Lab.Pause(n)
		// A signal takes effect only after the system calls under way, and one of those may remove a listed file.
		err := fs.ErrNotExist
		for i := 0; i < attempts && errors.Is(err, fs.ErrNotExist); i++ {
			s.wait(0.1, 0.1)
			err = CopyFiles(SavedFolder(data), data)
		}
		s.check(err)
		s.Lab.Resume(n)
	}
}

// RestoreFolders gives stopped nodes the copies that SaveFolders made. Each one's machine may reboot too, and then
// cannot tell that the folder is old.
func (s Stage[N]) RestoreFolders(nodes ...N) {
	for _, n := range nodes {
		s.Lab.NoteHarmedDisk(n)
		data, _ := s.Lab.Folders(n)
		s.check(s.Copy(data, SavedFolder(data)))
		s.perhapsReboot(n)
	}
}

// EraseFolders removes the folders of stopped nodes. Each one's machine may reboot too.
func (s Stage[N]) EraseFolders(nodes ...N) {
	for _, n := range nodes {
		s.Lab.NoteHarmedDisk(n)
		data, _ := s.Lab.Folders(n)
		s.check(os.RemoveAll(data))
		s.perhapsReboot(n)
	}
}

func (s Stage[N]) perhapsReboot(n N) {
	if s.halfTheTime() {
		s.Lab.ResetMachines(n)
	}
}

// LeaveMachines restarts running nodes on machines that have no marks. The machines that they leave never reboot.
func (s Stage[N]) LeaveMachines(nodes ...N) { s.keepMachines(replace, nodes) }

// SaveMachines restarts running nodes, and meanwhile copies both their folders and their marks.
func (s Stage[N]) SaveMachines(nodes ...N) { s.keepMachines(CopyFiles, nodes) }

func (s Stage[N]) keepMachines(keepMarks func(to, from string) error, nodes []N) {
	for _, n := range nodes {
		s.Lab.Kill(n)
		data, marks := s.Lab.Folders(n)
		s.check(errors.Join(s.Copy(data+left, data), keepMarks(marks+left, marks)))
		s.Lab.Start(n)
	}
}

// RestoreMachines gives stopped nodes the folders and marks that LeaveMachines or SaveMachines kept.
func (s Stage[N]) RestoreMachines(nodes ...N) {
	for _, n := range nodes {
		s.Lab.NoteHarmedDisk(n)
		data, marks := s.Lab.Folders(n)
		s.check(errors.Join(replace(data, data+left), replace(marks, marks+left)))
	}
}
