package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
	larchpb "github.com/larchkv/larch/proto"
)

// feedPage reads the feed by one interface, and returns each event as "key kind id deltas counts".
type feedPage func(cursor string, limit int) (next string, events []string)

func eventLine(fields ...any) string { return strings.TrimSpace(fmt.Sprintln(fields...)) }

func linesOfEvents(events []*larchpb.Event) (lines []string) {
	for _, e := range events {
		lines = append(lines, eventLine(string(e.Key), strings.ToLower(e.Kind.String()), string(e.Id),
			e.OnHandDelta, e.HeldDelta, e.OnHand, e.Held, e.Shortfall))
	}
	return lines
}

func (c *cluster) feedPages() map[string]feedPage {
	t, ctx := c.t, bounded(c.t)
	db, err := client.Dial(ctx, c.Addrs())
	must(t, err)
	conn, err := grpc.NewClient(c.Node(1).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { db.Close(); conn.Close() })
	return map[string]feedPage{
		"Redis": func(cursor string, limit int) (_ string, events []string) {
			reply, err := c.ports[2].Do(ctx, "FEED.READ", cursor, "LIMIT", limit, "WAIT", 5000).Slice()
			must(t, err)
			for _, e := range reply[1].([]any) {
				events = append(events, eventLine(slices.Delete(e.([]any), 1, 3)...))
			}
			return reply[0].(string), events
		},
		"gRPC": func(cursor string, limit int) (_ string, events []string) {
			asked := &larchpb.FeedReadRequest{Cursor: cursor, Limit: int64(limit), WaitMs: 5000}
			reply, err := larchpb.NewLarchClient(conn).FeedRead(ctx, asked)
			must(t, err)
			return reply.Cursor, linesOfEvents(reply.Events)
		},
		"Go": func(cursor string, limit int) (_ string, events []string) {
			next, page, err := db.FeedRead(ctx, cursor, limit, 5*time.Second)
			must(t, err)
			for _, e := range page {
				if time.Since(e.Wall).Abs() > waitLimit {
					t.Errorf("an event is labelled %v", e.Wall)
				}
				events = append(events,
					eventLine(e.Key, e.Kind, e.ID, e.OnHandDelta, e.HeldDelta, e.OnHand, e.Held, e.Shortfall))
			}
			return next, events
		},
	}
}

func TestEveryInterfaceReadsTheSameFeed(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 3})
	cursor := c.line(`FEED.START "" ""`)
	c.verb("split b c d e f g h i j k l").prints()
	c.script(`
		STOCK.ADD a 10 delivery -> 10
		STOCK.ADJUST move a -4 k 4 -> OK
		CART.RESERVE sold 1 60000 a 2 k 1 -> OK
		CART.COMMIT sold 1 a 2 -> OK
		CART.RESERVE left 1 1000 k 3 -> OK
		STOCK.SET f 1 take -> OK
		STOCK.RESERVE f hold 1 100 -> 0
		SET plain value -> OK`)
	want := []string{
		"a add delivery 10 0 10 0 0", "a adjust move 0 4 10 4 0", "a adjust move -4 -4 6 0 0",
		"a reserve sold 0 2 6 2 0", "a commit sold -2 -2 4 0 0",
		"f set take 1 0 1 0 0", "f reserve hold 0 1 1 1 0", "f expire  0 -1 1 0 0",
		"k adjust move 4 0 4 0 0", "k reserve sold 0 1 4 1 0", "k release sold 0 -1 4 0 0",
		"k reserve left 0 3 4 3 0", "k expire left 0 -3 4 0 0",
	}
	for name, read := range c.feedPages() {
		for _, limit := range []int{100, 1, 4} {
			var got []string
			for next, page := cursor, want; len(got) < len(want) && len(page) > 0; got = append(got, page...) {
				if next, page = read(next, limit); len(page) > limit {
					t.Errorf("%s gave %d events for a limit of %d", name, len(page), limit)
				}
			}
			slices.SortStableFunc(got, func(a, b string) int { return int(a[0]) - int(b[0]) })
			if !slices.Equal(got, want) {
				t.Errorf("%s, %d at a time, gave\n%s", name, limit, strings.Join(got, "\n"))
			}
		}
	}

	var history []struct{ Time int64 }
	c.verb("stock history a --json").decode(&history)
	if len(history) != 5 {
		t.Fatalf("the history of a is %v", history)
	}
	third := c.line(fmt.Sprint("STOCK.HISTORY a LIMIT 1 AFTER ", history[1].Time))
	if !strings.HasPrefix(third, fmt.Sprint("[[a ", history[2].Time)) || !strings.HasSuffix(third, "-4 -4 6 0 0]]") {
		t.Errorf("the third event of a is %s", third)
	}
	c.verb("feed read "+cursor).prints("delivery", "10 (+10)", "Next cursor")
	c.script(`
		STOCK.HISTORY plain -> []
		STOCK.HISTORY a AFTER -1 -> ERR
		FEED.START b a -> ERR
		FEED.READ ` + cursor[1:] + ` -> ERR
		FEED.READ ` + cursor + ` LIMIT 0 -> ERR
		FEED.READ ` + cursor + ` WAIT -1 -> ERR`)
	c.verify()
}

