//go:build sdk

package test

import (
	"encoding/json"
	"errors"
	"iter"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/larchkv/larch/client"
)

type object = map[string]any

// callGo is the Go client's driver.
func callGo(t *testing.T, c *client.Client, r request) (o outcome) {
	value, err := runGo(t, c, r)
	o = outcome{"result": value}
	if err != nil {
		o = outcome{"error": describeError(err)}
	}
	text, err := json.Marshal(o)
	must(t, err)
	decode(t, text, &o)
	return o
}

func runGo(t *testing.T, c *client.Client, r request) (any, error) {
	ctx, a, options := t.Context(), r.Args, r.Options
	key, limit := name(a[0]), int(number(options["limit"]))
	write := func(op client.Op) (client.Result, error) {
		if options["force"] == true {
			op = op.Force()
		}
		return c.Do(ctx, op)
	}
	switch r.Call {
	case "stock_get":
		stock, err := c.StockGet(ctx, key)
		return showStock(stock), err
	case "stock_mget":
		stocks, err := c.StockGetMany(ctx, each(a[0].([]any), name)...)
		return each(stocks, showStock), err
	case "stock_add":
		res, err := write(client.StockAdd(key, number(a[1]), name(a[2])))
		return res.N, err
	case "stock_set":
		op := client.StockSet(key, number(a[1]), name(a[2]))
		if onHand, guarded := options["if_on_hand"]; guarded {
			op = client.StockSetIf(key, number(a[1]), name(a[2]), number(onHand))
		}
		_, err := write(op)
		return nil, err
	case "stock_del":
		return nil, c.StockDelete(ctx, key, name(a[1]))
	case "stock_reserve":
		reservation, err := c.Reserve(ctx, key, name(a[1]), number(a[2]), millis(a[3]))
		return reservation.Available, err
	case "stock_extend":
		return nil, c.Extend(ctx, key, name(a[1]), millis(a[2]))
	case "stock_commit":
		return nil, c.Commit(ctx, key, name(a[1]))
	case "stock_release":
		return nil, c.Release(ctx, key, name(a[1]))
	case "stock_holds":
		return collect(c.Holds(ctx, key, name(options["after"]), limit), func(h client.Hold) object {
			return object{"hold": showName(h.Hold), "quantity": h.Quantity, "ms_left": h.Left.Milliseconds()}
		})
	case "stock_status":
		status, err := c.StockStatus(ctx, key, name(a[1]))
		if status == client.StatusUnknown {
			return nil, err
		}
		return status.String(), err
	case "stock_history":
		return collect(c.StockHistory(ctx, key, number(options["after"]), limit), showEvent)
	case "stock_adjust":
		return nil, c.StockAdjust(ctx, key, lines(a[1])...)
	case "cart_reserve":
		return nil, c.CartReserve(ctx, key, number(a[1]), millis(a[2]), lines(a[3])...)
	case "cart_source":
		allocation, err := c.CartSource(ctx, key, number(a[1]), millis(a[2]), each(a[3].([]any), sourceLine)...)
		return each(allocation, showLine), err
	case "cart_list":
		return collect(c.CartList(ctx, key, name(a[1]), limit), func(cart client.OpenCart) object {
			return object{"name": showName(cart.Name), "version": cart.Version}
		})
	case "cart_extend":
		return nil, c.CartExtend(ctx, key, millis(a[1]))
	case "cart_commit":
		return nil, c.CartCommit(ctx, key, number(a[1]), lines(options["lines"])...)
	case "cart_sell":
		return nil, c.CartSell(ctx, key, number(a[1]), lines(a[2])...)
	case "cart_release":
		return nil, c.CartRelease(ctx, key)
	case "cart_get":
		cart, err := c.CartGet(ctx, key)
		return showCart(cart), err
	case "feed_start":
		return c.FeedStart(ctx, key, name(a[1]))
	case "feed_read":
		if level, filtered := options["crosses"]; filtered {
			cursor, events, err := c.FeedCrossings(ctx, key, number(level), limit, millis(options["wait_ms"]))
			return object{"cursor": cursor, "events": each(events, showEvent)}, err
		}
		cursor, events, err := c.FeedRead(ctx, key, limit, millis(options["wait_ms"]))
		return object{"cursor": cursor, "events": each(events, showEvent)}, err
	case "scan":
		return collect(c.Scan(ctx, key, name(a[1]), limit), showRow)
	}
	return nil, errors.New("runGo lacks " + r.Call)
}

