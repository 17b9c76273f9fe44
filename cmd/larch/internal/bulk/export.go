package bulk

import (
	"bytes"
	"encoding/csv"
	"io"
	"iter"
	"strconv"

	"github.com/larchkv/larch/client"
)

// writeBytes and one more row fit in the 4 KiB that a pipe takes whole or not at all.
const writeBytes = 2000

// Export writes the stock records of a scan in the form that Import reads, and
// counts them. Plain values and holds are left out.
//
// Every write but the last ends just after a comma. So however an export fails or is killed,
// what it has written ends in a row without a count, and no import takes it for the whole.
func Export(w io.Writer, scan iter.Seq2[client.Row, error]) (rows int64, err error) {
	var unsent bytes.Buffer
	out := csv.NewWriter(&unsent)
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
		if out.Flush(); unsent.Len() >= writeBytes {
			if _, err := w.Write(unsent.Next(bytes.LastIndexByte(unsent.Bytes(), ',') + 1)); err != nil {
				return rows, err
			}
		}
	}
	out.Flush()
	_, err = unsent.WriteTo(w)
	return rows, err
}
