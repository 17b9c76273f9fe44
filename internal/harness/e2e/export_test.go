package e2e

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/bulk"
	larchpb "github.com/larchkv/larch/proto"
)

// The shops of these tests are s/0 to s/3. Transfers move crates between them, and few enough that some are refused.
// Each cart has as many cups from one shop as saucers from another. All carts and transfers are named outside "s/".
const shops, cratesEach, cupsEach = 4, 20, 1_000_000

func openShops(t *testing.T, shop *client.Client) {
	for i := range shops {
		for product, count := range map[string]int64{"crate": cratesEach, "cup": cupsEach, "saucer": cupsEach} {
			_, err := shop.Do(bounded(t), client.StockSet(fmt.Sprintf("s/%d/%s", i, product), count, "opening"))
			must(t, err)
		}
	}
}

// trade keeps transfers and carts going until the test ends. It returns the count of the cups whose sale was confirmed.
func trade(t *testing.T, shop *client.Client) (sold *atomic.Int64) {
	sold = new(atomic.Int64)
	ctx, cancel := context.WithCancel(t.Context())
	var clerks sync.WaitGroup
	t.Cleanup(func() { cancel(); clerks.Wait() })
	for clerk := range 24 {
		clerks.Go(func() {
			for turn := 0; ctx.Err() == nil; turn++ {
				sold.Add(serveOne(ctx, shop, fmt.Sprintf("%c/%d-%d", "az"[turn%2], clerk, turn)))
			}
		})
	}
	return sold
}

// serveOne makes one transfer, or takes one cart through a change, a part sale and an ending.
// A command that fails may still take effect. That leaves every total as it should be, so errors are only skipped.
func serveOne(ctx context.Context, shop *client.Client, name string) (sold int64) {
	here := rand.IntN(shops)
	there := (here + 1 + rand.IntN(shops-1)) % shops
	pair := func(first string, n int64, second string, m int64) []client.Line {
		return []client.Line{
			{Key: fmt.Sprintf("s/%d/%s", here, first), Quantity: n}, {Key: fmt.Sprintf("s/%d/%s", there, second), Quantity: m},
		}
	}
	if rand.IntN(2) == 0 {
		n := 1 + rand.Int64N(9)
		_ = shop.StockAdjust(ctx, name, pair("crate", -n, "crate", n)...)
		return 0
	}
	sets := func(n int64) []client.Line { return pair("cup", n, "saucer", n) }
	if shop.CartReserve(ctx, name, 1, time.Hour, sets(4)...) != nil {
		return 0
	}
	_ = shop.CartReserve(ctx, name, 2, time.Hour, pair("cup", 9, "saucer", 2*cupsEach)...) // the saucers are refused
	_ = shop.CartReserve(ctx, name, 3, time.Hour, sets(3+2*rand.Int64N(2))...)
	if shop.CartSell(ctx, name, 4, sets(1)...) == nil {
		sold++
	}
	if rand.IntN(3) == 0 {
		_ = shop.CartRelease(ctx, name)
	} else if shop.CartCommit(ctx, name, 4, sets(1)...) == nil {
		sold++
	}
	return sold
}

// checkWhole says what shows half of a cart or a transfer in an export of the shops, or lacks a confirmed sale.
func checkWhole(export string, soldBefore int64) error {
	rows, err := csv.NewReader(strings.NewReader(export)).ReadAll()
	if err != nil || len(rows) != 1+3*shops {
		return fmt.Errorf("the export has %d rows (%v):\n%s", len(rows), err, export)
	}
	sums := map[string]int64{}
	for _, row := range rows[1:] {
		for column := 1; column < len(row); column++ {
			n, malformed := strconv.ParseInt(row[column], 10, 64)
			err = errors.Join(err, malformed)
			sums[row[0][len("s/0/"):]+" "+rows[0][column]] += n
		}
	}
	for sum, want := range map[string]int64{
		"crate on_hand": shops * cratesEach, "crate held": 0, "crate shortfall": 0,
		"cup on_hand": sums["saucer on_hand"], "cup held": sums["saucer held"],
	} {
		if sums[sum] != want {
			err = errors.Join(err, fmt.Errorf("the sum of %s is %d, not %d", sum, sums[sum], want))
		}
	}
	if sold := shops*cupsEach - sums["cup on_hand"]; sold < soldBefore {
		err = errors.Join(err, fmt.Errorf("it shows %d cups sold, but %d had been confirmed", sold, soldBefore))
	}
	return err
}

func (c *cluster) checkExport(flags string, sold *atomic.Int64) {
	c.t.Helper()
	soldBefore := sold.Load()
	export := c.verb("export" + flags).prints()
	if err := checkWhole(export.stdout, soldBefore); err != nil || export.stderr != "" {
		c.t.Fatalf("export%s: %v\n%s", flags, err, export.stderr)
	}
}

