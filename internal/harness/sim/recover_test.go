package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

func TestAReplicaThatIsCarvedLeavesOnlyItsPieces(t *testing.T) {
	t.Parallel()
	for _, crashes := range []bool{false, true} {
		carve(t, crashes)
	}
}

func carve(t *testing.T, crashes bool) {
	c := newTestCluster(t, 1)
	survivor, parent, q := c.Machine(3), c.RangeOf("5"), command.Request{Key: "5/kept", Commands: []command.Command{{Op: command.StockAdd, N: 1, ID: "id"}}}
	await := func(start func(m *core.Member, done func(error))) {
		var outcome *error
		survivor.Do(func(m *core.Member) { start(m, func(err error) { outcome = &err }) })
		if c.Require("an answer", recoveryLimit, func() bool { return outcome != nil }); outcome == nil || *outcome != nil {
			t.Fatal(outcome, c.Describe())
		}
	}
	add := func(want int64) {
		await(func(m *core.Member, done func(error)) {
			m.Router.Submit([]*command.Call{{Request: q, Caller: command.CallerFunc(func(call *command.Call) {
				if call.Status != command.Done || call.Results[0].N != want {
					t.Errorf("%+v, and not %d", call.Reply, want)
				}
				done(nil)
			})}})
		})
	}
	add(1)
	c.Run(time.Second)
	c.Machine(1).Kill()
	c.Machine(2).Kill()
	c.Run(5 * time.Second)
	await(func(m *core.Member, done func(error)) { m.Host.Halt(parent, nil, done) })
	await(func(m *core.Member, done func(error)) {
		m.Carve(parent.ID, []keyspace.Piece{{ID: 1000, Span: keyspace.Span{Start: "5/"}}}, 1, nil, done)
	})
	if crashes { // before the erasure is durable
		survivor.Kill()
		survivor.Start()
	}
	c.Machine(1).Start()
	c.Machine(2).Start()
	c.Settle(c.Now()+repairLimit, func() error {
		if s, has := survivor.Replica(parent.ID); has && s.Range.Epoch == parent.Epoch {
			t.Fatalf("it still has %v", s.Range)
		}
		if leader, _ := c.Leader(1000); leader == nil {
			return errors.New("the piece has no leader")
		}
		return nil
	})
	q.Commands[0].ID = "another"
	add(2)
}

// A survivor misses writes and splits, and then the majority is lost. The others return later, on their old folders or on empty ones.
// Only what was acknowledged between the survivor's last being current and the recovery may be lost.
func TestRecoveringALostMajorityLosesOnlyWhatTheSurvivorMissed(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed)
			survivor, kept, atRisk := c.Any(), map[string]bool{}, false
			lost := without(c.Machines, []*cluster.Machine{survivor})
			traffic := func(d time.Duration) {
				for end := c.Now() + d; c.Now() < end && c.Failure() == nil; c.Run(c.Spread(time.Millisecond, 200*time.Millisecond)) {
					q, safe := c.next(command.StockAdd), !atRisk
					c.client.Submit([]*command.Call{{Request: q, Caller: command.CallerFunc(func(call *command.Call) {
						if call.Status == command.Done && safe && !atRisk {
							kept[q.Key] = true
						}
					})}})
					if leader, _ := c.Leader(c.RangeOf(q.Key).ID); leader != nil && c.Chance(0.05) {
						leader.Do(func(m *core.Member) { m.Split(q.Key, func(error) {}) })
					}
				}
			}
			crash := func(m *cluster.Machine) { world.Pick(c.World, m.Kill, m.LosePower, m.LoseUnsynced)() }

			traffic(time.Second)
			atRisk = true
			c.Settle(c.Now()+recoveryLimit, c.Lagging)
			crash(survivor)
			traffic(c.Spread(time.Millisecond, 3*time.Second))
			crash(lost[0])
			crash(lost[1])
			survivor.Start()
			c.Run(3 * time.Second)
			if c.Chance(0.3) {
				c.After(c.Spread(time.Millisecond, 50*time.Millisecond), func() { crash(survivor); survivor.Start() })
			}
			c.Settle(c.Now()+recoveryLimit, func() error {
				for _, s := range survivor.Replicas() {
					if !s.Leading {
						c.Reform(s.Range.ID, []*cluster.Machine{survivor}, func(error) {})
					}
				}
				c.Run(time.Second)
				return c.Lagging()
			})

			atRisk = false
			for _, m := range lost {
				traffic(c.Spread(time.Millisecond, 3*time.Second))
				if c.Chance(0.3) {
					m.Disk = disk.New()
				}
				m.Start()
				if c.Chance(0.3) {
					traffic(c.Spread(time.Millisecond, time.Second))
					crash(m)
					m.Start()
				}
			}
			traffic(3 * time.Second)
			atRisk = true
			c.Settle(c.Now()+repairLimit, c.NeedsRepair)
			c.VerifyAll(c.Now() + recoveryLimit)
			for _, key := range slices.Sorted(maps.Keys(kept)) {
				var read *command.Call
				q := command.Request{Key: key, Commands: []command.Command{{Op: command.StockGet}}}
				c.client.Submit([]*command.Call{{Request: q, Caller: command.CallerFunc(func(call *command.Call) { read = call })}})
				c.Require("a read", recoveryLimit, func() bool { return read != nil })
				if c.Failure() == nil && (read.Status != command.Done || read.Results[0].N != 1) {
					t.Fatalf("%s was given 1, and reads %+v", key, read.Reply)
				}
			}
		})
	}
}

// The operator has heard only a node that has no replica. Those that have one are back by the last step.
func TestARangeIsNotRecreatedIfItsMembersHaveReturned(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	lost, heard := c.RangeOf("5"), []keyspace.NodeID{4}
	m := c.Add()
	m.Start()
	c.Require("the machine joins", recoveryLimit, func() bool { return m.Member() != nil })
	c.Run(2 * time.Second)
	var outcome *error
	m.Do(func(m *core.Member) {
		m.Recreate(&keyspace.Descriptor{ID: lost.ID, Epoch: lost.Epoch, Span: lost.Span}, 1, heard, func(err error) { outcome = &err })
	})
	c.Require("an answer", recoveryLimit, func() bool { return outcome != nil })
	if outcome == nil || *outcome == nil || !strings.Contains((*outcome).Error(), "in touch with") {
		t.Fatal("it was not refused for that", c.Describe())
	}
}

// Only the directory knows that the keys are another range's, whose members are back.
func TestKeysAreNotTakenFromARangeWhoseMembersHaveReturned(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	living := c.RangeOf("5")
	m := c.Add()
	m.Start()
	c.Require("the machine joins", recoveryLimit, func() bool { return m.Member() != nil })
	c.Run(2 * time.Second)
	var outcome *error
	m.Do(func(m *core.Member) {
		m.Recreate(&keyspace.Descriptor{ID: 1000, Span: living.Span}, 1, []keyspace.NodeID{4}, func(err error) { outcome = &err })
	})
	c.Require("an answer", recoveryLimit, func() bool { return outcome != nil })
	if outcome == nil || *outcome == nil || !strings.Contains((*outcome).Error(), "in touch with") {
		t.Fatal("it was not refused for that", c.Describe())
	}
}
