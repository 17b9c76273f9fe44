package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/bench/cores"
)

// site is the folder, cores and processes of one run.
type site struct {
	*settings
	dir       string
	machines  []cores.Set
	generator cores.Set
	catalogue bench.Catalogue
	pids      []int
	meter     bench.Meter
	metrics   bench.MetricsReader // may be nil
	untimed   bench.Target        // see bench.Config.Untimed
	undo      []func()
}

func newSite(s *settings, plan cores.Plan) (*site, error) {
	dir, err := os.MkdirTemp(s.Data, "larch-compare-")
	if err != nil {
		return nil, err
	}
	site := &site{settings: s, dir: dir, machines: plan.Servers, generator: plan.Load}
	site.meter = bench.Processes(func() []int { return site.pids })
	return site, nil
}

func (s *site) atClose(f func()) { s.undo = append(s.undo, f) }

func (s *site) close() {
	for _, f := range slices.Backward(s.undo) {
		f()
	}
	os.RemoveAll(s.dir)
	syscall.Sync() // so that the next system does not pay for this one's writes
}

// spawn starts a server on one machine's cores, in a folder of its own.
func (s *site) spawn(name string, machine int, argv ...string) error {
	if _, err := exec.LookPath(argv[0]); err != nil {
		return fmt.Errorf("%w: install it, or leave its system out of --systems", err)
	}
	dir := filepath.Join(s.dir, name)
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	log, err := os.Create(dir + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command("taskset", append([]string{"--cpu-list", s.machines[machine].String()}, argv...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	s.pids = append(s.pids, cmd.Process.Pid)
	s.atClose(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // the group, since Redis forks
		_ = cmd.Wait()
	})
	return nil
}

// settle waits, within reason, until the servers have digested the loading: log rewrites, compactions.
func (s *site) settle(ctx context.Context) error {
	const idleCores, period, keyTime = 0.5, 500 * time.Millisecond, 200 * time.Nanosecond
	limit := 20*time.Second + time.Duration(s.catalogue.Keys)*keyTime
	var before time.Duration
	for began := time.Now(); time.Since(began) < limit && ctx.Err() == nil; time.Sleep(period) {
		var used time.Duration
		for _, u := range s.meter(ctx) {
			used += u.CPU
		}
		if float64(used-before) < idleCores*float64(period) {
			break
		}
		before = used
	}
	return ctx.Err()
}

// freeAddrs returns loopback addresses that nothing listens on just now.
func freeAddrs(n int) ([]string, error) {
	var addrs []string
	for range n {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addrs = append(addrs, l.Addr().String())
	}
	return addrs, nil
}

// await retries a step of starting up.
func await(ctx context.Context, what string, try func(context.Context) error) error {
	return awaitFor(ctx, time.Minute, what, try)
}

func awaitFor(ctx context.Context, limit time.Duration, what string, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// every calls f periodically until the site closes.
func (s *site) every(period time.Duration, f func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			f(ctx)
			select {
			case <-time.After(period):
			case <-ctx.Done():
			}
		}
	})
	s.atClose(func() { cancel(); running.Wait() })
}
