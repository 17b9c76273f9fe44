package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/translate"
	larchpb "github.com/larchkv/larch/proto"
)

// cartStep is a command on a cart that has one product. A quantity of zero stands for no line.
type cartStep struct {
	op                command.Op
	version, quantity int64
}

func (s cartStep) on(key string) *command.Command {
	c := &command.Command{Op: s.op, N: s.version}
	if s.op == command.CartReserve || s.op == command.CartExtend {
		c.M = 3_600_000
	}
	if s.quantity != 0 {
		c.Value = string(command.AppendLines(nil, command.Line{Key: key, Quantity: s.quantity}))
	}
	return c
}

// cartColumns are the commands of cartTable. The product has 10 on hand at first.
var cartColumns = []cartStep{
	{command.CartReserve, 1, 4}, {command.CartReserve, 2, 5}, {command.CartReserve, 3, 11}, {op: command.CartExtend},
	{command.CartCommit, 1, 0}, {command.CartCommit, 2, 1}, {command.CartSell, 2, 1}, {op: command.CartRelease},
	{command.StockAdjust, 0, -1},
}

// cartTable has, for each state, the commands that lead to it, and each column's answer. After an answer
// come the units on hand and held, if the command changes them. A repeat must have the same answer, and change nothing.
var cartTable = []struct{ state, setUp, answers string }{
	{"unknown", "", "OK:10/4 OK:10/5 INSUFFICIENT NOHOLD NOHOLD NOHOLD NOHOLD OK OK:9/0"},
	{
		"refused", "CART.RESERVE $cart 1 3600000 $key 11 -> INSUFFICIENT",
		"CONFLICT OK:10/5 INSUFFICIENT NOHOLD MISMATCH MISMATCH MISMATCH OK CONFLICT",
	},
	{"open", reserveFour, "OK OK:10/5 INSUFFICIENT OK OK:6/0 MISMATCH OK:9/3 OK:10/0 CONFLICT"},
	{
		"overtaken", "CART.COMMIT $cart 1 -> NOHOLD\nCART.SELL $cart 2 $key 1 -> NOHOLD\n" + reserveFour,
		"OK OK:10/5 INSUFFICIENT OK NOHOLD MISMATCH NOHOLD OK:10/0 CONFLICT",
	},
	{
		"changed", reserveFour + "CART.COMMIT $cart 2 $key 1 -> MISMATCH\nCART.RESERVE $cart 2 3600000 $key 5 -> OK",
		"MISMATCH OK INSUFFICIENT OK MISMATCH MISMATCH CONFLICT OK:10/0 CONFLICT",
	},
	{"shipping", reserveFour + sellOne, "MISMATCH CONFLICT INSUFFICIENT OK MISMATCH OK:8/0 OK OK:9/0 CONFLICT"},
	{
		"committed", reserveFour + "CART.COMMIT $cart 1 -> OK",
		"COMMITTED COMMITTED COMMITTED COMMITTED OK CONFLICT COMMITTED COMMITTED CONFLICT",
	},
	{
		"released", reserveFour + sellOne + "CART.RELEASE $cart -> OK",
		"RELEASED RELEASED RELEASED RELEASED RELEASED RELEASED OK OK CONFLICT",
	},
	{"expired", "", "EXPIRED EXPIRED EXPIRED EXPIRED EXPIRED EXPIRED EXPIRED OK CONFLICT"},
	{"adjustment", "STOCK.ADJUST $cart $key -1 -> OK", strings.Repeat("CONFLICT ", 8) + "OK"},
}

const reserveFour, sellOne = "CART.RESERVE $cart 1 3600000 $key 4 -> OK\n", "CART.SELL $cart 2 $key 1 -> OK\n"

// A cartDoor sends a command on a cart through one interface, once.
type cartDoor func(cart string, c *command.Command) (command.Status, command.Code)

