//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// This file loses a whole cluster under checkout traffic, and gets it back by the steps of docs/backup.md.

// orderSteps are the commands of one order, each with its answer, and with the counts of the order's two keys and the
// state of its cart afterwards. A restore must leave every order at one of these, or not begun.
var orderSteps = []struct{ command, reply, leaves string }{
	{"STOCK.ADJUST $cart/delivery $here 10 $there 10", "OK", "[10 0] [10 0] nil"},
	{"CART.RESERVE $cart 1 3600000 $here 2 $there 2 " + hotProduct + " 1", "OK", "[10 2] [10 2] OPEN"},
	{"STOCK.RESERVE $here hold 1 3600000", ":7", "[10 3] [10 2] OPEN"},
	{"CART.COMMIT $cart 1", "OK", "[8 1] [8 0] COMMITTED"},
	{"STOCK.ADD $there 1 return", ":9", "[8 1] [9 0] COMMITTED"},
	{"STOCK.ADJUST $cart/transfer $here -3 $there 3", "OK", "[5 1] [12 0] COMMITTED"},
	{"STOCK.COMMIT $here hold", "OK", "[4 0] [12 0] COMMITTED"},
}

type Order struct {
	number int
	acked  []time.Duration // when each step was acknowledged
}

// send repeats one of the order's commands until it is answered, or the caller gives up.
func (o *Order) send(c *Cluster, command string, giveUp func() bool) string {
	key := func(shift int, kind string) string { return keyName((o.number+shift)%lanes, o.number) + kind }
	keys := strings.NewReplacer("$cart", key(0, "/cart"), "$here", key(1, "/here"), "$there", key(3, "/there"))
	command = keys.Replace(command)
	for try := o.number; !giveUp(); try++ {
		nodes := c.all()
		if ops := nodes[try%len(nodes)].redisCarts(strings.Fields(command)); ops != nil && ops[0].answered() {
			return ops[0].Reply
		}
		time.Sleep(50 * time.Millisecond)
	}
	return "BROKEN"
}

// stepsDone says how many of an order's steps leave that state, or -1 if no number does.
func stepsDone(state string) int {
	states := []string{"[0 0] [0 0] nil"}
	for _, step := range orderSteps {
		states = append(states, step.leaves)
	}
	return slices.Index(states, state)
}

// takeOrders places orders until the function that it returns is called. One in four is left part-way.
func (t *Trial) takeOrders() (finish func() []*Order) {
	var orders []*Order
	var callers sync.WaitGroup
	var lost atomic.Bool
	giveUp := func() bool { return lost.Load() || t.closing.Load() }
	for range 16 {
		r := rand.New(rand.NewPCG(t.r.Uint64(), 0))
		callers.Go(func() {
			for ; !giveUp(); time.Sleep(20 * time.Millisecond) {
				t.mu.Lock()
				order := &Order{number: len(orders)}
				orders = append(orders, order)
				t.mu.Unlock()
				all := len(orderSteps)
				for _, step := range orderSteps[:pick(r, all, all, all, r.IntN(all))] {
					if reply := order.send(t.Cluster, step.command, giveUp); reply != "BROKEN" {
						t.expect("wrong-answer", reply == step.reply, order.number, step.command, reply)
						order.acked = append(order.acked, now())
					}
				}
			}
		})
	}
	return func() []*Order { lost.Store(true); callers.Wait(); return orders }
}

// lostCluster restores into a cluster of the given build.
func (t *Trial) lostCluster(binary *string) {
	const hotStock = 1_000_000
	t.found(3)
	t.do("stock", "add", hotProduct, fmt.Sprint(hotStock), "first")
	finish, archive := t.takeOrders(), t.dir+"/archive"
	finishMerges := t.keepMerging(earlyKey)
	var backupBegan time.Duration
	for i, victim := range t.all() { // each backup meets a split and the death of a node
		t.wait(3, 6)
		backupBegan = now()
		var backup sync.WaitGroup
		backup.Go(func() { t.do("backup", archive) })
		backup.Go(func() { t.larch("split", keyName(i, 100), keyName(i+3, 300)) })
		t.wait(0, 1)
		t.kill(victim)
		backup.Wait()
		t.start(victim)
	}
	t.kill(t.all()...)
	orders := finish()
	finishMerges()
	for _, n := range t.all() {
		os.RemoveAll(n.data)
	}

	c := t.another("restored", 3)
	c.binary.Store(binary)
	for range pick(t.r, 3, 4, 5) {
		c.newNode()
	}
	c.start(c.all()...)
	for _, verb := range [][]string{{"init"}, {"restore", archive}, {"status", "--wait", "2m"}, {"verify"}} {
		out, ok := c.larch(verb...)
		t.need(verb[0]+"-failed", ok, out)
	}
	time.Sleep(3 * time.Second) // for the carts and transfers that were under way
	var callers sync.WaitGroup
	for some := range slices.Chunk(orders, len(orders)/16+1) {
		callers.Go(func() {
			for _, order := range some {
				t.resume(c, order, backupBegan)
			}
		})
	}
	callers.Wait()
	hot := c.all()[0].ask("STOCK.GET", hotProduct)
	t.expect("not-conserved", hot == fmt.Sprintf("[%d 0]", hotStock-len(orders)), hot, "after", len(orders), "orders")
	out, ok := c.larch("verify")
	t.expect("verify-failed", ok, out)
	say("%s: %d orders were restored to %d nodes", t.name, len(orders), len(c.all()))
}

// resume judges an order in the restored cluster, and then sends all its commands again. Each must apply once.
func (t *Trial) resume(c *Cluster, order *Order, backupBegan time.Duration) {
	deadline := now() + time.Minute
	send := func(command string) string { return order.send(c, command, func() bool { return now() > deadline }) }
	read := func() string {
		cart := viewOf(send("CART.GET $cart")).state
		return send("STOCK.GET $here") + " " + send("STOCK.GET $there") + " " + cart
	}
	state := read()
	owed, _ := slices.BinarySearch(order.acked, backupBegan)
	if t.expect("half-an-order", stepsDone(state) >= 0, order.number, state) {
		t.expect("write-lost", stepsDone(state) >= owed, order.number, state, "after", owed, "steps")
	}
	for _, step := range orderSteps {
		if strings.HasPrefix(step.command, "CART.RESERVE") && strings.HasSuffix(state, "COMMITTED") {
			step.reply = "COMMITTED"
		}
		reply := send(step.command)
		t.expect("wrong-repeat", reply == step.reply, order.number, state, step.command, reply)
	}
	state = read()
	t.expect("not-once", stepsDone(state) == len(orderSteps), order.number, state)
}
