package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

func TestStockCommands(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script(`
		STOCK.GET k                     -> [0 0]
		STOCK.ADD k 10 a1               -> 10
		STOCK.ADD k 10 a1               -> 10
		STOCK.ADD k 11 a1               -> CONFLICT
		STOCK.ADD other 3 a1            -> 3
		STOCK.RESERVE k a1 1 600000     -> CONFLICT

		STOCK.RESERVE k h1 4 600000     -> 6
		STOCK.RESERVE k h1 4 600000     -> 6
		STOCK.RESERVE k h1 5 600000     -> CONFLICT
		STOCK.RESERVE k big 7 600000    -> INSUFFICIENT
		STOCK.ADD k -7 a2               -> INSUFFICIENT
		STOCK.SET k 3 s1                -> INSUFFICIENT
		STOCK.GET k                     -> [10 4]

		A refusal is remembered even once there is enough.
		STOCK.ADD k 90 a3               -> 100
		STOCK.RESERVE k big 7 600000    -> INSUFFICIENT
		STOCK.ADD k -7 a2               -> INSUFFICIENT
		STOCK.COMMIT k big              -> NOHOLD
		STOCK.RELEASE k big             -> OK

		STOCK.SET k 50 s2 IFEQ 99       -> MISMATCH
		STOCK.SET k 50 s3 IFEQ 100      -> OK
		STOCK.SET k 20 s4               -> OK
		STOCK.SET k 50 s3 IFEQ 100      -> OK
		STOCK.GET k                     -> [20 4]

		A hold ends once.
		STOCK.COMMIT k h1               -> OK
		STOCK.COMMIT k h1               -> OK
		STOCK.RELEASE k h1              -> COMMITTED
		STOCK.RESERVE k h1 4 600000     -> 6
		STOCK.GET k                     -> [16 0]
		STOCK.RESERVE k h2 1 600000     -> 15
		STOCK.RELEASE k h2              -> OK
		STOCK.RELEASE k h2              -> OK
		STOCK.COMMIT k h2               -> RELEASED

		A release that comes first wins; a commit that comes first leaves no trace.
		STOCK.RELEASE k h3              -> OK
		STOCK.RESERVE k h3 1 600000     -> RELEASED
		STOCK.COMMIT k h4               -> NOHOLD
		STOCK.RESERVE k h4 2 600000     -> 14
		STOCK.RESERVE k h5 3 600000     -> 11
		STOCK.GET k                     -> [16 5]
		STOCK.HOLDS other               -> []
	`)
	for command, want := range map[string][]string{
		"STOCK.HOLDS k":          {"h4 2", "h5 3"},
		"STOCK.HOLDS k LIMIT 1":  {"h4 2"},
		"STOCK.HOLDS k AFTER h4": {"h5 3"},
	} {
		got := c.line(command)
		holds := strings.Split(strings.Trim(got, "[]"), "] [")
		for i := range max(len(holds), len(want)) {
			if len(holds) != len(want) || !strings.HasPrefix(holds[i], want[i]+" ") {
				t.Fatalf("%s: got %s, want %v with their times", command, got, want)
			}
		}
	}
	c.verify()
}

func TestPlainCommands(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Flags: plainCounters})
	c.verb("split b n").prints()
	c.script(`
		GET a                 -> nil
		SET a 1 XX            -> nil
		SET a 1 NX            -> OK
		SET a 2 NX            -> nil
		SET a 3 XX            -> OK
		SET a 4 IFEQ 2        -> nil
		SET a 4 IFEQ 3        -> OK
		GET a                 -> 4
		SET z last            -> OK

		INCR n                -> 1
		INCRBY n 10           -> 11
		DECR n                -> 10
		DECRBY n 15           -> -5
		INCR z                -> ERR

		MGET a missing n z    -> [4 <nil> -5 last]
		EXISTS a missing z    -> 2
		STOCK.ADD c 7 id      -> 7
		RANGE "" ""           -> [[a 4] [c [7 0]] [n -5] [z last]]
		RANGE b z             -> [[c [7 0]] [n -5]]
		RANGE a "" LIMIT 2    -> [[a 4] [c [7 0]]]

		DEL a missing z       -> 2
		GET a                 -> nil
		RANGE "" ""           -> [[c [7 0]] [n -5]]
	`)
	c.verify()
}

func TestDataVerbs(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.verb("stock add k 10 a1").prints("10 on hand")
	c.verb("stock add k 10 a1").prints("10 on hand")
	c.verb("stock add k -2").prints("8 on hand")
	c.verb("stock set k 9 --if-eq 7").fails("MISMATCH")
	c.verb("stock set k 9 --if-eq 8").prints("9 on hand")
	c.verb("stock reserve k h1 4").prints("5 available")
	c.verb("stock reserve k h2 1 --ttl 1h").prints("4 available")
	c.verb("stock reserve k h3 5").fails("INSUFFICIENT")
	c.verb("stock extend k h2 --ttl 3h").prints("3h")
	c.verb("stock extend k h3").fails("NOHOLD")
	c.verb("stock del k").fails("INSUFFICIENT")
	c.verb("stock holds k").prints("h1", "h2", "2h5")
	c.verb("stock add gone 1").prints("1 on hand")
	c.verb("stock del gone d1 --json").prints(`{"deleted":true,"id":"d1"}`)
	if export := c.verb("export").prints("k,9"); strings.Contains(export.stdout, "gone") {
		t.Errorf("the export lists a deleted record:\n%s", export.stdout)
	}
	c.verb("stock commit k h1").prints("committed")
	c.verb("stock release k h2").prints("released")
	c.verb("stock get k --json").prints(`{"held":0,"on_hand":5}`)

	c.verb("put a hello").prints("stored")
	c.verb("put a again --if-absent").fails("not stored")
	c.feed("two\nlines", "put b -").prints("stored")
	if got := c.verb("get a").prints().stdout; got != "hello" {
		t.Errorf("larch get printed %q", got)
	}
	c.verb("incr n -3").prints("-3")
	c.verb("scan").prints("a\thello\nb\t\"two\\nlines\"\nk\t5 on hand, 0 held, 5 available\nn\t-3\n")
	c.verb("scan b --limit 1 --json").prints(`{"key":"b","value":"two\nlines"}`)
	c.verb("del a").prints("deleted")
	c.verb("exists a").prints("false")
	c.verb("get a").fails("no value")

	c.verb("stock add k\xff 5 a1").prints("5 on hand")
	c.verb("stock add k\xfe 7 a2").prints("7 on hand")
}

