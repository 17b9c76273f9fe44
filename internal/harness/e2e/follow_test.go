package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestAFollowerPassesNothingThatItsReaderMayHaveLost(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	for kind, connect := range map[string]func() (_, _ *os.File, _ error){"pipe": os.Pipe, "socket": socketPair} {
		file := filepath.Join(t.TempDir(), "cursor")
		must(t, os.WriteFile(file, []byte(c.send("FEED.START", kind, kind+"0")), 0o600))
		follow := func() (*exec.Cmd, *os.File) {
			reader, writer, err := connect()
			must(t, err)
			follower, _ := c.followFeed(writer, kind, kind+"0", "--cursor-file", file)
			writer.Close()
			t.Cleanup(func() { reader.Close() })
			return follower, reader
		}
		expect := func(reader io.Reader, id string) {
			t.Helper()
			if line, err := bufio.NewReader(reader).ReadString('\n'); !strings.Contains(line, id) {
				t.Fatalf("the %s gave %q, and not %s: %v", kind, line, id, err)
			}
		}
		awaitCursor := func() {
			shows(t, func() string {
				return c.send("FEED.READ", strings.TrimSpace(contentOf(file)()), "WAIT", 300)
			}, ` \[\]\]$`)
		}

		// The reader takes one byte, and leaves.
		c.send("STOCK.ADD", kind, 1, "first")
		follower, reader := follow()
		_, err := reader.Read(make([]byte, 1))
		must(t, err)
		if reader.Close(); follower.Wait() == nil {
			t.Errorf("the follower succeeds without the reader of its %s", kind)
		}
		if rest := c.send("FEED.READ", strings.TrimSpace(contentOf(file)())); !strings.Contains(rest, "first") {
			t.Errorf("the cursor has passed what is unread in a %s", kind)
		}

		// The reader takes the whole line, and crashes with that in its buffer.
		follower, reader = follow()
		expect(reader, "first")
		awaitCursor()
		if reader.Close(); follower.Wait() == nil {
			t.Errorf("the follower succeeds without the reader of its %s", kind)
		}

		// The reader outlives the follower. It may be about to die of the same interrupt, so one batch is repeated.
		follower, reader = follow()
		expect(reader, "first")
		c.send("STOCK.ADD", kind, 1, "second")
		expect(reader, "second")
		awaitCursor()
		must(t, follower.Process.Signal(os.Interrupt))
		must(t, follower.Wait())
		follower, reader = follow()
		expect(reader, "second")
		c.send("STOCK.ADD", kind, 1, "third")
		expect(reader, "third")

		// Whoever starts a new feed has read the counts afresh, and the kept batch is older than those.
		awaitCursor()
		must(t, follower.Process.Signal(os.Interrupt))
		must(t, follower.Wait())
		c.send("STOCK.ADD", kind, 1, "unseen")
		must(t, os.WriteFile(file, []byte(c.send("FEED.START", kind, kind+"0")), 0o600))
		c.send("STOCK.ADD", kind, 1, "fourth")
		_, reader = follow()
		expect(reader, "fourth")
	}
}

func TestAFollowerNoticesThatItsNamedPipeHasHadAnotherReader(t *testing.T) {
	t.Parallel()
	c, file, fifo := start(t, devcluster.Config{Nodes: 1}), filepath.Join(t.TempDir(), "cursor"), filepath.Join(t.TempDir(), "fifo")
	must(t, errors.Join(os.WriteFile(file, []byte(c.send("FEED.START", "k", "l")), 0o600), syscall.Mkfifo(fifo, 0o600)))
	open := func(flag int) *os.File {
		end, err := os.OpenFile(fifo, flag, 0)
		must(t, err)
		t.Cleanup(func() { end.Close() })
		return end
	}
	reader := open(os.O_RDONLY | syscall.O_NONBLOCK)
	follower, _ := c.followFeed(open(os.O_WRONLY), "k", "l", "--cursor-file", file)
	c.send("STOCK.ADD", "k", 1, "first")
	_, err := bufio.NewReader(reader).ReadString('\n')
	must(t, err)
	shows(t, contentOf(file+".last"), "first")
	// The next reader comes once the follower has ended, or else while it still waits for the feed.
	ended := make(chan error, 1)
	go func() { ended <- follower.Wait() }()
	reader.Close()
	select {
	case err = <-ended:
	case <-time.After(1500 * time.Millisecond):
		go io.Copy(io.Discard, open(os.O_RDONLY|syscall.O_NONBLOCK))
		c.send("STOCK.ADD", "k", 1, "second")
		select {
		case err = <-ended:
		case <-bounded(t).Done():
		}
	}
	if kept := contentOf(file + ".last")(); err == nil || !strings.Contains(kept, "first") {
		t.Errorf("the follower has ended with %v, and keeps %q", err, kept)
	}
}

