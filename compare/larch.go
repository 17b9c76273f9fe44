package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/target"
	"github.com/larchkv/larch/internal/harness/devcluster"
)

// larch is three nodes at their default settings, but for the id window and the memory.
type larch struct {
	binary string
	resp   bool // through the Redis port, pipelined, in place of the Go client
}

func (l larch) start(ctx context.Context, s *site) (bench.Target, error) {
	if l.binary == "" {
		return nil, errors.New("name its binary with --baseline")
	}
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		Dir: s.dir, Binary: l.binary, Nodes: machines, MemoryBytes: int64(s.MemoryMiB) << 20, Flags: []string{"--id-window", s.IDWindow.String()},
		Customize: func(i int, spec *devcluster.Spec) { spec.CPUs = s.machines[i].String() },
	})
	if err != nil {
		return nil, err
	}
	s.atClose(cluster.Close)
	var ports []string
	for _, n := range cluster.Nodes() {
		s.pids, ports = append(s.pids, n.PID()), append(ports, n.Resp)
	}
	operator := cluster.Admin()
	s.atClose(operator.Close)
	limited, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	keys, err := target.Layout{NoRule: s.NoRule, Ranges: s.Ranges}.Arrange(limited, operator, s.catalogue, os.Stderr)
	if err != nil {
		return nil, err
	}
	if err := operator.Split(limited, keys); err != nil {
		return nil, err
	}
	if err := operator.AwaitSpread(limited); err != nil {
		return nil, err
	}
	if s.larchmont() {
		s.metrics = target.Metrics(operator, nil, "")
	}
	return l.dial(ctx, s, cluster.Addrs(), ports)
}

func (l larch) dial(ctx context.Context, s *site, addrs, ports []string) (bench.Target, error) {
	if !l.resp && !s.larchmont() {
		t, err := target.Dial(ctx, addrs)
		s.atClose(t.Close)
		return t, err
	}
	callers, err := target.DialCallers(ctx, func(ctx context.Context, options ...client.Option) (*client.Client, error) {
		return client.Dial(ctx, addrs, options...)
	}, bench.LarchmontClients, bench.Deadline)
	if err != nil {
		return nil, err
	}
	s.atClose(callers.Close)
	if !l.resp {
		return callers, nil
	}
	pipelines := target.RESP{}.DialAll(ports, target.PipelinesPerNode*machines, target.PipelineDepth)
	s.atClose(pipelines.Close)
	s.untimed = callers
	return pipelines, nil
}
