// Package fakes3 is one bucket of S3 in memory, on loopback, whose replies a test can cut, stall or refuse.
package fakes3

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// pageObjects is so few that most listings take several pages.
const pageObjects = 3

// A Fault is what befalls one request.
type Fault int

// The faults. A request that is cut or stalled has taken effect.
const (
	None    Fault = iota
	Cut           // the connection breaks half way through the reply
	Stalled       // the reply stops half way, and the connection stays
	Busy          // the request gets 503
	Denied        // the request gets 403
)

// A Bucket is safe for concurrent use.
type Bucket struct {
	URL string // of a prefix, as larch backup takes it

	mu      sync.Mutex
	objects map[string][]byte
	faults  []Fault
}

// Start serves a bucket until the test ends, and gives the test's environment keys for it.
func Start(t *testing.T) *Bucket {
	b := &Bucket{objects: map[string][]byte{}}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	t.Setenv("AWS_ACCESS_KEY_ID", "larch-test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "not-a-secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	b.URL = "s3://backups/shop?region=us-east-1&endpoint=" + server.URL
	return b
}

// Inflict has the next requests meet some faults, one each. It returns those of the last call that none has met.
func (b *Bucket) Inflict(faults ...Fault) (unmet []Fault) {
	b.mu.Lock()
	defer b.mu.Unlock()
	unmet, b.faults = b.faults, faults
	return unmet
}

func (b *Bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	sent, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	b.mu.Lock()
	fault := None
	if len(b.faults) > 0 {
		fault, b.faults = b.faults[0], b.faults[1:]
	}
	status, reply := b.answer(r, sent, fault)
	b.mu.Unlock()

	w.Header().Set("Content-Length", fmt.Sprint(len(reply)))
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(slices.Concat(sent, reply))))
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	if fault != Cut && fault != Stalled {
		w.WriteHeader(status)
		_, _ = w.Write(reply) // the client may have gone
		return
	}
	if len(reply) > 0 {
		w.WriteHeader(status)
		_, _ = w.Write(reply[:len(reply)/2])
		_ = http.NewResponseController(w).Flush()
	}
	if fault == Stalled {
		<-r.Context().Done()
	}
	panic(http.ErrAbortHandler)
}

func refusal(code, message string) []byte {
	return fmt.Appendf(nil, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

func (b *Bucket) answer(r *http.Request, sent []byte, fault Fault) (status int, reply []byte) {
	key, inBucket := strings.CutPrefix(r.URL.Path, "/backups/")
	stored, exists := b.objects[key]
	switch {
	case fault == Busy:
		return http.StatusServiceUnavailable, refusal("SlowDown", "Please reduce your request rate")
	case fault == Denied:
		return http.StatusForbidden, refusal("AccessDenied", "Access Denied")
	case !inBucket:
		return http.StatusNotFound, refusal("NoSuchBucket", "The specified bucket does not exist")
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") == "*":
		return http.StatusPreconditionFailed, refusal("PreconditionFailed", "The object exists")
	case r.Method == http.MethodPut:
		b.objects[key] = sent
		return http.StatusOK, nil
	case r.Method == http.MethodDelete:
		delete(b.objects, key)
		return http.StatusNoContent, nil
	case key == "":
		query := r.URL.Query()
		return http.StatusOK, b.page(query.Get("prefix"), max(query.Get("start-after"), query.Get("continuation-token")))
	case !exists:
		return http.StatusNotFound, refusal("NoSuchKey", "The specified key does not exist")
	}
	return http.StatusOK, stored
}

func (b *Bucket) page(prefix, after string) []byte {
	type object struct {
		Key  string
		Size int
	}
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []object
		IsTruncated           bool
		NextContinuationToken string
	}
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		if key <= after || !strings.HasPrefix(key, prefix) {
			continue
		}
		if len(page.Contents) == pageObjects {
			page.IsTruncated, page.NextContinuationToken = true, page.Contents[pageObjects-1].Key
			break
		}
		page.Contents = append(page.Contents, object{key, len(b.objects[key])})
	}
	encoded, _ := xml.Marshal(page) // it has nothing that could fail
	return encoded
}
