package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/client"
)

const forEver = time.Hour

// An api sends commands, and gives their answers as the Redis port would, with errors cut down to their codes.
type api func([]*command) []string

type apis struct {
	patient, hasty *client.Client
	nodes          []*redis.Client
}

func openAPIs(addrs, resps []string) *apis {
	patient, err := client.Dial(context.Background(), addrs)
	must(err)
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	hasty, err := client.Dial(ctx, addrs, client.WithTimeout(50*time.Millisecond))
	must(err)
	d := &apis{patient: patient, hasty: hasty}
	for _, addr := range resps {
		d.nodes = append(d.nodes, redis.NewClient(&redis.Options{Addr: addr, PoolSize: clerks, MaxRetries: -1}))
	}
	return d
}

func (d *apis) any(dice *rand.Rand) api {
	return []api{d.patiently, d.patiently, d.hastily, d.byDeadlines, d.byRedis}[dice.IntN(5)]
}

func (d *apis) patiently(commands []*command) []string { return goAll(d.patient, commands) }

func (d *apis) hastily(commands []*command) []string { return goAll(d.hasty, commands) }

func goAll(larch *client.Client, commands []*command) []string {
	ops, answers := make([]client.Op, len(commands)), make([]string, len(commands))
	for i, c := range commands {
		ops[i] = c.op()
	}
	var waiting sync.WaitGroup
	waiting.Add(len(ops))
	larch.GoAll(ops, func(i int, res client.Result, err error) {
		answers[i] = outcome(commands[i].text(res), err)
		waiting.Done()
	})
	waiting.Wait()
	return answers
}

// byDeadlines gives up on each command at a moment of its own, while it may be anywhere on its way.
func (d *apis) byDeadlines(commands []*command) []string {
	answers := make([]string, len(commands))
	var waiting sync.WaitGroup
	for i, c := range commands {
		waiting.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), rand.N(100*time.Millisecond)>>rand.N(8))
			defer cancel()
			res, err := d.patient.Do(ctx, c.op())
			answers[i] = outcome(c.text(res), err)
		})
	}
	waiting.Wait()
	return answers
}

func (d *apis) byRedis(commands []*command) (answers []string) {
	ctx, pipeline := context.Background(), d.nodes[rand.N(len(d.nodes))].Pipeline()
	var replies []*redis.Cmd
	for _, c := range commands {
		replies = append(replies, pipeline.Do(ctx, c.words()...))
	}
	_, _ = pipeline.Exec(ctx) // each reply has its own error
	for _, reply := range replies {
		var refusal redis.Error
		switch {
		case errors.As(reply.Err(), &refusal):
			answers = append(answers, strings.Fields(refusal.Error())[0])
		case reply.Err() != nil || reply.Val() == nil:
			answers = append(answers, "UNKNOWN")
		default:
			answers = append(answers, fmt.Sprint(reply.Val()))
		}
	}
	return answers
}

var codes = map[error]string{
	client.ErrTryAgain: "TRYAGAIN", client.ErrUnknown: "UNKNOWN",
	client.ErrInsufficient: "INSUFFICIENT", client.ErrWrongType: "WRONGTYPE",
}

func outcome(answer string, err error) string {
	if err == nil {
		return answer
	}
	for kind, code := range codes {
		if errors.Is(err, kind) {
			return code
		}
	}
	return err.Error()
}

func (c *command) op() client.Op {
	key := c.row.key
	switch c.verb {
	case "EXISTS":
		return client.Exists(key)
	case "INCRBY":
		return client.Increment(key, c.n)
	case "DEL":
		return client.Delete(key)
	case "STOCK.ADD":
		return client.StockAdd(key, c.n, c.name)
	case "STOCK.SET":
		return client.StockSet(key, c.n, c.name)
	case "STOCK.DEL":
		return client.StockDelete(key, c.name)
	case "STOCK.RESERVE":
		return client.Reserve(key, c.name, c.n, forEver)
	case "STOCK.EXTEND":
		return client.Extend(key, c.name, forEver)
	case "STOCK.COMMIT":
		return client.Commit(key, c.name)
	case "STOCK.RELEASE":
		return client.Release(key, c.name)
	default:
		return client.StockGet(key)
	}
}

func (c *command) text(res client.Result) string {
	switch c.verb {
	case "EXISTS", "DEL":
		return truth(res.Found)
	case "STOCK.GET":
		return counts(res.Stock.OnHand, res.Stock.Held)
	case "INCRBY", "STOCK.ADD", "STOCK.RESERVE":
		return number(res.N)
	default:
		return "OK"
	}
}

func (c *command) words() []any {
	words := []any{c.verb, c.row.key}
	switch c.verb {
	case "INCRBY":
		return append(words, c.n)
	case "STOCK.ADD", "STOCK.SET":
		return append(words, c.n, c.name)
	case "STOCK.RESERVE":
		return append(words, c.name, c.n, forEver.Milliseconds())
	case "STOCK.EXTEND":
		return append(words, c.name, forEver.Milliseconds())
	case "STOCK.DEL", "STOCK.COMMIT", "STOCK.RELEASE":
		return append(words, c.name)
	default:
		return words
	}
}
