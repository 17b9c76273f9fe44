package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// copiedElsewhere returns a node's spec on another machine, with a copy of its files. Marks are all that tell machines
// apart.
func copiedElsewhere(t *testing.T, n *devcluster.Node) devcluster.Spec {
	spec := n.Spec
	spec.Data, spec.Flags = t.TempDir(), append(slices.Clone(n.Flags), "--marks", t.TempDir())
	must(t, os.CopyFS(spec.Data, os.DirFS(n.Data)))
	return spec
}

// elsewhere is copiedElsewhere with a clone of the node's volume, which cannot tell that it is not the original.
func elsewhere(t *testing.T, n *devcluster.Node) devcluster.Spec {
	spec := copiedElsewhere(t, n)
	must(t, devcluster.PassAsClone(spec.Data))
	return spec
}

// cloneOf is like elsewhere, for a machine with addresses of its own. The clone has yet to be started.
func cloneOf(t *testing.T, n *devcluster.Node) *devcluster.Node {
	clone, spec := devtest.Launch(t, devcluster.Config{Nodes: 1}).Node(0), elsewhere(t, n)
	clone.Kill()
	clone.Data, clone.Flags, clone.Join = spec.Data, spec.Flags, spec.Join
	return clone
}

func awaitLog(t *testing.T, n *devcluster.Node, phrase string) {
	t.Helper()
	eventually(t, func() error {
		if !strings.Contains(n.LogTail(), phrase) {
			return fmt.Errorf("node %d has not logged %q", n.Index+1, phrase)
		}
		return nil
	})
}

func TestASaleSurvivesAFallBackToTheOldMachine(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	n1, n2, n3 := c.Node(0), c.Node(1), c.Node(2)
	c.script("STOCK.ADD k 1 delivery -> 1")
	n1.Kill()
	home := n1.Spec
	n1.Spec = elsewhere(t, n1)
	must(t, n1.Start(bounded(t)))
	c.verify()

	n3.Kill()
	c.script("STOCK.ADD k -1 sale -> 0")
	n1.Kill()
	n2.Kill()
	n1.Spec = home
	must(t, errors.Join(n1.Spawn(), n3.Spawn()))
	awaitLog(t, n1, "have different histories")
	for _, port := range c.ports {
		if reply, err := port.Do(bounded(t), "STOCK.GET", "k").Result(); err == nil {
			t.Errorf("got %v, while the sale's only copy is away", reply)
		}
	}
	must(t, n2.Start(bounded(t)))
	awaitLog(t, n1, "setting the data aside")
	must(t, n1.AwaitReady(bounded(t)))
	c.script("STOCK.ADD k -1 resale -> INSUFFICIENT")
	c.verify()
}

func TestANodeWithoutSeedsFallsBackToItsOldAddress(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	n1 := c.Node(0)
	n1.Kill()
	clone := cloneOf(t, n1)
	must(t, clone.Start(bounded(t)))
	c.verify()
	c.script("STOCK.ADD k 5 a -> 5")
	clone.Kill()
	n1.Join = nil
	must(t, n1.Spawn())
	awaitLog(t, n1, "setting the data aside")
	c.verify()
}

func TestAnOriginalThatWasOutOfReachTakesItsPlaceBack(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	n1 := c.Node(0)
	n1.Pause()
	clone := cloneOf(t, n1)
	must(t, os.RemoveAll(filepath.Join(clone.Data, "directory-nodes"))) // a founder may have yet to write its list of nodes
	must(t, clone.Start(bounded(t)))
	c.verify()
	must(t, c.ports[1].Do(bounded(t), "STOCK.ADD", "k", 1, "id1").Err())
	n1.Resume()
	if reply, err := c.ports[0].Do(bounded(t), "STOCK.GET", "k").Result(); err == nil && fmt.Sprint(reply) != "[1 0]" {
		t.Errorf("the original answered %v", reply)
	}
	count := 1
	eventually(t, func() error {
		count++
		if got, err := c.ports[1].Do(bounded(t), "STOCK.ADD", "k", 1, fmt.Sprint("id", count)).Int(); got != count {
			t.Fatalf("while both run, the count is %d (%v) and not %d", got, err, count)
		}
		if !strings.Contains(clone.LogTail(), "waits and takes no part") {
			return errors.New("the clone has not given way")
		}
		return nil
	})
	awaitLog(t, n1, "setting the data aside")
	must(t, n1.AwaitReady(bounded(t)))
	c.awaitAddresses()
	c.script(fmt.Sprintf("STOCK.GET k -> [%d 0]", count))
	c.verify()
}

