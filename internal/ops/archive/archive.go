// Package archive is where larch backup keeps a cluster, and what larch restore reads.
//
// An archive has bases and history. A base is an image of each range, taken at any moments. The history has every
// change, and rolls all of a base's images forward to one moment, which may be any since the newest of them.
//
//	larch-archive     the format, and the id of the one cluster that the archive is of
//	archive-end       how far a restore should get; see end.go
//	rules             the cluster's latest rules, if it has had any
//	files/XX/HASH-…   a part of an image, or of a long stretch, under its SHA-256 and when it was sent
//	history/…         a stretch: every change between two logical times
//	bases/…           a base's manifest, which is written last, when its files and its history are all there
//	pins/…            a copy of a manifest that is in use, so that nothing which it needs is pruned; see prune.go
//
// Only archive-end and rules are ever rewritten. So a backup that is killed spoils nothing, nor do two that run at once.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/ops/objects"
)

// format must be raised if an older build would misread an archive, the runs and changes in it included.
const format = 2

const labelName = "larch-archive"

const filesFolder, historyFolder, basesFolder, pinsFolder = "files", "history", "bases", "pins"

// The reasons for which an archive is refused.
var (
	ErrForeign    = errors.New("this is not the right backup")
	ErrUnfinished = errors.New("the backup is unfinished")
	ErrDamaged    = errors.New("the backup is damaged")
	ErrNotCovered = errors.New("the backup does not cover that time")
)

// An Archive is safe for concurrent use.
type Archive struct {
	Cluster uint64
	store   objects.Store
}

type label struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
}

// Open returns the archive that a store has.
func Open(ctx context.Context, store objects.Store) (*Archive, error) {
	data, err := store.Get(ctx, labelName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no backup of Larch here: %w", err)
	} else if err != nil {
		return nil, err
	}
	var l label
	malformed := json.Unmarshal(data, &l)
	if malformed == nil && l.Format != format {
		return nil, fmt.Errorf("%w: it has format %d, and this build reads %d; use the larch command that wrote it",
			ErrForeign, l.Format, format)
	}
	cluster, err := strconv.ParseUint(l.Cluster, 16, 64)
	if malformed != nil || err != nil {
		return nil, fmt.Errorf("%w: %s cannot be read", ErrDamaged, labelName)
	}
	return &Archive{cluster, store}, nil
}

// Create returns a cluster's archive, which it begins if the store is empty. Of two clusters that begin one at the same
// time, one is refused.
func Create(ctx context.Context, store objects.Store, cluster uint64) (*Archive, error) {
	a := &Archive{cluster, store}
	// The listing comes first. Whatever it finds of an archive was written after the label, which is thus found too.
	var other string
	err := store.List(ctx, "", "", func(name string, _ int64) bool {
		other = name
		return false
	})
	if err == nil && other == "" {
		data, _ := json.Marshal(label{format, fmt.Sprintf("%x", cluster)}) // it has nothing that could fail
		err = store.Claim(ctx, labelName, append(data, '\n'))
	}
	if err != nil {
		return nil, err
	}
	if err = a.checkLabel(ctx); errors.Is(err, errGone) && other != "" {
		return nil, fmt.Errorf("there is no backup here, but there are other files, such as %q: "+
			"name a new or empty folder or prefix", other)
	}
	return a, err
}

var errGone = errors.New("the backup has gone: " + labelName + " is missing. " +
	"Has its folder been moved or emptied, or its volume unmounted?")

// checkLabel fails unless the store still has an archive of the cluster.
func (a *Archive) checkLabel(ctx context.Context) error {
	found, err := Open(ctx, a.store)
	if errors.Is(err, fs.ErrNotExist) {
		return errGone
	} else if err == nil && found.Cluster != a.Cluster {
		return fmt.Errorf("%w: it is of cluster %x, so give cluster %x a folder or prefix of its own",
			ErrForeign, found.Cluster, a.Cluster)
	}
	return err
}

// put adds an object, unless the archive has gone. Without its label the object would be of no use.
func (a *Archive) put(ctx context.Context, name string, data []byte) error {
	if err := a.checkLabel(ctx); err != nil {
		return err
	}
	return a.store.Put(ctx, name, data)
}

type hash = [sha256.Size]byte

// A file is named by its contents, and by where the history stood when it was sent or its base began. So contents
// that are sent again get a new name, and a pruning that was held up cannot delete them.
type file struct {
	hash hash
	sent position
}

const fileLayout = filesFolder + "/%02x/%x-%016x-%014x"

func (f file) name() string {
	return fmt.Sprintf(fileLayout, f.hash[0], f.hash[:], f.sent.lineage, f.sent.time)
}

func (f file) append(b []byte) []byte {
	return wire.Int(wire.Uint(wire.Bytes(b, f.hash[:]), f.sent.lineage), f.sent.time)
}

func readFile(in *wire.Reader) (f file) {
	copy(f.hash[:], in.Bytes())
	f.sent = position{in.Uint(), command.LogicalTime(in.Int())}
	return f
}

// listFiles passes over any object that is not named as a file.
func (a *Archive) listFiles(ctx context.Context, visit func(f file, size int64)) error {
	return a.store.List(ctx, filesFolder, "", func(name string, size int64) bool {
		var f file
		var sum []byte
		_, err := fmt.Sscanf(name, fileLayout, new(byte), &sum, &f.sent.lineage, &f.sent.time)
		if copy(f.hash[:], sum); err == nil && f.name() == name {
			visit(f, size)
		}
		return true
	})
}

func (a *Archive) get(ctx context.Context, name string) ([]byte, error) {
	data, err := a.store.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, name)
	}
	return data, err
}

func failsChecksum(name string) error {
	return fmt.Errorf("%w: %s fails its checksum", ErrDamaged, name)
}

func (a *Archive) getFile(ctx context.Context, f file) ([]byte, error) {
	data, err := a.get(ctx, f.name())
	if err == nil && sha256.Sum256(data) != f.hash {
		return nil, failsChecksum(f.name())
	}
	return data, err
}

// A record is a manifest or a stretch. It is stored after a checksum, which covers its name too, and the cluster's id.

func checksum(name string, content []byte) []byte {
	sum := sha256.New()
	sum.Write([]byte(name))
	sum.Write(content)
	return sum.Sum(nil)
}

func (a *Archive) putRecord(ctx context.Context, name string, record []byte) error {
	content := append(wire.Fixed(nil, a.Cluster), record...)
	return a.put(ctx, name, append(checksum(name, content), content...))
}

func (a *Archive) getRecord(ctx context.Context, name string) (*wire.Reader, error) {
	data, err := a.get(ctx, name)
	if err != nil {
		return nil, err
	}
	return a.openRecord(name, data)
}

func (a *Archive) openRecord(name string, data []byte) (*wire.Reader, error) {
	if len(data) < sha256.Size || !bytes.Equal(data[:sha256.Size], checksum(name, data[sha256.Size:])) {
		return nil, failsChecksum(name)
	}
	in := wire.Read(data[sha256.Size:])
	if cluster := in.Fixed(); cluster != a.Cluster {
		return nil, fmt.Errorf("%w: %s is of cluster %x, and %s says %x", ErrForeign, name, cluster, labelName, a.Cluster)
	}
	return &in, nil
}
