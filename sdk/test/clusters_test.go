//go:build sdk

package test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

// secureCluster is one node with certificates.
type secureCluster struct {
	*devcluster.Node
	caFile, adminCerts string
}

// makeCertificates returns the folders of a new authority, and of a node's and an admin's certificates.
func makeCertificates(t *testing.T) (ca, node, admin string) {
	dir := t.TempDir()
	ca, node, admin = filepath.Join(dir, "ca"), filepath.Join(dir, "node"), filepath.Join(dir, "admin")
	larch(t, "cert", "ca", "--ca", ca)
	larch(t, "cert", "node", "--ca", ca, "--out", node, "127.0.0.1")
	larch(t, "cert", "admin", "--ca", ca, "--out", admin, "ann")
	return ca, node, admin
}

func startSecure(t *testing.T) secureCluster {
	ca, node, admin := makeCertificates(t)
	c := devtest.Start(t, devcluster.Config{Nodes: 1, Certs: node})
	return secureCluster{c.Node(0), filepath.Join(ca, "ca.crt"), admin}
}

func (c secureCluster) token(t *testing.T, args ...string) string {
	return larch(t, append(append([]string{"token"}, args...), "--addr", c.Addr, "--certs", c.adminCerts)...)
}

func TestTLSAndTokens(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		c, otherCA := startSecure(t), t.TempDir()
		larch(t, "cert", "ca", "--ca", otherCA)
		token := c.token(t, "create", "till", "--role", "write", "--prefix", "kettle")
		connect := func(address, caFile, token string) *driver {
			return f.start(t, settings{Addresses: []string{address}, CAFile: caFile, Token: token})
		}
		d := connect(c.Resp, c.caFile, token+"\n") // as it is read from a file
		d.expect(add, result(1))
		d.expect(call("stock_add", "cup", 1, "d1"), failure("NOPERM"))

		connect(c.Resp, c.caFile, "").expect(add, failure("NOAUTH"))
		if o := connect(c.Resp, c.caFile, token+"x").expect(add, failure("NOAUTH")); strings.Contains(o.String(), token) {
			t.Errorf("the error shows the token: %v", o)
		}
		connect(c.Resp, filepath.Join(otherCA, "ca.crt"), token).expect(add, failure("ERR"))
		if o := connect(c.Resp, "", "").expect(add, failure("ERR")); !strings.Contains(o.String(), "needs TLS") {
			t.Errorf("the error does not say that the port needs TLS: %v", o)
		}

		c.token(t, "revoke", "till")
		d.expect(call("stock_get", "kettle"), failure("NOAUTH"))
	})
}

func TestTwoClustersAreNeverMixed(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		ours, other := devtest.Start(t, devcluster.Config{Nodes: 1}), devtest.Start(t, devcluster.Config{Nodes: 1})
		addresses := []string{other.Node(0).Resp, ours.Node(0).Resp}
		f.start(t, settings{Addresses: addresses}).expect(add, failure("OTHERCLUSTER"))

		var status object
		decode(t, []byte(larch(t, "status", "--json", "--addr", ours.Node(0).Addr)), &status)
		id := status["cluster"].(string)
		f.start(t, settings{Addresses: addresses[:1], ClusterID: id}).expect(add, failure("OTHERCLUSTER"))
		d := f.start(t, settings{Addresses: addresses, ClusterID: id, TimeoutMs: 2 * shortMs})
		d.expect(add, result(1))
		ours.Node(0).Kill()
		d.expect(call("stock_get", "kettle"), failure("TRYAGAIN"))
		if stock, err := dial(t, other).StockGet(t.Context(), "kettle"); err != nil || stock.OnHand != 0 {
			t.Errorf("the other cluster has %v, %v", stock, err)
		}
	})
}