// stage returns stopped copies of the cluster's nodes, which are stopped too. They have each other for seeds.
func (c *cluster) stage() (copies []*devcluster.Node) {
	var seeds []string
	for _, n := range c.Nodes() {
		n.Kill()
		clone := cloneOf(c.t, n)
		copies, seeds = append(copies, clone), append(seeds, clone.Addr)
	}
	for _, clone := range copies {
		clone.Join = seeds
	}
	return copies
}

func spawn(t *testing.T, nodes ...*devcluster.Node) {
	for _, n := range nodes {
		must(t, n.Spawn())
	}
}

func (c *cluster) requireNoneDisplaced() {
	c.t.Helper()
	c.awaitAddresses()
	for _, n := range c.Nodes() {
		if !n.Running() || strings.Contains(n.LogTail(), "setting the data aside") {
			c.t.Errorf("n%d was displaced:\n%s", n.ID(), n.LogTail())
		}
	}
}

func TestCopiesOfRunningNodesWaitAndSayWhy(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	copies := c.stage()
	spawn(t, c.Nodes()...)
	c.script("STOCK.ADD k 1 a -> 1")
	c.verify()
	// One has the cluster's own seeds, and one has even its original's address.
	copies[0].Join, copies[1].Advertise = c.Addrs(), c.Node(1).Addr
	spawn(t, copies...)
	for i, n := range copies {
		awaitLog(t, n, "which is running at "+c.Node(i).Addr)
		larch(t, "", "status", "--addr", n.Addr).fails("is a copy", "stop that one", "--new-cluster")
	}
	c.Node(0).Kill()
	c.script("STOCK.ADD k 1 b -> 2")
	time.Sleep(time.Second)
	must(t, c.Node(0).Start(bounded(t)))
	c.requireNoneDisplaced()

	c.Node(0).Kill()
	must(t, copies[0].Restart(bounded(t)))
	c.script("STOCK.ADD k 1 c -> 3")
}

func TestACopyOfTheFilesRunsAtANewAddressOnlyIfItIsSaidToHaveMoved(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 1 a -> 1")
	n1 := c.Node(0)
	n1.Kill()
	copied := cloneOf(t, n1)
	copied.Data = copiedElsewhere(t, n1).Data
	spawn(t, copied)
	awaitLog(t, copied, "which last ran at "+n1.Addr)
	copied.Flags = append(copied.Flags, "--moved")
	must(t, copied.Restart(bounded(t)))
	c.verify()
	larch(t, "", "stock", "get", "k", "--addr", copied.Addr).prints("1 on hand")
}

func TestACopyOfAnOnlyReplicaLeavesItsOriginalAloneUntilARecoveryAdmitsTheLoss(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 2, Replicas: 1})
	c.verb("node drain n2").prints() // so that the key stays on n1
	c.script("STOCK.ADD k 1 a -> 1")
	n1 := c.Node(0)
	n1.Kill()
	copied := cloneOf(t, n1)
	copied.Data, copied.Flags = copiedElsewhere(t, n1).Data, append(copied.Flags, "--moved")
	spawn(t, copied)
	awaitLog(t, copied, "nothing can show that a copy has every write")
	larch(t, "", "status", "--addr", copied.Addr).fails("is a copy", "larch recover --restored")
	must(t, n1.Start(bounded(t)))
	c.await("STOCK.ADD k 10 b", "11")
	c.verify()
	recover := []string{"recover", "--restored", briefSilence, "--addr", copied.Addr}
	larch(t, "they are off\n", recover...).fails("answers both at")

	n1.Kill()
	declined := larch(t, "recover\n", recover...)
	declined.fails("not confirmed")
	for _, want := range []string{"At risk: keys", "Must be off: the original of n1's folder", n1.Addr, "is lost"} {
		if !strings.Contains(declined.stdout, want) {
			t.Errorf("%q is missing from:\n%s", want, declined.stdout)
		}
	}
	larch(t, "they are off\n", recover...).prints("Recovered")
	larch(t, "", "stock", "get", "k", "--addr", copied.Addr).prints("1 on hand")

	n1.Join = nil // so that it must look for n2 by itself
	spawn(t, n1)  // against the operator's word
	awaitLog(t, n1, "larch recover has gone on without")
	larch(t, "", "stock", "add", "k", "100", "c", "--addr", copied.Addr).prints("101 on hand")
}

