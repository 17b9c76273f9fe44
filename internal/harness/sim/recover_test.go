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
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

// The survivor is killed at each use of its disk in turn, from the order to commit until it has applied the plan.
func TestAPlanIsAppliedWholeWhereverItIsCutShort(t *testing.T) {
	t.Parallel()
	for skip, cutShort := 0, true; cutShort; skip += 3 {
		c := newTestCluster(t, 1)
		survivor, q := c.Machine(3), c.next(command.StockAdd)
		expectOne(t, c, q)
		c.Run(100 * time.Millisecond) // the survivor has the write, and may not know it to be committed
		c.Machine(1).Kill()
		c.Machine(2).Kill()
		o, armed := operatorOf(survivor), false
		cutShort = false
		o.Interrupted = func(step recovery.Step, m *cluster.Machine) bool {
			if step == recovery.Commit && !armed {
				armed = true
				m.Set(&cluster.Trap{Event: cluster.DiskOp, Skip: skip, Spring: func() error {
					cutShort = m.Member() == nil
					m.Kill()
					c.After(time.Millisecond, m.Start)
					return nil
				}})
			}
			return false
		}
		recoverUntilServed(c, o)
		q.Commands = []command.Command{{Op: command.StockGet}}
		expectOne(t, c, q)
		if !cutShort && skip < 30 {
			t.Fatalf("the plan was applied within %d uses of the disk, so this test misses it", skip)
		}
	}
}

func operatorOf(survivor *cluster.Machine) *cluster.Operator {
	return &cluster.Operator{
		Options: recovery.Options{Silence: time.Second},
		Reaches: func() []*cluster.Machine { return []*cluster.Machine{survivor} },
	}
}

func recoverUntilServed(c *testCluster, o *cluster.Operator) {
	running, outcome := false, errors.New("larch recover has not ended")
	c.Settle(c.Now()+recoveryLimit, func() error {
		if !running && (outcome != nil || c.Lagging() != nil) {
			running = true
			c.Recover(o, func(err error) { running, outcome = false, err })
		}
		if running {
			return fmt.Errorf("larch recover is running, after: %w", outcome)
		}
		return nil
	})
}

func expectOne(t *testing.T, c *testCluster, q command.Request) {
	t.Helper()
	var answer *command.Call
	c.client.Submit([]*command.Call{{Request: q, Caller: command.CallerFunc(func(call *command.Call) { answer = call })}})
	c.Require("an answer", recoveryLimit, func() bool { return answer != nil })
	if c.Failure() != nil {
		t.FailNow()
	}
	if answer.Status != command.Done || answer.Results[0].N != 1 {
		t.Fatalf("%s was given 1, and reads %+v", q.Key, answer.Reply)
	}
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
				c.After(c.Spread(time.Millisecond, 600*time.Millisecond), func() { crash(survivor); survivor.Start() })
			}
			recoverUntilServed(c, operatorOf(survivor))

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
			for _, m := range lost {
				if m.Waiting() != nil {
					m.Kill()
					m.Disk = disk.New()
					m.Start()
				}
			}
			c.Settle(c.Now()+repairLimit, c.NeedsRepair)
			c.VerifyAll(c.Now() + recoveryLimit)
			for _, key := range slices.Sorted(maps.Keys(kept)) {
				expectOne(t, c, command.Request{Key: key, Commands: []command.Command{{Op: command.StockGet}}})
			}
		})
	}
}

// The operator reaches only a node that has no replica. Those that have one are back by the time that it is to freeze.
func TestKeysAreNotEmptiedIfTheirMembersHaveReturned(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1)
	members, q, spare := slices.Clone(c.Machines), c.next(command.StockAdd), c.Add()
	expectOne(t, c, q)
	c.StallRebalancers()
	spare.Start()
	c.Require("the machine joins", recoveryLimit, func() bool { return spare.Member() != nil })
	c.Run(2 * time.Second)
	for _, m := range members {
		m.Kill()
	}
	o := operatorOf(spare)
	o.EmptyLostKeys = true
	o.Interrupted = func(recovery.Step, *cluster.Machine) bool {
		for _, m := range members {
			c.After(0, m.Start)
		}
		c.Sleep(5 * time.Second)
		return false
	}
	var outcome *error
	c.Recover(o, func(err error) { outcome = &err })
	c.Require("larch recover ends", recoveryLimit, func() bool { return outcome != nil })
	if outcome == nil || *outcome == nil || !strings.Contains((*outcome).Error(), "heard one of n1, n2, n3") {
		t.Fatal("it was not refused for that", c.Describe())
	}
	q.Commands = []command.Command{{Op: command.StockGet}}
	expectOne(t, c, q)
}

// The folders are backups from different times, and only one has the write. They start at their leisure, and the
// operator keeps interrupting the command and running it again.
func TestAnImpatientOperatorLosesNothingThatABackupHas(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed)
			best, q, backups := c.Any(), c.next(command.StockAdd), map[*cluster.Machine]*disk.Disk{}
			c.Run(2 * time.Second)
			for _, m := range c.Machines {
				backups[m] = m.Disk.CopyFiles(c.Uint32())
			}
			expectOne(t, c, q)
			c.Run(time.Second)
			backups[best] = best.Disk.CopyFiles(c.Uint32())
			for _, m := range c.Machines {
				m.LosePower()
				m.Disk = backups[m]
				c.After(c.Spread(time.Millisecond, 20*time.Second), m.Start)
			}
			o := &cluster.Operator{
				Options:     recovery.Options{Restored: true, Silence: directory.GiveUpAfter},
				Reaches:     func() []*cluster.Machine { return c.Machines },
				Interrupted: func(recovery.Step, *cluster.Machine) bool { return c.Chance(0.15) },
				Confirm: func(p *recovery.Proposal) bool {
					if len(p.GivenUp) > 0 {
						c.Failf("larch recover would give up %v", p.GivenUp)
					}
					return true
				},
			}
			succeeded := false
			var again func()
			again = func() {
				c.Recover(o, func(err error) {
					if succeeded = err == nil; !succeeded {
						c.After(c.Spread(time.Microsecond, time.Second), again)
					}
				})
			}
			again()
			c.Require("larch recover succeeds", 10*recoveryLimit, func() bool { return succeeded })
			q.Commands = []command.Command{{Op: command.StockGet}}
			expectOne(t, c, q)
		})
	}
}
