//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file has the faults of machines that are suspended, so that their monotonic clocks stand still.
// The vDSO gives one of those clocks. A node asks the kernel for the raw one, so a filter of system calls passes that question to the recorder.

// A Sleeper is how long a node's machine has been suspended for, in nanoseconds.
type Sleeper struct{ lost atomic.Int64 }

// start runs the command under the filter, from a thread that lasts until the process has gone.
func (z *Sleeper) start(cmd *exec.Cmd, uptime int, gone chan bool) error {
	const load, unless, verdict = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: load, K: 0}, {Code: unless, K: unix.SYS_CLOCK_GETTIME, Jf: 3},
		{Code: load, K: 16}, {Code: unless, K: unix.CLOCK_MONOTONIC_RAW, Jf: 1},
		{Code: verdict, K: unix.SECCOMP_RET_USER_NOTIF}, {Code: verdict, K: unix.SECCOMP_RET_ALLOW},
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that no other goroutine meets the filter
		code := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&code)))
		must(errno == 0, "this needs seccomp:", errno)
		go z.tellTime(listener, time.Duration(uptime)*time.Second, gone)
		started <- cmd.Start()
		<-gone
	}()
	return <-started
}

// tellTime answers for the raw clock, one question at a time.
func (z *Sleeper) tellTime(listener uintptr, ahead time.Duration, gone chan bool) {
	defer unix.Close(int(listener))
	for {
		select {
		case <-gone:
			return
		default:
		}
		waiting := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if unix.Poll(waiting, 100); waiting[0].Revents&unix.POLLIN == 0 {
			continue
		}
		var question struct { // seccomp_notif
			id         uint64
			thread     uint32
			_          [20]byte
			clock, out uint64
			_          [32]byte
		}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&question))); errno != 0 {
			continue
		}
		var raw unix.Timespec
		unix.ClockGettime(int32(question.clock), &raw)
		shown := uint64(raw.Nano() + int64(ahead) - z.lost.Load())
		reading := binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(nil, shown/1e9), shown%1e9)
		unix.ProcessVMWritev(int(question.thread), []unix.Iovec{{Base: &reading[0], Len: 16}}, []unix.RemoteIovec{{Base: uintptr(question.out), Len: 16}}, 0)
		answer := [3]uint64{question.id} // seccomp_notif_resp
		unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
	}
}

// betweenReadings says whether every thread of a process has stopped outside the vDSO. One inside would mix the old clock with the new.
func betweenReadings(pid int) bool {
	from, to := vdsoOf(pid)
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))
	return !slices.ContainsFunc(threads, func(file string) bool {
		registers, _ := os.ReadFile(file)
		at, err := strconv.ParseInt(strings.TrimSpace(string(registers[strings.LastIndex(string(registers), " ")+1:])), 0, 64)
		return err != nil || from <= at && at < to
	})
}

// suspend stops the nodes and their monotonic clocks, until the function that it returns is called.
func (s Stage) suspend(nodes ...*Node) (wake func()) {
	for _, n := range nodes {
		for s.pause(true, n); n.running(); s.pause(true, n) {
			if time.Sleep(30 * time.Millisecond); betweenReadings(n.process.Pid) {
				break
			}
			s.pause(false, n)
			time.Sleep(time.Millisecond)
		}
	}
	since := now()
	return func() {
		for _, n := range nodes {
			if n.running() {
				patchClock(n, Clock{gain: math.MaxInt64, lost: n.sleeper.lost.Add(int64(now() - since))})
			}
			s.pause(false, n)
		}
	}
}

// withSleepers reboots the nodes in turn as machines that can be suspended, runs a fault, and reboots them as they were.
func (s Stage) withSleepers(nodes []*Node, fault func()) {
	if runtime.GOARCH != "amd64" {
		say("   this fault needs x86-64, and was left out")
		return
	}
	roll := func(sleeper func() *Sleeper) {
		for _, n := range nodes {
			s.larch("status", "--wait", "60s")
			s.kill(n)
			s.reboot(n)
			n.sleeper = sleeper()
			s.start(n)
			s.ready(n)
		}
		s.larch("status", "--wait", "60s")
	}
	roll(func() *Sleeper { return &Sleeper{} })
	fault()
	roll(func() *Sleeper { return nil })
}

// leave sends each delivery on a connection of its own, when the function that it returns is called, and waits for no reply.
func (s Stage) leave(door *Node, deliveries [][]string) (send func()) {
	var links []redisConn
	for range deliveries {
		if c, err := door.dial(); err == nil && c.ask("PING") == "PONG" {
			links = append(links, c)
		}
	}
	return func() {
		for i, c := range links {
			c.Write(encode(deliveries[i]))
			time.AfterFunc(time.Minute, c.close)
		}
	}
}

// sleepOn has the callers repeat their deliveries through the rest, and wakes the few once those must have been forgotten.
func (s Stage) sleepOn(deliveries [][]string, wake func()) {
	s.serves("P39", "suspension")
	s.book(s.rest[0], deliveries)
	time.Sleep(s.window() * pick[time.Duration](s.r, 12, 22, 34) / 10)
	wake()
	s.wait(4, 6)
}

// suspended leaves deliveries in the sockets of a machine that sleeps while the others go on.
func (s Stage) suspended() {
	s.withSleepers(s.few, func() {
		deliveries := s.deliveries(200)
		send := s.leave(s.few[0], deliveries)
		wake := s.suspend(s.few...)
		send()
		s.sleepOn(deliveries, wake)
	})
}

// suspendedInTurn has the few fall asleep, with deliveries in hand, when the rest have just been stopped or suspended for over a window.
// So when they wake, the others' clocks are no further on than their own.
func (s Stage) suspendedInTurn() {
	s.withSleepers(s.all(), func() {
		deliveries, back := s.deliveries(100), func() { s.start(s.rest...) }
		send := s.leave(s.few[0], deliveries)
		if s.r.IntN(3) == 0 {
			s.kill(s.rest...)
		} else {
			back = s.suspend(s.rest...)
		}
		time.Sleep(s.window() * pick[time.Duration](s.r, 15, 25) / 10)
		send()
		s.wait(0.05, 0.3)
		wake := s.suspend(s.few...)
		back()
		s.sleepOn(deliveries, wake)
	})
}
