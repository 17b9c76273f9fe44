package e2e

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/devcluster"
)

// In this script, @ stands for a prefix.
const sourcingScript = `
	STOCK.ADJUST @delivery @a 5 @m 3 @z 4 -> OK
	SET @plain text -> OK
	SOURCE @cart 1 LINE 4 FROM 2 @m @a -> [{@a 1} {@m 3}]
	STOCK.ADD @m 10 more -> 13
	SOURCE @cart 1 LINE 4 FROM 2 @m @a -> [{@a 1} {@m 3}]
	SOURCE @cart 1 LINE 4 FROM 2 @a @m -> CONFLICT
	STOCK.ADD @m -10 less -> 3
	SOURCE @cart 2 LINE 1 FROM 1 @z LINE 9 FROM 3 @none @m @a -> INSUFFICIENT line 2 has 8
	STOCK.MGET @a @m @z -> [[5 1] [3 3] [4 0]]
	SOURCE @cart 3 LINE 9 MIN 7 KEEP 2 FROM 2 @m @a -> INSUFFICIENT line 1 has 6
	SOURCE @cart 4 line 9 keep 2 min 6 from 2 @m @a LINE 1 MIN 0 FROM 1 @none -> [{@a 3} {@m 3}]
	SOURCE @cart 1 LINE 4 FROM 2 @m @a -> MISMATCH
	SOURCE @cart 5 LINE 9 MIN 0 FROM 2 @z @plain -> plain value (key 2 of line 1)
	SOURCE @cart 0 LINE 1 FROM 1 @a -> version of a cart must be at least 1
	SOURCE @cart 6 LINE 0 FROM 1 @a -> quantity of line 1 must be at least 1
	SOURCE @cart 6 LINE 1 MIN 2 FROM 1 @a -> minimum of line 1 must be from 0 to its quantity
	SOURCE @cart 6 LINE 1 FROM 1 @a LINE 1 FROM 2 @z @a -> name each key once
	CART.SELL @cart 6 @a 1 -> OK
	SOURCE @other 7 -> []
	SOURCE @zefused 1 LINE 5 FROM 1 @z -> INSUFFICIENT line 1 has 4
	LIST @ @~ 0 -> [{@cart 6} {@other 7} {@zefused 0}]
	LIST @ @~ 2 -> [{@cart 6} {@other 7}]
	LIST @other @zefused 0 -> [{@other 7}]
	LIST @other @cart 0 -> []
	CART.COMMIT @cart 6 -> OK
	CART.RELEASE @zefused -> OK
	SOURCE @cart 7 LINE 1 FROM 1 @a -> COMMITTED
	STOCK.MGET @a @m @z -> [[2 0] [0 0] [4 0]]
	LIST @ @~ 0 -> [{@other 7}]`

func TestSourcingAndListingByEveryInterface(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	var doors sync.WaitGroup
	for name, door := range c.sourcingDoors(nil, "", "") {
		c.verb(strings.ReplaceAll("split @b @d @n @y", "@", name+"/apart/")).prints()
		for _, prefix := range []string{name + "/together/", name + "/apart/"} {
			doors.Go(func() { c.tryDoor(door, strings.ReplaceAll(sourcingScript, "@", prefix)) })
		}
	}
	doors.Wait()
	for _, door := range c.sourcingDoors(nil, "", "") {
		c.tryDoor(door, "LIST - - 3 -> [{go/apart/other 7} {go/together/other 7} {grpc/apart/other 7}]")
	}
	c.verb("cart source c 1 line 9 min 1 from 1 go/apart/a").prints("reserved 2 of go/apart/a")
	c.verb("cart source c 2 line 1 from 2 go/apart/a").fails("in line 1, the count of keys after FROM is 2")
	c.verb("cart list c d").prints("c\tversion 1, with 14m")
	c.verify()
}

func TestTheLargestSourcingByEveryInterface(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("split 1 2").prints()
	var keys []string
	for i := range command.MaxCartLines {
		keys = append(keys, fmt.Sprintf("%03d%s", i, strings.Repeat("k", command.MaxKeyBytes-3)))
	}
	c.script("STOCK.ADJUST delivery " + strings.Join(keys, " 1 ") + " 1 -> OK")
	everything := "[{" + strings.Join(keys, " 1} {") + " 1}]"
	for name, door := range c.sourcingDoors(nil, "", "") {
		c.tryDoor(door, strings.Join([]string{
			"SOURCE " + name + " 1 LINE 1 FROM 1 " + strings.Join(keys, " LINE 1 FROM 1 ") + " -> " + everything,
			"SOURCE " + name + " 2 LINE 2 FROM 1 " + strings.Join(keys, " LINE 2 FROM 1 ") + " -> INSUFFICIENT line",
			"SOURCE " + name + " 3 LINE 256 FROM 256 " + strings.Join(keys, " ") + " -> " + everything,
			"CART.RELEASE " + name + " -> OK",
		}, "\n"))
	}
	c.verify()
}

