package bulk

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	// maxEarlierIDs does too. An undo skips more keys than it need, if it meets the events of an id that was dropped.
	maxEarlierIDs = 100
	// rules is the number in command.ImportRecordStart.
	rules = 11
)

// progress is how far an import has come, in blocks. Those before Done have all
// been answered, and none from Claimed on has been sent. Any between are in doubt.
//
// Whoever sends a block, and whenever, sends it with the same ID and the same Until. That
// is what makes it apply once, so Until may change only while no block is in doubt. Earlier builds kept
// the deadline in other units, under another name. Their records have no Until, so their blocks in doubt stay so.
type progress struct {
	Rules   int             `json:"rules"`  // comes first, as command.ImportRecordStart says
	ID      string          `json:"id"`     // of every load
	Run     string          `json:"run"`    // the one that wrote this, so that an earlier one can write no more
	Blocks  int             `json:"blocks"` // in all
	Done    int             `json:"done"`
	Claimed int             `json:"claimed"`
	Until   client.Deadline `json:"deadline"` // the deadline of the blocks in doubt

	// Places gives the order of the blocks, which these numbers count; see order.go.
	Places int `json:"places,omitempty"`

	// TrueSince is the latest recovery after which Claimed is known to be right; see lost.go.
	TrueSince int64 `json:"true_since,omitempty"`

	// KnownOnly says that the stock-take may create no key. Those that earlier releases began may.
	KnownOnly bool `json:"known_only,omitempty"`

	// First says that the cluster was empty when the import began, so that its rows need no events.
	First bool `json:"first,omitempty"`

	// Manner is how the file's cells were read. Another manner may give other blocks, so it cannot go on from here.
	// It is not part of the record's name, or a retry with one flag more would start afresh, and undo sales.
	Manner string `json:"manner,omitempty"`

	// Problems has the rows before Done that were not set or are short, as far as it has room.
	// Unlisted counts the others that were not set, and UnlistedShort the others that are short.
	Problems      []stretch `json:"unset,omitempty"`
	Unlisted      int64     `json:"unlisted,omitempty"`
	UnlistedShort int64     `json:"unlisted_short,omitempty"`

	// Origin is for an undo. Once one has begun, the import is Undone, and no more of it may be sent.
	Origin *origin `json:"origin,omitempty"`
	Undone bool    `json:"undone,omitempty"`
	// Undoing says that the undo's latest run has not come to its end. Earlier releases did not record that.
	Undoing bool `json:"undoing,omitempty"`

	// These tell the undo of another import whether this one may have confirmed its counts. Replaced is of the
	// stock-take that stood when Options.Again began this one under the same key.
	Active   activity `json:"active,omitzero"`
	Replaced activity `json:"replaced,omitzero"`
	// EarlierIDs are those of the latest stock-takes that were made under the same key before this one.
	EarlierIDs []string `json:"earlier,omitempty"`
}

// stretch is neighbouring rows of a block that have the same problem.
type stretch struct {
	Block int    `json:"block"`
	From  int    `json:"from"`
	Rows  int    `json:"rows"`
	Why   reason `json:"why"`
}

// unset returns how many of the stretch's rows were not set.
func (s stretch) unset() int64 {
	if s.Why == short {
		return 0
	}
	return int64(s.Rows)
}

// finished reports whether there were blocks to send, and all have been answered.
func (p *progress) finished() bool { return p.Blocks > 0 && p.Done == p.Blocks }

// latestIDs returns the ids of the stock-takes under the record's key, this one's last.
func (p *progress) latestIDs() []string {
	if p.ID == "" {
		return nil
	}
	return slices.Concat(p.EarlierIDs[max(0, len(p.EarlierIDs)-maxEarlierIDs):], []string{p.ID})
}

// fits reports whether p can be the progress of these blocks.
func (p *progress) fits(blocks []block) bool {
	misplaced := func(s stretch) bool {
		passed := 0 <= s.Block && s.Block < p.Done
		return !passed || min(s.From, s.Rows) < 0 || s.Rows > blocks[s.Block].rows-s.From
	}
	ordered := p.Done <= p.Claimed && p.Claimed <= p.Blocks
	return p.Blocks == len(blocks) && ordered && !slices.ContainsFunc(p.Problems, misplaced)
}

// record is an import's progress as the cluster keeps it. It lives there, not
// beside the file, so that only a recovery can lose it without the rows; see lost.go.
type record struct {
	progress
	cluster *client.Client
	key     string
	blocks  []block // the source's, in the order of their sending
	stored  []byte  // nil if there is none
	unsent  bool    // the stock-take is new, and the cluster has surely taken no word of it
	// refusesNewKeys says that the stock-take is KnownOnly, and that the cluster can hold each load to that.
	refusesNewKeys bool
}

// recordPrefix identifies the import. It depends on the file's text, the columns chosen and the ID, and on nothing
// else. A rerun that missed the record would start afresh, and undo sales.
func (s *Source) recordPrefix() string {
	digest := s.digest
	if s.ID != "" {
		named := sha256.Sum256(slices.Concat(digest, []byte(s.ID)))
		digest = named[:]
	}
	return fmt.Sprintf("%s%x/", keyspace.ImportPrefix, digest[:12])
}

// recordKey names a new record. The ending only says which tokens may use the record. It comes of the parsed keys,
// so another build may have chosen another ending for the same import.
// Every key begins with it, which is what an undo holds the record to.
func (s *Source) recordKey() string {
	shared := s.tidyStart
	if len(s.blocks) > 0 {
		shared.add(s.blocks[0].first)
		shared.add(s.blocks[len(s.blocks)-1].last)
	}
	return s.recordKeyEndingIn(shared)
}

// keepsToItsKeys reports whether the record's origin and cursor name only keys that begin with the ending of its own.
// A token with such a prefix may write anything in the record, so nothing that it says of other keys may be acted on.
func (r *record) keepsToItsKeys(cursor command.Cursor) bool {
	_, ending, _ := strings.Cut(strings.TrimPrefix(r.key, keyspace.ImportPrefix), "/")
	o := r.Origin
	isWithin := strings.HasPrefix(string(o.First), ending) && strings.HasPrefix(string(o.Last), ending)
	return isWithin && cursor.Span == o.span()
}

func (s *Source) recordKeyEndingIn(shared sharedStart) string {
	key := s.recordPrefix() + shared.text
	return key[:min(len(key), command.MaxKeyBytes)]
}

