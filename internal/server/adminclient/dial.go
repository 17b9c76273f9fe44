package adminclient

import (
	"context"
	"math/rand/v2"
	"net"
)

// dialAny connects to any one of a name's hosts. Go would always try the nearest first,
// and a node that joins through a name for the whole cluster would only ever reach itself.
func dialAny(ctx context.Context, addr string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(addr)
	if err != nil || name == "" {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	hosts, err := net.DefaultResolver.LookupHost(ctx, name)
	for _, i := range rand.Perm(len(hosts)) {
		var conn net.Conn
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(hosts[i], port))
		if err == nil {
			return conn, nil
		}
	}
	return nil, err
}
