//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchkv/larch/client"
	pb "github.com/larchkv/larch/proto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

// A Node is one process. Its first port is also its group, by which the firewall knows its connections.
type Node struct {
	pausedAt atomic.Int64 // by now, when its latest pause began

	name, data     string
	region         string // if its cluster has regions
	cluster        *Cluster
	port           int
	listen         atomic.Int64 // its port for other nodes, which can change
	files          int          // its limit of file descriptors, if it has one of its own
	join           string       // its seeds, if they are not its cluster's nodes
	uptime         int          // how far its machine's monotonic clock is ahead, in seconds
	flags          []string     // beyond its cluster's
	binary         string       // if it is not its cluster's
	sleeper        *Sleeper     // if its machine can be suspended
	logRead        int
	process        *os.Process
	gone           chan bool
	mayExit        atomic.Bool
	supervised     atomic.Bool // it has been given cause to exit, at this start or any
	paused, traced atomic.Bool
	harms          atomic.Int64 // how often it has been stopped, paused or traced
	idle           chan redisConn
	grpc           pb.LarchClient
}

// harmed returns a number by which undisturbed can tell that the node has run freely since.
func (n *Node) harmed() int64 {
	if harms := n.harms.Load(); !n.paused.Load() && !n.traced.Load() && !n.mayExit.Load() && !n.supervised.Load() {
		return harms
	}
	return -1
}

func (n *Node) undisturbed(since int64) bool { return since >= 0 && n.harmed() == since }

func (n *Node) running() bool {
	select {
	case <-n.gone:
		return false
	default:
		return n.gone != nil
	}
}

// addr gives its address for nodes (0), for Redis (1) or for HTTP (2).
func (n *Node) addr(which int) string {
	return fmt.Sprint("127.0.0.1:", []int{int(n.listen.Load()), n.port + 1, n.port + 2}[which])
}

// free tells the node how many bytes its disk has left.
func (n *Node) free(bytes int64) {
	shell(fmt.Sprintf("echo %d > %s.free.new; mv %[2]s.free.new %[2]s.free", bytes, n.data))
}

const (
	plenty    = 100 << 30
	memoryMiB = 512
)

// A Cluster is the nodes of one cluster, and the record into which what befalls them goes.
type Cluster struct {
	*Record
	dir            string
	port, replicas int
	flags          []string
	regions        []string // which new nodes take in turn
	certs, token   string   // if it uses TLS: the folder that nodes and operators share, and the callers' token
	client         *client.Client
	mu             sync.Mutex
	nodes, ever    []*Node
	splits         []string
	boundaries     Boundaries
	binary         atomic.Pointer[string] // if it is not that of --binary
}

func newCluster(record *Record, dir string, port, replicas int) *Cluster {
	shell(fmt.Sprintf("mkdir -p %s; nft 'add chain ip check arriving%d { type filter hook input priority 0; }'", dir, port))
	return &Cluster{Record: record, dir: dir, port: port, replicas: replicas}
}

func say(format string, args ...any) {
	fmt.Printf("%7.1f  %s\n", now().Seconds(), fmt.Sprintf(format, args...))
}

// must ends a run whose own set-up has failed. The nodes die with it.
func must(ok bool, what ...any) {
	if !ok {
		fmt.Println(append([]any{"set-up failed:"}, what...)...)
		os.Exit(2)
	}
}

func shell(script string) {
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	must(err == nil, script, string(out))
}

func (c *Cluster) all() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

func (c *Cluster) addrs() string {
	var addrs []string
	for _, n := range c.all() {
		addrs = append(addrs, n.addr(0))
	}
	return strings.Join(addrs, ",")
}

func (c *Cluster) newNode() *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := &Node{cluster: c, name: fmt.Sprint("n", len(c.ever)+1), port: c.port + 3*len(c.ever), idle: make(chan redisConn, 20)}
	n.data = filepath.Join(c.dir, n.name)
	if c.regions != nil {
		n.region = c.regions[len(c.ever)%len(c.regions)]
	}
	n.listen.Store(int64(n.port))
	n.free(plenty)
	conn, err := grpc.NewClient(n.addr(0), c.grpcCredentials(),
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
			return call(bearing(ctx, c.token), method, request, reply, conn, options...)
		}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 100 * time.Millisecond, MaxDelay: 100 * time.Millisecond, Multiplier: 1}, MinConnectTimeout: 20 * time.Second}),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { // so that the firewall can tell it from the Go client
			return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext(ctx, "tcp", n.addr(0))
		}))
	must(err == nil, err)
	n.grpc, c.nodes, c.ever = pb.NewLarchClient(conn), append(c.nodes, n), append(c.ever, n)
	shell(fmt.Sprintf("nft add rule ip check leaving meta skgid %d ct state new ct mark set %[1]d", n.port))
	return n
}