func TestKnownIssueAReaderThatQueuesTwoBatchesAndCrashesLosesTheFirst(t *testing.T) {
	t.Parallel()
	c, file := start(t, devcluster.Config{Nodes: 1}), filepath.Join(t.TempDir(), "cursor")
	must(t, os.WriteFile(file, []byte(c.send("FEED.START", "k", "l")), 0o600))
	follow := func() (*exec.Cmd, *os.File, *bufio.Reader) {
		reader, writer, err := os.Pipe()
		must(t, err)
		follower, _ := c.followFeed(writer, "k", "l", "--cursor-file", file)
		writer.Close()
		t.Cleanup(func() { reader.Close() })
		return follower, reader, bufio.NewReader(reader)
	}
	follower, reader, lines := follow()
	for _, id := range []string{"first", "second", "third"} {
		c.send("STOCK.ADD", "k", 1, id)
		_, err := lines.ReadString('\n')
		must(t, err)
	}
	reader.Close()
	c.send("STOCK.ADD", "k", 1, "fourth")
	follower.Wait()

	_, _, lines = follow()
	line, err := lines.ReadString('\n')
	must(t, err)
	var shown error
	if !strings.Contains(line, "first") {
		shown = errors.New("the first line, which the reader had only queued, is not given again")
	}
	knownissue.Expect(t, "follower-passes-undelivered-events", shown)
}

func TestAFollowerRefusesAnOutputThatConfirmsNothing(t *testing.T) {
	t.Parallel()
	unanswered, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer unanswered.Close()
	var said strings.Builder
	follower := exec.CommandContext(bounded(t), devtest.Binary(t), "feed", "follow", "--addr", unanswered.Addr().String(),
		"--cursor-file", filepath.Join(t.TempDir(), "cursor"))
	if follower.Stderr = &said; follower.Run() == nil || !strings.Contains(said.String(), "cannot say whether") {
		t.Errorf("a follower into %s says %q", os.DevNull, &said)
	}
}

func TestAFollowerFailsOnceItsClusterHasBeenReplaced(t *testing.T) {
	t.Parallel()
	c, file := start(t, devcluster.Config{Nodes: 1}), filepath.Join(t.TempDir(), "cursor")
	follower, _ := c.followFeed(os.Stdout, "--cursor-file", file, "--exec", "cat", "--timeout", "2s")
	shows(t, contentOf(file), `\w`)
	c.Node(0).Kill()
	must(t, os.RemoveAll(c.Node(0).Data))
	must(t, c.Node(0).Spawn())
	c.verb("init --replicas 1").prints()
	if follower.Wait(); follower.ProcessState.ExitCode() != 1 {
		t.Errorf("the follower ends with %v", follower.ProcessState)
	}
	c.verb("feed follow --cursor-file "+file).fails("another cluster", "Check --addr")

	c.verb("config set history 0").prints()
	cursor := c.send("FEED.START", "", "")
	eventually(t, func() error {
		c.send("STOCK.ADD", "k", 1, time.Now().String())
		if said := c.verb("feed read " + cursor).stderr; !strings.Contains(said, "keeps no history") {
			return fmt.Errorf("with the history off, feed read says %q", said)
		}
		return nil
	})
	if said := c.verb("stock history other").stderr; !strings.Contains(said, "keeps no history") {
		t.Errorf("with the history off, stock history says %q", said)
	}
}

func TestAFollowersCommandAndItsChildrenEndWithIt(t *testing.T) {
	t.Parallel()
	c, file := start(t, devcluster.Config{Nodes: 1}), filepath.Join(t.TempDir(), "cursor")
	must(t, os.WriteFile(file, []byte(c.send("FEED.START", "", "")), 0o600))
	c.send("STOCK.ADD", "k", 1, "delivery")
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		reader, writer, err := os.Pipe()
		must(t, err)
		defer reader.Close()
		follower, _ := c.followFeed(writer, "--cursor-file", file, "--exec", "(echo; sleep 60; echo survivor); true")
		writer.Close()
		_, err = reader.Read(make([]byte, 1))
		must(t, err)
		must(t, follower.Process.Signal(signal))
		if rest, _ := io.ReadAll(reader); len(rest) > 0 { // which ends when no process has the pipe any more
			t.Errorf("after the follower was %v, the command's child printed %q", signal, rest)
		}
	}
}

func TestFollowersOutlastTheirAuthority(t *testing.T) {
	t.Parallel()
	c, dir := startSecureOf(t, 1), t.TempDir()
	archive := filepath.Join(dir, "backup")
	file, delivered := filepath.Join(dir, "cursor"), filepath.Join(dir, "delivered")
	c.follow(archive + " --certs " + c.admin)
	c.followFeed(os.Stdout, "--cursor-file", file, "--exec", "cat >> "+delivered, "--certs", c.admin)
	shows(t, contentOf(file), `\w`)

	next := t.TempDir()
	c.Node(0).Kill()
	larch(t, "", "cert", "ca", "--ca", next).prints()
	larch(t, "", "cert", "node", "--ca", next, "--out", c.node, "127.0.0.1").prints()
	larch(t, "", "cert", "admin", "--ca", next, "--out", c.admin, "ann").prints()
	must(t, c.Node(0).Start(bounded(t)))
	c.verb("stock add k 1 afterwards --timeout 1m --certs " + c.admin).prints()
	shows(t, contentOf(delivered), "afterwards")
	awaitArchived(t, archive)
}
