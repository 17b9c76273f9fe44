//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// This file has the trials of `larch recover`, used rightly and wrongly.

// briefSilence spares a trial the 30 s for which a node must otherwise have been silent before it is given up.
const briefSilence = "--silence=1s"

// rebuild is what an operator must do with nodes that were given up.
func (t *Trial) rebuild(nodes ...*Node) {
	t.kill(nodes...)
	t.emptyDisk(nodes...)
	t.start(nodes...)
}

func (t *Trial) servedBy(n *Node, within time.Duration) bool {
	return t.unserved(n, t.before, now()+within) == nil
}

// reachOnly hides all other nodes from the operator, until the links are mended.
func (t *Trial) reachOnly(n *Node) {
	for _, hidden := range t.all() {
		if hidden != n {
			t.filter(fmt.Sprint("ct mark 0 tcp dport ", hidden.listen.Load(), " reject with tcp reset"))
		}
	}
}

// lostMajority goes on from a node that has missed writes and splits. The other two come back empty, as they should, or on their old folders.
func (t *Trial) lostMajority(oldFolders bool) {
	t.open(3)
	survivor, settled := t.few[0], t.settle()
	t.door.Store(t.rest[0])
	t.kill(survivor)
	if t.r.IntN(3) > 0 {
		t.do("split", keyName(0, 50), keyName(2, 50), keyName(4, 5000))
	}
	t.wait(1, 3)
	t.kill(t.rest...)
	t.excused = []Span{{settled, now()}}
	t.door.Store(survivor)
	t.start(survivor)
	t.wait(3, 4)
	plan := t.do("recover", "--dry-run")
	t.expect("names-no-risk", strings.Contains(plan, "lost"), plan)
	t.larch("recover") // which nobody confirms
	t.expect("acts-untold", len(t.unserved(survivor, t.before, now()+time.Second)) == len(t.before))
	t.do("recover", "--yes", briefSilence)
	t.need("not-served", t.servedBy(survivor, time.Minute))
	t.wait(1, 3)
	if oldFolders {
		t.start(t.rest...)
		t.door.Store(nil) // whatever those two acknowledge must not be lost either
		t.wait(6, 8)
		t.need("not-served", t.servedBy(survivor, 20*time.Second))
	}
	t.rebuild(t.rest...)
	t.audit()
}

// stopWaiting frees a node that has rebooted while another was away. The absent one later returns with all that it had.
func (t *Trial) stopWaiting(oldDisk bool) {
	t.open(3)
	rebooted, absent, unaware, settled := t.few[0], t.rest[0], t.rest[1], t.settle()
	t.copyDisk(rebooted)
	t.kill(unaware)
	for range t.r.IntN(4) { // each costs an election
		t.kill(rebooted)
		t.wait(1.5, 2)
		t.start(rebooted)
		t.need("not-served", t.servedBy(absent, 30*time.Second))
	}
	t.wait(1, 2)
	t.kill(absent, rebooted)
	if t.reboot(rebooted); oldDisk {
		t.restoreDisk(rebooted)
		t.excused = []Span{{settled, now()}}
	}
	t.start(rebooted, unaware)
	t.wait(4, 5)
	if oldDisk { // a copy does not count towards a majority, so the absent node may have to be given up
		t.do("recover", "--yes", briefSilence)
	} else {
		t.do("recover", "--excuse")
	}
	t.need("not-served", t.servedBy(unaware, time.Minute))
	t.wait(1, 3)
	t.start(absent)
	t.wait(5, 6)
	if oldDisk {
		t.rebuild(absent)
	}
	t.audit()
}

// behindFirewall has an operator who reaches one node of a healthy cluster. No node is missing, so nothing may be lost.
func (t *Trial) behindFirewall() {
	t.open(3)
	t.larch("recover", "--yes", briefSilence)
	t.reachOnly(t.few[0])
	t.larch("recover", "--yes", briefSilence)
	t.wait(3, 5)
	t.mend()
	t.audit()
}

// inPartition has the operator on the side of one node that is merely cut off, and has been replaced. One side's writes must go, but none from before or after.
func (t *Trial) inPartition() {
	t.flags = []string{"--replace-after", "3s"}
	t.open(4)
	far, settled := t.few[0], t.settle()
	t.cut(t.few, t.rest)
	t.wait(1, 15)
	t.reachOnly(far)
	t.excused = []Span{{settled, never}}
	_, gaveUp := t.larch("recover", "--yes", briefSilence)
	t.wait(0.5, 2)
	t.mend()
	t.cut(t.few, t.rest[:1]) // the links do not all come back at one instant
	t.wait(1, 2)
	t.mend()
	t.wait(8, 9)
	if gaveUp {
		t.rebuild(t.rest...)
	}
	t.settle()
	t.excused[0].To = now()
	t.audit()
}

// besideNewcomer loses two nodes after a fourth has replaced the third. That comes back stale, and the operator lists only the first three.
func (t *Trial) besideNewcomer() {
	t.flags = []string{"--replace-after", "3s"}
	t.open(3)
	stale, usual := t.few[0], t.addrs()
	staleID := t.id(stale)
	t.kill(stale)
	newcomer := t.newNode()
	t.start(newcomer)
	t.door.Store(newcomer)
	var settled time.Duration
	t.need("not-replaced", soon(time.Minute, func() bool {
		settled = now()
		earlier := t.listing("--directory")
		time.Sleep(time.Second)
		later := t.listing("--directory")
		return earlier != nil && later != nil && behind(earlier, later) == "" && !slices.ContainsFunc(later, func(r Range) bool {
			return len(r.Replicas) != 3 || slices.ContainsFunc(r.Replicas, func(p Replica) bool { return fmt.Sprint("n", p.Node) == staleID })
		})
	}))
	t.kill(t.rest...)
	t.excused = []Span{{settled, now()}}
	t.start(stale)
	t.wait(12, 13)
	if _, agreed := t.larch("recover", "--yes", briefSilence, "--addr", usual); !agreed { // it may refuse, for want of the newcomer's address
		t.do("recover", "--yes", briefSilence, "--addr", newcomer.addr(0)+","+stale.addr(0))
	}
	t.need("not-served", t.servedBy(newcomer, time.Minute))
	for _, n := range t.rest {
		os.RemoveAll(n.data)
	}
	t.start(t.rest...)
	t.audit()
}

// afterNewDisk crashes a machine just after another's disk was replaced. The manual's remedy must lose nothing.
func (t *Trial) afterNewDisk() {
	t.open(5)
	emptied, crashed := t.few[0], t.rest[0]
	t.kill(emptied)
	t.emptyDisk(emptied)
	t.start(emptied)
	t.wait(0.2, 1.5)
	t.kill(crashed)
	t.reboot(crashed)
	t.start(crashed)
	t.wait(12, 13)
	status, _ := t.larch("status")
	t.expect("remedy-not-named", strings.Contains(status, "recover --excuse"), status)
	t.do("recover", "--excuse")
	t.audit()
}
