//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// This file changes the number of replicas, and takes zones away while ranges change their members.

// resize goes from three replicas to five or the other way, and back, each time in a storm.
func (s Stage) resize() {
	if len(s.all()) < 5 {
		out, accepted := s.larch("config", "set", "replicas", "5")
		s.judge("P60", "five-replicas-on-fewer-nodes", !accepted, "%s", out)
		return
	}
	for _, replicas := range []int{3 + 5 - s.replicas, s.replicas} {
		out, accepted := "", false
		soon(20*time.Second, func() bool { // five are rightly refused until the storm's victims are heard from
			out, accepted = s.larch("config", "set", "replicas", fmt.Sprint(replicas))
			return accepted
		})
		s.judge("P60", "resize-refused", accepted, "at %v: %s", now(), out)
		s.wait(0, 1)
		s.storm(5, false)
		if turnsBackHalfWay := replicas != s.replicas && s.r.IntN(3) == 0; !turnsBackHalfWay {
			s.awaitReplicas(replicas)
		}
	}
}

// awaitReplicas requires that every range has at least so many replicas once larch status --wait has succeeded.
// One that is moving has more.
func (s Stage) awaitReplicas(replicas int) {
	from := now()
	out, whole := s.larch("status", "--wait", "2m")
	if s.judge("P60", "not-resized", whole, "at %v: %s", now(), out) {
		for _, r := range s.ranges() {
			s.judge("P60 P38", "too-few-replicas", len(r.Replicas) >= replicas, "at %v: %+v", now(), r)
		}
		say("   every range had %d replicas after %.1f s", replicas, (now() - from).Seconds())
	}
}

// fiveAndBack changes the number of replicas beside merges. No command may be refused.
func (t *Trial) fiveAndBack() {
	w := t.watch(5)
	defer w.finish()
	finishMerges := t.keepMerging(earlyKey)
	w.serving("growing", t.all(), func() { t.do("config", "set", "replicas", "5"); t.awaitReplicas(5) })
	lost, left := t.rest[:2], slices.Concat(t.few, t.rest[2:])
	t.kill(lost...)
	time.Sleep(failover)
	w.servingFor("two-dead", left, 5*time.Second)
	w.serving("return", left, func() { t.start(lost...); w.admit(lost[0]); w.admit(lost[1]); t.settle() })
	w.serving("shrinking", t.all(), func() { t.do("config", "set", "replicas", "3"); t.awaitReplicas(3) })
	finishMerges()
	t.expect("too-many-replicas", soon(time.Minute, func() bool {
		return !slices.ContainsFunc(t.ranges(), func(r Range) bool { return len(r.Replicas) > 3 })
	}))
	w.serving("calm", t.all(), t.audit)
}

// zonesDuringMoves takes a zone away just after each change of members has begun. Every range must go on serving.
func (t *Trial) zonesDuringMoves() {
	t.openInZones()
	split := []string{"split"}
	for i := range 120 {
		split = append(split, keyName(i%lanes, 10*i))
	}
	t.do(split...)
	finishMerges := t.keepMerging(earlyKey)
	for range 2 {
		drained := t.id(pick(t.r, t.all()...))
		for _, change := range [][]string{
			{"node", "drain", drained},
			{"node", "activate", drained},
			{"config", "set", "replicas", "5"},
			{"config", "set", "replicas", "3"},
		} {
			t.settle()
			if change[1] == "drain" {
				go t.larch(change...) // it returns only when the moves are over
			} else {
				t.do(change...)
			}
			t.wait(0.3, 1.5)
			zone := t.r.IntN(3)
			lost, left := t.zone(zone)
			end := t.mend
			if t.r.IntN(2) == 0 {
				t.cut(lost, left)
			} else {
				t.kill(lost...)
				end = func() { t.start(lost...) }
			}
			t.expect("zone-has-a-majority", t.servedBy(pick(t.r, left...), 20*time.Second), change, "z", zone)
			sizes := map[int]int{}
			for _, r := range t.ranges() {
				sizes[len(r.Replicas)]++
			}
			say("%s: z%d was lost during %v; ranges by their number of replicas: %v", t.name, zone, change, sizes)
			end()
		}
	}
	finishMerges()
	t.audit()
}