// stockStores gives each of ten stores five units of a product, and returns the words that source from them in order.
func (c *cluster) stockStores(product string) (from string) {
	from = "FROM 10"
	for store := range 10 {
		key := fmt.Sprintf("s%d/%s", store, product)
		c.script("STOCK.ADD " + key + " 5 delivery -> 5")
		from += " " + key
	}
	return from
}

// rush sends 50 orders at once, through the interfaces in turn, and counts their answers.
func (c *cluster) rush(doors []sourcingDoor, name, line string) map[string]int {
	var mu sync.Mutex
	var orders sync.WaitGroup
	answers := map[string]int{}
	for order := range 50 {
		orders.Go(func() {
			cart := fmt.Sprintf("s%d/cart/%s%d", order%10, name, order)
			answer := c.definitely(func() ([]client.Line, error) { return doors[order%len(doors)].source(cart, 1, line) })
			if i := strings.Index(answer, "INSUFFICIENT"); i >= 0 {
				answer = strings.TrimSpace(answer[i:])
			}
			mu.Lock()
			defer mu.Unlock()
			answers[answer]++
		})
	}
	orders.Wait()
	return answers
}

// A refusal spends its version, so the repeats that definitely may send cannot turn one into a success.
func TestFiftyOrdersAtOnceShareTenStores(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("split s1/ s2/ s3/ s4/ s5/ s6/ s7/ s8/ s9/").prints()
	all := c.sourcingDoors(nil, "", "")
	doors := []sourcingDoor{all["go"], all["grpc"], all["redis"]}
	fromEach := func(product string, orders int, want map[string]int) map[string]int {
		for store := range 10 {
			want[fmt.Sprintf("[{s%d/%s 1}]", store, product)] = orders
		}
		return want
	}
	c.script("STOCK.ADD s3/pot 7 delivery -> 7")
	for name, drop := range map[string]struct {
		line string
		want map[string]int
	}{
		"all":  {"LINE 1 " + c.stockStores("cup"), fromEach("cup", 5, map[string]int{})},
		"keep": {"LINE 1 KEEP 2 " + c.stockStores("jug"), fromEach("jug", 3, map[string]int{"INSUFFICIENT line 1 has 0": 20})},
		"min":  {"LINE 2 MIN 0 KEEP 2 FROM 1 s3/pot", map[string]int{"[{s3/pot 2}]": 2, "[{s3/pot 1}]": 1, "[]": 47}},
	} {
		if got := c.rush(doors, name, drop.line); !maps.Equal(got, drop.want) {
			t.Errorf("%s: the orders got %v, want %v", drop.line, got, drop.want)
		}
	}
	c.script("STOCK.MGET s0/cup s9/cup s0/jug s9/jug s3/pot -> [[5 5] [5 5] [5 3] [5 3] [7 5]]")
	c.verify()
}

func TestSourcingHoldsThroughSplitsKillsAndARestore(t *testing.T) {
	t.Parallel()
	source, archive := start(t, devcluster.Config{}), t.TempDir()
	source.verb("split s3/ s6/").prints()
	backup := source.follow(archive)
	var mu sync.Mutex
	var clerks sync.WaitGroup
	var closing atomic.Bool
	var products []string
	allocations := map[string]string{} // by the command that got each
	for clerk := range 6 {
		clerks.Go(func() {
			for turn := 0; turn == 0 || !closing.Load(); turn++ {
				product := fmt.Sprint("p", clerk, "-", turn)
				from := source.stockStores(product)
				for order := range 6 { // the last gets only 5 of the 40 units that are not kept
					ask := fmt.Sprintf("CART.SOURCE s%d/%s/%d 1 3600000 LINE 7 MIN 1 KEEP 1 %s", order, product, order, from)
					got := source.line(ask)
					mu.Lock()
					allocations[ask], products = got, append(products, product)
					mu.Unlock()
				}
			}
		})
	}
	closeShop := func() { closing.Store(true); clerks.Wait() }
	defer closeShop()
	for i, change := range []string{"split s1/ s4/p s8/", "merge s3/", "split s2/ s5/"} {
		time.Sleep(300 * time.Millisecond)
		source.Node(i).Kill()
		spawn(t, source.Node(i))
		must(t, source.Node(i).AwaitReady(bounded(t)))
		eventually(t, func() error { return source.verb(change).err })
	}
	closeShop()
	awaitArchived(t, archive)
	must(t, backup.Process.Kill())
	restored := start(t, devcluster.Config{})
	restored.verb("restore " + archive).prints("Restored")

	for _, c := range []*cluster{source, restored} {
		for ask, first := range allocations {
			if got := c.line(ask); got != first || !strings.HasPrefix(first, "[[") {
				t.Fatalf("%s got %s at first, and then %s", ask, first, got)
			}
		}
		for _, product := range slices.Compact(slices.Sorted(slices.Values(products))) {
			keys := strings.ReplaceAll("s0/@ s1/@ s2/@ s3/@ s4/@ s5/@ s6/@ s7/@ s8/@ s9/@", "@", product)
			c.script(fmt.Sprint("STOCK.MGET ", keys, " -> ", slices.Repeat([]string{"[5 4]"}, 10)))
		}
		if listed := strings.Count(c.line(`CART.LIST "" ""`), "[s"); listed != len(allocations) {
			t.Errorf("%d of %d carts are listed", listed, len(allocations))
		}
		c.verify()
	}
}

