package raftlog

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/sim/disk"
)

func TestOnlyAShortageIsOverlookedWhenASpareIsMade(t *testing.T) {
	for name, test := range map[string]struct{ write, sync, want error }{
		"a failed sync":                   {sync: syscall.EIO, want: syscall.EIO},
		"a failed write":                  {write: syscall.EIO, want: syscall.EIO},
		"a failed sync on a full disk":    {write: syscall.ENOSPC, sync: syscall.EIO, want: syscall.EIO},
		"a full disk":                     {write: syscall.ENOSPC},
		"a disk that is full at the sync": {sync: syscall.ENOSPC},
	} {
		f, met := newFixture(t, 1), false
		f.hook = func(op disk.Op, path string) error {
			if !strings.HasSuffix(path, "spare") {
				return nil
			}
			err := map[disk.Op]error{disk.Write: test.write, disk.Sync: test.sync}[op]
			met = met || err != nil
			return err
		}
		f.mustOpen()
		f.Run(time.Second)
		if !met || !errors.Is(f.fatal, test.want) {
			t.Errorf("%s: the fault was met: %v; the log stopped with %v, want %v", name, met, f.fatal, test.want)
		}
	}
}

// A sync that lengthens its file must write metadata too. Package datadir appends a batch before it starts a new log.
func TestANewLogsFirstBatchGoesIntoASegmentOfFullSize(t *testing.T) {
	const wantBytes = 4 * pageBytes // more than a padded batch
	for name, test := range map[string]struct {
		spareErr, want error
		isFullSize     bool
	}{
		"a sound disk":   {isFullSize: true},
		"a full disk":    {spareErr: syscall.ENOSPC},
		"a failed write": {spareErr: syscall.EIO, want: syscall.EIO},
	} {
		f := newFixture(t, 1)
		f.process = f.Spawn(0)
		cfg := f.config()
		cfg.SegmentBytes = wantBytes
		cfg.FS = f.disk.Mount(func(op disk.Op, path string) error {
			if op == disk.Write && strings.HasSuffix(path, "spare") {
				return test.spareErr
			}
			return nil
		})
		log, _, err := Open(cfg)
		must(t, err)
		log.NewRange(1, 1, EntryID{}, Normal)
		if err := log.Start(func(uint64) {}); !errors.Is(err, test.want) {
			t.Fatalf("%s: the log started with %v, want %v", name, err, test.want)
		} else if err != nil {
			continue
		}
		info, err := log.segments.get(log.Head()).Stat()
		must(t, err)
		if log.Serial() != 1 || (info.Size() == wantBytes) != test.isFullSize {
			t.Errorf("%s: the log has %d batches in a segment of %d bytes", name, log.Serial(), info.Size())
		}
	}
}
