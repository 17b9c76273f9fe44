package host

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	sampleEvery = 13 // a prime, so as not to fall into step with a client's pattern
	sampleKeys  = 128
)

// traffic counts a range's commands, and keeps some of their keys.
type traffic struct {
	reads, writes atomic.Uint64
	loads         atomic.Uint64 // those of the reads and writes that belong to imports
	cartWrites    atomic.Uint64 // those of the writes that belong to carts and adjustments
	// There are two samples, so that looking at a range cannot change where or when it splits.
	toSplit, toShow sample
}

// trafficTally counts one batch's commands to a range, so that the range's counters change once.
type trafficTally struct {
	of            *traffic
	before        uint64 // the range's commands when the tally was opened
	reads, writes uint64
	cartWrites    uint64
	audits        uint64 // reads that count for the node alone
}

func (t *traffic) open() trafficTally {
	return trafficTally{of: t, before: t.reads.Load() + t.writes.Load()}
}

// count keeps the reads of an audit of carts apart. That has passed a range within seconds, so it is no reason to move
// or split one. But it fills the node's queues as callers do, and they are refused unless the node allows for it.
func (t *trafficTally) count(c *command.Call, writes bool) {
	n := uint64(len(c.Commands))
	if op := c.Commands[0].Op; op == command.CartList || op == command.CartPeek {
		t.audits += n
		return
	}
	if writes {
		t.writes += n
	} else {
		t.reads += n
	}
	if op := c.Commands[0].Op; op == command.StockLoad || op == command.LoadCheck {
		t.of.loads.Add(n)
	} else if writes && (op.Cart() || op.Internal()) {
		t.cartWrites += n
	}
	if (t.before+t.reads+t.writes)%sampleEvery < n {
		t.of.toSplit.offer(c.Key)
		t.of.toShow.offer(keyToShow(c))
	}
}

// keyToShow returns "" for a listing or a feed, whose start need be no key.
func keyToShow(c *command.Call) string {
	switch c.Commands[0].Op {
	case command.Scan, command.CartScan, command.ScanAt, command.FeedSweep, command.ArchiveSweep, command.CartsUnderWay:
		return ""
	}
	return c.Key
}

func (t *trafficTally) close() {
	if t.reads > 0 {
		t.of.reads.Add(t.reads)
	}
	if t.writes > 0 {
		t.of.writes.Add(t.writes)
	}
	if t.cartWrites > 0 {
		t.of.cartWrites.Add(t.cartWrites)
	}
}

type sample struct {
	wanted atomic.Bool
	mu     sync.Mutex
	keys   []string
}

func (s *sample) offer(key string) {
	if !s.wanted.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys = append(s.keys, strings.Clone(key))
	s.wanted.Store(len(s.keys) < sampleKeys)
}

func (s *sample) take() (keys []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys, s.keys = s.keys, nil
	s.wanted.Store(true)
	return keys
}

// Sample returns the keys of some of the requests to a range that followed the
// last call. A range that nobody asks about keeps no keys, or no new ones.
func (h *Host) Sample(id keyspace.RangeID) []string {
	if g := h.ranges.group(id); g != nil {
		return g.traffic.toSplit.take()
	}
	return nil
}

// SampleForDisplay is a second Sample, for people to look at.
func (h *Host) SampleForDisplay(id keyspace.RangeID) []string {
	if g := h.ranges.group(id); g != nil {
		return g.traffic.toShow.take()
	}
	return nil
}

// Traffic is the commands that a replica has served since the process started.
type Traffic struct {
	Range         keyspace.RangeID
	Reads, Writes uint64
}

// Traffic lists the replicas that have served any command, in order of range id. It disturbs none of them.
func (h *Host) Traffic() (readCount []Traffic) {
	for _, g := range h.ranges.all() {
		if t := (Traffic{g.id, g.traffic.reads.Load(), g.traffic.writes.Load()}); t.Reads+t.Writes > 0 {
			readCount = append(readCount, t)
		}
	}
	return readCount
}
