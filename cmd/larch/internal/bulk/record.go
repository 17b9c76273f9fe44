package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// progress is how far an import has come, in blocks. Those before Done have all
// been answered, and none from Claimed on has been sent. Any between are in doubt.
type progress struct {
	ID      string `json:"id"`     // of every load
	Blocks  int    `json:"blocks"` // in all
	Done    int    `json:"done"`
	Claimed int    `json:"claimed"`
	// Since is no later than the first sending of any block in doubt.
	Since time.Time `json:"since"`
}

// record is an import's progress as the cluster keeps it. It lives there, not
// beside the file, so that it is lost only together with the rows.
type record struct {
	progress
	cluster *client.Client
	key     string
	stored  []byte     // nil if there is none
	claims  []progress // those that cover blocks in doubt, oldest first
	inherit int        // an earlier run may have sent the blocks before this one
}

// recordKey names the record of a file with these sorted blocks. It does not depend on who imports the file.
func recordKey(digest []byte, blocks []block) string {
	key := fmt.Appendf(nil, "%s%x/", keyspace.ImportPrefix, digest)
	if len(blocks) == 0 {
		return string(key)
	}
	first, last := blocks[0].first, blocks[len(blocks)-1].last
	for i := 0; i < len(first) && first[i] == last[i] && len(key) < command.MaxKeyBytes; i++ {
		key = append(key, first[i])
	}
	return string(key)
}

// openRecord never drops an unfinished record: the rows behind it may have been sold from.
func openRecord(ctx context.Context, cluster *client.Client, source *Source, again bool) (*record, error) {
	r := &record{cluster: cluster, key: source.recordKey}
	res, err := cluster.Do(ctx, client.Get(r.key))
	if err != nil {
		return nil, fmt.Errorf("looking for an earlier import: %w", err)
	}
	r.stored = res.Value
	unreadable := json.Unmarshal(res.Value, &r.progress) != nil || r.Done < 0 || r.ID == ""
	switch {
	case !res.Found, again && !unreadable && r.Done >= r.Blocks:
		r.progress = progress{ID: client.NewID(), Blocks: len(source.blocks)}
		return r, nil
	case unreadable || r.Blocks != len(source.blocks):
		return nil, fmt.Errorf("%q is not a record that this version can go on from: delete that key to set every count afresh", r.key)
	}
	r.claims, r.inherit = []progress{r.progress}, r.Claimed
	return r, nil
}

// claim records that blocks up to a given one are about to be sent.
func (r *record) claim(done, claimed int) error {
	r.claims = append(r.claims, progress{Claimed: claimed, Since: time.Now().UTC()})
	for r.claims[0].Claimed <= done {
		r.claims = r.claims[1:]
	}
	r.Done, r.Claimed, r.Since = done, claimed, r.claims[0].Since
	return r.save()
}

// release records the end of a run, giving back the blocks that it claimed and never sent.
func (r *record) release(done, sent int) error {
	r.Done, r.Claimed = done, max(sent, r.inherit)
	return r.save()
}

// save takes no context: an interrupted import needs it most.
func (r *record) save() error {
	value, err := json.Marshal(r.progress)
	if err != nil {
		return err
	}
	condition := client.IfAbsent()
	if r.stored != nil {
		condition = client.IfEqual(r.stored)
	}
	for began := time.Now(); ; time.Sleep(retryDelay) {
		res, err := r.cluster.Do(context.Background(), client.SetIf(r.key, value, condition))
		if err == nil && !res.Found { // an earlier attempt of ours may be what changed it
			res, err = r.cluster.Do(context.Background(), client.Get(r.key))
			if err == nil && string(res.Value) != string(value) {
				return errors.New("another import of the same file is running")
			}
		}
		if err == nil {
			r.stored = value
			return nil
		}
		if !retryable(err) || time.Since(began) > maxRetryTime {
			return fmt.Errorf("recording the import's progress: %w", err)
		}
	}
}

func retryable(err error) bool {
	return errors.Is(err, client.ErrTryAgain) || errors.Is(err, client.ErrUnknown)
}
