package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func init() {
	register(operating, "ranges", "List every range, with each replica's applied and commit index.", &rangesCmd{})
}

type rangesCmd struct {
	clusterFlags
	// Directory is off so that the list tiles the user's keys: turn it on to see where the directory lives.
	// Nothing was measured. journal/directory.md is on that range.
	Directory bool `help:"List the directory range too, which holds no user key."`
}

func (c *rangesCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	list := cluster.Ranges
	if c.Directory {
		list = cluster.AllRanges
	}
	ranges, err := list(ctx)
	if err != nil {
		return err
	}
	return c.print(ranges, func() {
		t := newTable("RANGE", "START", "END", "SIZE", "LEADER", "REPLICAS (APPLIED/COMMIT)", "BOUNDARY")
		for _, r := range ranges {
			start, end := bound(r.Start, "(first)"), bound(r.End, "(last)")
			if r.ID == keyspace.DirectoryRange {
				start, end = "(directory)", "-"
			}
			t.row(fmt.Sprintf("r%d", r.ID), start, end, byteSize(r.Bytes), nodeName(r.Leader), progress(r.Replicas),
				boundary(r))
		}
		t.flush()
	})
}

// boundary says what may become of a range's start.
func boundary(r adminclient.Range) string {
	switch {
	case r.Start == "":
		return "-"
	case r.Merging:
		return "merging"
	case r.Automatic:
		return "automatic"
	}
	return "fixed"
}

func bound(key, none string) string {
	if key == "" {
		return none
	}
	return legible(key)
}

func progress(replicas []adminclient.Replica) string {
	var texts []string
	for _, r := range replicas {
		text := fmt.Sprintf("n%d %d/%d", r.Node, r.Applied, r.Commit)
		if !r.Live {
			text = fmt.Sprintf("n%d absent", r.Node)
		}
		if r.Learner {
			text += " (learner)"
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ", ")
}
