package e2e

import (
	"fmt"
	"maps"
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

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// oldFolders unpacks a cluster that an earlier release has run; see make_folders.py beside the archives.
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
	// From format 9 on, an unpacked folder knows that it is a copy. The cluster would be recovered, and not just opened.
	if strings.Contains(name, "-format") {
		nodes, err := filepath.Glob(filepath.Join(dir, "node[0-9]"))
		must(t, err)
		for _, node := range nodes {
			must(t, devcluster.PassAsClone(node))
		}
	}
	return devcluster.Config{Dir: dir, Flags: []string{"--marks", filepath.Join(dir, "marks")}}
}

// stoppedClusters has the format at which each of those archives opens, which is 9 for folders of format 8.
var stoppedClusters = map[string]int{"stopped": 9, "stopped-format9": 9, "stopped-format10": 10, "stopped-format11": 11}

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

// requireOldCarts repeats the commands of use_carts in make_folders.py, and ends the carts that it left open.
func (c *cluster) requireOldCarts() {
	c.script(`
		CART.COMMIT k05/sold 1                        -> OK
		CART.RELEASE k05/sold                         -> COMMITTED
		CART.SELL k05/part 2 a/milk 3                 -> OK
		CART.COMMIT k05/left 1                        -> RELEASED
		STOCK.ADJUST k05/moved a/milk -10 z/tea 10    -> OK
		STOCK.GET a/milk                              -> [83 6]
		STOCK.GET z/tea                               -> [106 10]
		CART.COMMIT k05/open 1                        -> OK
		CART.RELEASE k05/part                         -> OK
		STOCK.GET a/milk                              -> [82 0]
		STOCK.GET z/tea                               -> [104 0]`)
}

// requireOldStore goes on from use_a_store in make_folders.py, in a finalized cluster. Before format 11 a release
// stored the lines of those carts apart, as this one does only for carts across ranges.
func (c *cluster) requireOldStore(format int) {
	mine := "s1/mine"
	if format < formats.V11.Number() {
		mine = "s1/cup#hold=mine"
	}
	c.verb("rule set s1/ --together").prints()
	c.verb("status --wait 1m").prints()
	c.script(`
		STOCK.MGET s1/cup s1/pot                             -> [[17 6] [20 5]]
		CART.COMMIT s1/brief 1                               -> EXPIRED
		CART.COMMIT s1/sold 1 s1/cup 3                       -> OK
		CART.COMMIT s1/sold 1                                -> CONFLICT
		CART.RESERVE s1/changed 3 86400000 s1/cup 99         -> INSUFFICIENT
		CART.RESERVE s1/changed 1 86400000 s1/cup 1          -> MISMATCH
		CART.RESERVE s1/changed 4 86400000 s1/pot 2          -> OK
		CART.EXTEND s1/changed 172800000                     -> OK
		CART.COMMIT s1/changed 4                             -> OK
		CART.RESERVE s1/cup#hold=new 1 86400000 s1/cup 1     -> ERR
		CART.COMMIT ` + mine + ` 1                           -> OK
		STOCK.MGET s1/cup s1/pot                             -> [[13 0] [14 0]]`)
	c.verb("undo --yes").prints("Reversed 1 key")
	c.script("STOCK.GET s1/lid -> [0 0]")

	// The earlier release's cursor gives each key's events from before the upgrade, and then those from after it.
	want := map[string]string{
		"s1/cup": "add reserve reserve reserve reserve commit release commit ",
		"s1/pot": "add reserve reserve reserve release reserve expire reserve commit commit ",
		"s1/lid": "import add ",
	}
	cursor, got := c.file("cursor"), map[string]string{}
	eventually(c.t, func() error {
		reply, err := c.ports[0].Do(bounded(c.t), "FEED.READ", cursor).Slice()
		if err != nil {
			return err
		}
		cursor = reply[0].(string)
		for _, event := range reply[1].([]any) {
			fields := event.([]any)
			got[fields[0].(string)] += fields[3].(string) + " "
		}
		if !maps.Equal(got, want) {
			return fmt.Errorf("the feed has %q, and not %q", got, want)
		}
		return nil
	})
}

func (c *cluster) requireFormat(number int) {
	c.t.Helper()
	var status adminclient.Status
	if c.verb("status --wait 1m --json").decode(&status); status.Format != number {
		c.t.Errorf("the cluster is of format %d, and not %d", status.Format, number)
	}
}

