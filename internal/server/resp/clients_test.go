package resp

import (
	"fmt"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/larchkv/larch/internal/base/command"
)

func TestGoRedis(t *testing.T) {
	for _, protocol := range []int{2, 3} {
		ctx := t.Context()
		c := redis.NewClient(&redis.Options{Addr: serve(t, new(fake), Config{}).address, Protocol: protocol})
		defer c.Close()
		if err := c.Get(ctx, "n").Err(); err != redis.Nil {
			t.Errorf("RESP%d: a missing key gave %v", protocol, err)
		}
		pipe := c.Pipeline()
		for range 1000 {
			pipe.Incr(ctx, "n")
		}
		values, stored, commands := pipe.MGet(ctx, "n", "missing"), pipe.SetNX(ctx, "m", 1, 0), pipe.Command(ctx)
		if _, err := pipe.Exec(ctx); err != nil || fmt.Sprint(values.Val()) != "[1000 <nil>]" || !stored.Val() || commands.Val()["get"] == nil {
			t.Errorf("RESP%d: %v, %v, %v", protocol, values, stored, err)
		}
	}
}

func TestGoRedisDoesNotRepeatAPipelineForARefusal(t *testing.T) {
	for _, status := range []command.Status{command.Unavailable, command.Overloaded, command.DiskFull, command.Unknown, command.Stale} {
		f := &fake{divert: func(c *command.Call) bool {
			if c.Key != "refused" {
				return false
			}
			c.Finish(status)
			return true
		}}
		ctx := t.Context()
		c := redis.NewClient(&redis.Options{Addr: serve(t, f, Config{}).address, ReadTimeout: testTimeout})
		defer c.Close()
		pipe := c.Pipeline()
		set, count := pipe.Set(ctx, "refused", "x", 0), pipe.Incr(ctx, "n")
		pipe.Exec(ctx)
		if set.Err() == nil || count.Val() != 1 {
			t.Errorf("%v: %v, and then %v", status, set, count)
		}
	}
}

func TestTheDeadlineEndsBeforeGoRedisGivesUp(t *testing.T) {
	c := redis.NewClient(new(redis.Options))
	defer c.Close()
	const older = 3 * time.Second // that of version 8, and of most releases of version 9
	if ours, its := New(Config{}).cfg.Timeout, min(c.Options().ReadTimeout, older); ours+time.Second/2 > its {
		t.Errorf("the port may take %v, and go-redis waits for %v", ours, its)
	}
}

func TestRueidis(t *testing.T) {
	for _, resp2 := range []bool{true, false} {
		ctx := t.Context()
		address := serve(t, new(fake), Config{}).address
		c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{address}, DisableCache: true, AlwaysRESP2: resp2})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		got := c.DoMulti(ctx, c.B().Get().Key("n").Build(), c.B().Incrby().Key("n").Increment(5).Build(),
			c.B().Arbitrary("STOCK.GET").Keys("k").Build())
		n, _ := got[1].AsInt64()
		counts, err := got[2].AsIntSlice()
		if !rueidis.IsRedisNil(got[0].Error()) || n != 5 || len(counts) != 2 {
			t.Errorf("RESP2 %v: %v, %d, %v, %v", resp2, got[0].Error(), n, counts, err)
		}
	}
}

func runTool(t *testing.T, address, input, tool string, args ...string) string {
	if _, err := exec.LookPath(tool); err != nil {
		t.Skipf("%s is not installed", tool)
	}
	host, port, _ := net.SplitHostPort(address)
	cmd := exec.CommandContext(t.Context(), tool, append([]string{"-h", host, "-p", port}, args...)...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil || strings.Contains(string(out), "ERR") || strings.Contains(string(out), "WARNING") {
		t.Fatalf("%s %v: %v\n%s", tool, args, err, out)
	}
	return strings.Join(strings.Fields(string(out)), " ")
}

func TestRedisTools(t *testing.T) {
	address := serve(t, new(fake), Config{}).address
	runTool(t, address, "", "redis-benchmark", "-q", "-n", "1600", "-c", "10", "-P", "16", "-t", "ping,set,get,incr")
	runTool(t, address, string(encode("INCR n", "INCR n")), "redis-cli", "--pipe")
	if got := runTool(t, address, "GET n\nSTOCK.GET k\n", "redis-cli", "-3"); got != "2 0 0" {
		t.Errorf("got %q", got)
	}
}
