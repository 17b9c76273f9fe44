// Command go sells a cart of kettles and cups through the Go client, which does its own retrying.
package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/larchkv/larch/client"
)

func main() {
	ctx, address := context.Background(), "127.0.0.1:7400"
	if len(os.Args) > 1 {
		address = os.Args[1]
	}
	var options []client.Option
	if file := os.Getenv("LARCH_CA_FILE"); file != "" {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must(os.ReadFile(file)))
		options = append(options, client.WithTLS(&tls.Config{RootCAs: roots}), client.WithToken(os.Getenv("LARCH_TOKEN")))
	}
	larch := must(client.Dial(ctx, []string{address}, options...))
	defer larch.Close()

	shop := "examples/" + rand.Text()
	kettles, cups := shop+"/kettle", shop+"/cup"
	fmt.Println("on hand:", must(larch.StockAdd(ctx, kettles, 10, "delivery-1")))
	fmt.Println("the same delivery again:", must(larch.StockAdd(ctx, kettles, 10, "delivery-1")))
	must(larch.StockAdd(ctx, cups, 6, "delivery-1"))
	show := func() {
		stock := must(larch.StockGet(ctx, kettles))
		fmt.Println("on hand and held:", stock.OnHand, stock.Held)
	}

	cart, lines := shop+"/cart-7", []client.Line{{Key: kettles, Quantity: 2}, {Key: cups, Quantity: 4}}
	if err := larch.CartReserve(ctx, cart, 1, 10*time.Minute, lines...); err != nil {
		log.Fatal(err)
	}
	show()
	err := larch.CartReserve(ctx, shop+"/cart-8", 1, 10*time.Minute, client.Line{Key: kettles, Quantity: 9})
	if refusal, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrInsufficient) {
		fmt.Println("too few for cart-8:", refusal.Shortages[0].Available, "available")
	} else if err != nil {
		log.Fatal(err)
	}
	// This sells every line or none. After a crash, the same call says which.
	switch err := larch.CartCommit(ctx, cart, 1); {
	case errors.Is(err, client.ErrNoHold):
		log.Fatalf("%s is unknown, and may have been sold long ago: look in the order's own records", cart)
	case err != nil:
		log.Fatal(err)
	}
	show()
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
