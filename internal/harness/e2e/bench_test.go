package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

const shortTrial = " --keys 5000 --rate 2000 --warmup 0s --duration 2s --json"

func TestBenchChecksEveryAPI(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("bench --catalogue shop --keys 5000 --ranges 6 --load-only").prints("5,000 answers checked")
	for _, via := range []string{"client", "redis", "redis-streamed", "redis-unpipelined"} {
		var r bench.Report
		c.verb("bench --catalogue shop --reuse --connections 30 --via " + via + shortTrial).decode(&r)
		if g, trial := r.Ledger, r.Trials[0]; !g.Audited || g.Sold == 0 || trial.Cost.Servers != 3 {
			t.Errorf("via %s: %+v, %+v", via, g, trial.Cost)
		}
	}
	c.verify()
}

// hurriedShop lets a short trial see every ending of a cart.
const hurriedShop = " --time-scale 600 --id-window 10m --fill none --warmup 0s --duration 2s --json"

func TestLarchmontIsLoadedOnceAndCheckedInEveryRun(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	shop := "bench --profile larchmont --keys 5000 --clients 4 --ledger " + filepath.Join(t.TempDir(), "ledger")
	c.verb(shop+" --load-only --extra-ids 2000").prints("Stores 23", "4,416 rows each", "ids were made")
	for _, more := range []string{
		" --rate 150", " --rate 150 --bind-clients", " --rate 150 --cart-stores 3", " --rate 30 --lines 40",
		" --rate 100 --sale-beside 50", " --rate 150 --extra-ids 1000 --bare-carts",
		" --rate 2000 --single-holds --extra-holds 2000", " --rate 2000 --single-holds --no-extend",
	} {
		var r bench.Report
		c.verb(shop + " --reuse" + more + hurriedShop).decode(&r)
		if g, trial := r.Ledger, r.Trials[0]; !g.Audited || g.Learned || g.Extends == 0 || trial.Cost.Nodes == nil {
			t.Errorf("with%s: %+v, %+v", more, g, trial.Cost)
		}
		if carts := r.Trials[0].Traffic.Carts; (carts == 0) != strings.Contains(more, "single-holds") {
			t.Errorf("with%s there were %d carts", more, carts)
		}
	}
	c.verb(shop + " --reuse --stores 5 --rate 150" + hurriedShop).fails("in 23 stores")
	c.verify()
}

func TestLarchmontsCartsGoByEveryAPIWithTLSAndATokenToAnotherBinary(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	ca, certs, binary := filepath.Join(dir, "ca"), filepath.Join(dir, "certs"), filepath.Join(dir, "other")
	larch(t, "", "cert", "ca", "--ca", ca).prints()
	larch(t, "", "cert", "node", "--ca", ca, "--out", certs, "127.0.0.1").prints()
	script := fmt.Sprintf("#!/bin/sh\n: > \"$0.used\"\nexec %q \"$@\"\n", devtest.Binary(t))
	must(t, os.WriteFile(binary, []byte(script), 0o755))
	shop := fmt.Sprintf("bench --local --dir %s/shop --ledger %[1]s/ledger --certs %s --node-binary %s", dir, certs, binary) +
		" --memory 256MiB --cores 1000 --profile larchmont --keys 5000 --clients 4 --connections 4 --rate 150"
	for i, via := range []string{"redis", "client", "grpc", "grpc-frames"} {
		line := shop + " --via " + via + hurriedShop
		if i > 0 {
			line += " --reuse"
		}
		var r bench.Report
		larch(t, "", strings.Fields(line)...).decode(&r)
		g, trial := r.Ledger, r.Trials[0]
		if !g.Audited || g.Learned || g.Commits == 0 || trial.Traffic.Granted == 0 || !r.Shop.TLS || r.Shop.SyncMillis == 0 {
			t.Errorf("via %s: %+v, %+v", via, g, r.Shop)
		}
		if n := trial.Cost.Nodes; n == nil || n.Ranges == 0 || trial.Cost.ServerMicrosPerCart == 0 {
			t.Errorf("via %s the cost is %+v", via, trial.Cost)
		}
	}
	_, err := os.Stat(binary + ".used")
	must(t, err)
}

