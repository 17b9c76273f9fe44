//go:build linux

package main

import (
	"bytes"
	"crypto/sha3"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/harness/faults"
)

// This file has the trials of files that are harmed under running nodes, and of file systems that really are full.

// runFiles lists the nodes' files of rows.
func runFiles(nodes ...*Node) (paths []string) {
	for _, n := range nodes {
		own, _ := filepath.Glob(n.data + "/state/runs/*.run") // the pattern is well formed
		paths = append(paths, own...)
	}
	return paths
}

// damagedRuns harms files of rows, on nodes that have too few descriptors to keep them all open.
func (t *Trial) damagedRuns() {
	t.flags = strings.Fields(smallFiles)
	for range 3 {
		t.newNode().files = 1024
	}
	t.open(0)
	finish := t.keep(6000, 120, 0)
	named := 0
	harm := func(how string, percent int, running bool) func() {
		return func() {
			n := t.few[0]
			t.need("no-files", soon(30*time.Second, func() bool { return len(runFiles(n)) > 20 }))
			n.supervised.Store(true)
			if !running {
				t.kill(n)
			}
			t.readLog(n, alarm)
			defer t.readLog(n, crash)
			os.RemoveAll(n.data + "/aside")
			files := runFiles(n)
			err := faults.DamageFiles(t.r, files, max(1, len(files)*percent/100), damages(how, runFiles(t.all()...)))
			must(err == nil, err)
			if running { // open files and cached pages may hide the harm until a restart
				t.wait(4, 4)
				t.kill(n)
			}
			t.awaitRebuilt(n, how)
			log, _ := os.ReadFile(n.data + ".log")
			if log = log[n.logRead:]; bytes.Contains(log, []byte("files are damaged")) {
				t.expect("file-not-named", bytes.Contains(log, []byte(".run")), how, n.name)
				named++
			}
		}
	}
	t.inflict(
		harm("exchange", 50, true), harm("flip", 100, true), harm("remove", 50, true), harm("shorten", 50, true),
		harm("exchange", 2, false), harm("flip", 5, false), harm("remove", 2, false), harm("shorten", 2, false),
	)
	t.expect("damage-seldom-noticed", named >= 4, named)
	finish()
}

// olderFile copies older files of the same rows over those that their leader has open. Their pages are sound, and lie
// in the same places. The rows are too many for the leader to have them all in memory.
func (t *Trial) olderFile() {
	t.flags = strings.Fields("--memory 128MiB --tune tree-bytes=8192")
	t.found(3)
	var keys []string
	for i := range 50_000 {
		keys = append(keys, fmt.Sprintf("k%05d/%x", i, sha3.SumSHAKE128(fmt.Append(nil, i), 490)))
	}
	load := func(count int) {
		t.do(importing(t.writeCounts(keys, func(string) int { return count }), "--ranges", "1")...)
		time.Sleep(8 * time.Second) // the rows are saved, and then compacted
	}
	load(1111)
	t.pause(true, t.all()[0])
	err := faults.CopyFiles(t.dir+"/older", t.all()[0].data+"/state/runs")
	must(err == nil, err)
	t.pause(false, t.all()[0])
	older, _ := filepath.Glob(t.dir + "/older/*.run")
	load(2222)
	for i := 0; i < len(keys); i += 1000 { // the leader opens its files
		t.insistAll([][]string{words("STOCK.GET", keys[i])})
	}
	ranges := t.ranges()
	id := fmt.Sprint("n", ranges[len(ranges)-1].Leader)
	leader := t.all()[slices.IndexFunc(t.all(), func(n *Node) bool { return t.id(n) == id })]
	leader.supervised.Store(true)
	defer t.readLog(leader, crash)
	files := runFiles(leader)
	err = faults.DamageFiles(t.r, files, len(files), faults.ExchangeFor(older))
	must(err == nil, err)
	for i := 250; i < len(keys); i += 500 {
		t.expectAll("old-count-served", [][]string{words("STOCK.GET", keys[i])}, func(int) string { return "[2222 0]" })
		t.expectAll("old-count-used", [][]string{words("STOCK.ADD", keys[i], 1, "one")}, func(int) string { return ":2223" })
	}
	log, _ := os.ReadFile(leader.data + ".log")
	t.expect("harm-never-met", bytes.Contains(log, []byte(".run")), "the leader has named no file")
}

// mountSmallDisks gives each of a trial's three nodes a file system of 400 MiB, until unmount is called.
func (t *Trial) mountSmallDisks() (unmount func()) {
	t.flags = append(t.flags, "--tune", "free-bytes-file=")
	folders := []string{t.dir + "/n1", t.dir + "/n2", t.dir + "/n3"}
	for _, folder := range folders {
		shell(fmt.Sprintf("mkdir %s; mount -t tmpfs -o size=400m,mode=700 none %[1]s", folder))
	}
	return func() {
		for _, folder := range folders {
			syscall.Unmount(folder, syscall.MNT_DETACH)
		}
	}
}

