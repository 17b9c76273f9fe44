package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
)

// A checkout reads the count, reserves, takes payment and commits.
func Example() {
	ctx := context.Background()
	c, err := client.Dial(ctx, clusterAddrs()) // such as []string{"127.0.0.1:7400"}
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	const kettles = "store/17/kettle"
	if _, err := c.StockAdd(ctx, kettles, 10, "delivery-881"); err != nil {
		log.Fatal(err)
	}
	r, err := c.Reserve(ctx, kettles, "order-1042", 3, 10*time.Minute)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("left for others:", r.Available)

	if _, err := c.Reserve(ctx, kettles, "order-1043", 8, 10*time.Minute); errors.Is(err, client.ErrInsufficient) {
		fmt.Println("too few for order 1043")
	}
	if err := c.Commit(ctx, kettles, r.Hold); err != nil {
		log.Fatal(err)
	}
	stock, err := c.StockGet(ctx, kettles)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%+v\n", stock)
	// Output:
	// left for others: 7
	// too few for order 1043
	// {OnHand:7 Held:0 Shortfall:0}
}

// The Client retries until the context ends. A program that goes on after that
// uses the same id, and so cannot add twice.
func ExampleClient_StockAdd() {
	ctx, c := context.Background(), connect()
	defer c.Close()

	restock := func() (int64, error) {
		for {
			onHand, err := c.StockAdd(ctx, "store/17/teapot", 24, "delivery-882")
			if !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrTryAgain) {
				return onHand, err
			}
			time.Sleep(time.Second)
		}
	}
	fmt.Println(restock())
	fmt.Println(restock())
	// Output:
	// 24 <nil>
	// 24 <nil>
}

func ExampleClient_CartReserve() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	if err := c.StockSet(ctx, "store/17/cup", 6, ""); err != nil {
		log.Fatal(err)
	}

	cart := "store/17/cart/" + client.NewID()
	cups, saucers := client.Line{Key: "store/17/cup", Quantity: 4}, client.Line{Key: "store/17/saucer", Quantity: 4}
	err := c.CartReserve(ctx, cart, 1, time.Minute, cups, saucers)
	if e, ok := errors.AsType[*client.Error](err); ok && errors.Is(e, client.ErrInsufficient) {
		fmt.Println("short of", e.Shortages[0].Key)
	}

	// No cups are held, so the next version can have them by themselves.
	if err := c.CartReserve(ctx, cart, 2, time.Minute, cups); err != nil {
		log.Fatal(err)
	}
	fmt.Println(c.CartCommit(ctx, cart, 2))
	// Output:
	// short of store/17/saucer
	// <nil>
}

func ExampleClient_Scan() {
	ctx, c := context.Background(), connect()
	defer c.Close()
	if err := errors.Join(c.Set(ctx, "store/18/name", []byte("Harbour Road")), c.StockSet(ctx, "store/18/whisk", 5, "")); err != nil {
		log.Fatal(err)
	}

	for row, err := range c.Scan(ctx, "store/18/", "store/180", 0) {
		switch {
		case err != nil:
			log.Fatal(err)
		case row.Stock != nil:
			fmt.Println(row.Key, row.Stock.Available())
		default:
			fmt.Println(row.Key, string(row.Value))
		}
	}
	// Output:
	// store/18/name Harbour Road
	// store/18/whisk 5
}

// A stock-take of a thousand products takes a few frames, and no goroutines.
func ExampleClient_GoAll() {
	c := connect()
	defer c.Close()

	ops := make([]client.Op, 1000)
	for i := range ops {
		ops[i] = client.StockSet(fmt.Sprint("store/19/product/", i), 50, "stock-take-3")
	}
	errs := make([]error, len(ops))
	var waiting sync.WaitGroup
	waiting.Add(len(ops))
	c.GoAll(ops, func(i int, _ client.Result, err error) {
		errs[i] = err
		waiting.Done()
	})
	waiting.Wait()

	// A busy node may turn part of a burst away. These commands have ids, so they are safe to repeat.
	for i, op := range ops {
		for errors.Is(errs[i], client.ErrTryAgain) || errors.Is(errs[i], client.ErrUnknown) {
			time.Sleep(10 * time.Millisecond)
			_, errs[i] = c.Do(context.Background(), op)
		}
	}
	fmt.Println(errors.Join(errs...))
	// Output: <nil>
}
