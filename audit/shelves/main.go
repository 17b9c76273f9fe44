// Shelves keeps a large catalogue in motion, and knows what every answer must be. It loads the rows as an import
// does, and then sells from them, deletes them, makes them again and loads over them, until it is interrupted.
// Each row has one clerk, who waits for each command's outcome, so no search is needed. At the end all are read back.
//
// It writes a line for each batch of answers, and one for each answer that differs from the clerk's books:
//
//	CHECK CASES [WHAT DIFFERED]
//
// The cluster's id window must outlast the run.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"sync"
	"time"
)

const (
	clerks = 12
	// A clerk's rows come in runs of this many, so that neighbours in the store have different clerks.
	run = 37
)

func main() {
	addrs := flag.String("addr", "", "the nodes' own ports, with commas between")
	resps := flag.String("resp", "", "their Redis ports")
	size := flag.Int("rows", 1_000_000, "how many rows")
	seed := flag.Uint64("seed", 0, "for the clerks' dice")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()

	apis := openAPIs(strings.Split(*addrs, ","), strings.Split(*resps, ","))
	all := make([]*clerk, clerks)
	for i := range all {
		all[i] = &clerk{apis: apis, dice: rand.New(rand.NewPCG(*seed, uint64(i)))}
	}
	for i := range *size {
		c := all[i/run%clerks]
		c.rows = append(c.rows, &row{key: keyOf(i)})
	}
	together(all, (*clerk).stockUp)
	report("loaded", 0)
	together(all, func(c *clerk) {
		for ctx.Err() == nil {
			c.work()
			time.Sleep(rand.N(20 * time.Millisecond))
		}
	})
	together(all, (*clerk).takeStock)
}

// keyOf makes keys that ascend with i, and vary in length and in how much they share.
func keyOf(i int) string {
	key := fmt.Sprintf("shelf/%08d", i/2)
	if i%2 == 1 {
		key += []string{"\x00", "/a", "/blue/xl", "\xff\xff"}[i/2%4]
	}
	if i%4001 == 1 && i%2 == 1 {
		key += strings.Repeat("k", 990)
	}
	return key
}

func together(all []*clerk, job func(*clerk)) {
	var working sync.WaitGroup
	for _, c := range all {
		working.Go(func() { job(c) })
	}
	working.Wait()
}

func report(check string, cases int, difference ...any) {
	fmt.Println(append([]any{check, cases}, difference...)...)
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