func (c *cluster) goClient(options ...client.Option) *client.Client {
	shop, err := client.Dial(bounded(c.t), c.Addrs(), options...)
	must(c.t, err)
	c.t.Cleanup(func() { _ = shop.Close() }) // its only error is about carts that were left open
	return shop
}

func TestAnExportHasNoHalfOfACartOrATransfer(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	shop := c.goClient()
	openShops(t, shop)
	c.verb("split s/ s/1 s/2 s/3 t").prints()
	sold := trade(t, shop)
	for round := 0; round < 10 || sold.Load() < 100; round++ {
		for _, flags := range []string{"", " --held", " --held --start s/ --end s0"} {
			c.checkExport(flags, sold)
		}
	}
}

// Each cart asks for a cup, which is there, and for a jug outside the exported keys, which is not.
func TestAnExportOfSomeKeysHoldsNothingForACartThatIsRefusedElsewhere(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	shop := c.goClient()
	c.script("STOCK.SET s/cup 1000 count -> OK")
	c.verb("split s/ t").prints()
	var refused atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	var clerks sync.WaitGroup
	defer func() { cancel(); clerks.Wait() }()
	for clerk := range 24 {
		clerks.Go(func() {
			lines := []client.Line{{Key: "s/cup", Quantity: 1}, {Key: "z/jug", Quantity: 1}}
			for turn := 0; ctx.Err() == nil; turn++ {
				name := fmt.Sprintf("s/cart/%d-%d", clerk, turn)
				if errors.Is(shop.CartReserve(ctx, name, 1, time.Hour, lines...), client.ErrInsufficient) {
					refused.Add(1)
				}
			}
		})
	}
	for round := 0; round < 20 || refused.Load() < 100; round++ {
		export := c.verb("export --held --start s/ --end s0").prints().stdout
		if want := "key,on_hand,held,shortfall\ns/cup,1000,0,0\n"; export != want {
			t.Fatalf("got %q, not %q", export, want)
		}
	}
}

func TestAnExportIsWholeThroughSplitsMergesAndFailovers(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	shop := c.goClient()
	openShops(t, shop)
	sold := trade(t, shop)

	// A snapshot may fail while a fault lasts. One that succeeds must be whole.
	var whole atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer func() { cancel(); reader.Wait() }()
	reader.Go(func() {
		for ctx.Err() == nil && !t.Failed() {
			var export strings.Builder
			soldBefore := sold.Load()
			rows, err := shop.Snapshot(ctx, "s/", "s0")
			if err == nil {
				_, err = bulk.ExportHeld(&export, rows)
			}
			if err == nil {
				err = checkWhole(export.String(), soldBefore)
				whole.Add(1)
			}
			if err != nil && !errors.Is(err, client.ErrTryAgain) {
				t.Error(err)
			}
		}
	})
	awaitSnapshots := func() {
		enough := whole.Load() + 10
		eventually(t, func() error {
			if whole.Load() < enough && !t.Failed() {
				return errors.New("too few snapshots have succeeded")
			}
			return nil
		})
	}
	for _, node := range c.Nodes() {
		c.verb("split s/ s/1 s/2 s/3 t").prints()
		awaitSnapshots()
		node.Kill()
		awaitSnapshots()
		c.checkExport(" --held", sold)
		must(t, node.Start(bounded(t)))
		c.awaitStatus("healthy", func(s adminclient.Status) bool { return len(s.Troubled) == 0 })
		c.verb("merge s/ s/2 t").prints()
		awaitSnapshots()
	}
}

func TestAReadTokenWithAPrefixExportsWholeCarts(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	writer, reader := c.token("writer --role write"), c.token("reader --role read --prefix s/")
	shop := c.goClient(client.WithTLS(c.tls(c.ca)), client.WithToken(writer))
	openShops(t, shop)
	c.verb("split s/ s/1 s/2 s/3 t --certs " + c.admin).prints()
	sold, asReader := trade(t, shop), " --certs "+c.ca+" --token "+reader
	for round := 0; round < 10 || sold.Load() < 100; round++ {
		c.checkExport(" --held --start s/ --end s0"+asReader, sold)
	}
	c.verb("export" + asReader).fails(`only keys that start with "s/"`)

	// The carts and transfers have names outside this narrower prefix, and lines too. A cut shows neither.
	conn := c.grpc(c.ca, c.token("first --role read --prefix s/0/"))
	eventually(t, func() error {
		cut, err := larchpb.NewLarchClient(conn).Cut(bounded(t), &larchpb.CutRequest{Start: []byte("s/0/"), End: []byte("s/00")})
		for _, s := range cut.GetSettlements() {
			if !strings.HasPrefix(string(s.Key), "s/0/") {
				t.Fatalf("the cut shows %q", s.Key)
			}
		}
		if err == nil && len(cut.Settlements) == 0 {
			return errors.New("no cut has found anything under way")
		}
		return err
	})
	_, err := larchpb.NewLarchClient(conn).Cut(bounded(t), &larchpb.CutRequest{Start: []byte("s/0/"), End: []byte("s0")})
	if status.Code(err) != codes.PermissionDenied {
		t.Errorf("a cut beyond the prefix: %v", err)
	}
}

