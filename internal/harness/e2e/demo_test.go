package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

func TestADemoStopsAndCleansUpWhenItsReaderGoes(t *testing.T) {
	t.Parallel()
	binary, tmp := devtest.Binary(t), t.TempDir()
	demo := exec.CommandContext(bounded(t), binary, "demo", "--keys", "5000", "--rate", "100", "--duration", "1h")
	var stderr strings.Builder
	demo.Env, demo.Stderr = append(os.Environ(), "TMPDIR="+tmp), &stderr
	out, err := demo.StdoutPipe()
	must(t, err)
	must(t, demo.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(t, err)
	must(t, out.Close())

	if err := demo.Wait(); err == nil || !strings.Contains(stderr.String(), "broken pipe") {
		t.Errorf("the demo ends with %v, and says %q", err, stderr.String())
	}
	if left, err := os.ReadDir(tmp); err != nil || len(left) > 0 {
		t.Errorf("the demo has left %v (%v)", left, err)
	}
}
