// Command across times carts and transfers whose lines are in several stores, one command after another.
// Beside the round trips between those stores' homes, that shows how many of them each command takes.
//
// It writes one key under each prefix, and names its carts under the first. It reads LARCH_ADDR, LARCH_CERTS and LARCH_TOKEN.
//
//	across larchmont/store/0000/ larchmont/store/0001/
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/client"
)

const (
	repeats = 15
	// pause lets the cluster finish what it still owes after an answer, so that the next command does not wait for that.
	pause = 200 * time.Millisecond
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("give the prefixes of one or more stores")
	}
	if err := run(context.Background(), os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func dial(ctx context.Context) (*client.Client, error) {
	authority, err := os.ReadFile(filepath.Join(os.Getenv("LARCH_CERTS"), "ca.crt"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority) // a bad one fails the handshake
	return client.Dial(ctx, strings.Split(os.Getenv("LARCH_ADDR"), ","),
		client.WithTLS(&tls.Config{RootCAs: roots}), client.WithToken(os.Getenv("LARCH_TOKEN")))
}

func run(ctx context.Context, stores []string) error {
	shop, err := dial(ctx)
	if err != nil {
		return err
	}
	defer shop.Close()
	var lines []client.Line
	for _, store := range stores {
		lines = append(lines, client.Line{Key: store + "across", Quantity: 1})
		if err := shop.StockSet(ctx, store+"across", 10*repeats, client.NewID()); err != nil {
			return err
		}
	}
	transfer := slices.Clone(lines)
	transfer[0].Quantity = -1

	names := []string{"reserve", "extend", "commit", "transfer"}
	times := make([][]time.Duration, len(names))
	for range repeats {
		cart := stores[0] + "cart/" + client.NewID()
		for i, op := range []client.Op{
			client.CartReserve(cart, 1, time.Minute, lines...),
			client.CartExtend(cart, 2*time.Minute),
			client.CartCommit(cart, 1),
			client.StockAdjust(cart+"-transfer", transfer...),
		} {
			began := time.Now()
			if _, err := shop.Do(ctx, op); err != nil {
				return fmt.Errorf("%s: %w", names[i], err)
			}
			times[i] = append(times[i], time.Since(began))
			time.Sleep(pause)
		}
	}
	fmt.Print(stores, " medians:")
	for i, name := range names {
		slices.Sort(times[i])
		fmt.Print(" ", name, " ", times[i][repeats/2].Round(time.Millisecond))
	}
	fmt.Println()
	return nil
}