// The original runs again, against the operator's word. As its directory's only voter, it turns the recovered copy away.
func TestARecoveredOnlyReplicaThatIsTurnedAwayIsToldToKeepItsFolder(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Replicas: 1})
	c.script("STOCK.ADD k 1 a -> 1")
	original := c.Node(0)
	original.Kill()
	copied := cloneOf(t, original)
	copied.Data, copied.Flags = copiedElsewhere(t, original).Data, append(copied.Flags, "--moved")
	spawn(t, copied)
	awaitLog(t, copied, "nothing can show that a copy has every write")
	larch(t, "they are off\n", "recover", "--restored", briefSilence, "--addr", copied.Addr).prints("Recovered")
	larch(t, "", "stock", "add", "k", "100", "b", "--addr", copied.Addr).prints("101 on hand")

	copied.Kill()
	must(t, original.Start(bounded(t)))
	copied.Join = []string{original.Addr}
	spawn(t, copied)
	awaitLog(t, copied, "the cluster has run on with a later one")
	<-copied.Exited()
	if log := copied.LogTail(); !strings.Contains(log, "Keep both folders") {
		t.Errorf("the only folder with the second write is not said to be needed:\n%s", log)
	}

	original.Kill() // as the message advises
	must(t, copied.Start(bounded(t)))
	larch(t, "", "stock", "get", "k", "--addr", copied.Addr).prints("101 on hand")
}

func TestCopiesBecomeAClusterOfTheirOwnBesideTheirOriginals(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 1 a -> 1")
	c.verify()
	copies := c.stage()[:2]
	for i, n := range copies {
		n.Data, n.Join = copiedElsewhere(t, c.Node(i)).Data, c.Addrs()
	}
	spawn(t, c.Nodes()...)
	c.await("STOCK.GET k", "[1 0]")
	spawn(t, copies...)
	for _, n := range copies {
		awaitLog(t, n, "waits and takes no part")
	}
	c.verb("recover --yes --new-cluster").fails("not copies")
	staging := copies[0].Addr + "," + copies[1].Addr
	larch(t, "", "recover", "--yes", "--addr", staging).fails("answers both at")
	for _, n := range copies {
		n.Kill()
		n.Join = nil
		spawn(t, n)
	}
	eventually(t, func() error {
		plan := larch(t, "", "recover", "--dry-run", "--new-cluster", "--addr", staging)
		if strings.Count(plan.stdout, "Given up") != 1 {
			return fmt.Errorf("the plan is %s", plan.stdout)
		}
		return nil
	})
	larch(t, "", "recover", "--yes", "--new-cluster", "--addr", staging).prints("a separate cluster")
	larch(t, "", "stock", "add", "k", "100", "b", "--addr", staging).prints("101 on hand")
	c.script("STOCK.ADD k 1 b -> 2")
	c.requireNoneDisplaced()
}

func TestACopyFromBeforeAMoveFindsItsOriginalThroughTheSeeds(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	n1 := c.Node(0)
	n1.Kill()
	old, moved := cloneOf(t, n1), cloneOf(t, n1)
	must(t, moved.Start(bounded(t)))
	c.verify()
	spawn(t, old)
	awaitLog(t, old, "which is running at "+moved.Addr)
	must(t, moved.Restart(bounded(t)))
	c.verify()
	if strings.Contains(moved.LogTail(), "setting the data aside") {
		t.Errorf("n1 was displaced:\n%s", moved.LogTail())
	}
}

func TestCopiesThatStartFirstAreNotHeard(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	copies := c.stage()
	spawn(t, copies[0], copies[1])
	awaitLog(t, copies[0], "member of a cluster")
	awaitLog(t, copies[1], "member of a cluster")
	spawn(t, c.Node(1), c.Node(2))
	awaitLog(t, copies[0], "on a copy of that node's folder")
	time.Sleep(4 * time.Second) // in which n1's copy asks the nodes that it remembers, and they miss n1
	spawn(t, c.Node(0))
	c.script("STOCK.ADD k 1 a -> 1")
	c.requireNoneDisplaced()
}

