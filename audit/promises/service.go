//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// This file has the trials of availability at the default settings. Elsewhere a refusal is harmless if it is true.
// Here one refusal by a healthy majority breaks a promise.

// failover is how long the survivors may take to notice a silent node and to elect leaders. The manual says 1.3 s.
const failover = 3 * time.Second

// A Duty is a time in which every write must be answered that goes through these nodes, or through the Go client.
type Duty struct {
	Span
	name     string
	nodes    []string
	stopping string // a node in a planned stop, which may close connections, but only on commands that it has not run
}

// A Watch is a trial with probes. Each probe adds ones to a key of its own, in one way, and never repeats a command.
type Watch struct {
	*Trial
	probing sync.WaitGroup
	ended   atomic.Bool
	sending sync.RWMutex // probes hold it for reading during each attempt
	probes  [][]*Op      // guarded by Cluster.mu
	duties  []Duty
}

// watch opens the cluster and starts the probes. The caller must call finish.
func (t *Trial) watch(nodes int) *Watch {
	t.open(nodes)
	var err error
	t.client, err = t.dialClient(context.Background(), t.token)
	t.need("no-client", err == nil, err)
	w := &Watch{Trial: t}
	w.probing.Go(w.watchMachine)
	w.startProbes("go", func(ctx context.Context, o *Op) string { return viaGo(ctx, t.client, o) })
	for _, n := range t.all() {
		w.probeNode(n)
	}
	return w
}

// watchMachine says how slow the machine itself was. That excuses no refusal, but may explain one.
func (w *Watch) watchMachine() {
	file, err := os.Create(w.dir + "/synced")
	must(err == nil, err)
	defer file.Close()
	var slowest, at time.Duration
	for !w.ended.Load() {
		due := now() + 100*time.Millisecond
		time.Sleep(due - now())
		file.WriteAt([]byte{1}, 0)
		if file.Sync(); now()-due > slowest {
			slowest, at = now()-due, due
		}
	}
	say("%s: the machine took up to %v to wake and sync, at %v", w.name, slowest, at)
}

func (w *Watch) probeNode(n *Node) {
	w.startProbes("grpc-"+n.name, func(ctx context.Context, o *Op) string { return viaGRPC(ctx, n.grpc, o) })
	var conns [lanes]redisConn // each is kept until it breaks, as in a library's pool
	w.startProbes("redis-"+n.name, func(_ context.Context, o *Op) string {
		conn := &conns[o.Words[1][0]-'a']
		if conn.Conn == nil {
			*conn, _ = n.dial()
		}
		reply := conn.ask(o.Words...)
		if reply == "BROKEN" {
			conn.close()
			*conn = redisConn{}
		}
		return reply
	})
}

// startProbes starts a probe in each lane. Some use plain counters, which have a shorter deadline on the Redis port.
func (w *Watch) startProbes(via string, send func(context.Context, *Op) string) {
	for lane := range lanes {
		w.probing.Go(func() {
			key, ops := w.key(lane, 0)+"/"+via, []*Op(nil)
			for ; !w.ended.Load(); time.Sleep(40 * time.Millisecond) {
				o := &Op{Words: []string{"STOCK.ADD", key, "1", fmt.Sprint(len(ops))}, Via: via}
				if lane%3 == 0 {
					o.Words = []string{"INCRBY", key, "1"}
				}
				w.sending.RLock()
				ctx, cancel := context.WithTimeout(context.Background(), answerWithin)
				o.Call, o.Reply, o.Ret = now(), send(ctx, o), now()
				cancel()
				w.sending.RUnlock()
				ops = append(ops, o)
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			w.probes = append(w.probes, ops)
		})
	}
}

// serving requires service through the nodes while act runs. It returns once the attempts of that time have ended.
func (w *Watch) serving(name string, nodes []*Node, act func()) *Duty {
	from := now()
	act()
	w.sending.Lock()
	defer w.sending.Unlock()
	w.duties = append(w.duties, Duty{Span: Span{from, now()}, name: name, nodes: names(nodes)})
	return &w.duties[len(w.duties)-1]
}

func (w *Watch) servingFor(name string, nodes []*Node, length time.Duration) {
	w.serving(name, nodes, func() { time.Sleep(length) })
}

// stopAsPlanned stops one of the live nodes, which must cost no command.
func (w *Watch) stopAsPlanned(how syscall.Signal, n *Node, live []*Node) {
	w.serving("planned-stop", except(live, n), func() { w.stop(how, n) }).stopping = n.name
}

// admit waits as a load balancer does before it sends commands to a node, and then for the probes to connect again.
func (w *Watch) admit(n *Node) {
	w.need("never-serving", soon(time.Minute, func() bool { return w.probe(n, "/servingz") }), n.name)
	time.Sleep(300 * time.Millisecond)
}

func except(nodes []*Node, n *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(other *Node) bool { return other == n })
}

