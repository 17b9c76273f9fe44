package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

const (
	pollPeriod = 25 * time.Millisecond
	// stopTimeout is how long Stop waits before it kills.
	stopTimeout  = 20 * time.Second
	logTailBytes = 8 << 10
)

// Spec is how a node is run. A change takes effect when the node next starts.
type Spec struct {
	Addr, Resp, HTTP string // where it listens
	Advertise        string // where others should reach it, if not at Addr: a proxy, say
	Join             []string
	Region, Zone     string
	Data, Log        string

	Binary      string
	CPUs        string // pins the node with taskset, as in "4-7"; it then uses all of them
	Cores       int
	MemoryBytes int64
	Flags, Env  []string
}

// Advertised returns the address by which the cluster knows the node.
func (s *Spec) Advertised() string { return cmp.Or(s.Advertise, s.Addr) }

// Argv returns the command that runs the node.
func (s *Spec) Argv() []string {
	var argv []string
	if s.CPUs != "" {
		argv = []string{"taskset", "--cpu-list", s.CPUs}
	}
	argv = append(argv, s.Binary, "start", "--data", s.Data, "--listen", s.Addr, "--resp", s.Resp, "--http", s.HTTP,
		"--memory", strconv.FormatInt(s.MemoryBytes>>20, 10)+"MiB")
	optional := func(flag, value string) {
		if value != "" {
			argv = append(argv, flag, value)
		}
	}
	if s.CPUs == "" {
		optional("--cores", strconv.Itoa(s.Cores))
	}
	optional("--join", strings.Join(s.Join, ","))
	optional("--advertise", s.Advertise)
	optional("--region", s.Region)
	optional("--zone", s.Zone)
	return append(argv, s.Flags...)
}

// Node is one node of a Cluster, through all its lives. Its methods are safe
// for concurrent use, except that only one caller at a time may start it.
type Node struct {
	Spec
	Index int // from zero

	cluster *Cluster
	ports   ports // that the folder has on record for it
	id      atomic.Uint32
	process atomic.Pointer[process] // the latest
	badStop atomic.Pointer[error]   // of any process
}

type process struct {
	*os.Process
	logStart int64
	exited   chan struct{}
	err      error       // set before exited is closed
	ended    atomic.Bool // we asked it to end
}

// ID returns the id that the cluster gave the node, or zero if it has not yet been awaited as a member.
func (n *Node) ID() keyspace.NodeID { return keyspace.NodeID(n.id.Load()) }

// PID returns the id of the node's latest process.
func (n *Node) PID() int {
	if p := n.process.Load(); p != nil {
		return p.Pid
	}
	return 0
}

// Exited returns a channel that is closed once the node's latest process has ended.
func (n *Node) Exited() <-chan struct{} { return n.process.Load().exited }

// Running reports whether the node has a process, be it paused.
func (n *Node) Running() bool {
	p := n.process.Load()
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Broken returns an error if any of the node's processes has done what no fault excuses: panicked, raced, or failed to stop when told.
func (n *Node) Broken() error {
	if err := n.badStop.Load(); err != nil {
		return *err
	}
	if report := findCrash(n.LogFrom(0)); report != "" {
		return fmt.Errorf("node %d crashed; %s has:\n%s", n.Index+1, n.Log, report)
	}
	return nil
}

// Crashed is like Broken, but also returns an error, with the end of the node's log, if its latest process ended unasked.
func (n *Node) Crashed() error {
	p := n.process.Load()
	if err := n.Broken(); err != nil || p == nil || n.Running() || p.ended.Load() {
		return err
	}
	return fmt.Errorf("node %d ended by itself (%v); %s ends with:\n%s", n.Index+1, p.err, n.Log, n.LogTail())
}

// LogTail returns the end of what the node's latest process has logged, or the start of its panic.
func (n *Node) LogTail() string {
	log := n.LogFrom(int(n.process.Load().logStart))
	return cmp.Or(findCrash(log), log[max(0, len(log)-logTailBytes):])
}

// LogFrom returns what all the node's processes have logged, less the first bytes.
func (n *Node) LogFrom(offset int) string {
	text, _ := os.ReadFile(n.Log)
	return string(text[min(offset, len(text)):])
}

func findCrash(log string) (report string) {
	for _, sign := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
		if i := strings.Index(log, sign); i >= 0 {
			return log[i:min(len(log), i+logTailBytes)]
		}
	}
	return ""
}