func TestHoldsExpireNoSoonerThanTheirTTL(t *testing.T) {
	t.Parallel()
	const ttl = 2 * time.Second
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 10 a -> 10")
	began := time.Now()
	c.script(fmt.Sprintf("STOCK.RESERVE k h 3 %d -> 7", ttl.Milliseconds()))
	c.verb("split k").prints()
	c.await("STOCK.GET k", "[10 0]") // only reads, so it is the range's own timer that acts
	if took := time.Since(began); took < ttl {
		t.Errorf("a hold of %v expired after %v", ttl, took)
	}
	c.script(fmt.Sprintf(`
		STOCK.HOLDS k          -> []
		STOCK.COMMIT k h       -> EXPIRED
		STOCK.RELEASE k h      -> OK
		STOCK.COMMIT k h       -> EXPIRED
		STOCK.RESERVE k h 3 %d -> EXPIRED
		STOCK.GET k            -> [10 0]
	`, ttl.Milliseconds()))
	c.verify()
}

func TestAnExtensionOutlastsItsReserveAndEveryNode(t *testing.T) {
	t.Parallel()
	inTime(t, 4*time.Second, extensionOutlasts)
}

func extensionOutlasts(t *testing.T, ttl time.Duration) (staged bool) {
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 10 a -> 10")
	reserve, began := fmt.Sprintf("STOCK.RESERVE k long 3 %d", ttl.Milliseconds()), time.Now()
	c.script(reserve + " -> 7")
	if c.line("STOCK.EXTEND k long 600000") == "EXPIRED" && time.Since(began) > ttl {
		return false
	}
	c.script(fmt.Sprintf(`
		STOCK.EXTEND k long 1       -> OK
		STOCK.RESERVE k short 2 %d  -> 5
	`, ttl.Milliseconds()))
	c.verb("split k").prints()
	c.killAll()
	c.await("STOCK.GET k", "[10 3]") // the later hold has expired, so the first would have
	c.script(reserve + ` -> 7
		STOCK.RESERVE k long 3 600000  -> CONFLICT
		STOCK.EXTEND k short 600000    -> EXPIRED
		STOCK.EXTEND k none 600000     -> NOHOLD
		STOCK.EXTEND k long 0          -> ERR
		STOCK.COMMIT k long            -> OK
		STOCK.EXTEND k long 600000     -> COMMITTED
		STOCK.GET k                    -> [7 0]
	`)
	c.verify()
	return true
}

func TestADeletedRecordIsGoneAndItsIDsAreNot(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	const story = `
		STOCK.ADD k 10 a               -> 10
		STOCK.RESERVE k sold 3 600000  -> 7
		STOCK.RESERVE k left 1 600000  -> 6
		STOCK.DEL k early              -> INSUFFICIENT
		STOCK.COMMIT k sold            -> OK
		STOCK.RELEASE k left           -> OK
		STOCK.DEL k early              -> INSUFFICIENT
		STOCK.DEL k delist             -> OK
		STOCK.DEL k a                  -> CONFLICT
		STOCK.RELEASE k sold           -> COMMITTED
		STOCK.EXTEND k left 1000       -> RELEASED
	`
	const gone = `
		STOCK.GET k  -> [0 0]
		EXISTS k     -> 0
		RANGE "" ""  -> []
	`
	c.script(story + gone)
	c.verb("split k").prints()
	c.killAll()
	repeated := strings.Replace(story, "-> 6", "-> RELEASED", 1)
	c.script(repeated + gone + "SET k plain -> OK" + repeated + `
		STOCK.DEL k new     -> WRONGTYPE
		GET k               -> plain
		DEL k               -> 1
		STOCK.ADD k 4 anew  -> 4
	` + repeated + "STOCK.GET k -> [4 0]")
	c.verify()
}

func TestIDsAreForgottenAfterTheWindow(t *testing.T) {
	t.Parallel()
	const window = 6 * time.Second
	c := start(t, devcluster.Config{Flags: []string{"--id-window", window.String()}})
	c.script(`
		STOCK.ADD held 5 a             -> 5
		STOCK.RESERVE held h 2 600000  -> 3
	`)
	began := time.Now()
	c.script("STOCK.ADD k 1 once -> 1")
	c.await("STOCK.ADD k 1 once", "2")
	if took := time.Since(began); took < window {
		t.Errorf("an id was forgotten after %v of a window of %v", took, window)
	}
	c.script(`
		A hold's id is remembered for as long as it lives.
		STOCK.RESERVE held h 2 600000  -> 3
		STOCK.GET held                 -> [5 2]
	`)
	c.verify()
}
