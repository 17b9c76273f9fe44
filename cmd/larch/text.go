package main

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

// table prints aligned columns.
type table struct{ w *tabwriter.Writer }

func newTable(headings ...any) table {
	t := table{tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)}
	t.row(headings...)
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	fmt.Fprintln(t.w, strings.Join(texts, "\t"))
}

func (t table) flush() { t.w.Flush() }

func plural(n int, noun string) string {
	return humanize.Comma(int64(n)) + " " + english.PluralWord(n, noun, "")
}

func nodeName(id keyspace.NodeID) string {
	if id == 0 {
		return "none"
	}
	return fmt.Sprintf("n%d", id)
}

// legible quotes a key or a value only if it would otherwise be unclear, or could drive the terminal.
func legible(s string) string {
	if quoted := strconv.Quote(s); s == "" || quoted[1:len(quoted)-1] != s || strings.Contains(s, " ") {
		return quoted
	}
	return s
}

// printTroubles lists up to limit ranges with what is wrong, and then each distinct piece of advice.
func printTroubles(troubles []adminclient.Trouble, limit int) {
	for _, t := range troubles[:min(limit, len(troubles))] {
		fmt.Fprintln(stdout, " ", t)
	}
	if len(troubles) > limit {
		fmt.Fprintf(stdout, "  and %d more; --all lists them\n", len(troubles)-limit)
	}
	given := map[string]bool{"": true}
	for _, t := range troubles {
		if !given[t.Advice] {
			given[t.Advice] = true
			fmt.Fprintf(stdout, "\nWhat to do: %s.\n", t.Advice)
		}
	}
}
