package e2e

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/ops/adminclient"
)

func TestDevGivesAClusterRegionsAndKeepsThem(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, manifest := startDev(t, dir)
	addr := manifest.Nodes[0].Addr
	larch(t, "", "stock", "add", "k", "3", "--addr", addr).prints("3 on hand")
	interrupt(t, dev)

	const roundTrip = 120 * time.Millisecond
	dev, _ = startDev(t, dir, "--regions", "east,central,west", "--round-trip", roundTrip.String())
	interrupt(t, dev)
	dev, manifest = startDev(t, dir)
	status := func() string { return larch(t, "", "status", "--json", "--addr", addr).stdout }
	shows(t, status, `"region": ?"east"`, `"region": ?"central"`, `"region": ?"west"`)
	began := time.Now()
	larch(t, "", "stock", "add", "k", "3", "--addr", addr).prints("6 on hand")
	if took := time.Since(began); took < roundTrip {
		t.Errorf("a write took %v, which is less than a round trip to another region", took)
	}

	larch(t, "", "rule", "set", "k", "--home", "west", "--addr", addr).prints()
	page := func() string {
		var ranges []adminclient.Range
		larch(t, "", "ranges", "--json", "--addr", addr).decode(&ranges)
		id := ranges[max(0, slices.IndexFunc(ranges, func(r adminclient.Range) bool { return r.Start == "k" }))].ID
		return tool(t, "", "chromium", "--headless", "--no-sandbox", "--disable-background-networking",
			"--user-data-dir="+t.TempDir(), "--virtual-time-budget=3000", "--dump-dom",
			fmt.Sprintf("http://%s/#r%d", manifest.Nodes[0].HTTP, id))
	}
	shows(t, page, `>central / zone1<`, `>Home: west<`, `>west · leader<`)

	must(t, syscall.Kill(manifest.Nodes[2].PID, syscall.SIGKILL))
	larch(t, "", "stock", "add", "k", "3", "--addr", addr).prints("9 on hand")
	shows(t, page, `>Home: west\. It is now led from (east|central)\.<`)
	interrupt(t, dev)
}
