// Package disk is a file system in memory that can lose power.
//
// A file's bytes are safe once the file is synced, and its name once its
// directory is. A power cut keeps any part of the other bytes, torn anywhere.
// Of the other names in a directory it keeps the earlier ones, as a journalling
// file system does; Pebble relies on that.
//
// What a cut keeps of each file depends on the cut's seed and the file's path
// alone, so it makes no difference whether Pebble's cleaner, which runs on a
// goroutine of its own, has yet got round to removing some other file.
package disk

import (
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// Disk is a machine's storage together with its page cache.
type Disk struct {
	// Size and Free are what the disk says of itself. They are set, not measured.
	Size, Free uint64
	// UnderMount says that this is not the data disk, but what lies at its mount point while it is not mounted.
	UnderMount bool

	root    *inode
	mounted *FS
}

// New returns an empty disk.
func New() *Disk { return &Disk{Size: 1 << 40, Free: 1 << 39, root: newDir()} }

// Mount gives the disk to a process. hook may be nil.
func (d *Disk) Mount(hook Hook) *FS {
	d.mounted = &FS{disk: d, root: d.root, hook: hook}
	return d.mounted
}

// Unmount takes the disk from a process that has died, as it is at this instant.
// The FS goes on working, on files that nobody else will see.
func (d *Disk) Unmount() {
	d.root, d.mounted = d.Copy().root, nil
}

// Copy returns a snapshot of the whole volume: a disk with the same contents, synced and unsynced, and the same
// anchors. It serves for a clone and for a rollback.
func (d *Disk) Copy() *Disk {
	defer d.lock()()
	return &Disk{Size: d.Size, Free: d.Free, root: d.root.clone(map[*inode]*inode{})}
}

// CopyFiles returns a disk to which the files have been copied, as by cp -a. Its directories have other anchors,
// which depend on the seed.
func (d *Disk) CopyFiles(seed uint32) *Disk {
	copied := d.Copy()
	copied.root.delayBirths(uint64(seed) + 1)
	return copied
}

// lock keeps out Pebble's cleaner, if the disk is mounted.
func (d *Disk) lock() (unlock func()) {
	if d.mounted == nil {
		return func() {}
	}
	d.mounted.mu.Lock()
	return d.mounted.mu.Unlock
}

// LosePower drops or tears what was not synced. The disk must not be mounted.
func (d *Disk) LosePower(seed uint64) { d.root.losePower("/", seed) }

// LoseUnsynced is the power cut that keeps nothing it need not.
func (d *Disk) LoseUnsynced() { d.root.losePower("/", 0) }

// Files lists the paths of all files that are not empty, in order.
func (d *Disk) Files() []string {
	defer d.lock()()
	var paths []string
	var walk func(string, *inode)
	walk = func(at string, n *inode) {
		if len(n.data) > 0 {
			paths = append(paths, at)
		}
		for _, name := range slices.Sorted(maps.Keys(n.entries)) {
			walk(path.Join(at, name), n.entries[name])
		}
	}
	walk("/", d.root)
	return paths
}

// FlipBit damages one of Files, somewhere before any zeroes at its end.
func (d *Disk) FlipBit(file string, seed uint64) {
	defer d.lock()()
	n := d.root.lookup(file)
	used := len(n.data)
	for used > 1 && n.data[used-1] == 0 {
		used--
	}
	n.flip(dice(seed, file).IntN(8 * used))
}

// FlipBitAt damages a chosen bit of one of Files, or mends it again.
func (d *Disk) FlipBitAt(file string, bit int) {
	defer d.lock()()
	d.root.lookup(file).flip(bit)
}

func (n *inode) flip(bit int) {
	n.data[bit/8] ^= 1 << (bit % 8)
	if bit/8 < len(n.durable) {
		n.durable[bit/8] ^= 1 << (bit % 8)
	}
}

// Contents returns what one of Files holds.
func (d *Disk) Contents(file string) []byte {
	defer d.lock()()
	return d.root.lookup(file).data
}

// Lose deletes one of Files for good.
func (d *Disk) Lose(file string) {
	defer d.lock()()
	dir := d.root.lookup(path.Dir(file))
	dir.change(rename{from: path.Base(file)})
	dir.sync()
}

func dice(seed uint64, at string) *rand.Rand {
	return rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(at)))))
}
