//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// This file has the trials of what a cluster does unasked: rebuilding, splitting, giving space back and keeping its window.

// overwrite changes every copy of a text in a stopped process's memory, as a bad chip might, and counts them.
func overwrite(pid int, old, with []byte) (copies int) {
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	must(err == nil, err)
	defer memory.Close()
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	chunk := make([]byte, 1<<20)
	for line := range strings.Lines(string(mappings)) {
		var from, to int64
		var mode string
		for fmt.Sscanf(line, "%x-%x %s", &from, &to, &mode); mode == "rw-p" && from < to; from += int64(len(chunk) - len(old)) {
			n, _ := memory.ReadAt(chunk[:min(to-from, int64(len(chunk)))], from)
			for i := bytes.Index(chunk[:n], old); i >= 0; i = bytes.Index(chunk[:n], old) {
				copy(chunk[i:], with)
				memory.WriteAt(with, from+int64(i))
				copies++
			}
		}
	}
	return copies
}

// diverged changes a value in one replica's memory, a follower's and then a leader's. Verify must see that, and the replica be rebuilt.
func (t *Trial) diverged() {
	t.open(3)
	for _, leads := range []bool{false, true} {
		value := fmt.Sprint("as-it-was-written-", t.r.Uint64())
		t.need("not-written", t.few[0].ask("SET", "z", value) == "OK")
		t.settle()
		leader := fmt.Sprint("n", t.before[len(t.before)-1].Leader)
		n := t.all()[slices.IndexFunc(t.all(), func(n *Node) bool { return (t.id(n) == leader) == leads })]
		t.pause(true, n)
		copies := overwrite(n.process.Pid, []byte(value), []byte(strings.ToUpper(value)))
		t.pause(false, n)
		t.need("not-in-memory", copies > 0)
		out, agreed := t.larch("verify")
		t.judge("P37", "difference-unseen", !agreed, "at %v: %s", now(), out)
		t.need("not-rebuilt", soon(time.Minute, func() bool { out, agreed = t.larch("verify", "--timeout", "5s"); return agreed }), "leader:", leads, out)
		for _, n := range t.all() {
			t.expect("wrong-value-kept", soon(5*time.Second, func() bool { return n.ask("GET", "z") == "$"+value }), "leader:", leads)
		}
	}
	t.audit()
	for _, n := range t.all() {
		t.readLog(n, crash)
	}
}

// many sends a command for each number, in pipelines through one node, and counts the replies.
func many(via *Node, n int, command func(i int) []string) map[string]int {
	replies := map[string]int{}
	for from := 0; from < n; from += 200 {
		var commands [][]string
		for i := from; i < min(n, from+200); i++ {
			commands = append(commands, command(i))
		}
		ops, _ := via.redis(never, commands...)
		for _, o := range ops {
			replies[o.Reply]++
		}
	}
	return replies
}

// usage adds up the ranges that begin between two keys.
func usage(ranges []Range, from, to string) (count int, bytes, holds int64) {
	for _, r := range ranges {
		if from <= r.Start && r.Start < to {
			count, bytes, holds = count+1, bytes+r.Bytes, holds+r.Holds
		}
	}
	return count, bytes, holds
}

// freed says whether the ranges between two keys have no hold left, and under a tenth of the bytes that they had.
func freed(ranges []Range, from, to string, had int64) bool {
	count, bytes, holds := usage(ranges, from, to)
	return count > 0 && holds == 0 && bytes < had/10
}

// problems counts those in the JSON of a status, and gives -1 if it is none.
func problems(status string) int {
	var s struct{ Problems *[]string }
	if json.Unmarshal([]byte(status), &s) != nil || s.Problems == nil {
		return -1
	}
	return len(*s.Problems)
}

// listsProblems requires that status has some, or has none.
func (c *Cluster) listsProblems(kind string, some bool, within time.Duration) {
	var out string
	c.judge("P38", kind, soon(within, func() bool {
		out, _ = c.larch("status", "--json")
		return some && problems(out) > 0 || !some && problems(out) == 0
	}), "at %v, status listed %d problems", now(), problems(out))
}

