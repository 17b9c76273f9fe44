package chaos

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func reboot(m *member) error { m.CutPower(); return nil }

func wipe(m *member) error { return os.RemoveAll(m.Data) }

// onDisk kills a node and harms its data folder.
func (s *injection) onDisk(harm action) error {
	return s.onOne(s.aimed(), func(m *member) error {
		m.Kill()
		m.harmed.Store(true)
		return harm(m)
	})
}

// oldDisk puts back a copy from a few seconds ago, or one that an earlier round
// left. Half the time the machine reboots too, and so cannot tell that it is old.
func (s *injection) oldDisk() error {
	m := s.claimOne(s.aimed())
	if m == nil {
		return nil
	}
	if _, err := os.Stat(m.backup()); err != nil || s.random.IntN(2) == 0 {
		m.Kill()
		if err := copyFolder(m.backup(), m.Data); err != nil {
			return err
		}
		s.start(m)
		sleep(s.ctx, between(s.random, 2*time.Second, 8*time.Second))
	}
	rebooted, duplicate := s.random.IntN(2) == 0, s.copyOrClone()
	return s.deal(func(m *member) error {
		m.Kill()
		m.harmed.Store(true)
		if rebooted {
			return errors.Join(reboot(m), duplicate(m.Data, m.backup()))
		}
		return duplicate(m.Data, m.backup())
	}, m)
}

func copyFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// cloneFolder stands for a clone or a rollback of the whole volume, which a node cannot tell from the original.
func cloneFolder(to, from string) error {
	return errors.Join(copyFolder(to, from), devcluster.PassAsClone(to))
}

func (s *injection) copyOrClone() func(to, from string) error {
	if s.random.IntN(2) == 0 {
		return copyFolder
	}
	return cloneFolder
}

// flipIn flips a bit in each of a few files in a part of the data folder.
func (s *injection) flipIn(part string) action {
	const files = 3
	return func(m *member) error {
		s.flipped.Store(true)
		m.flipped.Store(true)
		var paths []string
		err := filepath.WalkDir(filepath.Join(m.Data, part), func(path string, d fs.DirEntry, err error) error {
			if err == nil && d.Type().IsRegular() {
				paths = append(paths, path)
			}
			return err
		})
		for _, i := range s.random.Perm(len(paths))[:min(files, len(paths))] {
			err = errors.Join(err, s.flip(paths[i]))
		}
		return err
	}
}

// flip spares the zeros at a file's end, where it would do no harm.
func (s *injection) flip(path string) error {
	content, err := os.ReadFile(path)
	used := len(bytes.TrimRight(content, "\x00"))
	if err != nil || used == 0 {
		return err
	}
	content[s.random.IntN(used)] ^= 1 << s.random.IntN(8)
	return os.WriteFile(path, content, 0o644)
}
