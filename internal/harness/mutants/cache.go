package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// maxBugsInUsualCache bounds what a run leaves in Go's build cache. Each bug adds up to 170 MB, which Go keeps for
// days, so a run of them all could fill a disk.
const maxBugsInUsualCache = 30

// buildCache is the folder of one of Go's build caches, or empty for the usual one.
type buildCache string

// newBuildCache fills a cache in dir with all that the tests of some bugs need, built without any bug.
func newBuildCache(dir string, chosen []bug) (buildCache, error) {
	args := []string{"list", "-export", "-deps", "-test"}
	for _, b := range chosen {
		if args = append(args, b.testedPackage()); b.unit == "" {
			args = append(args, simulator)
		}
	}
	cache := buildCache(dir)
	if out, err := cache.command("go", args...); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return cache, nil
}

// fork returns a cache in dir that begins with links to all of c's files. The usual cache is not forked.
func (c buildCache) fork(dir string) (buildCache, error) {
	if c == "" {
		return c, nil
	}
	return buildCache(dir), filepath.WalkDir(string(c), func(path string, entry fs.DirEntry, err error) error {
		forked := dir + strings.TrimPrefix(path, string(c))
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(forked, 0o700)
		default:
			return os.Link(path, forked)
		}
	})
}
