package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/server/core"
)

// faultKinds may strike in any number and combination: none of them loses what was synced.
var faultKinds = []func(*run){
	(*run).crashNow, (*run).crashAtWrite, (*run).crashAtEvent, (*run).blackout, (*run).failSync, (*run).shutDown,
	(*run).pause, (*run).freezeClock, (*run).stallPool, (*run).stallAtEvent, (*run).slowDisk, (*run).fillDisk,
	(*run).isolate, (*run).cutOneWay, (*run).cutAtRandom, (*run).resetLink, (*run).degradeNetwork, (*run).leaveBehind,
	(*run).holdUp, (*run).flushLate, (*run).moveFolder, (*run).depose, (*run).readdress, (*run).rebootInTurn,
	(*run).stutter, (*run).slowLinks, (*run).sale, (*run).surge, (*run).shortenTimeouts, (*run).stage, (*run).forgetMounts,
	(*run).recoverHastily, (*run).excuseHastily,
	(*run).hangDisk, (*run).crawlingDisk, (*run).cutLink, (*run).cutOffClients, (*run).cutPowerDuringChange,
	(*run).plannedReboot, (*run).plannedRebootOfMany, (*run).plannedRebootAfterWrite,
}

// crashPoints lie between two steps that recovery must reconcile.
var crashPoints = append([]observe.Event{
	observe.ReplicaRecovered, observe.SnapshotInstalled, observe.LogTrimmed, observe.LogOverwritten,
	observe.LogCarried, observe.Campaigned, observe.Elected, observe.MembersChanged, observe.ReplicaRemoved,
}, cluster.StallPoints...)

// injectFault starts a fault, with requests in the air: soon, or just after a machine has next taken some delicate step.
func (r *run) injectFault() {
	r.load.Burst(r.IntN(8))
	start := func(trapped *cluster.Machine) error {
		r.After(r.Spread(50*time.Microsecond, 20*time.Millisecond), func() {
			r.trapped = trapped
			if r.injecting {
				world.Pick(r.World, r.plan.faultKinds...)(r)
			}
		})
		return nil
	}
	if r.Chance(r.plan.trappedShare) {
		r.trap(world.Pick(r.World, crashPoints...), r.IntN(2), start)
	} else {
		_ = start(nil)
	}
}

// fault counts a fault, and undoes it after a while or when the fault phase ends.
func (r *run) fault(undo func(), format string, args ...any) {
	r.faults++
	lasts := r.Spread(20*time.Millisecond, 8*time.Second)
	r.Logf("FAULT for %v: "+format, append([]any{lasts.Round(time.Millisecond)}, args...)...)
	r.After(lasts, r.undoLater(undo))
}

// undoLater has undo called when the fault phase ends, unless what it returns is called first.
func (r *run) undoLater(undo func()) func() {
	undo = sync.OnceFunc(undo)
	r.undos = append(r.undos, undo)
	return undo
}

// victim draws a machine, with a liking for the one that sprang a trap, and for leaders.
func (r *run) victim() *cluster.Machine {
	if r.trapped != nil && r.Chance(0.7) {
		return r.trapped
	}
	if leader, _ := r.Leader(world.Pick(r.World, r.Ranges()...).ID); leader != nil && r.Chance(0.4) {
		return leader
	}
	return r.Any()
}

// trap sets a trap on one machine or on all, to be sprung once.
func (r *run) trap(e observe.Event, skip int, spring func(*cluster.Machine) error) {
	machines := world.Pick(r.World, r.Machines, []*cluster.Machine{r.victim()})
	var removes []func()
	remove := func() {
		for _, remove := range removes {
			remove()
		}
	}
	for _, m := range machines {
		removes = append(removes, m.Set(&cluster.Trap{Event: e, Skip: skip, Spring: func() error {
			remove()
			return spring(m)
		}}))
	}
	r.undoLater(remove)
}

// restart counts a fault that stops m. When it starts again, its replay may be slow for a while.
func (r *run) restart(m *cluster.Machine, why string) {
	r.fault(func() {
		if r.injecting && r.Chance(r.plan.slowReplays) {
			m.SlowReplay = r.Spread(5*time.Millisecond, 2*time.Second)
			r.fault(func() { m.SlowReplay = 0 }, "each batch of %v's replay takes %v", m, m.SlowReplay)
		}
		m.Start()
	}, "%v %s", m, why)
}