func (w *Watch) finish() {
	w.ended.Store(true)
	w.probing.Wait()
	w.client.Close()
	text := fmt.Appendln(nil, w.duties)
	slowest := &Op{}
	for _, ops := range w.probes {
		w.checkProbe(w.promises, w.name, ops, w.duties)
		for _, o := range ops {
			text = fmt.Appendln(text, o)
			if o.Via == "go" && o.Ret-o.Call > slowest.Ret-slowest.Call {
				slowest = o
			}
		}
	}
	say("%s: the Go client's slowest probe was %v", w.name, slowest)
	os.WriteFile(w.dir+"/probes.txt", text, 0o644)
}

// checkProbe requires that a probe was answered during every duty, and that each answer counts the ones before it.
func (r *Record) checkProbe(promises, trial string, ops []*Op, duties []Duty) {
	var least, most int64
	for _, o := range ops {
		door, node, _ := strings.Cut(o.Via, "-")
		mayApply := o.Reply != "TRYAGAIN"
		for _, d := range duties {
			switch kind := trial + "/refused-in-" + d.name; {
			case o.Call < d.From || o.Call > d.To:
			case door == "go" || slices.Contains(d.nodes, node):
				r.judge(promises, kind, o.answered(), "%v, %v into it", o, o.Call-d.From)
			case node == d.stopping && door == "redis":
				r.judge(promises, kind, o.answered() || o.Reply == "BROKEN", "%v", o)
				mayApply = false
			case node == d.stopping: // a closed gRPC connection is recorded as UNKNOWN
				r.judge(promises, kind, o.answered() || o.Reply == "UNKNOWN", "%v", o)
			}
		}
		if o.answered() {
			count := num(strings.TrimPrefix(o.Reply, ":"))
			r.judge("P10 P30", trial+"/miscounted", least < count && count <= most+1, "%v, after %d to %d", o, least, most)
			least, most = count, count
		} else if mayApply {
			most++
		}
	}
}

// plannedStops restarts every node in turn, twice. The second turn reboots the machines too.
func (t *Trial) plannedStops() {
	w := t.watch(3)
	defer w.finish()
	for _, how := range []syscall.Signal{syscall.SIGTERM, syscall.SIGUSR1} {
		for _, n := range t.all() {
			w.serving("calm", t.all(), func() { t.wait(2, 5); t.do("node", "can-stop", n.addr(0), "--wait", "60s") })
			if w.stopAsPlanned(how, n, t.all()); how == syscall.SIGUSR1 {
				t.reboot(n)
			}
			w.serving("start", except(t.all(), n), func() { t.wait(0, 3); t.start(n); w.admit(n) })
		}
	}
	w.serving("calm", t.all(), t.audit)
}

// replacedMachines replaces each machine in turn, so that the new ones must make the majority. The first keeps its
// address, the second also boots before its network, and the third has a new address.
func (t *Trial) replacedMachines() {
	w := t.watch(3)
	defer w.finish()
	for i, n := range slices.Concat(t.few, t.rest) {
		id, others := t.id(n), except(t.all(), n)
		t.kill(n)
		time.Sleep(failover)
		w.serving("replacement", others, func() {
			t.wait(3, 8)
			os.RemoveAll(n.data)
			switch t.reboot(n); i {
			case 0:
				t.start(n)
			case 1:
				t.cut([]*Node{n}, others)
				t.start(n)
				t.wait(8, 12)
				t.mend()
			case 2:
				t.mu.Lock()
				t.nodes = slices.Clone(others)
				t.mu.Unlock()
				n = t.newNode()
				w.probeNode(n)
				t.start(n)
				t.ready(n)
				t.do("node", "remove", id, "--timeout", "60s")
			}
			w.admit(n)
		})
		w.serving("new-machine", t.all(), func() { t.settle(); t.wait(20, 25) })
	}
	w.serving("calm", t.all(), t.audit)
}

