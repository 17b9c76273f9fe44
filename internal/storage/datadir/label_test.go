package datadir

import (
	"encoding/json"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchkv/larch/internal/base/fence"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// The label is saved under the names of its fields, so renaming one changes the disk format.
func TestTheLabelsEncodingChangesOnlyWithTheFormat(t *testing.T) {
	const want = `{"Format":9,"Cluster":0,"Lineage":0,"Node":0,"Store":{"Disk":0,"Incarnation":0},"DrawnAt":"","LogSalt":0,"IDWindow":0,"Recovery":0,"Incarnations":null,"History":null,"Anchor":0,"Addr":"","Provenance":0}`
	if got, err := json.Marshal(label{Format: 9}); err != nil || string(got) != want {
		t.Errorf("the label is %s (%v); an older one would be misread, so raise the format", got, err)
	}
}

func TestALabelIsSavedOnADiskWithoutAFreeByte(t *testing.T) {
	m := newMachine(t)
	var saved keyspace.Incarnation
	cutPower := func() {
		for seed := range uint64(8) {
			d := m.disk.Copy()
			d.LosePower(seed)
			s := &Store{Folder: Folder{FS: d.Mount(nil), Dir: m.Dir, Logger: m.Logger}}
			if err := s.readLabel(); err != nil || s.label.Incarnations[2] < saved {
				t.Fatalf("a power cut leaves %v (%v), when %d has been saved", s.label.Incarnations, err, saved)
			}
		}
	}
	m.FS = errorfs.Wrap(m.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		cutPower()
		if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".new") {
			return syscall.ENOSPC
		}
		return nil
	}))
	for l := m.currentLabel(); saved < 4; saved++ {
		l.Incarnations = fence.Incarnations{2: saved + 1}
		must(t, m.writeLabel(l))
	}
	cutPower()
}