func (r *run) crash(m *cluster.Machine) error {
	r.restart(m, "crashes")
	world.Pick(r.World, m.Kill, m.Kill, m.LosePower, m.LoseUnsynced)()
	return nil
}

func (r *run) crashNow()     { _ = r.crash(r.victim()) }
func (r *run) crashAtWrite() { r.trap(cluster.DiskOp, r.IntN(world.Pick(r.World, 10, 200)), r.crash) }
func (r *run) crashAtEvent() { r.trap(world.Pick(r.World, crashPoints...), r.IntN(2), r.crash) }

// blackout cuts every machine's power, after which only what was synced is left anywhere.
func (r *run) blackout() {
	for _, m := range r.Machines {
		r.cutPower(m)
	}
}

func (r *run) cutPower(m *cluster.Machine) {
	r.restart(m, "is in a blackout")
	world.Pick(r.World, m.LosePower, m.LoseUnsynced)()
}

// cutPowerDuringChange moves a range, and cuts the power of all machines or of some when one has applied a step of that.
func (r *run) cutPowerDuringChange() {
	r.trap(observe.MembersChanged, r.IntN(4), func(*cluster.Machine) error {
		share := world.Pick(r.World, 0.5, 1, 1)
		r.later(r.Spread(10*time.Microsecond, 20*time.Millisecond), func() {
			for _, m := range r.Machines {
				if r.Chance(share) {
					r.cutPower(m)
				}
			}
		})
		return nil
	})
	r.relocate()
}

func (r *run) failSync() {
	r.trap(cluster.LogSync, r.IntN(5), func(m *cluster.Machine) error {
		r.fault(func() {}, "%v fails to sync", m)
		return cluster.ErrSync
	})
}

// shutDown is SIGTERM.
func (r *run) shutDown() {
	m := r.victim()
	m.Do(func(member *core.Member) {
		member.Leave(func() {
			if m.Member() != member {
				return
			}
			m.Kill()
			if r.injecting {
				r.fault(m.Start, "%v is shut down", m)
			} else {
				r.After(0, m.Start)
			}
		})
	})
}

// pause stops a process. Its clock leaps, as after SIGSTOP, or stands still, as in a suspended machine.
func (r *run) pause() {
	m := r.victim()
	if p := m.Process(); p != nil {
		frozen := r.Chance(0.5)
		p.Pause()
		p.FreezeClock(frozen)
		r.fault(func() { p.FreezeClock(false); p.Resume() }, "%v is paused (clock frozen: %v)", m, frozen)
	}
}

// stutter stops a process for half of the time, in spells too short for it to be taken for dead.
func (r *run) stutter() {
	m, spell := r.victim(), r.Spread(20*time.Millisecond, 500*time.Millisecond)
	r.fault(m.Stutter(spell), "%v is stopped for %v at a time", m, spell)
}

func (r *run) slowLinks() {
	m, delay := r.victim(), r.Spread(10*time.Millisecond, 400*time.Millisecond)
	r.fault(r.Net.Slow(m.ID, delay), "what %v sends takes %v longer", m, delay)
}

// sale floods one range with reads of absent keys, until it may have been cut up and spread over the nodes under the other traffic.
func (r *run) sale() {
	if r.Config.Rebalancer.SplitRate == 0 || r.Now() < r.saleEnds {
		return
	}
	span, shoppers := r.RangeOf(r.load.AnyKey()).Span, r.NewClient()
	r.faults++
	r.saleEnds = r.Now() + r.Between(3*time.Second, 6*time.Second)
	r.Logf("FAULT: a sale on %v", span)
	var burst func()
	burst = func() {
		for range 30 {
			read := command.Request{Key: fmt.Sprint(r.load.KeyIn(span), ".", r.IntN(10)), Commands: []command.Command{{Op: command.Exists}}}
			shoppers.Submit([]*command.Call{{Request: read, Caller: command.CallerFunc(func(*command.Call) {})}})
		}
		if r.injecting && r.Now() < r.saleEnds {
			r.After(25*time.Millisecond, burst)
		}
	}
	burst()
}

func (r *run) freezeClock() {
	m := r.victim()
	if p := m.Process(); p != nil {
		p.FreezeClock(true)
		r.fault(func() { p.FreezeClock(false) }, "%v's clock is frozen", m)
	}
}

