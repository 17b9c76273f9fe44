// Package resp is the Redis port.
package resp

import (
	"log/slog"
	"net"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/sched"
)

// Config is what a Server needs.
type Config struct {
	Submitter command.Submitter
	Clock     *sched.ClusterClock
	Logger    *slog.Logger
	Version   string
}

// Server serves Redis clients.
type Server struct{}

// New returns a Server.
func New(Config) *Server { return &Server{} }

// Serve serves l until Close.
func (s *Server) Serve(l net.Listener) error { return nil }

// Close closes the listeners and every connection.
func (s *Server) Close() {}
