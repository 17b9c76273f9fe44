package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/clientapi"
	"github.com/larchkv/larch/internal/server/rpc"
	"github.com/larchkv/larch/internal/server/slowclient"
	larchpb "github.com/larchkv/larch/proto"
)

const (
	// reloadPeriod is how often the folder of certificates is read again.
	reloadPeriod = 2 * time.Second
	// strangerInterval lies between the HTTP requests that need no token, or lack one. Each waits that long for each connection at most.
	strangerInterval = 500 * time.Microsecond
)

// security is what guards a node's ports. In a node without --certs every field is zero, and all is open.
type security struct {
	ring    *certs.Ring
	gate    *auth.Gate
	apiTLS  *tls.Config
	peerTLS func() *tls.Config
	tokens  *tokens
}

// openCerts returns nil for a node without certificates.
func (c *Config) openCerts() (*certs.Ring, error) {
	if c.Certs == "" {
		return nil, nil
	}
	host, _, _ := net.SplitHostPort(c.Advertise)
	return certs.Open(c.Certs, host)
}

// secure loads the node's certificates, if it has any, and keeps them fresh.
func (n *node) secure() (err error) {
	s := &n.security
	s.ring, err = n.cfg.openCerts()
	if s.ring == nil || err != nil {
		return err
	}
	s.tokens = newTokens()
	s.gate = &auth.Gate{Record: s.tokens.record, Sure: s.tokens.sure, MayLag: s.tokens.mayLag, Vouch: s.tokens.vouch}
	s.apiTLS, s.peerTLS = s.ring.API(), s.ring.Peer
	n.metrics.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "larch_certificate_expiry_timestamp_seconds", Help: "When this node's certificate runs out, or one on which it rests.",
	}, func() float64 { return float64(s.ring.Expires().Unix()) }))

	failures := 0
	sched.Every(n.runtime, reloadPeriod, func() {
		changed, err := s.ring.Reload()
		failures++
		if err == nil {
			failures = 0
		} else if failures == 2 { // one may be a renewal caught half way
			n.cfg.Logger.Warn("keeping the certificates in use, since the new ones would not work", "error", err)
		}
		if changed {
			n.cfg.Logger.Info("reloaded the certificates", "expires", s.ring.Expires())
		}
	})
	return nil
}

// adminClient returns a client that speaks as this node.
func (s *security) adminClient(seeds ...string) *adminclient.Client {
	if s.ring == nil {
		return adminclient.New(seeds)
	}
	return adminclient.New(seeds, adminclient.Credentials(s.ring.Peer(), "")...)
}

// roleFor returns the role that a gRPC method needs. Data calls are then judged command by command.
func roleFor(method string) auth.Role {
	switch {
	case strings.HasPrefix(method, "/larch.v1.Larch/"), strings.HasPrefix(method, "/grpc.reflection."),
		strings.HasPrefix(method, "/grpc.health.v1."):
		return auth.Read
	case method == adminpb.Admin_Prepare_FullMethodName, method == adminpb.Admin_Bootstrap_FullMethodName,
		method == adminpb.Admin_Recover_FullMethodName:
		return auth.Node
	case strings.HasPrefix(method, "/"+adminpb.Admin_ServiceDesc.ServiceName+"/"):
		return auth.Admin
	}
	return auth.Node
}

// newGRPCServer returns a server that keeps strangers out, if the node has tokens.
func (n *node) newGRPCServer() *rpc.Server {
	cfg := clientapi.Config{Node: n.api.Load, Budget: n.budget, Callers: &n.metrics.callers}
	if n.gate != nil {
		cfg.TLS, cfg.Guard, cfg.Interceptor, cfg.Permit = n.apiTLS, n.admitCall, n.judgeAgain, permit
		cfg.VetStream = n.vouchForStream
	}
	return clientapi.NewServer(cfg)
}

// streamGuard keeps strangers out of the Go client's streams.
func (s *security) streamGuard() func(*tls.ConnectionState, string) (clientapi.Standing, keyspace.Span, error) {
	if s.gate == nil {
		return nil
	}
	return func(state *tls.ConnectionState, token string) (clientapi.Standing, keyspace.Span, error) {
		session, grant, err := s.login(state, token)
		if err == nil {
			ctx, cancel := context.WithTimeout(context.Background(), auth.Trust) // in case the node is stopping
			defer cancel()
			err = session.AwaitVouch(ctx)
		}
		if err != nil {
			return nil, keyspace.Span{}, err
		}
		return standing(session), grant.Span(), grant.Require(auth.Read)
	}
}

func (s *security) login(state *tls.ConnectionState, token string) (session auth.Session, grant auth.Grant, err error) {
	session, err = s.gate.Login(state, token)
	if err == nil {
		grant, err = session.Grant()
	}
	return session, grant, err
}