var codes = map[error]string{
	client.ErrInsufficient: "INSUFFICIENT", client.ErrMismatch: "MISMATCH", client.ErrConflict: "CONFLICT",
	client.ErrExpired: "EXPIRED", client.ErrReleased: "RELEASED", client.ErrCommitted: "COMMITTED",
	client.ErrNoHold: "NOHOLD", client.ErrWrongType: "WRONGTYPE", client.ErrTrimmed: "TRIMMED",
	client.ErrInvalid: "ERR", client.ErrOverflow: "ERR",
}

func describeError(err error) object {
	failure, isCommands := errors.AsType[*client.Error](err)
	if !isCommands {
		return object{"message": err.Error()}
	}
	return object{
		"code": codes[failure.Err], "message": err.Error(),
		// The Redis port does not tell an overflow from bad input.
		"refused": errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrOverflow),
		"shortages": each(failure.Shortages, func(s client.Shortage) object {
			return object{"key": showName(s.Key), "available": s.Available}
		}),
	}
}

// name, number, millis and lines read an argument. Each gives its zero value for one that was left out.

func name(arg any) string {
	if raw, isBytes := arg.(object); isBytes {
		return string(each([]rune(raw["bytes"].(string)), func(r rune) byte { return byte(r) }))
	}
	text, _ := arg.(string)
	return text
}

func number(arg any) int64 {
	text, _ := arg.(json.Number)
	n, _ := text.Int64()
	return n
}

func millis(arg any) time.Duration { return time.Duration(number(arg)) * time.Millisecond }

func lines(arg any) []client.Line {
	pairs, _ := arg.([]any)
	return each(pairs, func(pair any) client.Line {
		return client.Line{Key: name(pair.([]any)[0]), Quantity: number(pair.([]any)[1])}
	})
}

func sourceLine(arg any) client.SourceLine {
	given := arg.(object)
	l := client.SourceLine{Quantity: number(given["quantity"]), Keep: number(given["keep"])}
	if l.Keys = each(given["keys"].([]any), name); given["min"] != nil {
		l.Min = new(number(given["min"]))
	}
	return l
}

func showBytes(raw []byte) object {
	return object{"bytes": string(each(raw, func(b byte) rune { return rune(b) }))}
}

func showName(name string) any {
	if utf8.ValidString(name) {
		return name
	}
	return showBytes([]byte(name))
}

func showStock(s client.Stock) object {
	return object{"on_hand": s.OnHand, "held": s.Held, "shortfall": s.Shortfall}
}

func showLine(l client.Line) object { return object{"key": showName(l.Key), "quantity": l.Quantity} }

func showCart(c client.CartRecord) any {
	if c.State == client.CartUnknown {
		return nil
	}
	return object{
		"state": c.State.String(), "version": c.Version, "last_tried": c.LastTried, "lines": each(c.Lines, showLine),
	}
}

func showEvent(e client.Event) object {
	return object{
		"key": showName(e.Key), "kind": e.Kind, "id": showName(e.ID), "on_hand_delta": e.OnHandDelta,
		"held_delta": e.HeldDelta, "on_hand": e.OnHand, "held": e.Held, "shortfall": e.Shortfall,
	}
}

func showRow(r client.Row) object {
	if r.Stock == nil {
		return object{"key": showName(r.Key), "value": showBytes(r.Value)}
	}
	return object{"key": showName(r.Key), "value": showStock(*r.Stock)}
}

func each[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}

func collect[Item any](items iter.Seq2[Item, error], show func(Item) object) (any, error) {
	shown := []object{}
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		shown = append(shown, show(item))
	}
	return shown, nil
}