// possibleRecordKeys are for a token that cannot list records. An ending is a start of every key as some build read
// it, so these cover each build that agrees with this one on the least key or the greatest, or shares less.
func (s *Source) possibleRecordKeys() []string {
	samples := []string{s.exactStart.text, s.tidyStart.text}
	if len(s.blocks) > 0 {
		samples = append(samples, s.blocks[0].first, s.blocks[len(s.blocks)-1].last)
	}
	var keys []string
	for _, sample := range samples {
		for length := range len(sample) + 1 {
			keys = append(keys, s.recordKeyEndingIn(sharedStart{text: sample[:length]}))
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func manner(format Format, notes Notes) string {
	var ways []string
	if format.ExactKeys {
		ways = append(ways, "--exact-keys")
	}
	if format.DecimalMark != "" {
		ways = append(ways, "--decimal-mark "+format.DecimalMark)
	}
	if notes.Tidied.Rows > 0 {
		ways = append(ways, "tidied keys")
	}
	if notes.guardedCodes {
		ways = append(ways, "unguarded codes")
	}
	return strings.Join(ways, " and ")
}

// ErrOtherRecord is why a run cannot go on from an earlier one. The same command would fare no better.
var ErrOtherRecord = errors.New("cannot go on from an earlier import of this file")

// findRecord returns the key of the import's record, whatever its ending, and what it holds.
func findRecord(ctx context.Context, cluster *client.Client, source *Source) (string, client.Result, error) {
	others, err := listRecordKeys(ctx, cluster, source.recordPrefix())
	if errors.Is(err, client.ErrForbidden) {
		others, err = source.possibleRecordKeys(), nil
	}
	if err != nil {
		return "", client.Result{}, err
	}
	// Earlier builds may have left several records of one import. The one that they went on with comes first.
	for _, key := range append([]string{source.recordKeyEndingIn(source.exactStart), source.recordKey()}, others...) {
		res, err := cluster.Do(ctx, client.Get(key))
		isOutOfReach := errors.Is(err, client.ErrForbidden) && key != source.recordKey()
		if res.Found || err != nil && !isOutOfReach {
			return key, res, err
		}
	}
	return source.recordKey(), client.Result{}, nil
}

// listRecordKeys returns the keys under a prefix that ends in a slash.
func listRecordKeys(ctx context.Context, cluster *client.Client, prefix string) (keys []string, _ error) {
	const afterSlash = string('/' + 1)
	for found, err := range cluster.Scan(ctx, prefix, strings.TrimSuffix(prefix, "/")+afterSlash, 0) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, found.Key)
	}
	return keys, nil
}

// openRecord keeps an unfinished record, since the rows behind it may have been sold from. Only again drops one, and
// only if a recovery may have lost those rows.
func openRecord(ctx context.Context, cluster *client.Client, source *Source, again bool) (*record, error) {
	key, res, err := findRecord(ctx, cluster, source)
	if err != nil {
		return nil, fmt.Errorf("looking for an earlier import: %w", err)
	}
	r := &record{cluster: cluster, key: key, stored: res.Value}
	unreadable := json.Unmarshal(res.Value, &r.progress) != nil || r.Done < 0 || r.ID == "" || r.Run == ""
	r.blocks = inOrderOfSending(source.blocks, r.Places)
	lost, err := readLosses(ctx, cluster, key)
	if err != nil {
		return nil, err
	}
	afresh := !res.Found
	if res.Found && again && !unreadable {
		if afresh, err = r.isOver(ctx, lost.latest); err != nil {
			return nil, err
		}
	}
	switch {
	case afresh:
		if r.mayBeRunning() { // Replaced has no blocks in doubt, so its time must follow its loads
			r.noteActivity(ctx)
		}
		r.progress = progress{
			ID: client.NewID(), Blocks: len(source.blocks), Manner: source.manner, KnownOnly: true,
			Replaced: r.standing(), EarlierIDs: r.latestIDs(),
		}
		if r.Places, err = choosePlaces(ctx, cluster, source); err != nil {
			return nil, err
		}
		r.blocks, r.unsent, r.First = inOrderOfSending(source.blocks, r.Places), true, isEmpty(ctx, cluster)
	case r.Undone:
		return nil, fmt.Errorf("%w, which has been undone: to set every count afresh, add --again or give a new --id",
			ErrOtherRecord)
	case !unreadable && !r.finished() && r.Manner != source.manner:
		return nil, fmt.Errorf("%w, which read it as %q and not as %q: finish that with the same flags and build, "+
			"or delete the key %q to set every count afresh", ErrOtherRecord, r.Manner, source.manner, r.key)
	case unreadable || !r.fits(r.blocks):
		return nil, fmt.Errorf("%w, which another build made: delete the key %q to set every count afresh",
			ErrOtherRecord, r.key)
	}
	if !afresh {
		err = r.checkNothingLost(ctx, source, lost)
	} else if !again {
		err = checkNeverRun(ctx, cluster, source, lost)
	}
	if err != nil {
		return nil, err
	}
	r.TrueSince = max(r.TrueSince, lost.latest)
	if r.Done < r.Claimed && r.mayHaveLostLoads(ctx) {
		r.Until = 0
	}
	r.Run = client.NewID()
	return r, nil
}

// mayHaveLostLoads reports whether, since the import last ran, there has been a recovery that began no generation of
// ticks, as those of format 9's release could. No range then knows of its loss, so no block in doubt may be sent again.
func (r *record) mayHaveLostLoads(ctx context.Context) bool {
	now := *r
	now.noteActivity(ctx)
	hasNewLineage := r.Active.Time != 0 && now.Active.Time != 0 && now.Active.Lineage != r.Active.Lineage
	return hasNewLineage && generationOf(r.Until) == latestRecovery(r.cluster)
}

// isEmpty reports whether the cluster is known to have no key. A token with a prefix cannot find that out.
func isEmpty(ctx context.Context, cluster *client.Client) bool {
	for range cluster.Scan(ctx, "", "", 1) { // a row or an error
		return false
	}
	return true
}

// pass moves Done past a block that has been answered.
func (r *record) pass(problems []stretch) {
	r.Done++
	for _, s := range problems {
		if len(r.Problems) < maxStretches {
			r.Problems = append(r.Problems, s)
		} else {
			r.Unlisted += s.unset()
			r.UnlistedShort += int64(s.Rows) - s.unset()
		}
	}
}

// save takes no context: an interrupted import needs it most.
func (r *record) save() error {
	r.Rules = rules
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
				return overtakenBy(res.Value)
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

// overtakenBy returns the error of a run whose record somebody else has changed to a value.
func overtakenBy(value []byte) error {
	var other progress
	if json.Unmarshal(value, &other) == nil && other.Undone {
		return undoneError{other.ID, value}
	}
	return errRivalImport
}

var errRivalImport = errors.New("another import of the same file is running")

// An undoneError says that an undo has changed an import's record.
type undoneError struct {
	id     string
	stored []byte
}

func (e undoneError) Unwrap() error { return ErrOtherRecord }

func (e undoneError) Error() string {
	return fmt.Sprintf("%v, which was undone while it ran: run larch undo --id %q for the rows that were on their way",
		ErrOtherRecord, e.id)
}