func TestANodeThatJoinedAClusterOfCopiesIsTurnedAway(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 1 a -> 1")
	copies := c.stage()
	spawn(t, copies...)
	newcomer := devtest.Launch(t, devcluster.Config{Nodes: 1}).Node(0)
	newcomer.Kill()
	newcomer.Join = copies[0].Join
	must(t, newcomer.Start(bounded(t)))
	for _, n := range append(copies, newcomer) {
		n.Kill()
	}
	spawn(t, c.Nodes()...)
	c.script("STOCK.ADD k 1 b -> 2")
	newcomer.Join = c.Addrs()[:1]
	spawn(t, newcomer)
	awaitLog(t, newcomer, "have different histories")
	c.script("STOCK.ADD k 1 c -> 3")
	c.requireNoneDisplaced()
}

func TestAFolderFromAClusterOfCopiesIsNotHeardInItsOriginalsPlace(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 1 a -> 1")
	c.verify()
	swap := func(specs ...devcluster.Spec) (were []devcluster.Spec) {
		for i, n := range c.Nodes() {
			n.Kill()
			were, n.Spec = append(were, n.Spec), specs[i]
		}
		spawn(t, c.Nodes()...)
		for _, n := range c.Nodes() {
			must(t, n.AwaitReady(bounded(t)))
		}
		c.verify()
		return were
	}
	for _, n := range c.Nodes() {
		n.Kill()
	}
	n3 := c.Node(2)
	originals := swap(elsewhere(t, c.Node(0)), elsewhere(t, c.Node(1)), elsewhere(t, n3))
	c.script("STOCK.ADD k 100 staging -> 101")
	copies := swap(originals...)
	c.script("STOCK.ADD k 1 b -> 2")
	n3.Kill()
	n3.Spec = copies[2]
	spawn(t, n3)
	awaitLog(t, n3, "setting the data aside")
	must(t, n3.AwaitReady(bounded(t)))
	c.script("STOCK.ADD k 1 c -> 3")
	c.verify()
}

// outrunCopy recovers a copy of the third node's folder at its own address, and then has the cluster go on with the original.
func outrunCopy(t *testing.T) (c *cluster, copied devcluster.Spec) {
	c = start(t, devcluster.Config{})
	c.script("STOCK.ADD k 1 a -> 1")
	c.verify()
	for _, n := range c.Nodes() {
		n.Kill()
	}
	n3 := c.Node(2)
	original, copied := n3.Spec, elsewhere(t, n3)
	n3.Spec = copied
	spawn(t, n3)
	awaitLog(t, n3, "started")
	larch(t, "", "recover", "--yes", briefSilence, "--addr", n3.Addr).prints()
	n3.Kill()
	n3.Spec = original
	spawn(t, c.Nodes()...)
	c.script("STOCK.ADD k 1 b -> 2")
	c.verify()
	return c, copied
}

func TestARecoveredCopyThatIsTurnedAwayServesNothing(t *testing.T) {
	t.Parallel()
	c, copied := outrunCopy(t)
	n1, n3 := c.Node(0), c.Node(2)
	c.Node(1).Kill() // so no majority tells it to exit
	n3.Kill()
	n3.Spec = copied
	n3.Join = []string{n1.Addr}
	spawn(t, n3)
	awaitLog(t, n3, "started")
	time.Sleep(5 * time.Second) // it waits for two in any case
	larch(t, "", "status", "--addr", n3.Addr).prints("does not talk to")
	if reply, err := c.ports[2].Do(bounded(t), "STOCK.GET", "k").Result(); err == nil {
		t.Errorf("it shows %v", reply)
	}
}

func TestARecoveredCopyInItsOriginalsPlaceIsTurnedAway(t *testing.T) {
	t.Parallel()
	c, copied := outrunCopy(t)
	n3 := c.Node(2)
	original := n3.Spec
	n3.Kill()
	n3.Spec = copied
	spawn(t, n3)
	eventually(t, func() error {
		if n3.Running() || !strings.Contains(n3.LogTail(), "the cluster has run on with a later one") {
			return errors.New("the copy has not been told to stop")
		}
		return nil
	})
	n3.Spec = original
	must(t, n3.Start(bounded(t)))
	c.script("STOCK.ADD k 1 c -> 3")
	c.verify()
}

