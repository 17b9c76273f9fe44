package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

// begin starts a verb against the cluster, and returns it with its standard output. It is killed when the test ends.
func (c *cluster) begin(line string) (*exec.Cmd, *bufio.Reader) {
	args := append(strings.Fields(line), "--addr", strings.Join(c.Addrs(), ","))
	cmd := exec.CommandContext(bounded(c.t), devtest.Binary(c.t), args...)
	cmd.Stderr = c.t.Output()
	out, err := cmd.StdoutPipe()
	must(c.t, err)
	must(c.t, cmd.Start())
	c.t.Cleanup(func() { _ = cmd.Wait() }) // the test may have waited for it already
	return cmd, bufio.NewReader(out)
}

// follow starts larch backup --follow, and waits for its first base.
func (c *cluster) follow(archive string) *exec.Cmd {
	cmd, out := c.begin("backup --follow " + archive)
	_, err := out.ReadString('\n')
	must(c.t, err)
	return cmd
}

// awaitArchived waits until an archive covers the present.
func awaitArchived(t *testing.T, archive string) {
	now := time.Now().Format(time.RFC3339Nano)
	eventually(t, func() error { return larch(t, "", "restore", archive, "--dry-run", "--to", now).err })
}

// A till repeats one round of commands on four stores, and keeps each that can be repeated with its answer.
type till struct {
	mu      sync.Mutex
	answers []string // as lines of a script
	carts   []string
}

