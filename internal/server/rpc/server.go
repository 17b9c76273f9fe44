// Package rpc serves gRPC on the reactor's connections.
//
// It takes services as a grpc.Server does, and leaves the encoding of frames and headers to package http2. It has the
// connection itself for three reasons; journal/grpc-on-the-reactor.md has the measurements:
//
//   - A method that is one Command is served within its connection's turn, and its round, with no goroutine. To refuse
//     a call then costs little, so an overloaded node goes on serving.
//   - Every call, request and reply claims its memory first. One for which there is none waits or is refused.
//   - A write takes its stamp from the bytes that brought it; see package gate.
//
// Each call is counted from its headers until its stream is closed and nothing serves it any more. So a client that
// resets its calls gains no room for more. The only compression is none, and binary metadata is passed over.
package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/network/transport"
	"github.com/larchkv/larch/internal/server/callers"
	"github.com/larchkv/larch/internal/server/slowclient"
)

// Caller is what a call's headers say of who makes it.
type Caller struct {
	TLS   *tls.ConnectionState
	Token string
	// Known is the session of the connection's last call, if that had the same token.
	Known auth.Session
}

// Guard judges a call at its headers, and returns who makes it, if known, even with a refusal. It must not wait.
type Guard func(method string, caller *Caller) (auth.Session, error)

// Config is what a Server needs.
type Config struct {
	TLS         *tls.Config                 // nil for plain TCP
	Guard       Guard                       // nil lets everyone in
	Interceptor grpc.UnaryServerInterceptor // may be nil; it sees no Command
	// VetStream may be nil. It precedes the handler of a method that streams, and may block or refuse the call.
	VetStream func(ctx context.Context, method string) error
	Budget    *budget.Budget
	Callers   *callers.Board // may be nil
	// These refuse a call for which the budget has no room, and one that has waited too long to be read.
	NoMemory, Overloaded error
	// Stale takes the place of any refusal that would invite the retry of an old write; see conn.verdict.
	Stale error
	// Rank says how soon the calls of a method are refused for the load. If it is nil, none is.
	Rank            func(method string) command.Rank
	MaxRequestBytes int
	TooLarge        error                             // refuses a longer request; if nil, gRPC's usual error does
	Unmarshal       func([]byte, proto.Message) error // which must not keep the bytes
	// OperatorPrefix begins the methods that change the cluster. None is served on a connection whose gate is frozen.
	OperatorPrefix string
}

// Command serves a unary method whose request is one command, and whose reply is small. Its methods must not wait.
type Command interface {
	// Prepare fills in c, and returns where to submit it. It keeps nothing of the request.
	Prepare(k *Call, request []byte, c *command.Call) (command.Submitter, error)
	// Writes reports whether the method's commands do.
	Writes() bool
	// Reply is given c once that has finished.
	Reply(c *command.Call) (proto.Message, error)
}

// method has one of command, unary and stream.
type method struct {
	command Command
	unary   grpc.MethodHandler
	stream  *grpc.StreamDesc
	service any
	rank    command.Rank
}

// takesMany reports whether a call may have any number of requests.
func (m *method) takesMany() bool { return m.stream != nil && m.stream.ClientStreams }

// Server serves gRPC clients. Everything is registered before its first connection.
type Server struct {
	cfg      Config
	methods  map[string]*method
	services map[string]grpc.ServiceInfo

	tls, spareTLS *certs.Server
	strangers     slowclient.Throttle
	connections   atomic.Int64

	drainBegun context.Context // ends when Drain is called
	beginDrain context.CancelFunc
	// warningOver ends when a drain has waited long enough for its clients to acknowledge their warnings.
	warningOver context.Context
	endWarning  context.CancelFunc
}

// NewServer returns a Server with no services.
func NewServer(cfg Config) *Server {
	cfg.Callers = cmp.Or(cfg.Callers, new(callers.Board))
	s := &Server{cfg: cfg, methods: map[string]*method{}, services: map[string]grpc.ServiceInfo{}}
	if cfg.TLS != nil {
		s.cfg.TLS = certs.Offering(cfg.TLS, certs.OperatorProtocol, http2.NextProtoTLS)
		s.tls = certs.NewServer(math.MaxInt)                        // a connection keeps its place while it waits
		s.spareTLS = certs.NewServer(transport.DefaultLimits.Spare) // unless that is a spare one
	}
	s.drainBegun, s.beginDrain = context.WithCancel(context.Background())
	s.warningOver, s.endWarning = context.WithCancel(context.Background())
	return s
}

// RegisterService implements grpc.ServiceRegistrar. Each call of the service has a goroutine.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	prefix := "/" + desc.ServiceName + "/"
	for _, m := range desc.Methods {
		s.register(prefix+m.MethodName, &method{unary: m.Handler, service: service})
	}
	for _, m := range desc.Streams {
		if vet, handle := s.cfg.VetStream, m.Handler; vet != nil {
			m.Handler = func(service any, stream grpc.ServerStream) error {
				if err := vet(stream.Context(), prefix+m.StreamName); err != nil {
					return err
				}
				return handle(service, stream)
			}
		}
		s.register(prefix+m.StreamName, &method{stream: &m, service: service})
	}
	s.services[desc.ServiceName] = grpc.ServiceInfo{Metadata: desc.Metadata}
}

// RegisterCommand takes a method over from its service, which has been registered.
func (s *Server) RegisterCommand(name string, c Command) { s.register(name, &method{command: c}) }

func (s *Server) register(name string, m *method) {
	if m.rank = command.Owed; s.cfg.Rank != nil {
		m.rank = s.cfg.Rank(name)
	}
	s.methods[name] = m
}

// GetServiceInfo names the services, for reflection.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.services }

// Connections counts the open connections.
func (s *Server) Connections() int { return int(s.connections.Load()) }

// Drain tells each client to go elsewhere, and returns when their calls have ended or the time is up.
// A client that is too busy to answer for half of that time is told all the same which of its calls was the last to be
// taken. Only that lets its library send later ones elsewhere.
func (s *Server) Drain(limit time.Duration) {
	const lookPeriod = 2 * time.Millisecond
	s.beginDrain()
	time.AfterFunc(limit/2, s.endWarning)
	for end := time.Now().Add(limit); s.Connections() > 0 && time.Now().Before(end); {
		time.Sleep(lookPeriod)
	}
}