// Each writer lists its cart as soon as it has been told of a change, whose note is then often still on its way.
func TestAListingHasEveryChangeThatWasAnswered(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("split d").prints()
	c.script("STOCK.ADD far 100000 delivery -> 100000")
	doors := c.sourcingDoors(nil, "", "")
	var writers sync.WaitGroup
	for _, name := range []string{"go", "grpc", "redis"} {
		writers.Go(func() {
			for version := 1; version <= 100 && !t.Failed(); version++ {
				cart := "c/" + name
				c.script(fmt.Sprintf("CART.RESERVE %s %d 3600000 far %[2]d -> OK", cart, version))
				got := c.definitely(func() ([]client.Line, error) { return doors[name].list("c/", "", 0) })
				if !strings.Contains(got, fmt.Sprintf("{%s %d}", cart, version)) {
					t.Errorf("after version %d of %s, the open carts are %s", version, cart, got)
				}
			}
		})
	}
	writers.Wait()
}

func TestSourcingWaitsForTheUpgradeToBeFinalized(t *testing.T) {
	t.Parallel()
	c := start(t, oldFolders(t, "stopped"))
	c.script("STOCK.ADD new/k 9 delivery -> 9\nCART.RESERVE new/cart 1 3600000 new/k 1 -> OK")
	doors := c.sourcingDoors(nil, "", "")
	for _, door := range doors {
		c.tryDoor(door, `SOURCE new/cart 2 LINE 2 FROM 1 new/k -> run larch upgrade finalize
			LIST new/ new0 0 -> [{new/cart 1}]`)
	}
	c.verb("upgrade finalize").prints()
	for _, door := range doors {
		c.tryDoor(door, "SOURCE new/cart 2 LINE 2 FROM 1 new/k -> [{new/k 2}]")
	}
}

func TestATokenSourcesAndListsOnlyWithinItsPrefix(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	for _, line := range []string{"stock add s1/k 9 d", "stock add s2/k 9 d", "cart reserve s2/cart 1 s2/k 1"} {
		c.verb(line + " --certs " + c.admin).prints()
	}
	doorsOf := func(grant string) map[string]sourcingDoor {
		token := c.token(grant)
		return c.sourcingDoors(c.tls(c.ca), token, "--certs "+c.ca+" --token "+token)
	}
	for _, door := range doorsOf("till --role checkout --prefix s1/") {
		c.tryDoor(door, `SOURCE s1/cart 1 LINE 1 FROM 2 s1/k s2/k -> unlike that of line 1
			SOURCE s1/cart 1 LINE 1 FROM 1 s1/k LINE 1 MIN 0 FROM 2 s1/j s2/k -> unlike that of line 2
			SOURCE s2/cart 2 LINE 1 FROM 1 s1/k -> whose names start with
			SOURCE s1/cart 1 LINE 1 FROM 2 s1/j s1/k -> [{s1/k 1}]
			LIST s1/ s10 0 -> [{s1/cart 1}]
			LIST s1/ - 0 -> the token allows only
			LIST s2/ s20 0 -> the token allows only
			LIST - s10 0 -> the token allows only`)
	}
	for _, door := range doorsOf("viewer --role read") {
		c.tryDoor(door, `SOURCE s1/cart 2 LINE 1 FROM 1 s1/k -> needs the checkout role
			LIST s1/ s10 0 -> [{s1/cart 1}]`)
	}
}
