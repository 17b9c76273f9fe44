//go:build linux

package main

import (
	"sync"
	"syscall"
	"time"
)

// This file changes the build that nodes run, by the steps of docs/operations.md.

// build is the binary for the cluster's verbs, and for the nodes that have none of their own.
func (c *Cluster) build() string {
	if binary := c.binary.Load(); binary != nil {
		return *binary
	}
	return *program
}

// restartWith stops the nodes in turn, in any way, and starts them with a binary. "" stands for the cluster's.
func (s Stage) restartWith(binary string, nodes ...*Node) {
	for _, n := range nodes {
		s.stop(pick(s.r, syscall.SIGTERM, syscall.SIGKILL), n)
		n.binary = binary
		s.start(n)
		s.ready(n)
	}
}

// mixedBuilds has some nodes run the next build through a storm and the rebuilding of a disk, and takes them back.
func (s Stage) mixedBuilds() {
	some := pick(s.r, s.few, s.rest)
	s.restartWith(*nextProgram, some...)
	s.storm(6, false)
	s.larch("status", "--wait", "60s")
	s.kill(s.few[0])
	s.emptyDisk(s.few[0])
	s.start(s.few[0])
	s.ready(s.few[0])
	s.larch("status", "--wait", "60s")
	s.restartWith("", some...)
}

// upgrade rolls forward, back and forward, and kills nodes while it finalizes. Later faults meet the next build.
func (s Stage) upgrade() {
	for _, binary := range []string{*nextProgram, "", *nextProgram} {
		s.restartWith(binary, s.all()...)
		s.storm(2, false)
	}
	s.larch("status", "--wait", "60s")
	s.binary.Store(nextProgram)
	var interrupted sync.WaitGroup
	interrupted.Go(func() { s.larch("upgrade", "finalize", "--wait", "3s") })
	s.wait(0.05, 0.8)
	some := pick(s.r, s.few, s.rest, s.all())
	s.kill(some...)
	s.wait(0, 3)
	s.start(some...)
	interrupted.Wait()
	s.larch("status", "--wait", "60s")
	out, finalized := s.larch("upgrade", "finalize", "--wait", "60s")
	s.judge("P69", "not-finalized", finalized, "at %v: %s", now(), out)
}

// rollingUpgrade goes forward, back and forward again beside merges, and finalizes. No command may be refused.
func (t *Trial) rollingUpgrade() {
	w := t.watch(3)
	defer w.finish()
	finishMerges := t.keepMerging(earlyKey)
	roll := func(binary string, nodes ...*Node) {
		for _, n := range nodes {
			w.serving("calm", t.all(), func() { t.wait(1, 2); t.do("node", "can-stop", n.addr(0), "--wait", "60s") })
			w.stopAsPlanned(syscall.SIGTERM, n, t.all())
			n.binary = binary
			w.serving("start", except(t.all(), n), func() { t.start(n); w.admit(n) })
		}
	}
	t.binary.Store(nextProgram)
	roll(*nextProgram, t.rest...)
	out, finalized := t.larch("upgrade", "finalize", "--wait", "3s")
	t.expect("finalized-beside-old-build", !finalized, out)
	roll(*nextProgram, t.few...)
	roll(*program, t.all()...)
	roll(*nextProgram, t.all()...)
	w.serving("finalize", t.all(), func() { t.do("upgrade", "finalize", "--wait", "60s") })

	n := t.few[0]
	w.stopAsPlanned(syscall.SIGTERM, n, t.all())
	w.serving("too-late-to-go-back", t.rest, func() {
		n.binary = *program
		n.supervised.Store(true)
		t.start(n)
		t.expect("old-build-runs", soon(10*time.Second, func() bool { return !n.running() }), n.name)
		t.kill(n)
		n.supervised.Store(false)
		n.binary = *nextProgram
		t.start(n)
		w.admit(n)
	})
	finishMerges()
	w.serving("calm", t.all(), t.audit)
}

// lastRelease kills a cluster of the last release under load, and goes on from its folders with this build.
func (t *Trial) lastRelease() {
	if *lastProgram == "" {
		say("%s is left out, for want of --last-binary", t.name)
		return
	}
	t.binary.Store(lastProgram)
	t.open(3)
	t.wait(5, 10)
	t.kill(t.all()...)
	t.binary.Store(program)
	t.start(t.all()...)
	t.settle()
	t.do("merge", "b", "c", "d", "e", "f")
	t.audit()
	for lane := range lanes {
		reply := t.few[0].ask("STOCK.ADD", t.key(lane, 0), "1", "delivery")
		t.expect("id-forgotten", reply == ":1", t.key(lane, 0), reply)
	}
}
