package bulk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

const (
	// resumeLimit is how long after a run has begun its blocks may be sent, by it or by another.
	resumeLimit = 30 * 24 * time.Hour
	// maxStretches keeps a record within the size of a value.
	maxStretches = 10_000
)

// progress is how far an import has come, in blocks. Those before Done have all
// been answered, and none from Claimed on has been sent. Any between are in doubt.
//
// Whoever sends a block, and whenever, sends it with the same ID and the same Until. That
// is what makes it apply once, so Until may change only while no block is in doubt.
type progress struct {
	ID      string        `json:"id"`     // of every load
	Run     string        `json:"run"`    // the one that wrote this, so that an earlier one can write no more
	Blocks  int           `json:"blocks"` // in all
	Done    int           `json:"done"`
	Claimed int           `json:"claimed"`
	Until   time.Duration `json:"until"` // the deadline of the blocks in doubt, in cluster time

	// Unset has the rows before Done that were not set, as far as it has room, and Unlisted counts the others.
	Unset    []stretch `json:"unset,omitempty"`
	Unlisted int64     `json:"unlisted,omitempty"`
}

// stretch is neighbouring rows of a block that were not set, all for one reason.
type stretch struct {
	Block int    `json:"block"`
	From  int    `json:"from"`
	Rows  int    `json:"rows"`
	Why   reason `json:"why"`
}

// fits reports whether p can be the progress of these blocks.
func (p *progress) fits(blocks []block) bool {
	return p.Blocks == len(blocks) && p.Done <= p.Claimed && p.Claimed <= p.Blocks && !slices.ContainsFunc(p.Unset, func(s stretch) bool {
		return s.Block < 0 || s.Block >= p.Done || s.From < 0 || s.Rows < 0 || s.Rows > blocks[s.Block].rows-s.From
	})
}

// record is an import's progress as the cluster keeps it. It lives there, not
// beside the file, so that it is lost only together with the rows.
type record struct {
	progress
	cluster *client.Client
	key     string
	stored  []byte // nil if there is none
	unsent  bool   // the stock-take is new, and the cluster has surely taken no word of it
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
	unreadable := json.Unmarshal(res.Value, &r.progress) != nil || r.Done < 0 || r.ID == "" || r.Run == ""
	switch {
	case !res.Found, again && !unreadable && r.Done >= r.Blocks:
		r.progress, r.unsent = progress{ID: client.NewID(), Blocks: len(source.blocks)}, true
	case unreadable || !r.fits(source.blocks):
		return nil, fmt.Errorf("%q is not a record that this version can go on from: delete that key to set every count afresh", r.key)
	}
	r.Run = client.NewID()
	return r, nil
}

// pass moves Done past a block that has been answered.
func (r *record) pass(unset []stretch) {
	r.Done++
	for _, s := range unset {
		if len(r.Unset) < maxStretches {
			r.Unset = append(r.Unset, s)
		} else {
			r.Unlisted += int64(s.Rows)
		}
	}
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
		r.unsent = r.unsent && errors.Is(err, client.ErrTryAgain)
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
