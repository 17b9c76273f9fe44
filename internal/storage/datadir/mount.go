package datadir

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// An empty folder may be on a new disk, or be what lies under a disk that has yet to be mounted. To rebuild the node in
// the latter would turn its real disk into an old one, and the mount would later hide all that had been written since.
// So the directory remembers where each node's file system was mounted, and an empty folder is compared with that.

// ErrNotMounted refuses an empty folder that lies where its node's disk should be.
var ErrNotMounted = errors.New("this node's disk is not mounted")

// A Location is a folder's absolute path, and that at which its file system is mounted. It is zero if not known.
type Location struct{ Folder, Mount string }

// MachineLocation returns that of a folder on this machine.
func MachineLocation(dir string) Location {
	folder, err := filepath.Abs(dir)
	if err == nil {
		folder, err = filepath.EvalSymlinks(folder)
	}
	var own, above unix.Stat_t
	if err != nil || unix.Stat(folder, &own) != nil {
		return Location{}
	}
	mount := folder
	for ; mount != "/"; mount = filepath.Dir(mount) {
		if unix.Stat(filepath.Dir(mount), &above) != nil {
			return Location{}
		}
		if above.Dev != own.Dev {
			break
		}
	}
	return Location{folder, mount}
}

// CheckMounted says why an empty folder may not take the place of one whose file system was mounted at a path.
func (here Location) CheckMounted(mount string) error {
	wouldBeHidden := isWithin(here.Folder, mount) && !isWithin(here.Mount, mount)
	if mount == "" || !wouldBeHidden {
		return nil
	}
	return fmt.Errorf("%w: %s is empty, and the node's folder was on a file system at %s, where there is none now. "+
		"Mount that disk, or a new one, and start the node again. To rebuild it on %s instead, start it with --moved",
		ErrNotMounted, here.Folder, mount, here.Mount)
}

func isWithin(path, folder string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}
