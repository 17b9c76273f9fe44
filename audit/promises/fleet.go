//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
)

// This file has the faults and trials of a changing fleet: nodes that die for good, zones, mixed settings, and file systems without inodes.

// removeDead adds a node, destroys it while it is taking its share or afterwards, and removes it.
func (s Stage) removeDead() {
	n := s.newNode()
	s.start(n)
	s.ready(n)
	s.wait(1, 12)
	id := s.id(n)
	s.retire(n)
	s.serves("P39", "remove-dead")
	s.verb("node", "remove", id, "--timeout", "60s")
}

// mixedPaths has some nodes do without the fast paths during a storm.
func (s Stage) mixedPaths() {
	some := pick(s.r, s.few, s.rest)
	restart := func(flags ...string) {
		for _, n := range some {
			s.stop(syscall.SIGTERM, n)
			n.flags = flags
			s.start(n)
		}
	}
	restart("--no-fast-path")
	s.wait(2, 4)
	s.storm(8, false)
	restart()
}

// openInZones opens a cluster with two nodes in each of three zones.
func (t *Trial) openInZones() {
	for i := range 6 {
		t.newNode().flags = []string{"--zone", fmt.Sprint("z", i%3)}
	}
	t.open(0)
}

func (t *Trial) zone(zone int) (within, others []*Node) {
	nodes := t.all()
	return []*Node{nodes[zone], nodes[zone+3]}, slices.Concat(nodes[:zone], nodes[zone+1:zone+3], nodes[zone+4:])
}

// zones takes away each of three zones in turn, with both its nodes. No range may have had its majority there.
func (t *Trial) zones() {
	t.openInZones()
	for zone := range 3 {
		t.wait(12, 14) // for the ranges to spread, and then to lie still
		t.settle()
		lost, left := t.zone(zone)
		end := t.mend
		if zone == 1 {
			t.cut(lost, left)
		} else {
			t.kill(lost...)
			t.reboot(lost...)
			end = func() { t.start(lost...) }
		}
		t.expect("zone-has-a-majority", t.servedBy(pick(t.r, left...), 20*time.Second), "z", zone)
		end()
	}
	t.audit()
}

// newFleet replaces every node, one of them after its death. A Go client that knew only the first three must follow.
func (t *Trial) newFleet() {
	t.open(3)
	ctx := context.Background()
	c, err := t.dialClient(ctx, t.token)
	t.need("not-dialled", err == nil, err)
	defer c.Close()
	for i, old := range slices.Concat(t.few, t.rest) {
		id, n := t.id(old), t.newNode()
		t.start(n)
		t.ready(n)
		t.settle()
		if old.mayExit.Store(true); i == 1 {
			t.kill(old)
		}
		t.do("node", "remove", id, "--timeout", "60s")
		t.kill(old)
		t.mu.Lock()
		t.nodes = slices.DeleteFunc(t.nodes, func(n *Node) bool { return n == old })
		t.mu.Unlock()
		os.RemoveAll(old.data)
		for lane := range lanes {
			count, err := c.Increment(ctx, t.key(lane, 0)+"/client", 1)
			t.judge("P46", "client-left-behind", err == nil && count == int64(i+1), "after %d nodes: %d, %v", i+1, count, err)
		}
	}
	t.audit()
}

// noInodes leaves each node in turn with room on its disk, but unable to make a file. The others must take its ranges.
func (t *Trial) noInodes() {
	t.flags = []string{"--tune", "flush-period=500ms", "--tune", "save-period=200ms", "--tune", "tree-bytes=16384"}
	for _, name := range []string{"/n1", "/n2", "/n3"} {
		shell(fmt.Sprintf("mkdir %s; mount -t tmpfs -o size=2g,nr_inodes=2000,mode=700 none %[1]s", t.dir+name))
		defer syscall.Unmount(t.dir+name, syscall.MNT_DETACH)
	}
	t.open(3)
	for i, n := range t.all() {
		id, via, files := t.id(n), t.all()[(i+1)%3], 0
		must(os.Mkdir(n.data+"/filler", 0o700) == nil, n.data)
		leads := func(r Range) bool { return fmt.Sprint("n", r.Leader) == id }
		earliest := now() + 15*time.Second
		t.expect("keeps-leading", soon(40*time.Second, func() bool {
			for ; os.WriteFile(fmt.Sprint(n.data, "/filler/", files), nil, 0o600) == nil; files++ {
			}
			many(via, 60, func(i int) []string { return []string{"SET", t.key(i%lanes, i) + "/large", "B1:20000"} })
			return now() > earliest && !slices.ContainsFunc(t.ranges(), leads)
		}), n.name)
		t.expect("refused-beside-free-majority", t.servedBy(via, 20*time.Second), n.name)
		os.RemoveAll(n.data + "/filler")
		t.settle()
	}
	t.audit()
}

// oneReplica kills, stops and reboots a cluster of one node, where no peer can make up for what it forgets.
func (t *Trial) oneReplica() {
	t.replicas, t.flags = 1, []string{"--tune", "trim-entries=50", "--tune", "flush-period=500ms", "--tune", "save-period=200ms"}
	t.open(1)
	for round := range 8 {
		go t.larch("split", "--timeout", "1s", t.key(round%lanes, 20*round))
		t.wait(0, 0.1)
		t.stop(pick(t.r, syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM), t.few...)
		t.reboot(t.few[:t.r.IntN(2)]...)
		t.start(t.few...)
		t.settle()
		t.wait(0, 2)
	}
	t.audit()
}

// badDiskDuringMoves brings a node back on an old or empty disk while another is being drained, so that the disk has missed changes of members.
func (s Stage) badDiskDuringMoves() {
	n, spoil := s.few[0], pick(s.r, s.restoreDisk, s.restoreDisk, s.emptyDisk)
	s.copyDisk(n)
	var spare *Node
	if len(s.all()) == s.replicas {
		spare = s.newNode()
		s.start(spare)
		s.ready(spare)
	}
	drained := s.id(pick(s.r, n, s.rest[0], s.rest[1]))
	s.larch("node", "drain", drained, "--timeout", between(s.r, 300*time.Millisecond, 3*time.Second).String())
	s.few = s.few[:1]
	s.witnessAway(spoil)
	s.larch("status", "--wait", "60s")
	s.verb("node", "activate", drained)
	if spare != nil {
		spare.mayExit.Store(true)
		removal := []string{"node", "remove", s.id(spare), "--timeout", "60s"}
		if out, removed := s.larch(removal...); !s.judge("P60", "remove-after-activate", removed, "at %v: %s", now(), out) {
			s.wait(2, 3) // so that the run can go on
			s.verb(removal...)
		}
		s.retire(spare)
	}
}
