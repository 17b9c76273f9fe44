package main

import (
	"cmp"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/harness/bench"
)

// What one of Larchmont's rows takes on each machine, as measured after loading.
const (
	larchDiskBytes    = 20
	postgresDiskBytes = 165
	redisMemoryBytes  = 135
	etcdDiskBytes     = 180
	etcdMemoryBytes   = 1200 // with the room that runEtcdMember gives its heap

	etcdQuotaBytes = 8 << 30 // the most that its makers advise
	// rowShare of a machine's memory or disk is for rows. Holds, ids, logs and rewrites need the rest.
	rowShare = 0.6
)

// fillInSizes gives the defaults that depend on the profile and on this machine.
func (s *settings) fillInSizes() error {
	if !s.larchmont() {
		s.Keys, s.Ranges, s.TimeScale, s.Fill = cmp.Or(s.Keys, 20_000_000), cmp.Or(s.Ranges, 500), 1, bench.FillNone
		s.IDWindow = cmp.Or(s.IDWindow, 30*time.Second)
		return nil
	}
	var memory unix.Sysinfo_t
	var disk unix.Statfs_t
	if err := cmp.Or(unix.Sysinfo(&memory), unix.Statfs(cmp.Or(s.Data, os.TempDir()), &disk)); err != nil {
		return err
	}
	s.Keys, s.IDWindow = cmp.Or(s.Keys, 900_000_000), cmp.Or(s.IDWindow, bench.ScaledIDWindow(s.TimeScale))
	s.MachineGiB = cmp.Or(s.MachineGiB, min(16, float64(memory.Totalram)*float64(memory.Unit)/(machines+1)/(1<<30)))
	s.DiskGiB = cmp.Or(s.DiskGiB, float64(disk.Bavail)*float64(disk.Bsize)/machines/(1<<30))
	return nil
}

// keysOf returns Keys, or as many as a system can hold if that is fewer. Every machine has a copy of every row.
func (s *settings) keysOf(name string) int64 {
	fit := func(gib, rowBytes float64) int64 { return int64(gib * (1 << 30) * rowShare / rowBytes) }
	etcd := name == "etcd" || name == "etcd-batched"
	postgres := name == "postgres" || name == "postgres-batched"
	switch {
	case s.KeysOf[name] > 0:
		return s.KeysOf[name]
	case !s.larchmont() && etcd:
		return min(s.Keys, 1_000_000) // more would take most of the run to load
	case !s.larchmont() || postgres && len(s.Postgres) > 0:
		return s.Keys
	case etcd:
		return min(s.Keys, fit(s.MachineGiB, etcdMemoryBytes), fit(min(s.DiskGiB, etcdQuotaBytes>>30), etcdDiskBytes))
	case postgres:
		return min(s.Keys, fit(s.DiskGiB, postgresDiskBytes))
	case name == "redis":
		return min(s.Keys, fit(min(s.MachineGiB, s.DiskGiB), redisMemoryBytes))
	}
	return min(s.Keys, fit(s.DiskGiB, larchDiskBytes))
}