func (r *run) stallPool() {
	m := r.victim()
	if p := m.Process(); p != nil {
		pool := world.Pick(r.World, p.Pools()...)
		r.fault(pool.Stall(), "%v's %s workers are stalled", m, pool.Name)
	}
}

func (r *run) stallAtEvent() {
	e := world.Pick(r.World, cluster.StallPoints...)
	r.trap(e, r.IntN(2), func(m *cluster.Machine) error {
		if r.CanStall() {
			r.Wait(func(wake func()) { r.fault(wake, "a worker of %v is stalled at %s", m, e) })
		}
		return nil
	})
}

func (r *run) slowDisk() {
	m := r.victim()
	m.SlowSync = r.Spread(20*time.Millisecond, time.Second)
	r.fault(func() { m.SlowSync = 0 }, "%v's syncs take %v", m, m.SlowSync)
}

func (r *run) crawlingDisk() {
	m := r.victim()
	r.fault(r.crawl(m), "%v's disk crawls", m)
}

// crawl makes a disk so slow that it counts as stalled on and off.
func (r *run) crawl(m *cluster.Machine) (mend func()) {
	m.SlowSync = r.Between(time.Second, 4*time.Second)
	return func() { m.SlowSync = 0 }
}

func (r *run) hangDisk() {
	m := r.victim()
	r.fault(m.HangDisk(), "%v's disk hangs", m)
}

// surge offers a machine more than it can do. The crowd's reads are of keys that nobody writes, and stay out of the history.
func (r *run) surge() {
	const waves, crowd, gap = 40, 30, 20 * time.Millisecond
	key := r.load.AnyKey()
	m, _ := r.Leader(r.RangeOf(key).ID)
	if m == nil {
		return
	}
	m.Strain = r.Spread(10*time.Millisecond, 100*time.Millisecond)
	r.faults++
	r.Logf("FAULT for %v: %v is overloaded, with tasks of %v", waves*gap, m, m.Strain)
	r.After(waves*gap, r.undoLater(func() { m.Strain = 0 }))
	for wave := range waves {
		r.later(time.Duration(wave)*gap, func() {
			var calls []*command.Call
			for i := range crowd {
				read := command.Request{Key: fmt.Sprint(key, "/", wave, "/", i), Commands: []command.Command{{Op: command.Exists}}}
				calls = append(calls, &command.Call{Request: read, Caller: command.CallerFunc(func(*command.Call) {})})
			}
			m.Do(func(member *core.Member) { member.Host.Submit(calls) })
			r.load.Burst(1)
		})
	}
}

// shortenTimeouts has customers give up early, so that nodes drop their commands at every stage.
func (r *run) shortenTimeouts() {
	r.load.Timeout = r.Spread(time.Millisecond, 500*time.Millisecond)
	r.fault(func() { r.load.Timeout = 0 }, "customers give up after %v", r.load.Timeout)
}

func (r *run) flushLate() { r.delayFlushes(r.victim(), r.Spread(100*time.Millisecond, 8*time.Second)) }

// delayFlushes makes every flush that m wants within d wait for d.
func (r *run) delayFlushes(m *cluster.Machine, d time.Duration) {
	r.faults++
	r.Logf("FAULT for %v: %v's flushes are late", d.Round(time.Millisecond), m)
	m.LateFlush = d
	r.After(d, r.undoLater(func() { m.LateFlush = 0 }))
}

// moveFolder has a volume follow its node to another machine. A copy of its files would count as harm: see planHarm.
func (r *run) moveFolder() { r.moveToNewBox(r.victim(), cluster.VolumeClone) }

func (r *run) moveToNewBox(m *cluster.Machine, as cluster.Duplicate) {
	m.MoveTo(newBox(m), as)
	r.restart(m, "moves to a new machine")
}

func newBox(m *cluster.Machine) string { return fmt.Sprint(len(m.Left()) + 1) }

