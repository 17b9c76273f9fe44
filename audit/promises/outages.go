//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/harness/faults"
)

// This file has the faults that bring callers of their own, or need more than a few lines.

// window is the id window, or as much of it as a fault can wait for.
func (s Stage) window() time.Duration { return min(s.Window, 10*time.Second) }

// deliveries makes a delivery of one for each of some new tallies.
func (s Stage) deliveries(n int) (commands [][]string) {
	for range n {
		commands = append(commands, []string{"STOCK.ADD", s.load.fresh(s.r, "#late"), "1", "delivery"})
	}
	return commands
}

// book sends the deliveries once, and returns those that were acknowledged. Their counts must be one for good.
func (s Stage) book(via *Node, deliveries [][]string) (booked [][]string) {
	ops, _ := via.redis(never, deliveries...)
	for _, o := range ops {
		if o.Reply == ":1" {
			booked = append(booked, o.Words)
			s.tally(o.Words[1], func(t *Tally) { t.Acked = 1 })
		} else {
			s.tally(o.Words[1], func(t *Tally) { t.Unknown = 1 })
		}
	}
	return booked
}

// lateCommit has deliveries reach one node when no other can take them, for longer than the window. Their callers retry without a break.
// None can settle before the others are back, so a retry within a window of that must not count again.
func (s Stage) lateCommit() {
	door, others := s.few[0], slices.Concat(s.few[1:], s.rest)
	var back atomic.Int64
	var callers sync.WaitGroup
	back.Store(int64(never))
	s.pause(true, others...)
	time.Sleep(50 * time.Millisecond)
	for _, words := range s.deliveries(40) {
		callers.Go(func() {
			tally := Tally{Unknown: 1}
			for ; tally.Acked == 0 && now() < time.Duration(back.Load())+s.window(); time.Sleep(100 * time.Millisecond) {
				if ops, _ := door.redis(time.Duration(back.Load())+s.window(), words); ops != nil && ops[0].Reply[0] == ':' {
					tally = Tally{Acked: 1}
				}
			}
			s.tally(words[1], func(t *Tally) { *t = tally })
		})
	}
	s.wait(1, 2)
	s.kill(others...)
	time.Sleep(s.window() + between(s.r, time.Second, 4*time.Second))
	if s.r.IntN(2) == 0 {
		s.kill(door)
		s.start(door)
	}
	back.Store(int64(now()))
	s.start(others[:len(others)/2]...) // a bare majority, which needs the log that has the deliveries
	s.wait(2, 4)
	s.start(others[len(others)/2:]...)
	callers.Wait()
}

// shortPauses leaves timely repeats in a node's sockets while it stands still again and again, each time for under half a window.
func (s Stage) shortPauses() {
	door, first := s.few[0], now()
	var links []redisConn
	booked := s.book(s.rest[0], s.deliveries(100))
	for range booked {
		if c, err := door.dial(); err == nil {
			defer c.Close()
			links = append(links, c)
		}
	}
	time.Sleep(first + s.window()*85/100 - now())
	s.pause(true, door)
	time.Sleep(50 * time.Millisecond)
	for i, c := range links {
		if sendBy := first + s.window() - 300*time.Millisecond; i%2 == 0 && now() < sendBy {
			c.Write(encode(booked[i]))
		} else if now() < sendBy {
			ctx, cancel := context.WithTimeout(context.Background(), sendBy-now())
			go func() { // if its library holds the call back beyond the window, it is cancelled
				defer cancel()
				viaGRPC(ctx, door.grpc, &Op{Words: booked[i]})
			}()
		}
	}
	for range pick(s.r, 2, 3, 10) { // ten outlast the ids
		time.Sleep(between(s.r, s.window()/4, s.window()*45/100))
		s.pause(false, door)
		for end := now() + between(s.r, 0, 4*time.Millisecond); now() < end; {
		}
		s.pause(true, door)
	}
	s.pause(false, door)
	s.wait(3, 4)
}