// unasked leaves holds to lapse on keys that nothing touches again, makes one range large and another hot, and expects no problem to be listed.
func (t *Trial) unasked() {
	t.flags = strings.Fields("--id-window 5s --split-size 8MiB")
	t.open(3)
	t.do("split", "h", "i", "j")
	n := t.few[0]
	many(n, 100, func(i int) []string { return []string{"STOCK.SET", fmt.Sprint("h/", i), "1000", "count"} })
	many(n, 30000, func(i int) []string {
		return []string{"STOCK.RESERVE", fmt.Sprint("h/", i%100), fmt.Sprintf("%060d", i), "1", "15000"}
	})
	_, full, live := usage(t.ranges(), "h", "i")
	many(n, 400, func(i int) []string { return []string{"SET", fmt.Sprint("i/", i), "B1:70000"} })
	t.judge("P64", "large-range-not-split", soon(time.Minute, func() bool {
		count, _, _ := usage(t.ranges(), "i", "j")
		return count > 1
	}), "at %v", now())
	t.judge("P64", "hot-range-not-split", soon(time.Minute, func() bool {
		for end := now() + 3*time.Second; now() < end; {
			many(n, 200, func(int) []string { return []string{"INCR", fmt.Sprint("j/", t.r.IntN(1000))} })
		}
		count, _, _ := usage(t.ranges(), "j", "k")
		return count > 1
	}), "at %v", now())
	t.judge("P23", "space-kept", live > 0 && soon(3*time.Minute, func() bool { return freed(t.ranges(), "h", "i", full) }), "%d bytes for %d holds, at %v", full, live, now())
	t.listsProblems("problem-when-healthy", false, 30*time.Second)
	t.audit()
}

// oneWindow founds a cluster with the longest window, and restarts every node with the shortest.
func (t *Trial) oneWindow() {
	t.flags = []string{"--id-window", "720h"}
	t.open(3)
	t.flags = []string{"--id-window", "1s"}
	t.kill(t.all()...)
	t.start(t.all()...)
	t.settle()
	t.wait(8, 9)
	t.mu.Lock()
	earlier := slices.Clone(t.ledger)
	t.mu.Unlock()
	for _, o := range earlier {
		if o.Reply == ":1" {
			ops, _ := pick(t.r, t.all()...).redis(never, o.Words)
			t.write(ops...)
		}
	}
	t.audit()
}

// fullDisks gives each node a small file system, which another program fills to the last byte: first one, and then all.
func (t *Trial) fullDisks() {
	defer t.mountSmallDisks()()
	t.open(3)
	defer t.keepMerging(earlyKey)()
	fill := func(nodes ...*Node) {
		for _, n := range nodes {
			shell(fmt.Sprintf("cat /dev/zero >> %s/filler || true", n.data))
		}
		t.wait(3, 4)
	}
	via := t.rest[0]
	for _, line := range []string{"SET plain v", "STOCK.SET gone 1 count", "STOCK.SET s 9 count", "STOCK.RESERVE s sold 1 600000", "STOCK.RESERVE s freed 2 600000"} {
		t.need("not-written", soon(10*time.Second, func() bool { return verdict(via.ask(strings.Fields(line)...)) == "OK" }), line)
	}
	fill(t.few...)
	t.expect("refused-beside-free-majority", t.servedBy(via, 10*time.Second))
	fill(t.rest...)
	t.listsProblems("full-disks-not-listed", true, 5*time.Second)
	t.kill(t.few...)
	t.start(t.few...)
	for _, line := range []string{"DEL plain", "STOCK.DEL gone delete", "STOCK.EXTEND s sold 600000", "STOCK.COMMIT s sold", "STOCK.RELEASE s freed"} {
		t.expect("ending-refused", soon(20*time.Second, func() bool { return verdict(via.ask(strings.Fields(line)...)) == "OK" }), line)
	}
	for _, n := range t.all() {
		os.Remove(n.data + "/filler")
	}
	t.audit()
	t.expect("ending-lost", via.ask("STOCK.GET", "s") == "[8 0]" && via.ask("EXISTS", "plain", "gone") == ":0")
}

