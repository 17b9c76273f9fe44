package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// A stretch is batches of changes, each compressed. A key's changes are in order of time. The stretch's record has
// the keys at which ranges have lately split, a list of files with a batch each, the skew, and then one more batch.
//
// No manifest protects a stretch's files until it is sealed, however long its backup is paused. So each is named by a
// time that none of its changes is beyond. A pruning then deletes it only if no base needs it, and a reader skips it.
// Such a list ends with a file of the endMark, which the release of format 9 never wrote. That release named most files by
// earlier times, and so none of its files may be skipped.

// endMark is a frame that zstd skips, and so a batch without changes.
var endMark = []byte{0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0}

const (
	// batchBytes bounds the changes that a backup has in memory.
	batchBytes = 16 << 20
	// readAhead is how many records are fetched at once. Most are small, and S3 takes as long for those.
	readAhead = 32
)

// Neither can fail with these options.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
		return decoder
	})
)

// stretchWriter gathers the next stretch.
type stretchWriter struct {
	archive *Archive
	batch   []byte
	earlier []file
	written int64         // the bytes of all its stretches
	skew    time.Duration // for the next seal; see skew.go
}

// add takes some changes, and the end of their sweep.
func (w *stretchWriter) add(ctx context.Context, end position, changes []byte) error {
	if w.batch = append(w.batch, changes...); len(w.batch) < batchBytes {
		return nil
	}
	return w.putBatch(ctx, end)
}

func (w *stretchWriter) putBatch(ctx context.Context, end position) error {
	data := w.endBatch(nil)
	f := file{sha256.Sum256(data), end}
	w.earlier = append(w.earlier, f)
	return w.archive.put(ctx, f.name(), data)
}

func (w *stretchWriter) endBatch(b []byte) []byte {
	b = compressor().EncodeAll(w.batch, b)
	w.batch, w.written = w.batch[:0], w.written+int64(len(b))
	return b
}

// seal stores what has been added as the stretch of an entry, and begins the next.
func (w *stretchWriter) seal(ctx context.Context, e entry, splits []string) error {
	if len(w.earlier) > 0 {
		mark := file{sha256.Sum256(endMark), e.ends()}
		if err := w.archive.put(ctx, mark.name(), endMark); err != nil {
			return err
		}
		w.earlier = append(w.earlier, mark)
	}
	record := wire.List(nil, splits, func(key string, b []byte) []byte { return wire.Bytes(b, key) })
	record = w.endBatch(appendSkew(wire.List(record, w.earlier, file.append), w.skew))
	w.earlier = nil
	return w.archive.putRecord(ctx, e.name(), record)
}

// remarks are what a chain's stretches have besides their changes.
type remarks struct {
	splits []string
	skew   time.Duration // the worst
}

// replay passes visit each change of a chain that is later than a time, once.
func (a *Archive) replay(
	ctx context.Context, chain []entry, after command.LogicalTime, visit func(command.Item) error,
) (found remarks, _ error) {
	visitIfNew := func(item command.Item) error {
		if command.LogicalTime(item.N) <= after {
			return nil
		}
		return visit(item)
	}
	for some := range slices.Chunk(chain, readAhead) {
		records, err := a.getRecords(ctx, some)
		if err != nil {
			return found, err
		}
		for i, in := range records {
			splits := wire.ReadList(in, func(in *wire.Reader) string { return string(in.Bytes()) })
			files, lastBatch := wire.ReadList(in, readFile), in.Rest()
			found = remarks{append(found.splits, splits...), max(found.skew, skewBefore(lastBatch))}
			if err := a.readBatches(ctx, files, lastBatch, after, visitIfNew); err != nil {
				return found, err
			}
			after = max(after, some[i].to)
		}
	}
	return found, nil
}

func (a *Archive) getRecords(ctx context.Context, entries []entry) ([]*wire.Reader, error) {
	records := make([]*wire.Reader, len(entries))
	var group errgroup.Group
	for i, e := range entries {
		group.Go(func() (err error) {
			records[i], err = a.getRecord(ctx, e.name())
			return err
		})
	}
	return records, group.Wait()
}

// readBatches reads those of a stretch's batches that may have changes after a time.
func (a *Archive) readBatches(
	ctx context.Context, files []file, lastBatch []byte, after command.LogicalTime, visit func(command.Item) error,
) error {
	if namedByEnds := len(files) > 0 && files[len(files)-1].hash == sha256.Sum256(endMark); namedByEnds {
		files = slices.DeleteFunc(files, func(f file) bool { return f.sent.time <= after })
	}
	for _, f := range files {
		data, err := a.getFile(ctx, f)
		if err == nil {
			err = readBatch(data, visit)
		}
		if err != nil {
			return err
		}
	}
	return readBatch(lastBatch, visit)
}

func readBatch(compressed []byte, visit func(command.Item) error) error {
	batch, err := decompressor().DecodeAll(compressed, nil)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return adminpb.EachChange(batch, visit)
}

// Changes passes visit the changes of a cursor's keys that follow it, as far as the archive has them without a gap.
// It returns the cursor from which the cluster's own feed can go on. No sweep of the cursor may be under way.
func (a *Archive) Changes(
	ctx context.Context, from command.Cursor, visit func(command.Item) error,
) (command.Cursor, error) {
	c, err := a.catalog(ctx)
	if err != nil {
		return from, err
	}
	var line timeline
	for _, s := range c.stretches {
		if s.feed == from.Lineage {
			line = s.timeline
		}
	}
	chain := c.chain(line, from.From)
	if len(chain) == 0 {
		return from, ErrNotCovered
	}
	_, err = a.replay(ctx, chain, from.From, func(item command.Item) error {
		if !from.Contains(item.Key) {
			return nil
		}
		return visit(item)
	})
	from.From = last(chain).to
	return from, err
}
