package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/client"
)

// timeCrowd reserves carts as fast as it can, which all fall due at the end of the duration, and times their expiry.
func (s *shop) timeCrowd(ctx context.Context, carts int64) {
	const callers = 500
	began, due := time.Now(), time.Now().Add(*duration)
	var reserving sync.WaitGroup
	var reserved atomic.Int64
	for i := range callers {
		reserving.Go(func() {
			for reserved.Add(1) <= carts {
				_, err := s.clients[i%clients].ReserveCart(ctx, "", time.Until(due), drawCart()...)
				if errors.Is(err, client.ErrTryAgain) || errors.Is(err, client.ErrUnknown) {
					reserved.Add(-1)
					time.Sleep(rand.N(100 * time.Millisecond))
				} else if err != nil {
					log.Fatal("the crowd needs a longer -duration, or else: ", err)
				}
			}
		})
	}
	reserving.Wait()
	reservedIn := time.Since(began)
	time.Sleep(time.Until(due))

	// A bystander writes meanwhile. The crowd has gone when the most popular products hold nothing.
	var writes []time.Duration
	refused := 0
	for free := 0; free < 20; {
		sent := time.Now()
		if _, err := s.clients[0].Increment(ctx, "bystander", 1); err != nil {
			refused++
		}
		writes = append(writes, time.Since(sent))
		if stock, err := s.clients[0].StockGet(ctx, key(productOfRank(free+1))); err == nil && stock.Held == 0 {
			free++
		}
	}
	fmt.Printf("%d carts: reserved in %.1f s, expired in %.1f s; a bystander's writes %s, %d of %d refused\n",
		carts, reservedIn.Seconds(), time.Since(due).Seconds(), percentiles(writes), refused, len(writes))
	time.Sleep(time.Second) // for the last few, before the audit
}
