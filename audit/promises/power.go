//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// This file cuts the power: unlike a kill, that loses what had not been synced.

// powerCuts moves every folder to a file system of its own, cuts the power of some or all nodes several times, and moves the folders back.
func (s Stage) powerCuts() {
	all, drained := s.all(), s.id(s.rest[0])
	s.kill(all...)
	for _, n := range all {
		shell(fmt.Sprintf("rm -rf %s.old; mv %[1]s %[1]s.old", n.data))
		n.makeDisk()
		shell(fmt.Sprintf("cp -a %s.old/. %[1]s; rm -rf %[1]s.old; sync -f %[1]s", n.data))
		passAsClone(n)
	}
	s.reboot(all...)
	s.start(all...)
	for range 4 {
		s.unserved(s.rest[0], s.before, now()+30*time.Second)
		if len(all) > s.replicas { // replicas will be moving
			s.larch(pick(s.r, []string{"node", "drain", drained, "--timeout", "1s"}, []string{"node", "activate", drained})...)
		}
		s.wait(0, 3)
		if s.r.IntN(2) == 0 { // the few will be catching up when the power fails
			s.kill(s.few...)
			s.wait(2, 5)
			s.start(s.few...)
			s.wait(0, 1.5)
		}
		some := pick(s.r, all, all, s.rest, s.few, slices.Concat(s.few, s.rest[:1]))
		say("   the power of %s fails", names(some))
		s.cutPower(some...)
		s.start(some...)
	}
	s.wait(0, 5)
	s.cutPower(all...)
	for _, n := range all {
		shell(fmt.Sprintf("cp -a %s %[1]s.old; umount %[1]s; rmdir %[1]s; mv %[1]s.old %[1]s; rm %[1]s.img", n.data))
		passAsClone(n)
	}
	s.start(all...)
	if len(all) > s.replicas {
		s.larch("status", "--wait", "60s")
		s.verb("node", "activate", drained)
	}
}

// powerLoss cuts the power again and again under keepers, with logs and files so small that a cut meets compactions,
// trims, recycled segments and snapshots. With one node, no peer can hide a missing sync.
func (t *Trial) powerLoss(nodes int) {
	t.replicas = nodes
	t.flags = strings.Fields(eagerTrims + " --tune tree-bytes=30000 --tune save-period=200ms --tune flush-period=1s " +
		"--tune segment-bytes=262144 --tune snapshot-chunk-bytes=16384")
	for range nodes {
		n := t.newNode()
		n.makeDisk()
		defer func() { unix.Unmount(n.data, unix.MNT_DETACH) }()
	}
	t.open(0)
	finish := t.keep(1500, 20, 1500, 20, 40, 300, 300, 2000, 2000, 2000, 2000, 2000, 200_000)
	stopSplits := t.meanwhile(func(r *rand.Rand) {
		t.larch("split", "--timeout", "5s", fmt.Sprintf("kept/%d/%07d", r.IntN(2), r.IntN(1500)))
		time.Sleep(between(r, 0, 600*time.Millisecond))
	})
	cuts, seen := 0, map[string]int{"split-published": 0, "compaction-committed": 0, "log-trimmed": 0}
	for end := now() + *powerLossFor; now() < end; {
		t.wait(0, 2.5)
		victims := t.all()
		t.r.Shuffle(nodes, func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
		victims = victims[:min(nodes, pick(t.r, 1, 1, 2, 3, 3))]
		for event := range seen {
			seen[event] += victims[0].events(event)
		}
		for again := true; again; again = t.r.IntN(4) == 0 { // the next cut then comes while they start
			if t.r.IntN(4) == 0 { // and this one while they recover from a kill
				t.on(victims).Kill()
				t.wait(0, 0.4)
			}
			t.cutPower(victims...)
			if cuts++; len(victims) < nodes-1 && t.r.IntN(3) == 0 {
				t.wait(3, 3) // long enough to need snapshots
			}
			t.start(victims...)
			t.wait(0, 0.5)
		}
		t.do("status", "--wait", "60s")
	}
	stopSplits()
	finish()
	say("%s: %d cuts, among %v", t.name, cuts, seen)
	t.expect("too-little-happened", cuts >= 5 && slices.Min(slices.Collect(maps.Values(seen))) > 0, cuts, seen)
	for _, n := range t.all() {
		log, _ := os.ReadFile(n.data + ".log")
		complaint := distrustsDisk.Find(diskHasGone.ReplaceAll(log, nil))
		t.expect("sound-disk-distrusted", complaint == nil, n.name, string(complaint))
	}
}

var (
	distrustsDisk = regexp.MustCompile(`.*(corrupt|damaged|aside|lost writes|differ|cannot go on).*`)
	diskHasGone   = regexp.MustCompile(`.*cannot go on.*(input/output error|read-only file system).*`)
)

// fileSystems says how each kind is made and mounted. A journal is committed only when a sync asks for that.
var fileSystems = map[string]struct{ make, options string }{
	"ext4":           {"mkfs.ext4 -q -E nodiscard,lazy_journal_init=1", "commit=600,noinit_itable"},
	"ext4-writeback": {"mkfs.ext4 -q -E nodiscard,lazy_journal_init=1", "commit=600,noinit_itable,data=writeback,noauto_da_alloc"},
	"xfs":            {"mkfs.xfs -q", "nouuid"},
}

// makeDisk mounts a new file system where the node's folder is to be.
func (n *Node) makeDisk() {
	kind, known := fileSystems[*fileSystem]
	must(known, "there is no file system", *fileSystem)
	shell(fmt.Sprintf("truncate -s 4g %s.img; %s %[1]s.img; mkdir %[1]s", n.data, kind.make))
	n.mountDisk()
	shell(fmt.Sprintf("rm -rf %s/lost+found; sync -f %[1]s", n.data))
}

func (n *Node) mountDisk() {
	shell(fmt.Sprintf("mount -o loop,%s %s.img %[2]s", fileSystems[*fileSystem].options, n.data))
}

// cutPower shuts the nodes' file systems down without writing back the journal or any dirty page, and kills the nodes.
// Some run on for a moment, and must acknowledge nothing that their disks have refused.
func (s Stage) cutPower(nodes ...*Node) {
	const shutDown, noLogFlush = 0x8004587d, 2 // the same for ext4 and xfs
	for _, n := range nodes {
		if s.r.IntN(2) == 0 {
			s.kill(n)
		}
		n.mayExit.Store(true)
	}
	for _, n := range nodes {
		dir, err := os.Open(n.data)
		must(err == nil, err)
		err = unix.IoctlSetPointerInt(int(dir.Fd()), shutDown, noLogFlush)
		must(err == nil, err)
		dir.Close()
	}
	s.kill(nodes...)
	for _, n := range nodes {
		must(soon(10*time.Second, func() bool { return unix.Unmount(n.data, 0) == nil }), "could not unmount", n.data)
		n.mountDisk()
	}
	s.reboot(nodes...)
}
