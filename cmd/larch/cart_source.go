package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

type cartSourceCmd struct {
	dataFlags
	cartArg
	Version int64         `arg:"" help:"The cart's version, from 1. Each change takes a higher one."`
	Lines   []string      `arg:"" optional:"" help:"For each line: LINE qty [MIN m] [KEEP n] FROM count key ..."`
	TTL     time.Duration `help:"How long the cart lasts unless it is committed or released." default:"15m" name:"ttl"`
}

func (c *cartSourceCmd) Run(ctx context.Context) error {
	var lines []client.SourceLine
	err := command.ParseSourceLines(c.Lines, lineNumber, func(l command.SourceLine) {
		lines = append(lines, client.SourceLine{Quantity: l.Quantity, Keys: l.Keys, Min: &l.Min, Keep: l.Keep})
	})
	if err != nil {
		return err
	}
	return c.do(ctx, client.CartSource(c.Cart, c.Version, c.TTL, lines...), showAllocation)
}

func lineNumber(text, what string) (int64, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s must be a decimal number, not %q", what, text)
	}
	return n, nil
}

func showAllocation(res client.Result) (fields, string) {
	lines, texts := []fields{}, []string{}
	for _, l := range res.Allocation() {
		lines = append(lines, lineFields(l))
		texts = append(texts, fmt.Sprintf("reserved %d of %s", l.Quantity, legible(l.Key)))
	}
	if len(texts) == 0 {
		texts = []string{"reserved nothing"}
	}
	return fields{"lines": lines}, strings.Join(texts, "\n")
}
