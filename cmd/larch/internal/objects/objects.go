// Package objects keeps named byte strings in a folder or in S3, for backups.
package objects

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
)

// A Store has objects, whose names are paths with forward slashes. It is safe for concurrent use.
type Store interface {
	// Put durably makes or replaces an object. Nobody ever sees a part of it.
	Put(ctx context.Context, name string, data []byte) error
	// Get fails with fs.ErrNotExist if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List passes visit the objects beneath a folder, or all if that is empty, until it returns false.
	List(ctx context.Context, folder string, visit func(name string, size int64) bool) error
	// Delete durably removes an object, if there is one.
	Delete(ctx context.Context, name string) error
}

// Open returns the store at a folder's path, a file:// URL or an s3:// URL. It neither reads nor writes the store.
func Open(location string) (Store, error) {
	scheme, _, isURL := strings.Cut(location, "://")
	switch {
	case location == "":
		return nil, errors.New("name a folder, or s3://BUCKET/PREFIX")
	case !isURL && strings.HasPrefix(location, "s3:"):
		return nil, errors.New("write a bucket with two slashes, as s3://BUCKET/PREFIX")
	case !isURL:
		return folder(location), nil
	}
	switch u, err := url.Parse(location); {
	case err != nil:
		return nil, errors.New("the URL is malformed") // the error would quote it, and it may have a secret
	case u.Scheme == "s3":
		return openBucket(u)
	case u.Scheme == "file" && u.Host == "" && u.Path != "":
		return folder(u.Path), nil
	}
	return nil, fmt.Errorf("this %.20s:// URL is no place for a backup: name a folder, or s3://BUCKET/PREFIX", scheme)
}
