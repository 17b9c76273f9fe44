package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
	c.script("STOCK.ADD n 1 id -> 1")
}

// The runtime reports SIGABRT as it does a panic: with every goroutine stopped, and straight to standard error.
func TestANodeThatCrashesEndsThoughItsLogIsBlocked(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.Node(0).Stop()
	for kind, open := range map[string]func() (*os.File, *os.File, error){"pipe": os.Pipe, "socket": socketPair} {
		for _, blocked := range []bool{true, false} {
			reader, log, err := open()
			must(t, err)
			defer reader.Close()
			fd, report := int(log.Fd()), make(chan []byte, 1)
			if blocked {
				for err = syscall.SetNonblock(fd, true); err == nil; {
					_, err = syscall.Write(fd, make([]byte, 4096))
				}
			} else {
				go func() { all, _ := io.ReadAll(reader); report <- all }()
			}
			must(t, syscall.SetNonblock(fd, false))
			node := startWithLog(t, c.Node(0), log)
			eventually(t, func() error { return c.ports[0].Do(t.Context(), "STOCK.ADD", kind, 1, "id").Err() })
			if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0); err != nil || flags&unix.O_NONBLOCK != 0 {
				t.Errorf("others who write to the node's %s no longer wait for its reader: %v", kind, err)
			}
			log.Close()
			must(t, node.Process.Signal(syscall.SIGABRT))
			if err := node.Wait(); node.ProcessState.ExitCode() != 2 {
				t.Fatalf("its log is a %s, and blocked: %v; the node ended with %v", kind, blocked, err)
			}
			if !blocked && !strings.Contains(string(<-report), "SIGABRT") {
				t.Errorf("a %s that was read got no report", kind)
			}
		}
	}
}

// socketPair is os.Pipe for the kind of log that journald gives a service.
func socketPair() (reader, writer *os.File, _ error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(fds[0])
	syscall.CloseOnExec(fds[1])
	return os.NewFile(uintptr(fds[0]), "reader"), os.NewFile(uintptr(fds[1]), "writer"), nil
}
