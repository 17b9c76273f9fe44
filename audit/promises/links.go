//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/harness/faults"
)

// This file has the faults of links that are neither whole nor cut, of detours, and of a node that runs twice.

// spoil applies the end of a rule to the packets between the nodes and any other node, both ways.
func (s Stage) spoil(rule string, nodes ...*Node) {
	var rules []string
	for _, n := range nodes {
		rules = append(rules, fmt.Sprint("ct mark ", n.port, " ", rule))
		for _, end := range []string{"dport", "sport"} {
			rules = append(rules, fmt.Sprintf("ct mark != 0 tcp %s %d %s", end, n.listen.Load(), rule))
		}
	}
	s.filter(rules...)
}

func (s Stage) lossyLinks() {
	s.spoil(fmt.Sprintf("numgen random mod 100 < %d drop", pick(s.r, 2, 10, 30)), s.few...)
	s.wait(2, 4)
	s.serves("P39", "lossy-links")
	s.wait(4, 10)
	s.mend()
}

func (s Stage) narrowLinks() {
	s.spoil(fmt.Sprintf("limit rate over %d kbytes/second drop", pick(s.r, 100, 500)), s.few...)
	s.wait(2, 4)
	s.serves("P39", "narrow-links")
	s.wait(4, 10)
	s.mend()
}

// resetLinks breaks connections at random, the Go client's too, so that requests and answers are lost on the way and sent again.
func (s Stage) resetLinks() {
	for _, n := range s.all() {
		for _, end := range []string{"dport", "sport"} {
			s.filter(fmt.Sprintf("tcp %s %d numgen random mod %d 0 reject with tcp reset", end, n.listen.Load(), pick(s.r, 100, 500, 3000)))
		}
	}
	s.wait(8, 14)
	s.mend()
}

// detour cuts one link, and leaves timely repeats with the nodes that pass commands round it, which stand still until the window has passed.
func (s Stage) detour() {
	door, far, others := s.few[0], s.rest[0], slices.Concat(s.few[1:], s.rest[1:])
	s.cut([]*Node{door}, []*Node{far})
	s.listsProblems("dead-link-not-listed", true, 15*time.Second)
	first := now()
	booked := s.book(door, s.deliveries(100))
	time.Sleep(first + s.window()*8/10 - now())
	s.pause(true, others...)
	go door.redis(first+s.window()-300*time.Millisecond, booked...)
	time.Sleep(first + s.window()*pick[time.Duration](s.r, 11, 23, 34)/10 - now())
	s.pause(false, others...)
	for range 4 { // and then the way round comes and goes
		s.wait(1, 2)
		n := pick(s.r, others...)
		s.kill(n)
		s.start(n)
	}
	s.mend()
}

// runTwice starts a copy of a node that is paused or cut off. Both are then up, and take commands, until the copy is destroyed.
func (s Stage) runTwice() {
	original := s.few[0]
	s.copyDisk(original)
	twin := s.newNode()
	twin.supervised.Store(true)
	shell(fmt.Sprintf("mv %s %s", faults.SavedFolder(original.data), twin.data))
	if s.r.IntN(2) == 0 {
		s.pause(true, original)
	} else {
		s.cut(s.few[:1], s.all())
	}
	s.start(twin)
	s.wait(5, 18)
	s.pause(false, original)
	s.mend()
	s.wait(1, 8)
	s.retire(twin)
}

// retire destroys the newest node.
func (s Stage) retire(n *Node) {
	s.kill(n)
	s.mu.Lock()
	s.nodes = s.nodes[:len(s.nodes)-1]
	s.mu.Unlock()
	os.RemoveAll(n.data)
}

// cutOff requires that a load balancer is told of a node that is cut off, and of its return, and that status names it meanwhile.
func (s Stage) cutOff() {
	n := s.few[0]
	s.cut(s.few[:1], slices.Concat(s.few[1:], s.rest))
	s.wait(4, 5)
	s.judge("P63", "serving-while-cut-off", !s.probe(n, "/servingz"), "%s at %v", n.name, now())
	out, whole := s.larch("status", "--wait", "2s")
	s.judge("P38", "whole-while-cut-off", !whole, "%s at %v: %s", n.name, now(), out)
	s.listsProblems("cut-off-not-listed", true, 5*time.Second)
	s.mend()
	s.judge("P63", "not-serving-again", soon(time.Minute, func() bool { return s.probe(n, "/servingz") }), "%s at %v", n.name, now())
}
