package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// The JSON that scripts rely on is spelled out here, so that renaming a field fails a test.
type (
	statusJSON struct {
		Nodes []struct {
			ID       int    `json:"id"`
			Addr     string `json:"addr"`
			Live     bool   `json:"live"`
			Replicas int    `json:"replicas"`
			Leaders  int    `json:"leaders"`
		} `json:"nodes"`
		Ranges          int `json:"ranges"`
		Unavailable     int `json:"unavailable"`
		UnderReplicated int `json:"under_replicated"`
	}
	rangesJSON []struct {
		ID       int    `json:"id"`
		Start    string `json:"start"`
		End      string `json:"end"`
		Leader   int    `json:"leader"`
		Replicas []struct {
			Node    int `json:"node"`
			Commit  int `json:"commit"`
			Applied int `json:"applied"`
		} `json:"replicas"`
	}
	clusterJSON struct {
		Nodes []struct {
			ID   int      `json:"id"`
			PID  int      `json:"pid"`
			Addr string   `json:"addr"`
			Resp string   `json:"resp"`
			HTTP string   `json:"http"`
			Data string   `json:"data"`
			Argv []string `json:"argv"`
		} `json:"nodes"`
	}
)

func TestSplitFromStandardInput(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	bounds := []string{""}
	for i := range 500 {
		bounds = append(bounds, fmt.Sprintf("key%03d", i))
	}
	c.feed(strings.Join(bounds, "\n"), "split -").prints("500 keys")
	c.verb("split key007 key007").prints()
	c.verify()

	var ranges rangesJSON
	c.verb("ranges --json").decode(&ranges)
	if len(ranges) != len(bounds) {
		t.Fatalf("%d ranges, not %d", len(ranges), len(bounds))
	}
	bounds = append(bounds, "")
	for i, r := range ranges {
		if r.Start != bounds[i] || r.End != bounds[i+1] || r.ID == 0 || len(r.Replicas) != 3 {
			t.Fatalf("range %d is %+v", i, r)
		}
		for _, replica := range r.Replicas {
			if replica.Node == 0 || replica.Applied == 0 || replica.Applied > replica.Commit {
				t.Fatalf("range %d is %+v", i, r)
			}
		}
	}
	c.verb("ranges --directory").prints("(directory)", "key499")
	eventually(t, func() error {
		var s statusJSON
		c.verb("status --json").decode(&s)
		leaders, replicas := 0, 0
		for _, n := range s.Nodes {
			leaders, replicas = leaders+n.Leaders, replicas+n.Replicas
		}
		if s.Ranges != len(ranges) || leaders != s.Ranges || replicas != 3*s.Ranges || s.Unavailable+s.UnderReplicated > 0 {
			return fmt.Errorf("the status is %+v", s)
		}
		return nil
	})
}

func TestLargeRangesSplitByThemselves(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Flags: []string{"--split-size", "256KiB"}})
	for i := range 100 {
		c.script(fmt.Sprintf("SET key%03d %s -> OK", i, strings.Repeat("v", 10<<10)))
	}
	c.awaitStatus("four ranges", func(s adminclient.Status) bool { return s.Ranges >= 4 })
	if rows := strings.Count(c.verb("scan").prints().stdout, "\n"); rows != 100 {
		t.Errorf("%d of 100 keys are left", rows)
	}
	c.verify()
}

func TestStatusAndVerifyNameADeadNode(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("split m").prints()
	dead := c.Node(0)
	dead.Kill()
	c.awaitStatus("two ranges short of a replica", func(s adminclient.Status) bool {
		return s.Live() == 2 && s.Ranges == 2 && s.Unavailable == 0 && s.UnderReplicated == 2 && len(s.Troubled) == 3
	})
	c.verb("status").prints("DOWN", "the directory", `["m", end)`, fmt.Sprintf("n%d is down", dead.ID()))
	c.verb("verify --timeout 1s").fails(fmt.Sprintf("no answer from n%d", dead.ID()))
	c.verb("recover").prints("nothing to recover")
	c.verb("status --wait 1s").fails("still not whole")
	must(t, dead.Start(bounded(t)))
	c.verb("status --wait 1m").prints("3 of 3 nodes live")
	c.verify()
}

func TestVerifyTellsHowFarItHasGot(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("split g m").prints()
	c.verify()
	var last [2]int
	operator := c.Admin()
	defer operator.Close()
	operator.Verified = func(compared, ranges int) { last = [2]int{compared, ranges} }
	_, err := operator.Verify(bounded(t))
	must(t, err)
	if last != [2]int{3, 3} {
		t.Errorf("it last told of %d ranges of %d", last[0], last[1])
	}
}

