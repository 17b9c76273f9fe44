package bulk

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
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
	// Starts narrows those bounds.
	Starts keyStarts `json:"starts,omitzero"`
	// Cursor is a place in the feed of those keys that precedes all of the import's events. Whoever reads on from it
	// gets every one, or is told that the history is incomplete. An earlier build's record may have none.
	Cursor string `json:"cursor,omitempty"`
}

func (o *origin) span() keyspace.Span {
	return keyspace.Span{Start: string(o.First), End: string(o.Last) + "\x00"}
}

// compare orders two origins by the feed's times where it can, since importers' wall clocks may disagree.
func (o *origin) compare(other *origin) int {
	ours, ourErr := command.ParseCursor(o.Cursor)
	theirs, theirErr := command.ParseCursor(other.Cursor)
	if ourErr != nil || theirErr != nil || ours.Lineage != theirs.Lineage {
		return o.Began.Compare(other.Began)
	}
	return cmp.Compare(ours.From, theirs.From)
}

// newOrigin describes an import that is about to begin. If it fails, the import must not begin, since nothing
// could undo it.
func newOrigin(ctx context.Context, cluster feedStarter, s *Source) (_ *origin, err error) {
	first, last := s.blocks[0].first, s.blocks[len(s.blocks)-1].last
	o := &origin{File: s.File, Name: s.ID, Began: time.Now().UTC(), Rows: s.Rows, First: []byte(first), Last: []byte(last)}
	if o.Starts, err = startsOfKeys(s); err != nil {
		return nil, err
	}
	if o.Cursor, err = startFeed(ctx, cluster, o.span()); err != nil {
		return nil, fmt.Errorf("noting the import's place in the history, for an undo: %w", err)
	}
	return o, nil
}

// An activity is the latest time at which an import is known to have been running. It is a time of the feed, since
// importers' wall clocks may disagree. Its Time is zero if the feed could not be started.
type activity struct {
	Import  string              `json:"import"`
	Lineage uint64              `json:"lineage"`
	Time    command.LogicalTime `json:"time"`
	Wall    time.Time           `json:"wall"`
}

// noteActivity has the record say, once it is saved, that the import was running now.
func (r *record) noteActivity(ctx context.Context) {
	r.Active = activity{Import: r.ID, Wall: time.Now().UTC()}
	started, _ := r.cluster.FeedStart(ctx, r.key, r.key+"\x00") // an import needs no feed
	if now, err := command.ParseCursor(started); err == nil {
		r.Active.Lineage, r.Active.Time = now.Lineage, now.From
	}
}

// follows reports whether the activity came after an import began, at a cursor and a wall time. Another lineage is an
// earlier one, or else the cursor is trimmed.
func (a activity) follows(cursor command.Cursor, wall time.Time) bool {
	if a.Time == 0 {
		return a.Wall.After(wall)
	}
	return a.Lineage == cursor.Lineage && a.Time >= cursor.From
}

// standing returns the activity of the record's latest stock-take that has not been undone, or zero if it has none.
func (p *progress) standing() activity {
	if p.Undone {
		return p.Replaced
	}
	return p.Active
}

// admitter returns a function that reports whether the standing stock-take may have had a key.
func (p *progress) admitter() func(key string) bool {
	span, starts := p.Origin.span(), p.Origin.Starts
	if p.Undone { // the one that stands may have read the file in another manner
		starts = keyStarts{}
	}
	admits := starts.admitter()
	return func(key string) bool { return span.Contains(key) && admits(key) }
}

// mayBeRunning reports whether the stock-take has blocks in doubt. Those may have been applied at any time after
// its activity was last noted, since an importer that is killed notes nothing.
func (p *progress) mayBeRunning() bool { return !p.Undone && p.Done < p.Claimed }

// A PastImport is one that the cluster has a record of.
type PastImport struct {
	ID       string    `json:"import"` // which its events have
	Name     string    `json:"id,omitempty"`
	File     string    `json:"file"`
	Began    time.Time `json:"began"`
	Rows     int64     `json:"rows"`
	FirstKey string    `json:"-"` // tells apart the imports of one file under several templates
	Finished bool      `json:"finished"`
	Undone   bool      `json:"undone"`            // an undo has at least begun
	Undoing  bool      `json:"undoing,omitempty"` // that undo is running, or has stopped part way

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
			all = append(all, PastImport{
				ID: r.ID, Name: o.Name, File: o.File, Began: o.Began, Rows: o.Rows, FirstKey: string(o.First),
				Finished: r.finished(), Undone: r.Undone, Undoing: r.Undoing, record: r,
			})
		}
	}
	slices.SortFunc(all, func(a, b PastImport) int { return a.record.Origin.compare(b.record.Origin) })
	return all, nil
}