// files takes keys of any bytes through an export into another cluster, and offers imports that must be refused.
func (t *Trial) files() {
	t.open(3)
	n, file, want := t.few[0], t.dir+"/rows.csv", map[string]string{}
	for i := range 600 {
		key := "x"
		for range 1 + t.r.IntN(6) {
			key += pick(t.r, `"`, ",", "\r", "\n", "\r\n", " ", "\x00", "\xff", "\ufeff", "key", string([]byte{byte(t.r.IntN(256))}))
		}
		key = pick(t.r, key, key, key[1:], key+strings.Repeat("k", 1024-len(key)))
		if n.ask("STOCK.SET", key, fmt.Sprint(i), fmt.Sprint("count", i)) == "OK" {
			want[key] = fmt.Sprintf("[%d 0]", i)
		}
	}
	t.do("export", file)
	other := t.another("import", 1)
	other.found(1)
	out, imported := other.larch("import", file)
	t.judge("P56", "export-not-imported", imported, "%s", out)
	for key, count := range want {
		got := other.all()[0].ask("STOCK.GET", key)
		t.judge("P56", "key-changed", got == count, "%q has %s and not %s", key, got, count)
	}
	for _, bad := range []string{"y/b,x", "y/b", "y/b,1,2", `"y/b,1`, "y/a,2", strings.Repeat("y", 1025) + ",1", "y/b,9223372036854775808"} {
		must(os.WriteFile(file, []byte("y/a,1\n"+bad+"\ny/c,1\n"), 0o644) == nil, file)
		_, imported := t.larch(importing(file)...)
		t.judge("P55", "bad-file-applied", !imported && n.ask("EXISTS", "y/a", "y/b", "y/c") == ":0", "%.20q", bad)
	}
	must(os.WriteFile(file, []byte("y/a,1\n"), 0o644) == nil, file)
	_, imported = t.larch("import", file)
	t.judge("P55", "key-created-unasked", !imported && n.ask("EXISTS", "y/a") == ":0", "without --create")
	must(os.WriteFile(file, []byte("z/a,-2\n,1\nz/c,1\n"), 0o644) == nil, file)
	out, _ = t.larch(importing(file)...)
	t.judge("P55", "odd-rows-misread", n.ask("STOCK.GET", "z/a", "SHORT") == "[0 0 2]" && n.ask("STOCK.GET", "z/c") == "[1 0]" &&
		strings.Contains(out, "line 2"), "a negative count and a row without a key: %s", out)
	n.ask("SET", "y/b", "plain")
	must(os.WriteFile(file, []byte("y/a,1\ny/b,1\n"), 0o644) == nil, file)
	for run := range 2 {
		out, imported := t.larch(importing(file)...)
		t.judge("P55", "refused-row-unreported", !imported && n.ask("STOCK.GET", "y/a") == "[1 0]", "run %d: %s", run, out)
	}
	t.audit()
}

// handshakes has strangers begin TLS at every port, and never finish. The node must stay within its memory, and go on answering.
func (t *Trial) handshakes() {
	t.secure()
	t.open(3)
	hello := slices.Repeat(append([]byte{22, 3, 1, 0x3f, 0}, make([]byte, 0x3f00)...), 4)
	copy(hello[5:], []byte{1, 0, 0xff, 0xf0}) // a greeting that is longer than these records
	from, end := now(), time.Now().Add(12*time.Second)
	var strangers sync.WaitGroup
	for i := range 9000 {
		strangers.Go(func() { pour(t.few[0].addr(i%3), hello, false, false, end) })
	}
	strangers.Wait()
	t.mu.Lock()
	for _, o := range t.ledger {
		t.expect("small-commands-wait", o.Ret < from || o.Ret-o.Call < answerWithin, o)
	}
	t.mu.Unlock()
	t.audit()
}

// descriptors gives every node the fewest that it accepts, and holds thousands of connections to each while ranges split and are written to files.
func (t *Trial) descriptors() {
	t.flags = strings.Fields(tinyFlags)
	t.open(3)
	var links []redisConn
	for _, n := range t.all() {
		t.kill(n)
		n.files = 1024
		t.start(n)
		t.settle()
	}
	var strangers sync.WaitGroup
	end := time.Now().Add(20 * time.Second)
	for _, n := range t.all() {
		link, err := n.dial()
		t.need("no-connection", err == nil && link.ask("PING") == "PONG", n.name)
		defer link.close()
		links = append(links, link)
		for i := range 2400 {
			strangers.Go(func() { pour(n.addr(i%3), [][]byte{nil, encode([]string{"PING"})}[i%2], false, true, end) })
		}
	}
	for i := 0; time.Now().Before(end); i++ {
		key := fmt.Sprint("z/", t.r.IntN(2000))
		t.expect("open-connection-not-served", soon(10*time.Second, func() bool { return links[i%3].ask("SET", key, "B1:20000") == "OK" }), key)
	}
	strangers.Wait()
	t.audit()
}

