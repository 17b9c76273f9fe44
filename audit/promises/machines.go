//go:build linux

package main

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// This file has the faults of a machine's clocks and of its disk's calls, and stops that are aimed at splits.

// A Clock is how one process's clocks are wrong.
type Clock struct {
	wall  int64 // seconds by which the wall clock is ahead
	gain  int64 // the monotonic clock gains one part in this many, or loses it if this is negative
	since int64 // its reading, in nanoseconds, when that began
	lost  int64 // nanoseconds for which it has stood still
}

// code is a clock_gettime for x86-64 that asks the kernel, and falsifies those two clocks.
func (c Clock) code() []byte {
	op := func(digits string) []byte { b, _ := hex.DecodeString(strings.ReplaceAll(digits, " ", "")); return b }
	rcx := func(n int64) []byte { return binary.LittleEndian.AppendUint64(op("48b9"), uint64(n)) }
	unless := func(clock byte, body []byte) []byte {
		return append([]byte{0x83, 0xff, clock, 0x75, byte(len(body))}, body...)
	}
	step := slices.Concat(rcx(c.wall), op("48010e")) // seconds += rcx
	slew := slices.Concat(
		op("4c690600ca9a3b 4c034608 4c89c0"),  // rax = r8 = nanoseconds
		rcx(c.gain), op("4899 48f7f9 4c01c0"), // rax = rax/rcx + r8
		rcx(-c.since/c.gain-c.lost), op("4801c8"), // so that it does not leap
		op("31d2 b900ca9a3b 48f7f1 488906 48895608 31c0")) // store it
	return slices.Concat(op("b8e4000000 0f05"), unless(unix.CLOCK_REALTIME, step), unless(unix.CLOCK_MONOTONIC, slew), op("c3"))
}

// vdsoOf gives the addresses between which a process has its vDSO.
func vdsoOf(pid int) (from, to int64) {
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(mappings)) {
		if strings.Contains(line, "[vdso]") {
			fmt.Sscanf(line, "%x-%x", &from, &to)
		}
	}
	return from, to
}

func (s Stage) setClock(n *Node, c Clock) {
	s.pause(true, n)
	defer s.pause(false, n)
	time.Sleep(50 * time.Millisecond)
	patchClock(n, c)
}

// patchClock puts the code into a paused node's own copy of the vDSO, so that no other process is touched. It lasts until the node exits.
func patchClock(n *Node, c Clock) {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", n.process.Pid), os.O_RDWR, 0)
	must(err == nil, err)
	defer memory.Close()
	from, to := vdsoOf(n.process.Pid)
	image := make([]byte, to-from)
	memory.ReadAt(image, from)
	vdso, err := elf.NewFile(bytes.NewReader(image))
	must(err == nil, err)
	symbols, _ := vdso.DynamicSymbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })
	spare, used := int64(len(image)-128), int64(binary.LittleEndian.Uint64(image[40:]))+64*int64(len(vdso.Sections))
	must(i >= 0 && used <= spare, "the vDSO has no clock, or no room")
	entry := int64(symbols[i].Value)
	_, err = memory.WriteAt(c.code(), from+spare)
	must(err == nil, err)
	memory.WriteAt(binary.LittleEndian.AppendUint32([]byte{0xe9}, uint32(spare-entry-5)), from+entry)
}

// wrongClocks steps the wall clocks of all nodes to and fro, and slews their monotonic ones as fast as chrony may. A restart ends that.
func (s Stage) wrongClocks() {
	if runtime.GOARCH != "amd64" {
		say("   this fault needs x86-64, and was left out")
		return
	}
	steps := []int64{0, 3, 700, 86400}
	if s.certs == "" { // certificates are rightly judged by the wall clock
		steps = append(steps, -3, -700, -86400*365*20, 86400*365*20)
	}
	clocks := map[*Node]Clock{}
	for _, n := range s.all() {
		var monotonic unix.Timespec
		unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)
		clocks[n] = Clock{wall: pick(s.r, steps...), gain: pick[int64](s.r, 12, 12, -12), since: monotonic.Nano() + int64(n.uptime)*1e9}
		s.setClock(n, clocks[n])
	}
	for range 8 {
		s.wait(1, 4)
		n := pick(s.r, s.all()...)
		s.setClock(n, Clock{wall: pick(s.r, steps...), gain: clocks[n].gain, since: clocks[n].since})
	}
	s.serves("P39", "wrong-clocks")
	for _, n := range s.all() {
		s.stop(pick(s.r, syscall.SIGKILL, syscall.SIGTERM), n)
		s.start(n)
		s.ready(n)
	}
}

// diskErrors has some of the few's syncs, renames or reads fail. They may exit, and are started again once their disks are well.
func (s Stage) diskErrors() {
	calls := pick(s.r, "fdatasync,fsync", "fsync", "rename,renameat,renameat2", "pwrite64,pwritev,fallocate", "pread64", "unlink,unlinkat")
	failure := pick(s.r, "EIO", "EIO", "ENOSPC", "EROFS")
	say("   %s fail with %s", calls, failure)
	var tracers []*exec.Cmd
	for _, n := range s.few {
		n.harms.Add(1)
		n.supervised.Store(true)
		tracers = append(tracers, n.trace(calls, fmt.Sprintf("error=%s:when=%d+%d", failure, 1+s.r.IntN(5), 1+s.r.IntN(5))))
	}
	s.wait(3, 5)
	s.serves("P39", "disk-errors")
	s.wait(0, 4)
	for _, tracer := range tracers {
		tracer.Process.Kill()
		tracer.Wait()
	}
	s.wait(2, 3)
	for _, n := range s.few {
		if n.supervised.Store(false); !n.running() {
			s.start(n)
		}
	}
}

// midSplit kills nodes, some after a pause, while bursts of splits are being applied, so that some stops fall between a split's steps.
func (s Stage) midSplit() {
	for range 5 {
		keys, done := []string{}, make(chan bool)
		for range 12 {
			keys = append(keys, s.load.fresh(s.r, "#b"))
		}
		go func() {
			_, ok := s.larch(append([]string{"split", "--timeout", "15s"}, keys...)...)
			done <- ok
		}()
		some := pick(s.r, s.few, s.rest[:1], s.all())
		if s.wait(0.02, 0.25); s.r.IntN(3) == 0 {
			s.pause(true, some...)
			s.wait(0.1, 2)
		}
		s.kill(some...)
		s.start(some...)
		if <-done {
			s.mu.Lock()
			s.splits = append(s.splits, keys...)
			s.mu.Unlock()
		}
	}
}
