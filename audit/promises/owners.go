//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// This file has the callers that are alone on their keys. They know every answer beforehand, so they need no search, and can stay for many id windows.

// insist repeats a command until it is answered, by any way and node, and returns nil if that is not so in time. A plain write is repeated only after TRYAGAIN.
func (l *Load) insist(r *rand.Rand, sendBy time.Duration, words []string) *Op {
	for ; now() < sendBy && l.ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		way := pick(r, "redis", "go", "grpc")
		if words[0] == "STOCK.HOLDS" {
			way = "go" // the others cut long names short, or give one page
		}
		switch o := l.attempt(way, pick(r, l.all()...), pick(r, 2*time.Millisecond, time.Second, 3*time.Second), sendBy, words); {
		case o == nil:
		case o.answered():
			return o
		case o.Reply != "TRYAGAIN" && !o.read() && !o.idempotent():
			return nil
		}
	}
	return nil
}

// awkward gives strings that begin alike, and differ in the bytes that an encoding might use to end or escape one.
func awkward(base string, longest int) (list []string) {
	for _, end := range []string{"", "\x00", "\x00\x00", "\x00\x01", "\x00\xff", "\x01", "\x01\x00", "\r\n", "\xff", "\xff\x00"} {
		list = append(list, base+end)
	}
	return append(list, base+strings.Repeat("\x00", longest-len(base)), base+strings.Repeat("\xff", longest-len(base)))
}

// owner works for a minute on awkward keys with awkward names and extreme counts, splits between them, and compares each answer with the model's.
// Its holds never expire, and it repeats a command at any time at which the name must be remembered.
func (l *Load) owner(r *rand.Rand) {
	base := fmt.Sprintf("owned/%09d", l.serial.Add(1))
	keys, states := awkward(base, 1024), map[string]state{}
	for _, key := range keys {
		states[key] = state{}
	}
	named := map[string][][]string{}
	for turn, end := 0, now()+time.Minute; now() < end && len(states) > 0 && l.ctx.Err() == nil; turn++ {
		time.Sleep(between(r, 0, 60*time.Millisecond))
		key := pick(r, slices.Sorted(maps.Keys(states))...)
		s, name := states[key], pick(r, awkward(fmt.Sprint(turn/60), 128)...)
		amount := func(small int) string {
			return fmt.Sprint(pick[int64](r, int64(small), int64(small), int64(small), 1<<31, 1<<53+1, 1<<62, math.MaxInt64))
		}
		words := pick(r, []string{"STOCK.GET", key}, []string{"STOCK.HOLDS", key}, []string{"EXISTS", key},
			[]string{"STOCK.ADD", key, pick(r, "", "", "-") + amount(1+r.IntN(9)), name}, []string{"STOCK.SET", key, amount(r.IntN(30)), name},
			[]string{"STOCK.RESERVE", key, name, amount(1), "3600000"}, []string{"STOCK.RESERVE", key, name, "2", "7776000000"},
			pick(r, []string{"STOCK.DEL", key, name}, []string{"DEL", key}, []string{"DEL", key}, []string{"STOCK.RELEASE", key, name}, []string{"SET", key, fmt.Sprint(turn)}))
		if earlier := named[key]; earlier != nil && r.IntN(2) == 0 {
			if words = pick(r, earlier...); words[0] == "STOCK.RESERVE" && r.IntN(3) == 0 {
				words = []string{pick(r, "STOCK.COMMIT", "STOCK.RELEASE"), key, words[2]}
			}
		}
		first := &Op{Words: words, Call: now()}
		sendBy := first.Call + min(l.Window, time.Minute) - 300*time.Millisecond
		i, known := s.find(first.name())
		if known {
			if sendBy = min(sendBy, s.entries[i].until+l.Window-300*time.Millisecond); sendBy < now()+time.Second {
				continue
			}
		}
		after, want := s.apply(first)
		o := l.insist(r, sendBy, words)
		if o == nil {
			delete(states, key)
			continue
		}
		if known && o.Ret > s.entries[i].until+l.Window && !o.named() {
			delete(states, key) // the ending may have been forgotten on the way
			continue
		}
		promises := map[bool]string{false: "P2 P14 P15", true: "P16 P17 P18"}[known]
		if !l.judge(promises, "owner-surprised", o.Reply == want, "%.600q, and not %.200q, from %.600q", o.String(), want, fmt.Sprint(s)) {
			return
		}
		if states[key] = after; first.named() && !known {
			named[key] = append(named[key], words)
		}
		if turn%50 == 49 {
			l.survey(base, keys, states)
		} else if turn%400 == 70 {
			split := l.Cluster.command("split", "--timeout", "5s", "-")
			split.Stdin = strings.NewReader(base + pick(r, "\x00", "\x00\x00", "\x00\x01", "\x01", "\x01\x00") + "\n")
			split.Run()
		}
	}
}

