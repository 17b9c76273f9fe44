package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/harness/bench"
)

// family is a process and its children.
func family(pid int) []int {
	pids := []int{pid}
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid)) // one that has ended has none
	for _, word := range strings.Fields(string(text)) {
		if child, err := strconv.Atoi(word); err == nil {
			pids = append(pids, child)
		}
	}
	return pids
}

// meterFamilies counts each server with its children. They share most of their memory, so the largest stands for all.
func meterFamilies(pids []int) bench.Meter {
	most := map[int]time.Duration{} // a child that ends between two looks must not make the sum fall
	var mu sync.Mutex
	return func(ctx context.Context) map[string]bench.Usage {
		mu.Lock()
		defer mu.Unlock()
		all := map[string]bench.Usage{}
		for _, pid := range pids {
			var sum bench.Usage
			for _, u := range bench.Processes(func() []int { return family(pid) })(ctx) {
				sum.CPU, sum.MemoryBytes = sum.CPU+u.CPU, max(sum.MemoryBytes, u.MemoryBytes)
			}
			most[pid] = max(most[pid], sum.CPU)
			sum.CPU = most[pid]
			all[strconv.Itoa(pid)] = sum
		}
		return all
	}
}

// stopFamilies has each instance end its children and free its shared memory, which killing it would not.
func stopFamilies(pids []int) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGQUIT) // it may have ended already
		_ = unix.Waitid(unix.P_PID, pid, nil, unix.WEXITED|unix.WNOWAIT, nil)
	}
}

// meterPostgresMachines has each instance tell how busy its whole machine has been.
func meterPostgresMachines(ctx context.Context, s *site) (bench.Meter, error) {
	pools := map[string]*pgxpool.Pool{}
	for _, addr := range s.Postgres {
		pool, err := connectPostgres(ctx, s, addr, 1, "")
		if err != nil {
			return nil, err
		}
		pools[addr] = pool
	}
	return func(ctx context.Context) map[string]bench.Usage {
		const clockTick = 10 * time.Millisecond
		all := map[string]bench.Usage{}
		for addr, pool := range pools {
			var stat string
			var user, nice, system, idle, waiting, irq, softIRQ time.Duration
			_ = pool.QueryRow(ctx, "SELECT pg_read_file('/proc/stat', 0, 256)").Scan(&stat) // or the next sample makes up for this one
			if _, err := fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &waiting, &irq, &softIRQ); err == nil {
				all[addr] = bench.Usage{CPU: (user + nice + system + irq + softIRQ) * clockTick}
			}
		}
		return all
	}, nil
}
