package node

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/server/core"
)

const (
	// sampledRanges are read at once, so that one range's trouble does not take every node out of a load balancer.
	sampledRanges = 16
	sampleTimeout = 2 * time.Second
	// sampleLasts bounds the reads that probes can cause, since anyone may send them.
	sampleLasts = 500 * time.Millisecond
)

// sample is the latest finding of whether the node can get any command answered.
type sample struct {
	mu       sync.Mutex
	at       time.Time
	answered bool
}

// notServing says why a load balancer should send the node no clients, if it should not.
// Unlike unready it depends on other nodes, so it would stall whoever restarts them in turn.
func (n *node) notServing() error {
	if err := n.unready(); err != nil {
		return err
	}
	if !n.tokens.sure() {
		return auth.ErrUnsure
	}
	s := &n.sample
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.at) > sampleLasts {
		s.answered = readsAnyRange(n.core.Member())
		s.at = time.Now()
	}
	if !s.answered {
		return errors.New("none of the ranges that this node tried has answered it")
	}
	return nil
}

// sampleOf returns ranges that are spread over the directory's list, and some more of those that are confined to a
// node's region. The latter go on serving while that region is cut off, however few of all ranges they are.
func sampleOf(
	fleet *directory.Fleet, ranges []*keyspace.Descriptor, self keyspace.NodeID,
) (sample []*keyspace.Descriptor) {
	ranges = slices.DeleteFunc(ranges, (*keyspace.Descriptor).IsDirectory)
	entry, _ := fleet.Node(self)
	confined := slices.DeleteFunc(slices.Clone(ranges), func(d *keyspace.Descriptor) bool {
		return entry.Region == "" || fleet.PlacementOf(d).ConfinedTo() != entry.Region
	})
	for _, list := range [][]*keyspace.Descriptor{ranges, confined} {
		count := min(len(list), sampledRanges)
		for i := range count {
			sample = append(sample, list[i*len(list)/count])
		}
	}
	return sample
}

// readsAnyRange reads as a client would, from a sample of the ranges.
func readsAnyRange(m *core.Member) bool {
	ranges := sampleOf(m.Directory.Fleet(), m.Directory.Cache.Ranges(), m.Node)
	statuses := make(chan command.Status, len(ranges))
	for _, d := range ranges {
		call := &command.Call{Caller: command.CallerFunc(func(c *command.Call) { statuses <- c.Status })}
		call.Key, call.Commands = max(d.Start, "\x00"), []command.Command{{Op: command.Exists}}
		call.WaitOnOverload = true // to take out a node for being overloaded would only overload the next
		m.Router.Start(call, sampleTimeout)
	}
	for range ranges {
		if <-statuses == command.Done {
			return true
		}
	}
	return false
}
