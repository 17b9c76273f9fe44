//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// This file cuts the power: unlike a kill, that loses what had not been synced.

// powerCuts moves every folder to a file system of its own, cuts the power of some or all nodes several times, and moves the folders back.
func (s Stage) powerCuts() {
	all, drained := s.all(), s.id(s.rest[0])
	s.kill(all...)
	for _, n := range all {
		shell(fmt.Sprintf("truncate -s 4g %s.img; mkfs.ext4 -q -E nodiscard,lazy_journal_init=1 %[1]s.img; rm -rf %[1]s.old; mv %[1]s %[1]s.old; mkdir %[1]s", n.data))
		n.mountDisk()
		shell(fmt.Sprintf("rmdir %s/lost+found; cp -a %[1]s.old/. %[1]s; rm -rf %[1]s.old; sync -f %[1]s", n.data))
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

// mountDisk mounts a node's file system so that its journal is committed only when a sync asks for that.
func (n *Node) mountDisk() {
	shell(fmt.Sprintf("mount -o loop,commit=600,data=writeback,noauto_da_alloc,noinit_itable %s.img %[1]s", n.data))
}

// cutPower kills the nodes, and shuts their file systems down without writing back the journal or any dirty page.
func (s Stage) cutPower(nodes ...*Node) {
	const shutDown, noLogFlush = 0x8004587d, 2
	s.kill(nodes...)
	for _, n := range nodes {
		dir, err := os.Open(n.data)
		must(err == nil, err)
		err = unix.IoctlSetPointerInt(int(dir.Fd()), shutDown, noLogFlush)
		must(err == nil, err)
		dir.Close()
	}
	for _, n := range nodes {
		must(soon(10*time.Second, func() bool { return unix.Unmount(n.data, 0) == nil }), "could not unmount", n.data)
		n.mountDisk()
	}
	s.reboot(nodes...)
}
