package main

import (
	"context"
	"errors"
	"time"

	"github.com/larchkv/larch/internal/bench"
	"github.com/larchkv/larch/internal/bench/target"
	"github.com/larchkv/larch/internal/devcluster"
)

// larch is three nodes at their default settings, but for the id window.
type larch struct {
	binary string
	resp   bool // through the Redis port, pipelined, in place of the Go client
}

func (l larch) start(ctx context.Context, s *site) (bench.Target, error) {
	if l.binary == "" {
		return nil, errors.New("name its binary with --baseline")
	}
	cluster, err := devcluster.Start(ctx, devcluster.Config{
		Dir: s.dir, Binary: l.binary, Nodes: machines, Flags: []string{"--id-window", s.IDWindow.String()},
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
	defer operator.Close()
	limited, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if err := operator.Split(limited, s.catalogue.SplitKeys(s.Ranges)); err != nil {
		return nil, err
	}
	if err := operator.AwaitSpread(limited); err != nil {
		return nil, err
	}
	if l.resp {
		t := target.RESP{}.DialAll(ports, target.PipelinesPerNode*machines, target.PipelineDepth)
		s.atClose(t.Close)
		return t, nil
	}
	t, err := target.Dial(ctx, cluster.Addrs())
	if err != nil {
		return nil, err
	}
	s.atClose(t.Close)
	return t, nil
}
