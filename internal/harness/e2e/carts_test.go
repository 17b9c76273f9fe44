package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
	larchpb "github.com/larchkv/larch/proto"
)

// Each store has a range, and a cart with a line in every store. One node's ranges are then lost, so the other
// has both lines without records and records without lines.
func TestRecoverReleasesStrayLinesAndNamesBrokenCarts(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 2, Replicas: 1})
	stores := strings.Fields("a b c d e f g h")
	forEach := func(script string) {
		t.Helper()
		for _, store := range stores {
			c.script(strings.ReplaceAll(script, "STORE", store))
		}
	}
	c.verb("split " + strings.Join(stores[1:], " ")).prints()
	forEach("STOCK.ADD STORE/k 100 first -> 100")
	forEach("CART.RESERVE STORE/cart 1 600000 " + strings.Join(stores, "/k 1 ") + "/k 1 -> OK")
	c.verb("verify").prints("with 64 lines stored apart")

	lost, kept := c.Node(1), c.Node(0)
	eventually(t, func() error {
		var ranges []adminclient.Range
		larch(t, "", "ranges", "--json", "--addr", kept.Addr).decode(&ranges)
		for _, n := range c.Nodes() {
			alone := func(r adminclient.Range) bool { return r.Leader == n.ID() && len(r.Replicas) == 1 }
			if !slices.ContainsFunc(ranges, alone) {
				return errors.New("the ranges have yet to be spread")
			}
		}
		return nil
	})
	lost.Kill()
	lost.Data = t.TempDir()
	spawn(t, lost)
	awaitLog(t, lost, "started")
	c.verb("recover --yes --empty-lost-keys "+briefSilence).
		prints("begin again empty", "has a stray line of 1", "is broken: it should hold 1")
	must(t, lost.AwaitReady(bounded(t)))

	// A run that finds the ranges recovered cannot know that the last one came as far as the carts.
	c.verb("recover").prints("nothing to recover", "is broken: it should hold 1")

	// The lost keys have no stock to reserve again, until it has been counted.
	c.verb("verify").fails("is broken", "--mend-carts")
	forEach("STOCK.SET STORE/k 100 count -> OK")
	var v adminclient.Verification
	c.verb("verify --mend-carts --json").decode(&v)
	survivors := slices.DeleteFunc(slices.Clone(stores), func(store string) bool {
		return c.line("CART.COMMIT "+store+"/cart 1") != "OK"
	})
	if !v.OK || len(survivors) == 0 || v.CartLines != int64(len(stores)*len(survivors)) {
		t.Errorf("the carts of %v have survived, and verify found %+v", survivors, v)
	}
	forEach(fmt.Sprintf("STOCK.GET STORE/k -> [%d 0]", 100-len(survivors)))
}

// loseAMajorityAfterASale sells a cart with a line on each of two keys, and leaves a cluster that needs larch recover.
// The survivor of one key's range has missed the whole cart. In the cart's name, MISSED and KEPT stand for those keys.
func loseAMajorityAfterASale(t *testing.T, cart string) (c *cluster, missed, kept string) {
	c = start(t, devcluster.Config{Nodes: 4})
	c.verb("split b c d e f g h").prints()
	stale, current := c.Node(0), c.Node(3)
	locate := func() error {
		var ranges []adminclient.Range
		c.verb("ranges --json").decode(&ranges)
		missed, kept = "", ""
		for _, r := range ranges {
			isOn := func(n *devcluster.Node) bool {
				return slices.ContainsFunc(r.Replicas, func(on adminclient.Replica) bool { return on.Node == n.ID() })
			}
			switch {
			case len(r.Replicas) != 3:
				return errors.New("a range is moving")
			case isOn(current):
				kept = r.Start + "/"
			default:
				missed = r.Start + "/"
			}
		}
		if missed == "" || kept == "" {
			return errors.New("the ranges have yet to be spread")
		}
		return nil
	}
	restartWith := func(tuning string) {
		for _, n := range c.Nodes() {
			n.Flags = append(n.Flags, "--tune", tuning)
		}
		c.killAll()
		for _, n := range c.Nodes() {
			must(t, n.AwaitReady(bounded(t)))
		}
	}
	for isPlaced := false; !isPlaced; isPlaced = locate() == nil {
		restartWith("still=false")
		eventually(t, locate)
		restartWith("still=true")
	}
	keys := strings.NewReplacer("MISSED", missed, "KEPT", kept)
	c.script(keys.Replace("STOCK.ADD MISSED 5 a -> 5\nSTOCK.ADD KEPT 5 a -> 5"))
	c.verify()
	stale.Kill()
	c.script(keys.Replace("CART.RESERVE " + cart + " 1 600000 MISSED 1 KEPT 1 -> OK\nCART.COMMIT " + cart + " 1 -> OK"))
	eventually(t, func() error {
		var ranges []adminclient.Range
		c.verb("ranges --json").decode(&ranges)
		replicas := ranges[slices.IndexFunc(ranges, func(r adminclient.Range) bool { return r.Start+"/" == kept })].Replicas
		own := replicas[slices.IndexFunc(replicas, func(r adminclient.Replica) bool { return r.Node == current.ID() })]
		if slices.ContainsFunc(replicas, func(r adminclient.Replica) bool { return r.Commit > own.Commit }) {
			return errors.New("the node that is to survive has yet to hear of the sale")
		}
		return nil
	})
	c.Node(1).Kill()
	c.Node(2).Kill()
	spawn(t, stale)
	eventually(t, func() error { return c.ports[0].Ping(t.Context()).Err() })
	return c, missed, kept
}

