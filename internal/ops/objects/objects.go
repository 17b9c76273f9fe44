// Package objects keeps named byte strings in a folder or in S3, for backups.
package objects

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"time"
)

// A Store has objects, whose names are paths with forward slashes. It is safe for concurrent use.
//
// Each operation is tried again if it is cut off or stalls, and fails in the end if the storage does not answer.
// One that has failed may yet take effect, so its caller must never change the data that it was given.
type Store interface {
	// Claim durably makes an object, unless there is one. Its caller reads the object to learn who came first.
	// Nothing else makes the store's own folder, so a folder that has gone is not silently begun anew.
	Claim(ctx context.Context, name string, data []byte) error
	// Put durably makes or replaces an object. Nobody ever sees a part of it.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List passes visit the objects beneath a folder, or all if that is empty, until it returns false.
	// It passes only those whose names sort after a name, each once, and in order.
	List(ctx context.Context, folder, after string, visit func(name string, size int64) bool) error
	// Delete durably removes an object, if there is one.
	Delete(ctx context.Context, name string) error
}

// Open returns the store at a folder's path, a file:// URL or an s3:// URL. It neither reads nor writes the store.
// An operation that makes no progress is given up after about the patience.
func Open(location string, patience time.Duration) (Store, error) {
	m, err := openMedium(location)
	return patient{m, patience}, err
}

// remotePath matches what scp and rsync take, such as ann@nas:backups and nas:/backups.
var remotePath = regexp.MustCompile(`^([^/]+@[^/]+:|[^/:]+:([/~]|$))`)

func openMedium(location string) (medium, error) {
	scheme, _, isURL := strings.Cut(location, "://")
	switch {
	case location == "":
		return nil, errors.New("name a folder, or s3://BUCKET/PREFIX")
	case !isURL && strings.HasPrefix(location, "s3:"):
		return nil, errors.New("write a bucket with two slashes, as s3://BUCKET/PREFIX")
	case !isURL && remotePath.MatchString(location):
		return nil, errors.New("that looks like a folder on another machine, which must be mounted first; " +
			"for a local folder of that name, begin with ./")
	case !isURL:
		return newFolder(location), nil
	}
	switch u, err := url.Parse(location); {
	case err != nil:
		return nil, errors.New("the URL is malformed") // the error would quote it, and it may have a secret
	case u.Scheme == "s3":
		return openBucket(u)
	case u.Scheme == "file" && u.Host == "" && u.Path != "":
		return newFolder(u.Path), nil
	}
	return nil, fmt.Errorf("this %.20s:// URL is no place for a backup: name a folder, or s3://BUCKET/PREFIX", scheme)
}
