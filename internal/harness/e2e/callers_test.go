package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func (c secureCluster) portOf(node int, token string) *redis.Client {
	port := redis.NewClient(&redis.Options{
		Addr: c.Node(node).Resp, TLSConfig: c.tls(c.ca), Password: token, ReadTimeout: waitLimit, PoolSize: 1,
	})
	c.t.Cleanup(func() { port.Close() })
	return port
}

// whileAlone runs f while only one node runs, which lasts for long enough to make any write slow.
func (c *cluster) whileAlone(node int, f func()) {
	others := []*devcluster.Node{c.Node((node + 1) % 3), c.Node((node + 2) % 3)}
	var running sync.WaitGroup
	defer running.Wait()
	for _, n := range others {
		n.Pause()
		defer n.Resume()
	}
	running.Go(f)
	time.Sleep(250 * time.Millisecond)
}

func TestAnAdminSeesTheSlowCommandsAndTheConnectionsOfEveryAPI(t *testing.T) {
	t.Parallel()
	c, ctx := startSecure(t), t.Context()
	till, admin := c.token("till --role write"), c.token("ann --role admin")
	ways := c.ways(c.ca, till)
	admins := []*redis.Client{c.portOf(0, admin), c.portOf(1, admin), c.portOf(2, admin)}
	ofAllNodes := func(ask func(*redis.Client) string) (text string) {
		for _, port := range admins {
			text += ask(port)
		}
		if strings.Contains(text, till) || strings.Contains(text, admin) {
			t.Fatalf("a token is shown in\n%s", text)
		}
		return text
	}

	alone := 0
	shows(t, func() string {
		alone = (alone + 1) % 3
		c.whileAlone(alone, func() {
			var writes sync.WaitGroup
			for name, w := range ways {
				writes.Go(func() { w.set("by " + name) })
			}
			writes.Wait()
		})
		return ofAllNodes(func(port *redis.Client) (text string) {
			for _, e := range port.SlowLogGet(ctx, -1).Val() {
				if e.Duration >= 100*time.Millisecond && time.Since(e.Time).Abs() < time.Hour {
					text += fmt.Sprintln(e.ClientAddr, e.Args)
				}
			}
			return text
		})
	},
		`127.0.0.1:\d+ \[SET by Redis \(api=redis token=till outcome=OK leader=n\d attempts=\d+ .*_ms=\d{3}`,
		`127.0.0.1:\d+ \[SET by plain gRPC \(api=grpc token=till outcome=OK leader=n\d attempts=\d+ .*_ms=\d{3}`,
		`127.0.0.1:\d+ \[SET by Go client \(api=go token=till outcome=OK .*(queue|replicate)_ms=\d{3}`)
	shows(t, func() string { return c.fetch(c.Node(2), "/debug/slow", admin) }, `"kind":"command".*"key":"by Redis"`)

	const hostile = "a b\nid=0 user=root\x1b[2J"
	must(t, admins[0].Do(ctx, "CLIENT", "SETNAME", hostile).Err())
	list := func() string {
		return ofAllNodes(func(port *redis.Client) string { return port.ClientList(ctx).Val() })
	}
	shows(t, list,
		`cmd=set user=till lib-name=go-redis\S* lib-ver=\S+ tot-cmds=[1-9]\d* api=redis\n`,
		`cmd=set user=till .* api=grpc\n`, `cmd=set user=till .* api=go\n`,
		regexp.QuoteMeta(` name=a\x20b\nid\x3d0\x20user\x3droot\x1b[2J age=`)+`.* cmd=client\|list user=ann `)

	writer := c.portOf(0, till)
	for _, words := range [][]any{{"SLOWLOG", "GET"}, {"SLOWLOG", "LEN"}, {"SLOWLOG", "RESET"}, {"CLIENT", "LIST"}} {
		if got := verdict(writer.Do(ctx, words...).Err()); got != "NOPERM" {
			t.Errorf("%v with the write role: %s", words, got)
		}
	}
	id := writer.ClientID(ctx).Val()
	ofWriter := func() string { return fmt.Sprint(admins[0].Do(ctx, "CLIENT", "LIST", "ID", id).Val()) }
	shows(t, ofWriter, fmt.Sprintf(`^id=%d .* user=till .*\n$`, id))
	writer.Close()
	shows(t, ofWriter, `^$`)

	if kept, one := admins[2].SlowLogLen(ctx).Val(), admins[2].SlowLogGet(ctx, 1).Val(); kept < 1 || len(one) != 1 {
		t.Errorf("of %d slow commands, the newest is %v", kept, one)
	}
	must(t, admins[2].SlowLogReset(ctx).Err())
	if kept, err := admins[2].SlowLogLen(ctx).Result(); kept != 0 || err != nil {
		t.Errorf("after a reset there are %d slow commands, with error %v", kept, err)
	}
}

func TestAWaitForTheFeedIsNotSlowButTheCommandBehindItIs(t *testing.T) {
	t.Parallel()
	c, ctx := start(t, devcluster.Config{Nodes: 1}), t.Context()
	const wait = 3 * time.Second
	cursor := c.line(`FEED.START "" ""`)
	_, err := c.ports[0].Pipelined(ctx, func(p redis.Pipeliner) error {
		p.Do(ctx, "FEED.READ", cursor, "WAIT", wait.Milliseconds())
		return p.Do(ctx, "STOCK.MGET", "a", "b", "c").Err()
	})
	must(t, err)
	entries, err := c.ports[0].SlowLogGet(ctx, -1).Result()
	must(t, err)
	const want = `^\[STOCK.MGET a ... \(2 more keys\) \(api=redis token= outcome=OK .* connection_ms=\d{4} `
	if len(entries) == 0 || !regexp.MustCompile(want).MatchString(fmt.Sprint(entries[0].Args)) {
		t.Fatalf("the slow log has %v", entries)
	}
	for _, e := range entries[1:] {
		if e.Args[0] == "FEED.READ" && e.Duration >= wait {
			t.Errorf("the slow log has the wait: %v", e)
		}
	}
	c.script(`
		SLOWLOG GET 0 -> []
		SLOWLOG GET -2 -> ERR
		SLOWLOG GET all -> ERR
		SLOWLOG LEN 1 -> ERR
		SLOWLOG -> ERR
		CLIENT LIST ID me -> ERR
		CLIENT LIST ALL -> ERR`)
}
