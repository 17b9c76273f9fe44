//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
)

// This file has the trials of copied, foreign and damaged folders, of other clusters, and of the directory.

// copyOf makes a node of another cluster, which may refuse to run, on a clone of a stopped node's folder.
func (c *Cluster) copyOf(original *Node) *Node {
	n := c.newNode()
	n.supervised.Store(true)
	shell(fmt.Sprintf("cp -a %s %s", original.data, n.data))
	passAsClone(n)
	return n
}

// passAsClone makes a node's copied folder look like a clone of the whole volume, which does not know that it is one.
func passAsClone(n *Node) {
	if err := devcluster.PassAsClone(n.data); err != nil {
		panic(err)
	}
}

// staging runs a cluster from copies of the folders, with stock-takes of its own. One of its nodes is then given production's seeds, while its original is down.
func (t *Trial) staging() {
	t.open(3)
	t.stop(syscall.SIGTERM, t.all()...)
	staging, alone := t.another("copies", 3), t.r.IntN(3) == 0
	for _, n := range slices.Concat(t.few, t.rest) {
		if !alone || n == t.few[0] {
			staging.copyOf(n)
		}
	}
	stray := staging.all()[0]
	for round := range 1 + t.r.IntN(5) { // each restart costs an election
		staging.start(staging.all()...)
		if t.wait(3, 4); alone {
			staging.larch("recover", "--yes", briefSilence)
		}
		for lane := range lanes {
			soon(2*time.Second, func() bool { return stray.ask("STOCK.SET", t.key(lane, 0), "7777", fmt.Sprint("test", round)) == "OK" })
		}
		staging.kill(staging.all()...)
	}
	t.start(t.all()...)
	t.settle()
	t.stop(syscall.SIGTERM, t.few...)
	stray.join = t.addrs()
	staging.start(stray)
	t.wait(10, 15)
	t.expect("not-served", t.servedBy(t.rest[0], 20*time.Second))
	staging.kill(stray)
	t.start(t.few...)
	t.audit()
}

// copyOfMember starts a copy beside its original, and again while that is cut off. The original must be the member afterwards.
func (t *Trial) copyOfMember() {
	t.open(3)
	original, copies := t.few[0], t.another("copy", 3)
	t.kill(original)
	twin := copies.copyOf(original)
	twin.join = t.addrs()
	t.start(original)
	t.settle()
	for _, cutOff := range []bool{false, true} {
		if cutOff {
			t.cut(t.few, append(slices.Clone(t.rest), twin))
		}
		copies.start(twin)
		t.wait(8, 15)
		t.mend()
		t.wait(5, 6)
		t.need("displaced", soon(time.Minute, func() bool { return t.id(original) != "" && t.servedBy(original, time.Second) }), "cut off:", cutOff)
		copies.kill(twin)
	}
	t.audit()
}

func (c *Cluster) clusterID() string {
	var status struct{ Cluster string }
	out, _ := c.larch("status", "--json")
	json.Unmarshal([]byte(out), &status)
	return status.Cluster
}

// strangers lists another cluster's address among the seeds, while the right ones are prompt or slow.
func (t *Trial) strangers() {
	t.open(3)
	theirs := t.another("stranger", 1)
	theirs.found(1)
	stranger, ours := theirs.all()[0], t.clusterID()
	mixed := stranger.addr(0) + "," + t.addrs()
	deliver := func(key, seeds, id string) (byVerb, byClient bool) {
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		defer cancel()
		done := make(chan bool)
		go func() {
			_, ok := t.larch("stock", "add", key, "1", "verb", "--addr", seeds, "--cluster-id", id)
			done <- ok
		}()
		var options []client.Option
		if id != "" {
			options = append(options, client.WithClusterID(id))
		}
		c, err := client.Dial(ctx, strings.Split(seeds, ","), options...)
		if err == nil {
			defer c.Close()
			_, err = c.StockAdd(ctx, key, 1, "client")
		}
		return <-done, err == nil
	}
	byVerb, byClient := deliver("astray", mixed, "")
	t.expect("mixed-seeds-accepted", !byVerb && !byClient, byVerb, byClient)
	byVerb, byClient = deliver("astray", stranger.addr(0), ours)
	t.expect("id-ignored", !byVerb && !byClient, byVerb, byClient)
	byVerb, byClient = deliver("astray", mixed, ours)
	t.expect("id-of-no-use", byVerb && byClient, byVerb, byClient)
	for _, slow := range []time.Duration{time.Second, 3 * time.Second} {
		t.pause(true, t.all()...)
		time.AfterFunc(slow, func() { t.pause(false, t.all()...) })
		deliver("astray", mixed, "")
		time.Sleep(slow)
	}
	t.expect("stranger-believed", stranger.ask("STOCK.GET", "astray") == "[0 0]", stranger.ask("STOCK.GET", "astray"))

	joiner := theirs.newNode()
	joiner.supervised.Store(true)
	for _, pinned := range []bool{false, true} {
		if joiner.join = mixed; pinned {
			joiner.join, theirs.flags = stranger.addr(0), []string{"--cluster-id", ours}
		}
		theirs.start(joiner)
		t.wait(4, 5)
		t.expect("node-joins", theirs.id(joiner)+t.id(joiner) == "" && joiner.ask("SET", "k", "v") != "OK", "pinned:", pinned)
		theirs.kill(joiner)
	}
	t.audit()
}

