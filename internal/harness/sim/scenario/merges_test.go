package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/server/core"
)

// merge removes the boundary at a key. In the background it asks only once, and returns when the right range freezes.
func (s *story) merge(l line) string {
	key := l.word(0)
	ranges := s.Ranges()
	left := ranges[slices.IndexFunc(ranges, func(d *keyspace.Descriptor) bool { return d.End == key })]
	if !l.HasArg("background") {
		s.insist(func() keyspace.RangeID { return left.ID },
			func(m *core.Member, _ *keyspace.Descriptor, done func(error)) { m.Merge(key, done) })
		return ""
	}
	var refusal error
	leader, _ := s.Leader(left.ID)
	right, freezes := s.RangeOf(key), leader.Events[observe.RangeFrozen]
	leader.Do(func(m *core.Member) { m.Host.Merge(left, right, func(err error) { refusal = err }) })
	s.Await(100*time.Microsecond, limit, func() bool {
		return refusal != nil || leader.Events[observe.RangeFrozen] > freezes
	})
	if refusal != nil {
		return refusal.Error()
	}
	return ""
}

// listRanges shows the ranges of the cluster, or one node's replicas.
func (s *story) listRanges(l line) string {
	_ = s.Lagging() // which has the audit look at every node
	ranges := s.Ranges()
	if l.HasArg("count") {
		return fmt.Sprint(len(ranges) - 1)
	} else if len(l.CmdArgs) > 0 {
		ranges = nil
		for _, status := range s.machine(l, 0).Replicas() {
			ranges = append(ranges, status.Range)
		}
	}
	var shown []string
	for _, d := range ranges {
		if d.IsFrozen() {
			shown = append(shown, d.Span.String()+" frozen")
		} else if !d.IsDirectory() {
			shown = append(shown, d.Span.String())
		}
	}
	return strings.Join(shown, ", ")
}

// browse reads a thousand keys evenly, at a rate and for a time.
func (s *story) browse(l line) string {
	const period = 20 * time.Millisecond
	for end := s.Now() + l.duration("for", 0); s.Now() < end && s.Failure() == nil; s.Run(period) {
		for range arg(l, "rate", 0) / int(time.Second/period) {
			read := command.Request{Key: fmt.Sprintf("k%03d", s.IntN(1000)), Commands: []command.Command{{Op: command.Get}}}
			s.client.Submit([]*command.Call{{Request: read, Caller: command.CallerFunc(func(*command.Call) {})}})
		}
	}
	return ""
}
