//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/larchkv/larch/internal/harness/faults"
)

// This file connects the catalogue of package faults to the recorder's processes and firewall.

// on returns a stage for the catalogue's faults. The harm stands while the steps of meanwhile run, in order.
func (s Stage) on(victims []*Node, meanwhile ...func()) faults.Stage[*Node] {
	// A fault that needs one of the others takes the first, and the judges expect that to be the first of the rest.
	others := slices.Clone(s.rest)
	others = append(others, without(s.all(), others)...)
	return faults.Stage[*Node]{
		Lab: controls{s}, Ctx: context.Background(), Random: s.r, Copy: faults.CopyFiles,
		Victims: victims, Others: without(others, victims),
		Meanwhile: func() {
			for _, step := range meanwhile {
				step()
			}
		},
	}
}

func without(nodes, leftOut []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return slices.Contains(leftOut, n) })
}

// waiting and serving are wait and serves, as steps for on.
func (s Stage) waiting(least, most float64) func()    { return func() { s.wait(least, most) } }
func (s Stage) serving(promises, fault string) func() { return func() { s.serves(promises, fault) } }

func (s Stage) copyDisk(nodes ...*Node)          { s.on(nodes).SaveFolders(nodes...) }
func (s Stage) restoreDisk(nodes ...*Node)       { s.on(nodes).RestoreFolders(nodes...) }
func (s Stage) emptyDisk(nodes ...*Node)         { s.on(nodes).EraseFolders(nodes...) }
func (s Stage) witnessAway(spoil func(...*Node)) { s.on(s.few, s.waiting(4, 8)).WitnessAway(spoil) }
func (s Stage) storm(count int, reboots bool)    { s.on(s.all()).Storm(count, reboots) }

// reboot takes from stopped nodes what a machine's restart would: the marks, and the monotonic clock's reading.
func (s Stage) reboot(nodes ...*Node) {
	for _, n := range nodes {
		os.RemoveAll(n.data + ".marks")
		n.uptime = pick(s.r, 0, 7, 100, 100000)
	}
}

// controls is a cluster, as the catalogue reaches it.
type controls struct{ s Stage }

func (c controls) Kill(nodes ...*Node)          { c.s.kill(nodes...) }
func (c controls) Stop(nodes ...*Node)          { c.s.stop(syscall.SIGTERM, nodes...) }
func (c controls) StopForReboot(nodes ...*Node) { c.s.stop(syscall.SIGUSR1, nodes...) }
func (c controls) Start(nodes ...*Node)         { c.s.start(nodes...) }
func (c controls) AwaitReady(n *Node)           { c.s.ready(n) }
func (c controls) Pause(nodes ...*Node)         { c.s.pause(true, nodes...) }
func (c controls) Resume(nodes ...*Node)        { c.s.pause(false, nodes...) }
func (c controls) ResetMachines(nodes ...*Node) { c.s.reboot(nodes...) }

func (controls) Folders(n *Node) (data, marks string) { return n.data, n.data + ".marks" }
func (controls) Abort(err error)                      { must(false, err) }

// NoteHarmedDisk does nothing: the recorder holds a node with a harmed disk to the same limits as any other.
func (controls) NoteHarmedDisk(*Node) {}

func (controls) LimitFreeSpace(n *Node, bytes int64) (lift func()) {
	n.free(bytes)
	return func() { n.free(plenty) }
}

// ChangeAddresses gives each node the address of the next, and the last a new one.
func (c controls) ChangeAddresses(nodes ...*Node) {
	port := int64(c.s.port + 500 + int(now().Seconds())%500)
	for _, n := range slices.Backward(nodes) {
		port = n.listen.Swap(port)
	}
}

// impairments numbers the firewall's chains. Each impairment has its own, so that it can be healed alone.
var impairments atomic.Int64

func (c controls) Impair(i faults.Impairment[*Node]) (heal func()) {
	must(i.Delay == 0, "the firewall can lose packets, but not delay them")
	if i.From == nil {
		i.From = without(c.s.all(), i.To)
	} else if i.To == nil {
		i.To = without(c.s.all(), i.From)
	}
	rules := dropRules(i.From, i.To)
	if i.BothWays {
		rules = append(rules, dropRules(i.To, i.From)...)
	}
	chain := fmt.Sprint("ip check impairment", impairments.Add(1))
	script := fmt.Sprintf("add chain %s { type filter hook input priority 0; };", chain)
	for _, rule := range rules {
		script += fmt.Sprintf("add rule %s %s;", chain, rule)
	}
	shell("nft '" + script + "'")
	return func() { shell(fmt.Sprintf("nft 'flush chain %s; delete chain %[1]s'", chain)) }
}