// directoryDown kills two of the directory's three members. The ranges that keep a majority must go on, through a restart and a change of address.
func (t *Trial) directoryDown() {
	t.open(6)
	byID := map[string]*Node{}
	for _, n := range t.all() {
		byID[t.id(n)] = n
	}
	holders := func(r Range) (nodes []*Node) {
		for _, p := range r.Replicas {
			nodes = append(nodes, byID[fmt.Sprint("n", p.Node)])
		}
		return nodes
	}
	t.do(append([]string{"split"}, strings.Fields("h i j k l m n o p q r s t u v w x y z")...)...)
	var all []Range
	t.need("never-still", soon(2*time.Minute, func() bool {
		earlier := t.listing("--directory")
		time.Sleep(3 * time.Second)
		all = t.listing("--directory")
		return all != nil && slices.EqualFunc(earlier, all, func(a, b Range) bool { return len(b.Replicas) == 3 && slices.Equal(holders(a), holders(b)) })
	}))
	dead := holders(all[0])[:2]
	isDead := func(n *Node) bool { return slices.Contains(dead, n) }
	t.kill(dead...)
	t.before = slices.DeleteFunc(all[1:], func(r Range) bool {
		return len(slices.DeleteFunc(holders(r), isDead)) < 2
	})
	t.need("no-range-left", len(t.before) > 0)
	living := slices.DeleteFunc(t.all(), isDead)
	for i, n := range living {
		t.kill(n)
		if i%2 == 1 {
			n.listen.Store(int64(t.port + 90 + i))
		}
		t.start(n)
		t.expect("not-served", t.servedBy(n, 30*time.Second), "after a restart of", n.name)
	}
	t.start(dead...)
	t.audit()
}

// contents gives a digest of each file in a folder.
func contents(dir string) map[string][32]byte {
	sums := map[string][32]byte{}
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		bytes, _ := os.ReadFile(path)
		sums[path] = sha256.Sum256(bytes)
		return nil
	})
	return sums
}

// otherFormat has a folder claim a format that no build knows.
func (t *Trial) otherFormat() {
	t.open(3)
	n := t.few[0]
	t.kill(n)
	file := n.data + "/IDENTITY"
	own, _ := os.ReadFile(file)
	foreign := regexp.MustCompile(`"Format":\d+`).ReplaceAll(own[:len(own)-4], []byte(`"Format":99`))
	foreign = binary.LittleEndian.AppendUint32(foreign, crc32.ChecksumIEEE(foreign))
	t.need("no-format", os.WriteFile(file, foreign, 0o600) == nil)
	before := contents(n.data)
	n.supervised.Store(true)
	t.start(n)
	t.expect("runs-on", soon(10*time.Second, func() bool { return !n.running() }))
	t.kill(n)
	t.expect("folder-changed", maps.Equal(before, contents(n.data)))
	log, _ := os.ReadFile(n.data + ".log")
	t.expect("format-not-named", strings.Contains(string(log), "format 99"))
	os.WriteFile(file, own, 0o600)
	n.supervised.Store(false)
	t.start(n)
	t.audit()
}

// allDamaged flips a bit in every node's files of rows at once. No node may give up its data, so all is well again once the bits are put back.
func (t *Trial) allDamaged() {
	t.flags = strings.Fields("--tune flush-period=500ms --tune save-period=200ms --tune tree-bytes=16384")
	t.open(3)
	shell(fmt.Sprintf("seq -f 'row/%%.0f,5' 200000 > %s/rows.csv", t.dir))
	t.do(importing(t.dir + "/rows.csv")...)
	t.wait(5, 6)
	t.stop(syscall.SIGTERM, t.all()...)
	files, _ := filepath.Glob(t.dir + "/*/state/runs/*")
	t.need("no-files", len(files) > 0)
	flip := func(file string) [sha256.Size]byte {
		bytes, _ := os.ReadFile(file)
		if len(bytes) > 0 {
			bytes[len(bytes)/3] ^= 4
			os.WriteFile(file, bytes, 0o600)
		}
		return sha256.Sum256(bytes)
	}
	damaged := map[string][sha256.Size]byte{}
	for _, file := range files {
		damaged[file] = flip(file)
	}
	for range 4 {
		for _, n := range t.all() {
			n.supervised.Store(true)
		}
		t.start(t.all()...)
		t.larch("verify", "--timeout", "3s")
		t.wait(2, 3)
		t.kill(t.all()...)
	}
	for file, sum := range damaged { // one that the stop left unfinished is removed, and a sound one may have taken its name
		if bytes, _ := os.ReadFile(file); sha256.Sum256(bytes) == sum {
			flip(file)
		}
	}
	for _, n := range t.all() {
		t.readLog(n, crash)
		os.Remove(n.data + "/DAMAGED")
		n.supervised.Store(false)
	}
	t.start(t.all()...)
	t.audit()
	t.expect("rows-lost", t.few[0].ask("EXISTS", "row/1", "row/99999", "row/200000") == ":3")
}
