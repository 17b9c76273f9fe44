package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/chaos/traffic"
	"github.com/larchkv/larch/internal/harness/check"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// rebootAsPlanned leaves the machine up, without its marks, and the node stopped.
func rebootAsPlanned(n *devcluster.Node) error {
	n.StopForReboot()
	return os.RemoveAll(n.Data + ".marks")
}

// checkedLoad is traffic on a cluster's ranges, of which every answer is judged in the end.
type checkedLoad struct {
	*traffic.Round
	t      *testing.T
	client *client.Client
	starts []string // of the ranges that it has split off
}

func (c *cluster) startCheckedLoad(ranges int) *checkedLoad {
	larch, err := client.Dial(bounded(c.t), c.Addrs())
	must(c.t, err)
	c.t.Cleanup(func() { larch.Close() })
	var ports []string
	for _, n := range c.Nodes() {
		ports = append(ports, n.Resp)
	}
	load := &checkedLoad{t: c.t, client: larch, Round: traffic.Start(c.t.Context(), traffic.Config{
		Prefix: "load/", Seed: 1, Rate: 500, IDWindow: 10 * time.Minute, Began: time.Now(), Format12: true,
		Clients: []*client.Client{larch}, Redis: func() []string { return ports },
	})}
	for i := range ranges {
		load.starts = append(load.starts, load.SplitKey(i*traffic.Slots/ranges))
	}
	c.feed(strings.Join(load.starts, "\n"), "split -").prints()
	return load
}

// awaitEveryRange waits until each range has taken a write.
func (l *checkedLoad) awaitEveryRange() {
	l.t.Helper()
	ctx := bounded(l.t)
	for _, start := range l.starts {
		for traffic.Once(ctx, l.client, start, command.Command{Op: command.Del}).Status != command.Done {
			if ctx.Err() != nil {
				l.t.Fatalf("the range at %q takes no write, though a majority of its nodes are up", start)
			}
		}
	}
}

func (l *checkedLoad) judge() {
	l.Stop()
	_, err := l.ReadBack(bounded(l.t))
	must(l.t, err)
	must(l.t, check.History(l.History(), check.Options{IDWindow: 10 * time.Minute}).Err())
}

func TestARollingRebootBesideADeadMachineLeavesNoRangeWaiting(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 18} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			c := start(t, devcluster.Config{Nodes: nodes, MemoryBytes: 192 << 20, Customize: giveOwnMarks})
			load := c.startCheckedLoad(48)
			c.awaitStatus("replicas spread over the nodes", func(s adminclient.Status) bool {
				return s.Nodes[0].Replicas > 0 && s.Nodes[nodes-1].Replicas > 0 && len(s.Troubled) == 0
			})
			c.Node(0).Kill()
			var slowest time.Duration
			needed := 0
			for _, n := range c.Nodes()[1:] {
				if c.verb("node can-stop "+n.Addr).err != nil {
					needed++
				}
				must(t, rebootAsPlanned(n))
				started := time.Now()
				must(t, n.Spawn())
				load.awaitEveryRange()
				slowest = max(slowest, time.Since(started))
				must(t, n.AwaitReady(bounded(t)))
			}
			if needed < 2 {
				t.Errorf("only %d nodes shared a range with the dead one", needed)
			}
			load.judge()
			t.Logf("%d nodes shared a range with the dead one; all ranges took writes at most %v after a start",
				needed, slowest)
		})
	}
}

func TestOnlyAStopBeforeARebootLendsTheMark(t *testing.T) {
	t.Parallel()
	c := startWithOwnMarks(t)
	c.script("STOCK.ADD k 5 a -> 5")
	c.Node(0).Kill()
	first, second := c.Node(1), c.Node(2)

	// After plain stops both have their marks, though neither could have kept a ticket for the other.
	first.Stop()
	second.Stop()
	first.Env = append(first.Env, "LARCH_LEND_MARK=true")
	must(t, first.Spawn())
	must(t, second.Spawn())
	c.script("STOCK.ADD k 1 b -> 6")

	// A pod loses its marks at every stop.
	first.Stop()
	must(t, os.RemoveAll(first.Data+".marks"))
	must(t, first.Spawn())
	c.script("STOCK.ADD k 1 c -> 7")
}

