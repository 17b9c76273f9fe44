package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

// callerDepths has, for each caller, how many STOCK.ADDs it sends in one pipeline. Each caller has a key of its own,
// repeats a pipeline until all of it has succeeded, and checks every reply. Each pipeline also has an INCR, and an
// ECHO that names the caller's attempt. Callers are finished by a function that returns how many units each has added.
var callerDepths = []int{1, 1, 1, 1, 20, 20, 200, 200}

// The libraries are at their defaults, behind a balancer, so their copies reach the same node and other ones.
func TestNoCountIsWrongThoughLibrariesResend(t *testing.T) {
	t.Parallel()
	for library, startCallers := range map[string]func(*testing.T, string) (finish func() []int){
		"go-redis": startGoRedisCallers, "redis-py": startRedisPyCallers,
	} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			if library == "redis-py" && exec.Command("python3", "-c", "import redis; assert redis.VERSION >= (6,)").Run() != nil {
				t.Skip("this needs a python3 with redis-py 6 or later")
			}
			c := start(t, devcluster.Config{})
			c.verb("split stock2 stock4 stock6").prints()
			front := startCountingBalancer(c)
			finish := sync.OnceValue(startCallers(t, front.addr))
			defer finish()
			for _, n := range c.Nodes() {
				front.awaitTraffic(t)
				n.Kill()
				must(t, n.Start(bounded(t)))
			}
			for _, n := range c.Nodes()[:2] {
				front.awaitTraffic(t)
				n.Pause()
				time.Sleep(6 * time.Second) // longer than either library waits for a reply, if it has a timeout
				n.Resume()
			}
			front.awaitTraffic(t)

			added := finish()
			for caller := range callerDepths {
				c.script(fmt.Sprintf("STOCK.GET stock%d -> [%d 0]\nGET plain%[1]d -> nil", caller, added[caller]))
			}
			t.Logf("%v units were added, and the library resent %d pipelines", added, front.resent.Load())
			if front.resent.Load() == 0 {
				t.Error("the library resent nothing, so this has shown nothing")
			}
		})
	}
}

func startGoRedisCallers(t *testing.T, addr string) (finish func() []int) {
	library, ctx := redis.NewClient(&redis.Options{Addr: addr}), t.Context()
	var callers sync.WaitGroup
	var finished atomic.Bool
	var attempts atomic.Int64
	added := make([]int, len(callerDepths))
	for caller, depth := range callerDepths {
		// deliver returns the replies to one pipeline, or nil if any failed.
		deliver := func(numbers []int) (replies []int) {
			pipeline := library.Pipeline()
			pipeline.Echo(ctx, fmt.Sprint("attempt-", attempts.Add(1)))
			pipeline.Incr(ctx, fmt.Sprint("plain", caller))
			var adds []*redis.Cmd
			for _, number := range numbers {
				adds = append(adds, pipeline.Do(ctx, "STOCK.ADD", fmt.Sprint("stock", caller), 1, fmt.Sprint("delivery-", number)))
			}
			_, _ = pipeline.Exec(ctx) // each has its own error
			for _, add := range adds {
				count, err := add.Int()
				if err != nil {
					return nil
				}
				replies = append(replies, count)
			}
			return replies
		}
		callers.Go(func() {
			for ; !finished.Load(); added[caller] += depth {
				numbers := make([]int, depth)
				for i := range numbers {
					numbers[i] = added[caller] + i + 1
				}
				replies := deliver(numbers)
				for began := time.Now(); replies == nil && time.Since(began) < waitLimit; replies = deliver(numbers) {
					time.Sleep(10 * time.Millisecond)
				}
				if slices.Sort(replies); !slices.Equal(replies, numbers) {
					t.Errorf("after %d units, caller %d was answered %v", added[caller], caller, replies)
					return
				}
			}
		})
	}
	return func() []int {
		finished.Store(true)
		callers.Wait()
		library.Close()
		return added
	}
}

func startRedisPyCallers(t *testing.T, addr string) (finish func() []int) {
	host, port, _ := net.SplitHostPort(addr)
	ctx, cancel := context.WithCancel(t.Context())
	cmd := exec.CommandContext(ctx, "python3", "testdata/redis_py_callers.py", host, port)
	for _, depth := range callerDepths {
		cmd.Args = append(cmd.Args, strconv.Itoa(depth))
	}
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, t.Output()
	input, err := cmd.StdinPipe()
	must(t, errors.Join(err, cmd.Start()))
	return func() (added []int) {
		defer time.AfterFunc(waitLimit, cancel).Stop()
		must(t, errors.Join(input.Close(), cmd.Wait(), json.Unmarshal(output.Bytes(), &added)))
		return added
	}
}

// A countingBalancer deals connections out to the nodes that accept them, and counts what it is sent.
type countingBalancer struct {
	addr     string
	adds     atomic.Int64
	attempts sync.Map     // the names of those that have passed
	resent   atomic.Int64 // how many of them have passed again
}

func startCountingBalancer(c *cluster) *countingBalancer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	b := &countingBalancer{addr: listener.Addr().String()}
	go func() {
		for turn := 0; ; turn++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go b.relay(client, c.Nodes(), turn)
		}
	}()
	return b
}

func (b *countingBalancer) relay(client net.Conn, nodes []*devcluster.Node, turn int) {
	defer client.Close()
	for i := range nodes {
		node, err := net.Dial("tcp", nodes[(turn+i)%len(nodes)].Resp)
		if err != nil {
			continue
		}
		defer node.Close()
		go func() {
			_, _ = io.Copy(client, node) // either may have gone
			client.Close()
		}()
		for requests := bufio.NewScanner(io.TeeReader(client, node)); requests.Scan(); {
			if word := requests.Text(); word == "STOCK.ADD" {
				b.adds.Add(1)
			} else if strings.HasPrefix(word, "attempt-") {
				if _, seen := b.attempts.LoadOrStore(word, true); seen {
					b.resent.Add(1)
				}
			}
		}
		return
	}
}

// awaitTraffic returns once the callers are under way.
func (b *countingBalancer) awaitTraffic(t *testing.T) {
	enough := b.adds.Load() + 5000
	eventually(t, func() error {
		if missing := enough - b.adds.Load(); missing > 0 {
			return fmt.Errorf("%d more commands should have been sent", missing)
		}
		return nil
	})
}

func TestOnlyTheRedisPortRefusesPlainCounters(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.verb("incr n").prints("1")
	c.script(`
		INCR n      -> ERR
		DECRBY n 1  -> ERR
		GET n       -> 1`)
	start(t, devcluster.Config{Nodes: 1, Env: []string{"LARCH_PLAIN_COUNTERS=true"}}).script("INCR n -> 1")
}

func TestDevPassesPlainCountersOnToItsNodes(t *testing.T) {
	t.Parallel()
	dev, manifest := startDev(t, t.TempDir(), "--nodes", "1", "--plain-counters")
	defer interrupt(t, dev)
	library := redis.NewClient(&redis.Options{Addr: manifest.Nodes[0].Resp})
	defer library.Close()
	eventually(t, func() error { return library.Incr(t.Context(), "n").Err() })
}
