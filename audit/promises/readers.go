//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "github.com/larchkv/larch/proto"
)

// This file has the callers that list keys and holds, or name several keys at once.

// scan lists the keys around a busy one, through the Go client or page by page through gRPC.
func (l *Load) scan(r *rand.Rand) {
	near := l.key(r).name
	lane, at := int(near[0]-'a'), int(num(near[2:]))
	lo, hi, limit := max(0, at-r.IntN(6)), at+1+r.IntN(3), pick(r, 0, 3, 20)
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	scan, keys, values := &Op{Words: []string{"RANGE", keyName(lane, lo)}, Call: now(), Via: "go"}, []string{}, map[string]string{}
	if r.IntN(2) == 0 {
		for row, err := range l.client.Scan(ctx, keyName(lane, lo), keyName(lane, hi), limit) {
			if err != nil {
				return
			}
			if keys, values[row.Key] = append(keys, row.Key), "$"+shrink(string(row.Value)); row.Stock != nil {
				values[row.Key] = fmt.Sprintf("[%d %d]", row.Stock.OnHand, row.Stock.Held)
			}
		}
	} else {
		request := &pb.ScanRequest{Start: []byte(keyName(lane, lo)), End: []byte(keyName(lane, hi)), Limit: int64(limit)}
		for scan.Via, limit = "grpc", 0; len(request.Start) > 0; {
			page, err := pick(r, l.all()...).grpc.Scan(ctx, request)
			if err != nil {
				return
			}
			l.judge("P26", "long-page", request.Limit == 0 || len(page.Rows) <= int(request.Limit), "%v: %d rows", scan, len(page.Rows))
			for _, row := range page.Rows {
				key := string(row.Key)
				if keys, values[key] = append(keys, key), "$"+shrink(string(row.GetValue())); row.GetStock() != nil {
					values[key] = fmt.Sprintf("[%d %d]", row.GetStock().OnHand, row.GetStock().Held)
				}
			}
			request.Start = page.Next
		}
	}
	scan.Ret = now()
	l.seen(scan, lane, lo, hi, limit, keys, values)
}

// export records `larch export` of the newest keys of a lane as a read of each.
func (l *Load) export(r *rand.Rand) {
	near := l.key(r).name
	lane, at := int(near[0]-'a'), int(num(near[2:]))
	lo, hi := max(0, at-4), at+4
	o := &Op{Call: now(), Via: "export"}
	out, ok := l.larch("export", "--start", keyName(lane, lo), "--end", keyName(lane, hi))
	if o.Ret = now(); !ok {
		return
	}
	counts := map[string]string{}
	for line := range strings.FieldsSeq(out) {
		key, count, _ := strings.Cut(line, ",")
		counts[key] = count
	}
	for i := lo; i < hi; i++ {
		count, there := counts[keyName(lane, i)]
		l.add(o.part("EXPORTED", keyName(lane, i), found(there, ":"+count)))
	}
}

// countdown pages through a key's holds, and takes the ms_left of one at its word.
func (l *Load) countdown(r *rand.Rand) {
	key, ttl := l.fresh(r, "~countdown"), pick(r, 1500, 4000, 12000)
	commands, want := [][]string{{"STOCK.SET", key, "9", "count"}}, []string{}
	for i := range 7 {
		want = append(want, fmt.Sprint("h", i))
		commands = append(commands, []string{"STOCK.RESERVE", key, want[i], "1", "600000"})
	}
	ops, _ := pick(r, l.all()...).redis(never, append(commands, []string{"STOCK.RESERVE", key, "short", "1", fmt.Sprint(ttl)})...)
	if ops == nil || slices.ContainsFunc(ops, func(o *Op) bool { return !o.answered() }) {
		return
	}
	list := func(after string, limit int) (o *Op, holds []any, ok bool) {
		ops, replies := pick(r, l.all()...).redis(never, []string{"STOCK.HOLDS", key, "AFTER", after, "LIMIT", fmt.Sprint(limit)})
		if ops == nil {
			return nil, nil, false
		}
		holds, ok = replies[0].([]any)
		return ops[0], holds, ok
	}
	from, limit := r.IntN(len(want)-3), 1+r.IntN(3)
	if o, _, ok := list(want[from], limit); ok {
		l.judge("P15", "page-of-holds", o.Reply == "["+strings.Join(want[from+1:][:limit], "=1 ")+"=1]", "%v", o)
	}
	time.Sleep(between(r, 0, time.Duration(ttl)*time.Millisecond))
	first, holds, _ := list("i", 1)
	if len(holds) == 0 {
		return
	}
	end := first.Call + time.Duration(num(flat(holds[0].([]any)[2])[1:]))*time.Millisecond
	l.after(end-now()-30*time.Millisecond, func() {
		if o, holds, ok := list("i", 1); ok && o.Ret < end {
			l.judge("P20", "ms-left-overstates", len(holds) == 1, "%v promised it until %v\n\t\t%v", first, end, o)
		}
	})
}

// clearance deletes plain keys of several ranges by one DEL, and then counts them.
func (l *Load) clearance(r *rand.Rand) {
	var keys []string
	for range 3 {
		key := l.fresh(r, "~clearance")
		if keys = append(keys, key); pick(r, l.all()...).ask("SETNX", key, "v") != ":1" {
			return
		}
	}
	time.Sleep(between(r, 0, 2*time.Second))
	ops, _ := pick(r, l.all()...).redis(never, append([]string{"DEL"}, keys...))
	if ops == nil {
		return
	}
	l.after(between(r, time.Millisecond, 20*time.Second), func() {
		if left := pick(r, l.all()...).ask(append([]string{"EXISTS"}, keys...)...); left[0] == ':' {
			l.judge("P25 P30", "del-of-several", cleared(ops[0].Reply, left), "%v left %s", ops[0], left)
		}
	})
}

// cleared says whether the reply to a DEL of three keys agrees with how many were left.
func cleared(reply, left string) bool {
	if reply == "TRYAGAIN" {
		return left == ":3"
	}
	return !(&Op{Reply: reply}).answered() || reply == ":3" && left == ":0"
}