// admitCall is the node's rpc.Guard. It hashes a token only when that is new to its connection, or is no longer good.
func (n *node) admitCall(method string, caller *rpc.Caller) (auth.Session, error) {
	session := caller.Known
	grant, err := session.Grant()
	if err != nil {
		session, grant, err = n.login(caller.TLS, caller.Token)
	}
	if errors.Is(err, auth.ErrUnsure) && n.api.Load() == nil {
		return session, clientapi.Report(codes.Aborted, "TRYAGAIN", n.core.Absence().Error())
	}
	if err != nil {
		return session, n.refuseCaller(method, err)
	}
	if err := grant.Require(roleFor(method)); err != nil {
		return session, clientapi.Report(codes.PermissionDenied, "NOPERM", err.Error())
	}
	return session, nil
}

// judgeAgain precedes a call's handler, since its body may come long after its headers. A command is vouched for on its way to its range.
func (s *security) judgeAgain(ctx context.Context, request any, call *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	session := auth.SessionOf(ctx)
	_, err := session.Grant()
	isNoCommand := call.FullMethod == larchpb.Larch_Topology_FullMethodName || call.FullMethod == larchpb.Larch_Cut_FullMethodName
	if err == nil && (roleFor(call.FullMethod) != auth.Read || isNoCommand) {
		err = session.AwaitVouch(ctx)
	}
	if err != nil {
		return nil, s.refuseCaller(call.FullMethod, err)
	}
	return handler(ctx, request)
}

// vouchForStream precedes the handler of a gRPC stream, such as reflection's.
func (s *security) vouchForStream(ctx context.Context, method string) error {
	if err := auth.SessionOf(ctx).AwaitVouch(ctx); err != nil {
		return s.refuseCaller(method, err)
	}
	return nil
}

// refuseCaller is like tokens.report for ListTokens, whose refusal confirms a revocation to a caller that has revoked its own token.
func (s *security) refuseCaller(method string, err error) error {
	if method == adminpb.Admin_ListTokens_FullMethodName && !errors.Is(err, auth.ErrNoToken) && !(s.tokens.sure() && s.tokens.saved()) {
		err = auth.ErrUnsure
	}
	if errors.Is(err, auth.ErrUnsure) {
		return clientapi.Report(codes.Aborted, "TRYAGAIN", err.Error())
	}
	return clientapi.Report(codes.Unauthenticated, "NOAUTH", err.Error())
}

// permit asks the session afresh for each request, so that a revocation reaches open calls.
func permit(session *auth.Session, q *command.Request) (command.Status, string) {
	grant, err := session.Grant()
	if err != nil {
		return auth.StatusOf(err), err.Error()
	}
	return permitWithin(grant, session.Credential())(q)
}

// standing allocates nothing for as long as the session is good, since its grant never changes.
func standing(session auth.Session) clientapi.Standing {
	var granted atomic.Pointer[clientapi.Permit]
	return func() clientapi.Permit {
		grant, err := session.Grant()
		if err != nil {
			return func(*command.Request) (command.Status, string) { return auth.StatusOf(err), err.Error() }
		}
		if granted.Load() == nil {
			granted.Store(new(permitWithin(grant, session.Credential())))
		}
		return *granted.Load()
	}
}

func permitWithin(grant auth.Grant, credential command.Credential) clientapi.Permit {
	return func(q *command.Request) (command.Status, string) {
		if err := grant.PermitRequest(q); err != nil {
			return command.Forbidden, err.Error()
		}
		q.Credential = credential
		return command.Done, ""
	}
}

// guardHTTP leaves the probes open, shows metrics to any token, and keeps all else for admins.
// A browser gives its token as the password of basic authentication.
func (s *security) guardHTTP(next http.Handler) http.Handler {
	strangers := slowclient.Throttle{MaxWait: maxHTTPConnections * strangerInterval}
	takeTurn := func(r *http.Request) {
		if pastOf(r).hasAsked.Swap(true) { // a probe that waited could be displaced meanwhile
			strangers.Wait(strangerInterval)
		}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		needs := auth.Admin
		switch r.URL.Path {
		case "/healthz", "/readyz", "/servingz":
			takeTurn(r)
			next.ServeHTTP(w, r)
			return
		case "/metrics":
			needs = auth.Read
		}
		_, token, basic := r.BasicAuth()
		if !basic {
			token = auth.BearerToken(r.Header.Get("Authorization"))
		}
		session, grant, err := s.login(r.TLS, token)
		if err == nil {
			err = session.AwaitVouch(r.Context())
		}
		if err != nil {
			takeTurn(r)
		}
		if errors.Is(err, auth.ErrUnsure) {
			http.Error(w, "TRYAGAIN "+err.Error(), http.StatusServiceUnavailable)
		} else if err != nil {
			if pastOf(r).hasHadGoodToken.Load() { // a revocation closes the token's connections
				w.Header().Set("Connection", "close")
			}
			w.Header().Set("WWW-Authenticate", `Basic realm="Larch: give a token as the password"`)
			http.Error(w, "NOAUTH "+err.Error(), http.StatusUnauthorized)
		} else if err := grant.Require(needs); err != nil {
			http.Error(w, "NOPERM "+err.Error(), http.StatusForbidden)
		} else {
			pastOf(r).hasHadGoodToken.Store(true)
			next.ServeHTTP(w, r)
		}
	})
}
