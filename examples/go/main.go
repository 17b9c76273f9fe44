// Command go sells two kettles through the Go client, which does its own retrying.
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

	key := "examples/" + rand.Text()
	fmt.Println("on hand:", must(larch.StockAdd(ctx, key, 10, "delivery-1")))
	fmt.Println("the same delivery again:", must(larch.StockAdd(ctx, key, 10, "delivery-1")))
	fmt.Println("left for others:", must(larch.Reserve(ctx, key, "cart-7", 2, 10*time.Minute)).Available)
	if _, err := larch.Reserve(ctx, key, "cart-8", 9, 10*time.Minute); errors.Is(err, client.ErrInsufficient) {
		fmt.Println("too few for cart-8")
	} else if err != nil {
		log.Fatal(err)
	}
	if err := larch.Commit(ctx, key, "cart-7"); err != nil {
		log.Fatal(err)
	}
	stock := must(larch.StockGet(ctx, key))
	fmt.Println("on hand and held:", stock.OnHand, stock.Held)
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
