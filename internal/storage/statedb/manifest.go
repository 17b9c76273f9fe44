package statedb

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble's manifest is a log of the tables that have come and gone. As Pebble opens a store it replays that log, and
// keeps every table that it names in memory, deleted ones too, at about 13 times the log's size.

const (
	// maxManifestBytes is the size at which Pebble begins a new manifest, which lists only the tables that are left.
	maxManifestBytes = 1 << 20
	// longManifestBytes is the size beyond which a manifest is condensed before Pebble reads it. The releases up to
	// format 10 let one grow to 128 MiB.
	longManifestBytes = 2 * maxManifestBytes
)

// condenseManifest returns a manifest that is in memory, is short, and means what a long one does.
//
// Only Pebble can decode the records. So it replays them in parts of maxManifestBytes, each in an empty store in memory,
// after the short manifest that it wrote there for the parts before. The last part is passed on as it is, so the
// counters of files and of writes end as the long manifest left them.
func condenseManifest(cfg Config, long io.Reader) (vfs.File, error) {
	var condensed, part [][]byte
	partBytes := 0
	err := eachRecord(long, func(edit []byte) (err error) {
		if partBytes >= maxManifestBytes {
			condensed, err = replayManifest(cfg, append(condensed, part...))
			part, partBytes = nil, 0
		}
		part, partBytes = append(part, edit), partBytes+len(edit)
		return err
	})
	if err != nil {
		return nil, err
	}
	data, err := encodeRecords(append(condensed, part...))
	return vfs.NewMemFile(data), err
}

// replayManifest has Pebble open a store with these records and no tables, and returns the records of its next manifest.
func replayManifest(cfg Config, edits [][]byte) (next [][]byte, _ error) {
	fs := vfs.NewMem()
	options := newOptions(Config{Logger: cfg.Logger, Fatal: cfg.Fatal}, fs)
	options.FS, options.DisableAutomaticCompactions, options.DisableConsistencyCheck = fs, true, true
	openStore := func() (manifest string, _ error) {
		db, err := pebble.Open("", options)
		if err != nil {
			return "", err
		}
		// The first flush begins a new manifest. This one has nothing to write, and so adds no table to it.
		if err := errors.Join(db.Flush(), db.Close()); err != nil {
			return "", err
		}
		return atomicfs.ReadMarker(fs, "", "manifest")
	}
	name, err := openStore()
	if err != nil {
		return nil, err
	}
	data, err := encodeRecords(edits)
	if err != nil {
		return nil, err
	}
	replaced, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	_, err = replaced.Write(data)
	if err := errors.Join(err, replaced.Close()); err != nil {
		return nil, err
	}
	if name, err = openStore(); err != nil {
		return nil, err
	}
	written, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer written.Close()
	err = eachRecord(written, func(edit []byte) error {
		next = append(next, edit)
		return nil
	})
	return next, err
}

// eachRecord passes a manifest's records to visit. Like Pebble, it takes the first invalid one for a torn end.
func eachRecord(manifest io.Reader, visit func(edit []byte) error) error {
	records := record.NewReader(manifest, 0)
	for {
		var edit bytes.Buffer
		r, err := records.Next()
		if err == nil {
			_, err = edit.ReadFrom(r)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(bytes.Clone(edit.Bytes())); err != nil {
			return err
		}
	}
}

func encodeRecords(edits [][]byte) ([]byte, error) {
	var data bytes.Buffer
	records := record.NewWriter(&data)
	for _, edit := range edits {
		if _, err := records.WriteRecord(edit); err != nil {
			return nil, err
		}
	}
	err := records.Close()
	return data.Bytes(), err
}
