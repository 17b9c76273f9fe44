package bulk

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/larchkv/larch/client"
)

// This file asks the cluster about cells such as pro-45, which the file alone cannot settle. That is a common code, and
// also what a spreadsheet with Croatian months makes of 12-45. It is taken for the date if it would make a new key,
// while the code has a count that the file would leave out.

// maxDatelike bounds how many such rows are looked up.
const maxDatelike = 10_000

// A datelike is a row whose key has such a cell.
type datelike struct {
	row
	cell string
}

// codesBehind returns the codes of which a spreadsheet would make a cell such as pro-45, or nil for any other cell.
func codesBehind(cell string) (codes []string) {
	mark := len(cell) - len("-45")
	if mark < 1 || mark > len("birž") || cell[mark] != '-' && cell[mark] != '.' {
		return nil
	}
	word, year := cell[:mark], cell[mark+1:]
	month := wordlikeMonths[word]
	if month == 0 || !allDigits(year) {
		return nil
	}
	for _, between := range []string{"-", "/", "."} {
		codes = append(codes, fmt.Sprintf("%d%s%s", month, between, year), fmt.Sprintf("%02d%s%s", month, between, year))
	}
	upper := strings.ToUpper(word)
	return append(slices.Compact(codes), word+year, upper+year, upper+"-"+year)
}

// CheckKeys refuses a file in which a key may mean another, to judge by the keys that the cluster has.
func (s *Source) CheckKeys(ctx context.Context, cluster *client.Client) error {
	for some := range slices.Chunk(s.datelike, blockRows) {
		if err := s.checkDatelike(ctx, cluster, some); err != nil {
			return err
		}
	}
	return s.checkTidied(ctx, cluster)
}

func (s *Source) checkDatelike(ctx context.Context, cluster *client.Client, suspects []datelike) error {
	var written, codes []row
	for _, d := range suspects {
		written = append(written, d.row)
	}
	for i, found := range lookUp(ctx, cluster, written) {
		if found.unknown() {
			return found.err
		}
		if d := suspects[i]; !found.exists {
			for _, code := range codesBehind(d.cell) {
				codes = append(codes, row{client.Count{Key: strings.ReplaceAll(d.Key, d.cell, code)}, d.line})
			}
		}
	}
	for i, found := range lookUp(ctx, cluster, codes) {
		if found.unknown() {
			return found.err
		}
		if !found.exists {
			continue
		}
		if listed, err := s.has(codes[i].Key); err != nil {
			return err
		} else if !listed {
			const why = "the key is new, and may stand for %.100q. It %s, or %s"
			return LineError{codes[i].line, fmt.Sprintf(why, codes[i].Key, likeDate, exactAdvice)}
		}
	}
	return nil
}

// has reports whether the file has a row for a key.
func (s *Source) has(key string) (bool, error) {
	for _, b := range s.blocks {
		if b.first <= key && key <= b.last {
			rows, err := s.spool.read(b)
			return slices.ContainsFunc(rows, func(r row) bool { return r.Key == key }), err
		}
	}
	return false, nil
}