// removed reports whether the node has ended because its cluster has removed it.
func (n *Node) removed() bool {
	return !n.Running() && strings.Contains(n.LogTail(), directory.ErrRemoved.Error())
}

// Start starts a node that is not running, and waits until it is ready.
func (n *Node) Start(ctx context.Context) error {
	if err := n.Spawn(); err != nil {
		return err
	}
	if err := n.AwaitReady(ctx); err != nil {
		return err
	}
	return n.cluster.writeManifest()
}

// Restart kills the node and starts it again.
func (n *Node) Restart(ctx context.Context) error {
	n.Kill()
	return n.Start(ctx)
}

// Spawn starts a node that is not running, and does not wait for it.
func (n *Node) Spawn() error {
	if n.Running() {
		return fmt.Errorf("node %d is already running", n.Index+1)
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	before, err := log.Stat()
	if err != nil {
		return err
	}
	argv := n.Argv()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env, cmd.SysProcAttr = log, log, append(os.Environ(), n.Env...), childAttributes()

	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that started it ends.
		runtime.LockOSThread()
		if err := cmd.Start(); err != nil {
			started <- fmt.Errorf("starting node %d: %w", n.Index+1, err)
			return
		}
		p := &process{Process: cmd.Process, logStart: before.Size(), exited: make(chan struct{})}
		n.process.Store(p)
		started <- nil
		p.err = cmd.Wait()
		close(p.exited)
	}()
	return <-started
}

// AwaitReady waits until the node is a member of its cluster, has caught up and takes commands, as /readyz would say.
func (n *Node) AwaitReady(ctx context.Context) error { return n.awaitReady(ctx, false) }

func (n *Node) awaitReady(ctx context.Context, orRemoved bool) error {
	return n.await(ctx, "ready", func(who adminclient.Identity) bool {
		if who.Node != 0 {
			n.id.Store(uint32(who.Node))
		}
		return who.Ready || orRemoved && who.Removed
	})
}

func (n *Node) await(ctx context.Context, state string, reached func(adminclient.Identity) bool) error {
	client := n.cluster.adminOf(n.Addr)
	defer client.Close()
	for {
		// The pid tells our process from another that has taken its port.
		if who, err := client.Identify(ctx, n.Addr); err == nil && who.PID == n.PID() && reached(who) {
			return nil
		}
		select {
		case <-time.After(pollPeriod):
		case <-n.Exited():
			return fmt.Errorf("node %d ended before it was %s:\n%s", n.Index+1, state, n.LogTail())
		case <-ctx.Done():
			return fmt.Errorf("node %d is not %s (see %s): %w", n.Index+1, state, n.Log, ctx.Err())
		}
	}
}

// Kill ends the node with SIGKILL, and waits until it is gone.
func (n *Node) Kill() {
	if n.end(syscall.SIGKILL) {
		<-n.Exited()
	}
}

// Stop ends the node with SIGTERM, and waits until it is gone. Broken tells if that went wrong.
func (n *Node) Stop() {
	if !n.end(syscall.SIGTERM) {
		return
	}
	n.Resume()
	select {
	case <-n.Exited():
	case <-time.After(stopTimeout):
		n.Kill()
	}
	if p := n.process.Load(); p.err != nil && !p.terminated() && !n.removed() {
		err := fmt.Errorf("node %d did not stop in good order (%v); %s ends with:\n%s", n.Index+1, p.err, n.Log, n.LogTail())
		n.badStop.Store(&err)
	}
}

// terminated reports whether SIGTERM ended the process before it had begun to handle signals.
func (p *process) terminated() bool {
	exit, ok := errors.AsType[*exec.ExitError](p.err)
	return ok && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM
}

func (n *Node) end(with syscall.Signal) bool {
	if !n.Running() {
		return false
	}
	n.process.Load().ended.Store(true)
	n.signal(with)
	return true
}

// Pause freezes the node with SIGSTOP.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume thaws a paused node.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

func (n *Node) signal(s syscall.Signal) {
	if p := n.process.Load(); p != nil {
		_ = p.Signal(s) // fails only if the process has ended
	}
}