// restoredFounder grows a cluster from one node, sells out, and puts that node back to when it was alone. It has yet to be started.
func restoredFounder(t *testing.T) *cluster {
	c := connect(t, devtest.Launch(t, devcluster.Config{Nodes: 1}))
	c.verb("init --replicas 3").prints()
	c.script("STOCK.ADD k 10 delivery -> 10")
	founder := c.Node(0)
	founder.Kill()
	backup := elsewhere(t, founder)
	backup.Join = nil // so that all it hears of the others is their dialling
	must(t, founder.Start(bounded(t)))
	for range 2 {
		_, err := c.Add(bounded(t))
		must(t, err)
	}
	c.verb("status --wait 1m").prints()
	c.script("STOCK.ADD k -10 sale -> 0")
	founder.Kill()
	founder.Spec = backup
	return c
}

func TestAFounderOnItsFirstBackupCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	c := restoredFounder(t)
	must(t, c.Node(0).Start(bounded(t)))
	c.script("STOCK.GET k -> [0 0]")
	c.verify()
}

func TestAFounderOnItsFirstBackupWaitsForNodesThatAreDown(t *testing.T) {
	t.Parallel()
	c := restoredFounder(t)
	c.Node(1).Kill()
	c.Node(2).Kill()
	must(t, c.Node(0).Spawn())
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if reply, err := c.ports[0].Do(bounded(t), "STOCK.GET", "k").Result(); err == nil {
			t.Fatalf("it shows %v of what was sold out", reply)
		}
	}
	larch(t, "", "status", "--addr", c.Node(0).Addr).prints("is the only voter and has rebooted")
}

func TestNodesThatStartedWithoutTheirDisksServeOnceTheyHaveThem(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 1 a -> 1")
	unmounted, mounted := c.Nodes()[1:], map[*devcluster.Node]string{}
	for _, n := range unmounted {
		n.Kill()
		mounted[n], n.Data = n.Data, t.TempDir()
	}
	spawn(t, unmounted...)
	for _, n := range unmounted {
		awaitLog(t, n, "if its disk is not mounted")
	}
	for _, n := range unmounted {
		n.Kill()
		n.Data = mounted[n]
	}
	spawn(t, unmounted...)
	c.script("STOCK.ADD k 1 b -> 2")
	c.requireNoneDisplaced()
}

func TestANodeThatWaitsToJoinFoundsNoCluster(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 50 a -> 50")
	n1, n2, n3 := c.Node(0), c.Node(1), c.Node(2)
	n1.Kill()
	n2.Kill() // so that n1 goes on waiting
	mounted := n1.Data
	n1.Data = t.TempDir()
	spawn(t, n1)
	larch(t, "", "init", "--addr", n1.Addr).fails("without larch init")
	awaitLog(t, n1, "if its disk is not mounted")
	n3.Kill()
	larch(t, "", "init", "--addr", n1.Addr).fails("has led it to a cluster")
	n1.Kill()
	n1.Data = mounted
	spawn(t, c.Nodes()...)
	c.await("STOCK.GET k", "[50 0]")
}

func TestANewDiskWithoutSeedsFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	n1 := c.Node(0)
	n1.Kill()
	n1.Data, n1.Join = t.TempDir(), nil
	spawn(t, n1)
	larch(t, "", "init", "--addr", n1.Addr).fails("needs 3 nodes", "--replicas")

	// Nor does it with seeds that have been silent since it started, whatever the operator says.
	for _, n := range c.Nodes() {
		n.Kill()
	}
	n1.Join = c.Addrs()
	spawn(t, n1)
	larch(t, "", "init", "--replicas", "1", "--timeout", "3s", "--addr", n1.Addr).fails("a node in --join does not answer")
}

// corrupt damages the tables of a stopped node.
func corrupt(t *testing.T, n *devcluster.Node) {
	for _, table := range tablesOf(n) {
		data, err := os.ReadFile(table)
		must(t, err)
		data[0] ^= 1
		must(t, os.WriteFile(table, data, 0o600))
	}
}

func tablesOf(n *devcluster.Node) []string {
	tables, _ := filepath.Glob(filepath.Join(n.Data, "state", "*.sst"))
	return tables
}

