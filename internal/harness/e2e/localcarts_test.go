package e2e

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
)

// These tests are of carts whose keys lie in the range of their names, and of what parts them from those keys.

// keepSending has some clerks each take one turn after another, under new names, until stop is called or the test ends.
// A turn that has begun is finished, so that every answer is definite.
func keepSending(t *testing.T, clerks int, take func(context.Context, string) error) (turns *atomic.Int64, stop func()) {
	turns = new(atomic.Int64)
	var closing atomic.Bool
	var open sync.WaitGroup
	stop = func() { closing.Store(true); open.Wait() }
	t.Cleanup(stop)
	for clerk := range clerks {
		open.Go(func() {
			for turn := 0; !closing.Load(); turn++ {
				ctx, cancel := context.WithTimeout(context.Background(), waitLimit)
				err := take(ctx, fmt.Sprintf("%d-%d", clerk, turn))
				if cancel(); err != nil {
					t.Errorf("turn %d of clerk %d: %v", turn, clerk, err)
					return
				}
				turns.Add(1)
			}
		})
	}
	return turns, stop
}

// refusedAsShort turns the answer to a reserve that must be refused into an error if it is any other.
func refusedAsShort(answer error) error {
	if errors.Is(answer, client.ErrInsufficient) {
		return nil
	}
	return fmt.Errorf("a reserve that cannot be met got %v", answer)
}

func TestACartBesideASpentAllowanceNeverTouchesTheStock(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("split store").prints()
	c.script(`
		STOCK.SET store/console 1 count -> OK
		STOCK.SET customer/allowance 1 count -> OK
		CART.RESERVE customer/cart/1 1 600000 customer/allowance 1 store/console 1 -> OK
		CART.COMMIT customer/cart/1 1 -> OK
		STOCK.ADD store/console 1 delivery -> 1`)
	history := c.line("STOCK.HISTORY store/console")
	c.script(`
		CART.RESERVE customer/cart/2 1 600000 customer/allowance 1 store/console 1 -> INSUFFICIENT
		CART.RESERVE customer/cart/2 2 600000 customer/allowance 1 store/console 1 -> INSUFFICIENT
		CART.RELEASE customer/cart/2 -> OK
		STOCK.ADJUST customer/purchase customer/allowance -1 store/console -1 -> INSUFFICIENT
		STOCK.GET store/console -> [1 0]`)
	if after := c.line("STOCK.HISTORY store/console"); after != history || !strings.Contains(history, "delivery") {
		t.Errorf("the history of the stock was %s, and is now %s", history, after)
	}
}

func TestASplitUnderTrafficPartsManyOpenCartsFromTheirKeys(t *testing.T) {
	t.Parallel()
	const open, stock = 5000, 100_000_000 // a split readies so many carts in about twenty entries
	c := start(t, devcluster.Config{})
	shop := c.goClient()
	c.script(fmt.Sprintf("STOCK.SET apron %[1]d count -> OK\nSTOCK.SET zester %[1]d count -> OK", stock))
	lines := []client.Line{{Key: "apron", Quantity: 1}, {Key: "zester", Quantity: 2}}
	doMany(t, shop, open, func(name string) client.Op { return client.CartReserve(name, 1, time.Hour, lines...) })

	sold, stop := keepSending(t, 8, func(ctx context.Context, name string) error {
		return errors.Join(shop.CartReserve(ctx, "m"+name, 1, time.Hour, lines...), shop.CartCommit(ctx, "m"+name, 1))
	})
	c.verb("split n").prints()       // leaves every record with the aprons
	c.verb("split m002500").prints() // takes half of the open ones away from those too
	stop()
	expectCounts := func(sold, held int64) {
		t.Helper()
		c.script(fmt.Sprintf("STOCK.MGET apron zester -> [[%d %d] [%d %d]]", stock-sold, held, stock-2*sold, 2*held))
	}
	expectCounts(sold.Load(), open)
	c.script("STOCK.HOLDS zester AFTER m002498 LIMIT 2 -> [[m002499 2 -1] [m002500 2 -1]]")
	c.verify()

	for range 2 { // the second commit of each is a repeat
		doMany(t, shop, open, func(name string) client.Op { return client.CartCommit(name, 1) })
	}
	expectCounts(sold.Load()+open, 0)
	c.verify()
}

func TestASplitGoesThroughMoreSalesThanItsCallerWaitsFor(t *testing.T) {
	t.Parallel()
	const sold, keys = 4000, 40 // which take over 300 entries
	c := start(t, devcluster.Config{})
	shop := c.goClient()
	var lines []client.Line
	for i := range keys {
		lines = append(lines, client.Line{Key: fmt.Sprint("zester", i), Quantity: 1})
		c.script(fmt.Sprintf("STOCK.SET %s %d count -> OK", lines[i].Key, sold+1))
	}
	doMany(t, shop, sold, func(name string) client.Op { return client.CartReserve(name, 1, time.Hour, lines...) })
	commit := func(name string) client.Op { return client.CartCommit(name, 1) }
	doMany(t, shop, sold, commit)
	c.verb("split n").prints()
	doMany(t, shop, sold, commit)
	c.script("STOCK.MGET zester0 zester39 -> [[1 0] [1 0]]")
	c.verify()
}