func TestALongBatchAndItsFeed(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		const keys = 6000 // Their commands need several pipelines.
		d := f.start(t, settings{Addresses: redisPorts(devtest.Start(t, devcluster.Config{Nodes: 1}))})
		cursor := d.do(call("feed_start", "", ""))["result"]
		var requests []request
		var want []string
		for i := range keys {
			key := fmt.Sprint("key", i)
			requests = append(requests, call("stock_add", key, i+1, "d"), call("stock_get", key))
			want = append(want, result(i+1), result(fmt.Sprintf(`{"on_hand": %d}`, i+1)))
		}
		d.expect(batch(requests...), results(want...))

		read := d.do(request{Call: "feed", Args: []any{cursor}, Options: object{"limit": 700}, Events: keys})
		events, _ := read["result"].([]any)
		seen := map[any]bool{}
		for _, event := range events {
			seen[event.(object)["key"]] = true
		}
		if len(events) != keys || len(seen) != keys {
			t.Errorf("the feed gave %d events of %d keys, want %d: %v", len(events), len(seen), keys, read)
		}
	})
}

// The shoppers believe the client: a write counts if it succeeded, and not if its error says that it was not applied.
// Only after UNKNOWN do they repeat it, as the error tells them to.
func TestCheckoutUnderKillsAndPauses(t *testing.T) {
	const products, shoppers, firstCount = 6, 8, 20
	eachForm(t, func(t *testing.T, f form) {
		c := devtest.Start(t, devcluster.Config{})
		larch(t, "split", "product2", "product4", "product", "--addr", strings.Join(c.Addrs(), ","))
		d := f.start(t, settings{Addresses: redisPorts(c), TimeoutMs: 3000})
		var expected [products]atomic.Int64
		var sales, failures atomic.Int64
		product := func(i int) string { return fmt.Sprint("product", i) }
		// send repeats a write until it is known to have been applied or not.
		send := func(r request) (applied bool) {
			for doubted := false; !t.Failed(); doubted = true {
				switch o := d.do(r); o.code() {
				case "OK":
					return true
				case "INSUFFICIENT":
					return false
				case "TRYAGAIN", "UNKNOWN":
					if failures.Add(1); o.code() == "TRYAGAIN" && !doubted {
						return false
					}
				default:
					t.Errorf("%v: %v", r, o)
				}
			}
			return false
		}
		for i := range products {
			if send(call("stock_add", product(i), firstCount, "first")) {
				expected[i].Store(firstCount)
			}
		}

		var stop atomic.Bool
		var crowd sync.WaitGroup
		defer func() { // After a failure, the shoppers must end before the test does.
			stop.Store(true)
			crowd.Wait()
		}()
		for shopper := range shoppers {
			crowd.Go(func() {
				for n := 0; !stop.Load(); n++ {
					id, a, b := fmt.Sprint("cart/", shopper, "/", n), rand.N(products), rand.N(products)
					if send(call("stock_add", product(a), 2, "delivery/"+id)) {
						expected[a].Add(2)
					}
					lines := [][]any{{product(a), 1}, {product(b), 2}}
					if !send(call("cart_reserve", id, 1, 3_600_000, lines)) {
						continue
					}
					if send(call("cart_commit", id, 1)) {
						expected[a].Add(-1)
						expected[b].Add(-2)
						sales.Add(1)
						continue
					}
					for !t.Failed() && !send(call("cart_release", id)) {
					}
				}
			})
		}
		awaitMore := func(what string, count *atomic.Int64) {
			before := count.Load()
			eventually(t, func() error {
				if count.Load() < before+shoppers {
					return fmt.Errorf("%s have stopped at %d", what, count.Load())
				}
				return nil
			})
		}
		for _, n := range c.Nodes() { // Whichever node the client is using, its turn comes.
			awaitMore("sales", &sales)
			n.Kill()
			awaitMore("sales", &sales)
			must(t, n.Start(t.Context()))
			awaitMore("sales", &sales)
			n.Pause()
			awaitMore("sales", &sales)
			n.Resume()
		}
		c.Node(0).Pause() // Without a majority, calls run out of time, and their errors are put to the test.
		c.Node(1).Pause()
		awaitMore("failures", &failures)
		c.Node(0).Resume()
		c.Node(1).Resume()
		awaitMore("sales", &sales)
		stop.Store(true)
		crowd.Wait()

		t.Logf("%d sales, and %d calls that ran out of time", sales.Load(), failures.Load())
		goClient := dial(t, c)
		for i := range products {
			stock, err := goClient.StockGet(t.Context(), product(i))
			if want := (client.Stock{OnHand: expected[i].Load()}); err != nil || stock != want {
				t.Errorf("%s has %+v, %v; want %+v", product(i), stock, err, want)
			}
		}
	})
}
