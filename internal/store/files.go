package store

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/raftlog"
)

// format is the version of everything in a data folder. Raise it for whatever an
// older build would misread: a new kind of entry, row or record, or a new command.Op.
const format = 3

const labelFile = "IDENTITY"

// Identity is who a store belongs to. Cluster and Node are zero until it has joined.
type Identity struct {
	Cluster uint64
	Node    keyspace.NodeID
	Store   keyspace.StoreID
}

type label struct {
	Format int
	Identity
	Doubt raftlog.Doubt // with which the present era began
}

// Identity returns who the store belongs to.
func (s *Store) Identity() Identity {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.label.Identity
}

// Adopt durably records the cluster and node that the store has joined as.
func (s *Store) Adopt(cluster uint64, node keyspace.NodeID) error {
	s.mu.Lock()
	l := s.label
	s.mu.Unlock()
	l.Cluster, l.Node = cluster, node
	return s.writeLabel(l)
}

func (s *Store) writeLabel(l label) error {
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	if err := s.WriteFile(labelFile, data); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.label = l
	return nil
}

func (s *Store) readLabel() (found bool, err error) {
	data, err := s.ReadFile(labelFile)
	if data == nil || err != nil {
		return false, err
	}
	if err := json.Unmarshal(data, &s.label); err != nil || s.label.Format != format {
		return false, fmt.Errorf("its format is %d, and this build knows only format %d; run the version of Larch that wrote it", s.label.Format, format)
	}
	return true, nil
}

// WriteFile durably and atomically replaces a small file of the node's own.
func (s *Store) WriteFile(name string, data []byte) error {
	sum := crc32.ChecksumIEEE(data)
	return s.writeFile(name, binary.LittleEndian.AppendUint32(append([]byte(nil), data...), sum))
}

// ReadFile returns what WriteFile wrote, or nil if it never did or the file is damaged.
func (s *Store) ReadFile(name string) ([]byte, error) {
	f, err := s.cfg.FS.Open(s.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(f)
	if err = errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	n := len(data) - crc32.Size
	if n < 0 || crc32.ChecksumIEEE(data[:n]) != binary.LittleEndian.Uint32(data[n:]) {
		s.cfg.Logger.Error("ignoring a damaged file", "file", s.path(name))
		return nil, nil
	}
	return data[:n], nil
}

func (s *Store) writeFile(name string, data []byte) error {
	temporary := s.path(name + ".new")
	err := s.create(temporary, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
	if err == nil {
		err = s.cfg.FS.Rename(temporary, s.path(name))
	}
	if err != nil {
		return err
	}
	return s.syncDir(s.cfg.Dir)
}

func (s *Store) create(path string, fill func(io.Writer) error) error {
	f, err := s.cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(fill(f), f.Sync(), f.Close())
}

// KeepAside writes a file for people to study, and returns its path.
func (s *Store) KeepAside(name string, fill func(io.Writer) error) (string, error) {
	path := s.path(asideDir, name)
	if err := s.cfg.FS.MkdirAll(s.path(asideDir), 0o750); err != nil {
		return path, err
	}
	return path, s.create(path, fill)
}

// setAside moves those of the named folders that exist to where people can study them.
func (s *Store) setAside(names ...string) error {
	suffix := fmt.Sprintf("-%08x", uint32(s.cfg.Runtime.Random()))
	for _, name := range names {
		if !s.exists(name) {
			continue
		}
		if err := s.cfg.FS.MkdirAll(s.path(asideDir), 0o750); err != nil {
			return err
		}
		if err := s.cfg.FS.Rename(s.path(name), s.path(asideDir, name+suffix)); err != nil {
			return err
		}
	}
	return s.syncDir(s.cfg.Dir)
}

func (s *Store) path(names ...string) string {
	return s.cfg.FS.PathJoin(append([]string{s.cfg.Dir}, names...)...)
}

func (s *Store) exists(name string) bool {
	_, err := s.cfg.FS.Stat(s.path(name))
	return err == nil
}

func (s *Store) syncDir(path string) error {
	dir, err := s.cfg.FS.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// environmental reports whether err is the machine's complaint rather than the data's.
func environmental(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.ENOENT
}