func (c *Cluster) start(nodes ...*Node) {
	for _, n := range nodes {
		cmd := exec.Command("unshare", append([]string{"--time", "--monotonic", fmt.Sprint(n.uptime),
			cmp.Or(n.binary, c.build()), "start", "--data", n.data, "--marks", n.data + ".marks",
			"--listen", n.addr(0), "--resp", n.addr(1), "--http", n.addr(2), "--join", cmp.Or(n.join, c.addrs()), "--memory", fmt.Sprint(memoryMiB, "MiB"), "--cores", "2",
			"--tune", "free-bytes-file=" + n.data + ".free"}, slices.Concat(c.flags, strings.Fields(*extra), n.flags)...)...)
		if n.region != "" {
			cmd.Args = append(cmd.Args, "--region", n.region, "--zone", n.name)
		}
		if n.files > 0 {
			cmd = exec.Command("prlimit", append([]string{fmt.Sprint("--nofile=", n.files)}, cmd.Args...)...)
		}
		log, err := os.OpenFile(n.data+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
		must(err == nil, err)
		cmd.Stderr, cmd.Env = log, append(c.env(), "LARCH_PLAIN_COUNTERS=true") // the tallies use INCRBY
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: uint32(n.port)}, Pdeathsig: syscall.SIGKILL}
		gone := make(chan bool)
		if n.sleeper == nil {
			err = cmd.Start()
		} else {
			err = n.sleeper.start(cmd, n.uptime, gone)
		}
		must(err == nil, "could not start", n.name)
		n.process, n.gone = cmd.Process, gone
		n.mayExit.Store(false)
		go func() {
			err := cmd.Wait()
			c.judge("P41", "exit", n.mayExit.Load() || n.supervised.Load(), "%s ended by itself at %v: %v", n.data, now(), err)
			log.Close()
			close(gone)
		}()
	}
}

func (c *Cluster) stop(how syscall.Signal, nodes ...*Node) {
	for _, n := range nodes {
		n.harms.Add(1)
		if n.mayExit.Store(true); n.running() {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Pid))
			peak, fits := peakMiB(string(status))
			c.judge("P59", "memory", fits, "%s had reached %d MiB of %d by %v", n.data, peak, memoryMiB, now())
			n.process.Signal(how)
		}
	}
	for _, n := range nodes {
		select {
		case <-n.gone:
		case <-time.After(30 * time.Second):
			c.judge("P41", "deaf-to-sigterm", false, "%s at %v", n.name, now())
			n.process.Kill()
			<-n.gone
		}
		n.paused.Store(false)
	}
}

func (c *Cluster) kill(nodes ...*Node) { c.stop(syscall.SIGKILL, nodes...) }

func (c *Cluster) pause(paused bool, nodes ...*Node) {
	for _, n := range nodes {
		n.harms.Add(1)
		wasPaused := n.paused.Swap(paused)
		if paused && !wasPaused {
			n.pausedAt.Store(int64(now()))
		}
		n.process.Signal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[paused])
		if wasPaused && !paused {
			c.notePause(n.name, Span{time.Duration(n.pausedAt.Load()), now()})
		}
	}
}

// filter adds rules to the firewall, until mend.
func (c *Cluster) filter(rules ...string) {
	script := ""
	for _, rule := range rules {
		script += fmt.Sprintf("add rule ip check arriving%d %s;", c.port, rule)
	}
	shell("nft '" + script + "'")
}

// dropRules lose the packets from some nodes to others. Clients still reach them all.
func dropRules(from, to []*Node) (rules []string) {
	for _, a := range from {
		for _, b := range to {
			rules = append(rules,
				fmt.Sprintf("ct mark %d tcp dport %d drop", a.port, b.listen.Load()),
				fmt.Sprintf("ct mark %d tcp sport %d drop", b.port, a.listen.Load()))
		}
	}
	return rules
}

// cut parts some nodes from others, until mend.
func (c *Cluster) cut(some, others []*Node) {
	c.filter(slices.Concat(dropRules(some, others), dropRules(others, some))...)
}

func (c *Cluster) mend() { shell(fmt.Sprint("nft flush chain ip check arriving", c.port)) }

func bare(args ...string) *exec.Cmd { return verbOf(*program, args...) }

