package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// These bound the ranges that are copied at once. The pacer bounds their parts in memory, each of about 4 MiB.
const maxCopiers, copiersPerNode = 64, 8

// A part that cannot be read is tried again after each partPause, for at most maxPartPatience. A node keeps an unused
// image for twice as long.
const partPause, maxPartPatience = time.Second, 30 * time.Second

// A piece is the image that a base has of some keys. The image may have others too.
type piece struct {
	keyspace.Span
	outline []byte
	parts   []file
	meta    statedb.Meta // from the outline
}

func (p *piece) append(b []byte) []byte {
	return wire.List(wire.Bytes(wire.Bytes(wire.Bytes(b, p.Start), p.End), p.outline), p.parts, file.append)
}

func readPiece(in *wire.Reader) *piece {
	p := &piece{Span: keyspace.Span{Start: in.Text(), End: in.Text()}, outline: in.Bytes()}
	p.parts = wire.ReadList(in, readFile)
	return p
}

// tile reports whether some pieces are in order, and have each key once. It is checked when a manifest is written,
// and when one is read.
func tile(pieces []*piece) bool {
	next := ""
	for i, p := range pieces {
		if isLast := i == len(pieces)-1; p.Start != next || isLast != (p.End == "") {
			return false
		}
		next = p.End
	}
	return len(pieces) > 0
}

func (a *Archive) putManifest(ctx context.Context, base entry, pieces []*piece) error {
	return a.putRecord(ctx, base.name(), wire.List(nil, pieces, (*piece).append))
}

func (a *Archive) readManifest(ctx context.Context, base entry) ([]*piece, error) {
	in, err := a.getRecord(ctx, base.name())
	if err != nil {
		return nil, err
	}
	pieces := wire.ReadList(in, readPiece)
	for _, p := range pieces {
		if p.meta, err = statedb.MetaOfOutline(p.outline); errors.Is(err, formats.ErrWrongBuild) {
			return nil, fmt.Errorf("%w: %s is of format %v, and this build speaks only %v; use the larch command that wrote it",
				ErrForeign, base.name(), p.meta.Format, formats.ThisBuild)
		} else if err != nil {
			in.Fail()
		}
	}
	if in.Err() != nil || !tile(pieces) {
		return nil, fmt.Errorf("%w: %s does not list every key", ErrDamaged, base.name())
	}
	return pieces, nil
}

// A baseCopy takes one base. The caller archives the history meanwhile, and then writes the manifest.
type baseCopy struct {
	*Backup
	line timeline
	from command.LogicalTime // no image may be older, since the history is only sure to be archived from here on
	// sighted belongs to the recorder, which sets it on asking for the sweep that will date the base.
	sighted bool

	heritage
	pacer        pacer
	sent, reused atomic.Int64

	mu      sync.Mutex
	pieces  keyspace.Map[*piece]
	missing keyspace.Map[int] // the keys that have no piece yet, and how many attempts on them have failed
	copied  int
}

func (c *baseCopy) begins() position { return position{c.line.lineage, c.from} }

// run returns the base's pieces, whose parts are all in the archive.
func (c *baseCopy) run(ctx context.Context) (pieces []*piece, err error) {
	c.heritage, err = c.Archive.inherit(ctx, c.begins())
	c.missing.Put(keyspace.Span{}, 0)
	for err == nil && !tile(pieces) {
		err = c.persist(ctx, func() error { return c.pass(ctx) })
		pieces = pieces[:0]
		for _, p := range c.pieces.Overlapping(keyspace.Span{}) {
			pieces = append(pieces, p)
		}
	}
	return pieces, err
}

// pass tries once to copy each range that has missing keys. It succeeds if it has copied any.
func (c *baseCopy) pass(ctx context.Context) error {
	nodes, err := c.Cluster.Nodes(ctx)
	if err != nil {
		return err
	}
	ranges, err := c.Cluster.Ranges(ctx)
	if err != nil {
		return err
	}
	var tasks []task
	for _, r := range ranges {
		whole := keyspace.Span{Start: r.Start, End: r.End}
		for span, attempts := range c.missing.Overlapping(whole) {
			tasks = append(tasks, task{r, intersect(span, whole), attempts})
		}
	}
	before, failures := c.copied, make([]error, len(tasks))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(maxCopiers, copiersPerNode*len(nodes.Addresses())))
	for i, t := range tasks {
		group.Go(func() error {
			p, err := c.copyRange(ctx, nodes, t)
			if failures[i] = err; isFinal(err) {
				return err
			}
			c.note(t, p, before+len(tasks))
			return nil
		})
	}
	if err := group.Wait(); err != nil || c.copied > before {
		return err
	}
	return cmp.Or(append(failures, errors.New("no node that answers has some of the keys; see larch status"))...)
}

