// Package console is the live page on a node's HTTP port.
//
// The node that serves the page watches the cluster on behalf of all its
// viewers, through the admin service. Every node's Meter turns its own counters
// into rates, and the watching node draws the picture, so what a browser gets is
// of one size however many ranges there are.
//
// Nothing is measured, kept or connected while nobody is looking, and so the
// page's history begins when it is opened. The console changes nothing.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/server/core"
)

// linger is how long the watch goes on after the last request, so that a reload keeps the history.
const linger = 20 * time.Second

//go:embed page
var files embed.FS

// Config is what a Console needs.
type Config struct {
	Member  func() *core.Member        // nil until the node has joined a cluster
	Connect func() *adminclient.Client // seeded with this node, and speaking as it
	Version string
}

// Console serves the page, and the data behind it.
type Console struct {
	cfg  Config
	ctx  context.Context
	stop context.CancelFunc

	mu      sync.Mutex
	watch   *watch // nil while nobody is looking
	askedAt time.Time
}

// New returns a Console that is idle until it is looked at.
func New(cfg Config) *Console {
	ctx, stop := context.WithCancel(context.Background())
	return &Console{cfg: cfg, ctx: ctx, stop: stop}
}

// Close ends the watch, if there is one.
func (c *Console) Close() { c.stop() }

// Register adds the page at / and its parts under /console/.
func (c *Console) Register(mux *http.ServeMux) {
	page, _ := fs.Sub(files, "page")
	static := http.FileServerFS(page)
	mux.Handle("GET /{$}", confined(static))
	mux.Handle("GET /console/", confined(http.StripPrefix("/console", static)))
	mux.Handle("GET /console/view", confined(c.answer(c.view)))
	mux.Handle("GET /console/range", confined(c.answer(c.inspect)))
}

// confined keeps the page from loading anything from elsewhere, whatever a key may hold.
func confined(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

// answer serves what find returns as JSON, or 404 for nil.
func (c *Console) answer(find func(*watch, *http.Request) any) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		m := c.cfg.Member()
		if m == nil {
			http.Error(w, core.ErrNotMember.Error(), http.StatusServiceUnavailable)
		} else if found := find(c.look(m), r); found == nil {
			http.Error(w, "there is no such range", http.StatusNotFound)
		} else {
			w.Header().Set("Content-Type", "application/json")
			json.NewEncoder(w).Encode(found)
		}
	})
}

// look returns the watch, which it starts if need be.
func (c *Console) look(m *core.Member) *watch {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.askedAt = time.Now()
	if c.watch == nil {
		c.watch = newWatch(m, c.cfg.Connect())
		go c.watch.run(c.ctx, c.retire)
	}
	return c.watch
}

// retire forgets the watch if nobody has looked for a while, and reports whether it did.
func (c *Console) retire() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.askedAt) > linger {
		c.watch = nil
	}
	return c.watch == nil
}

// view answers ?from=ID&to=ID, which narrow the heat map.
func (c *Console) view(w *watch, r *http.Request) any {
	v := w.view(rangeParameter(r, "from"), rangeParameter(r, "to"))
	v.Version = c.cfg.Version
	return v
}

// inspect answers ?id=ID or ?key=KEY.
func (c *Console) inspect(w *watch, r *http.Request) any {
	m, id := w.member, rangeParameter(r, "id")
	if id == 0 {
		id = w.holder(r.FormValue("key"))
	}
	d := m.Directory.Range(id)
	if d == nil {
		return nil
	}
	found, trouble := w.cluster.Inspect(r.Context(), m.Cluster, m.Directory.Fleet(), d)
	found.Start, found.End = legible(found.Start), legible(found.End)
	return struct {
		adminclient.Range
		Why  string   `json:"why"`
		Home []string `json:"home"` // the regions from which it should be led, the most preferred first
	}{found, trouble.Why, m.Directory.Fleet().PlacementOf(d).Home}
}

func rangeParameter(r *http.Request, name string) keyspace.RangeID {
	id, _ := strconv.ParseUint(r.FormValue(name), 10, 64)
	return keyspace.RangeID(id)
}

// legible escapes the bytes of a key that are not printable text.
func legible(key string) string {
	quoted := strconv.Quote(key)
	return quoted[1 : len(quoted)-1]
}
