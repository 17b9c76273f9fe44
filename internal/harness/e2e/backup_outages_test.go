package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// A courier delivers one unit to each of two keys in turn, and records when each command was sent and confirmed.
type courier struct {
	keys            [2]string
	sent, confirmed []time.Time
}

func (r *courier) deliver(c *cluster) {
	turn := len(r.sent)
	r.sent = append(r.sent, time.Now())
	if got := c.line(fmt.Sprintf("STOCK.ADD %s 1 d%d", r.keys[turn%2], turn)); got != fmt.Sprint(turn/2+1) {
		c.t.Errorf("delivery %d to %v was answered %s", turn, r.keys, got)
	}
	r.confirmed = append(r.confirmed, time.Now())
}

// judge requires a restore to have the deliveries up to some turn: all that were confirmed in time, and none sent later.
func (r *courier) judge(restored *cluster, to time.Time) {
	var counts [2]int
	for i, key := range r.keys {
		_, err := fmt.Sscanf(restored.line("STOCK.GET "+key), "[%d", &counts[i])
		must(restored.t, err)
	}
	upTo := func(times []time.Time) int {
		return sort.Search(len(times), func(i int) bool { return times[i].UnixMilli() > to.UnixMilli() })
	}
	all := counts[0] + counts[1]
	if inOrder := counts[1] == all/2; !inOrder || all < upTo(r.confirmed) || all > upTo(r.sent) {
		restored.t.Errorf("a restore to %v gives %v the counts %v; by then %d were confirmed, and %d sent",
			to, r.keys, counts, upTo(r.confirmed), upTo(r.sent))
	}
}

var quietStores = strings.Fields("k l m n o p q r s t u v w x y z")

func TestRestoresToRandomTimesAcrossOutages(t *testing.T) {
	t.Parallel()
	for seed, run := range []struct {
		splits  string // of the busy keys
		follows bool
	}{{"b c d", true}, {"b c d", false}, {"", false}} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			restoreAcrossOutages(t, rand.New(rand.NewPCG(uint64(seed), 0)), run.splits, run.follows)
		})
	}
}

func restoreAcrossOutages(t *testing.T, random *rand.Rand, splits string, follows bool) {
	const stock = 1_000_000
	source, archive := start(t, devcluster.Config{Nodes: 5}), t.TempDir()
	source.verb("split " + splits + " " + strings.Join(quietStores, " ")).prints()
	for _, store := range "abcd" {
		source.script(fmt.Sprintf("STOCK.SET %c/moved %d first -> OK", store, stock))
	}
	if source.verb("backup " + archive).prints(); follows {
		source.follow(archive)
	}

	var closing atomic.Bool
	var open sync.WaitGroup
	closeShop := func() { closing.Store(true); open.Wait() }
	defer closeShop()
	var couriers []*courier
	for _, stores := range []string{"ac", "bd", "cb", "da"} {
		r := &courier{keys: [2]string{stores[:1] + "/" + stores, stores[1:] + "/" + stores}}
		couriers = append(couriers, r)
		open.Go(func() {
			for turn := 0; !closing.Load(); turn++ {
				r.deliver(source)
				r.deliver(source)
				source.line(fmt.Sprintf("STOCK.ADJUST %s%d %c/moved -3 %c/moved 3", stores, turn, stores[0], stores[1]))
				time.Sleep(time.Duration(turn%8) * 20 * time.Millisecond) // too slow for a range to split by its load
			}
		})
	}
	var times []time.Time
	// passTime waits, and picks a moment of the wait to restore.
	passTime := func(d time.Duration) {
		times = append(times, time.Now().Add(time.Duration(random.Int64N(int64(d)))))
		time.Sleep(d)
	}
	for outage := range 3 {
		time.Sleep(6 * time.Second) // for the quiet ranges to come to rest, and their logical times to fall behind
		passTime(time.Second)
		source.returnUnevenly(random, outage, passTime)
	}
	closeShop()
	source.verb("backup " + archive).prints()
	source.Close()

	for _, to := range times {
		c := start(t, devcluster.Config{Nodes: 1})
		c.verb("restore " + archive + " --to " + to.Format(time.RFC3339Nano)).prints()
		for _, r := range couriers {
			r.judge(c, to)
		}
		eventually(t, func() error {
			if moved, moving := c.total("moved"); moved != 4*stock || moving != 0 {
				return fmt.Errorf("a restore to %v has %d units, with %d on their way", to, moved, moving)
			}
			return nil
		})
		c.Close()
	}
}

// returnUnevenly takes every node down, in odd outages one of them by a pause, through which its cluster time runs on.
// Two that have no replica of the first range come back before the rest, and are offered a write for each quiet range.
func (c *cluster) returnUnevenly(random *rand.Rand, outage int, passTime func(time.Duration)) {
	var ranges []adminclient.Range
	c.verb("ranges --json").prints().decode(&ranges)
	busy := ranges[slices.IndexFunc(ranges, func(r adminclient.Range) bool { return r.End != "" })]
	var order []int
	for _, i := range random.Perm(len(c.Nodes())) {
		if slices.ContainsFunc(busy.Replicas, func(r adminclient.Replica) bool { return r.Node == c.Node(i).ID() }) {
			order = append(order, i)
		} else {
			order = slices.Insert(order, 0, i)
		}
	}
	killed, sleepers := order[:len(order)-outage%2], order[len(order)-outage%2:]
	for _, i := range sleepers {
		c.Node(i).Pause()
	}
	for _, i := range killed {
		c.Node(i).Kill()
	}
	var writers sync.WaitGroup
	for _, i := range killed[:2] {
		must(c.t, c.Node(i).Spawn())
	}
	time.Sleep(time.Second)
	for _, store := range quietStores {
		writers.Go(func() { c.ports[killed[0]].Do(c.t.Context(), "STOCK.ADD", store+"/tea", 1, outage) })
	}
	passTime(3 * time.Second)
	for _, i := range killed[2:] {
		must(c.t, c.Node(i).Spawn())
	}
	passTime(2 * time.Second)
	for _, i := range sleepers {
		c.Node(i).Resume()
	}
	writers.Wait()
	c.total("moved") // which waits until the busy ranges serve
}

// A node that slept through an outage makes cluster time jump when it wakes, here while a backup is ending.
func TestABackupIsNotDatedBeforeItsWrites(t *testing.T) {
	t.Parallel()
	c, archive := start(t, devcluster.Config{Nodes: 3}), t.TempDir()
	c.script("STOCK.ADD k 50 delivery -> 50")
	c.verify()
	c.Node(2).Pause()
	c.Node(0).Kill()
	c.Node(1).Kill()
	time.Sleep(20 * time.Second)
	spawn(t, c.Node(0), c.Node(1))
	beforeMistake := time.Now()
	eventually(t, func() error { return c.ports[0].Do(t.Context(), "STOCK.SET", "k", 0, "mistake").Err() })

	backup, _ := c.begin("backup " + archive)
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(archive, "files"))
		return err
	})
	c.Node(2).Resume()
	must(t, backup.Wait())
	var view struct{ Covered []struct{ From time.Time } }
	larch(t, "", "restore", "--dry-run", "--json", archive).prints().decode(&view)
	if from := view.Covered[0].From; from.Before(beforeMistake) {
		t.Errorf("the backup has a write from after %v, and claims to cover %v", beforeMistake, from)
	}
}