// A task is an attempt to copy some keys of one range.
type task struct {
	from     adminclient.Range
	span     keyspace.Span
	attempts int // before this one
}

// intersect returns the keys that two overlapping spans share.
func intersect(a, b keyspace.Span) keyspace.Span {
	return keyspace.Span{Start: max(a.Start, b.Start), End: min(cmp.Or(a.End, b.End), cmp.Or(b.End, a.End))}
}

// note records a task's piece, which is nil if it has failed.
func (c *baseCopy) note(t task, p *piece, expected int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p == nil {
		c.missing.Put(t.span, t.attempts+1)
		return
	}
	c.pieces.Put(p.Span, p)
	c.missing.Clear(p.Span)
	c.copied++
	c.Progress(c.copied, expected)
}

// copyRange returns a piece that begins where the task's keys do. It ends sooner if the range has just split.
func (c *baseCopy) copyRange(ctx context.Context, nodes *adminclient.Nodes, t task) (*piece, error) {
	image, err := nodes.OpenImage(ctx, t.from, t.span, t.attempts)
	if err != nil {
		return nil, err
	}
	defer image.Close(ctx)
	meta, err := statedb.MetaOfOutline(image.Outline)
	switch {
	case err != nil:
		return nil, finalError{fmt.Errorf("use the larch command of the nodes' own release: %w", err)}
	case image.Lineage != c.line.lineage:
		return nil, errBroken
	case meta.Logical < c.from:
		return nil, fmt.Errorf("r%d is behind the history; see larch status", t.from.ID)
	}
	p := &piece{Span: intersect(t.span, meta.Range.Span), outline: image.Outline, meta: meta}
	p.parts, err = c.copyParts(ctx, image)
	if err != nil {
		return nil, err
	}
	return p, nil
}

func (c *baseCopy) copyParts(ctx context.Context, image *adminclient.Image) ([]file, error) {
	parts, began := make([]file, image.Parts), time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsPerNode)
	for number := range image.Parts {
		group.Go(func() (err error) {
			parts[number], err = c.persistWithPart(ctx, image, number, time.Since(began))
			return err
		})
	}
	return parts, group.Wait()
}

// persistWithPart copies a part, and tries again for as long as its image had taken before. Giving up would waste that
// time, since the next attempt at the range is made at another replica, whose files are different.
func (c *baseCopy) persistWithPart(
	ctx context.Context, image *adminclient.Image, number uint32, invested time.Duration,
) (f file, err error) {
	for giveUpAt := time.Now().Add(min(invested, maxPartPatience)); ; {
		err = c.pacer.inTurn(ctx, image.Node, c.BytesPerSec, func() (bytes int64, err error) {
			f, bytes, err = c.copyPart(ctx, image, number)
			return bytes, err
		})
		if err == nil || isFinal(err) || time.Until(giveUpAt) < partPause || sleep(ctx, partPause) != nil {
			return f, err
		}
	}
}

// copyPart has a part leave its node only if the archive lacks it. It also returns the part's size.
func (c *baseCopy) copyPart(ctx context.Context, image *adminclient.Image, number uint32) (file, int64, error) {
	f, mayHaveIt := file{sent: c.begins()}, len(c.reusable) > 0
	part, err := image.Part(ctx, number, mayHaveIt)
	if err != nil {
		return f, 0, err
	}
	copy(f.hash[:], part.Sha256)
	if stored, found := c.reusable[contents{f.hash, part.Size}]; found {
		// A file that has rotted, or has gone to cold storage, keeps its name and size. Only reading it tells.
		if _, err := c.Archive.getFile(ctx, stored); err == nil {
			c.reused.Add(part.Size)
			return stored, part.Size, nil
		}
	}
	if mayHaveIt {
		if part, err = image.Part(ctx, number, false); err != nil {
			return f, 0, err
		}
	}
	if sha256.Sum256(part.Data) != f.hash {
		return f, part.Size, errors.New("a file was damaged on its way from a node")
	}
	if err := c.Archive.put(ctx, f.name(), part.Data); err != nil {
		return f, part.Size, finalError{err}
	}
	c.sent.Add(part.Size)
	return f, part.Size, nil
}