func (l *till) round(c *cluster, name string, turn int) {
	here, there := string(rune('a'+turn%4)), string(rune('a'+(turn+1+turn/4%3)%4))
	cart := fmt.Sprintf("%c/cart-%s", 'a'+turn/2%4, name)
	words := strings.NewReplacer("HERE", here, "THERE", there, "NAME", name, "BASKET", cart)
	commands := []string{
		"STOCK.ADJUST BASKET-transfer HERE/moved -3 THERE/moved 3",
		"STOCK.RESERVE HERE/held NAME 1 3600000",
		"STOCK.ADD HERE/delivered 1 NAME",
		"CART.RESERVE BASKET 1 3600000 HERE/cup 1 THERE/saucer 1",
	}
	if reserve := commands[len(commands)-1]; turn%2 == 0 {
		c.line(words.Replace(reserve)) // once the cart is sold, a repeat of this gets COMMITTED
		commands = slices.Insert(commands, 0, "CART.COMMIT BASKET 1")
	}
	for i, command := range commands {
		commands[i] = words.Replace(command) + " -> " + c.line(words.Replace(command))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.carts, l.answers = append(l.carts, cart), append(l.answers, commands...)
}

// total sums a product's counts over the four stores.
func (c *cluster) total(product string) (onHand, held int) {
	for _, store := range "abcd" {
		var n, m int
		_, err := fmt.Sscanf(c.line(fmt.Sprintf("STOCK.GET %c/%s", store, product)), "[%d %d]", &n, &m)
		must(c.t, err)
		onHand, held = onHand+n, held+m
	}
	return onHand, held
}

func TestBackupUnderFaultsRestoresIntoAnotherSize(t *testing.T) {
	t.Parallel()
	const stock = 1_000_000
	source, archive := start(t, devcluster.Config{Nodes: 4}), t.TempDir()
	for _, key := range strings.Fields("moved held cup saucer") {
		for _, store := range "abcd" {
			source.script(fmt.Sprintf("STOCK.SET %c/%s %d first -> OK", store, key, stock))
		}
	}
	source.verb("split b c").prints()
	const remembered = `
		STOCK.ADD a/rare -5 too-early -> INSUFFICIENT
		STOCK.ADD a/rare 9 delivery -> 9
		STOCK.RELEASE a/rare abandoned -> OK
		STOCK.RESERVE a/rare paid 2 3600000 -> 7`
	source.script(remembered + "\nSET motto thrift -> OK\nSTOCK.ADD d/short -4 till FORCE -> 0")

	var tills till
	var closing atomic.Bool
	var open sync.WaitGroup
	for clerk := range 8 {
		open.Go(func() {
			for turn := clerk; !closing.Load(); turn++ {
				tills.round(source, fmt.Sprintf("%d-%d", clerk, turn), turn)
			}
		})
	}
	closeShop := func() { closing.Store(true); open.Wait() }
	defer closeShop()
	time.Sleep(300 * time.Millisecond)
	tills.mu.Lock()
	acknowledged := strings.Join(tills.answers, "\n")
	tills.mu.Unlock()
	backup, bases := source.begin("backup --follow " + archive)
	source.verb("split a/h b/h d").prints()
	source.Node(0).Kill()
	_, err := bases.ReadString('\n')
	must(t, err)
	source.verb("split c/h d/h").prints()
	source.script("STOCK.SET a/brief 1 first -> OK\nSTOCK.RESERVE a/brief brief 1 8000 -> 0")
	awaitArchived(t, archive)
	must(t, backup.Process.Kill())
	closeShop()
	source.Close()

	c := start(t, devcluster.Config{Nodes: 3})
	c.verb("restore " + archive).prints("Restored")
	c.script("STOCK.RESERVE a/rare abandoned 1 1000 -> RELEASED" + remembered + `
		STOCK.COMMIT a/rare paid -> OK
		STOCK.GET a/rare -> [7 0]
		STOCK.GET d/short SHORT -> [0 0 4]
		GET motto -> thrift`)
	delivered, _ := c.total("delivered")
	_, held := c.total("held")
	c.script(acknowledged)
	deliveredAgain, _ := c.total("delivered")
	if _, heldAgain := c.total("held"); held == 0 || heldAgain != held || deliveredAgain != delivered {
		t.Errorf("repeats took deliveries from %d to %d, and holds from %d to %d",
			delivered, deliveredAgain, held, heldAgain)
	}

	// The new leaders finish what was under way. Nothing may be held once every cart has been released.
	for clerk := range 64 {
		open.Go(func() {
			for i := clerk; i < len(tills.carts); i += 64 {
				c.line("CART.RELEASE " + tills.carts[i])
			}
		})
	}
	open.Wait()
	eventually(t, func() error {
		cups, heldCups := c.total("cup")
		saucers, heldSaucers := c.total("saucer")
		moved, moving := c.total("moved")
		if cups != saucers || cups == 4*stock || moved != 4*stock || heldCups+heldSaucers+moving != 0 {
			return fmt.Errorf("%d cups with %d held, %d saucers with %d held, and %d units with %d on their way",
				cups, heldCups, saucers, heldSaucers, moved, moving)
		}
		return nil
	})
	c.await("STOCK.GET a/brief", "[1 0]")
	c.killAll()
	c.script("STOCK.GET a/rare -> [7 0]")
	c.verify()
	c.verb("backup " + archive).fails("not the right backup")
	c.verb("backup " + t.TempDir()).prints("Backed up")
}

func TestRestoreToATime(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	source.script("STOCK.ADD k 5 first -> 5\nSET gone 1 -> OK")
	backup := source.follow(archive)
	source.script("STOCK.ADD k 2 second -> 7\nDEL gone -> 1")
	time.Sleep(5 * time.Millisecond)
	between := time.Now().Format(time.RFC3339Nano)
	time.Sleep(5 * time.Millisecond)
	source.script("STOCK.SET k 0 mistake -> OK")
	awaitArchived(t, archive)
	must(t, backup.Process.Signal(os.Interrupt))
	must(t, backup.Wait())
	source.verb("restore " + archive).fails("the cluster that the backup was made of")

	c := start(t, devcluster.Config{Nodes: 1})
	c.verb("restore " + archive + " --to 14:00").fails("write it like")
	c.verb("restore " + archive + " --to 2020-01-01T00:00:00Z").fails("does not cover")
	c.verb("restore " + archive + " --to 2999-01-01T00:00:00Z").fails("does not cover")
	c.verb("restore " + archive + " --to " + between).prints()
	c.script("STOCK.GET k -> [7 0]\nGET gone -> nil\nSTOCK.STATUS k mistake -> nil\nSTOCK.ADD k 1 third -> 8")
	c.verb("restore " + archive).fails("not empty")
	c.script("STOCK.GET k -> [8 0]")
}

// The write is in every log, but the crash comes before any node has saved that it is committed.
func TestARestoreErasesNoWriteThatHasYetToBeAppliedAfterACrash(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	source.verb("backup " + archive).prints("Backed up")
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 5 delivery -> 5")
	c.killAll()
	c.verb("restore " + archive).fails()
	c.await("STOCK.GET k", "[5 0]")
}

func objectsIn(t *testing.T, archive, folder string) []string {
	names, _ := filepath.Glob(filepath.Join(archive, folder, "*", "*"))
	if len(names) == 0 {
		t.Fatalf("the archive has no %s", folder)
	}
	return names
}

func TestRestoreIsWholeOrNothing(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	source.verb("split m").prints()
	source.script("STOCK.ADD a 5 first -> 5\nSTOCK.ADD z 6 first -> 6")
	source.verb("backup " + archive).prints("2 ranges")
	source.verb("backup " + source.Dir()).fails("other files")

	c := start(t, devcluster.Config{Nodes: 3})
	c.verb("restore " + t.TempDir()).fails("no backup")
	garble := func(name string) error { return os.WriteFile(name, []byte(strings.Repeat("x", 99)), 0o600) }
	for _, harm := range []struct {
		folder string
		do     func(name string) error
		cause  string
	}{
		{"bases", os.Remove, "unfinished"}, {"bases", garble, "checksum"},
		{"history", os.Remove, "missing"}, {"history", garble, "checksum"},
		{"files", os.Remove, "missing"}, {"files", garble, "checksum"},
	} {
		harmed := t.TempDir()
		must(t, os.CopyFS(harmed, os.DirFS(archive)))
		must(t, harm.do(objectsIn(t, harmed, harm.folder)[0]))
		c.verb("restore " + harmed).fails(harm.cause)
		c.script(`RANGE "" "" -> []`)
	}

	c.interruptRestore(archive)
	c.verb("recover --cancel").prints("n1, n2, n3")
	c.script(`RANGE "" "" -> []`)
	c.interruptRestore(archive)
	c.verb("restore " + archive).prints()
	c.script(`RANGE "" "" -> [[a [5 0]] [z [6 0]]]`)
	c.verify()
}

// interruptRestore kills a restore that is stalled on one range's file, restarts a node, and requires that none serves.
func (c *cluster) interruptRestore(archive string) {
	t, stalled := c.t, c.t.TempDir()
	must(t, os.CopyFS(stalled, os.DirFS(archive)))
	pipe := objectsIn(t, stalled, "files")[0]
	must(t, os.Remove(pipe))
	must(t, exec.Command("mkfifo", pipe).Run())
	restore, _ := c.begin("restore " + stalled)
	admin := c.Admin()
	defer admin.Close()
	allFrozen := func() error {
		s, err := admin.Everyone(bounded(t), false).Survey()
		stopped := slices.DeleteFunc(s.Reports, func(r *recovery.Report) bool { return r.Running })
		if len(stopped) < len(c.Nodes()) {
			return fmt.Errorf("only %d nodes have frozen (%v)", len(stopped), err)
		}
		return nil
	}
	eventually(t, allFrozen)
	time.Sleep(time.Second) // for the other range to arrive
	must(t, restore.Process.Kill())
	c.Node(0).Kill()
	must(t, c.Node(0).Spawn())
	eventually(t, allFrozen)
	for _, port := range c.ports {
		if reply, err := port.Do(t.Context(), "RANGE", "", "").Result(); err == nil {
			t.Errorf("half way through a restore, a node serves %v", reply)
		}
	}
}

func TestARestoredClusterKeepsItsOwnTokens(t *testing.T) {
	t.Parallel()
	source, c, archive := startSecureOf(t, 1), startSecureOf(t, 1), t.TempDir()
	old, own := source.token("till --role write"), c.token("till --role write")
	source.verb("stock add k 17 --certs " + source.ca + " --token " + old).prints()
	source.verb("backup " + archive + " --certs " + source.ca + " --token " + old).fails("refused")
	source.verb("backup " + archive + " --certs " + source.admin).prints()

	c.verb("restore " + archive + " --certs " + c.admin).fails("only a node's certificate")
	c.verb("restore " + archive + " --certs " + c.node).prints()
	c.verb("stock get k --certs " + c.ca + " --token " + own).prints("17")
	c.verb("stock get k --certs " + c.ca + " --token " + old).fails()
}

func TestABackupIsPrunedBesideOneThatFollows(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{Nodes: 1}), t.TempDir()
	source.script("STOCK.ADD k 5 first -> 5")
	source.follow(archive)
	first := objectsIn(t, archive, "bases")[0]
	source.script("STOCK.ADD k 2 second -> 7")
	source.verb("backup " + archive + " --keep 6m").fails("like 30d")
	source.verb("backup " + archive + " --keep 30d").prints()
	if bases := objectsIn(t, archive, "bases"); len(bases) != 2 {
		t.Fatalf("a month's bases are %q", bases)
	}
	source.verb("backup " + archive + " --keep latest").prints()
	if bases := objectsIn(t, archive, "bases"); len(bases) != 1 || bases[0] == first {
		t.Fatalf("the latest base is %q", bases)
	}
	source.script("STOCK.ADD k 1 third -> 8")
	awaitArchived(t, archive)

	c := start(t, devcluster.Config{Nodes: 1})
	c.verb("restore " + archive).prints()
	c.script("STOCK.GET k -> [8 0]\nSTOCK.ADD k 5 first -> 5")
}