// rebootsBesideDead reboots each live machine while one is dead. Some ranges have no majority meanwhile, but all
// must be served as soon after the start as an election allows.
func (t *Trial) rebootsBesideDead(nodes int) {
	w := t.watch(nodes)
	defer w.finish()
	t.kill(t.few...)
	time.Sleep(failover)
	w.servingFor("one-dead", t.rest, 8*time.Second)
	for _, n := range slices.Concat(t.rest, t.rest)[:4] {
		t.stop(syscall.SIGUSR1, n)
		t.reboot(n)
		t.wait(0, 10)
		t.start(n)
		time.Sleep(failover)
		w.servingFor("rebooted", t.rest, 8*time.Second)
	}
	w.serving("return", t.rest, func() { t.reboot(t.few...); t.start(t.few...); w.admit(t.few[0]) })
	w.serving("calm", t.all(), t.audit)
}

// longAbsences keeps one node paused and another cut off until the ranges refuse the last tick that those heard,
// which takes eleven minutes. Connections and a Go client that have been idle as long must be served at once.
func (t *Trial) longAbsences() {
	t.replicas = 5
	w := t.watch(5)
	defer w.finish()
	paused, cutOff, rest := t.few, t.rest[:1], t.rest[1:]
	idleClient, err := t.dialClient(context.Background(), t.token)
	t.need("no-client", err == nil, err)
	defer idleClient.Close()
	var idle []redisConn
	for _, n := range t.rest {
		conn, _ := n.dial()
		defer conn.close()
		idle = append(idle, conn)
	}
	useIdle := func(id string) {
		o := &Op{Words: []string{"STOCK.ADD", "a/" + id, "1", id}}
		replies := []string{viaGo(context.Background(), idleClient, o)}
		for _, conn := range idle {
			replies = append(replies, conn.ask(o.Words...))
		}
		t.expect("idle-refused", !slices.ContainsFunc(replies, func(reply string) bool { return reply != ":1" }), replies)
	}
	useIdle("before")
	t.pause(true, paused...)
	t.cut(cutOff, slices.Concat(paused, rest))
	time.Sleep(failover + answerWithin)
	from := now() // serving would wait for the probes of the paused node
	time.Sleep(12 * time.Minute)
	w.duties = append(w.duties, Duty{Span: Span{from, now()}, name: "absence", nodes: names(rest)})
	w.serving("return", rest, func() { t.mend(); t.pause(false, paused...); w.admit(paused[0]); w.admit(cutOff[0]) })
	useIdle("after")
	// The woken node cannot date what its old connections bring, so it refuses their writes until it has closed them.
	w.servingFor("woken", t.rest, failover)
	w.serving("calm", t.all(), func() { t.wait(10, 11); t.audit() })
}

// pipelinesWithoutMajority requires that a node which is left alone refuses a whole pipeline in time.
func (t *Trial) pipelinesWithoutMajority() {
	t.open(3)
	t.kill(t.rest...)
	var callers sync.WaitGroup
	for _, pipeline := range []string{
		"STOCK.ADD a 1 x, STOCK.GET a, STOCK.ADD a 1 y, STOCK.GET a",
		"STOCK.ADD b 1 x, RANGE b c, STOCK.ADD b 1 y, RANGE b c",
		"SET c 1, MGET c d, SET d 1, MGET c d, STOCK.HOLDS e",
		"CART.RESERVE f 1 1000 a 1, CART.GET f, CART.COMMIT f 1",
	} {
		var commands [][]string
		for command := range strings.SplitSeq(pipeline, ",") {
			commands = append(commands, strings.Fields(command))
		}
		callers.Go(func() {
			for range 2 {
				ops := t.few[0].redisCarts(commands...)
				t.need("not-sent", ops != nil, pipeline)
				last := ops[len(ops)-1]
				t.expect("late-answer", last.Ret <= last.Due, story(ops))
			}
		})
	}
	callers.Wait()
}
