//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// This file has the callers of --hot, who keep thousands of writes under way on one key.

const (
	hotBatch = 500
	hotUnits = 1_000_000_000
)

// A HotKey takes either deliveries or sales, of one unit each. So no two of them may be answered with the same count.
type HotKey struct {
	name  string
	sells bool

	mu          sync.Mutex
	tally       Tally
	maybeUnsold int64 // granted holds whose commit is in doubt
}

// hotKey has the callers work on a new key for some seconds, while its range splits and merges, and judges it.
func (l *Load) hotKey(r *rand.Rand, callers int) {
	key := &HotKey{name: fmt.Sprint("hot/", l.serial.Add(1), "/key"), sells: r.IntN(2) == 0}
	if l.insistOnAll(r, "go", [][]string{{"STOCK.ADD", key.name, fmt.Sprint(hotUnits), "first"}}) == nil {
		return
	}
	var working sync.WaitGroup
	end := now() + 15*time.Second
	for i := range callers {
		r := rand.New(rand.NewPCG(r.Uint64(), 0))
		working.Go(func() {
			for ; now() < end && l.ctx.Err() == nil; time.Sleep(between(r, 0, 50*time.Millisecond)) {
				l.writeHot(r, []string{"go", "redis"}[i%2], key)
			}
		})
	}
	if *withMerges {
		l.splitAndMerge(pick(r, key.name, key.name+"~"), between(r, time.Second, 10*time.Second))
	}
	working.Wait()

	var onHand, held int64
	if !soon(2*time.Minute, func() bool {
		_, err := fmt.Sscanf(pick(r, l.all()...).ask("STOCK.GET", key.name), "[%d %d]", &onHand, &held)
		return err == nil
	}) {
		l.judge("P13", "hot-key-unreadable", false, "%s at %v", key.name, now())
		return
	}
	t := &key.tally
	t.Final = key.moved(onHand - held)
	l.judge("P10 P16", "hot-key", t.sound() && held <= t.Unknown+key.maybeUnsold,
		"%s is [%d %d] after %d answers, with %d writes and %d commits in doubt",
		key.name, onHand, held, t.Acked, t.Unknown, key.maybeUnsold)
	l.hotWrites.Add(t.Acked)
}

// moved says how many units have been delivered or reserved when so many are available.
func (k *HotKey) moved(available int64) int64 {
	if k.sells {
		return hotUnits - available
	}
	return available - hotUnits
}

// writeHot sends one batch of deliveries, or one of reserves and then their commits.
func (l *Load) writeHot(r *rand.Rand, way string, key *HotKey) {
	var writes, commits [][]string
	for range hotBatch {
		if id := fmt.Sprint("i", l.serial.Add(1)); key.sells {
			writes = append(writes, []string{"STOCK.RESERVE", key.name, id, "1", fmt.Sprint(rushTTL.Milliseconds())})
		} else {
			writes = append(writes, []string{"STOCK.ADD", key.name, "1", id})
		}
	}
	answers := l.insistOnAll(r, way, writes)
	for _, o := range answers {
		if l.judge("P11", "hot-key-refused", o.Reply[0] == ':', "%v", o) && key.sells {
			commits = append(commits, []string{"STOCK.COMMIT", key.name, o.name()})
		}
	}
	sold := l.insistOnAll(r, way, commits)
	for _, o := range sold {
		l.judge("P17", "hot-key-commit", o.Reply == "OK", "%v", o)
	}
	key.mu.Lock()
	defer key.mu.Unlock()
	for _, o := range answers {
		key.tally.count(integer(key.moved(num(o.Reply[1:]))))
	}
	key.tally.Unknown += int64(len(writes) - len(answers))
	key.maybeUnsold += int64(len(commits) - len(sold))
}

// insistOnAll repeats commands until each is answered or its id may have been forgotten, and returns the answers.
func (l *Load) insistOnAll(r *rand.Rand, way string, commands [][]string) (answers []*Op) {
	sendBy := now() + min(l.Window/2, time.Minute)
	for len(commands) > 0 && now() < sendBy {
		if ops := l.sendBatch(way, pick(r, l.all()...), sendBy, commands); ops != nil {
			commands = nil
			for _, o := range ops {
				if o.answered() {
					answers = append(answers, o)
				} else {
					commands = append(commands, o.Words)
				}
			}
		}
		if len(commands) > 0 {
			way = pick(r, "go", "redis")
			time.Sleep(100 * time.Millisecond)
		}
	}
	return answers
}
