package datadir

import (
	"bytes"
	"testing"
	"testing/fstest"

	"github.com/larchkv/larch/internal/base/formats"
)

func TestOnlyTheSameMachineIsTakenToHaveRebooted(t *testing.T) {
	id := func(system, card, boot string) uint64 {
		root := fstest.MapFS{
			"etc/machine-id":                 {Data: []byte(system + "\n")},
			"proc/sys/kernel/random/boot_id": {Data: []byte(boot)},
			"sys/class/net/veth0/address":    {Data: []byte(boot)},
		}
		if card != "" {
			root["sys/class/net/eth0/device"] = &fstest.MapFile{}
			root["sys/class/net/eth0/address"] = &fstest.MapFile{Data: []byte(card)}
		}
		return identifyMachine(root).ID
	}
	if id("s", "a", "1") != id("s", "a", "2") {
		t.Error("a reboot is taken for a move")
	}
	for name, ids := range map[string][2]uint64{
		"machines from one image":          {id("s", "a", "1"), id("s", "b", "2")},
		"machines that have had one card":  {id("s", "a", "1"), id("t", "a", "2")},
		"containers without an id":         {id("", "", "1"), id("", "", "2")},
		"containers with their image's id": {id("s", "", "1"), id("s", "", "2")},
	} {
		if ids[0] == ids[1] {
			t.Errorf("two %s are taken for one", name)
		}
	}
}

func TestALabelNamesItsFormerMachinesFromFormat11On(t *testing.T) {
	for format, want := range map[formats.Version]string{formats.V10: "", formats.V11: "a at here and b at here"} {
		m := newMachine(t)
		must(t, m.updateLabel(func(l *label) { l.Format = format.Number() }))
		for i, name := range []string{"a", "a", "b", "c"} { // the second start is a reboot, and the last two are moves
			m.stop()
			m.box, m.addr, m.marks = Machine{ID: uint64(name[0]), Name: name}, "here", MachineMarks(t.TempDir())
			if must(t, m.start()); m.LeftMachine() != (i >= 2) && i > 0 {
				t.Errorf("at start %d of format %v, having left a machine is %v", i, format, m.LeftMachine())
			}
			if i == 0 {
				must(t, m.Settle())
			}
		}
		saved, err := m.ReadFile(labelFile)
		must(t, err)
		if got := m.CameFrom(); got != want || bytes.Contains(saved, []byte("MachineName")) != (want != "") {
			t.Errorf("a folder of format %v came from %q, and its label is %s", format, got, saved)
		}
	}
}
