package cluster

import "github.com/larchkv/larch/internal/storage/datadir"

// locate is the node's core.Config.Locate.
func (m *Machine) locate(dir string) datadir.Location {
	if m.Disk.UnderMount {
		return datadir.Location{Folder: dir, Mount: "/"}
	}
	return datadir.Location{Folder: dir, Mount: dir}
}
