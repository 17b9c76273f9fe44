//go:build linux

package main

import (
	"slices"
	"time"
)

// This file decides whether a STALE that is younger than the id window is one that docs/time.md allows.

const (
	// shortestStandstill is the shortest pause that keeps a node from dating what comes meanwhile.
	// A node counts a pause from its last look at a socket, so it may also take one for that much longer.
	shortestStandstill = time.Second
	// backlogBytes is the most that a frozen connection may have unread without its later writes counting as old.
	backlogBytes = 16 << 10
	// segmentBytes fit in one TCP segment on any link that the recorder makes.
	segmentBytes = 1 << 10
	// longestFreeze is how long a node may keep a frozen connection open.
	longestFreeze = 2 * time.Minute
)

// A Pause is a time for which one node stood still.
type Pause struct {
	Span
	Node string
	// Reopened is, by Op.Via, when the node first answered a write that was sent after the pause. A frozen connection
	// applies no write. So the node was then accepting Redis connections again, or its one gRPC connection was a new one.
	Reopened map[string]time.Duration
	// FirstGRPCStale is when the node first answered STALE by gRPC after the pause. It must then close that connection.
	FirstGRPCStale time.Duration
}

func (r *Record) notePause(node string, span Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if span.To-span.From >= shortestStandstill {
		r.Pauses = append(r.Pauses, Pause{Span: span, Node: node})
	}
}

// findReopenings fills in each Pause.Reopened and Pause.FirstGRPCStale, once the record is complete.
func (r *Record) findReopenings() {
	for i := range r.Pauses {
		p := &r.Pauses[i]
		p.Reopened = map[string]time.Duration{"redis-" + p.Node: never, "grpc-" + p.Node: never}
		p.FirstGRPCStale = never
		for _, ops := range r.Keys {
			for _, o := range ops {
				if o.Call > p.To && o.Ret < p.Reopened[o.Via] && o.idempotent() && o.answered() {
					p.Reopened[o.Via] = o.Ret
				}
				if o.Via == "grpc-"+p.Node && o.Reply == "STALE" && o.Ret > p.To {
					p.FirstGRPCStale = min(p.FirstGRPCStale, o.Ret)
				}
			}
		}
	}
}

// ranFor returns how much of a span a node spent outside its pauses.
func (r *Record) ranFor(node string, span Span) time.Duration {
	ran := span.To - span.From
	for _, p := range r.Pauses {
		if p.Node == node {
			ran -= max(0, min(p.To, span.To)-max(p.From, span.From))
		}
	}
	return ran
}

// pauseHidesAge reports whether the node that answered a write could not tell it from one that had waited out the window.
// Each excuse ends in bounded time, so that a node which answers nothing but STALE after a pause is found out.
func (r *Record) pauseHidesAge(o *Op) bool {
	return !o.read() && slices.ContainsFunc(r.Pauses, func(p Pause) bool {
		reopened, isViaNode := p.Reopened[o.Via]
		beganAWindowAgo := o.Ret-p.From >= r.Window-shortestStandstill
		awakeFor := r.ranFor(p.Node, Span{p.To, o.Call})
		switch {
		case !isViaNode || !beganAWindowAgo || awakeFor > longestFreeze+answerWithin:
			return false
		case o.Via == "grpc-"+p.Node:
			return o.Call < reopened && r.ranFor(p.Node, Span{p.FirstGRPCStale, o.Call}) <= answerWithin
		case o.Backlog.From < p.To && p.From < o.Backlog.To:
			return true
		default: // it may have come before the node looked at its socket again
			return !o.Dated && o.Call < reopened && awakeFor <= answerWithin
		}
	})
}
