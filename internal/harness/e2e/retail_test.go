package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/devcluster"
	larchpb "github.com/larchkv/larch/proto"
)

func wordsOf(line string) (words []any) {
	for word := range strings.FieldsSeq(line) {
		words = append(words, word)
	}
	return words
}

// inFull returns a reply, or the whole text of an error.
func inFull(reply *redis.Cmd) string {
	if err := reply.Err(); err != nil {
		return err.Error()
	}
	return fmt.Sprint(reply.Val())
}

// ask sends a command that is safe to repeat until it has a definite answer.
func ask(t *testing.T, port *redis.Client, line string) (answer string) {
	t.Helper()
	eventually(t, func() error {
		answer = inFull(port.Do(t.Context(), wordsOf(line)...))
		if strings.HasPrefix(answer, "TRYAGAIN") || strings.HasPrefix(answer, "UNKNOWN") {
			return errors.New(answer)
		}
		return nil
	})
	return answer
}

func TestTheRecipesWorkAsWritten(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/recipes.md")
	must(t, err)
	steps := regexp.MustCompile(`(?m)^> (.*)\n(.*)$`).FindAllStringSubmatch(string(page), -1)
	if len(steps) < 20 {
		t.Fatalf("found only %d commands on the page", len(steps))
	}
	c := start(t, devcluster.Config{})
	for _, protocol := range []int{2, 3} {
		prefix := fmt.Sprintf("resp%d/", protocol)
		apart := strings.NewReplacer(" s1", " "+prefix+"s1", "[s1", "["+prefix+"s1", " transfer/", " "+prefix+"transfer/")
		c.verb(apart.Replace("split s17/cup s17/kettle s18/")).prints()
		port := redis.NewClient(&redis.Options{Addr: c.Node(protocol - 1).Resp, Protocol: protocol})
		defer port.Close()
		for _, step := range steps {
			if got := ask(t, port, apart.Replace(step[1])); got != apart.Replace(step[2]) {
				t.Fatalf("in RESP%d, %s: got %s, want %s", protocol, step[1], got, step[2])
			}
		}
	}
	c.verify()
}

func TestCartsAndStatusesKeepTheirPlacesInAPipeline(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 9 a -> 9")
	var largest, listed []string
	for i := range command.MaxCartLines {
		key := fmt.Sprintf("%0*d", command.MaxKeyBytes, i)
		largest, listed = append(largest, key+" 1"), append(listed, "["+key+" 1]")
	}
	c.script("STOCK.ADJUST delivery " + strings.Join(largest, " ") + " -> OK")
	steps := [][2]string{
		{"STOCK.STATUS k h", redis.Nil.Error()}, {"STOCK.RESERVE k h 1 600000", "8"}, {"STOCK.STATUS k h", "HELD"},
		{"STOCK.STATUS k a", "APPLIED"}, {"STOCK.RELEASE k h", "OK"}, {"STOCK.STATUS k h", "RELEASED"},
		{"STOCK.RESERVE k big 10 600000", "INSUFFICIENT 9 available"}, {"STOCK.STATUS k big", "REFUSED"},

		{"CART.GET k", redis.Nil.Error()}, {"CART.RESERVE k 1 600000 " + largest[0], "OK"},
		{"CART.RESERVE k 2 600000 " + strings.Join(largest, " "), "OK"}, {"CART.COMMIT k 2", "OK"},
		{"CART.GET k", fmt.Sprint("[COMMITTED 2 2 0 ", listed, "]")}, {"STOCK.GET k", "[9 0]"},
	}
	pipe := c.ports[1].Pipeline()
	for _, step := range steps {
		pipe.Do(t.Context(), wordsOf(step[0])...)
	}
	replies, _ := pipe.Exec(t.Context())
	for i, step := range steps {
		if got := inFull(replies[i].(*redis.Cmd)); got != step[1] {
			t.Errorf("%.40s: got %.80s, want %.80s", step[0], got, step[1])
		}
	}
}