// readdress restarts some machines or all on new addresses, or two on each other's. It spares those
// whose disks are harmed or not mounted: an empty folder would be a new node anywhere but at its own address.
func (r *run) readdress() {
	share := world.Pick(r.World, 0.5, 1)
	var movers []*cluster.Machine
	for _, m := range r.Machines {
		// A folder that has yet to join would be taken for the successor of the node whose address it got.
		if m != r.harmed && !slices.Contains(r.unmounted, m) && r.Chance(share) && m.Joined && !r.recovered {
			movers = append(movers, m)
		}
	}
	if len(movers) >= 2 && r.Chance(0.3) {
		movers = movers[:2]
		r.SwapAddresses(movers[0], movers[1])
	} else {
		r.Readdress(movers...)
	}
	for _, m := range movers {
		r.restart(m, "moves to another address")
	}
}

func (r *run) fillDisk() {
	m := r.victim()
	m.Disk.Free = world.Pick[uint64](r.World, 900<<20, 1<<20, 0) // one for each threshold in datadir.Space
	r.fault(func() { m.Disk.Free = m.Disk.Size / 2 }, "%v's disk has only %d bytes free", m, m.Disk.Free)
}

func (r *run) isolate() {
	m := r.victim()
	r.fault(r.Isolate(m), "%v is cut off", m)
}

func (r *run) cutOneWay() {
	m, deaf := r.victim(), r.Chance(0.5)
	mend := r.Cut(func(from, to *cluster.Machine) bool { return deaf && to == m || !deaf && from == m })
	r.fault(mend, "%v is cut off one way", m)
}

func (r *run) cutLink() {
	m := r.victim()
	r.fault(r.cutOneLink(m), "one of %v's links is dead", m)
}

func (r *run) cutOffClients() {
	m := r.victim()
	r.load.CutOffFrom(m)
	r.fault(func() { r.load.CutOffFrom() }, "the Go clients cannot reach %v", m)
}

// cutOneLink cuts a link of m's, both ways or one.
func (r *run) cutOneLink(m *cluster.Machine) (mend func()) {
	other, bothWays := world.Pick(r.World, without(r.Machines, []*cluster.Machine{m})...), r.Chance(0.7)
	return r.Cut(func(from, to *cluster.Machine) bool {
		return from == m && to == other || bothWays && from == other && to == m
	})
}

func (r *run) cutAtRandom() {
	a, b, others := r.victim(), r.Any(), world.Pick(r.World, 0, 0.3)
	r.fault(r.Cut(func(from, to *cluster.Machine) bool {
		return from == a && to == b || from == b && to == a || r.Chance(others)
	}), "a partial partition")
}

func (r *run) resetLink() {
	from, to := r.victim(), r.Any()
	r.Net.Reset(from.ID, to.ID)
	r.fault(func() {}, "%v's connection from %v is reset", to, from)
}

func (r *run) degradeNetwork() {
	r.Net.Loss, r.Net.Repeat, r.Net.Straggle = r.Float64()/3, r.Float64()/3, r.Float64()/3
	r.fault(func() { r.Net.Conditions = r.plan.Conditions }, "the network is degraded: %+v", r.Net.Conditions)
}

// holdUp delays a few requests until long after they have been sent again: about when their ids are forgotten.
func (r *run) holdUp() {
	window := min(r.Config.Host.IDWindow, 10*time.Second)
	r.faults++
	r.HoldUp = r.Between(window*3/4, ticks.Founding(window).Retention()*3/2)
	r.Logf("FAULT: some requests are held up for %v", r.HoldUp)
	r.load.Burst(4)
	r.After(2*time.Millisecond, func() { r.HoldUp = 0 })
}

// leaveBehind stalls a node's applying, and then cuts it off for long enough to need snapshots.
// It comes back with the entries of before still queued.
func (r *run) leaveBehind() {
	m := r.Any()
	var wakes []func()
	remove := m.Set(&cluster.Trap{Event: observe.ApplyStarting, Skip: r.IntN(3), Spring: func() error {
		r.Wait(func(wake func()) { wakes = append(wakes, wake) })
		return nil
	}})
	unstall := r.undoLater(func() {
		remove()
		for _, wake := range wakes {
			wake()
		}
	})
	r.load.Burst(10)
	r.After(200*time.Millisecond, func() {
		if r.injecting {
			r.faults++
			away := r.Between(2*time.Second, 6*time.Second)
			r.Logf("FAULT for %v: %v is cut off with a worker stalled", away, m)
			r.After(away, r.undoLater(r.Isolate(m)))
			r.After(away+r.Between(0, 2*time.Second), unstall)
		}
	})
}