func TestANewNodeJoinsAndAnEmptiedOneIsRebuilt(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 5 a -> 5")
	emptied := c.Node(1)
	id := emptied.ID()
	emptied.Kill()
	must(t, os.RemoveAll(emptied.Data))
	must(t, emptied.Start(bounded(t)))
	if emptied.ID() != id {
		t.Errorf("n%d came back as n%d", id, emptied.ID())
	}
	c.awaitStatus("its replica rebuilt", func(s adminclient.Status) bool { return s.Nodes[id-1].Replicas == 1 })
	c.verify()

	added, err := c.Add(bounded(t))
	must(t, err)
	c.awaitStatus("four nodes", func(s adminclient.Status) bool { return s.Live() == 4 })
	larch(t, "", "stock", "add", "k", "5", "a", "--addr", added.Addr).prints("5 on hand")
}

func TestRecoverALostMajority(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("split m").prints()
	c.script("STOCK.ADD a 1 id -> 1\nSTOCK.ADD z 2 id -> 2")
	c.verify()
	c.Node(0).Kill()
	c.Node(1).Kill()
	unavailable := func(s adminclient.Status) bool {
		return s.Unavailable == 2 && !slices.ContainsFunc(s.Troubled, available)
	}
	c.awaitStatus("no majority", unavailable)
	c.verb("status").prints("no majority", "larch recover")

	c.verb("recover --dry-run "+briefSilence).
		prints("the directory", `["m", end)`, fmt.Sprintf("go on with n%d", c.Node(2).ID()), "are lost")
	c.feed("recover\n", "recover "+briefSilence).fails("nothing changed")
	c.awaitStatus("no change", unavailable)
	c.feed("they are off\n", "recover "+briefSilence).prints("Recovered", "Move away the data")
	c.script(`
		STOCK.GET a       -> [1 0]
		STOCK.ADD z 2 id  -> 2
		STOCK.ADD z 2 new -> 4
	`)

	// A node that was given up freezes when it returns, and is rebuilt once its folder has been emptied.
	returned := c.Node(0)
	spawn(t, returned)
	awaitLog(t, returned, "this node is frozen")
	c.verb("status").prints("move its data away")
	returned.Data = t.TempDir()
	must(t, returned.Restart(bounded(t)))
	c.script("STOCK.GET z -> [4 0]")
}

func TestRecoverALostMajorityOverTLS(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	c.verb("stock add k 41 --certs " + c.admin).prints()
	c.verb("verify --certs " + c.admin).prints()
	c.Node(0).Kill()
	c.Node(1).Kill()
	const command = "recover --yes " + briefSilence + " --certs "
	c.verb(command + c.admin).fails("only a node's certificate")
	c.verb(command + c.node).prints("Recovered")
	c.verb("stock get k --certs " + c.admin).prints("41")
}

func available(t adminclient.Trouble) bool { return !t.Unavailable }

func TestRecoverAReplicaThatWaitsForAnAbsentMember(t *testing.T) {
	t.Parallel()
	marks := t.TempDir()
	c := start(t, devcluster.Config{Flags: []string{"--marks", marks}})
	c.script("STOCK.ADD k 1 id -> 1")
	c.verify()
	gone, rebooted := c.Node(0), c.Node(1)
	gone.Kill()
	rebooted.Kill()
	rebooted.Flags = []string{"--marks", t.TempDir()} // what a reboot does to them
	must(t, rebooted.Spawn())
	awaited := fmt.Sprintf("waits for n%d to answer its recovery request", gone.ID())
	c.awaitStatus("the wait", func(s adminclient.Status) bool {
		return len(s.Troubled) == 2 && !slices.ContainsFunc(s.Troubled, func(t adminclient.Trouble) bool {
			return available(t) || !strings.Contains(t.Why, awaited)
		})
	})
	c.verb("status").prints(awaited, "larch recover --excuse")
	c.verb("recover --excuse").prints(fmt.Sprintf("waiting for n%d in 2 ranges", gone.ID()), "none is lost")
	c.script("STOCK.ADD k 1 id -> 1\nSTOCK.ADD k 1 new -> 2")
}

// background starts a command that ends with the test at the latest.
func background(t *testing.T, argv ...string) *exec.Cmd {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr = t.Output()
	must(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Kill()
		cmd.Wait()
	})
	return cmd
}