func TestRetailVerbs(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1})
	c.verb("stock add a,1 9 d").prints("9 on hand")
	c.verb("stock adjust move a,1 -4 b 4 --json").prints(`{"adjusted":true}`)
	c.verb("cart reserve c 1 a,1 2 b 5").fails("INSUFFICIENT line 2 has 4")
	c.verb("cart reserve c 2 a,1 2 b").fails("no number follows b")
	c.verb("cart reserve c 2 a,1 2 b 3").prints("reserved")
	c.verb("cart extend c --ttl 2200h").fails("milliseconds (90 days)")
	c.verb("cart extend c --ttl 3h").prints("extended")
	c.verb("cart sell c 3 b 1").prints("sold")
	c.verb("cart get c").prints("OPEN at version 3", "a,1")
	c.verb("stock holds b").prints("as its cart")
	c.verb("stock add b -2 till --force").prints("2 on hand")
	c.verb("stock get b").prints("2 on hand, 2 held, 0 available, 1 short")
	c.verb("stock status b till").prints("APPLIED")
	c.verb("stock status b other --json").prints(`{"status":null}`)
	c.verb("stock set b 0 --force").prints("counted 0")
	c.verb("cart commit c 2").fails("MISMATCH")
	c.verb("cart commit c 3").prints("committed")
	c.verb("cart release c").fails("COMMITTED")
	c.verb("cart get c --json").prints(`"lines":[{"key":"a,1","qty":2},{"key":"b","qty":2}]`, `"state":"COMMITTED"`)
	c.verb("stock adjust bytes k\xff 5 k\xfe 7").prints("adjusted")
	c.verb("stock get k\xff").prints("5 on hand")
	c.verb("cart get d").fails("no cart")
	c.verb("stock mget a,1 b --json").prints(
		`[{"held":0,"key":"a,1","on_hand":3},{"held":0,"key":"b","on_hand":0,"shortfall":2}]`)

	c.verb("stock reserve b h 1").fails("INSUFFICIENT 0 available")
	page, err := http.Get("http://" + c.Node(0).HTTP + "/metrics")
	must(t, err)
	defer page.Body.Close()
	metrics, err := io.ReadAll(page.Body)
	must(t, err)
	for code, count := range map[string]int{"INSUFFICIENT": 2, "MISMATCH": 1, "COMMITTED": 1, "EXPIRED": 0} {
		series := fmt.Sprintf("larch_writes_refused_total{code=%q} %d\n", code, count)
		if !strings.Contains(string(metrics), series) {
			t.Errorf("the metrics lack %s", series)
		}
	}
}

func TestRetailByGRPCAndUnderACheckoutsToken(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	api := larchpb.NewLarchClient(c.grpc(c.admin, ""))
	retailByGRPC(t, api)

	ctx, token := t.Context(), c.token("till --role checkout --prefix s/")
	// Each attempt has a new connection. On the same one, a refusal would not settle an attempt that had timed out.
	port := redis.NewClient(&redis.Options{
		Addr: c.Node(2).Resp, TLSConfig: c.tls(c.ca), Password: token, ConnMaxLifetime: time.Nanosecond,
	})
	defer port.Close()
	for _, line := range []string{
		"STOCK.SET s/a 0 i", "STOCK.ADD s/a -1 i FORCE", "STOCK.DEL s/a i", "STOCK.ADJUST s/t s/a -1", "SET s/p v",
		"CART.RESERVE cart 1 600000 s/a 1", "CART.RESERVE s/cart 1 600000 s/a 1 t/b 1",
		"CART.GET s/wide", "CART.COMMIT s/wide 2", "CART.COMMIT s/wide 2 s/a 1", "CART.SELL s/wide 3 s/a 1",
		"CART.RELEASE s/wide", "CART.EXTEND s/wide 1000", "CART.RESERVE s/wide 3 1000 s/a 1", "CART.GET s/move",
	} {
		if got := ask(t, port, line); !strings.HasPrefix(got, "NOPERM ") {
			t.Errorf("%s: %s", line, got)
		}
	}
	narrow := larchpb.NewLarchClient(c.grpc(c.ca, token))
	if got := second(narrow.CartRelease(ctx, &larchpb.CartRequest{Cart: []byte("s/wide")})); got != "NOPERM" {
		t.Errorf("a release by gRPC: %s", got)
	}
	till, err := client.Dial(ctx, c.Addrs(), client.WithTLS(c.tls(c.ca)), client.WithToken(token))
	must(t, err)
	defer till.Close()
	if got := verdict(till.CartRelease(ctx, "s/wide")); got != "NOPERM" {
		t.Errorf("a release by the Go client: %s", got)
	}
	for _, cart := range []string{"s/order-1", "s/order-2"} {
		must(t, till.CartReserve(ctx, cart, 1, time.Hour, client.Line{Key: "s/a", Quantity: 1}))
		must(t, till.CartCommit(ctx, cart, 1))
	}
	if got := ask(t, port, "STOCK.GET s/a"); got != "[2 1]" {
		t.Errorf("after two sales, and with the wide cart still open: %s", got)
	}
	_, err = api.CartCommit(ctx, &larchpb.CartSaleRequest{Cart: []byte("s/wide"), Version: 2})
	must(t, err)
}