// startCorrupt starts a node as a service manager would: once more, if it stops over what it finds.
func startCorrupt(t *testing.T, n *devcluster.Node) {
	eventually(t, func() error {
		if !n.Running() {
			must(t, n.Spawn())
		}
		if !strings.Contains(n.LogTail(), "once every range is served without this node") {
			return errors.New("the corruption has not been noticed")
		}
		return nil
	})
}

func TestACorruptStoreIsSetAsideOnlyOnceOthersServeItsRanges(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 5 a -> 5")
	n1, n2 := c.Node(0), c.Node(1)
	n1.Kill()
	n2.Kill()
	c.awaitStatus("no leader", func(s adminclient.Status) bool { return s.Unavailable == s.Ranges })
	corrupt(t, n1)
	startCorrupt(t, n1)
	c.awaitProblem("On n1, the store is corrupt")
	time.Sleep(time.Second)
	aside := filepath.Join(n1.Data, "aside")
	if _, err := os.Stat(aside); err == nil {
		t.Fatal("the store was set aside while its ranges had no majority")
	}
	must(t, errors.Join(n2.Start(bounded(t)), n1.AwaitReady(bounded(t))))
	c.script("STOCK.GET k -> [5 0]")
	c.verify()
	if kept, err := os.ReadDir(aside); len(kept) != 2 {
		t.Errorf("kept %v aside: %v", kept, err)
	}
}

func TestAReadErrorThatPassesCostsNoStore(t *testing.T) {
	t.Parallel()
	const givesEIO = "/proc/self/mem" // at any low offset
	if _, err := os.Stat(givesEIO); err != nil {
		t.Skip("only Linux has a file that cannot be read")
	}
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 5 a -> 5")
	n := c.Node(0)
	n.Stop()
	manifests, _ := filepath.Glob(filepath.Join(n.Data, "state", "MANIFEST-*"))
	manifest, sound := slices.Max(manifests), filepath.Join(n.Data, "..", "sound")
	must(t, errors.Join(os.Rename(manifest, sound), os.Symlink(givesEIO, manifest), n.Spawn()))
	shows(t, n.LogTail, "input/output error")
	must(t, errors.Join(os.Rename(sound, manifest), n.AwaitReady(bounded(t))))
	if _, err := os.Stat(filepath.Join(n.Data, "aside")); err == nil {
		t.Error("the store has been set aside")
	}
}

func TestStoresThatAreAllCorruptAreLeftAlone(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 5 a -> 5")
	for _, n := range c.Nodes() {
		n.Kill()
		corrupt(t, n)
	}
	for _, n := range c.Nodes() {
		startCorrupt(t, n)
	}
	time.Sleep(time.Second)
	// Flipping the same bits again mends the tables.
	for _, n := range c.Nodes() {
		n.Kill()
		corrupt(t, n)
		must(t, errors.Join(os.RemoveAll(filepath.Join(n.Data, "DAMAGED")), n.Spawn()))
	}
	c.script("STOCK.GET k -> [5 0]")
	c.verify()
}

func TestANodeWithDamagedOrMissingRunsIsRebuilt(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Flags: []string{"--tune", "flush-period=200ms;save-period=100ms;tree-bytes=1"}})
	c.script("STOCK.ADD k 5 a -> 5")
	victim := c.Node(1)
	flip := func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 {
			return err
		}
		data[0] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	for i, harm := range []func(path string) error{flip, os.Remove} {
		c.verify()
		time.Sleep(2 * time.Second) // for a compaction, and a flush that names its file
		victim.Kill()
		aside := filepath.Join(victim.Data, "aside")
		must(t, os.RemoveAll(aside))
		runs, _ := filepath.Glob(filepath.Join(victim.Data, "state", "runs", "*"))
		for _, path := range runs {
			must(t, harm(path))
		}
		if victim.Start(bounded(t)) != nil { // a node stops when it reads the damage, and is rebuilt at its next start
			must(t, victim.Start(bounded(t)))
		}
		isConfined := i == 0 // a bad page costs only the replicas that need it
		if _, err := os.Stat(aside); (err != nil) != isConfined {
			t.Fatalf("after harm %d to %v, looking for what was set aside gave %v", i, runs, err)
		}
		if isConfined {
			awaitLog(t, victim, "a replica's files are damaged")
		}
		eventually(t, func() error { return c.verb("verify").err })
		c.script("STOCK.GET k -> [5 0]")
	}
}
