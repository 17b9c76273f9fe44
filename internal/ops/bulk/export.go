package bulk

import (
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

const (
	exportHeader = "key,on_hand\n"
	heldHeader   = "key,on_hand,held,shortfall\n"
	// writeBytes and a row's counts fit in the 4 KiB that a pipe takes whole or not at all. Any one row is shorter.
	writeBytes = 4000
)

var heldColumns = strings.Split(strings.TrimSpace(heldHeader), ",")

// counted returns what a stock-take would find. The count on hand is more than that while a key is short, since it
// covers the holds; restoring that count would put on sale units that are not there.
func counted(s client.Stock) int64 { return s.OnHand - s.Shortfall }

// Export writes the stock records of a scan in the form that Import reads, and
// counts them. Plain values and holds are left out.
//
// Every write but the last ends just after the comma that follows a key. So however an export fails or is killed,
// what it has written ends in a row without a count, and no import takes it for the whole.
func Export(w io.Writer, scan iter.Seq2[client.Row, error]) (rows int64, err error) {
	return export(w, scan, exportHeader, appendCount)
}

// ExportHeld is Export with two more columns, for the units that are held and for the shortfall.
func ExportHeld(w io.Writer, scan iter.Seq2[client.Row, error]) (rows int64, err error) {
	return export(w, scan, heldHeader, func(cells []byte, s *client.Stock) []byte {
		cells = strconv.AppendInt(append(appendCount(cells, s), ','), s.Held, 10)
		return strconv.AppendInt(append(cells, ','), s.Shortfall, 10)
	})
}

func appendCount(cells []byte, s *client.Stock) []byte {
	return strconv.AppendInt(cells, counted(*s), 10)
}

func export(
	w io.Writer, scan iter.Seq2[client.Row, error], header string, appendCounts func([]byte, *client.Stock) []byte,
) (rows int64, err error) {
	unsent := []byte(header)
	lastComma := 0 // the length of unsent up to the comma of its last whole row
	for r, err := range readAhead(scan) {
		switch {
		case err != nil:
			return rows, err
		case r.Stock == nil:
			continue
		}
		unsent = append(appendKey(unsent, r.Key), ',')
		if len(unsent) > writeBytes {
			if _, err := w.Write(unsent[:lastComma]); err != nil {
				return rows, err
			}
			unsent = slices.Delete(unsent, 0, lastComma)
		}
		lastComma = len(unsent)
		unsent = append(appendCounts(unsent, r.Stock), '\n')
		rows++
	}
	_, err = w.Write(unsent)
	return rows, err
}

// readAhead yields what a scan does, but reads that on another goroutine. A scan asks for its next page of a range only
// when the last has been used up, so otherwise the node and the export would take turns to wait.
func readAhead(scan iter.Seq2[client.Row, error]) iter.Seq2[client.Row, error] {
	const batchRows = 512
	const batchesAhead = command.MaxPageItems/batchRows + 1 // a whole page
	type result struct {
		row client.Row
		err error
	}
	return func(yield func(client.Row, error) bool) {
		batches, unwanted := make(chan []result, batchesAhead), make(chan struct{})
		defer close(unwanted)
		send := func(batch []result) bool {
			select {
			case batches <- batch:
				return true
			case <-unwanted:
				return false
			}
		}
		go func() {
			defer close(batches)
			batch := make([]result, 0, batchRows)
			for row, err := range scan {
				if batch = append(batch, result{row, err}); len(batch) < batchRows && err == nil {
					continue
				}
				if !send(batch) {
					return
				}
				batch = make([]result, 0, batchRows)
			}
			send(batch)
		}()
		for batch := range batches {
			for _, r := range batch {
				if !yield(r.row, r.err) {
					return
				}
			}
		}
	}
}