// The backup's base has two ranges, so the restore divides carts that were made in one.
func TestARestoreAcrossAMergeKeepsTheCartsOfTheMergedRange(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{}), t.TempDir()
	source.verb("split m").prints()
	source.script("STOCK.SET apron 100 count -> OK\nSTOCK.SET zester 100 count -> OK")
	backup := source.follow(archive)
	source.verb("merge m").prints()
	const repeatable = `
		CART.RESERVE left 1 600000 apron 1 zester 2 -> OK
		CART.RESERVE right 1 600000 apron 4 -> OK
		CART.SELL shipped 2 zester 3 -> OK
		CART.COMMIT sold 1 -> OK
		STOCK.ADJUST transfer apron -10 zester 10 -> OK`
	source.script(`
		CART.RESERVE shipped 1 600000 apron 8 zester 8 -> OK
		CART.RESERVE sold 1 600000 apron 20 zester 20 -> OK` + repeatable)
	source.verb("verify --json").prints(`"cart_lines":0`) // no line is stored
	awaitArchived(t, archive)
	must(t, backup.Process.Kill())
	source.Close()

	c := start(t, devcluster.Config{})
	c.verb("restore " + archive).prints("Restored 2 ranges")
	c.script(`
		STOCK.HOLDS apron -> [[left 1 -1] [right 4 -1] [shipped 8 -1]]
		STOCK.HOLDS zester -> [[left 2 -1] [shipped 5 -1]]` + repeatable + `
		STOCK.MGET apron zester -> [[70 13] [87 7]]
		CART.COMMIT left 1 -> OK
		CART.RELEASE right -> OK
		CART.COMMIT shipped 2 zester 1 -> OK
		STOCK.MGET apron zester -> [[69 0] [84 0]]`)
	c.verify()
}

// Each clerk has a cup and a spoon of its own. In each turn its cart is refused for want of a jug, a spoon is delivered,
// and a single hold with the cart's name takes a cup. So at any moment as many cups are held as there are spoons, or one
// fewer. An export that took the later hold for the line of a cart that was under way would show one too many.
func TestAnExportTellsACartFromAHoldOfItsName(t *testing.T) {
	t.Parallel()
	const clerks, onHandColumn, heldColumn = 8, 1, 2
	c := start(t, devcluster.Config{})
	shop := c.goClient()
	c.verb("split s/ t").prints()
	for clerk := range clerks {
		cup, spoon := fmt.Sprintf("s/%d/cup", clerk), fmt.Sprintf("s/%d/spoon", clerk)
		c.script(fmt.Sprintf("STOCK.SET %s 1000000000 count -> OK\nSTOCK.SET %s 0 count -> OK", cup, spoon))
		lines := []client.Line{{Key: cup, Quantity: 1000}, {Key: "z/jug", Quantity: 1}}
		keepSending(t, 1, func(ctx context.Context, turn string) error {
			name := fmt.Sprint(clerk, "/", turn)
			cartErr := refusedAsShort(shop.CartReserve(ctx, name, 1, time.Hour, lines...))
			_, spoonErr := shop.Do(ctx, client.StockAdd(spoon, 1, name))
			_, holdErr := shop.Reserve(ctx, cup, name, 1, time.Hour)
			return errors.Join(cartErr, spoonErr, holdErr)
		})
	}
	for range 25 {
		export := c.verb("export --held").prints().stdout
		rows, err := csv.NewReader(strings.NewReader(export)).ReadAll()
		must(t, err)
		for clerk := range clerks {
			cupsHeld, _ := strconv.Atoi(rows[1+2*clerk][heldColumn])
			spoons, _ := strconv.Atoi(rows[2+2*clerk][onHandColumn])
			if cupsHeld != spoons && cupsHeld != spoons-1 {
				t.Fatalf("%d cups are held beside %d spoons:\n%s", cupsHeld, spoons, export)
			}
		}
	}
}

// Each cart is refused by a distant key, is then made within its own range, and at last takes a distant line.
func TestAnExportHasNoHalfOfACartThatGrowsOutOfItsRange(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	shop := c.goClient()
	openShops(t, shop)
	c.verb("split s/1").prints()
	turns, _ := keepSending(t, 24, func(ctx context.Context, name string) error {
		reserve := func(version int64, lines ...client.Line) error {
			return shop.CartReserve(ctx, "s/0/cart/"+name, version, time.Hour, lines...)
		}
		cups, saucers := client.Line{Key: "s/0/cup", Quantity: 2}, client.Line{Key: "s/0/saucer", Quantity: 1}
		return errors.Join(
			refusedAsShort(reserve(1, cups, client.Line{Key: "z/jug", Quantity: 1})),
			reserve(2, cups, saucers, saucers),
			reserve(3, cups, saucers, client.Line{Key: "s/1/saucer", Quantity: 1}),
		)
	})
	for round := 0; (round < 25 || turns.Load() < 100) && !t.Failed(); round++ {
		c.checkExport(" --held", new(atomic.Int64))
	}
}

// For a moment after such a restore, a key has units that no record of its own range explains.
func TestHoldsAreListedWholeOrNotAtAllWhileARestorePartsCartsFromTheirKeys(t *testing.T) {
	t.Parallel()
	const open = 10_000
	source, archive := start(t, devcluster.Config{}), t.TempDir()
	source.verb("split m").prints()
	source.script("STOCK.SET apron 1000000 count -> OK")
	backup := source.follow(archive)
	source.verb("merge m").prints()
	doMany(t, source.goClient(), open, func(name string) client.Op {
		return client.CartReserve(name, 1, time.Hour, client.Line{Key: "apron", Quantity: 1})
	})
	awaitArchived(t, archive)
	must(t, backup.Process.Kill())
	source.Close()

	c := start(t, devcluster.Config{})
	shop := c.goClient()
	keepSending(t, 3, func(ctx context.Context, _ string) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		for hold, err := range shop.Holds(ctx, "apron", "", 1) {
			if err == nil && hold.Hold != "m000000" {
				return fmt.Errorf("the listing begins with %+v", hold)
			}
		}
		return nil
	})
	c.verb("restore " + archive).prints("Restored 2 ranges")
	c.script("STOCK.HOLDS apron LIMIT 1 -> [[m000000 1 -1]]")
	c.verify()
}
