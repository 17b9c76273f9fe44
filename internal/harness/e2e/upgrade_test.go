package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

// oldFolders unpacks a cluster that build 950f4fe has run; see make_folders.py beside the archives.
// Its nodes keep their ports, so only one such cluster runs on the machine at a time.
func oldFolders(t *testing.T, name string) devcluster.Config {
	devtest.Binary(t)
	for {
		if turn, err := net.ListenPacket("udp", "127.0.0.1:9809"); err == nil {
			t.Cleanup(func() { turn.Close() })
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	dir := t.TempDir()
	must(t, exec.Command("tar", "-xzf", "../../statemachine/format8/testdata/"+name+".tar.gz", "-C", dir).Run())
	return devcluster.Config{Dir: dir, Flags: []string{"--marks", filepath.Join(dir, "marks")}}
}

func (c *cluster) file(name string) string {
	text, err := os.ReadFile(filepath.Join(c.Dir(), name))
	must(c.t, err)
	return string(text)
}

// requireOldAnswers checks every count, repeats every command that the old cluster answered, and sells every live hold.
func (c *cluster) requireOldAnswers() {
	byKey := map[string][]string{}
	for line := range strings.Lines(c.file("answers.txt")) {
		key := strings.Fields(line)[1]
		byKey[key] = append(byKey[key], strings.TrimSpace(line))
	}
	var keys sync.WaitGroup
	for _, lines := range byKey {
		keys.Go(func() {
			for _, line := range lines {
				command, want, _ := strings.Cut(line, " -> ")
				if got := c.line(command); !slices.Contains(strings.Split(want, " | "), got) {
					c.t.Errorf("%s: got %s, want %s", command, got, want)
					return
				}
			}
		})
	}
	keys.Wait()
	if len(byKey) < 10 {
		c.t.Errorf("there were answers for only %d keys", len(byKey))
	}
}

func TestAClusterOfFormat8ThatWasStoppedOpensWhole(t *testing.T) {
	t.Parallel()
	c := start(t, oldFolders(t, "stopped"))
	c.verb("config get id-window").prints("2h0m0s")
	c.verb("import " + filepath.Join(c.Dir(), "rows.csv")).fails() // and so undoes no sale
	c.requireOldAnswers()
	c.verify()
	if label := c.file("node1/IDENTITY"); strings.Contains(label, `"Format":8`) {
		t.Errorf("the older build would open a folder with the label %s", label)
	}
}

func TestTheTokensOfFormat8AreKeptAndStayRevoked(t *testing.T) {
	t.Parallel()
	c := secureCluster{ca: t.TempDir(), node: filepath.Join(t.TempDir(), "node")}
	larch(t, "", "cert", "ca", "--ca", c.ca).prints()
	larch(t, "", "cert", "node", "--ca", c.ca, "--out", c.node, "127.0.0.1").prints()
	cfg := oldFolders(t, "stopped")
	cfg.Certs = c.node
	c.cluster = &cluster{t: t, Cluster: devtest.Start(t, cfg)}
	as := func(name string) string { return " --certs " + c.ca + " --token " + c.file(name+".token") }
	c.verb("stock get k00/stock" + as("till")).prints()
	c.verb("stock get imported/007" + as("till")).fails()
	c.verb("stock get k00/stock" + as("revoked")).fails()
}

// When it was killed, one node lagged, one was joining, ranges were splitting, and some entries were not committed.
func TestAClusterOfFormat8ThatWasKilledOpensWholeThoughItsNodesAreKilledAgainAsTheyStart(t *testing.T) {
	t.Parallel()
	for _, kills := range []int{0, 8} {
		t.Run(fmt.Sprint(kills), func(t *testing.T) {
			launched := devtest.Launch(t, oldFolders(t, "killed"))
			c := connect(t, launched)
			for i := range kills {
				time.Sleep(rand.N(10 * time.Millisecond << i))
				c.killAll()
			}
			must(t, launched.Init(bounded(t)))
			c.verb("config get id-window").prints("24h0m0s")
			c.requireOldAnswers()
			c.verify()
			for _, n := range c.Nodes() {
				if strings.Contains(n.LogFrom(0), "checksum") {
					t.Errorf("a replica differed, and was rebuilt:\n%s", n.LogFrom(0))
				}
			}
			joined, err := c.Add(bounded(t))
			must(t, err)
			larch(t, "", "status", "--addr", joined.Addr).prints("an id window of 24h")
		})
	}
}
