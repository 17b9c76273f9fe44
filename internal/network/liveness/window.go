package liveness

import (
	"slices"
	"time"
)

const (
	// The window, of about 2.2 s, is in three parts. A node must be slow in each: one
	// hiccup cannot do that, and stalls of half a second in every second do.
	parts, partProbes = 3, 32
	window            = parts * partProbes
	// A part's delay is that which so many of its probes reach: about one in six.
	lateProbes = 5

	unanswered = -1
)

// reading is the node's own state when it sent a probe.
type reading struct {
	at time.Duration
	Vitals
}

// vitals is the readings of the window, by the probes' numbers.
type vitals struct {
	readings    [window]reading
	next, count uint64
}

// note adds a reading, and returns its number.
func (v *vitals) note(r reading) uint64 {
	v.readings[v.next%window] = r
	v.next, v.count = v.next+1, min(v.count+1, window)
	return v.next - 1
}

// forget keeps only the newest reading.
func (v *vitals) forget() { v.count = 1 }

// sent returns when a probe left, if it is still in the window.
func (v *vitals) sent(number uint64) (time.Duration, bool) {
	return v.readings[number%window].at, number < v.next && number >= v.next-v.count
}

// change is the difference between the window's two ends. It takes some time, even if the clock has stood still.
func (v *vitals) change() reading {
	first, last := v.readings[(v.next-v.count)%window], v.readings[(v.next-1)%window]
	return reading{max(last.at-first.at, 1), Vitals{
		CPUTime: last.CPUTime - first.CPUTime, Commands: last.Commands - first.Commands,
		DiskReads: last.DiskReads - first.DiskReads, DiskReadTime: last.DiskReadTime - first.DiskReadTime,
	}}
}

func (v *vitals) rate() float64 { c := v.change(); return float64(c.Commands) / c.at.Seconds() }

func (v *vitals) newest() reading { return v.readings[(v.next-1)%window] }

// cpuShare is the process's share of the cores that it can use.
func (v *vitals) cpuShare() float64 {
	c := v.change()
	return float64(c.CPUTime) / float64(c.at) / float64(max(v.newest().Cores, 1))
}

// isSaturated reports whether the node's processors have been full at any time in the window. Its answers still count
// as late for a while after it has been relieved.
func (v *vitals) isSaturated() bool {
	for number := v.next - v.count; number < v.next; number++ {
		if v.readings[number%window].Occupied >= saturatedShare {
			return true
		}
	}
	return false
}

// isKeptOffCores reports whether the node's timers are late for some other reason than the work on its machine.
func (v *vitals) isKeptOffCores() bool {
	return v.starved(stoppedTimers) || v.starved(lateTimers) && !v.isSaturated()
}

// readTime is the mean time of a read from the disk.
func (v *vitals) readTime() time.Duration {
	c := v.change()
	return c.DiskReadTime / time.Duration(max(c.DiskReads, 1))
}

// starved reports whether the probes have taken so many times as long to send as they should, and not because the node's cores were busy.
func (v *vitals) starved(times float64) bool {
	return v.hasLateTimers(times) && v.cpuShare() < starvedShare
}

func (v *vitals) hasLateTimers(times float64) bool {
	return float64(v.change().at) > float64(v.count-1)*float64(probePeriod)*times
}

// history is how one neighbour has answered the probes of the window.
type history struct {
	probes         int // that it has been sent, without a gap
	answers, syncs [window]time.Duration
	verdict        verdict
}

func (h *history) expect(number uint64) {
	h.answers[number%window], h.syncs[number%window] = unanswered, 0
	h.probes++
}

func (h *history) answer(number uint64, took, syncing time.Duration) {
	if i := number % window; h.answers[i] == unanswered {
		h.answers[i], h.syncs[i] = took, syncing
	}
}

// delays sums up a full window, just before its newest probe is sent. One that is unanswered counts with its age.
// The round trip that distance explains is left out.
func (h *history) delays(v *vitals, now, distance time.Duration) (answers, syncs delay) {
	var took, syncing [window]time.Duration
	for i := range uint64(window - 1) {
		at := (v.next + i) % window
		took[i], syncing[i] = h.answers[at], h.syncs[at]
		if took[i] == unanswered {
			took[i] = now - v.readings[at].at
		}
		took[i] = max(took[i]-distance, 0)
	}
	return delayOf(took[:]), delayOf(syncing[:])
}

// delay sums up a window.
type delay struct {
	steady, usual time.Duration // the least and the median of its parts' delays
	floor         time.Duration // the quickest probe of its middle part
}

func delayOf(samples []time.Duration) delay {
	var delays []time.Duration
	for part := range slices.Chunk(samples, partProbes) {
		slices.Sort(part)
		delays = append(delays, part[partProbes-lateProbes])
	}
	slices.Sort(delays)
	return delay{steady: delays[0], usual: delays[parts/2], floor: samples[parts/2*partProbes]}
}