func interrupt(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	must(t, cmd.Process.Signal(os.Interrupt))
	must(t, cmd.Wait())
}

// startDev runs larch dev in a folder, and returns once its cluster is ready.
func startDev(t *testing.T, dir string, flags ...string) (cmd *exec.Cmd, manifest clusterJSON) {
	t.Helper()
	if isNew := os.Remove(filepath.Join(dir, "cluster.json")) != nil; isNew && !slices.Contains(flags, "--base-port") {
		// Between two runs of larch dev, another test's cluster could otherwise take one of its ports.
		const mostNodes, portsOfANode = 5, 3
		first, release, err := devcluster.ClaimPorts(mostNodes * portsOfANode)
		must(t, err)
		t.Cleanup(release)
		flags = append(flags, "--base-port", fmt.Sprint(first))
	}
	cmd = background(t, append([]string{devtest.Binary(t), "dev", "--dir", dir, "--memory", "256MiB", "--cores", "2"}, flags...)...)
	eventually(t, func() error {
		text, err := os.ReadFile(filepath.Join(dir, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(text, &manifest)
	})
	return cmd, manifest
}

func TestDevResumesWithoutARemovedNodeAndWithAnEmptiedFolder(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, manifest := startDev(t, dir, "--nodes", "4")
	addr := manifest.Nodes[0].Addr
	larch(t, "", "stock", "add", "k", "3", "--addr", addr).prints("3 on hand")
	larch(t, "", "node", "remove", fmt.Sprint(manifest.Nodes[3].ID), "--addr", addr).prints()
	interrupt(t, dev)

	dev, _ = startDev(t, dir)
	larch(t, "", "status", "--wait", waitLimit.String(), "--addr", addr).prints()
	interrupt(t, dev)

	copied := t.TempDir()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	dev, ofCopy := startDev(t, copied)
	larch(t, "", "stock", "get", "k", "--addr", ofCopy.Nodes[0].Addr).prints("3 on hand")
	interrupt(t, dev)

	must(t, os.RemoveAll(manifest.Nodes[1].Data))
	dev, _ = startDev(t, dir)
	larch(t, "", "stock", "get", "k", "--addr", manifest.Nodes[1].Addr).prints("3 on hand")
	interrupt(t, dev)
}

func TestDevResumesAFolderAndItsCopyInTurn(t *testing.T) {
	t.Parallel()
	original, copied := t.TempDir(), t.TempDir()
	deliver := func(dir, want string) {
		dev, manifest := startDev(t, dir)
		larch(t, "", "stock", "add", "k", "3", "--addr", manifest.Nodes[0].Addr).prints(want)
		interrupt(t, dev)
	}
	deliver(original, "3 on hand")
	must(t, os.CopyFS(copied, os.DirFS(original)))
	deliver(copied, "6 on hand")
	deliver(original, "6 on hand")
	deliver(copied, "9 on hand")
}

func TestDevLeavesADeadNodeDeadAndResumes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first, manifest := startDev(t, dir)
	awaitLive := func(want int) {
		eventually(t, func() error {
			var s adminclient.Status
			larch(t, "", "status", "--json", "--addr", manifest.Nodes[0].Addr).decode(&s)
			if s.Live() != want {
				return fmt.Errorf("%d nodes are live, not %d", s.Live(), want)
			}
			return nil
		})
	}
	larch(t, "", "stock", "add", "k", "3", "--addr", manifest.Nodes[0].Addr).prints("3 on hand")
	victim := manifest.Nodes[2]
	if victim.ID == 0 || victim.Resp == "" || victim.HTTP == "" || victim.Data == "" {
		t.Errorf("cluster.json has %+v", victim)
	}
	must(t, syscall.Kill(victim.PID, syscall.SIGKILL))
	awaitLive(2)
	larch(t, "", "stock", "add", "k", "4", "--addr", manifest.Nodes[0].Addr).prints("7 on hand")
	awaitLive(2)
	restarted := background(t, victim.Argv...)
	awaitLive(3)
	interrupt(t, restarted)
	interrupt(t, first)
	if syscall.Kill(manifest.Nodes[0].PID, 0) == nil {
		t.Error("a node outlived larch dev")
	}

	second, _ := startDev(t, dir)
	larch(t, "", "stock", "get", "k", "--addr", victim.Addr).prints("7 on hand")
	interrupt(t, second)
}

func TestDemo(t *testing.T) {
	t.Parallel()
	larch(t, "", "demo", "--keys", "5000", "--rate", "75", "--duration", "6s").prints("Killing", "64 ranges", "PASS")
}
