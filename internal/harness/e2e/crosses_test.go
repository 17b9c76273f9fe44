package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	larchpb "github.com/larchkv/larch/proto"
)

// crossingsPage reads the crossings of zero by one interface, and returns each as "key id".
type crossingsPage func(cursor string, limit int, wait time.Duration) (next string, events []string)

func (c *cluster) crossingsPages() map[string]crossingsPage {
	t, ctx := c.t, c.t.Context()
	db, err := client.Dial(ctx, c.Addrs())
	must(t, err)
	conn, err := grpc.NewClient(c.Node(1).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { db.Close(); conn.Close() })
	return map[string]crossingsPage{
		"Redis": func(cursor string, limit int, wait time.Duration) (_ string, events []string) {
			words := []any{"FEED.READ", cursor, "crosses", 0, "LIMIT", limit, "WAIT", wait.Milliseconds()}
			reply, err := c.ports[2].Do(ctx, words...).Slice()
			must(t, err)
			for _, e := range reply[1].([]any) {
				events = append(events, eventLine(e.([]any)[0], e.([]any)[4]))
			}
			return reply[0].(string), events
		},
		"gRPC": func(cursor string, limit int, wait time.Duration) (_ string, events []string) {
			asked := &larchpb.FeedCrossingsRequest{Cursor: cursor, Limit: int64(limit), WaitMs: wait.Milliseconds()}
			reply, err := larchpb.NewLarchClient(conn).FeedCrossings(ctx, asked)
			must(t, err)
			for _, e := range reply.Events {
				events = append(events, eventLine(string(e.Key), string(e.Id)))
			}
			return reply.Cursor, events
		},
		"Go": func(cursor string, limit int, wait time.Duration) (_ string, events []string) {
			next, page, err := db.FeedCrossings(ctx, cursor, 0, limit, wait)
			must(t, err)
			for _, e := range page {
				events = append(events, eventLine(e.Key, e.ID))
			}
			return next, events
		},
	}
}

func TestEveryInterfaceGivesEachCrossingOnceThroughSplitsMergesAndAFailover(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 3})
	cursor := c.line(`FEED.START "" ""`)
	c.script(`
		STOCK.ADD a 2 created -> 2
		STOCK.SET k 0 none -> OK
		STOCK.RESERVE a first 1 600000 -> 1
		STOCK.RESERVE a last 1 600000 -> 0`)
	c.verb("split b g").prints()
	c.script(`
		STOCK.COMMIT a last -> OK
		STOCK.ADD a -1 till FORCE -> 1
		STOCK.RELEASE a first -> OK
		STOCK.ADD a 3 back -> 3
		STOCK.ADJUST move a -1 k 1 -> OK`)
	c.verb("merge g").prints()
	c.Node(0).Kill()
	c.script(`
		STOCK.DEL a gone -> OK
		CART.RESERVE cart 1 600000 k 1 -> OK
		CART.RELEASE cart -> OK`)
	c.await("STOCK.GET k", "[1 0]")
	want := []string{"a created", "a last", "a back", "a gone", "k move", "k cart", "k cart"}
	for name, read := range c.crossingsPages() {
		var next string
		for _, limit := range []int{100, 1, 3} {
			var got []string
			next = cursor
			eventually(t, func() error {
				var page []string
				if next, page = read(next, limit, time.Second); len(page) > limit {
					t.Errorf("%s gave %d events for a limit of %d", name, len(page), limit)
				}
				if got = append(got, page...); len(got) < len(want) {
					return fmt.Errorf("%s has given only %v", name, got)
				}
				return nil
			})
			slices.SortStableFunc(got, func(a, b string) int { return int(a[0]) - int(b[0]) })
			if !slices.Equal(got, want) {
				t.Errorf("%s, %d at a time, gave %q", name, limit, got)
			}
		}

		// Events that do not pass neither end a wait, nor keep the cursor back.
		const wait = 2 * time.Second
		c.send("STOCK.ADD", "k", 1, "quiet-"+name)
		eventually(t, func() error {
			began := time.Now()
			var page []string
			if next, page = read(next, 100, wait); len(page) > 0 || time.Since(began) < wait {
				t.Errorf("%s gave %q after %v", name, page, time.Since(began))
			}
			if rest := c.send("FEED.READ", next, "WAIT", 300); !strings.HasSuffix(rest, " []]") {
				return fmt.Errorf("the cursor of %s stays before %s", name, rest)
			}
			return nil
		})
	}
	c.verb("feed read --crosses 2 --wait 5s " + cursor).prints("Next cursor")
	c.verb("feed read --crosses=-1 " + cursor).fails("must not be negative")
	c.script(`
		FEED.READ ` + cursor + ` CROSSES -1 -> ERR
		FEED.READ ` + cursor + ` CROSSES few -> ERR
		FEED.READ ` + cursor + ` CROSSES -> ERR`)
}

