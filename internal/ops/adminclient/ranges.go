package adminclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// listAttempts bounds the looks that it takes to see no split half done.
const listAttempts = 4

// Range is a range as its replicas see it.
type Range struct {
	ID    keyspace.RangeID `json:"id"`
	Start string           `json:"start"`
	End   string           `json:"end"`
	// JSON strings cannot hold every key. A bound that is not UTF-8 is repeated here.
	StartBytes []byte `json:"start_base64,omitempty"`
	EndBytes   []byte `json:"end_base64,omitempty"`

	Epoch  uint64          `json:"epoch"`
	Leader keyspace.NodeID `json:"leader"` // zero if there is none
	Term   uint64          `json:"term"`
	Bytes  int64           `json:"bytes"`
	Holds  int64           `json:"holds"`
	// Automatic says that the cluster chose Start, and may merge that boundary away. Merging says that it is doing so.
	Automatic bool      `json:"automatic"`
	Merging   bool      `json:"merging"`
	Replicas  []Replica `json:"replicas"`
}

// Replica is a member of a Range, with its log indexes in ascending order.
type Replica struct {
	Node      keyspace.NodeID `json:"node"`
	Live      bool            `json:"live"` // it answered; otherwise the indexes are zero
	Learner   bool            `json:"learner"`
	Truncated uint64          `json:"truncated"`
	Durable   uint64          `json:"durable"`
	Applied   uint64          `json:"applied"`
	Commit    uint64          `json:"commit"`
}

// Ranges lists the ranges of user keys, in key order.
func (c *Client) Ranges(ctx context.Context) ([]Range, error) {
	all, err := c.AllRanges(ctx)
	return slices.DeleteFunc(all, func(r Range) bool { return r.ID == keyspace.DirectoryRange }), err
}

// Directory describes the directory range.
func (c *Client) Directory(ctx context.Context) (Range, error) {
	all, err := c.AllRanges(ctx)
	if err != nil {
		return Range{}, err
	}
	if len(all) == 0 || all[0].ID != keyspace.DirectoryRange {
		return Range{}, errors.New("no node knows of the directory range yet")
	}
	return all[0], nil
}

// AllRanges lists the directory range, and then the others in key order.
func (c *Client) AllRanges(ctx context.Context) ([]Range, error) {
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		views, err := r.everything(ctx)
		if err != nil {
			return nil, err
		}
		ranges, bounds := make([]Range, len(views)), make([]*adminpb.Range, len(views))
		for i, v := range views {
			ranges[i], bounds[i] = describe(v), v.Range
		}
		if attempt == listAttempts || len(checkTiling(bounds)) == 0 {
			return ranges, nil
		}
	}
}

func describe(v *view) Range {
	d := Range{
		ID: keyspace.RangeID(v.Id), Start: string(v.Start), End: string(v.End), Epoch: v.Epoch,
		StartBytes: unlessText(v.Start), EndBytes: unlessText(v.End), Automatic: v.Automatic, Merging: v.Frozen,
		Leader: keyspace.NodeID(v.leader.GetNode()), Term: v.leader.GetTerm(), Bytes: v.leader.GetBytes(), Holds: v.leader.GetHolds(),
	}
	for _, m := range v.Members {
		r := v.on(m.Node)
		d.Replicas = append(d.Replicas, Replica{
			Node: keyspace.NodeID(m.Node), Live: r != nil, Learner: m.Learner,
			Truncated: r.GetTruncated(), Durable: r.GetDurable(), Applied: r.GetApplied(), Commit: r.GetCommitted(),
		})
	}
	return d
}

func unlessText(key []byte) []byte {
	if utf8.Valid(key) {
		return nil
	}
	return key
}

// checkTiling finds the keys that ranges, given in key order, hold twice or not at all.
func checkTiling(ranges []*adminpb.Range) (problems []Trouble) {
	gap := func(start, end []byte) {
		problems = append(problems, Trouble{Label: Label{Start: string(start), End: string(end)}, Why: "no range with a leader holds them"})
	}
	var furthest *adminpb.Range // the one that ends last so far
	unbounded := func(r *adminpb.Range) bool { return r != nil && len(r.End) == 0 }
	for _, r := range ranges {
		if isDirectory(r) {
			continue
		}
		switch order := bytes.Compare(r.Start, furthest.GetEnd()); {
		case unbounded(furthest) || order < 0:
			problems = append(problems, Trouble{Label: labelOf(r), Why: fmt.Sprint("it overlaps ", labelOf(furthest).Name())})
		case order > 0:
			gap(furthest.GetEnd(), r.Start)
		}
		if !unbounded(furthest) && (unbounded(r) || bytes.Compare(r.End, furthest.GetEnd()) > 0) {
			furthest = r
		}
	}
	if !unbounded(furthest) {
		gap(furthest.GetEnd(), nil)
	}
	return problems
}
