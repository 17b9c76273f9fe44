package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// objectTimeout bounds the transfer of one object, which has a few megabytes, with the library's retries.
const objectTimeout = 5 * time.Minute

// bucket is a Store beneath a prefix of an S3 bucket.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openBucket guesses no host, and asks no machine's metadata service. The operator names an endpoint or a region.
func openBucket(u *url.URL) (Store, error) {
	query := u.Query()
	for option := range query {
		if option != "endpoint" && option != "region" {
			return nil, fmt.Errorf("an s3:// URL takes endpoint and region, not %.40q", option)
		}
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
	keys := credentials.NewChainCredentials([]credentials.Provider{
		&credentials.EnvAWS{}, &credentials.FileAWSCredentials{},
	})
	if found, err := keys.GetWithContext(nil); err != nil || found.AccessKeyID == "" || found.SecretAccessKey == "" {
		return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or put keys in ~/.aws/credentials")
	}
	client, err := minio.New(server.Host, &minio.Options{
		Creds: keys, Secure: server.Scheme == "https", Region: cmp.Or(region, "us-east-1"),
	})
	return &bucket{client, u.Host, asPrefix(u.Path)}, err
}

// asPrefix returns what the names of the objects beneath a folder begin with.
func asPrefix(folder string) string { return strings.TrimPrefix(strings.Trim(folder, "/")+"/", "/") }

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	options := minio.PutObjectOptions{SendContentMd5: true, DisableMultipart: true, DisableContentSha256: true}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.explain(name, err)
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.explain(name, err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, b.explain(name, err)
}

func (b *bucket) List(ctx context.Context, folder string, visit func(name string, size int64) bool) error {
	options := minio.ListObjectsOptions{Prefix: b.prefix + asPrefix(folder), Recursive: true}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if strings.HasSuffix(object.Key, "/") { // a console makes these to show empty folders
			continue
		}
		if object.Err != nil || !visit(strings.TrimPrefix(object.Key, b.prefix), object.Size) {
			return b.explain(folder, object.Err)
		}
	}
	return ctx.Err()
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	return b.explain(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}

func (b *bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("s3://%s/%s: %w", b.name, b.prefix+name, err)
}
