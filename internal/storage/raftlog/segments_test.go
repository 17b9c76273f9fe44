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
