//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"
)

// This file has the trial cart-replies: what the manual says of names, limits, expiry, imports and listings, on a healthy cluster.

func (t *Trial) cartReplies() {
	t.flags = []string{"--plain-counters=false"}
	t.open(3)
	t.separateNames()
	t.cartsExpire()
	t.importsCreateNothing()
	t.holdsOfOneMoment(4000)
	t.holdsOfOneMoment(24000)
	t.audit()
}

// script sends each "command = reply" through any node.
func (t *Trial) script(promises string, lines ...string) {
	for _, line := range lines {
		command, want, _ := strings.Cut(line, " = ")
		ops := pick(t.r, t.all()...).redisCarts(strings.Fields(command))
		t.judge(promises, t.name+"/reply", ops != nil && ops[0].Reply == want, "%.100s gave %v, not %s", command, ops, want)
	}
}

func (t *Trial) separateNames() {
	for _, name := range []string{"a/order", "d/order"} { // in its key's range, and in another
		key := "a/cup-of-" + name[:1]
		fill := strings.NewReplacer("name", name, "key", key)
		t.script("P82", strings.Split(fill.Replace(`STOCK.ADD key 10 first = :10
			CART.RESERVE name 1 600000 key 3 = OK
			STOCK.STATUS key name = nil
			STOCK.COMMIT key name = NOHOLD
			STOCK.EXTEND key name 1000 = NOHOLD
			STOCK.RESERVE key name 2 600000 = :5
			STOCK.STATUS key name = HELD
			STOCK.RELEASE key name = OK
			STOCK.GET key = [10 3]
			STOCK.DEL key gone = INSUFFICIENT
			CART.COMMIT name 1 = OK
			STOCK.STATUS key name = RELEASED
			STOCK.GET key = [7 0]
			CART.RESERVE name#hold=x 1 1000 key 1 = ERR
			CART.RESERVE name2 1 7776000001 key 1 = ERR
			CART.SOURCE name2 1 1000 LINE 1 FROM 1 key LINE 1 FROM 1 key = ERR
			CART.GET name2 = nil`), "\n")...)
	}
	var keys strings.Builder
	for i := range 256 {
		fmt.Fprint(&keys, " ", keyName(i%lanes, i), "/none")
	}
	t.script("P82",
		"CART.SOURCE a/wide 1 1000 LINE 1 FROM 256"+keys.String()+" a/cup-of-a = ERR",
		"CART.SOURCE a/wide 1 1000 LINE 1 FROM 257"+keys.String()+" a/cup-of-a = ERR",
		"CART.SOURCE a/wide 1 1000 LINE 1 FROM 256"+keys.String()+" = INSUFFICIENT")
	t.script("P83", "INCR n = ERR", "DECR n = ERR", "INCRBY n 1 = ERR", "DECRBY n 1 = ERR", "GET n = nil")
	t.judge("P83", t.name+"/verb", t.do("incr", "n") == "1", "larch incr")
}

// cartsExpire leaves carts alone, and looks only at their keys: just before the ttl ends, and 2 s after.
func (t *Trial) cartsExpire() {
	const ttl, carts = 3 * time.Second, 120
	var deliveries, reserves, reads [][]string
	for i := range carts {
		near, far := keyName(i%lanes, i)+"/near", keyName(i/2%lanes, i)+"/far"
		deliveries = append(deliveries, words("STOCK.ADD", near, 1, "first"), words("STOCK.ADD", far, 1, "first"))
		reserves = append(reserves, words("CART.RESERVE", near+"/cart", 1, ttl.Milliseconds(), near, 1, far, 1))
		reads = append(reads, words("STOCK.GET", near), words("STOCK.GET", far))
	}
	t.insistAll(deliveries)
	sent := now()
	t.expectAll("reserve", reserves, func(int) string { return "OK" })
	granted := now()
	time.Sleep(sent + ttl - 300*time.Millisecond - now())
	early, _ := t.insistAll(reads)
	for _, o := range early {
		t.judge("P20", t.name+"/early", o.Reply == "[1 1]" || o.Ret >= sent+ttl, "%v", o)
	}
	time.Sleep(granted + ttl + 2*time.Second - now())
	late, _ := t.insistAll(reads)
	for _, o := range late {
		t.judge("P21", t.name+"/late", o.Reply == "[1 0]", "%v", o)
	}
}

func (t *Trial) importsCreateNothing() {
	file := t.dir + "/counts.csv"
	must(os.WriteFile(file, []byte("key,on_hand\na/cup-of-a,-2\nd/saucer,4\n"), 0o644) == nil, file)
	out, imported := t.larch("import", file)
	t.judge("P84", t.name+"/creates", !imported && strings.Contains(out, "--create"), "%s", out)
	t.script("P84", "STOCK.GET a/cup-of-a = [7 0]", "EXISTS d/saucer = :0")
	t.do("import", file, "--create")
	t.script("P84", "STOCK.GET a/cup-of-a SHORT = [0 0 2]", "STOCK.GET d/saucer = [4 0]")
}

// holdsOfOneMoment lists a key's holds while they move from the last names to the first. Each is granted before another
// is released, so a listing that mixed moments would lack some.
func (t *Trial) holdsOfOneMoment(holds int) {
	const alwaysListed = 5000
	key := fmt.Sprint("c/crowded", holds)
	t.insistAll([][]string{words("STOCK.ADD", key, 2*holds, "first")})
	var reserves [][]string
	for i := range holds {
		reserves = append(reserves, words("STOCK.RESERVE", key, fmt.Sprintf("z%06d", holds-i), 1, 3600000))
	}
	t.insistAll(reserves)
	moved := 0
	finish := t.meanwhile(func(r *rand.Rand) {
		for burst := min(r.IntN(20), holds-moved); burst > 0; burst-- {
			t.insistAll([][]string{words("STOCK.RESERVE", key, fmt.Sprintf("a%06d", holds-moved), 1, 3600000)})
			t.insistAll([][]string{words("STOCK.RELEASE", key, reserves[moved][2])})
			moved++
		}
		time.Sleep(between(r, 0, 100*time.Millisecond))
	})
	defer finish()
	for range 100 {
		reply := pick(t.r, t.all()...).ask("STOCK.HOLDS", key)
		if reply != "TRYAGAIN" || holds < alwaysListed {
			listed := strings.Count(reply, "=")
			t.judge("P85", t.name+"/holds-of-two-moments", listed == holds || listed == holds+1, "%d of %d: %.40s", listed, holds, reply)
		}
	}
}