// The wait is longer than the time that the port gives any other command.
func TestAWaitForEventsCostsTheCommandsBehindItNothing(t *testing.T) {
	t.Parallel()
	const wait = 4500 * time.Millisecond
	c, ctx := start(t, devcluster.Config{Nodes: 1, Replicas: 1}), bounded(t)
	pipe := c.ports[0].Pipeline()
	read := pipe.Do(ctx, "FEED.READ", c.line(`FEED.START "" ""`), "WAIT", wait.Milliseconds())
	pipe.Do(ctx, "STOCK.ADD", "k", 1, "id")
	began := time.Now()
	if _, err := pipe.Exec(ctx); err != nil || time.Since(began) < wait {
		t.Errorf("after %v: %v, and %v", time.Since(began), read, err)
	}
}

func TestACursorIsTrimmedByAFirstImportAndByNoHistory(t *testing.T) {
	t.Parallel()
	c, ctx := start(t, devcluster.Config{Nodes: 3}), bounded(t)
	db, err := client.Dial(ctx, c.Addrs())
	must(t, err)
	defer db.Close()
	across := func(change func()) ([]client.Event, error) {
		cursor, err := db.FeedStart(ctx, "", "")
		must(t, err)
		change()
		_, events, err := db.FeedRead(ctx, cursor, 0, waitLimit)
		return events, err
	}
	if _, err := across(func() { c.feed("a,1\nb,2\nd,4\n", "import -").prints() }); !errors.Is(err, client.ErrTrimmed) {
		t.Errorf("across the first import: %v", err)
	}
	c.script("STOCK.HISTORY a -> []")
	events, err := across(func() { c.feed("b,2\nc,3\nd,4\n", "import - --create").prints() })
	var lines []string
	for _, e := range events {
		lines = append(lines, eventLine(e.Key, e.Kind, e.OnHandDelta))
	}
	if err != nil || !slices.Equal(lines, []string{"b import 0", "c import 3"}) { // only the first row that is confirmed
		t.Errorf("across the second import: %+v, %v", events, err)
	}
	c.verb("config get history").prints("1h")
	c.verb("config set history 1s").fails("0 for none")
	if _, err := across(func() { c.verb("config set history 0").prints() }); !errors.Is(err, client.ErrTrimmed) {
		t.Errorf("without a history: %v", err)
	}
}

func TestAWaitForEventsEndsWhenItsNodeStops(t *testing.T) {
	t.Parallel()
	const drainLimit = 7 * time.Second // less than that after which the node would give up on the connection
	c := start(t, devcluster.Config{Nodes: 1, Replicas: 1})
	cursor, ended := c.line(`FEED.START "" ""`), make(chan error, 1)
	go func() { ended <- c.ports[0].Do(t.Context(), "FEED.READ", cursor, "WAIT", 50_000).Err() }()
	time.Sleep(time.Second)
	began := time.Now()
	c.Node(0).Stop()
	if err := <-ended; err != nil || time.Since(began) > drainLimit {
		t.Errorf("the stop took %v, and the read ended with %v", time.Since(began), err)
	}
}

