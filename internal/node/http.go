package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"golang.org/x/net/netutil"
)

// Limits that keep a slow or silent client from holding a connection. A profile extends its own deadline.
const (
	readTimeout    = 10 * time.Second
	writeTimeout   = 30 * time.Second
	idleTimeout    = 30 * time.Second
	maxHeaderBytes = 16 << 10
)

func (n *node) serveHTTP() {
	l := netutil.LimitListener(n.listeners.http, n.limits.http)
	if n.doorTLS != nil {
		l = tls.NewListener(l, n.doorTLS)
	}
	n.http.Serve(l)
}

func (n *node) newHTTPServer() *http.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", probe(func() error { return nil }))
	mux.Handle("GET /readyz", probe(n.unready))
	mux.Handle("GET /metrics", n.metrics.handler())
	n.console.Register(mux)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	n.failpoints.serve(mux)
	return &http.Server{
		Handler: n.guardHTTP(mux), MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		// Most of these are failed handshakes, with which a stranger could fill the log.
		ErrorLog: slog.NewLogLogger(n.cfg.Logger.Handler(), slog.LevelDebug),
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
