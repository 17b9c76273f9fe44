package node

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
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

// readsAnyRange reads as a client would, from ranges spread over the directory's list.
func readsAnyRange(m *core.Member) bool {
	ranges := slices.DeleteFunc(m.Directory.Cache.Ranges(), (*keyspace.Descriptor).IsDirectory)
	count := min(len(ranges), sampledRanges)
	statuses := make(chan command.Status, count)
	for i := range count {
		call := &command.Call{Caller: command.CallerFunc(func(c *command.Call) { statuses <- c.Status })}
		call.Key, call.Commands = max(ranges[i*len(ranges)/count].Start, "\x00"), []command.Command{{Op: command.Exists}}
		call.WaitOnOverload = true // to take out a node for being overloaded would only overload the next
		m.Router.Start(call, sampleTimeout)
	}
	for range count {
		if <-statuses == command.Done {
			return true
		}
	}
	return false
}