func TestStartingTheFeedAndReadingAHistoryByGRPC(t *testing.T) {
	t.Parallel()
	c, ctx := startSecure(t), bounded(t)
	admin := larchpb.NewLarchClient(c.grpc(c.admin, ""))
	api := larchpb.NewLarchClient(c.grpc(c.ca, c.token("store --role read --prefix s/")))
	add := func(key, id string, delta int64) {
		_, err := admin.StockAdd(ctx, &larchpb.StockAddRequest{Key: []byte(key), Delta: delta, Id: []byte(id), Force: true})
		must(t, err)
	}
	expect := func(events []*larchpb.Event, want ...string) {
		t.Helper()
		if got := linesOfEvents(events); !slices.Equal(got, want) {
			t.Fatalf("got %q, not %q", got, want)
		}
	}
	add("s/a", "before", 5)
	started, err := api.FeedStart(ctx, &larchpb.FeedStartRequest{Start: []byte("s/a"), End: []byte("s/b")})
	must(t, err)
	add("s/0", "below", 1)
	add("s/b", "beyond", 1)
	add("s/a", "sale", -7)
	const before, sale = "s/a add before 5 0 5 0 0", "s/a add sale -5 0 0 0 2"
	page, err := api.FeedRead(ctx, &larchpb.FeedReadRequest{Cursor: started.Cursor, WaitMs: waitLimit.Milliseconds()})
	must(t, err)
	expect(page.Events, sale)

	first, err := api.StockHistory(ctx, &larchpb.StockHistoryRequest{Key: []byte("s/a"), Limit: 1})
	must(t, err)
	expect(first.Events, before)
	rest, err := api.StockHistory(ctx, &larchpb.StockHistoryRequest{Key: []byte("s/a"), After: first.Events[0].Time})
	must(t, err)
	if expect(rest.Events, sale); !first.More || rest.More || rest.Events[0].Time != page.Events[0].Time {
		t.Errorf("the history is {%v} and then {%v}, and the feed has {%v}", first, rest, page)
	}

	for _, refusal := range [][2]string{
		{"NOPERM", second(api.StockHistory(ctx, &larchpb.StockHistoryRequest{Key: []byte("t/a")}))},
		{"NOPERM", second(api.FeedStart(ctx, &larchpb.FeedStartRequest{Start: []byte("s/")}))},
		{"at least 1", second(api.StockHistory(ctx, &larchpb.StockHistoryRequest{Key: []byte("s/a"), Limit: -1}))},
		{"negative", second(api.StockHistory(ctx, &larchpb.StockHistoryRequest{Key: []byte("s/a"), After: -1}))},
		{"after the start", second(admin.FeedStart(ctx, &larchpb.FeedStartRequest{Start: []byte("b"), End: []byte("a")}))},
	} {
		if want, got := refusal[0], refusal[1]; !strings.Contains(got, want) {
			t.Errorf("got %q, not %q", got, want)
		}
	}
}

func TestOneRangeKeepsAsMuchHistoryAsTheDiskAllowsAndStatusSaysHowMuch(t *testing.T) {
	t.Parallel()
	const values, valueBytes = 300, 1 << 20
	free := filepath.Join(t.TempDir(), "free")
	must(t, os.WriteFile(free, fmt.Append(nil, 100<<30), 0o600))
	flags := []string{"--tune", "free-bytes-file=" + free, "--tune", "save-period=200ms", "--tune", "flush-period=1s"}
	c := start(t, devcluster.Config{Nodes: 1, Flags: flags})
	cursor := c.send("FEED.START", "", "")
	c.script("STOCK.ADD sku 5 delivery -> 5")
	for i := range values {
		c.await(fmt.Sprint("SET banner ", i, strings.Repeat("x", valueBytes-10)), "OK")
	}
	var first time.Duration
	c.awaitStatus("the whole history, for some seconds", func(s adminclient.Status) bool {
		if s.History.MostBytes < (values-1)*valueBytes {
			return false
		}
		first = cmp.Or(first, s.History.Kept)
		return s.History.Kept >= first+3*time.Second && s.Nodes[0].HistoryBytes == s.History.MostBytes
	})
	if events := c.send("FEED.READ", cursor, "WAIT", 5000); !strings.Contains(events, "delivery") {
		t.Errorf("the feed gives %s", events)
	}
	if shown := c.verb("status").prints("of its window of 1h0m0s"); strings.Contains(shown.stdout, "WARNING") {
		t.Errorf("with room to spare, status says:\n%s", shown.stdout)
	}

	must(t, os.WriteFile(free, fmt.Append(nil, 3<<29), 0o600)) // less than twice the reserve
	c.awaitStatus("no history", func(s adminclient.Status) bool { return s.History.MostBytes == 0 })
	c.verb("status").prints("WARNING: On n1, there is room for as little as 0s of history")
	if events := c.send("FEED.READ", cursor); !strings.Contains(events, "TRIMMED") {
		t.Errorf("without room, the feed gives %s", events)
	}
}
