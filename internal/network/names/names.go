// Package names looks host names up so that one silent name server delays nothing by much.
//
// A resolver waits five seconds for a name server before it asks the next, which is longer than a node or a client
// waits for a connection. So a lookup that is slow is joined by others, which leave out the first servers. Nothing is
// remembered, so a name that has moved is followed at once.
package names

import (
	"cmp"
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
	// nextHostDelay is how long a connection may take before a name's next host is tried too, as in net.Dialer.
	nextHostDelay = 300 * time.Millisecond
)

// LookupHost is like net.Resolver's.
func LookupHost(ctx context.Context, name string) ([]string, error) {
	found := lookUp(ctx, name)
	return found.hosts, found.err
}

// Dial connects to a HOST:PORT by TCP, with one lookup.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	dial := new(net.Dialer).DialContext
	name, port, err := net.SplitHostPort(addr)
	if err != nil || name == "" || isAddress(name) {
		return dial(ctx, "tcp", addr)
	}
	hosts, err := LookupHost(ctx, name)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return dialFirst(ctx, hosts, port, dial)
}

// dialFirst returns the first connection that any of some hosts accepts, or else the first failure.
// It turns to the next host once an attempt has failed, or has taken nextHostDelay.
func dialFirst(ctx context.Context, hosts []string, port string, dial dialFunc) (_ net.Conn, failure error) {
	type attempt struct {
		conn net.Conn
		err  error
	}
	attempts, returned := make(chan attempt), make(chan struct{})
	defer close(returned)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for begun, ended := 0, 0; ended < len(hosts); {
		var next <-chan time.Time
		if begun < len(hosts) {
			addr := net.JoinHostPort(hosts[begun], port)
			begun, next = begun+1, time.After(nextHostDelay)
			go func() {
				conn, err := dial(ctx, "tcp", addr)
				select {
				case attempts <- attempt{conn, err}:
				case <-returned:
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case a := <-attempts:
			if a.err == nil {
				return a.conn, nil
			}
			ended, failure = ended+1, cmp.Or(failure, a.err)
		case <-next:
		}
	}
	return nil, failure
}

func isAddress(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil
}

// answer is the end of one lookup.
type answer struct {
	hosts []string
	err   error
}

func lookUp(ctx context.Context, name string) answer {
	return hedge(ctx, func(ctx context.Context, skipped int) answer {
		resolver := net.DefaultResolver
		if skipped > 0 {
			resolver = &net.Resolver{PreferGo: true, Dial: skipping(skipped, new(net.Dialer).DialContext)}
		}
		hosts, err := resolver.LookupHost(ctx, name)
		return answer{hosts, err}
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
