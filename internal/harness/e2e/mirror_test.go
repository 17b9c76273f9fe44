package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func TestTheMirrorPassesOverLargePlainValues(t *testing.T) {
	t.Parallel()
	pythons := slices.DeleteFunc([]string{"python3", "/usr/bin/python3"}, func(python string) bool {
		return exec.Command(python, "-c", "import redis, sqlite3").Run() != nil
	})
	if len(pythons) == 0 {
		t.Skip("this needs Python with redis-py")
	}
	c, page := start(t, devcluster.Config{Nodes: 1}), strings.Repeat("v", 1<<20)
	for i := range 34 {
		c.await(fmt.Sprint("SET page", i, " ", page), "OK")
	}
	c.await("STOCK.ADD teapot 7 delivery", "7")
	file := filepath.Join(t.TempDir(), "counts.db")
	mirror := exec.CommandContext(t.Context(), pythons[0], "../../../examples/python/mirror.py", c.Node(0).Resp, file)
	must(t, mirror.Start())
	t.Cleanup(func() { mirror.Wait() })
	eventually(t, func() error {
		const query = "import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute('SELECT * FROM counts'))"
		if out, _ := exec.Command(pythons[0], "-c", query, file).Output(); string(out) != "('teapot', 7, 0)\n" {
			return fmt.Errorf("the mirror has %q", out)
		}
		return nil
	})
}
