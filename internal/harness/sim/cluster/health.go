package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/server/core"
)

// Ranges returns the newest descriptor that any replica has had of each range:
// the directory's, and then the rest in order of key.
func (c *Cluster) Ranges() []*keyspace.Descriptor {
	ranges := slices.SortedFunc(maps.Values(c.audit.newest), func(a, b *keyspace.Descriptor) int {
		if a.IsDirectory() || b.IsDirectory() {
			return cmp.Compare(a.ID, b.ID)
		}
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(a.ID, b.ID))
	})
	return keyspace.WithoutReclaimed(ranges, func(d *keyspace.Descriptor) *keyspace.Descriptor { return d })
}

// RangeOf returns the last of Ranges that holds key.
func (c *Cluster) RangeOf(key string) *keyspace.Descriptor {
	ranges := c.Ranges()
	for _, d := range slices.Backward(ranges) {
		if d.Contains(key) {
			return d
		}
	}
	return ranges[len(ranges)-1]
}

// Lagging says why not every member of every range on a running machine is current, or returns nil.
func (c *Cluster) Lagging() error {
	for _, m := range c.Machines {
		c.audit.machine(m)
	}
	for _, m := range c.Machines {
		if err := m.Waiting(); err != nil {
			return fmt.Errorf("%v: %w", m, err)
		}
	}
	ranges, next := c.Ranges(), ""
	for i, d := range ranges {
		if !d.IsDirectory() {
			if d.Start != next || (d.End == "") != (i == len(ranges)-1) {
				return fmt.Errorf("the ranges do not tile the key space at %v", d)
			}
			next = d.End
		}
		if err := c.LaggingIn(d, nil); err != nil {
			return err
		}
	}
	return nil
}

// LaggingIn is Lagging for one range. It passes over one machine's replica, unless that machine is nil.
func (c *Cluster) LaggingIn(d *keyspace.Descriptor, apartFrom *Machine) error {
	leader, led := c.Leader(d.ID)
	if leader == nil || led.Committed < led.Last {
		return fmt.Errorf("r%d has no leader that has committed its log", d.ID)
	}
	for _, member := range d.Members {
		m := c.Machine(member.Node)
		s, ok := m.Replica(d.ID)
		isCurrent := ok && s.Replica == member.Replica && !s.Recovering && s.Applied >= led.Committed
		if m != apartFrom && m.Process() != nil && !isCurrent {
			return fmt.Errorf("%v is not current in %v", m, d)
		}
	}
	return nil
}

// Replicas returns how many voters a range should have, by the latest setting that any running node has heard of.
func (c *Cluster) Replicas() int {
	replicas, latest := c.Config.Replicas, int64(0)
	for _, m := range c.Machines {
		if m.Member() == nil {
			continue
		}
		if heard, version := m.Member().Directory.Replicas(); version > latest {
			replicas, latest = heard, version
		}
	}
	return replicas
}

// NeedsRepair says what is left for a current cluster to put right, or returns nil.
func (c *Cluster) NeedsRepair() error {
	if err := c.Lagging(); err != nil {
		return err
	}
	ranges := c.Ranges()
	for _, m := range c.Machines {
		for _, s := range m.Replicas() {
			if !slices.ContainsFunc(ranges, func(d *keyspace.Descriptor) bool { return d.ID == s.Range.ID }) {
				return fmt.Errorf("%v still has %v, whose keys have been reclaimed", m, s.Range)
			}
		}
	}
	for _, d := range ranges {
		if d.Voters() != c.Replicas() || len(d.Members) != len(d.StayingVoters()) {
			return fmt.Errorf("%v should have %d voters and no learner", d, c.Replicas())
		}
		for _, m := range c.Machines {
			_, member := d.On(m.ID)
			if member && m.Member() == nil {
				return fmt.Errorf("%v is down, and still a member of %v", m, d)
			}
			if _, has := m.Replica(d.ID); has && !member {
				return fmt.Errorf("%v still has a replica of %v", m, d)
			}
			if m.Member() == nil {
				continue
			}
			if known := m.Member().Directory.Range(d.ID); known == nil || known.Epoch != d.Epoch {
				return fmt.Errorf("%v's directory lacks %v", m, d)
			}
		}
	}
	return nil
}

// Settle fails the world unless trouble, such as Lagging, returns nil by the deadline.
func (c *Cluster) Settle(deadline time.Duration, trouble func() error) {
	var err error
	if !c.Await(100*time.Millisecond, deadline-c.Now(), func() bool { err = trouble(); return err == nil }) {
		c.Failf("the cluster did not settle: %w\n%s", err, c.Describe())
	}
}

// Verify has a range's leader compare checksums. It fails the world if any
// differ, and tells done whether every member answered.
func (c *Cluster) Verify(id keyspace.RangeID, done func(complete bool)) {
	leader, _ := c.Leader(id)
	if leader == nil {
		done(false)
		return
	}
	ended := false
	end := func(complete bool) {
		if !ended {
			ended = true
			done(complete)
		}
	}
	leader.instance.onExit = append(leader.instance.onExit, func() { end(false) })
	leader.Do(func(m *core.Member) {
		m.Host.Verify(id, true, func(v host.Verdict, err error) {
			differ := len(slices.Compact(slices.Sorted(maps.Values(v.Sums)))) > 1
			if differ && !c.Tampered {
				c.Failf("replicas of r%d differ at applied index %d: %x", id, v.Index, v.Sums)
			}
			end(err == nil && !differ && len(v.Sums) == len(v.Range.Members))
		})
	})
}

// VerifyAll requires every member of every range to give the same checksum.
func (c *Cluster) VerifyAll(deadline time.Duration) {
	asked, pending := map[keyspace.RangeID]bool{}, 0
	c.Settle(deadline, func() error {
		var unverified error
		for _, d := range c.Ranges() {
			if !asked[d.ID] {
				asked[d.ID], unverified = true, fmt.Errorf("not every member of %v gives a checksum", d)
				pending++
				c.Verify(d.ID, func(complete bool) { asked[d.ID], pending = complete, pending-1 })
			}
		}
		if pending > 0 {
			return errors.New("a comparison of checksums does not end")
		}
		return unverified
	})
}

// Describe lists every replica, for a person.
func (c *Cluster) Describe() string {
	var lines []string
	for _, d := range c.Ranges() {
		before := len(lines)
		for _, m := range c.Machines {
			if s, ok := m.Replica(d.ID); ok {
				lines = append(lines, describe(m, s))
			}
		}
		if len(lines) == before {
			lines = append(lines, fmt.Sprint("no running node has ", d))
		}
	}
	return strings.Join(lines, "\n")
}

func describe(m *Machine, s host.Status) string {
	text := fmt.Sprintf("%v: %v term=%d leader=n%d truncated=%d durable=%d applied=%d committed=%d last=%d/%d",
		m, s.Range, s.Term, s.Leader, s.Truncated, s.Durable, s.Applied, s.Committed, s.Last, s.LastTerm)
	if s.Recovering {
		text += fmt.Sprint(" recovering, waiting for ", s.Waiting)
	}
	if s.Leading {
		text += fmt.Sprintf(" leading %+v", s.Followers)
	}
	return text
}
