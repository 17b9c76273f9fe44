package datadir

import (
	"errors"
	"testing"
)

func TestAnEmptyFolderIsRefusedOnlyWhereItsNodesMountWouldHideIt(t *testing.T) {
	for _, c := range []struct {
		was, is string
		refused bool
	}{
		{was: "/srv/disk", is: "/", refused: true}, {was: "/srv/disk/larch", is: "/srv", refused: true},
		{was: "/srv/disk", is: "/srv/disk"}, {was: "/srv", is: "/srv/disk"},
		{was: "/srv/di", is: "/"}, {was: "/mnt", is: "/"}, {was: "/", is: "/"}, {was: "", is: "/"},
	} {
		here := Location{"/srv/disk/larch", c.is}
		if err := here.CheckMounted(c.was); errors.Is(err, ErrNotMounted) != c.refused {
			t.Errorf("%+v: got %v", c, err)
		}
	}
	if got := MachineLocation("/proc/self/fdinfo"); got.Mount != "/proc" {
		t.Errorf("a folder of /proc is at %+v", got)
	}
}