func TestBenchShardsMerge(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	args := []string{"bench", "--json", "--merge"}
	for shard := range 2 {
		line := fmt.Sprintf("bench --catalogue shop --ranges 2 --start-at 1 --shards 2 --shard %d", shard)
		path := filepath.Join(t.TempDir(), "shard.json")
		must(t, os.WriteFile(path, []byte(c.verb(line+shortTrial).prints().stdout), 0o644))
		args = append(args, path)
	}
	var r bench.Report
	larch(t, "", args...).decode(&r)
	if r.Ledger.KeysAudited != 5000 || !r.Trials[0].Apart || r.Best != nil {
		t.Errorf("shards that ran one after the other: %+v, %q", r.Ledger, r.Trials[0].Why)
	}
	larch(t, "", args[:4]...).fails("each of 2 shards")
}

func TestImportAndExport(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	const rows = "key,on_hand\napples,3\npears,0\nplums,7\n"
	c.feed(rows+"quinces,many\n", "import -").fails("line 5", "nothing was imported")
	c.feed(rows+"quinces,12", "import -").fails("cut short", "nothing was imported")
	c.feed("", "import -").fails("cut short", "nothing was imported")
	c.feed(rows, "import -").prints("Imported 3 of 3 rows")
	if got := c.verb("export").prints().stdout; got != rows {
		t.Errorf("exported %q", got)
	}
	c.script("STOCK.ADD apples -1 sale -> 2")
	c.feed(rows, "import -").fails("imported before")
	c.script("STOCK.GET apples -> [2 0]")
}

// The first run hangs in naming refused rows to a pipe that nobody reads, and a second finishes its work.
func TestAStockTakeThatWasTakenOverDoesNotAdviseAnother(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	var rows strings.Builder
	for i := range 1000 {
		key := fmt.Sprintf("a%0200d", i)
		c.send("SET", key, "plain")
		fmt.Fprintf(&rows, "%s,1\n", key)
	}
	for i := range 140_000 {
		fmt.Fprintf(&rows, "k%06d,100\n", i)
	}
	first := exec.CommandContext(t.Context(), devtest.Binary(t), "import", "-", "--again", "--ranges", "1", "--addr", c.Addrs()[0])
	var advice strings.Builder
	first.Stdin, first.Stderr = strings.NewReader(rows.String()), &advice
	named, err := first.StdoutPipe()
	must(t, err)
	must(t, first.Start())
	_, err = named.Read(make([]byte, 1))
	must(t, err)
	c.feed(rows.String(), "import - --again --ranges 1").fails("1000 rows were refused")
	c.script("STOCK.ADD k000000 -60 sale -> 40")
	io.Copy(io.Discard, named)
	if first.Wait() == nil || !strings.Contains(advice.String(), "run it without --again") {
		t.Errorf("the first run said: %s", &advice)
	}
	c.feed(rows.String(), "import -").fails("imported before")
	c.script("STOCK.GET k000000 -> [40 0]")
}

func TestAVerbWhoseOutputIsLostFails(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.script("SET k v -> OK")
	unwritable, err := os.Open(os.Args[0])
	must(t, err)
	defer unwritable.Close()
	for _, line := range []string{"token create till --role read", "token list", "get k", "scan", "export", "status"} {
		verb := exec.CommandContext(t.Context(), devtest.Binary(t), append(strings.Fields(line), "--addr", c.Addrs()[0])...)
		var said strings.Builder
		verb.Stdout, verb.Stderr = unwritable, &said
		if verb.Run() == nil || !strings.Contains(said.String(), "write /dev/stdout") {
			t.Errorf("larch %s, with nowhere to print, succeeded or said %q", line, &said)
		}
	}
}

func TestAnExportThatRunsOutOfRoomCannotBeImported(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	var rows strings.Builder
	for i := range 1000 {
		fmt.Fprintf(&rows, "%03d,1234567890123456\n", i)
	}
	c.feed(rows.String(), "import -").prints()
	file := filepath.Join(t.TempDir(), "counts.csv")
	for blocks := 8; blocks < 12; blocks++ {
		script := fmt.Sprintf(`ulimit -f %d && exec "$0" export --addr %s > "$1"`, blocks, c.Addrs()[0])
		if exec.CommandContext(t.Context(), "sh", "-c", script, devtest.Binary(t), file).Run() == nil {
			t.Fatal("the export had room")
		}
		c.verb("import "+file).fails("the count must be", "nothing was imported")
	}
}
