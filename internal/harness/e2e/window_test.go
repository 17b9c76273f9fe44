package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func (c *cluster) restartWithWindow(n *devcluster.Node, window string) {
	c.t.Helper()
	n.Flags = []string{"--id-window", window}
	must(c.t, n.Restart(bounded(c.t)))
	if !strings.Contains(n.LogTail(), "ignoring this node's --id-window") {
		c.t.Error("the node does not say that it disagrees")
	}
}

func TestAClusterIsInitializedWithTheLongestIDWindow(t *testing.T) {
	t.Parallel()
	windows := []string{"2s", "1h", "10m"}
	c := start(t, devcluster.Config{Customize: func(i int, s *devcluster.Spec) { s.Flags = []string{"--id-window", windows[i%3]} }})
	_, err := c.Add(bounded(t))
	must(t, err)
	for _, addr := range c.Addrs() {
		larch(t, "", "status", "--addr", addr).prints("an id window of 1h")
	}
}

func TestANodeThatLosesItsCopyOfTheDirectoryKeepsTheIDWindow(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Flags: []string{"--id-window", "10m"}})
	n, err := c.Add(bounded(t))
	must(t, err)
	n.Kill()
	copies, err := filepath.Glob(filepath.Join(n.Data, "directory*"))
	must(t, err)
	for _, file := range copies {
		must(t, os.WriteFile(file, []byte("damaged"), 0o600))
	}
	c.restartWithWindow(n, "1h")
	larch(t, "", "status", "--addr", n.Addr).prints("an id window of 10m")
}

func TestANodesFlagCannotShortenTheIDWindow(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.restartWithWindow(c.Node(0), "1s")
	for range 6 {
		c.script("STOCK.ADD sku 5 delivery -> 5")
		time.Sleep(time.Second)
	}
}

func TestAPauseIsJudgedByTheClustersIDWindow(t *testing.T) {
	t.Parallel()
	const window = 2 * time.Second
	c := start(t, devcluster.Config{Nodes: 1, Flags: []string{"--id-window", window.String()}})
	n := c.Node(0)
	c.restartWithWindow(n, "1h")
	n.Pause()
	time.Sleep(time.Second) // for the signal to land
	conn, err := net.Dial("tcp", n.Resp)
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "STOCK.ADD sku 5 delivery\r\nQUIT\r\n")
	connect := func() net.Conn {
		conn, err := net.Dial("tcp", n.Addr)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	// These calls have no stamp.
	callers := map[string]net.Conn{
		adminpb.Admin_Identify_FullMethodName:  connect(),
		adminpb.Membership_Join_FullMethodName: connect(),
	}
	time.Sleep(window + window/10)
	n.Resume()
	must(t, conn.SetDeadline(time.Now().Add(waitLimit)))
	expectStale(t, conn)
	for method, caller := range callers {
		dial := func(context.Context, string) (net.Conn, error) { return caller, nil }
		channel, err := grpc.NewClient(n.Addr, grpc.WithContextDialer(dial), grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(t, err)
		defer channel.Close()
		if err := channel.Invoke(bounded(t), method, &adminpb.Empty{}, &adminpb.Empty{}); status.Code(err) != codes.Unavailable {
			t.Errorf("%s on a connection from before the pause ended with %v", method, err)
		}
	}
	c.script("STOCK.GET sku -> [0 0]")
}

func TestKnownIssueARestoreChangesTheIDWindow(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{Nodes: 1, Flags: []string{"--id-window", "3h"}}), t.TempDir()
	source.script("STOCK.ADD k 1 delivery -> 1")
	source.verb("backup " + archive).prints()
	c := start(t, devcluster.Config{Nodes: 1, Flags: []string{"--id-window", "1h"}})
	c.verb("restore " + archive).prints("the id window grows from 1h0m0s to the backup's 3h0m0s")
	var shown error
	if !strings.Contains(c.verb("status").stdout, "an id window of 1h") {
		shown = errors.New("the id window has changed without larch config set")
	}
	knownissue.Expect(t, "restore-lengthens-id-window", shown)
}
