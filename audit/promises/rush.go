//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchkv/larch/client"
)

// This file has the callers of --rush, whose traffic is heavy enough for nodes at the default settings to work in
// rounds and to install saves. Each is alone on its keys, so it knows every answer and needs no history.

const (
	rushRanges        = 12
	productsPerCaller = 2000
	// rushTTL outlasts any run, so that no hold expires.
	rushTTL = 24 * time.Hour
)

// A Question is a command with the one answer that is right.
type Question struct {
	words  []string
	answer string
	sendBy time.Duration // after which its id may have been forgotten
}

// A Product is what a caller knows of one of its keys. The counts include the effect of the open question.
type Product struct {
	key      string
	onHand   int
	holds    []string // of one unit each
	open     *Question
	repeated *Question // an earlier addition, which is sent again now and then
}

func rushBoundary(i int) string { return fmt.Sprintf("rush/%02d", i) }

func (l *Load) splitForRush() {
	verb := []string{"split"}
	for i := range rushRanges {
		verb = append(verb, rushBoundary(i))
	}
	out, ok := l.larch(verb...)
	must(ok, out)
}

// nextQuestion invents a command, and changes the product as that will.
func (l *Load) nextQuestion(r *rand.Rand, p *Product) *Question {
	question := func(answer, verb string, args ...string) *Question {
		return &Question{append([]string{verb, p.key}, args...), answer, now() + l.Window/2}
	}
	switch choice := r.IntN(100); {
	case choice < 10:
		p.onHand += 2
		q := question(integer(int64(p.onHand)), "STOCK.ADD", "2", fmt.Sprint("i", l.serial.Add(1)))
		if p.repeated == nil || r.IntN(20) == 0 {
			p.repeated = q
		}
		return q
	case choice < 18 && len(p.holds) < p.onHand:
		hold := fmt.Sprint("i", l.serial.Add(1))
		p.holds = append(p.holds, hold)
		available := integer(int64(p.onHand - len(p.holds)))
		return question(available, "STOCK.RESERVE", hold, "1", fmt.Sprint(rushTTL.Milliseconds()))
	case choice < 27 && len(p.holds) > 0:
		hold := p.holds[0]
		p.holds = p.holds[1:]
		if r.IntN(3) == 0 {
			return question("OK", "STOCK.RELEASE", hold)
		}
		p.onHand--
		return question("OK", "STOCK.COMMIT", hold)
	case choice < 30 && p.repeated != nil && now() < p.repeated.sendBy:
		return p.repeated
	}
	return question(fmt.Sprintf("[%d %d]", p.onHand, len(p.holds)), "STOCK.GET")
}

// rush sends batch after batch until the load ends, with one command for each of some products.
// A command that has no definite answer is sent again when its product's turn next comes.
func (l *Load) rush(r *rand.Rand, way string) {
	products, size := make([]Product, productsPerCaller), 200
	if way == "grpc" {
		size = 20
	}
	for l.ctx.Err() == nil {
		first := r.IntN(1 + r.IntN(len(products)-size)) // the first products are the busiest
		batch, sendBy := products[first:first+size], time.Duration(never)
		commands := make([][]string, size)
		for i := range batch {
			p := &batch[i]
			if inDoubt := p.open != nil && now() > p.open.sendBy; inDoubt || p.key == "" {
				*p = Product{key: fmt.Sprintf("rush/%02d/%d", r.IntN(rushRanges), l.serial.Add(1))}
			}
			if p.open == nil {
				p.open = l.nextQuestion(r, p)
			}
			commands[i], sendBy = p.open.words, min(sendBy, p.open.sendBy)
		}
		answers := 0
		for i, o := range l.sendBatch(way, pick(r, l.all()...), sendBy, commands) {
			if p := &batch[i]; o.answered() {
				if !l.judge("P11", "rush", o.Reply == p.open.answer, "%v, and not %s", o, p.open.answer) {
					p.key = ""
				}
				p.open = nil
				answers++
			}
		}
		if answers < size {
			time.Sleep(30 * time.Millisecond)
		}
	}
}

// sendBatch sends the commands all at once. It returns an attempt for each, or nil if none was sent.
func (l *Load) sendBatch(way string, n *Node, sendBy time.Duration, commands [][]string) []*Op {
	if way == "redis" {
		ops, _ := n.redis(sendBy, commands...)
		return ops
	}
	var calls sync.WaitGroup
	ops := make([]*Op, len(commands))
	for i, words := range commands {
		o := &Op{Words: words, Call: now(), Via: way}
		ops[i] = o
		switch {
		case way == "grpc":
			calls.Go(func() { o.Reply, o.Ret = askGRPC(n, o), now() })
		case o.is("STOCK.GET") && i%8 > 0: // the Go client has one path for callbacks, and one for blocking calls
			calls.Add(1)
			l.client.Go(client.StockGet(words[1]), func(result client.Result, err error) {
				defer calls.Done()
				o.Reply, o.Ret = fmt.Sprintf("[%d %d]", result.Stock.OnHand, result.Stock.Held), now()
				if err != nil {
					o.Reply = goError(err)
				}
			})
		default:
			calls.Go(func() { o.Reply, o.Ret = viaGo(l.ctx, l.client, o), now() })
		}
	}
	calls.Wait()
	return ops
}

func askGRPC(n *Node, o *Op) string {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	return viaGRPC(ctx, n.grpc, o)
}