func TestRecoverCompletesTheSalesThatSomeKeysHaveLost(t *testing.T) {
	t.Parallel()
	c, missed, kept := loseAMajorityAfterASale(t, "KEPTcart")
	c.verb("recover --yes " + briefSilence).prints("Recovered")
	c.verb("recover").prints("nothing to recover")
	c.await("STOCK.GET "+missed, "[4 0]")
	c.script("STOCK.GET " + kept + " -> [4 0]")
}

func TestAClusterMendsItsCartsThoughLarchRecoverIsInterrupted(t *testing.T) {
	t.Parallel()
	const unfinished = "larch recover has not finished"
	c, missed, _ := loseAMajorityAfterASale(t, "KEPTcart")
	admin := c.Admin()
	defer admin.Close()
	interrupted := recovery.Run{ // it is larch recover, as far as the carts
		Cluster: admin.Everyone(t.Context(), false), Options: recovery.Options{Silence: 3 * time.Second},
		Confirm: func(*recovery.Proposal) bool { return true }, Say: func(string) {},
	}
	must(t, interrupted.Recover())
	c.await("STOCK.GET "+missed, "[4 0]")
	c.verb("recover").prints("nothing to recover", "has lost its part of that. It is applied again")
	c.awaitStatus("a finished recovery", func(s adminclient.Status) bool {
		return !strings.Contains(fmt.Sprint(s.Problems), unfinished)
	})
}

func TestRecoverListsAndEndsACartWhoseRecordHasLostItsSale(t *testing.T) {
	t.Parallel()
	c, missed, kept := loseAMajorityAfterASale(t, "MISSEDcart")
	cart := missed + "cart"
	c.verb("recover --yes "+briefSilence).prints("Recovered", fmt.Sprintf("cart %q has sold on [%q]", cart, kept))
	c.verb("verify").prints("has lost writes of 1 cart")
	c.verb("verify --json").prints("lost_carts", cart)

	const why = "larch recover may have lost writes of this cart"
	for _, repeat := range []string{"CART.RESERVE %[1]s 1 600000 %[2]s 1 %[3]s 1", "CART.COMMIT %[1]s 1", "CART.GET %[1]s"} {
		words := wordsOf(fmt.Sprintf(repeat, cart, missed, kept))
		eventually(t, func() error {
			if err := c.ports[0].Do(t.Context(), words...).Err(); !strings.HasPrefix(fmt.Sprint(err), "STALE") || !strings.Contains(err.Error(), why) {
				return fmt.Errorf("%v got %v", words, err)
			}
			return nil
		})
	}
	addr := c.Node(0).Addr
	till, err := client.Dial(t.Context(), []string{addr})
	must(t, err)
	defer till.Close()
	if err := till.CartCommit(t.Context(), cart, 1); !errors.Is(err, client.ErrStale) || !strings.Contains(err.Error(), why) {
		t.Errorf("the Go client got %v", err)
	}
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	_, err = larchpb.NewLarchClient(conn).CartCommit(t.Context(), &larchpb.CartSaleRequest{Cart: []byte(cart), Version: 1})
	if status.Code(err) != codes.OutOfRange || !strings.Contains(err.Error(), why) {
		t.Errorf("gRPC got %v", err)
	}
	c.await("STOCK.GET "+missed, "[5 0]")
	c.script("STOCK.GET " + kept + " -> [4 0]")
}