// survey scans an owner's keys, and requires just those that the model has, but for any that are in doubt.
func (l *Load) survey(base string, keys []string, states map[string]state) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	var got, want []string
	for row, err := range l.client.Scan(ctx, base, base+strings.Repeat("\xff", 1024-len(base)), 0) {
		if err != nil {
			return
		}
		value := "$" + string(row.Value)
		if row.Stock != nil {
			value = fmt.Sprintf("[%d %d]", row.Stock.OnHand, row.Stock.Held)
		}
		if _, sure := states[row.Key]; sure || !slices.Contains(keys, row.Key) && !strings.HasSuffix(row.Key, "!probe") {
			got = append(got, fmt.Sprint(slices.Index(keys, row.Key), value))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(states)) {
		if i := slices.Index(keys, key); states[key].kind != "" && i != len(keys)-1 { // the last is the scan's bound
			_, value := states[key].apply(&Op{Words: []string{"SEEN", key}})
			want = append(want, fmt.Sprint(i, value))
		}
	}
	l.judge("P26 P14 P3", "survey", slices.Equal(got, want), "%s at %v: %q, and not %q", base, now(), got, want)
}

// crowd puts thousands of holds with long names on one key, keeps them through a fault or two, and then sells some and releases the rest.
func (l *Load) crowd(r *rand.Rand) {
	key, size := l.fresh(r, "~crowd"), pick(r, 300, 3000)
	name := func(i int) string { return fmt.Sprintf("%0128d", i) }
	each := func(words func(name string, i int) []string) (replies []string) {
		replies = make([]string, size)
		for from := 0; from < size; from += 100 {
			for sendBy := now() + min(l.Window, time.Minute) - 300*time.Millisecond; slices.Contains(replies[from:from+100], ""); time.Sleep(20 * time.Millisecond) {
				if now() > sendBy || l.ctx.Err() != nil {
					return nil
				}
				var commands [][]string
				for i := from; i < from+100; i++ {
					if replies[i] == "" {
						commands = append(commands, words(name(i), i))
					}
				}
				ops, _ := pick(r, l.all()...).redis(sendBy, commands...)
				for _, o := range ops {
					if o.answered() && (o.named() || o.Ret < sendBy) { // later, an ending may have been forgotten
						replies[num(strings.TrimLeft(o.name(), "0"))] = o.Reply
					}
				}
			}
		}
		return replies
	}
	shows := func(kind, verb, want string) bool {
		o := l.insist(r, now()+time.Minute, []string{verb, key})
		return o != nil && l.judge("P10 P15 P20", "crowd-"+kind, o.Reply == want, "%.300v, and not %.100s", o, want)
	}
	if l.insist(r, now()+min(l.Window/2, 5*time.Minute), []string{"STOCK.SET", key, fmt.Sprint(size), "count"}) == nil {
		return
	}
	reserve := func(name string, _ int) []string { return []string{"STOCK.RESERVE", key, name, "1", "3600000"} }
	first := each(reserve)
	if first == nil {
		return
	}
	var left, wantLeft, holds []string
	for i := range size {
		left, wantLeft, holds = append(left, first[i]), append(wantLeft, integer(int64(i))), append(holds, name(i)+"=1")
	}
	slices.Sort(left)
	slices.Sort(wantLeft)
	l.judge("P10 P15", "crowd-shares-a-unit", slices.Equal(left, wantLeft), "%s at %v", key, now())
	select {
	case <-time.After(between(r, 5*time.Second, 40*time.Second)):
	case <-l.ctx.Done():
	}
	if again := each(reserve); again != nil {
		l.judge("P16 P18", "crowd-gets-other-answers", slices.Equal(first, again), "%s at %v", key, now())
	}
	if !shows("listed", "STOCK.HOLDS", fmt.Sprint(holds)) || !shows("held", "STOCK.GET", fmt.Sprint([]int{size, size})) {
		return
	}
	ends := each(func(name string, i int) []string {
		return []string{[]string{"STOCK.COMMIT", "STOCK.RELEASE"}[i%2], key, name}
	})
	if ends != nil && l.judge("P17", "crowd-ends", slices.Equal(slices.Compact(ends), []string{"OK"}), "%s at %v", key, now()) {
		shows("sold", "STOCK.GET", fmt.Sprint([]int{size / 2, 0}))
	}
}
