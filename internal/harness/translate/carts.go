package translate

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

func linesOf(c *command.Command) (lines []client.Line) { return appendLines(nil, c) }

func appendLines(lines []client.Line, c *command.Command) []client.Line {
	for key, quantity := range c.Lines() {
		lines = append(lines, client.Line{Key: key, Quantity: quantity})
	}
	return lines
}

func sourceLinesOf(c *command.Command) (lines []client.SourceLine) {
	for _, l := range command.SourceLines(c.Value) {
		lines = append(lines, client.SourceLine{Quantity: l.Quantity, Keys: slices.Clone(l.Keys), Min: &l.Min, Keep: l.Keep})
	}
	return lines
}

func cartOp(name string, c *command.Command) client.Op {
	ttl := time.Duration(c.M) * time.Millisecond
	switch c.Op {
	case command.CartReserve:
		var onStack [8]client.Line // a benchmark sends so many that their garbage matters
		return client.CartReserve(name, c.N, ttl, appendLines(onStack[:0], c)...)
	case command.CartSource:
		return client.CartSource(name, c.N, ttl, sourceLinesOf(c)...)
	case command.CartExtend:
		return client.CartExtend(name, ttl)
	case command.CartCommit:
		return client.CartCommit(name, c.N, linesOf(c)...)
	case command.CartSell:
		return client.CartSell(name, c.N, linesOf(c)...)
	case command.CartRelease:
		return client.CartRelease(name)
	case command.StockAdjust:
		return client.StockAdjust(name, linesOf(c)...)
	}
	return client.CartGet(name)
}

// CartWords returns the Redis form of a command on a cart or an adjustment.
func CartWords(name string, c *command.Command) []string {
	version, ttl := strconv.FormatInt(c.N, 10), strconv.FormatInt(c.M, 10)
	var words []string
	switch c.Op {
	case command.CartReserve:
		words = []string{"CART.RESERVE", name, version, ttl}
	case command.CartSource:
		return append([]string{"CART.SOURCE", name, version, ttl}, sourceWords(c)...)
	case command.CartExtend:
		words = []string{"CART.EXTEND", name, ttl}
	case command.CartCommit:
		words = []string{"CART.COMMIT", name, version}
	case command.CartSell:
		words = []string{"CART.SELL", name, version}
	case command.CartRelease:
		words = []string{"CART.RELEASE", name}
	case command.StockAdjust:
		words = []string{"STOCK.ADJUST", name}
	default:
		words = []string{"CART.GET", name}
	}
	for key, quantity := range c.Lines() {
		words = append(words, key, strconv.FormatInt(quantity, 10))
	}
	return words
}

func sourceWords(c *command.Command) (words []string) {
	for _, l := range command.SourceLines(c.Value) {
		head := fmt.Sprint("LINE ", l.Quantity, " MIN ", l.Min, " KEEP ", l.Keep, " FROM ", len(l.Keys))
		words = slices.Concat(words, strings.Fields(head), l.Keys)
	}
	return words
}

var shortLine = regexp.MustCompile(`line (\d+) has (\d+)`)

// Refusal returns the result for which c was refused with a code and a text, by any API.
func Refusal(c *command.Command, code command.Code, text string) command.Result {
	if code != command.Insufficient || !c.Op.HasLines() && c.Op != command.CartSource {
		return command.Result{Code: code}
	}
	var shortages []byte
	for _, match := range shortLine.FindAllStringSubmatch(text, -1) {
		line, _ := strconv.Atoi(match[1])
		available, _ := strconv.ParseInt(match[2], 10, 64)
		if place, found := placeOfLine(c, line); found {
			shortages = command.AppendShortage(shortages, place, available)
		}
	}
	return command.Result{Code: code, Value: string(shortages)}
}

// placeOfLine returns the place by which command.AppendShortage knows the line that a text gives by its number.
func placeOfLine(c *command.Command, number int) (place int, found bool) {
	for line, key := range c.NamedKeys() {
		switch {
		case line != number:
			place++
		case c.Op == command.CartSource:
			return place, true
		default:
			summed, _ := c.SummedLines(nil)
			return slices.IndexFunc(summed, func(l command.Line) bool { return l.Key == key }), true
		}
	}
	return 0, false
}
