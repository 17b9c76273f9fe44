package bulk

import (
	"encoding/csv"
	"io"
	"iter"
	"strconv"

	"github.com/larchkv/larch/client"
)

// Export writes the stock records of a scan in the form that Import reads, and
// counts them. Plain values and holds are left out.
func Export(w io.Writer, scan iter.Seq2[client.Row, error]) (rows int64, err error) {
	out := csv.NewWriter(w)
	if err := out.Write(header); err != nil {
		return 0, err
	}
	for r, err := range scan {
		switch {
		case err != nil:
			return rows, err
		case r.Stock == nil:
			continue
		}
		if err := out.Write([]string{r.Key, strconv.FormatInt(r.Stock.OnHand, 10)}); err != nil {
			return rows, err
		}
		rows++
	}
	out.Flush()
	return rows, out.Error()
}
