// Package names looks host names up so that one silent name server delays nothing by much.
//
// A resolver waits five seconds for a name server before it asks the next, which is longer than a node or a client
// waits for a connection. So a lookup that is slow is joined by others, which leave out the first servers. Nothing is
// remembered, so a name that has moved is followed at once.
package names

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxServers is how many name servers resolv.conf can give.
	maxServers = 3
	// hedgeDelay is how long a lookup may take before the next server is asked too.
	hedgeDelay = 150 * time.Millisecond
	// denialDelay is how long the earlier servers have to contradict a later one that does not know a name.
	denialDelay = time.Second
)

// LookupHost is like net.Resolver's.
func LookupHost(ctx context.Context, name string) ([]string, error) {
	found := lookUp(ctx, name)
	return found.hosts, found.err
}

// Dial connects to a HOST:PORT by TCP.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	var dialer net.Dialer
	if name, _, err := net.SplitHostPort(addr); err == nil && name != "" && !isAddress(name) {
		found := lookUp(ctx, name)
		if found.err != nil {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: found.err}
		}
		dialer.Resolver = found.resolver // the dialer asks it again, and knows in which order to try the hosts
	}
	return dialer.DialContext(ctx, "tcp", addr)
}

func isAddress(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil
}

// answer is the end of one lookup.
type answer struct {
	resolver *net.Resolver
	hosts    []string
	err      error
}

func lookUp(ctx context.Context, name string) answer {
	return hedge(ctx, func(ctx context.Context, skipped int) answer {
		resolver := net.DefaultResolver
		if skipped > 0 {
			resolver = &net.Resolver{PreferGo: true, Dial: skipping(skipped, new(net.Dialer).DialContext)}
		}
		hosts, err := resolver.LookupHost(ctx, name)
		return answer{resolver, hosts, err}
	})
}

// hedge returns the first success of some lookups, each of which skips one server more. The failure of the first, which
// is the system's own, is final.
func hedge(ctx context.Context, ask func(ctx context.Context, skipped int) answer) answer {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own, hedged := make(chan answer, 1), make(chan answer, maxServers)
	go func() { own <- ask(ctx, 0) }()
	next := time.NewTicker(hedgeDelay)
	defer next.Stop()
	var denial answer
	var denialStands <-chan time.Time
	for asked := 1; ; {
		select {
		case a := <-own:
			return a
		case a := <-hedged:
			if a.err == nil {
				return a
			}
			if failure, ok := errors.AsType[*net.DNSError](a.err); ok && failure.IsNotFound && denialStands == nil {
				denial, denialStands = a, time.After(denialDelay)
			}
		case <-denialStands:
			return denial
		case <-next.C:
			if skipped := asked; skipped < maxServers {
				go func() { hedged <- ask(ctx, skipped) }()
				asked++
			}
		}
	}
}

type dialFunc = func(ctx context.Context, network, server string) (net.Conn, error)

var errSkipped = errors.New("this name server is being asked already")

// skipping returns a resolver's Dial that fails for the first so many servers that it is given. The resolver then goes
// straight on to the next.
func skipping(servers int, dial dialFunc) dialFunc {
	var mu sync.Mutex
	var skipped []string
	return func(ctx context.Context, network, server string) (net.Conn, error) {
		mu.Lock()
		if len(skipped) < servers && !slices.Contains(skipped, server) {
			skipped = append(skipped, server)
		}
		isSkipped := slices.Contains(skipped, server)
		mu.Unlock()
		if isSkipped {
			return nil, errSkipped
		}
		return dial(ctx, network, server)
	}
}