// finalize takes a cluster of an earlier format to this source's.
func (c *cluster) finalize() {
	c.t.Helper()
	c.verb("upgrade finalize").prints(fmt.Sprint("is now of format ", formats.Latest))
	c.requireFormat(formats.Latest.Number())
}

func TestAnOlderClusterThatWasStoppedOpensWhole(t *testing.T) {
	t.Parallel()
	for folders, format := range stoppedClusters {
		t.Run(folders, func(t *testing.T) {
			c := start(t, oldFolders(t, folders))
			c.requireFormat(format)
			c.verb("config get id-window").prints("2h0m0s")
			c.verb("import " + filepath.Join(c.Dir(), "rows.csv")).fails() // and so undoes no sale
			c.requireOldAnswers()
			c.verify()
			if label := c.file("node1/IDENTITY"); strings.Contains(label, `"Format":8`) {
				t.Errorf("the older build would open a folder with the label %s", label)
			}
			c.finalize()
			c.verb("import " + filepath.Join(c.Dir(), "rows.csv")).fails()
			c.script("STOCK.GET imported/007 -> [15 0]")
			if folders != "stopped" {
				c.requireOldCarts()
				c.requireOldStore(format)
			}
			c.verify()
		})
	}
}

func TestTheTokensOfAnOlderClusterAreKeptAndStayRevoked(t *testing.T) {
	t.Parallel()
	for folders := range stoppedClusters {
		t.Run(folders, func(t *testing.T) {
			c := secureCluster{ca: t.TempDir(), node: filepath.Join(t.TempDir(), "node")}
			larch(t, "", "cert", "ca", "--ca", c.ca).prints()
			larch(t, "", "cert", "node", "--ca", c.ca, "--out", c.node, "127.0.0.1").prints()
			cfg := oldFolders(t, folders)
			cfg.Certs = c.node
			c.cluster = &cluster{t: t, Cluster: devtest.Start(t, cfg)}
			as := func(name string) string { return " --certs " + c.ca + " --token " + c.file(name+".token") }
			c.verb("stock get k00/stock" + as("till")).prints()
			c.verb("stock get imported/007" + as("till")).fails()
			c.verb("stock get k00/stock" + as("revoked")).fails()
		})
	}
}

// Each kind of write to a cart had been accepted, and was waiting for a key whose range had no majority.
func TestTheCartsThatAnOlderClusterHadUnderWayAreFinished(t *testing.T) {
	t.Parallel()
	for _, folders := range []string{"under-way-format9", "under-way-format10", "under-way-format11"} {
		t.Run(folders, func(t *testing.T) {
			c := start(t, oldFolders(t, folders))
			c.finalize()
			read, counts, _ := strings.Cut(c.file("finished.txt"), " -> ")
			c.await(read, counts) // though no caller has repeated anything
			c.script(c.file("answers.txt"))
			c.script(c.file("finished.txt"))
			c.verify()
		})
	}
}

// When it was killed, one node lagged, one was joining, ranges were splitting, and some entries were not committed.
func TestAnOlderClusterThatWasKilledOpensWholeThoughItsNodesAreKilledAgainAsTheyStart(t *testing.T) {
	t.Parallel()
	for _, run := range []struct {
		folders       string
		format, kills int // of the cluster as it opens, which is 9 for folders of format 8
	}{
		{"killed", 9, 0}, {"killed", 9, 8},
		{"killed-format9", 9, 8}, {"killed-format10", 10, 0}, {"killed-format10", 10, 8},
		{"killed-format11", 11, 0}, {"killed-format11", 11, 8},
	} {
		t.Run(fmt.Sprint(run.folders, "-", run.kills), func(t *testing.T) {
			launched := devtest.Launch(t, oldFolders(t, run.folders))
			c := connect(t, launched)
			for i := range run.kills {
				time.Sleep(rand.N(10 * time.Millisecond << i))
				c.killAll()
			}
			must(t, launched.Init(bounded(t)))
			c.verb("config get id-window").prints("24h0m0s")
			c.requireFormat(run.format)
			if run.kills > 0 { // so the answers are asked for after the migrations in some runs, and before them in others
				c.finalize()
			}
			c.requireOldAnswers()
			if run.folders != "killed" {
				c.requireOldCarts()
			}
			if run.kills == 0 {
				c.finalize()
			}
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
