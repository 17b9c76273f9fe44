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
