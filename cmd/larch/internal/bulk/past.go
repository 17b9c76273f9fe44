package bulk

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// origin is what an import's record says for the sake of an undo. It is written before the first row is sent.
type origin struct {
	File  string    `json:"file"`
	Name  string    `json:"name,omitempty"` // the Source's ID
	Began time.Time `json:"began"`
	Rows  int64     `json:"rows"`
	First []byte    `json:"first"` // of its keys
	Last  []byte    `json:"last"`
	// Cursor is a place in the feed of those keys that precedes all of the import's events. Whoever reads on from it
	// gets every one, or is told that the history is incomplete. It is empty if the feed could not be started.
	Cursor string `json:"cursor,omitempty"`
}

func (o *origin) span() keyspace.Span {
	return keyspace.Span{Start: string(o.First), End: string(o.Last) + "\x00"}
}

// newOrigin describes an import that is about to begin. An import needs no history, so this cannot fail.
func newOrigin(ctx context.Context, cluster *client.Client, s *Source) *origin {
	first, last := s.blocks[0].first, s.blocks[0].last
	for _, b := range s.blocks {
		first, last = min(first, b.first), max(last, b.last)
	}
	o := &origin{File: s.File, Name: s.ID, Began: time.Now().UTC(), Rows: s.Rows, First: []byte(first), Last: []byte(last)}
	o.Cursor, _ = cluster.FeedStart(ctx, o.span().Start, o.span().End)
	return o
}

// A PastImport is one that the cluster has a record of.
type PastImport struct {
	ID       string    `json:"import"` // which its events have
	Name     string    `json:"id,omitempty"`
	File     string    `json:"file"`
	Began    time.Time `json:"began"`
	Rows     int64     `json:"rows"`
	Finished bool      `json:"finished"`
	Undone   bool      `json:"undone"` // an undo has at least begun

	record *record
}

// PastImports lists the cluster's imports, the oldest first. Those of builds that had no undo are left out.
func PastImports(ctx context.Context, cluster *client.Client) ([]PastImport, error) {
	all := []PastImport{}
	for item, err := range cluster.Scan(ctx, keyspace.ImportPrefix, keyspace.ImportPrefix+"\xff", 0) {
		if err != nil {
			return nil, fmt.Errorf("listing the imports: %w", err)
		}
		r := &record{cluster: cluster, key: item.Key, stored: item.Value}
		if json.Unmarshal(item.Value, &r.progress) == nil && r.Origin != nil {
			o := r.Origin
			all = append(all, PastImport{r.ID, o.Name, o.File, o.Began, o.Rows, r.finished(), r.Undone, r})
		}
	}
	slices.SortFunc(all, func(a, b PastImport) int { return a.Began.Compare(b.Began) })
	return all, nil
}