func TestCanStop(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("node can-stop n1 --wait 1m").prints("Yes")
	c.verb("node can-stop 2 --json").prints(`{"nodes":[2],"can_stop":true,"ranges":[]}`)
	c.verb("node can-stop n1 n2").fails("2 ranges would stop without n1, n2")
	c.verb("node can-stop 127.0.0.1").fails("without n1, n2, n3")
	c.verb("node can-stop n9 --wait 1h").fails("is no node of this cluster")

	c.Node(2).Kill()
	c.verb("node can-stop n3 --wait 1m").prints("Yes")
	c.verb("node can-stop n1 --wait 1s").fails("r1 (the directory): n3 is down")
	var verdict adminclient.StopVerdict
	must(t, json.Unmarshal([]byte(c.verb("node can-stop n1 --json").fails().stdout), &verdict))
	if verdict.CanStop || len(verdict.Ranges) != 2 || !strings.Contains(verdict.Ranges[1].Why, "n3 is down") {
		t.Errorf("the verdict is %+v", verdict)
	}

	must(t, c.Node(2).Spawn())
	c.verb("node can-stop n1 --wait 1m").prints("Yes")
	c.Node(0).Kill()
	c.script("STOCK.ADD k 5 a -> 5")
}

// roll runs deploy/roll.sh on machines named n1, n2 and so on. Stand-ins for ssh and curl lead to the cluster's nodes.
func (c *cluster) roll(patience time.Duration, flags ...string) run {
	curl, err := exec.LookPath("curl")
	if err != nil {
		c.t.Skip("needs curl")
	}
	machines := http.NewServeMux()
	names := flags
	for _, n := range c.Nodes() {
		name := fmt.Sprint("n", n.ID())
		home := filepath.Join(c.Dir(), "root@"+name)
		must(c.t, os.MkdirAll(home, 0o755))
		names = append(names, name)
		machines.HandleFunc("/root@"+name+"/cat", func(w http.ResponseWriter, _ *http.Request) {
			if !n.Running() {
				w.WriteHeader(http.StatusBadGateway)
			}
			fmt.Fprintln(w, n.PID()) // which does for the id of a boot
		})
		machines.HandleFunc("/root@"+name+"/restart", func(http.ResponseWriter, *http.Request) {
			n.Stop()
			n.Binary = filepath.Join(home, "larch")
			if err := n.Spawn(); err != nil {
				c.t.Errorf("restarting %s: %v", name, err)
			}
		})
		machines.HandleFunc("/root@"+name+"/reboot", func(http.ResponseWriter, *http.Request) {
			if err := c.rebootUnneeded(n); err != nil {
				c.t.Errorf("rebooting %s: %v", name, err)
			}
		})
		for _, probe := range []string{"/healthz", "/readyz"} {
			machines.Handle("/"+name+":7402"+probe, http.RedirectHandler("http://"+n.HTTP+probe, http.StatusFound))
		}
	}
	server := httptest.NewServer(machines)
	defer server.Close()
	bin, get := c.t.TempDir(), curl+" --fail --silent --location --noproxy '*' "+server.URL
	for name, script := range map[string]string{
		"ssh": `case $4 in cat) ` + get + `/"$3/cat";; systemctl) ` + get + `/"$3/$5";; ` +
			`*) cd "` + c.Dir() + `/$3" && shift 3 && "$@";; esac`,
		"curl": "for url; do :; done; " + get + `/"${url#http://}"`,
	} {
		must(c.t, os.WriteFile(filepath.Join(bin, name), []byte("#!/bin/sh\n"+script+"\n"), 0o755))
	}
	script := exec.CommandContext(c.t.Context(), "sh", append([]string{"../../../deploy/roll.sh"}, names...)...)
	script.Env = []string{
		"PATH=" + bin + ":" + filepath.Dir(devtest.Binary(c.t)) + ":" + os.Getenv("PATH"),
		"LARCH_ADDR=" + strings.Join(c.Addrs(), ","), fmt.Sprint("PATIENCE=", patience.Seconds()),
		"INSTALL_PATH=./larch",
	}
	out, err := script.CombinedOutput()
	return run{t: c.t, args: script.Args, stdout: string(out), err: err}
}

