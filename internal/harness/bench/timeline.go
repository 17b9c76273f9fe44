package bench

import (
	"encoding/csv"
	"fmt"
	"io"
)

var timelineColumns = []string{
	"trial", "second", "stage", "carts", "answered", "read_p99_ms", "write_p99_ms", "slowest_ms",
	"accepted_p99_ms", "refused", "refusal_p99_ms", "timed_out", "given_up", "unsent", "late_expiries", "backlog",
}

// WriteTimeline writes CSV with a row for each second of each trial, for plotting.
func (r *Report) WriteTimeline(w io.Writer) error {
	rows := [][]string{timelineColumns}
	for i := range r.Trials {
		t := &r.Trials[i]
		for _, s := range t.wholeSeconds() {
			var row []string
			for _, cell := range []any{
				i + 1, s.At, t.stageAt(s.At), s.Carts, s.answered(), s.Reads.P99, s.Writes.P99, s.Reads.worst(s.Writes).Max,
				s.Answers.P99, s.Refusals.Count, s.Refusals.P99, s.Timeouts, s.givenUp(), s.Unsent, s.LateExpiries, s.Backlog,
			} {
				row = append(row, fmt.Sprint(cell))
			}
			rows = append(rows, row)
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}

func (t *Trial) stageAt(second int) (name string) {
	for _, stage := range t.Stages {
		if stage.At <= second {
			name = stage.Name
		}
	}
	return name
}