func verbOf(binary string, args ...string) *exec.Cmd {
	cmd := exec.Command(binary, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// command is a verb for this cluster: for all its nodes, unless it names some.
func (c *Cluster) command(args ...string) *exec.Cmd {
	cmd := verbOf(c.build(), args...)
	cmd.Env = append(c.env(), "LARCH_ADDR="+c.addrs())
	return cmd
}

// env leaves out the collector's settings, which would overrule a node's --memory.
func (c *Cluster) env() []string {
	env := append(os.Environ(), "GOMEMLIMIT=", "GOGC=")
	if c.certs == "" {
		return env
	}
	return append(env, "LARCH_CERTS="+c.certs)
}

// larch runs a verb, and returns its output, with its complaint if it failed.
func (c *Cluster) larch(args ...string) (string, bool) {
	out, err := c.command(args...).Output()
	if exit, ok := err.(*exec.ExitError); ok {
		out = append(out[:min(len(out), 2000)], exit.Stderr...)
	}
	return string(out), err == nil
}

func (c *Cluster) ranges() []Range { return c.listing() }

func (c *Cluster) listing(flags ...string) (ranges []Range) {
	out, _ := c.larch(append([]string{"ranges", "--json"}, flags...)...)
	json.Unmarshal([]byte(out), &ranges)
	return ranges
}

func (c *Cluster) id(n *Node) string {
	var status struct {
		Nodes []struct {
			ID   int
			Addr string
		}
	}
	out, _ := c.larch("status", "--json")
	json.Unmarshal([]byte(out), &status)
	for _, s := range status.Nodes {
		if s.Addr == n.addr(0) {
			return fmt.Sprint("n", s.ID)
		}
	}
	return ""
}

func (c *Cluster) found(nodes int) {
	for range nodes {
		c.newNode()
	}
	c.start(c.nodes...)
	for _, verb := range []string{fmt.Sprint("init --replicas ", c.replicas), "split b c d e f g", "status --wait 60s"} {
		out, ok := c.larch(strings.Fields(verb)...)
		must(ok, out)
	}
	if c.certs != "" {
		token, ok := c.larch("token", "create", "clerk", "--role", "write")
		must(ok, token)
		c.token = strings.TrimSpace(token)
	}
}

// end kills the nodes, and reads their logs for alarms.
func (c *Cluster) end() {
	c.kill(c.all()...)
	for _, n := range c.ever {
		c.readLog(n, alarm)
	}
}

// readLog requires that what a node has logged since the last reading does not match.
func (c *Cluster) readLog(n *Node, bad *regexp.Regexp) {
	log, _ := os.ReadFile(n.data + ".log")
	log, n.logRead = log[n.logRead:], len(log)
	c.judge("P41", "log", !bad.Match(log), "%s: %s", n.data, bad.Find(log))
}

// unserved writes to every range through one node until all have taken it, or time is up, and returns the keys that are left.
func (c *Cluster) unserved(via *Node, ranges []Range, deadline time.Duration) (left [][]string) {
	for _, r := range ranges {
		left = append(left, []string{"SET", r.Start + "!probe", "1"})
	}
	for ; len(left) > 0 && now() < deadline; time.Sleep(100 * time.Millisecond) {
		if ops, _ := via.redis(never, left...); ops != nil {
			left = nil
			for _, o := range ops {
				if o.Reply != "OK" {
					left = append(left, o.Words)
				}
			}
		}
	}
	return left
}

// heal judges the cluster once a fault has ended, and says whether it is whole.
func (c *Cluster) heal(fault, promises string, via *Node) bool {
	start, trouble := now(), "no ranges were listed"
	var written []Range
	for ; trouble != "" && now() < start+time.Minute; time.Sleep(200 * time.Millisecond) {
		if ranges := c.ranges(); ranges == nil {
			continue
		} else if written != nil {
			trouble = behind(written, ranges)
		} else if left := c.unserved(via, ranges, start+time.Minute); left != nil {
			trouble = fmt.Sprint(len(left), " ranges take no write, such as that of ", left[0][1])
		} else {
			written = c.ranges()
		}
	}
	c.judge(promises, "not-caught-up-after-"+fault, trouble == "", "60 s after %v: %s", start, trouble)
	caughtUp := now()
	out, whole := c.larch("status", "--wait", "90s")
	if !c.judge("P40", "not-whole-after-"+fault, whole, "%s", out) {
		return false
	}
	c.judge("P40", "slow-to-be-whole-after-"+fault, now()-start <= time.Minute, "%v after %v", now()-start, start)
	say("   %s: caught up after %.1f s, and whole after %.1f s", fault, (caughtUp - start).Seconds(), (now() - start).Seconds())
	return true
}

func (c *Cluster) verify() {
	c.mu.Lock()
	splits := slices.Clone(c.splits)
	c.mu.Unlock()
	out, ok := c.larch("verify", "--timeout", "60s")
	c.judge("P4", "verify", ok, "at %v: %s", now(), out)
	for try := 0; try < 20; try++ { // a listing is not of one moment, and ranges are splitting
		ranges := c.ranges()
		if ok = tiles(ranges, c.boundaries.lasting(splits)); ok {
			c.boundaries.observe(ranges)
			break
		}
		time.Sleep(200 * time.Millisecond)
	}
	c.judge("P3 P9 P64", "tiling", ok, "at %v", now())
}