// rebootUnneeded reboots a machine, and fails unless every range is available while that is down.
func (c *cluster) rebootUnneeded(n *devcluster.Node) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitLimit)
	defer cancel()
	admin := c.Admin()
	defer admin.Close()
	return errors.Join(rebootAsPlanned(n), admin.AwaitAvailable(ctx, 1), n.Spawn())
}

func TestTheRollGoesOnBesideADeadMachineOnceItsReplicasAreRebuilt(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 4, Customize: giveOwnMarks})
	c.script("STOCK.ADD k 5 a -> 5")
	c.Node(0).Kill()
	c.roll(time.Second).fails("n1 is down", "would stop without")
	c.verb("node drain n1").prints()
	c.roll(waitLimit).prints("n2 is back.\n", "n3 is back.\n", "n4 is back.\nDown", "not rebooted: n1")
	c.script("STOCK.GET k -> [5 0]")
}

func TestTheRollRebootsNothingIfANameIsMisspelt(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	pid := c.Node(0).PID()
	if c.roll(waitLimit, "n1", "m2").fails("m2 is no node of this cluster"); c.Node(0).PID() != pid {
		t.Error("n1 was rebooted")
	}
}

// The test runs the unit's ExecStop as systemd would, with a stand-in for systemctl.
func TestTheUnitLendsTheMarkOnlyWhenTheMachineIsGoingDown(t *testing.T) {
	t.Parallel()
	unit, err := os.ReadFile("../../../deploy/larch.service")
	must(t, err)
	_, execStop, _ := strings.Cut(string(unit), "\nExecStop=-+")
	execStop, _, _ = strings.Cut(execStop, "\n")
	c := start(t, devcluster.Config{})
	for i, state := range []string{"stopping", "degraded"} {
		n, bin := c.Node(i), t.TempDir()
		must(t, os.WriteFile(filepath.Join(bin, "systemctl"), []byte("#!/bin/sh\necho "+state+"\nexit 1\n"), 0o755))
		stop := exec.Command("sh", "-c", strings.ReplaceAll(execStop, "$$", "$"))
		stop.Env = []string{"PATH=" + bin, fmt.Sprint("MAINPID=", n.PID())}
		must(t, stop.Run())
		n.Stop()
		if lent := strings.Contains(n.LogTail(), "lent this node's mark"); lent != (state == "stopping") {
			t.Errorf("with the system %s, the mark was lent: %v", state, lent)
		}
		must(t, n.Start(bounded(t)))
	}
}

func TestTheRollProbesANodeByItsAdvertisedHost(t *testing.T) {
	t.Parallel()
	c, bin := start(t, devcluster.Config{Nodes: 3}), t.TempDir()
	host, _, _ := strings.Cut(c.Addrs()[0], ":")
	for name, script := range map[string]string{
		"ssh":  "echo $$", // which is another boot's id each time
		"curl": `for url; do :; done; [ "$url" = http://` + host + `:7402/readyz ] || kill "$ROLL"`,
	} {
		must(t, os.WriteFile(filepath.Join(bin, name), []byte("#!/bin/sh\n"+script+"\n"), 0o755))
	}
	script := exec.CommandContext(t.Context(), "sh", "-c", "ROLL=$$ exec sh ../../../deploy/roll.sh n1=known-only-to-ssh")
	script.Env = []string{
		"PATH=" + bin + ":" + filepath.Dir(devtest.Binary(t)) + ":" + os.Getenv("PATH"), "LARCH_ADDR=" + strings.Join(c.Addrs(), ","),
	}
	if out, err := script.CombinedOutput(); err != nil || !strings.Contains(string(out), "is back") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestAWrongBuildIsRefusedBeforeItAsksForTheMark(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("status --wait 1m").prints()
	n := c.Node(0)
	n.StopForReboot()
	awaitLog(t, n, "lent this node's mark")
	folder := datadir.Folder{FS: vfs.Default, Dir: n.Data}
	label, err := folder.ReadFile("IDENTITY")
	must(t, err)
	must(t, folder.WriteFile("IDENTITY", []byte(`{"Format":99}`)))
	spawn(t, n)
	awaitLog(t, n, "run the newer build")
	if log := n.LogTail(); strings.Contains(log, "mark back") {
		t.Errorf("it has logged:\n%s", log)
	}
	must(t, folder.WriteFile("IDENTITY", label))
	must(t, n.Restart(bounded(t)))
}