// retailByGRPC leaves the cart s/wide open at version 2. It holds one of the four of s/a, and some of t/b.
func retailByGRPC(t *testing.T, api larchpb.LarchClient) {
	ctx, a, b, cart, id := t.Context(), []byte("s/a"), []byte("t/b"), []byte("s/wide"), []byte("id")
	lines := func(ofA, ofB int64) []*larchpb.Line {
		return []*larchpb.Line{{Key: a, Quantity: ofA}, {Key: b, Quantity: ofB}}
	}
	succeeds := func(_ proto.Message, err error) {
		t.Helper()
		must(t, err)
	}
	succeeds(api.StockAdd(ctx, &larchpb.StockAddRequest{Key: a, Delta: 9, Id: id}))
	succeeds(api.StockAdjust(ctx, &larchpb.StockAdjustRequest{Name: []byte("s/move"), Lines: lines(-4, 4)}))
	succeeds(api.CartReserve(ctx, &larchpb.CartReserveRequest{Cart: cart, Version: 1, TtlMs: 1e5, Lines: lines(2, 3)}))
	succeeds(api.CartExtend(ctx, &larchpb.CartExtendRequest{Cart: cart, TtlMs: 1e7}))
	succeeds(api.CartSell(ctx, &larchpb.CartSaleRequest{Cart: cart, Version: 2, Lines: lines(1, 1)}))
	succeeds(api.StockSet(ctx, &larchpb.StockSetRequest{Key: b, Count: new(int64), Id: []byte("count"), Force: true}))
	succeeds(api.StockAdd(ctx, &larchpb.StockAddRequest{Key: b, Delta: -1, Id: id, Force: true}))

	short := &larchpb.CartReserveRequest{Cart: []byte("short"), Version: 1, TtlMs: 1e5, Lines: lines(4, 1)}
	uncounted := &larchpb.StockSetRequest{Key: a, Id: []byte("no count")}
	for got, want := range map[string]string{
		second(api.CartReserve(ctx, short)):  "INSUFFICIENT line 1 has 3, line 2 has 0",
		second(api.StockSet(ctx, uncounted)): "needs a count",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	stocks, err := api.StockGetMany(ctx, &larchpb.KeysRequest{Keys: [][]byte{a, b}})
	want := []*larchpb.Stock{{OnHand: 4, Held: 1}, {OnHand: 2, Held: 2, Shortfall: 3}}
	if !proto.Equal(stocks, &larchpb.StockGetManyResponse{Stocks: want}) {
		t.Errorf("the counts are {%v}: %v", stocks, err)
	}
	fate, err := api.StockStatus(ctx, &larchpb.StockStatusRequest{Key: b, Name: id})
	if fate.GetStatus() != larchpb.StockStatusResponse_APPLIED {
		t.Errorf("the status is {%v}: %v", fate, err)
	}
	record, err := api.CartGet(ctx, &larchpb.CartRequest{Cart: cart})
	open := &larchpb.Cart{State: larchpb.Cart_OPEN, Version: 2, LastTried: 2, Lines: lines(1, 2)}
	if open.MsLeft = record.GetMsLeft(); !proto.Equal(record, open) || open.MsLeft < 1e6 {
		t.Errorf("the cart is {%v}: %v", record, err)
	}
}