// emptyMountedDisk restarts the few without their files. A mount point cannot be removed, and a filler stays.
func (t *Trial) emptyMountedDisk() {
	t.on(t.few, func() { shell("find " + t.few[0].data + " -mindepth 1 ! -name filler -delete") }).Kill()
}

// crampedDisks has another program keep one, two or all of the disks full, while their nodes are killed or emptied.
func (t *Trial) crampedDisks() {
	t.flags = strings.Fields(smallFiles)
	defer t.mountSmallDisks()()
	t.open(3)
	finish := t.keep(6000, 20, 0)
	cramp := func(disks int, spareMiB uint64, halfWay func(nodes []*Node)) func() {
		return func() {
			nodes := slices.Concat(t.few, t.rest)[:disks]
			tend := func(fills bool) {
				for _, n := range nodes {
					if n.supervised.Store(true); fills { // a node may exit when it loses the last byte
						fillDisk(n, spareMiB<<20)
					}
					if !n.running() {
						t.start(n)
					}
				}
				time.Sleep(200 * time.Millisecond)
			}
			for step := range 50 {
				if tend(true); step == 25 {
					halfWay(nodes)
				}
			}
			if disks == 1 {
				t.serves("P45", t.name)
			}
			for _, n := range nodes {
				os.Remove(n.data + "/filler")
			}
			for range 5 {
				tend(false)
			}
			for _, n := range nodes {
				n.supervised.Store(false)
			}
		}
	}
	kill := func(nodes []*Node) { t.on(nodes).Kill() }
	empty := func([]*Node) { t.emptyMountedDisk() }
	t.inflict(cramp(1, 0, kill), cramp(2, 1, kill), cramp(3, 30, kill), cramp(1, 20, empty), cramp(3, 0, kill), cramp(1, 0, empty))
	finish()
}

// fillDisk takes all the free space on a node's file system, but for so many bytes.
func fillDisk(n *Node, spareBytes uint64) {
	filler, err := os.OpenFile(n.data+"/filler", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	must(err == nil, err)
	defer filler.Close()
	zeros := make([]byte, 1<<20)
	for err == nil {
		var disk syscall.Statfs_t
		must(syscall.Statfs(n.data, &disk) == nil, n.data)
		free := disk.Bavail * uint64(disk.Bsize)
		if free <= spareBytes {
			return
		}
		_, err = filler.Write(zeros[:min(free-spareBytes, uint64(len(zeros)))])
	}
}

// outgrownDisks has Larch fill every disk itself, and then meet a fault. It must have just the values that it
// acknowledged, and be able to delete them.
func (t *Trial) outgrownDisks() {
	t.flags = strings.Fields(smallFiles)
	defer t.mountSmallDisks()()
	t.open(3)
	split, serial := []string{"split"}, 0
	for lane := range 32 {
		split = append(split, fmt.Sprintf("large/%02d", lane))
	}
	t.do(split...)
	var reads, deletes [][]string
	var want []string
	fill := func() {
		for refusals, end := 0, now()+5*time.Minute; refusals < 200; {
			t.need("never-full", now() < end)
			var writes [][]string
			for range 20 {
				serial++
				key := fmt.Sprintf("large/%02d/%d", t.r.IntN(32), serial)
				writes = append(writes, words("SET", key, fmt.Sprintf("R%d:100000", serial)))
			}
			ops, _ := pick(t.r, t.all()...).redis(never, writes...)
			for _, o := range ops {
				deletes = append(deletes, words("DEL", o.Words[1]))
				switch o.Reply {
				case "OK":
					reads, want, refusals = append(reads, words("GET", o.Words[1])), append(want, "$"+o.Words[2]), 0
				case "TRYAGAIN":
					reads, want, refusals = append(reads, words("GET", o.Words[1])), append(want, "nil"), refusals+1
				}
			}
			if refusals > 0 {
				time.Sleep(300 * time.Millisecond)
			}
		}
	}
	outgrow := func(fault func()) func() {
		return func() {
			fill()
			say("   %s: the disks were full after %d writes", t.name, len(deletes))
			fault()
			t.expectAll("wrong-value", reads, func(i int) string { return want[i] })
			fill() // a restart gives some room back, and the deletes must do without it
			t.insistAll(deletes)
			reads, deletes, want = nil, nil, nil
		}
	}
	t.inflict(outgrow(t.killAll), outgrow(func() { t.on(t.few).FalseStarts() }), outgrow(t.emptyMountedDisk))
	t.audit()
}