// backlog sends timely repeats at the end of a pipeline that their node stops reading, since all the others are paused, until the window has passed.
func (s Stage) backlog() {
	door, others, first := s.few[0], slices.Concat(s.few[1:], s.rest), now()
	booked := s.book(door, s.deliveries(40))
	c, err := door.dial()
	if err != nil || booked == nil {
		return
	}
	defer c.Close()
	socket := c.Conn
	if secure, is := socket.(*tls.Conn); is {
		socket = secure.NetConn()
	}
	raw, _ := socket.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) { syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUFFORCE, 8<<20) })
	commands := append(slices.Repeat([][]string{{"EXISTS", fmt.Sprintf("%s%0200d", booked[0][1], 0)}}, 12000), booked...)
	pipeline := encode(commands...)
	time.Sleep(first + s.window()*3/4 - now())
	s.pause(true, others...)
	time.Sleep(500 * time.Millisecond)
	c.SetWriteDeadline(began.Add(first + s.window() - 300*time.Millisecond))
	c.Write(pipeline)
	time.Sleep(first + s.window()*5/4 - now())
	s.pause(false, others...)
	c.SetReadDeadline(time.Now().Add(30 * time.Second))
	for range commands {
		c.read()
	}
}

// trace has strace tamper with some of a node's system calls, until it is killed.
func (n *Node) trace(calls, tampering string) *exec.Cmd {
	cmd := exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace="+calls, "-e", "inject="+calls+":"+tampering, "-p", fmt.Sprint(n.process.Pid))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(cmd.Start() == nil, "this needs strace")
	return cmd
}

// delaySyncs makes each sync of the nodes take that much longer, until the function that it returns is called.
func (s Stage) delaySyncs(by time.Duration, nodes ...*Node) (end func()) {
	var tracers []*exec.Cmd
	for _, n := range nodes {
		cmd := n.trace("fdatasync,fsync", fmt.Sprint("delay_enter=", by.Microseconds()))
		n.harms.Add(1)
		n.traced.Store(true) // which slows all its system calls
		tracers = append(tracers, cmd)
	}
	time.Sleep(time.Second)
	return func() {
		for i, cmd := range tracers {
			cmd.Process.Kill()
			cmd.Wait()
			nodes[i].traced.Store(false)
		}
	}
}

// damage harms a stopped node's files of rows, its log or its other files.
func (s Stage) damage() {
	n := s.few[0]
	s.kill(n)
	s.readLog(n, alarm)
	defer s.readLog(n, crash)
	os.RemoveAll(n.data + "/aside")
	how := pick(s.r, "flip", "flip", "shorten", "remove", "exchange", "flip-log", "flip-manifest", "flip-table", "flip-directory")
	others := map[string]string{"flip-log": "/log/*", "flip-manifest": "/state/MANIFEST*", "flip-table": "/state/*.sst", "flip-directory": "/directory*"}
	files, _ := filepath.Glob(n.data + cmp.Or(others[how], "/state/runs/*"))
	say("   %s, among %d files", how, len(files))
	err := faults.DamageFiles(s.r, files, (len(files)+3)/4, damages(how, files))
	must(err == nil, err)
	s.awaitRebuilt(n, how)
}

// damages returns the way to harm a file that a name stands for. An exchange draws on the sound files.
func damages(name string, sound []string) faults.Damage {
	switch name {
	case "shorten":
		return faults.Shorten
	case "remove":
		return faults.Remove
	case "exchange":
		return faults.ExchangeFor(sound)
	}
	return faults.FlipAnyBit
}

// awaitRebuilt starts a damaged node whenever it exits, as a supervisor would, until its replicas agree with the
// others.
func (s Stage) awaitRebuilt(n *Node, how string) {
	n.supervised.Store(true)
	out, well := "", false
	for end := now() + 2*time.Minute; !well && now() < end; {
		if !n.running() {
			s.start(n)
		}
		if out, well = s.larch("status", "--wait", "3s"); well {
			out, well = s.larch("verify", "--timeout", "10s")
		}
	}
	s.judge("P49 P51", "not-rebuilt-after-"+how, well, "%s at %v: %s", n.name, now(), out)
	if _, err := os.Stat(n.data + "/aside"); err != nil || !well { // harm that has not yet shown would stop it in a later round
		s.kill(n)
		os.RemoveAll(n.data)
		s.start(n)
	}
	n.supervised.Store(false)
}

// splitsMissed has a node miss a burst of splits, and takes another away while the first is catching up with the parents and their children.
func (s Stage) splitsMissed() {
	s.kill(s.few...)
	keys := []string{"split", "--timeout", "10s"}
	for range 30 {
		keys = append(keys, s.load.fresh(s.r, "#b"))
	}
	s.larch(keys...)
	s.wait(2, 4)
	s.start(s.few...)
	s.wait(0.1, 1.5)
	s.kill(s.rest[0])
	Stage{Cluster: s.Cluster, rest: s.rest[1:], before: s.before}.serves("P39 P43", "splits-missed")
	s.start(s.rest[0])
}
