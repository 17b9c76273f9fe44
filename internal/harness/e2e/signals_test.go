package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

// startWithLog runs a stopped node's command, with a standard error of the test's choosing.
func startWithLog(t *testing.T, n *devcluster.Node, log *os.File, flags ...string) *exec.Cmd {
	argv := append(n.Argv(), flags...)
	cmd := exec.CommandContext(bounded(t), argv[0], argv[1:]...)
	cmd.Stderr = log
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // it has ended, or been killed
	return cmd
}

func TestANodeServesAndEndsThoughItsLogIsClosedOrBlocked(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.Node(0).Stop()
	for _, fault := range []string{"closed", "blocked"} {
		reader, log, err := os.Pipe()
		must(t, err)
		defer reader.Close()
		defer log.Close()
		if fault == "closed" {
			reader.Close()
		} else {
			must(t, log.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
			_, _ = log.Write(make([]byte, 4<<20)) // as much as the pipe takes
		}
		node := startWithLog(t, c.Node(0), log)
		eventually(t, func() error { return c.ports[0].Do(t.Context(), "STOCK.ADD", fault, 1, "id").Err() })
		must(t, node.Process.Signal(syscall.SIGTERM))
		if err := node.Wait(); err != nil {
			t.Errorf("with its log %s, a node that was told to stop ended with %v", fault, err)
		}
		failing := startWithLog(t, c.Node(0), log, "--resp", "nonsense")
		if err := failing.Wait(); failing.ProcessState.ExitCode() != 1 {
			t.Errorf("with its log %s, a node that could not start ended with %v", fault, err)
		}
	}
}

func TestANodeSaysThatItIgnoresSIGHUPAndAnUnknownSetting(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Env: []string{"LARCH_MAX_MEMORY=8GiB"}})
	must(t, syscall.Kill(c.Node(0).PID(), syscall.SIGHUP))
	eventually(t, func() error {
		must(t, c.Node(0).Crashed())
		if log := c.Node(0).LogFrom(0); !strings.Contains(log, "SIGHUP") || !strings.Contains(log, "LARCH_MAX_MEMORY") {
			return fmt.Errorf("the log has only:\n%s", log)
		}
		return nil
	})
	c.script("INCR n -> 1")
}