// The keys change after the cut and before any page is read. More of them are deleted than fit in one page.
func TestASnapshotShowsNothingThatHappensAfterItsCut(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	shop := c.goClient()
	const keys, deleted = command.MaxPageItems + 2000, command.MaxPageItems + 1000
	var file strings.Builder
	file.WriteString("key,on_hand\n")
	for i := range keys {
		fmt.Fprintf(&file, "k%05d,%d\n", i, i%3)
	}
	c.feed(file.String(), "import -").prints()
	for _, key := range []string{"k00000 large", "k11500 large", "k11500 larger"} {
		c.send("SET", key, strings.Repeat("x", command.MaxValueBytes))
	}
	rows, err := shop.Snapshot(bounded(t), "", "")
	must(t, err)

	var changes []client.Op
	for i := range deleted {
		changes = append(changes, client.StockDelete(fmt.Sprintf("k%05d", i), "clearance"))
	}
	for some := range slices.Chunk(changes, 500) {
		var done sync.WaitGroup
		done.Add(len(some))
		shop.GoAll(some, func(_ int, _ client.Result, err error) {
			defer done.Done()
			if err != nil {
				t.Error(err)
			}
		})
		done.Wait()
	}
	c.script(`
		SET k00001 plain -> OK
		STOCK.ADD k00002 7 again -> 7
		STOCK.ADD k11001 5 delivery -> 5
		STOCK.RESERVE k11003 hold 1 3600000 -> 1
		STOCK.SET k11003 9 count -> OK
		STOCK.ADD k11003-new 5 delivery -> 5
		STOCK.SET new 0 count -> OK`)
	c.verb("split k11002").prints()
	var export strings.Builder
	_, err = bulk.Export(&export, rows)
	if must(t, err); export.String() != file.String() {
		t.Errorf("the snapshot has %d bytes, not %d, and ends with %q", export.Len(), file.Len(), export.String()[export.Len()-40:])
	}
}

// A removed node that still runs tells callers of the cluster, but reaches none of its ranges.
func TestAnExportGoesAroundASeedThatReachesNoRange(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 4})
	c.script("STOCK.SET cup 9 count -> OK")
	c.verb("node remove n4").prints("is removed")
	removed := c.Node(3)
	conn, err := grpc.NewClient(removed.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	eventually(t, func() error {
		if _, err := larchpb.NewLarchClient(conn).Cut(bounded(t), &larchpb.CutRequest{}); status.Code(err) != codes.Aborted {
			return fmt.Errorf("the removed node answers a cut with %v", err)
		}
		return nil
	})

	shop, err := client.Dial(bounded(t), []string{removed.Addr})
	must(t, err)
	defer shop.Close()
	rows, err := shop.Snapshot(t.Context(), "", "") // with the default timeout, as in larch export
	must(t, err)
	var export strings.Builder
	_, err = bulk.Export(&export, rows)
	if must(t, err); export.String() != "key,on_hand\ncup,9\n" {
		t.Errorf("the export is %q", export.String())
	}
}

func TestAnExportWithHoldsCanBeImported(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script(`
		STOCK.SET cup 9 count -> OK
		STOCK.RESERVE cup hold 2 3600000 -> 7
		STOCK.SET jug 5 count -> OK
		CART.RESERVE cart 1 3600000 jug 5 -> OK
		STOCK.ADD jug -3 till FORCE -> 5
		STOCK.ADD pot -4 till FORCE -> 0`)
	export := c.verb("export --held").prints().stdout
	if want := "key,on_hand,held,shortfall\ncup,9,2,0\njug,2,5,3\npot,-4,0,4\n"; export != want {
		t.Fatalf("got %q, not %q", export, want)
	}
	other := start(t, devcluster.Config{Nodes: 1})
	other.feed(export, "import -").prints("Imported 3 of 3 rows")
	other.script("STOCK.ADD pot 5 delivery -> 1")
	c.script("STOCK.ADD pot 5 delivery -> 1")
	if got, want := other.verb("export").prints().stdout, c.verb("export").prints().stdout; got != want {
		t.Errorf("after the import the counts are %q, not %q", got, want)
	}
}

func TestAnExportWithoutTheHistorySaysThatItIsNotOfOneMoment(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.SET cup 9 count -> OK")
	rows, err := c.goClient().Snapshot(bounded(t), "", "")
	must(t, err)
	c.verb("config set history 0").prints()
	eventually(t, func() error {
		export := c.verb("export")
		if export.stdout != "key,on_hand\ncup,9\n" || !strings.Contains(export.stderr, "not of one moment, since the history is off") {
			return fmt.Errorf("the export gave %q and %q", export.stdout, export.stderr)
		}
		return export.err
	})
	if _, err := bulk.Export(io.Discard, rows); !errors.Is(err, client.ErrTrimmed) {
		t.Errorf("a snapshot whose history has gone ends with %v", err)
	}
}
