package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// bucket is the medium beneath a prefix of an S3 bucket.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openBucket guesses no host, and asks no machine's metadata service. The operator names an endpoint or a region.
func openBucket(u *url.URL) (medium, error) {
	query := u.Query()
	for option := range query {
		if option != "endpoint" && option != "region" && option != "addressing" {
			return nil, fmt.Errorf("an s3:// URL takes endpoint, region and addressing, not %.40q", option)
		}
	}
	addressing, known := addressingStyles[query.Get("addressing")]
	if !known {
		return nil, errors.New("write addressing=virtual for the bucket's name in the host, or addressing=path")
	}
	if u.User != nil || u.Host == "" {
		return nil, errors.New("write the URL as s3://BUCKET/PREFIX, without keys")
	}
	region := cmp.Or(query.Get("region"), os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	endpoint := cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	if endpoint == "" && region == "" {
		return nil, errors.New("set AWS_REGION for a bucket at Amazon, or AWS_ENDPOINT_URL for any other")
	}
	server, err := url.Parse(cmp.Or(endpoint, "https://s3."+region+".amazonaws.com"))
	if err != nil || server.Host == "" || server.Scheme != "http" && server.Scheme != "https" {
		return nil, errors.New("write the S3 endpoint as https://HOST[:PORT]")
	}
	if strings.Trim(server.Path, "/") != "" || server.RawQuery != "" || server.User != nil {
		return nil, errors.New("write the S3 endpoint as https://HOST[:PORT], with nothing after that: " +
			"the bucket and the prefix belong in s3://BUCKET/PREFIX")
	}
	secure := server.Scheme == "https"
	keys, noKeys := findKeys()
	transport, badBundle := newTransport(secure)
	if err := cmp.Or(noKeys, badBundle); err != nil {
		return nil, err
	}
	region = cmp.Or(region, s3utils.GetRegionFromURL(*server), "us-east-1")
	client, err := minio.New(server.Host, &minio.Options{
		Creds: keys, Secure: secure, Region: region, Transport: transport, BucketLookup: addressing,
		MaxRetries: 1, // which is one attempt: the library would retry only what fails before a reply's body
	})
	if err == nil && endpoint != "" { // the library would swap one of Amazon's hosts for its dual-stack twin
		client.SetS3EnableDualstack(strings.Contains(server.Host, "dualstack."))
	}
	return &bucket{client, u.Host, asPrefix(u.Path)}, err
}

// asPrefix returns what the names of the objects beneath a folder begin with.
func asPrefix(folder string) string { return strings.TrimPrefix(strings.Trim(folder, "/")+"/", "/") }

func (b *bucket) put(ctx context.Context, name string, data []byte, progress func()) error {
	return b.upload(ctx, name, data, minio.PutObjectOptions{Progress: &meter{progress: progress}})
}

func (b *bucket) upload(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	options.SendContentMd5, options.DisableMultipart, options.DisableContentSha256 = true, true, true
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b *bucket) claim(ctx context.Context, name string, data []byte) error {
	var ifAbsent minio.PutObjectOptions
	ifAbsent.SetMatchETagExcept("*")
	switch err := b.upload(ctx, name, data, ifAbsent); minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed:
		return nil
	case http.StatusNotImplemented: // the last writer then wins, which the others see when they next read the object
		return b.upload(ctx, name, data, minio.PutObjectOptions{})
	default:
		return err
	}
}

func (b *bucket) get(ctx context.Context, name string, progress func()) ([]byte, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.TeeReader(body, &meter{progress: progress}))
}

func (b *bucket) list(ctx context.Context, folder, after string, _ func(), visit visitor) error {
	options := minio.ListObjectsOptions{Prefix: b.prefix + asPrefix(folder), Recursive: true}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if strings.HasSuffix(object.Key, "/") { // a console makes these to show empty folders
			continue
		}
		if object.Err != nil || !visit(strings.TrimPrefix(object.Key, b.prefix), object.Size) {
			return object.Err
		}
	}
	return ctx.Err()
}

func (b *bucket) delete(ctx context.Context, name string) error {
	err := b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey { // Google says so, where Amazon succeeds
		return nil
	}
	return err
}

// mayPass is false only if the server has understood a whole request, and refused it.
func (b *bucket) mayPass(err error) bool {
	var reply minio.ErrorResponse
	if !errors.As(err, &reply) {
		return true
	}
	switch reply.Code {
	case "RequestTimeout", "IncompleteBody", "BadDigest", "ConditionalRequestConflict", "OperationAborted",
		"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled", "ExpiredToken":
		return true
	}
	isBusy := reply.StatusCode == http.StatusRequestTimeout || reply.StatusCode == http.StatusTooManyRequests
	return isBusy || reply.StatusCode >= http.StatusInternalServerError
}

func (b *bucket) locate(name string) string { return "s3://" + b.name + "/" + b.prefix + name }
