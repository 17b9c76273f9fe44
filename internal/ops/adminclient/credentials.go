package adminclient

import (
	"context"
	"crypto/tls"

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
	var options []grpc.DialOption
	if token != "" {
		config = config.Clone()
		config.NextProtos = []string{certs.OperatorProtocol} // gRPC adds the usual one
		options = append(options, grpc.WithPerRPCCredentials(bearer(token)))
	}
	return append(options, grpc.WithTransportCredentials(credentials.NewTLS(config)))
}

type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }
