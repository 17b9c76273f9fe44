package archive

import (
	"errors"
	"os"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// spoolBytes bounds the changes that a restore's spool has in memory.
const spoolBytes = 128 << 20

// A spool sorts changes, which an archive has by time, into bins. What does not fit in memory goes to a temporary file.
// Once all have been added, any goroutine may read.
type spool struct {
	bins            []bin
	buffered, limit int
	file            *os.File // nil until it is needed
	size            int64
}

type bin struct {
	spilled []extent
	buffer  []byte
}

// bytes returns the size of all the bin's changes.
func (b *bin) bytes() int64 {
	total := int64(len(b.buffer))
	for _, e := range b.spilled {
		total += e.size
	}
	return total
}

type extent struct{ offset, size int64 }

func (s *spool) add(number int, item command.Item) error {
	b := &s.bins[number]
	s.buffered -= len(b.buffer)
	b.buffer = adminpb.AppendChange(b.buffer, item)
	if s.buffered += len(b.buffer); s.buffered < s.limit {
		return nil
	}
	return s.spill()
}

func (s *spool) spill() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "larch-restore-"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // where that works, even a killed restore leaves nothing behind
	}
	for i := range s.bins {
		b := &s.bins[i]
		if len(b.buffer) == 0 {
			continue
		}
		if _, err := s.file.Write(b.buffer); err != nil {
			return errors.Join(err, errors.New("set TMPDIR to a folder that has room for the backup's history"))
		}
		b.spilled = append(b.spilled, extent{s.size, int64(len(b.buffer))})
		s.size, b.buffer = s.size+int64(len(b.buffer)), nil
	}
	s.buffered = 0
	return nil
}

// read passes visit a bin's changes, in the order in which they were added.
func (s *spool) read(number int, visit func(command.Item) error) error {
	for _, e := range s.bins[number].spilled {
		data := make([]byte, e.size)
		if _, err := s.file.ReadAt(data, e.offset); err != nil {
			return err
		}
		if err := adminpb.EachChange(data, visit); err != nil {
			return err
		}
	}
	return adminpb.EachChange(s.bins[number].buffer, visit)
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // nothing in it is needed any more
	}
}
