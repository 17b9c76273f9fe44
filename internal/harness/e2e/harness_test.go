package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// waitLimit is the longest that Larch promises anything to take.
const waitLimit = time.Minute

// coresPerTest decides how many tests run at once, unless -parallel is given. A test mostly waits,
// but its three nodes may take 512 MiB each, and must be scheduled in time to hear each other.
const coresPerTest = 2

func TestMain(m *testing.M) {
	logging.Disable() // go-redis would report each dial to a node that we killed
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/coresPerTest))); err != nil {
		panic(err)
	}
	m.Run()
}

type cluster struct {
	*devcluster.Cluster
	t     *testing.T
	ports []*redis.Client
	turn  atomic.Int64
}

func start(t *testing.T, cfg devcluster.Config) *cluster {
	t.Helper()
	return connect(t, devtest.Start(t, cfg))
}

func connect(t *testing.T, started *devcluster.Cluster) *cluster {
	c := &cluster{Cluster: started, t: t}
	for _, n := range c.Nodes() {
		// The tests do their own retrying, so that they know what was sent twice.
		port := redis.NewClient(&redis.Options{Addr: n.Resp, MaxRetries: -1, DialerRetries: 1, ReadTimeout: waitLimit, WriteTimeout: waitLimit})
		t.Cleanup(func() { port.Close() })
		c.ports = append(c.ports, port)
	}
	return c
}

// killAll kills every node, and then starts them again.
func (c *cluster) killAll() {
	for _, n := range c.Nodes() {
		n.Kill()
	}
	for _, n := range c.Nodes() {
		must(c.t, n.Spawn())
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// inTime runs a test that has to stage something within a limit. If the machine was too slow for that, the test has
// judged nothing yet, so it is run with twice the limit and is not skipped.
func inTime(t *testing.T, limit time.Duration, test func(*testing.T, time.Duration) (staged bool)) {
	for again := true; again && !t.Failed(); limit *= 2 {
		if limit > waitLimit {
			t.Fatalf("the machine was too slow to stage this within %v", limit/2)
		}
		again = false // as it stays if the test is skipped
		t.Run(limit.String(), func(t *testing.T) { again = !test(t, limit) })
	}
}

func bounded(t *testing.T) context.Context {
	devtest.Binary(t) // the limit is on larch, and not on the compiler
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	t.Cleanup(cancel)
	return ctx
}

// eventually waits until check has no objection.
func eventually(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitLimit); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", waitLimit, err)
		}
	}
}

// send runs a Redis command, each time through the next running node. It
// returns the reply as text, or the first word of an error. As the contract
// allows, it repeats a command that was not applied, or that is safe to repeat.
func (c *cluster) send(args ...any) string {
	name := strings.ToUpper(args[0].(string))
	repeatable := strings.Contains(name, ".") || name == "GET" || name == "RANGE" // STOCK.* and CART.*
	for deadline := time.Now().Add(waitLimit); ; {
		i := int(c.turn.Add(1)) % len(c.ports)
		if !c.Node(i).Running() && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
			continue
		}
		reply, err := c.ports[i].Do(context.Background(), args...).Result()
		if errors.Is(err, redis.Nil) {
			return "nil"
		} else if err == nil {
			return fmt.Sprint(reply)
		}
		word := "UNKNOWN"
		if _, answered := errors.AsType[redis.Error](err); answered {
			word = strings.Fields(err.Error())[0]
		}
		if again := word == "TRYAGAIN" || word == "UNKNOWN" && repeatable; !again {
			return word
		} else if time.Now().After(deadline) {
			return err.Error()
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *cluster) line(command string) string {
	var args []any
	for word := range strings.FieldsSeq(command) {
		args = append(args, strings.Trim(word, `"`))
	}
	return c.send(args...)
}

// script runs lines of the form "COMMAND ARGUMENTS -> reply".
func (c *cluster) script(lines string) {
	c.t.Helper()
	for line := range strings.Lines(lines) {
		command, want, ok := strings.Cut(line, "->")
		if !ok {
			continue
		}
		if got := c.line(command); got != strings.TrimSpace(want) {
			c.t.Errorf("%s: got %s, want %s", strings.TrimSpace(command), got, strings.TrimSpace(want))
		}
	}
}

// await repeats a command until it gives a reply.
func (c *cluster) await(command, want string) {
	c.t.Helper()
	eventually(c.t, func() error {
		if got := c.line(command); got != want {
			return fmt.Errorf("%s: got %s, want %s", command, got, want)
		}
		return nil
	})
}

// A run is one finished run of the binary.
type run struct {
	t              *testing.T
	args           []string
	stdout, stderr string
	err            error
}

func larch(t *testing.T, stdin string, args ...string) run {
	t.Helper()
	binary := devtest.Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), 5*waitLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, args...)
	var stdout, stderr bytes.Buffer
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	cmd.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "GORACE=halt_on_error=1 atexit_sleep_ms=0")
	err := cmd.Run()
	must(t, ctx.Err())
	return run{t, args, stdout.String(), stderr.String(), err}
}

// verb runs a verb against the cluster.
func (c *cluster) verb(line string) run { return c.feed("", line) }

func (c *cluster) feed(stdin, line string) run {
	c.t.Helper()
	return larch(c.t, stdin, append(strings.Fields(line), "--addr", strings.Join(c.Addrs(), ","))...)
}

// prints requires success, and some phrases in the output.
func (r run) prints(phrases ...string) run {
	r.t.Helper()
	if r.err != nil {
		r.t.Fatalf("larch %v: %v\n%s%s", r.args, r.err, r.stdout, r.stderr)
	}
	return r.says(phrases)
}

// fails requires failure, and some phrases in the output.
func (r run) fails(phrases ...string) run {
	r.t.Helper()
	if r.err == nil {
		r.t.Fatalf("larch %v succeeded:\n%s%s", r.args, r.stdout, r.stderr)
	}
	return r.says(phrases)
}

func (r run) says(phrases []string) run {
	r.t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(r.stdout+r.stderr, phrase) {
			r.t.Errorf("larch %v does not say %q:\n%s%s", r.args, phrase, r.stdout, r.stderr)
		}
	}
	return r
}

func (r run) decode(into any) {
	r.t.Helper()
	must(r.t, json.Unmarshal([]byte(r.prints().stdout), into))
}

func (c *cluster) awaitStatus(want string, is func(adminclient.Status) bool) {
	c.t.Helper()
	eventually(c.t, func() error {
		var s adminclient.Status
		c.verb("status --json").decode(&s)
		if !is(s) {
			return fmt.Errorf("the status does not show %s: %+v", want, s)
		}
		return nil
	})
}

// verify waits for every replica to be well, and requires equal checksums.
func (c *cluster) verify() {
	c.t.Helper()
	c.awaitStatus("health", func(s adminclient.Status) bool { return len(s.Troubled) == 0 })
	c.verb("verify").prints("all checksums are equal")
}
