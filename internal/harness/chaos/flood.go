package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/chaos/flood"
)

// floodValues lie outside the run's own keys, so that scans of those stay small.
var floodValues = flood.Values{Prefix: "flood/", Bytes: command.MaxValueBytes}

// crowds ask for gigabytes at once between them. A flood has the first, and two of the others.
var crowds = []flood.Flood{
	{Kind: flood.RedisGet, Connections: 100, Depth: 100},
	{Kind: flood.RedisSet, Connections: 200, Depth: 2},
	{Kind: flood.RedisMGet, Connections: 50, Depth: 4},
	{Kind: flood.RedisRange, Connections: 50, Depth: 4},
	{Kind: flood.RedisDeaf, Connections: 50, Depth: 100},
	{Kind: flood.RedisHalf, Connections: 200, Depth: 1},
	{Kind: flood.GRPCGet, Connections: 20, Depth: 50},
	{Kind: flood.GRPCSet, Connections: 50, Depth: 2},
	{Kind: flood.GRPCDeaf, Connections: 20, Depth: 50},
	{Kind: flood.ClientGet, Connections: 10, Depth: 100},
}

// flood sends crowds after large values through two nodes, and then looks at every node's memory.
// Other faults may break their connections, so only their answers are judged.
func (s *injection) flood() {
	victims := s.shuffled()[:2]
	targets := []flood.Target{{Addr: victims[0].Addr, Resp: victims[0].Resp}, {Addr: victims[1].Addr, Resp: victims[1].Resp}}
	loading, cancel := context.WithTimeout(s.ctx, claimTimeout)
	defer cancel()
	if s.admin.Split(loading, []string{floodValues.Prefix}) != nil {
		return
	}
	if err := floodValues.Load(loading, targets[0]); err != nil {
		if errors.Is(err, flood.ErrWrong) {
			s.ledger.judge(FloodsAnswered, err)
		}
		return
	}
	s.begin(victims...)
	ctx, cancel := context.WithTimeout(s.ctx, maxLength)
	defer cancel()
	var running sync.WaitGroup
	others := s.random.Perm(len(crowds) - 1)
	for _, crowd := range []flood.Flood{crowds[0], crowds[1+others[0]], crowds[1+others[1]]} {
		crowd.Values = floodValues
		running.Go(func() { s.ledger.judge(FloodsAnswered, crowd.Run(ctx, targets...).Wrong) })
	}
	running.Wait()
	for _, m := range s.all() {
		s.judgeMemory(m)
	}
}

// judgeMemory looks at the most that a node has had resident since it started, if it runs and the system says.
func (l *lab) judgeMemory(m *member) {
	process, err := procfs.NewProc(m.PID())
	if err != nil {
		return
	}
	status, err := process.NewStatus()
	if err != nil {
		return
	}
	if status.VmHWM > nodeMemoryBytes+nodeMemoryBytes/10 {
		err = fmt.Errorf("%v has had %d MiB, with --memory %dMiB", m, status.VmHWM>>20, nodeMemoryBytes>>20)
	}
	l.ledger.judge(WithinMemory, err)
}
