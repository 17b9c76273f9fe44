package faults

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Kill ends the victims with SIGKILL. Their machines stay up.
func (s Stage[N]) Kill() { s.whileDown(s.Lab.Kill, nil) }

// Stop ends the victims in good order.
func (s Stage[N]) Stop() { s.whileDown(s.Lab.Stop, nil) }

// Reboot crashes the victims' machines.
func (s Stage[N]) Reboot() { s.whileDown(s.Lab.Kill, s.Lab.ResetMachines) }

// NewAddresses restarts the victims on other addresses.
func (s Stage[N]) NewAddresses() { s.whileDown(s.Lab.Kill, s.Lab.ChangeAddresses) }

// whileDown ends the victims, makes a change to them if there is one, and starts them after Meanwhile.
func (s Stage[N]) whileDown(end, change func(...N)) {
	end(s.Victims...)
	if change != nil {
		change(s.Victims...)
	}
	s.meanwhile()
	s.Lab.Start(s.Victims...)
}

// RebootInTurn ends each victim by one of the Lab's ways, reboots its machine, and waits until it is ready, as an
// operator's script would. Meanwhile runs after each.
func (s Stage[N]) RebootInTurn(end func(...N)) {
	for _, n := range s.Victims {
		end(n)
		s.Lab.ResetMachines(n)
		s.Lab.Start(n)
		s.Lab.AwaitReady(n)
		s.meanwhile()
	}
}

// FalseStarts keeps the victims down during Meanwhile, and then ends them within moments of each of several starts,
// while they are reading their files or catching up.
func (s Stage[N]) FalseStarts() {
	s.Kill()
	for range 6 {
		sleep(s.Ctx, pick[time.Duration](s.Random, 50, 150, 300, 600, 1200)*time.Millisecond)
		pick(s.Random, s.Lab.Stop, s.Lab.Stop, s.Lab.Kill)(s.Victims...)
		s.Lab.Start(s.Victims...)
	}
}

// Pause freezes the victims. Commands wait in their sockets.
func (s Stage[N]) Pause() {
	s.Lab.Pause(s.Victims...)
	s.meanwhile()
	s.Lab.Resume(s.Victims...)
}

// Stutter stops the victims for half of the time, in spells that are too short for them to be taken for dead.
func (s Stage[N]) Stutter() { s.StutterEvery(seconds(s.Random, 0.02, 0.4)) }

// StutterEvery is Stutter with spells of a given length.
func (s Stage[N]) StutterEvery(spell time.Duration) {
	s.pauseInSpells(func(*rand.Rand) (paused, running time.Duration) { return spell, spell })
}

// Starve lets the victims run for a tenth of the time, and often enough that they are not taken for dead.
func (s Stage[N]) Starve() {
	s.pauseInSpells(func(*rand.Rand) (paused, running time.Duration) {
		return 270 * time.Millisecond, 30 * time.Millisecond
	})
}

// Flicker pauses the victims at irregular times: for less than a round of replication, or for long enough that they
// are deposed, or for anything between.
func (s Stage[N]) Flicker() {
	s.pauseInSpells(func(random *rand.Rand) (paused, running time.Duration) {
		if random.IntN(3) == 0 {
			return seconds(random, 0.001, 0.005), seconds(random, 0.001, 0.05)
		}
		return seconds(random, 0.02, 1.2), seconds(random, 0.01, 0.2)
	})
}

// pauseInSpells pauses and resumes the victims for as long as Meanwhile runs.
func (s Stage[N]) pauseInSpells(next func(*rand.Rand) (paused, running time.Duration)) {
	ctx, cancel := context.WithCancel(s.Ctx)
	random := rand.New(rand.NewPCG(s.Random.Uint64(), 0)) // Meanwhile may be drawing from s.Random
	var spells sync.WaitGroup
	defer spells.Wait()
	defer cancel()
	spells.Go(func() {
		for ctx.Err() == nil {
			paused, running := next(random)
			s.Lab.Pause(s.Victims...)
			sleep(ctx, paused)
			s.Lab.Resume(s.Victims...)
			sleep(ctx, running)
		}
	})
	s.meanwhile()
}

// SleepThroughOutage keeps the victims paused while all the others are down, which lasts for Meanwhile. The victims
// wake with clocks that are ahead of the cluster's time.
func (s Stage[N]) SleepThroughOutage() {
	s.Lab.Pause(s.Victims...)
	s.wait(0, 2)
	s.Lab.Kill(s.Others...)
	s.meanwhile()
	s.Lab.Start(s.Others...)
	s.wait(0, 4)
	s.Lab.Resume(s.Victims...)
}

// Storm is a number of brief kills, pauses and partitions, each of one or two nodes, victims or not.
// With reboots, the machines of killed nodes crash too.
func (s Stage[N]) Storm(faults int, reboots bool) {
	nodes := slices.Concat(s.Victims, s.Others)
	var partitions []func()
	healAll := func() {
		for _, heal := range partitions {
			heal()
		}
		partitions = nil
	}
	defer healAll()
	for range faults {
		s.Random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		some, others := slices.Clone(nodes[:1+s.Random.IntN(2)]), slices.Clone(nodes[2:])
		restart := func() {
			s.Lab.Kill(some...)
			if reboots {
				s.Lab.ResetMachines(some...)
			}
			s.wait(0, 1)
			s.Lab.Start(some...)
		}
		pause := func() {
			s.Lab.Pause(some...)
			s.wait(0, 1.5)
			s.Lab.Resume(some...)
		}
		partition := func() {
			healAll()
			partitions = append(partitions, s.cutBetween(some, others))
		}
		mute := func() { partitions = append(partitions, s.Lab.Impair(Impairment[N]{From: some, To: others})) }
		pick(s.Random, restart, restart, pause, partition, mute, healAll)()
		s.wait(0, 1.2)
	}
}
