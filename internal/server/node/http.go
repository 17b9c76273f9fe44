package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/network/certs"
)

// Limits that keep a slow or silent client from holding a connection. A profile extends its own deadline.
const (
	readTimeout    = 10 * time.Second
	writeTimeout   = 30 * time.Second
	idleTimeout    = 30 * time.Second
	maxHeaderBytes = 16 << 10
)

// maxPages bounds the pages, scrapes and profiles that are made at once, since each can take megabytes. More wait.
const maxPages = 8

func (n *node) serveHTTP() {
	l := n.listeners.http
	if n.apiTLS != nil {
		l = tlsListener{l, certs.NewServer(n.limits.http), n.apiTLS}
	}
	n.http.Serve(l)
}

type tlsListener struct {
	net.Listener
	server *certs.Server
	config *tls.Config
}

func (l tlsListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return httpsConn{l.server.Accept(socket, l.config)}, nil
}

type httpsConn struct{ *certs.Conn }

// ConnectionState does the handshake, since package http asks for it first, on the connection's own goroutine.
// If that fails, so does every read.
func (c httpsConn) ConnectionState() tls.ConnectionState {
	c.SetDeadline(time.Now().Add(readTimeout))
	if plain, ok := errors.AsType[tls.RecordHeaderError](c.Handshake()); ok && plain.Conn != nil {
		io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port needs TLS: use https.\n")
	}
	return c.Conn.ConnectionState()
}

func (n *node) newHTTPServer() *http.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", n.metrics.handler())
	n.console.Register(mux)
	mux.Handle("GET /debug/slow", &n.metrics.callers.Slow)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	n.failpoints.serve(mux)

	all := http.NewServeMux()
	all.Handle("GET /healthz", probe(func() error { return nil }))
	all.Handle("GET /readyz", probe(n.unready))
	all.HandleFunc("GET /servingz", n.answerServingz)
	all.Handle("/", n.cfg.guardHost(fewAtOnce(mux)))
	return &http.Server{
		Handler: n.guardHTTP(all), ConnState: (&httpConns{limit: n.limits.http}).track, ConnContext: noteRequests, MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		// Most of these are failed handshakes, with which a stranger could fill the log.
		ErrorLog: slog.NewLogLogger(n.cfg.Logger.Handler(), slog.LevelDebug),
	}
}

// httpPast is what has happened on one HTTP connection.
type httpPast struct{ hasAsked, hasHadGoodToken atomic.Bool }

type httpPastKey struct{}

// noteRequests returns a connection's context, for pastOf.
func noteRequests(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, httpPastKey{}, new(httpPast))
}

// pastOf returns the past of a request's connection. One that has not come through noteRequests counts as having asked.
func pastOf(r *http.Request) *httpPast {
	past, isNoted := r.Context().Value(httpPastKey{}).(*httpPast)
	if !isNoted {
		past = new(httpPast)
		past.hasAsked.Store(true)
	}
	return past
}

// guardHost keeps web pages out of a port that only loopback protects. A site can have its name lead
// there, and a browser then lets it read the answers, but still sends that name as the Host.
func (c *Config) guardHost(next http.Handler) http.Handler {
	if bound, _, _ := net.SplitHostPort(c.HTTP); c.Certs != "" || !isLoopback(bound) {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := (&url.URL{Host: r.Host}).Hostname()
		if _, err := netip.ParseAddr(name); err != nil && !strings.EqualFold(name, "localhost") {
			http.Error(w, "NOPERM without --certs, this port answers only to localhost or to an IP address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func fewAtOnce(next http.Handler) http.Handler {
	places := make(chan struct{}, maxPages)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
			next.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	})
}

// httpConns bounds the HTTP connections. A new one displaces the one that has been
// quiet the longest, so that idle ones cannot keep a probe waiting.
type httpConns struct {
	limit int

	mu    sync.Mutex
	conns []net.Conn // the longest quiet first
}

func (h *httpConns) track(c net.Conn, state http.ConnState) {
	h.mu.Lock()
	defer h.mu.Unlock()
	i := slices.Index(h.conns, c)
	if i >= 0 {
		h.conns = slices.Delete(h.conns, i, i+1)
	}
	if state == http.StateNew || i >= 0 && state != http.StateClosed {
		h.conns = append(h.conns, c)
	}
	if len(h.conns) > h.limit {
		quietest := h.conns[0]
		if secured, ok := quietest.(httpsConn); ok {
			quietest = secured.NetConn() // which does not wait to say goodbye
		}
		quietest.Close()
		h.conns = slices.Delete(h.conns, 0, 1)
	}
}

// probe answers 200, or 503 with the reason.
type probe func() error

func (p probe) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if err := p(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}
