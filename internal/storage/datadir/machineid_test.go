package datadir

import (
	"testing"
	"testing/fstest"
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
