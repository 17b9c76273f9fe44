//go:build linux

package main

import (
	"strings"
	"testing"
	"time"
)

func TestAYoungStaleIsExcusedOnlyWhereAPauseHidesItsAge(t *testing.T) {
	const s = time.Second
	long, short := Span{10 * s, 30 * s}, Span{25 * s, 30 * s}
	for _, c := range []struct {
		name      string
		pause     Span
		stale     Op
		isExcused bool
	}{
		{"it was sent during the pause", long, Op{Via: "redis-n1", Call: 28 * s, Ret: 31 * s}, true},
		{"it followed on the same gRPC connection", long, Op{Via: "grpc-n1", Call: 31 * s, Ret: 31 * s}, true},
		{"it followed a Redis backlog", long, Op{Via: "redis-n1", Call: 33 * s, Ret: 33 * s, Backlog: Span{12 * s, 31 * s}}, true},
		{"the backlog was gone before the pause", long, Op{Via: "redis-n1", Call: 33 * s, Ret: 33 * s, Backlog: Span{s, 2 * s}}, false},
		{"the gRPC connection was a new one", long, Op{Via: "grpc-n1", Call: 33 * s, Ret: 33 * s}, false},
		{"the pause was shorter than the window", short, Op{Via: "redis-n1", Call: 28 * s, Ret: 31 * s}, false},
		{"it came before the pause", long, Op{Via: "redis-n1", Call: 5 * s, Ret: 6 * s}, false},
		{"it ended its socket's bytes", long, Op{Via: "redis-n1", Call: 28 * s, Ret: 31 * s, Dated: true}, false},
		{"it ended them behind a backlog", long, Op{Via: "redis-n1", Call: 33 * s, Ret: 33 * s, Dated: true, Backlog: Span{12 * s, 31 * s}}, true},
		{"its connection should have been closed", long, Op{Via: "redis-n1", Call: 200 * s, Ret: 200 * s, Backlog: Span{12 * s, 31 * s}}, false},
		{"another node gave it", long, Op{Via: "redis-n2", Call: 28 * s, Ret: 31 * s}, false},
		{"the Go client gave it", long, Op{Via: "go", Call: 28 * s, Ret: 31 * s}, false},
	} {
		r := newRecord(10 * s)
		r.notePause("n1", c.pause)
		for _, via := range []string{"redis-n1", "grpc-n1"} {
			r.add(&Op{Words: []string{"STOCK.ADD", via, "1", "i"}, Reply: ":1", Via: via, Call: 31 * s, Ret: 32 * s})
		}
		c.stale.Words, c.stale.Reply = strings.Fields("STOCK.ADD k 1 i"), "STALE"
		r.add(&c.stale)
		if r.check(); (r.Broken["P31 early-stale"] == nil) != c.isExcused {
			t.Errorf("%s: got %v", c.name, r.Broken)
		}
	}
}

func TestTheExcuseEndsThoughTheNodeNeverServesAWriteAgain(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		name, via, command string
		pauses             []Span
		staleAt            []time.Duration
		isExcused          bool
	}{
		{"Redis, just after waking", "redis-n1", "STOCK.ADD k 1 i", []Span{{10 * s, 30 * s}}, []time.Duration{31 * s}, true},
		{"Redis, long after waking", "redis-n1", "STOCK.ADD k 1 i", []Span{{10 * s, 30 * s}}, []time.Duration{40 * s}, false},
		{"Redis, after a second pause", "redis-n1", "STOCK.ADD k 1 i", []Span{{10 * s, 30 * s}, {31 * s, 38 * s}}, []time.Duration{39 * s}, true},
		{"Redis, long after a brief pause", "redis-n1", "STOCK.ADD k 1 i", []Span{{10 * s, 11 * s}}, []time.Duration{40 * s}, false},
		{"a read", "redis-n1", "STOCK.GET k", []Span{{10 * s, 30 * s}}, []time.Duration{31 * s}, false},
		{"gRPC, whose first write came late", "grpc-n1", "STOCK.ADD k 1 i", []Span{{10 * s, 30 * s}}, []time.Duration{60 * s, 62 * s}, true},
		{"gRPC, on a connection left open", "grpc-n1", "STOCK.ADD k 1 i", []Span{{10 * s, 30 * s}}, []time.Duration{31 * s, 40 * s}, false},
	} {
		r := newRecord(10 * s)
		for _, pause := range c.pauses {
			r.notePause("n1", pause)
		}
		for _, at := range c.staleAt {
			r.add(&Op{Words: strings.Fields(c.command), Reply: "STALE", Via: c.via, Call: at, Ret: at})
		}
		if r.check(); (r.Broken["P31 early-stale"] == nil) != c.isExcused {
			t.Errorf("%s: got %v", c.name, r.Broken)
		}
	}
}
