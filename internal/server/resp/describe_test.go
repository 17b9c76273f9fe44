package resp

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/sys/resident"
)

func TestInfoHasEveryFigureThatRedisCliStatPrints(t *testing.T) {
	s := serve(t, new(fake), Config{})
	s.dial(t).script("INCR n => 1", "GET n => 1")
	c := s.dial(t)
	c.send("INFO")
	figures := map[string]int{}
	for line := range strings.Lines(c.reply()) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		if n, err := strconv.Atoi(value); err == nil {
			figures[name] = n
		}
	}
	for name, least := range map[string]int{
		"used_memory": int(resident.Bytes()) / 100, "connected_clients": 2, "blocked_clients": 0,
		"total_commands_processed": 2, "total_connections_received": 2,
	} {
		if n, given := figures[name]; !given || n < least {
			t.Errorf("%s is missing, or less than %d, in %v", name, least, figures)
		}
	}
}

func TestInfoNamesTheClusterAndItsIDWindow(t *testing.T) {
	c := serve(t, new(fake), Config{}).dial(t)
	c.send("INFO server")
	const want = "larch_cluster_id:c1a5\r\nlarch_id_window_ms:86400000\r\nlarch_tick:1\r\n"
	if info := c.reply(); !strings.Contains(info, want) {
		t.Errorf("%q lacks %q", info, want)
	}
}

func TestInfoListsTheNodesOnlyOnRequest(t *testing.T) {
	s := serve(t, new(fake), Config{})
	c := s.dial(t)
	c.send("INFO", "INFO server nodes")
	all, asked := c.reply(), c.reply()
	if strings.Contains(all, s.address) || !strings.Contains(asked, "nodes:"+s.address) {
		t.Errorf("INFO gave %q, and then %q", all, asked)
	}
}

// Under RESP3, redis-py takes the seventh field without looking.
func TestCommandDescribesEveryVerbAsRedis7Does(t *testing.T) {
	s := serve(t, new(fake), Config{})
	c := redis.NewClient(&redis.Options{Addr: s.address, Protocol: 3})
	defer c.Close()
	described, err := c.Do(t.Context(), "COMMAND").Slice()
	if err != nil || len(described) != len(verbs) {
		t.Fatalf("%d of %d verbs are described: %v", len(described), len(verbs), err)
	}
	for _, fields := range described {
		if len(fields.([]any)) != 10 {
			t.Errorf("%v lacks some of the ten fields", fields)
		}
	}
	s.dial(t).script("COMMAND INFO get MGET nonsense => [[get 2 [] 1 1 1 [] [] [] []] [mget -2 [] 1 -1 1 [] [] [] []] nil]")
}

func TestWhatLarchLacksIsRefusedWithWhatToDoInstead(t *testing.T) {
	address, ctx := serve(t, new(fake), Config{}).address, t.Context()
	plain := redis.NewClient(&redis.Options{Addr: address})
	defer plain.Close()
	if err := plain.Scan(ctx, 0, "*", 10).Err(); !strings.Contains(fmt.Sprint(err), "RANGE start end") {
		t.Errorf("SCAN: %v", err)
	}
	cluster := redis.NewUniversalClient(&redis.UniversalOptions{Addrs: []string{address, address}})
	defer cluster.Close()
	if err := cluster.Get(ctx, "k").Err(); !strings.Contains(fmt.Sprint(err), "one address") {
		t.Errorf("a client that was given two addresses: %v", err)
	}
}

func TestInfoIsAVerbatimStringOnlyUnderRESP3(t *testing.T) {
	c := serve(t, new(fake), Config{}).dial(t)
	for _, test := range [][2]string{
		{"HELLO 2", "$30\r\n# Cluster\r\ncluster_enabled:0\r\n\r\n"},
		{"HELLO 3", "=34\r\ntxt:# Cluster\r\ncluster_enabled:0\r\n\r\n"},
	} {
		c.send(test[0], "INFO cluster", "PING")
		c.reply()
		if got, _ := c.r.ReadString('+'); got != test[1]+"+" {
			t.Errorf("after %s, INFO gave %q", test[0], got)
		}
		c.r.ReadString('\n')
	}
}

func TestConfigGetTakesPatterns(t *testing.T) {
	serve(t, new(fake), Config{}).dial(t).script(
		"CONFIG GET append* => [appendonly yes]", "CONFIG GET DATA?ASES *bases => [databases 1]",
		"CONFIG GET [a-d]* => [appendonly yes databases 1]", "CONFIG GET [^sa]* => [databases 1]",
		"CONFIG GET * => [save  appendonly yes databases 1]", "CONFIG GET max* append [ => []",
	)
}
