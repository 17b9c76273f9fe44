// Command checkouts times the Go client's unnamed ReserveCart and CommitCart, on a cluster that it is given.
//
// It uses nothing but the public client, so that it also builds in a checkout from before the cluster kept carts.
// Carts of one to six lines fall due at random moments, and each is committed as soon as it is reserved. There is
// enough of every product, so any refusal is wrong, and at the end each count is compared with what was sold.
//
//	checkouts -splits | larch split -
//	checkouts -rates 2000,4000,8000 [-hot]
//	checkouts -crowd 400000 -duration 20s
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
)

const (
	products, ranges = 1_000_000, 48
	firstCount       = 1 << 40
	clients          = 8
	warmup           = 2 * time.Second
	// maxOpen carts may be under way. A trial that needs more has failed, and ends.
	maxOpen = 20_000
)

var (
	addrs    = flag.String("addr", "127.0.0.1:7400", "the nodes")
	rates    = flag.String("rates", "1000", "carts a second, for each trial in turn")
	duration = flag.Duration("duration", 10*time.Second, "of a trial")
	hot      = flag.Bool("hot", false, "make one line of every cart the same product")
	crowd    = flag.Int64("crowd", 0, "in place of the trials, have so many carts expire together after -duration")
	splits   = flag.Bool("splits", false, "only print the keys at which to split the cluster")
)

func key(product int) string { return fmt.Sprintf("checkouts/store/0412/gtin/%014d", product) }

func main() {
	flag.Parse()
	if *splits {
		for i := 1; i < ranges; i++ {
			fmt.Println(key(i * products / ranges))
		}
		return
	}
	ctx, s := context.Background(), &shop{sold: map[string]int64{}}
	for range clients {
		c := must(client.Dial(ctx, strings.Split(*addrs, ","), client.WithTimeout(time.Minute)))
		s.clients = append(s.clients, c)
	}
	s.load(ctx)
	defer s.audit(ctx)
	if *crowd > 0 {
		s.timeCrowd(ctx, *crowd)
		return
	}
	for rate := range strings.SplitSeq(*rates, ",") {
		if !s.trial(ctx, must(strconv.ParseFloat(rate, 64))) {
			break
		}
	}
}

type shop struct {
	clients []*client.Client

	mu   sync.Mutex
	sold map[string]int64
	// These are of the present trial. A reserve is timed from when it was due.
	reserves, commits []time.Duration
	// These count the warm-up's carts too, since an overloaded trial can end before it has timed any.
	soldCarts, turnedAway int
}

func (s *shop) load(ctx context.Context) {
	rows := make([]client.Count, products)
	for i := range rows {
		rows[i] = client.Count{Key: key(i), OnHand: firstCount}
	}
	for len(rows) > 0 {
		block := rows[:min(len(rows), client.MaxLoadRows)]
		rows = rows[must(s.clients[0].Do(ctx, client.StockLoad(block, ""))).N:]
	}
}

// productOfRank scatters the popular products over the ranges.
func productOfRank(rank int) int { return rank * 618_031 % products }

// drawCart picks products by a Zipf law with exponent 0.9.
func drawCart() (lines []client.Line) {
	const exponent = 0.9
	if *hot {
		lines = append(lines, client.Line{Key: key(products / 2), Quantity: 1})
	}
	for count := 1 + rand.IntN(6); len(lines) < count; {
		rank := int(math.Pow(1+rand.Float64()*(math.Pow(products, 1-exponent)-1), 1/(1-exponent)))
		line := client.Line{Key: key(productOfRank(rank)), Quantity: 1 + rand.Int64N(3)}
		if !slices.ContainsFunc(lines, func(l client.Line) bool { return l.Key == line.Key }) {
			lines = append(lines, line)
		}
	}
	return lines
}

// trial offers carts at a rate, prints their latencies, and reports whether the cluster kept up.
func (s *shop) trial(ctx context.Context, rate float64) (keptUp bool) {
	s.reserves, s.commits, s.soldCarts, s.turnedAway = nil, nil, 0, 0
	var checkouts sync.WaitGroup
	open, due := make(chan struct{}, maxOpen), time.Now()
	timedFrom, end := due.Add(warmup), due.Add(warmup+*duration)
	for due.Before(end) && len(open) < maxOpen {
		time.Sleep(time.Until(due))
		open <- struct{}{}
		at := due
		checkouts.Go(func() {
			s.checkOut(ctx, at, at.After(timedFrom))
			<-open
		})
		due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
	}
	checkouts.Wait()
	keptUp = !due.Before(end) && s.turnedAway <= len(s.commits)/100
	fmt.Printf("%6.0f carts/s: reserve %s, commit %s; %d sold, %d turned away; kept up: %v\n",
		rate, percentiles(s.reserves), percentiles(s.commits), s.soldCarts, s.turnedAway, keptUp)
	return keptUp
}

func (s *shop) checkOut(ctx context.Context, due time.Time, timed bool) {
	c := s.clients[rand.IntN(clients)]
	cart, err := c.ReserveCart(ctx, "", 15*time.Minute, drawCart()...)
	granted, reserved := err == nil, time.Now()
	for again := granted; again; again = errors.Is(err, client.ErrTryAgain) {
		if err = c.CommitCart(ctx, cart); err != nil {
			time.Sleep(rand.N(100 * time.Millisecond))
		}
	}
	if err != nil && !errors.Is(err, client.ErrTryAgain) {
		log.Fatal(err)
	}
	s.record(checkout{cart: cart, granted: granted, timed: timed, reserve: reserved.Sub(due), commit: time.Since(reserved)})
}

// A checkout is how one cart has fared.
type checkout struct {
	cart            client.Cart
	granted, timed  bool
	reserve, commit time.Duration
}

func (s *shop) record(c checkout) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range c.cart.Lines {
		s.sold[l.Key] += l.Quantity
	}
	if !c.granted {
		s.turnedAway++
		return
	}
	if s.soldCarts++; c.timed {
		s.reserves, s.commits = append(s.reserves, c.reserve), append(s.commits, c.commit)
	}
}

func percentiles(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	at := func(percent int) float64 { return times[len(times)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("p50 %.1f p99 %.1f ms", at(50), at(99))
}

func (s *shop) audit(ctx context.Context) {
	rows := 0
	for row, err := range s.clients[0].Scan(ctx, key(0), key(products), 0) {
		if stock := must(row, err).Stock; stock.OnHand != firstCount-s.sold[row.Key] || stock.Held != 0 {
			log.Fatalf("WRONG: %s is %+v after %d were sold", row.Key, *stock, s.sold[row.Key])
		}
		rows++
	}
	if rows != products {
		log.Fatalf("WRONG: %d of %d products are left", rows, products)
	}
	fmt.Println("Every count is right.")
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
