package state

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/larchkv/larch/internal/keyspace"
	"github.com/larchkv/larch/internal/wire"
)

// Staging is a snapshot on its way in. Nothing in the store changes until Install.
//
// A snapshot that arrives in one chunk is installed as an ordinary batch. A
// larger one is written to tables as it comes, in bounded memory, and ingested.
type Staging struct {
	Meta Meta
	// Vacant says that no batch which is still to be flushed has made room for the range.
	Vacant bool

	store *Store
	name  string

	chunk []byte // the whole snapshot, if it is small

	ahead   []Bounds // the parts of the range that have no table yet
	current Bounds
	table   *sstable.Writer // for current
	pages   *sstable.Writer // beside it, once current is the rows
	packer  packer
	loose   []uint64 // as in a Batch
	err     error    // of the packer
	paths   []string
	lastKey []byte
}

// Stage prepares to receive a range. id must be unique among the store's stagings.
func (s *Store) Stage(id uint64, meta Meta) *Staging {
	return &Staging{Meta: meta, store: s, name: fmt.Sprintf("%x", id), ahead: contents(meta.Range, meta.Range.Span)}
}

// ErrBadSnapshot reports pairs that are out of order, or are not the range's own.
var ErrBadSnapshot = errors.New("malformed snapshot")

// Add takes the next chunk that View.Next made.
func (st *Staging) Add(chunk []byte, last bool) error {
	small := last && st.paths == nil && st.lastKey == nil
	for r := wire.Read(chunk); r.More(); {
		key, value := r.Bytes(), r.Bytes()
		if r.Err() != nil || bytes.Compare(key, st.lastKey) <= 0 {
			return ErrBadSnapshot
		}
		st.lastKey = key
		for bytes.Compare(key, st.current.Upper) >= 0 && len(st.ahead) > 0 {
			if err := st.advance(small); err != nil {
				return err
			}
		}
		if bytes.Compare(key, st.current.Lower) < 0 || bytes.Compare(key, st.current.Upper) >= 0 {
			return ErrBadSnapshot
		}
		if !small {
			if err := st.write(key, value); err != nil {
				return err
			}
		}
	}
	if small {
		st.chunk = chunk
		return nil
	}
	for last && len(st.ahead) > 0 {
		if err := st.advance(false); err != nil {
			return err
		}
	}
	return nil
}

func (st *Staging) write(key, value []byte) error {
	switch {
	case !isRow(key):
	case packable(value):
		st.packer.add(key, value)
		return st.err
	default:
		st.loose = append(st.loose, xxh3.Hash(key))
	}
	return st.table.Set(key, value)
}

func (st *Staging) advance(small bool) (err error) {
	st.current, st.ahead = st.ahead[0], st.ahead[1:]
	if small {
		return nil
	}
	if err := st.startTable(st.current); err != nil || !isRow(st.current.Lower) {
		return err
	}
	st.packer.set = func(key, value []byte) { st.err = cmp.Or(st.err, st.pages.Set(key, value)) }
	st.pages, err = st.newTable(pageBounds(st.current))
	return err
}

func (st *Staging) startTable(bounds Bounds) (err error) {
	if err = st.finishTable(); err == nil {
		st.table, err = st.newTable(bounds)
	}
	return err
}

// newTable begins a table that deletes whatever the store has within bounds.
func (st *Staging) newTable(bounds Bounds) (*sstable.Writer, error) {
	cfg := st.store.cfg
	path := cfg.FS.PathJoin(cfg.StagingDir, fmt.Sprintf("%s-%d.sst", st.name, len(st.paths)))
	f, err := cfg.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	st.paths = append(st.paths, path)
	// Syncing as we go keeps one large write-back from delaying the log's syncs.
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	options := st.store.options.MakeWriterOptions(1, st.store.db.TableFormat())
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(f), options)
	return table, table.DeleteRange(bounds.Lower, bounds.Upper)
}

func (st *Staging) finishTable() error {
	if st.pages != nil {
		st.packer.endPage()
		st.err, st.pages = errors.Join(st.err, st.pages.Close()), nil
	}
	if st.table != nil {
		st.err, st.table = errors.Join(st.err, st.table.Close()), nil
	}
	return st.err
}

// Install atomically replaces the range's state with the snapshot. It is durable
// after the next Flush. old is the descriptor of the state replaced, if any: the
// keys that it has beyond the snapshot's went to children that this store never made.
func (st *Staging) Install(old *keyspace.Descriptor) error {
	d := st.Meta.Range
	var abandoned []Bounds
	if old != nil && old.End != d.End {
		abandoned = extent(d, keyspace.Span{Start: d.End, End: old.End})
	}
	if st.paths != nil {
		return st.ingest(abandoned)
	}
	b := st.store.NewBatch()
	if old != nil {
		for _, bounds := range extent(old, old.Span) {
			b.Clear(bounds)
		}
	}
	for r := wire.Read(st.chunk); r.More(); {
		b.Set(r.Bytes(), r.Bytes())
	}
	b.SetMeta(&st.Meta)
	return b.Commit()
}

// InTables reports whether Install ingests tables, which are durable at once.
func (st *Staging) InTables() bool { return st.paths != nil }

func (st *Staging) ingest(abandoned []Bounds) error {
	metaKey := rangeKey(metaPrefix, st.Meta.Range.ID)
	for _, bounds := range append(abandoned, Bounds{metaKey, append(bytes.Clone(metaKey), 0)}) {
		if err := st.startTable(bounds); err != nil {
			return err
		}
	}
	if err := errors.Join(st.table.Set(metaKey, st.Meta.Append(nil)), st.finishTable()); err != nil {
		return err
	}
	// Ingested tables can become durable ahead of earlier batches, such as the
	// split that made room for them. Flushing first keeps what survives a prefix.
	if !st.Vacant {
		if err := st.store.Flush(); err != nil {
			return err
		}
	}
	defer st.store.noteLoose(st.loose)
	return st.store.db.Ingest(context.Background(), st.paths)
}

// Discard removes what is left of the staging's files, installed or not.
func (st *Staging) Discard() {
	// Whatever cannot be removed now goes when the store is next opened.
	_ = st.finishTable()
	for _, path := range st.paths {
		_ = st.store.cfg.FS.Remove(path)
	}
}