// followFeed starts larch feed follow. The function that it returns kills that, if it still runs.
func (c *cluster) followFeed(stdout *os.File, args ...string) (cmd *exec.Cmd, kill func()) {
	args = append([]string{"feed", "follow", "--addr", strings.Join(c.Addrs(), ",")}, args...)
	cmd = exec.CommandContext(bounded(c.t), devtest.Binary(c.t), args...)
	cmd.Stdout = stdout
	must(c.t, cmd.Start())
	kill = func() {
		cmd.Process.Kill()
		cmd.Wait()
	}
	c.t.Cleanup(kill)
	return cmd, kill
}

func contentOf(path string) func() string {
	return func() string {
		content, _ := os.ReadFile(path) // it may not be there yet
		return string(content)
	}
}

func TestFollowGoesOnFromItsFileWhoeverHasFailed(t *testing.T) {
	t.Parallel()
	c, dir := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	file, delivered := filepath.Join(dir, "cursor"), filepath.Join(dir, "delivered")
	args := []string{"s/", "s0", "--json", "--crosses", "0", "--cursor-file", file}
	verb := "feed follow " + strings.Join(args, " ")

	// The pipe's reader takes one byte of the event, and leaves.
	reader, writer, err := os.Pipe()
	must(t, err)
	follower, _ := c.followFeed(writer, args...)
	writer.Close()
	shows(t, contentOf(file), `\w`)
	c.script("STOCK.ADD s/a 2 unread -> 2")
	_, err = reader.Read(make([]byte, 1))
	must(t, err)
	reader.Close()
	if follower.Wait(); follower.ProcessState.ExitCode() < 1 {
		t.Errorf("without its reader, the follower ends with %v", follower.ProcessState)
	}

	c.verb(verb + " --exec false").fails("--exec failed")
	c.script(`
		STOCK.ADD s/a -1 quiet -> 1
		STOCK.ADD s/a -1 meanwhile -> 0`)
	_, kill := c.followFeed(os.Stdout, append(args, "--exec", "cat >> "+delivered)...)
	shows(t, contentOf(delivered), `^\{.*"id":"unread".*\}\n\{.*"id":"meanwhile".*\}\n$`)
	eventually(t, func() error {
		if rest := c.send("FEED.READ", strings.TrimSpace(contentOf(file)()), "WAIT", 300); !strings.HasSuffix(rest, " []]") {
			return fmt.Errorf("the saved cursor stays before %s", rest)
		}
		return nil
	})
	kill()

	c.script("STOCK.ADD s/a 1 later -> 1")
	output, err := os.Create(delivered)
	must(t, err)
	defer output.Close()
	_, kill = c.followFeed(output, args...)
	shows(t, contentOf(delivered), `^\{.*"id":"later".*\}\n$`)
	kill()

	c.verb("feed follow t/ t0 --cursor-file " + file).fails(`from "s/" up to "s0"`)
	c.verb("feed follow --cursor-file " + dir).fails("cannot keep a cursor")
	c.verb("feed follow --cursor-file " + delivered).fails("does not hold a cursor")
	shows(t, contentOf(delivered), `"id":"later"`)
	c.verb("config set history 0").prints()
	c.script("STOCK.ADD s/a 1 unrecorded -> 2")
	eventually(t, func() error {
		c.send("STOCK.ADD", "s/a", 1, time.Now().String())
		if got := c.send("FEED.READ", strings.TrimSpace(contentOf(file)())); got != "TRIMMED" {
			return fmt.Errorf("without a history, the feed gives %s", got)
		}
		return nil
	})
	c.verb(verb).fails("remove " + file)
}

func TestNoCrashOfAFollowerSpoilsALine(t *testing.T) {
	t.Parallel()
	c, dir := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	file, delivered, ended := filepath.Join(dir, "cursor"), filepath.Join(dir, "delivered"), filepath.Join(dir, "ended")
	must(t, os.WriteFile(file, []byte(c.send("FEED.START", "", "")), 0o600))
	adjustment := []any{"STOCK.ADJUST", "delivery"} // its events come in one batch, which no pipe can hold
	for i := range client.MaxCartLines {
		adjustment = append(adjustment, fmt.Sprintf("%0700d", i), 1)
	}
	c.send(adjustment...)
	const event = `\{"key":"\d+",[^{\n]*\}\n`

	// The consumer leaves the process group that is killed with its follower.
	killer := fmt.Sprintf("dd bs=1 count=1 > %s; kill -9 $PPID; cat >> %[1]s; echo yes > %s", delivered, ended)
	c.followFeed(os.Stdout, "--json", "--cursor-file", file, "--exec", "exec setsid sh -c '"+killer+"'")
	shows(t, contentOf(ended), "yes")
	if got := contentOf(delivered)(); !strings.HasSuffix(got, "}\n") {
		t.Errorf("the input of a consumer whose follower was killed ends in %q", got[max(0, len(got)-40):])
	}

	// A power cut can leave any part of what was not synced.
	must(t, os.WriteFile(delivered, []byte(`{"key":"00`), 0o600))
	output, err := os.OpenFile(delivered, os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer output.Close()
	c.followFeed(output, "--json", "--cursor-file", file)
	shows(t, contentOf(delivered), `^\{"key":"00\n`+event)
}