func (c *cluster) cartDoors() map[string]cartDoor {
	t := c.t
	db, err := client.Dial(bounded(t), c.Addrs())
	must(t, err)
	conn, err := grpc.NewClient(c.Node(0).Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	t.Cleanup(func() { db.Close(); conn.Close() })
	return map[string]cartDoor{
		"go": func(cart string, q *command.Command) (command.Status, command.Code) {
			if _, err := db.Do(t.Context(), translate.Op(cart, q)); err != nil {
				return translate.ClientError(err)
			}
			return command.Done, command.OK
		},
		"redis": func(cart string, q *command.Command) (command.Status, command.Code) {
			words := wordsOf(strings.Join(translate.CartWords(cart, q), " "))
			return outcomeOfText(c.ports[0].Do(t.Context(), words...).Err())
		},
		"grpc": c.cartByGRPC(larchpb.NewLarchClient(conn)),
		"verb": c.cartByVerb,
	}
}

func outcomeOfText(err error) (command.Status, command.Code) {
	if err != nil {
		return translate.ErrorText([]byte(status.Convert(err).Message()))
	}
	return command.Done, command.OK
}

func (c *cluster) cartByGRPC(api larchpb.LarchClient) cartDoor {
	return func(name string, q *command.Command) (command.Status, command.Code) {
		ctx, cart := c.t.Context(), []byte(name)
		var lines []*larchpb.Line
		for key, quantity := range q.Lines() {
			lines = append(lines, &larchpb.Line{Key: []byte(key), Quantity: quantity})
		}
		var err error
		switch q.Op {
		case command.CartReserve:
			_, err = api.CartReserve(ctx, &larchpb.CartReserveRequest{Cart: cart, Version: q.N, TtlMs: q.M, Lines: lines})
		case command.CartExtend:
			_, err = api.CartExtend(ctx, &larchpb.CartExtendRequest{Cart: cart, TtlMs: q.M})
		case command.CartCommit:
			_, err = api.CartCommit(ctx, &larchpb.CartSaleRequest{Cart: cart, Version: q.N, Lines: lines})
		case command.CartSell:
			_, err = api.CartSell(ctx, &larchpb.CartSaleRequest{Cart: cart, Version: q.N, Lines: lines})
		case command.CartRelease:
			_, err = api.CartRelease(ctx, &larchpb.CartRequest{Cart: cart})
		default:
			_, err = api.StockAdjust(ctx, &larchpb.StockAdjustRequest{Name: cart, Lines: lines})
		}
		return outcomeOfText(err)
	}
}

func (c *cluster) cartByVerb(cart string, q *command.Command) (command.Status, command.Code) {
	words := translate.CartWords(cart, q)
	words[0] = strings.ToLower(strings.ReplaceAll(words[0], ".", " "))
	if i := slices.Index(words, strconv.FormatInt(q.M, 10)); q.M != 0 {
		words[i] = fmt.Sprintf("--ttl=%dms", q.M)
	}
	r := c.verb(strings.Join(words, " "))
	if r.err == nil {
		return command.Done, command.OK
	}
	for _, refusal := range []error{
		client.ErrInsufficient, client.ErrMismatch, client.ErrConflict, client.ErrNoHold,
		client.ErrCommitted, client.ErrReleased, client.ErrExpired,
	} {
		if _, code := translate.ClientError(refusal); strings.Contains(r.stderr, code.String()) {
			return command.Done, code
		}
	}
	c.t.Log(r.stderr)
	return command.Unknown, command.OK
}

func TestEveryCartCommandInEveryStateByEveryInterface(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Replicas: 1})
	c.verb("split key/").prints()
	var doors sync.WaitGroup
	for name, door := range c.cartDoors() {
		doors.Go(func() {
			for _, row := range cartTable {
				for i, cell := range strings.Fields(row.answers) {
					cart := fmt.Sprint("cart/", name, "/", row.state, "/", i)
					key := "key/" + cart
					c.script(strings.NewReplacer("$cart", cart, "$key", key).Replace("STOCK.ADD $key 10 a -> 10\n" + row.setUp))
					if row.state == "expired" {
						c.await("CART.RESERVE "+cart+" 1 1 "+key+" 4", "EXPIRED")
					}
					c.expectOfCart(door, cart, key, cartColumns[i], cell)
				}
			}
		})
	}
	doors.Wait()
	c.verify()
}

// expectOfCart sends a command and its repeat, and checks both against a cell of cartTable.
func (c *cluster) expectOfCart(door cartDoor, cart, key string, step cartStep, cell string) {
	want, counts, changes := strings.Cut(cell, ":")
	if counts = "[" + strings.ReplaceAll(counts, "/", " ") + "]"; !changes {
		counts = c.line("STOCK.GET " + key)
	}
	for _, attempt := range []string{"the command", "its repeat"} {
		var code command.Code
		eventually(c.t, func() error {
			var status command.Status
			if status, code = door(cart, step.on(key)); status != command.Done {
				return errors.New(cart + ": " + status.String())
			}
			return nil
		})
		if got := c.line("STOCK.GET " + key); code.String() != want || got != counts {
			c.t.Errorf("%s: %s got %v and left %s, want %s and %s", cart, attempt, code, got, want, counts)
		}
	}
}

func TestTheVerbsTakeNamesAndGiveValuesExactly(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{Nodes: 1, Replicas: 1})
	verb := func(args ...string) run { return larch(t, "", append(args, "--addr", c.Node(0).Addr)...) }
	c.script("STOCK.ADD k 10 a -> 10\nSTOCK.SET k 5 FORCE IFEQ 10 -> ERR\nSET v text -> OK")
	for _, id := range []string{"FORCE", "force", "IFEQ", ""} {
		verb("stock", "add", "k", "-1", id).fails("an id")
		verb("stock", "set", "k", "1", id).fails("an id")
		verb("stock", "del", "k", id).fails("an id")
		verb("stock", "reserve", "k", id, "1").fails("an id")
	}
	c.script("STOCK.GET k -> [10 0]")
	verb("stock", "add", "k", "1", "n\xff", "--json").prints("id_base64", "bv8=")
	verb("stock", "reserve", "k", "h\xff", "1", "--json").prints("hold_base64", "aP8=")
	if got := verb("get", "v").prints().stdout; got != "text" {
		t.Errorf("a pipe got %q", got)
	}
}
