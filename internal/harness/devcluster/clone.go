package devcluster

import (
	"encoding/json"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/storage/datadir"
)

// PassAsClone has a copy of a data folder behave as a clone of its volume would, which a test cannot make without root.
// It takes the anchor out of the label, so that the folder adopts the one that it has.
func PassAsClone(dir string) error {
	const labelFile = "IDENTITY"
	folder := datadir.Folder{FS: vfs.Default, Dir: dir, Logger: slog.Default()}
	data, err := folder.ReadFile(labelFile)
	if data == nil {
		return err
	}
	var label map[string]json.RawMessage
	if err := json.Unmarshal(data, &label); err != nil {
		return err
	}
	delete(label, "Anchor")
	if data, err = json.Marshal(label); err != nil {
		return err
	}
	return folder.WriteFile(labelFile, data)
}
