package adminclient

import (
	"context"
	"crypto/tls"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/larchkv/larch/internal/network/certs"
)

// Credentials returns the options with which a Client reaches a secure cluster.
// A nil config means none, and no token either: it is never sent in the clear.
func Credentials(config *tls.Config, token string) []grpc.DialOption {
	if config == nil {
		return nil
	}
	return RenewableCredentials(func() *tls.Config { return config }, token)
}

// RenewableCredentials is Credentials for a Client that may outlast its certificates. Each new connection gets the
// config that latest then returns, which must not be nil.
func RenewableCredentials(latest func() *tls.Config, token string) []grpc.DialOption {
	current := func() credentials.TransportCredentials {
		config := latest()
		if token != "" {
			config = config.Clone()
			config.NextProtos = []string{certs.OperatorProtocol} // gRPC adds the usual one
		}
		return credentials.NewTLS(config)
	}
	options := []grpc.DialOption{grpc.WithTransportCredentials(renewable{current(), current})}
	if token != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearer(token)))
	}
	return options
}

// renewable shakes hands with the current credentials, and takes all else from the first.
type renewable struct {
	credentials.TransportCredentials
	current func() credentials.TransportCredentials
}

func (r renewable) ClientHandshake(
	ctx context.Context, authority string, conn net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	return r.current().ClientHandshake(ctx, authority, conn)
}

func (r renewable) Clone() credentials.TransportCredentials { return r }

type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }
