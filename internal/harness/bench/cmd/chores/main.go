// Command chores times what a cluster does besides the shop: an import, an export, scans, large values and a rebuild.
//
// It starts a cluster of its own, and uses only the command line and the Redis port, so it can time any release.
//
//	chores -larch bin/larch
//
// With -beside it shows instead what chores cost the shop's callers, on a cluster of larch bench --local:
//
//	chores -larch bin/larch -beside 10000 -rows 1000000 -- --keys 12000000 --stores 6
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

const callers, largeValues, largeValueBytes = 48, 12_000, 20_000

var (
	binary  = flag.String("larch", "bin/larch", "the program to time")
	rows    = flag.Int("rows", 4_000_000, "to import")
	history = flag.String("history", "", "the cluster's window, if it is not to be the default")
)

type node struct {
	PID              int
	Addr, Resp, Data string
	Argv             []string
}

type cluster struct {
	dir   string
	Nodes []node
}

func key(row int) string { return fmt.Sprintf("chores/store/0412/gtin/%014d", row*251) }

func scatteredKey(i int) string { return key(i * 7919 % *rows) }

func main() {
	flag.Parse()
	dir, err := os.MkdirTemp("", "larch-chores-")
	check(err)
	defer os.RemoveAll(dir)
	if *besideRate > 0 {
		runBeside(dir)
		return
	}
	defer start(*binary, "dev", "--dir", dir)()
	c := &cluster{dir: dir}
	c.awaitManifest()
	if *history != "" {
		c.run("config", "set", "history", *history)
	}

	file := c.writeRows()
	timed("import", func() { c.run("import", "--ranges", "48", file) })
	timed("export", func() { c.run("export", file) })
	for _, scans := range []struct{ count, limit int }{{100_000, 10}, {10_000, 1000}} {
		timed(fmt.Sprintf("%d scans of %d", scans.count, scans.limit), func() {
			c.send(scans.count, func(i int) []any { return []any{"RANGE", scatteredKey(i), "", "LIMIT", scans.limit} })
		})
	}
	noise := make([]byte, largeValueBytes+largeValues)
	rand.Read(noise)
	timed("large writes", func() {
		c.send(largeValues, func(i int) []any { return []any{"SET", scatteredKey(i) + "v", noise[i:][:largeValueBytes]} })
	})
	timed("large reads", func() { c.send(largeValues, func(i int) []any { return []any{"GET", scatteredKey(i) + "v"} }) })

	lost := c.Nodes[len(c.Nodes)-1]
	destroy(lost)
	defer start(lost.Argv...)()
	timed("rebuild", c.awaitRebuild)
}

// check panics, so that the nodes are stopped.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func timed(chore string, do func()) {
	began := time.Now()
	do()
	fmt.Printf("%s: %.2f s\n", chore, time.Since(began).Seconds())
}

func start(argv ...string) (stop func()) {
	process := exec.Command(argv[0], argv[1:]...)
	check(process.Start())
	return func() {
		_ = process.Process.Signal(os.Interrupt) // it may have ended
		_ = process.Wait()                       // larch dev reports the node that we have killed
	}
}

func destroy(n node) {
	process, err := os.FindProcess(n.PID)
	check(err)
	check(process.Kill())
	time.Sleep(time.Second) // for it to let go of its files and ports
	check(os.RemoveAll(n.Data))
}

// await repeats an attempt until it succeeds.
func await(attempt func() error) {
	const patience, pause = 5 * time.Minute, 100 * time.Millisecond
	err := attempt()
	for began := time.Now(); err != nil && time.Since(began) < patience; err = attempt() {
		time.Sleep(pause)
	}
	check(err)
}

func (c *cluster) awaitManifest() {
	await(func() error {
		manifest, err := os.ReadFile(filepath.Join(c.dir, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(manifest, c)
	})
}

// awaitRebuild ends with a comparison of the replicas, since a cluster can look whole before it has noticed the loss.
func (c *cluster) awaitRebuild() {
	await(func() error {
		if err := c.try("status", "--wait", "1m"); err != nil {
			return err
		}
		return c.try("verify")
	})
}

func (c *cluster) run(args ...string) { check(c.try(args...)) }

func (c *cluster) try(args ...string) error {
	if out, err := exec.Command(*binary, append(args, "--addr", c.Nodes[0].Addr)...).CombinedOutput(); err != nil {
		return fmt.Errorf("larch %s: %w\n%s", args[0], err, out)
	}
	return nil
}

func (c *cluster) writeRows() (path string) {
	file, err := os.Create(filepath.Join(c.dir, "rows.csv"))
	check(err)
	out := bufio.NewWriter(file)
	fmt.Fprintln(out, "key,on_hand")
	for row := range *rows {
		fmt.Fprintf(out, "%s,%d\n", key(row), row*31%997)
	}
	check(out.Flush())
	check(file.Close())
	return file.Name()
}

// send has so many commands answered by the Redis ports. It repeats those that are turned away.
func (c *cluster) send(count int, words func(i int) []any) {
	var sending errgroup.Group
	var taken atomic.Int64
	for caller := range callers {
		sending.Go(func() error {
			port := redis.NewClient(&redis.Options{Addr: c.Nodes[caller%len(c.Nodes)].Resp})
			defer port.Close()
			for i := int(taken.Add(1)); i <= count; {
				switch err := port.Do(context.Background(), words(i)...).Err(); {
				case err == nil:
					i = int(taken.Add(1))
				case strings.HasPrefix(err.Error(), "TRYAGAIN"):
					time.Sleep(20 * time.Millisecond)
				default:
					return err
				}
			}
			return nil
		})
	}
	check(sending.Wait())
}
