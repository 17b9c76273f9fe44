package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

// onTerminal returns what a verb shows on a terminal.
func onTerminal(t *testing.T, args ...string) string {
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip("this machine has no terminals:", err)
	}
	defer screen.Close()
	must(t, unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(screen.Fd()), unix.TIOCGPTN)
	must(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	must(t, err)
	cmd := exec.CommandContext(bounded(t), devtest.Binary(t), args...)
	cmd.Stdout = terminal
	must(t, cmd.Start())
	terminal.Close()
	shown, _ := io.ReadAll(screen) // which ends with an error, once the verb has
	must(t, cmd.Wait())
	return string(shown)
}

func TestKeysAndValuesCannotDriveATerminal(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t, Cluster: devtest.Launch(t, devcluster.Config{Nodes: 1})}
	c.verb("init --replicas 1").prints()
	must(t, c.Init(bounded(t)))
	const nasty = "é\x1b[2J\u009b2J\aend"
	addr := "--addr=" + c.Node(0).Addr
	larch(t, "", "put", "plain", nasty, addr).prints()
	larch(t, "", "stock", "add", nasty, "1", addr).prints()
	for _, verb := range []string{"get plain", "get plain --json", "scan", "scan --json", "export -"} {
		shown := onTerminal(t, append(strings.Fields(verb), addr)...)
		if strings.ContainsAny(shown, "\x1b\u009b\a") || !strings.Contains(shown, "é") || !strings.Contains(shown, "end") {
			t.Errorf("%s shows %q", verb, shown)
		}
	}
	if piped := larch(t, "", "get", "plain", addr).prints().stdout; piped != nasty {
		t.Errorf("a pipe gets %q", piped)
	}
}