// holdsThroughOutage stops every node, while the machines stay up. Once the cluster is whole, no hold may be more than 2 s late, or early.
func (t *Trial) holdsThroughOutage() {
	t.open(3)
	for round, how := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP} {
		var holds []*Op
		for i := range 4 * lanes {
			key := fmt.Sprint(t.key(i%lanes, i), "~hold", round)
			ops, _ := t.few[0].redis(never, []string{"STOCK.SET", key, "1", "count"}, []string{"STOCK.RESERVE", key, "h", "1", fmt.Sprint(5000 + 1000*i)})
			t.need("not-held", ops != nil && ops[1].Reply == ":0", ops)
			holds = append(holds, ops[1])
		}
		if t.wait(2, 3); how == syscall.SIGSTOP {
			t.pause(true, t.all()...)
			t.wait(6, 12)
			t.pause(false, t.all()...)
		} else {
			t.stop(how, t.all()...)
			t.wait(6, 12)
			t.start(t.all()...)
		}
		t.settle()
		for last := holds[len(holds)-1]; now() < last.Ret+last.ttl()+3*time.Second; time.Sleep(100 * time.Millisecond) {
			for _, h := range holds {
				if ops, _ := pick(t.r, t.all()...).redis(never, []string{"STOCK.GET", h.Words[1]}); ops != nil && ops[0].answered() {
					o := ops[0]
					t.expect("late", o.Reply == "[1 0]" || o.Call <= h.Ret+h.ttl()+2*time.Second, how, h, o)
					t.judge("P20", "early-after-outage", o.Reply == "[1 1]" || o.Ret >= h.Call+h.ttl(), "%v\n\t\t%v", h, o)
				}
			}
		}
	}
	t.audit()
}

// farBehind pauses a node in the midst of its work, until some ranges have together gone on by 200,000 entries. It must catch up by snapshots, and then be of use.
func (t *Trial) farBehind(ranges int, flags string) {
	t.flags = strings.Fields(flags)
	t.open(3)
	var keys []string
	var commands [][]string
	for i := range ranges {
		keys = append(keys, fmt.Sprintf("h/%03d", i))
		commands = append(commands, []string{"INCR", keys[i]})
	}
	t.do(append([]string{"split", "--timeout", "2m"}, keys...)...)
	t.settle()
	committed := func() (entries int) {
		for _, r := range t.listing("--addr", t.rest[0].addr(0)) {
			if slices.Contains(keys, r.Start) {
				entries += slices.MaxFunc(append(r.Replicas, Replica{}), func(a, b Replica) int { return a.Commit - b.Commit }).Commit
			}
		}
		return entries
	}
	counts := newRecord(0)
	load := func(length time.Duration) {
		var callers sync.WaitGroup
		for i := range max(1, 8/ranges) {
			callers.Go(func() {
				for end := now() + length; now() < end; {
					ops, _ := t.rest[i%2].redis(never, commands...)
					for _, o := range ops {
						counts.tally(o.Words[1], func(tally *Tally) { tally.count(o.Reply) })
					}
				}
			})
		}
		callers.Wait()
	}
	t.door.Store(t.rest[0])
	time.AfterFunc(time.Second, func() { t.pause(true, t.few...) })
	load(3 * time.Second)
	goal := committed() + 200_000
	t.need("too-few-entries", soon(10*time.Minute, func() bool { load(10 * time.Second); return committed() >= goal }))
	t.pause(false, t.few...)
	load(time.Second)
	t.settle()
	t.expect("no-snapshot", t.few[0].events("snapshot-installed") >= ranges, t.few[0].events("snapshot-installed"))
	t.kill(t.rest[1])
	t.expect("not-served", t.servedBy(t.few[0], 30*time.Second))
	for key, tally := range counts.Tallies {
		tally.Final = num(t.few[0].ask("GET", key)[1:])
		t.expect("count", tally.sound(), key, tally.Acked, tally.Unknown, tally.Final)
	}
	t.start(t.rest[1])
	t.audit()
}
