// Package faults is the catalogue of what can be done to a cluster of real processes. Both larch chaos and the
// recorder in audit/promises draw from it.
//
// A fault is an exported method of [Stage]. It says what is done to the nodes, and nothing else. The runner decides
// the rest, so that the runners' judges and workloads stay independent:
//
//   - who is struck, by [Stage.Victims]. A leader, a minority, a majority and a whole zone are the same fault with
//     other victims.
//   - how long the harm stands and what must hold during it, by [Stage.Meanwhile]. Faults nest by running one in the
//     Meanwhile of another.
//   - how a process or a link is reached, by its [Lab]: through proxies without root, say, or through the firewall.
//
// Every fault ends with its victims started and awake, and with its links healed. Harm to a disk stays, and the
// cluster must mend it. A fault that is made of one runner's traffic, or that needs root, belongs to that runner.
package faults

import (
	"context"
	"math/rand/v2"
	"time"
)

// Lab is a runner's means of reaching its nodes, which are of type N.
type Lab[N any] interface {
	// Kill, Stop and StopForReboot send SIGKILL, SIGTERM and SIGUSR1, and return when the processes have ended.
	Kill(...N)
	Stop(...N)
	StopForReboot(...N)
	// Start starts stopped nodes, and does not wait for them.
	Start(...N)
	AwaitReady(N)
	// Pause and Resume send SIGSTOP and SIGCONT. They may be called while Meanwhile runs.
	Pause(...N)
	Resume(...N)
	// ResetMachines takes from stopped nodes what a reboot would, such as their marks.
	ResetMachines(...N)
	// ChangeAddresses gives stopped nodes addresses at which their peers do not expect them.
	ChangeAddresses(...N)

	// Impair harms some links between nodes, on top of any other harm, until heal is called. Clients are spared.
	Impair(Impairment[N]) (heal func())

	// Folders returns where a node keeps its data, and where its machine keeps its marks.
	Folders(N) (data, marks string)
	// NoteHarmedDisk says that the node is about to lose data, so it may complain of that and must be rebuilt.
	NoteHarmedDisk(N)
	// LimitFreeSpace has the node's disk claim to have only so many bytes free, until lift is called.
	LimitFreeSpace(n N, bytes int64) (lift func())

	// Abort ends the run, because a fault could not be staged.
	Abort(error)
}

// Stage is one fault under way. Its methods are for one goroutine at a time.
type Stage[N any] struct {
	Lab    Lab[N]
	Ctx    context.Context // ends the fault's waits early
	Random *rand.Rand

	// Victims are struck. Others are the remaining nodes, of which a fault that needs some takes the first.
	Victims, Others []N
	// Meanwhile runs while the harm stands, which is healed when it returns. If it is nil, that is at once.
	Meanwhile func()
	// Copy is how a data folder is duplicated: CopyFiles or CloneVolume.
	Copy func(to, from string) error
}

func (s Stage[N]) meanwhile() {
	if s.Meanwhile != nil {
		s.Meanwhile()
	}
}

// wait lets a random number of seconds pass.
func (s Stage[N]) wait(least, most float64) { sleep(s.Ctx, seconds(s.Random, least, most)) }

func (s Stage[N]) halfTheTime() bool { return s.Random.IntN(2) == 0 }

func (s Stage[N]) check(err error) {
	if err != nil {
		s.Lab.Abort(err)
	}
}

func seconds(random *rand.Rand, least, most float64) time.Duration {
	return time.Duration((least + random.Float64()*(most-least)) * float64(time.Second))
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
